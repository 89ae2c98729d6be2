"""The page says nothing bad that is not so, and drops nothing that it has not shown."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from conftest import BINARY, Network, ask, lose_the_answer, running, send
from playwright.sync_api import Page, Route, expect


@pytest.fixture(scope="module")
def shards() -> int:
    return 1


def shard(network: Network) -> tuple[str, int, int]:
    """Its condition, its height, and how many of its replicas are down."""
    seen = json.loads(ask(network.url, "/api/network")[1])["picture"]["shards"][0]
    down = sum(it["state"] == "down" for it in seen["replicas"])
    return seen["condition"], (seen["block"] or {}).get("height", 0), down


def test_a_transfer_keeps_its_notice_if_its_path_was_cleared_before_it_came(
    network: Network, page: Page
) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lose_the_answer, times=1)
    send(page, "0:1", "1:1", "1.00")
    expect(page.locator("#unsettled")).to_contain_text("Outcome unknown")
    held: list[Route] = []
    page.route("**/api/transfers/**", lambda route: held.append(route), times=1)
    page.get_by_role("button", name="Follow", exact=True).click()
    page.get_by_label("Transfer id").fill("")
    while not held:
        page.wait_for_timeout(10)
    with page.expect_response("**/api/transfers/**") as answer:
        held[0].continue_()
    assert answer.value.json()["outcome"] == "committed"
    # Any later answer is handled after that one.
    page.get_by_label("Account", exact=True).fill("0:1")
    page.get_by_role("button", name="Read").click()
    expect(page.locator("#balance")).to_contain_text("as of block")
    assert "0:1" in page.inner_text("#unsettled")


def test_no_question_waits_behind_an_equal_one(network: Network, page: Page) -> None:
    """Chromium queues equal requests unless they pass its cache by. Routing would turn that off."""
    page.add_init_script(
        "{ const real = fetch; window.modes = [];"
        "  fetch = (url, how) => (modes.push(how.cache), real(url, how)); }"
    )
    page.goto(f"{network.url}/#token={network.token('read')}")
    page.get_by_label("Transfer id").fill("1.01890a5d-ac96-774b-bcce-b302099a8057")
    with page.expect_response("**/api/transfers/**"):
        page.get_by_role("button", name="Follow").click()
    assert set(page.evaluate("modes")) == {"no-store"}


def test_a_question_that_is_no_longer_shown_is_given_up(network: Network, page: Page) -> None:
    page.route("**/api/transfers/**", lambda _: None)
    page.goto(f"{network.url}/#token={network.token('read')}")
    page.get_by_label("Transfer id").fill("1.01890a5d-ac96-774b-bcce-b302099a8057")
    page.evaluate(
        "() => { const real = fetch; window.signals = [];"
        "  fetch = (url, how) =>"
        "    (/transfers/.test(url) && signals.push(how.signal), real(url, how)); }"
    )
    for _ in range(3):
        page.get_by_role("button", name="Follow").click()
    assert page.evaluate("signals.map((it) => it.aborted)") == [True, True, False]


def test_a_key_may_have_a_full_stop_and_an_abort_is_explained(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.get_by_label("Submitting cooperative").fill("1")
    page.get_by_label("Transfer id").fill("2027.05-rent")
    with page.expect_request("**/api/transfers/**") as asked:
        page.get_by_role("button", name="Follow").click()
    assert asked.value.url.endswith("/1/2027.05-rent")
    send(page, "0:2", "1:2", "99999.00")
    expect(page.locator("#sent")).to_contain_text("Aborted")
    assert "account 0:2 does not have that much" in page.inner_text("#sent")


def test_a_replaced_key_makes_no_replica_seem_down(network: Network) -> None:
    while shard(network)[0] != "healthy":
        time.sleep(0.1)
    seen = set()
    with ThreadPoolExecutor() as pool:
        for cooperative in range(3):
            rekey = pool.submit(network.run, "amend", "--dir", network.folder, "rekey", cooperative)
            heights: set[int] = set()
            while len(heights) < 4:
                condition, height, down = shard(network)
                seen.add((condition == "stalled", down > 2))
                heights |= {height} if rekey.done() else set()
                time.sleep(0.05)
            rekey.result()
    assert seen == {(False, False)}


def test_a_shard_that_is_back_is_not_called_stalled(network: Network) -> None:
    for index in range(7):
        network.kill(f"0-{index}")
    while shard(network)[0] != "stalled":
        time.sleep(0.1)
    with ExitStack() as replicas:
        for index in range(7):
            replicas.enter_context(running("replica", network.folder / f"replicas/0-{index}"))
        status = [BINARY, "status", "--dir", network.folder]
        while subprocess.run(status, capture_output=True, check=False).returncode != 0:
            time.sleep(0.05)
        assert shard(network)[0] != "stalled"
