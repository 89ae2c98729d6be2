"""What the page says once the network has changed under it."""

import re
from pathlib import Path

import pytest
from conftest import OPENING, Network, ask, bearer, form, lose_the_answer, running, send, started
from playwright.sync_api import Page, Route, expect


@pytest.fixture(scope="module")
def shards() -> int:
    return 2


def test_a_tab_that_outlives_its_network_forgets_no_transfer(network: Network, page: Page) -> None:
    def as_another_network(route: Route) -> None:
        answer = route.fetch().json()
        answer["picture"]["network"] = "0" * 64
        route.fulfill(json=answer)

    page.route("**/api/network", as_another_network, times=1)
    page.goto(f"{network.url}/#token={network.token('spend')}")
    real = network.run("status", "--dir", network.folder)["network"]
    expect(page.locator("#network")).to_contain_text(real[:8])
    page.route("**/api/send", lose_the_answer)
    send(page, "0:1", "2:1", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("0:1")

    page.reload()
    expect(page.locator("#sending")).to_be_visible()
    assert "0:1" in page.locator("#unsettled").inner_text()
    assert network.balance("2:1") == OPENING + 100


def test_nothing_is_signed_for_a_page_of_another_network(network: Network) -> None:
    headers = bearer(network.token("spend")) | {"Tallyport-Network": "0" * 64}
    status, said = ask(network.url, "/api/sign", form("0:2", "2:2"), **headers)
    assert (status, "another network" in said) == (409, True)


def test_a_tab_neither_sends_nor_looks_up_a_transfer_on_another_network(
    network: Network, page: Page, tmp_path: Path
) -> None:
    def to_the_new_network(route: Route) -> None:
        """It has the same address and the same tokens, and the tab has yet to see its picture."""
        url = route.request.url.replace(network.url, new.url)
        headers = {**route.request.headers, "authorization": f"Bearer {new.token('spend')}"}
        route.fulfill(response=route.fetch(url=url, headers=headers))

    with started(tmp_path, "--shards 1") as new:
        page.goto(f"{network.url}/#token={network.token('spend')}")
        page.route("**/api/send", lambda route: route.abort(), times=1)
        with page.expect_request("**/api/send") as sending:
            send(page, "0:6", "1:6", "1.00")
        expect(page.locator("#unsettled")).to_contain_text("Outcome unknown")
        page.route(re.compile("/api/(send|transfers)"), to_the_new_network)
        with page.expect_response("**/api/send") as sent:
            page.get_by_role("button", name="Send it again").click()
        assert sent.value.status == 409
        expect(page.locator("#unsettled")).to_contain_text(
            "unknown: this console now serves another"
        )
        page.get_by_role("button", name="Follow it later").click()
        page.get_by_role("button", name="Look it up").click()
        expect(page.locator("#path")).to_contain_text("now serves another network")
        body, spend = sending.value.post_data_json, bearer(new.token("spend"))
        assert ask(new.url, "/api/send", body, **spend)[0] == 409
        assert new.balance("1:6") == OPENING
        page.unroute_all(behavior="ignoreErrors")


def test_a_path_that_was_in_flight_is_brought_up_to_date(network: Network, page: Page) -> None:
    paid = network.run("transfer", "--dir", network.folder, "--from", "0:7=1", "--to", "1:7=1")
    early = {"error": "the transfer is decided, and in flight"}
    page.route("**/api/transfers/**", lambda route: route.fulfill(status=503, json=early))
    page.goto(f"{network.url}/#token={network.token('read')}")
    page.get_by_label("Transfer id").fill(paid["name"])
    page.get_by_role("button", name="Follow").click()
    expect(page.locator("#path")).to_contain_text(re.compile(r"in flight.*That was at \d\d:"))
    page.unroute("**/api/transfers/**")
    expect(page.locator("#path")).to_contain_text("Committed")
    assert "in flight" not in page.inner_text("#path")


def lose_it(route: Route) -> None:
    route.fetch()
    route.abort()


def test_a_reloaded_tab_looks_up_an_unsettled_transfer(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lose_it)
    send(page, "0:8", "1:8", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("0:8")
    page.reload()
    expect(page.locator("#unsettled")).to_contain_text("Committed")


@pytest.mark.parametrize("way", ["Send it again", "Look it up", "Dismiss"])
def test_the_legs_come_back_when_a_transfer_turns_out_to_have_aborted(
    network: Network, page: Page, way: str
) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lose_it, times=1)
    if way == "Send it again":
        page.route("**/api/transfers/**", lambda route: route.abort())
    send(page, "0:9", "1:4000", "1.25", "rent")
    expect(page.locator("#unsettled")).to_contain_text("0:9")
    page.reload()
    if way != "Send it again":
        expect(page.locator("#unsettled")).to_contain_text("Aborted")
    page.get_by_role("button", name=way).click()
    expect(page.get_by_placeholder("Reference")).to_have_value("rent")
    fields = page.locator("#send input").evaluate_all("all => all.map(it => it.value)")
    assert fields == ["0:9", "1.25", "1:4000", "1.25", "rent"]


def test_a_tab_in_the_background_says_that_it_has_no_news(network: Network, page: Page) -> None:
    hide = "value => Object.defineProperty(document, 'hidden', { value, configurable: true }) && 0"
    page.goto(network.url)
    expect(page.locator("#verdict")).to_contain_text("serving")
    page.evaluate(hide, True)
    expect(page.locator("#verdict")).to_contain_text("No news")
    page.evaluate(hide, False)
    expect(page.locator("#verdict")).to_contain_text("serving")


def test_a_transfer_is_not_called_in_flight_once_it_has_settled(
    network: Network, page: Page
) -> None:
    def answer_early(route: Route) -> None:
        route.fetch()
        route.fulfill(json={"outcome": "in_flight", "shards": [1]})

    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", answer_early)
    send(page, "0:3", "1:3", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("Committed", timeout=60_000)
    assert "In flight" not in page.locator("#unsettled").inner_text()


def test_a_balance_follows_a_transfer_that_settles_later(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lambda route: route.abort())
    with page.expect_request("**/api/send") as sending:
        send(page, "0:4", "1:4", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("Outcome unknown")
    page.get_by_label("Account", exact=True).fill("1:4")
    page.get_by_role("button", name="Read", exact=True).click()
    expect(page.locator("#balance")).to_contain_text("10,000.00")

    ask(
        network.url,
        "/api/send",
        sending.value.post_data_json,
        **bearer(network.token("spend")),
    )
    expect(page.locator("#unsettled")).to_contain_text("Committed")
    assert "10,000.00" not in page.inner_text("#balance")
    expect(page.locator("#balance")).to_contain_text("10,001.00")


def test_a_notice_says_when_its_transfer_is_too_late(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lambda route: route.abort())
    send(page, "0:5", "1:5", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("Outcome unknown")
    expect(page.locator("#unsettled")).not_to_contain_text("does not answer")
    # A real home says this only after a minute, and many other requests.
    page.route("**/api/transfers/**", lambda route: route.fulfill(status=410, json={"error": ""}))
    expect(page.locator("#unsettled")).to_contain_text("Too late")
    page.get_by_role("button", name="Dismiss").click()
    expect(page.get_by_role("button", name="Send", exact=True)).to_be_enabled()


def test_a_halted_shard_that_runs_is_not_called_serving(network: Network, page: Page) -> None:
    for index in range(4, 7):
        network.kill(f"1-{index}")
    network.run("amend", "--dir", network.folder, "halt", 1)
    with (
        running("replica", network.folder / "replicas/1-4"),
        running("replica", network.folder / "replicas/1-5"),
    ):
        page.goto(network.url)
        expect(page.locator("#verdict")).to_contain_text("Shard 1 is halted", timeout=60_000)
        assert 'tallyport_shard_serving{shard="1"} 0' in ask(network.url, "/metrics")[1]
