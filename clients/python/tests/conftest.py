"""One real network for all the tests. Cooperative 1's gateway can be killed by itself."""

from collections.abc import Iterator

import pytest
from harness import Dev, Gateway, Meddler, free_ports

from tallyport import Client


@pytest.fixture(scope="session")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    with Dev(tmp_path_factory.mktemp("network")) as dev:
        yield dev


@pytest.fixture(scope="session")
def gateway(dev: Dev) -> Iterator[Gateway]:
    gateway = Gateway(dev, free_ports(1))
    yield gateway
    gateway.kill()


@pytest.fixture
def client(dev: Dev, gateway: Gateway) -> Iterator[Client]:
    """Cooperative 1's."""
    gateway.start()
    with dev.client(1) as client:
        yield client


@pytest.fixture
def other(dev: Dev) -> Iterator[Client]:
    """Cooperative 2's, which is on the other shard."""
    with dev.client(2) as client:
        yield client


@pytest.fixture
def meddler(dev: Dev, client: Client) -> Iterator[Meddler]:
    with Meddler(dev) as meddler:
        yield meddler
