"""One real network, and the OpenAPI document of its gateway."""

from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
from harness import Dev


@pytest.fixture(scope="session")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    with Dev(tmp_path_factory.mktemp("network")) as dev:
        yield dev


@pytest.fixture(scope="session")
def document(dev: Dev) -> Path:
    path = dev.folder / "openapi.json"
    path.write_bytes(httpx.get(f"{dev.gateway_file(2, 'url')}/openapi.json").content)
    return path
