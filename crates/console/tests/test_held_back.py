"""What the console shows while one cooperative floods its shard."""

import re
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import BINARY, Network, ask, running
from playwright.sync_api import Page, expect


@pytest.fixture(scope="module")
def shards() -> int:
    """The flooder needs neighbours."""
    return 1


@pytest.fixture
def short_queues(network: Network) -> Iterator[None]:
    """Every volley overfills these. Quick replicas drain the usual ones as fast as they fill."""
    with ExitStack() as replicas:
        for folder in sorted((network.folder / "replicas").iterdir()):
            settings = folder / "replica.toml"
            text, edits = re.subn(r"queue_weight = \d+", "queue_weight = 100", settings.read_text())
            assert edits == 1
            settings.write_text(text)
            network.kill(folder.name)
            replicas.enter_context(running("replica", folder))
        yield


@pytest.mark.usefixtures("short_queues")
def test_a_flooder_is_shown_held_back_but_not_to_strangers(
    network: Network, page: Page, tmp_path: Path
) -> None:
    page.goto(f"{network.url}/#token={network.token('read')}")
    expect(page.locator("#verdict")).to_contain_text("The shard is serving")
    expect(page.locator("#held")).to_be_hidden()
    load = ["--workload", "uniform", "--rate", "5", "--seconds", "40", "--flood", "60000"]
    lab = BINARY.with_name("tallyport-lab")
    with running("run", "--dir", network.folder, "--out", tmp_path, *load, binary=lab):
        row = page.locator("#held-back tbody tr").filter(has_text="more than its queue")
        flooder = row.locator("b").inner_text()
        expect(page.locator("#verdict")).to_contain_text(f"Cooperative {flooder} is being held")
        assert "queue_full" not in ask(network.url, "/api/network")[1]
        metrics = [ask(f"127.0.0.2:{network.first_port + i}", "/metrics")[1] for i in range(7)]
        assert 'fate="dropped",reason="queue_full"' in "".join(metrics)
    expect(page.locator("#held")).to_be_hidden()
