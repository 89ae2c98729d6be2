"""What the console shows of the busiest cooperatives."""

import time

from conftest import PATIENCE_MS, Network, ask
from playwright.sync_api import Page, expect


def test_the_busiest_cooperatives_are_shown_but_not_to_strangers(
    network: Network, page: Page
) -> None:
    page.goto(f"{network.url}/#token={network.token('read')}")
    expect(page.locator("#verdict")).to_contain_text("serving")
    expect(page.locator("#busy")).to_be_hidden()
    legs = ["--from=1:1=0.01", "--to=1:2=0.01"]
    deadline = time.monotonic() + PATIENCE_MS / 1000
    while "1 (100%)" not in page.locator("#busiest").inner_text():
        assert time.monotonic() < deadline
        network.run("transfer", "--dir", network.folder, "--timeout=100", *legs)
    assert "legs_per_s" not in ask(network.url, "/api/network")[1]
