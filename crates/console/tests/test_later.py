"""What the page says once the network has changed under it."""

import pytest
from conftest import OPENING, Network, ask, bearer, form, lose_the_answer, running, send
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
    body = form("0:2", "2:2") | {"network": "0" * 64}
    status, said = ask(network.url, "/api/sign", body, **bearer(network.token("spend")))
    assert (status, "another network" in said) == (400, True)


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
