"""Only an audit that balances ends `MoneyNotConserved`."""

import json

from conftest import Network, announcement, ask, running
from playwright.sync_api import Page, expect


def test_a_restarted_console_shows_the_violation_until_an_audit_balances(
    network: Network, page: Page
) -> None:
    kept = network.folder / "console/violation.json"
    finding = {"time_ms": 1, "balanced": False, "details": {"violation": "1.00 is missing"}}
    kept.write_text(json.dumps(finding))
    with running("console", "--dir", network.folder, "--listen", "127.0.0.1:0") as console:
        url = announcement(console)["url"]
        assert "tallyport_audit_balanced 0" in ask(url, "/metrics")[1].replace("{}", "")
        page.goto(f"{url}/#token={network.token('read')}")
        expect(page.locator("#audit")).to_contain_text("1.00 is missing")
        page.get_by_role("button", name="Run audit").click()
        expect(page.locator("#audit")).to_contain_text("Balanced")
    assert not kept.exists()
