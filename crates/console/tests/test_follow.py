"""What following shows of each kind of request, to its submitter and to its payee."""

from collections.abc import Iterator
from datetime import UTC, datetime
from uuid import uuid4

import pytest
from conftest import Network, announcement, running
from playwright.sync_api import Locator, Page, expect


@pytest.fixture(scope="module")
def payees_link(network: Network) -> Iterator[str]:
    """That of a console with only cooperative 2's key."""
    flags = ("--dir", network.folder, "--as", 2, "--listen", "127.0.0.1:0")
    with running("console", *flags) as console:
        url = announcement(console)["url"]
        yield f"{url}/#token={(network.folder / 'console/2/read.token').read_text().strip()}"


def follow(page: Page, name: str, cooperative: str = "") -> Locator:
    page.get_by_label("Submitting cooperative").fill(cooperative)
    page.get_by_label("Transfer id").fill(name)
    page.get_by_role("button", name="Follow").click()
    return page.locator("#path")


def test_a_payee_sees_its_own_legs_by_each_name(
    network: Network, payees_link: str, page: Page
) -> None:
    where = ("--dir", network.folder)
    legs = ("--from", "1:1=12", "--to", "2:1=5", "--to", "0:41=7", "--reference", "<b>rent")
    paid = network.run("transfer", *where, *legs)
    alias = network.run("statement", *where, "2:1")["entries"][0]["transfer"]
    page.goto(payees_link)
    for name, cooperative in ((paid["id"], "1"), (paid["name"], ""), (alias, "2"), (alias, "1")):
        shown = follow(page, name, cooperative)
        expect(shown).to_contain_text(f"Committed · <b>rentTransfer {paid['id']} of cooperative 1")
        assert shown.locator("td").all_text_contents()[:-1] == ["1:1", "2:1", "5.00"]

    others = network.run("transfer", *where, "--from", "1:1=1", "--to", "0:1=1")
    expect(follow(page, others["name"])).to_contain_text("has moved or reserved your money so far")


def test_each_kind_is_named(network: Network, payees_link: str, page: Page) -> None:
    where = ("--dir", network.folder)
    paid = network.run("transfer", *where, "--from", "2:2=3", "--to", "1:2=3")["name"]
    back = network.run("return", *where, "1:2", paid, "--amount", "1", "--reason", "late")["name"]
    terms = ("--from", "2:3", "--to", "1:3", "--amount", "5.00", "--seconds", "600")
    made = network.run("reservation", "make", *where, *terms)["name"]
    taken = network.run("reservation", "accept", *where, 1, made)["name"]
    terms = ("--from", "1:3", "--to", "2:3", *terms[4:])
    offered = network.run("reservation", "make", *where, *terms)["name"]
    frozen = network.run("account", "freeze", *where, "2:4")["name"]
    for link in (f"{network.url}/#token={network.token('read')}", payees_link):
        page.goto(link)
        for name, words in {
            back: f"Committed · a return of {paid}",
            taken: f"Committed · an acceptance of reservation {made}",
            offered: "Open: it has paid 0.00 of 5.00 · a reservation",
            frozen: "Committed · a freeze of account 2:4",
        }.items():
            expect(follow(page, name, "0")).to_contain_text(words)


def test_a_reservation_is_shown_as_it_stands(
    network: Network, payees_link: str, page: Page
) -> None:
    def reservation(*words: object) -> str:
        return str(network.run("reservation", *words, "--dir", network.folder)["name"])

    terms = ("make", "--from", "1:5", "--to", "2:5", "--amount", "5.00", "--seconds")
    taken, rejected, expired = (reservation(*terms, seconds) for seconds in (600, 600, 1))
    reservation("reject", 2, rejected)
    page.goto(payees_link)
    shown = follow(page, taken)
    expect(shown).to_contain_text("Open: it has paid 0.00 of 5.00")
    acceptance = reservation("accept", 2, taken, "--amount", "2.00")
    expect(shown).to_contain_text("Accepted: it has paid 2.00 of 5.00")

    for link in (f"{network.url}/#token={network.token('read')}", payees_link):
        page.goto(link)
        expect(follow(page, rejected)).to_contain_text("Rejected: it has paid 0.00 of 5.00")
        expect(follow(page, expired)).to_contain_text("Expired: it has paid 0.00 of 5.00")
        expect(follow(page, taken)).to_contain_text("Accepted: it has paid 2.00 of 5.00")
        assert "ask again" not in shown.inner_text()
        shown.get_by_role("button", name=acceptance).click()
        expect(shown).to_contain_text(f"Committed · an acceptance of reservation {taken}")


def test_a_transfer_is_followed_by_its_key(network: Network, page: Page) -> None:
    now = datetime.now(UTC)
    keys = f"{now:%FT%TZ}/rent", f"{now:%FT%T.%f}+00:00/a.b?c", f"{now.timestamp() * 1e3:.0f}/1.2"
    legs = ("--dir", network.folder, "--from", "1:6=1", "--to", "2:6=1")
    ids = [network.run("transfer", *legs, "--key", key)["id"] for key in keys]
    page.goto(f"{network.url}/#token={network.token('read')}")
    for key, id in zip(keys, ids, strict=True):
        expect(follow(page, key, "1")).to_contain_text(f"Transfer {id} of cooperative 1")
    for key in "rent-01", str(uuid4()):
        expect(follow(page, key, "1")).to_contain_text("no request with this id or key so far")
        id = network.run("transfer", *legs, "--key", key)["id"]
        expect(follow(page, key, "1")).to_contain_text(f"Transfer {id} of cooperative 1")


def test_a_key_may_look_like_a_name(network: Network, page: Page) -> None:
    legs = ("--dir", network.folder, "--from", "1:6=1", "--to", "2:6=1")
    page.goto(f"{network.url}/#token={network.token('read')}")
    for number, cooperative in (1, ""), (1, "1"), (1, "0"), (2, "1"):
        key = f"{number}.{network.run('key')['key']}"
        id = network.run("transfer", *legs, "--key", key)["id"]
        expect(follow(page, key, cooperative)).to_contain_text(f"Transfer {id} of cooperative 1")


def test_a_mistake_is_explained(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token=mistaken")
    expect(page.locator("#locked").get_by_role("alert")).to_contain_text("not this console's")
    page.get_by_placeholder("Token").fill(network.token("read"))
    page.get_by_role("button", name="Use token").click()
    unused = network.run("key")["key"]
    for name, cooperative, words in (
        (unused, "one", "A cooperative is given by its number"),
        (unused, "", "Give a cooperative and an id"),
        ("2027-05-31T09:00:00/x", "1", "begins like TIME/NAME"),
        (unused, "9", "There is no cooperative 9."),
        (unused, "1", "no decided request with this id so far"),
    ):
        expect(follow(page, name, cooperative)).to_contain_text(words)
    page.route("**/api/transfers/**", lambda route: route.fulfill(status=200, body="<html>"))
    expect(follow(page, unused, "1")).to_contain_text("No answer of the console's came through")
