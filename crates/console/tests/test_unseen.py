"""A console that starts while a shard is down, and so has never seen a block of it."""

from conftest import Network, announcement, ask, running
from playwright.sync_api import Page, expect


def test_what_waits_for_a_shard_that_was_never_seen_is_unknown(
    network: Network, page: Page
) -> None:
    for index in range(7):
        network.kill(f"0-{index}")
    with running("console", "--dir", network.folder, "--listen", "127.0.0.1:0") as console:
        url = announcement(console)["url"]
        page.goto(url)
        summary = page.locator("#backlogs p").first
        expect(summary).to_be_visible()
        assert "not all that is waiting is known" in summary.inner_text()
        assert 'tallyport_shard_overdue_batches{shard="0"}' not in ask(url, "/metrics")[1]
