"""The page in a narrow window, by the keyboard, and across refreshes, reloads and tabs."""

import json
import re
from pathlib import Path

import pytest
from conftest import OPENING, Network, ask, bearer, form, lose_the_answer, send, started
from playwright.sync_api import Locator, Page, expect

ID = r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"


@pytest.fixture(scope="module")
def shards() -> int:
    return 1


@pytest.fixture(autouse=True)
def narrow(network: Network, page: Page) -> None:
    page.set_viewport_size({"width": 420, "height": 800})
    visit(network, page)


def visit(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    expect(page.locator("#sending")).to_be_visible()


def button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name, exact=True)


def await_refresh(page: Page) -> None:
    """The page asks again only once it has drawn the last answer."""
    for _ in range(2):
        page.wait_for_event("request", lambda request: request.url.endswith("/api/network"))


def id_in(panel: Locator) -> str:
    found = re.search(ID, panel.inner_text())
    assert found
    return found[0]


def test_a_tick_stands_only_beside_what_was_certified(page: Page) -> None:
    def tick(heading: str) -> Locator:
        return page.get_by_role("heading").filter(has_text=heading).locator(".proved")

    expect(page.locator("#audit")).to_contain_text("Not run yet")
    assert not any(tick(heading).is_visible() for heading in ("audit", "Balance", "path"))
    button(page, "Run audit").press("Enter")
    expect(page.locator("#audit")).to_contain_text("Balanced")
    expect(tick("audit")).to_be_visible()
    expect(button(page, "Run audit")).to_be_focused()


def test_a_refresh_keeps_the_focus_the_scrolling_and_a_selection(page: Page) -> None:
    table = page.locator("#shard .scroll")
    address = table.get_by_role("row", name="0-3").locator("span.quiet")
    address.select_text()
    table.focus()
    table.evaluate("table => table.scrollLeft = 30")
    state = "it => [it === document.activeElement, it.scrollLeft, getSelection().toString()]"
    before = table.evaluate(state)
    assert before == [True, 30, address.inner_text()]
    await_refresh(page)
    assert table.evaluate(state) == before


def test_the_keyboard_alone_passes_the_table_and_pays(network: Network, page: Page) -> None:
    def tab_to(target: Locator) -> None:
        for _ in range(10):
            page.keyboard.press("Tab")
            if target.evaluate("it => it === document.activeElement"):
                return
        pytest.fail(f"the Tab key does not reach {target}")

    tab_to(page.locator("#shard .scroll"))
    await_refresh(page)
    page.keyboard.press("Tab")
    assert page.evaluate("document.activeElement.name") == "submitter"
    tab_to(page.get_by_label("From account"))
    page.route("**/api/send", lambda route: route.abort(), times=1)
    for text in ("0:1", "1.00", "1:1", "1.00"):
        page.keyboard.type(text)
        page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect(page.locator("#sent")).to_contain_text("Outcome unknown")
    page.keyboard.press("Tab")
    expect(button(page, "Send it again")).to_be_focused()
    page.keyboard.press("Enter")
    expect(page.locator("#path")).to_contain_text("Committed")
    assert network.balance("1:1") == OPENING + 100
    assert page.evaluate("document.documentElement.scrollWidth") <= 420


@pytest.mark.parametrize(("payee", "way"), [("1:2", "Look it up"), ("1:3", "Send it again")])
def test_a_transfer_that_is_put_off_keeps_its_id_until_it_is_settled(
    network: Network, page: Page, payee: str, way: str
) -> None:
    page.route("**/api/send", lose_the_answer, times=1)
    send(page, "0:2", payee, "5.00")
    expect(page.locator("#sent")).to_contain_text("Outcome unknown")
    id = id_in(page.locator("#sent"))
    button(page, "Follow it later").click()
    page.reload()
    expect(page.get_by_label("Transfer id")).to_have_value(id)
    send(page, "0:4", "1:4", "1.00")
    expect(page.locator("#path")).to_contain_text("Committed")

    later = page.context.new_page()
    page.close()
    visit(network, later)
    expect(later.locator("#sent")).to_contain_text(re.compile(f"unknown.*{id}.*to {payee}"))
    button(later, way).click()
    expect(later.locator("#path")).to_contain_text(re.compile(f"Committed.*{id}"))
    expect(later.locator("#sent")).not_to_contain_text("unknown")
    assert network.balance(payee) == OPENING + 500


@pytest.mark.parametrize(("payee", "way"), [("1:41", "Look it up"), ("1:42", "Dismiss")])
def test_forgetting_the_token_leaves_only_an_unsettled_transfers_id(
    network: Network, page: Page, payee: str, way: str
) -> None:
    page.route("**/api/send", lose_the_answer, times=1)
    send(page, "0:40", payee, "73.19", "rent")
    expect(page.locator("#sent")).to_contain_text("Outcome unknown")
    id = id_in(page.locator("#sent"))
    button(page, "Forget token").press("Enter")
    expect(page.locator("#locked")).to_be_visible()
    stored = page.evaluate("[localStorage, sessionStorage].flatMap(Object.values)")
    assert list(map(json.loads, stored)) == [{"submitter": 0, "id": id}]

    visit(network, page)
    expect(page.locator("#sent")).to_contain_text(re.compile(f"unknown.*{id}"))
    expect(button(page, "Send")).to_be_disabled()
    button(page, "Follow it later").press("Enter")
    button(page, way).press("Enter")
    expect(page.locator("#unsettled")).to_be_empty()
    expect(page.locator("#sent")).to_be_focused()
    expect(page.get_by_label("Transfer id")).to_have_value(id)
    assert page.evaluate("localStorage.length") == 0
    assert network.balance(payee) == OPENING + 7_319


def test_a_second_tab_is_shut_while_a_transfer_is_unsettled(network: Network, page: Page) -> None:
    other = page.context.new_page()
    visit(network, other)
    page.route("**/api/send", lose_the_answer, times=1)
    send(page, "0:5", "1:5", "1.00")
    expect(page.locator("#sent")).to_contain_text("Outcome unknown")
    expect(button(other, "Send")).to_be_disabled()
    button(other, "Send it again").click()
    expect(button(page, "Send")).to_be_enabled()
    expect(page.get_by_label("From account")).to_be_empty()
    assert network.balance("1:5") == OPENING + 100


def test_a_reload_shows_the_transfer_that_has_just_paid(page: Page) -> None:
    send(page, "0:6", "1:6", "1.00")
    expect(page.locator("#path")).to_contain_text("Committed")
    id = id_in(page.locator("#path"))
    page.reload()
    expect(page.locator("#path")).to_contain_text(re.compile(f"Committed.*{id}"))


def test_no_old_balance_stays_beside_a_new_answer(page: Page) -> None:
    page.get_by_label("Account", exact=True).fill("1:7")
    button(page, "Read").click()
    expect(page.locator("#balance")).to_contain_text("10,000.00")
    send(page, "0:7", "1:7", "1.00")
    expect(page.locator("#sent")).to_contain_text("Committed")
    assert "10,000.00" not in page.inner_text("#balance")
    expect(page.locator("#balance")).to_contain_text("10,001.00")
    page.get_by_label("Account", exact=True).fill("1:8")
    assert page.inner_text("#balance") == ""


@pytest.mark.parametrize("answer", ["Nothing was sent", "Outcome unknown", "Aborted"])
def test_no_old_commit_stays_beside_a_new_answer(network: Network, page: Page, answer: str) -> None:
    send(page, "0:9", "1:9", "1.00")
    expect(page.locator("#path")).to_contain_text("Committed")
    if answer == "Aborted":
        spend = bearer(network.token("spend"))
        signed = json.loads(ask(network.url, "/api/sign", form("0:9", "1:4000"), **spend)[1])
        ask(network.url, "/api/send", signed, **spend)
        page.get_by_label("Transfer id").fill(signed["id"])
        button(page, "Follow").click()
    else:
        page.route("**/api/send", lambda route: route.abort())
        send(page, "0:9", "1:9", "1.00" if answer == "Outcome unknown" else "much")
    expect(page.locator("#unlocked")).to_contain_text(answer)
    assert "Committed" not in page.inner_text("#unlocked")


def test_an_empty_field_is_named_by_its_row(page: Page) -> None:
    def refuses(name: str, field: Locator) -> None:
        button(page, "Send").click()
        expect(page.locator("#outcome")).to_have_text(f"Nothing was sent: {name} is empty.")
        expect(field).to_be_focused()

    page.get_by_label("From account").fill("0:10")
    refuses("the amount of payer 1", page.get_by_label("From amount"))
    page.get_by_label("From amount").fill("1.00")
    refuses("the account of payee 1", page.get_by_label("To account"))
    for _ in range(2):
        button(page, "Add payee").click()
    page.get_by_label("To amount").last.fill("1.00")
    refuses("the account of payee 3", page.get_by_label("To account").last)


@pytest.mark.parametrize(
    ("code", "typed", "zero", "shown", "minor_units"),
    [("KWD", "0.125", "0.000", "1,000.125", 125), ("JPY", "1250", "0", "1,001,250", 1_250)],
)
def test_amounts_have_the_networks_decimals(
    page: Page, tmp_path: Path, code: str, typed: str, zero: str, shown: str, minor_units: int
) -> None:
    with started(tmp_path, f"--shards 1 --currency {code}") as network:
        visit(network, page)
        expect(page.get_by_label("From amount")).to_have_attribute("placeholder", zero)
        send(page, "0:1", "1:1", typed)
        expect(page.locator("#path")).to_contain_text("Committed")
        assert network.balance("1:1") == OPENING + minor_units
        page.get_by_label("Account", exact=True).fill("1:1")
        button(page, "Read").click()
        expect(page.locator("#balance .figure")).to_have_text(shown)
