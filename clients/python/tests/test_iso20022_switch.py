"""ISO 20022 across the switch from the register of format 2 to the once-keys of format 3."""

import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from uuid import uuid4

import pytest
from harness import OPENING, Dev, Gateway, eventually, free_ports
from iso_calls import (
    first_status,
    in_minutes,
    one_shard,
    preload_faketime,
    restamped,
    send,
    send_unfiled,
    statuses,
)
from iso_messages import pacs008, pacs028, payment, read_pacs002
from test_iso20022_cut_off import Link
from test_iso20022_far_away import Distance, behind

from tallyport import Client


@pytest.fixture
def port() -> int:
    return free_ports(7)


@pytest.fixture
def dev(tmp_path: Path, port: int) -> Iterator[Dev]:
    with Dev(tmp_path, f"--no-gateways {one_shard(2, port)}") as dev:
        yield dev


@pytest.fixture
def gateway(dev: Dev) -> Iterator[Gateway]:
    gateway = Gateway(dev, free_ports(1))
    yield gateway
    gateway.kill()


def outcomes(client: Client, message: bytes) -> list[tuple[str, str]]:
    return [(it.tx_sts, it.acct_svcr_ref) for it in send(client, message).tx_inf_and_sts]


def test_what_was_decided_before_the_switch_keeps_its_outcome(
    dev: Dev, gateway: Gateway, client: Client
) -> None:
    paid, unfiled, sound = (payment("1:7", "0:9", amount) for amount in ["1", "2", "4"])
    assert statuses(client, pacs008(paid, sound | {"XchgRate": "1"})) == ["ACSC", "RJCT CH17"]
    send_unfiled(client, unfiled, "1:7", "0:9", 200)
    dev.run("amend format 3")
    renamed, uetr = restamped(paid, TxId=uuid4().hex), str(uuid4())
    for _ in range(2):
        for message, expected in [
            (pacs008(paid), "ACSC"),
            (pacs008(restamped(paid)), "ACSC"),
            (pacs028(paid, OrgnlUETR=paid["PmtId"]["UETR"]), "ACSC"),
            (pacs008(renamed), "RJCT AM05"),
            (pacs008(restamped(renamed, UETR=None)), "RJCT AM05"),
            (pacs028(renamed), "RJCT AM05"),
            (pacs008(restamped(paid, UETR=uetr)), "ACSC"),
            (pacs008(restamped(paid, TxId=uuid4().hex, UETR=uetr)), "RJCT AM05"),
            (pacs008(restamped(sound)), "RJCT NARR"),
            (pacs008(restamped(sound, TxId=uuid4().hex)), "RJCT NARR"),
            (pacs008(restamped(unfiled)), "ACSC"),
            (pacs028(unfiled, OrgnlUETR=unfiled["PmtId"]["UETR"]), "ACSC"),
            (pacs008(restamped(unfiled, TxId=uuid4().hex)), "RJCT AM05"),
        ]:
            assert statuses(client, message) == [expected], message
        for more in {}, {"OrgnlUETR": paid["PmtId"]["UETR"]}:
            assert first_status(client, pacs028(restamped(paid), **more)) == "PDNG"
        question = pacs028(restamped(unfiled), OrgnlUETR=unfiled["PmtId"]["UETR"])
        assert first_status(client, question) == "PDNG"
        gateway.wipe()
        gateway.start()
    assert statuses(client, pacs008(payment("1:7", "0:9", "1"))) == ["ACSC"]
    assert client.account("1:7").balance == OPENING - 400


def test_what_was_filed_and_not_sent_pays_once_after_the_switch(
    dev: Dev, gateway: Gateway, client: Client
) -> None:
    assert statuses(client, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
    # In format 2 a gateway holds it back until its time is near.
    one = payment("1:7", "0:9", "1") | {"AccptncDtTm": in_minutes(0.98)}
    [held] = read_pacs002(client.send_iso20022(pacs008(one))).tx_inf_and_sts
    assert held.tx_sts == "PDNG"
    assert held.acct_svcr_ref
    gateway.wipe()
    dev.run("amend format 3")
    gateway.start()
    for copy in restamped(one), one:
        assert outcomes(client, pacs008(copy)) == [("ACSC", held.acct_svcr_ref)]
    assert client.account("1:7").balance == OPENING - 100


def test_a_page_that_is_on_its_way_at_the_switch_files_nothing(
    dev: Dev, port: int, client: Client
) -> None:
    with behind(link := Link(port), dev, port) as far, ThreadPoolExecutor() as threads:
        assert statuses(far, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
        first = [payment("1:7", "0:9", "0.01") for _ in range(100)]
        link.cutting_bytes = 4_000
        unaware = threads.submit(outcomes, far, pacs008(*first))
        try:
            eventually("its page is held back", lambda: link.is_cut)
            dev.run("amend format 3")
            aware = outcomes(client, pacs008(*map(restamped, first)))
        finally:
            link.cutting_bytes, link.is_cut = 1 << 20, False
        assert unaware.result() == aware
    assert OPENING - client.account("1:7").balance == [it for it, _ in aware].count("ACSC") > 0


def test_copies_that_race_at_two_gateways_across_the_switch_pay_once(
    dev: Dev, port: int, client: Client
) -> None:
    is_over, answers = Event(), []
    with behind(distance := Distance(port), dev, port) as far, ThreadPoolExecutor(16) as threads:
        for each in client, far:
            assert statuses(each, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
        distance.one_way_s = 0.1

        def race(lead_s: float) -> None:
            while not is_over.is_set():
                first = [payment("1:7", "0:9", "0.01") for _ in range(2)]
                there = threads.submit(outcomes, far, pacs008(*first))
                is_over.wait(lead_s)
                here = outcomes(client, pacs008(*map(restamped, first)))
                assert here == there.result()
                answers.extend(status for status, _ in here)

        races = [threads.submit(race, n * 0.15) for n in range(8)]

        def await_more() -> None:
            enough = len(answers) + 32
            eventually("more end", lambda: len(answers) >= enough or any(it.done() for it in races))

        try:
            await_more()
            dev.run("amend format 3")
            await_more()
        finally:
            is_over.set()
        for it in races:
            it.result()
    assert set(answers) == {"ACSC"}
    assert OPENING - client.account("1:7").balance == len(answers)


def test_the_register_is_read_for_five_days_after_the_switch_and_no_longer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {one_shard(2)}") as dev, dev.client(1) as client:
        one = payment("1:7", "0:9", "1")
        assert statuses(client, pacs008(one)) == ["ACSC"]
        dev.run("amend format 3")
        assert statuses(client, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
    # A step of over two days would be a leap, which counts for nothing.
    for hours, payments in [(40, 1), (80, 1), (119, 1), (121, 2)]:
        shutil.rmtree(dev.dir / "gateways/1/data")
        monkeypatch.setenv("FAKETIME", f"+{hours}h")
        with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
            copy = one | {"AccptncDtTm": in_minutes(60 * hours)}
            for message in pacs008(copy), pacs008(one), pacs028(one):
                assert statuses(client, message) == ["ACSC"]
            assert client.account("1:7").balance == OPENING - 100 * payments
    assert not (dev.dir / "gateways/1/data/register").exists()


def test_the_switch_names_a_limit_that_is_too_low(dev: Dev, client: Client) -> None:
    assert (
        statuses(client, pacs008(*(payment("1:7", "0:9", "1") for _ in range(3)))) == ["ACSC"] * 3
    )
    refusal = dev.run("amend format 3 --keys 0=1,1=5", exits=2)
    assert "cooperative 1 has used 6, and may have 5" in refusal
    assert "--keys 0=1,1=12" in refusal

    (dev.dir / "auditor.key").rename(dev.folder / "auditor.key")
    assert "needs the auditor's key" in dev.run("amend format 3", exits=2)
    dev.run("amend format 3 --without-counting")


def test_a_full_table_rejects_nothing_that_may_pay(dev: Dev, client: Client) -> None:
    dev.run("amend format 3 --keys 1=2")
    paid, refused, restamps = (payment("1:7", "0:9", "1") for _ in range(3))
    assert statuses(client, pacs008(paid)) == ["ACSC"]
    for one in refused, restamps, payment("1:7", "0:9", "0"):
        eventually(
            "it is told why it is pending",
            lambda one=one: b"once-keys is full" in client.send_iso20022(pacs008(one)),
        )
        assert [first_status(client, it(one)) for it in [pacs008, pacs028]] == ["PDNG"] * 2
    assert statuses(client, pacs008(restamped(paid))) == ["ACSC"]

    dev.run("amend limits 1 --keys 100")
    for copy, expected in [
        (refused, "RJCT AB01"),
        (restamped(refused), "RJCT AB01"),
        (restamped(restamps), "ACSC"),
        (restamps, "ACSC"),
    ]:
        assert statuses(client, pacs008(copy)) == [expected]
    assert client.account("1:7").balance == OPENING - 200
