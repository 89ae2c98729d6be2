"""A console that starts while a shard is down, and so has never seen a block of it."""

import re
from contextlib import ExitStack

import pytest
from conftest import Network, announcement, ask, running
from playwright.sync_api import Page, expect


@pytest.fixture(scope="module")
def shards() -> int:
    return 2


@pytest.fixture(scope="module", autouse=True)
def shard_0_is_down(network: Network) -> None:
    for index in range(7):
        network.kill(f"0-{index}")


def test_what_waits_for_a_shard_that_was_never_seen_is_unknown(
    network: Network, page: Page
) -> None:
    with running("console", "--dir", network.folder, "--listen", "127.0.0.1:0") as console:
        url = announcement(console)["url"]
        page.goto(url)
        summary = page.locator("#backlogs p").first
        expect(summary).to_be_visible()
        assert "not all that is waiting is known" in summary.inner_text()
        assert 'tallyport_shard_overdue_batches{shard="0"}' not in ask(url, "/metrics")[1]


def test_a_failed_first_audit_shows_in_the_metrics_and_is_soon_tried_again(
    network: Network, page: Page
) -> None:
    daily = ("--listen", "127.0.0.1:0", "--audit-every", 86_400)
    with running("console", "--dir", network.folder, *daily) as console, ExitStack() as replicas:
        url = announcement(console)["url"]
        metrics = ask(url, "/metrics")[1]
        assert re.search(r"audit_timestamp_seconds({})? 0\n", metrics)
        assert not re.search(r"(?m)^tallyport_audit_balanced", metrics)
        page.goto(url)
        expect(page.locator("#audit")).to_contain_text("The latest try failed: shard 0")
        assert re.search(r"audit_unfinished({})? 1\n", ask(url, "/metrics")[1])

        for index in range(7):
            replicas.enter_context(running("replica", network.folder / f"replicas/0-{index}"))
        expect(page.locator("#audit")).to_contain_text("Balanced")
        metrics = ask(url, "/metrics")[1]
        assert re.search(r"audit_balanced({})? 1\n", metrics)
        assert re.search(r"audit_timestamp_seconds({})? \d{10}\n", metrics)
