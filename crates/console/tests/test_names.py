"""The console answers the question that it was asked, and no other."""

import json

from conftest import Network, announcement, ask, bearer, form, running
from playwright.sync_api import Page, expect


def test_every_route_refuses_what_it_does_not_know(network: Network) -> None:
    url, token = network.url, bearer(network.token("spend"))
    typed = form("0:2", "0:3")
    signed = json.loads(ask(url, "/api/sign", typed, **token)[1])
    for path in (
        "/metrics",
        "/api/network",
        "/api/accounts/0:2",
        "/api/transfers/0/" + signed["id"],
    ):
        assert ask(url, f"{path}?before_ms=1", **token)[0] == 400, path
    for path, body in (("/api/audit", {}), ("/api/sign", typed), ("/api/send", signed)):
        assert ask(url, f"{path}?dry_run=true", body, **token)[0] == 400, path
        assert ask(url, path, body | {"dry_run": True}, **token)[0] == 400, path
    assert network.balance("0:2") == 1_000_000


def test_a_name_leads_to_its_own_submitters_transfer(network: Network, page: Page) -> None:
    transfer = ("transfer", "--dir", network.folder, "--key", network.run("key")["key"])
    theirs = network.run(*transfer, "--from", "1:7=7.00", "--to", "2:9=7.00")
    network.run(*transfer, "--from", "2:9=0.03", "--to", "0:4=0.03")
    credit = network.run("statement", "--dir", network.folder, "2:9")["entries"][0]
    for followed in (theirs["name"], credit["transfer"]):
        page.goto("about:blank")
        page.goto(f"{network.url}/#token={network.token('read')}")
        page.locator("#follow [name=submitter]").fill("2")
        page.locator("#follow [name=request]").fill(followed)
        page.get_by_role("button", name="Follow").click()
        expect(page.locator("#path")).to_contain_text(f"{theirs['id']} of cooperative 1")
        expect(page.locator("#path")).to_contain_text("7.00")


def test_a_payees_console_looks_up_its_own_credit(network: Network) -> None:
    paid = network.run("transfer", "--dir", network.folder, "--from", "1:9=1", "--to", "2:9=1")
    flags = ("--dir", network.folder, "--as", 2, "--listen", "127.0.0.1:0")
    with running("console", *flags) as console:
        url = announcement(console)["url"]
        token = bearer((network.folder / "console/2/read.token").read_text().strip())
        status, said = ask(url, f"/api/transfers/1/{paid['id']}", **token)
    assert status == 200, said
