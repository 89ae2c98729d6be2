"""The console, used as a person would use it, and attacked as a stranger would."""

import json
import re
import socket
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import (
    BINARY,
    OPENING,
    PATIENCE_MS,
    Network,
    announcement,
    ask,
    bearer,
    form,
    lose_the_answer,
    running,
    send,
)
from playwright.sync_api import Locator, Page, expect


def test_a_transfer_is_sent_and_its_path_is_that_of_its_receipt(
    network: Network, page: Page, tmp_path: Path
) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    expect(page).to_have_url(f"{network.url}/")
    expect(page.locator("#rate")).to_have_text("0")
    send(page, "1:7", "2:9", "12.50", "<img src=x onerror=alert(1)>")
    expect(page.locator("#sent")).to_contain_text("Committed")
    assert network.balance("2:9") == OPENING + 1_250
    expect(page.locator("#rate-trend")).to_contain_text("peak")
    expect(page.locator("#latency-trend")).to_contain_text("peak")

    path = page.locator("#path")
    for evidence in ("The signed request", "Home's prepare", "Shard 2's (early )?yes"):
        expect(path).to_contain_text(re.compile(evidence))
    expect(path.locator("q")).to_have_text("<img src=x onerror=alert(1)>")
    with page.expect_download() as download:
        page.get_by_role("button", name="Save receipt").click()
    download.value.save_as(tmp_path / "receipt")
    manifest = network.folder / "network.toml"
    heights = network.run("verify", "--network", manifest, tmp_path / "receipt")["heights"]
    for shard, deed in (("1", "The decision: commit"), ("2", "Home's commit, applied")):
        row = path.get_by_role("row").filter(has_text=deed)
        expect(row).to_contain_text(f"{shard} / {heights[shard]:,}")
        expect(row).to_contain_text(re.compile(r"signed by( \d){5}"))

    page.get_by_label("Account", exact=True).fill("2:9")
    page.get_by_role("button", name="Read").click()
    expect(page.locator("#balance")).to_contain_text("10,012.50")
    page.get_by_role("button", name="Run audit").click()
    expect(page.locator("#audit")).to_contain_text("All 1,500,000.00 is there, in 150 accounts")


def test_an_abort_shows_the_vote_that_caused_it(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    send(page, "1:8", "2:4000", "1.00")
    expect(page.locator("#sent")).to_contain_text("Aborted: unknown account (2:4000)")
    expect(page.locator("#path")).to_contain_text("Aborted: unknown account (2:4000)")
    expect(page.locator("#path")).to_contain_text("Shard 2's no. The decision: abort.")


def test_a_reservation_and_its_rejection_do_not_look_like_payments(
    network: Network, page: Page
) -> None:
    where = ["--dir", network.folder]
    terms = ["--from", "1:30", "--to", "2:30", "--amount", "5.00", "--seconds", "600"]
    made = network.run("reservation", "make", *where, *terms)
    refused = network.run("reservation", "reject", *where, 2, made["name"])
    page.goto(f"{network.url}/#token={network.token('spend')}")
    proves = {"Rejected": "it has paid 0.00 of 5.00", "Released": "nothing was paid"}
    for request, word in ((made, "Rejected"), (refused, "Released")):
        page.get_by_label("Submitting cooperative").fill(str(request["submitter"]))
        page.get_by_label("Transfer id").fill(request["id"])
        page.get_by_role("button", name="Follow").click()
        expect(page.locator("#path")).to_contain_text(request["id"])
        assert page.locator("#path .summary b").text_content() == f"{word}: {proves[word]}"
        expect(page.locator("#path")).to_contain_text("The decision: commit.")


def follow_one_with(event: str, network: Network, page: Page, transfer: Any) -> Locator:
    """Shows the path of the first such transfer that has this event in it, and returns its rows."""
    url, spend = network.url, bearer(network.token("spend"))
    for _ in range(100):
        signed = json.loads(ask(url, "/api/sign", transfer, **spend)[1])
        ask(url, "/api/send", signed, **spend)
        address = f"/api/transfers/{signed['submitter']}/{signed['id']}"
        if f'"kind":"{event}"' in ask(url, address, **spend)[1]:
            break
    page.goto(f"{url}/#token={network.token('spend')}")
    page.get_by_label("Submitting cooperative").fill(str(signed["submitter"]))
    page.get_by_label("Transfer id").fill(signed["id"])
    page.get_by_role("button", name="Follow").click()
    return page.locator("#path tbody tr")


def test_a_standing_vote_leaves_two_blocks_and_one_message(network: Network, page: Page) -> None:
    rows = follow_one_with("credit", network, page, form("0:20", "2:20"))
    expect(rows).to_have_count(2)
    expect(rows.filter(has_text="0 /")).to_contain_text("The signed request. The decision: commit.")
    expect(rows.filter(has_text="2 /")).to_contain_text("had said yes in advance")
    expect(page.locator("#path .arrow")).to_have_class(["arrow commit"])


def test_a_pledge_is_drawn_from_its_preview(network: Network, page: Page) -> None:
    debits, credits = [["0:21", "1.00"], ["1:21", "1.00"]], [["0:22", "2.00"]]
    transfer = {"debits": debits, "credits": credits, "reference": ""}
    rows = follow_one_with("pledge", network, page, transfer)
    expect(rows.filter(has_text="A preview")).to_contain_text("1 /")
    expect(rows.filter(has_text="Shard 1's early yes")).to_contain_text("The decision: commit.")
    for kind in ("prepare", "vote", "commit"):
        expect(page.locator(f"#path .arrow.{kind}")).to_have_count(1)


def test_a_lost_answer_is_unknown_and_sending_again_pays_once(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    page.route("**/api/send", lose_the_answer, times=1)
    send(page, "0:1", "1:1", "5.00")
    expect(page.locator("#sent")).to_contain_text("Outcome unknown")
    page.reload()
    expect(page.get_by_role("button", name="Send", exact=True)).to_be_disabled()
    page.get_by_role("button", name="Send it again").click()
    expect(page.locator("#sent")).to_contain_text("Committed")
    assert network.balance("1:1") == OPENING + 500


@pytest.mark.parametrize(("member", "is_answer_lost"), [(30, False), (31, True)])
def test_a_second_click_on_a_form_that_has_paid_pays_nothing(
    network: Network, page: Page, member: int, is_answer_lost: bool
) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    if is_answer_lost:
        page.route("**/api/send", lose_the_answer, times=1)
    send(page, f"1:{member}", f"2:{member}", "1.00")
    if is_answer_lost:
        page.get_by_role("button", name="Follow it later").click()
    said = "Outcome unknown" if is_answer_lost else "Committed"
    expect(page.locator("#sent")).to_contain_text(said)
    page.get_by_role("button", name="Send", exact=True).click()
    # A form that sends is shut until its outcome.
    expect(page.get_by_role("button", name="Send", exact=True)).to_be_enabled()
    assert network.balance(f"2:{member}") == OPENING + 100
    expect(page.locator("#sent")).to_contain_text(said)


def test_a_late_answer_about_one_transfer_is_not_shown_for_another(
    network: Network, page: Page
) -> None:
    url, spend, ids, held = network.url, bearer(network.token("spend")), [], []
    for payee in ("2:32", "2:4000"):
        signed = json.loads(ask(url, "/api/sign", form("1:32", payee), **spend)[1])
        ask(url, "/api/send", signed, **spend)
        ids.append(signed["id"])
    # The page gives the first question up, but its answer may have come by then.
    page.add_init_script(
        "{ const real = fetch; fetch = (url, how) => real(url, { ...how, signal: null }); }"
    )
    page.goto(f"{url}/#token={network.token('read')}")
    page.route(f"**/{ids[0]}", lambda route: held.append(route))
    for id in ids:
        page.get_by_label("Submitting cooperative").fill("1")
        page.get_by_label("Transfer id").fill(id)
        page.get_by_role("button", name="Follow").click()
    expect(page.locator("#path")).to_contain_text("Aborted")
    with page.expect_request_finished(lambda request: ids[0] in request.url):
        held[0].continue_()
    page.wait_for_timeout(500)
    shown = page.inner_text("#path")
    assert shown.startswith("Aborted") and ids[1] in shown


def test_a_stranger_is_refused_before_its_body_is_read(network: Network) -> None:
    host, port = network.url.removeprefix("http://").split(":")
    for path in ("/api/sign", "/api/send"):
        with socket.create_connection((host, int(port)), PATIENCE_MS / 1_000) as stranger:
            head = f"POST {path} HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\n"
            stranger.sendall(f"{head}Content-Length: 100000\r\n\r\n".encode())
            assert stranger.makefile("rb").read().startswith(b"HTTP/1.1 401")


def test_accounts_need_a_token_and_spending_needs_the_other(network: Network, page: Page) -> None:
    url, read, spend = network.url, bearer(network.token("read")), bearer(network.token("spend"))
    signed = json.loads(ask(url, "/api/sign", form("0:2", "0:3"), **spend)[1])
    reads = [("/api/accounts/0:2", None), (f"/api/transfers/0/{signed['id']}", None)]
    spends = [("/api/sign", form("0:2", "0:3")), ("/api/send", signed)]
    for path, body in [*reads, *spends, ("/api/audit", {})]:
        for stranger in ({}, bearer("x" * 49), bearer("")):
            assert ask(url, path, body, **stranger)[0] == 401, path
    assert [ask(url, path, body, **read)[0] for path, body in spends] == [403, 403]
    assert network.balance("0:2") == OPENING

    page.goto(url)
    expect(page.locator("#verdict")).to_contain_text("All 3 shards are serving")
    expect(page.locator("#unlocked")).to_be_hidden()
    page.get_by_placeholder("Token").fill(network.token("read"))
    page.get_by_role("button", name="Use token").click()
    page.get_by_role("button", name="Run audit").click()
    expect(page.locator("#audit")).to_contain_text("150 accounts")
    expect(page.locator("#sending")).to_be_hidden()
    assert json.loads(ask(url, "/api/network")[1])["audit"]["latest"]["details"] is None


def test_a_cooperatives_console_shows_and_spends_only_its_own(network: Network, page: Page) -> None:
    with running("console", "--dir", network.folder, "--as", 1, "--listen", "127.0.0.1:0") as own:
        url = announcement(own)["url"]
        token = (network.folder / "console/1/spend.token").read_text().strip()
        assert ask(url, "/api/accounts/1:2", **bearer(token))[0] == 200
        assert ask(url, "/api/accounts/2:2", **bearer(token))[0] == 403
        assert ask(url, "/api/sign", form("2:2", "1:2"), **bearer(token))[0] == 403
        assert ask(url, "/api/audit", {}, **bearer(token))[0] == 403
        assert ask(network.url, "/api/accounts/1:2", **bearer(token))[0] == 401
        page.goto(f"{url}/#token={token}")
        send(page, "1:2", "2:2", "1.00")
        expect(page.locator("#path")).to_contain_text("Earlier blocks are not shown")
    expect(page.locator("#verdict")).to_contain_text("No news")


def test_a_site_that_points_its_name_at_the_console_gets_nothing(network: Network) -> None:
    for path in ("/", "/api/network", "/metrics"):
        assert ask(network.url, path, Host="localhost:8300")[0] == 200
        for name in ("evil.example", "127.0.0.1.evil.example:8300", "localhost.evil.example", ""):
            assert ask(network.url, path, Host=name)[0] == 421, name


def test_over_http_2_it_answers_to_the_same_names(network: Network) -> None:
    """A proxy may speak it. It has no `Host` header."""
    curl = ["curl", "-so", "/dev/null", "-w", "%{http_code}", "--http2-prior-knowledge"]
    for path in ("/", "/api/network", "/metrics"):
        for name, status in (("localhost:8300", "200"), ("evil.example", "421")):
            command = [*curl, "--header", f"Host: {name}", network.url + path]
            assert subprocess.check_output(command, text=True) == status


def test_the_alert_rules_name_only_metrics_that_exist(network: Network) -> None:
    rules = (Path(__file__).parents[3] / "deploy/alerts.yml").read_text()
    monitor = f"127.0.0.2:{network.first_port}"
    gateway = (network.folder / "gateways/1/url").read_text().strip()
    assert ask(gateway, "/v1/accounts/1:1")[0] == 401
    served = "".join(ask(url, "/metrics")[1] for url in (network.url, monitor, gateway))
    named = set(re.findall(r"tallyport_\w+", rules))
    assert named and named <= set(re.findall(r"tallyport_\w+", served))
    syncs = re.findall(r"(?m)^tallyport_replica_log_sync\S+ (\S+)", served)
    assert len(syncs) == 2 and all(float(value) > 0 for value in syncs)


def test_a_killed_replica_shows_and_so_does_a_stalled_shard(network: Network, page: Page) -> None:
    page.goto(f"{network.url}/#token={network.token('spend')}")
    verdict = page.locator("#verdict")
    expect(verdict).to_contain_text("All 21 replicas are voting")
    network.kill("2-3")
    expect(verdict).to_have_text("All 3 shards are serving.Replica 2-3 is down.")
    expect(page.get_by_role("button", name="Shard 2, degraded").locator(".down")).to_have_count(1)
    expect(page.locator("#shard").get_by_role("row", name="2-3")).to_contain_text("down")

    network.kill("2-4")
    expect(verdict).to_contain_text("Shard 2 cannot lose another replica")
    network.kill("2-5")
    three_down = "() => /2-5 are down/.test(verdict.textContent) && verdict.textContent"
    assert "serving" not in page.wait_for_function(three_down).json_value()
    expect(page).to_have_title("Shard 2 is stalled. · Tallyport")
    send(page, "0:9", "2:9", "1.00")
    expect(page.locator("#sent")).to_contain_text("Aborted: shard unavailable (2:9)")
    expect(page.locator("#backlogs")).to_contain_text("Shard 2 has left batches waiting")
    metrics = ask(network.url, "/metrics")[1]
    assert 'tallyport_shard_serving{shard="2"} 0' in metrics
    assert 'tallyport_seen_down{shard="2",replica="2-3"} 1' in metrics

    with running("replica", network.folder / "replicas/2-3"):
        expect(verdict).to_contain_text("All 3 shards are serving")
        expect(page.locator("#backlogs")).to_contain_text("Nothing is waiting")


def test_a_liar_is_shown_caught_and_cannot_move_the_rate(network: Network, page: Page) -> None:
    network.kill("0-0")
    liar = ("liar", network.folder / "replicas/0-0", "--lies", "equivocate,inflated-view")
    with running(*liar, binary=BINARY.with_name("tallyport-lab")):
        page.goto(network.url)
        expect(page.locator("#verdict")).to_contain_text("Replica 0-0 was caught lying")
        page.get_by_role("button", name="Shard 0, degraded").click()
        row = page.locator("#shard").get_by_role("row", name="0-0")
        expect(row).to_contain_text("caught lying in view")
        # Rates are taken over six seconds, in all of which it must have been boasting.
        page.wait_for_timeout(7_000)
        expect(row).to_contain_text("voting")
        expect(page.locator("#rate")).to_have_text("0")
        assert not re.search(r"peak \d+,\d", page.locator("#rate-trend").inner_text())
