"""Messages of ISO 20022 pay once, and no answer invites a second payment."""

import re
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import uuid4
from xml.etree import ElementTree

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, Gateway, eventually, free_ports, fresh, start
from iso_messages import (
    Fields,
    account,
    agent,
    euros,
    pacs004,
    pacs008,
    pacs028,
    payment,
    read_camt053,
    read_pacs002,
)
from stdnum import iban as outside_iban

from tallyport import Aborted, Client, Committed, Refused, iban


@pytest.fixture
def third(dev: Dev, tmp_path: Path) -> Iterator[Client]:
    """Cooperative 3's."""
    with start(tmp_path, f"gateway --as 3 --listen 127.0.0.1:0 --dir {dev.dir}") as gateway:
        try:
            with dev.client(3) as client:
                yield client
        finally:
            gateway.kill()


def status_of(transaction: Any) -> str:
    return " ".join([transaction.tx_sts, *(it.rsn.cd for it in transaction.sts_rsn_inf)])


def send(client: Client, message: bytes) -> Any:
    """Repeats a message, as a bank would, for as long as only the network keeps it pending."""
    reports = []

    def is_answered() -> bool:
        reports.append(read_pacs002(client.send_iso20022(message)))
        return not {"PDNG", "PDNG NARR"} & set(map(status_of, reports[-1].tx_inf_and_sts))

    eventually("the message is answered", is_answered)
    return reports[-1]


def statuses(client: Client, message: bytes) -> list[str]:
    return [status_of(it) for it in send(client, message).tx_inf_and_sts]


def first_status(client: Client, message: bytes) -> str:
    return str(read_pacs002(client.send_iso20022(message)).tx_inf_and_sts[0].tx_sts)


def balances(statement: Any) -> dict[str, Decimal]:
    return {it.tp.cd_or_prtry.cd: it.amt.value * 100 - OPENING for it in statement.bal}


def in_minutes(minutes: float) -> str:
    return (datetime.now(UTC) + timedelta(minutes=minutes)).isoformat()


@pytest.mark.parametrize("number", ["0:0", "1:7", f"{2**32 - 1}:{2**64 - 1}"])
def test_an_outside_library_accepts_an_ibans_check_digits(number: str) -> None:
    assert outside_iban.calc_check_digits(iban(number)) == iban(number)[2:4]


def test_a_payment_a_rejection_a_return_and_a_statement(client: Client, third: Client) -> None:
    payer, payee, text = fresh(1), fresh(3), "</Ustrd> &amp; <b> ]]> é"
    sound = payment(payer, payee, "12.50") | {"RmtInf": {"Ustrd": [text]}}
    message = pacs008(sound, payment(fresh(1), payee, "10000.01"), MsgId="M-1")
    report = send(client, message)
    [group], [paid, rejected] = report.orgnl_grp_inf_and_sts, report.tx_inf_and_sts
    assert (group.orgnl_msg_id, group.grp_sts) == ("M-1", "PART")
    assert (status_of(paid), status_of(rejected)) == ("ACSC", "RJCT AM04")
    assert (paid.orgnl_tx_id, paid.orgnl_uetr) == (sound["PmtId"]["TxId"], sound["PmtId"]["UETR"])
    assert paid.orgnl_tx_ref.dbtr.pty.nm == sound["Dbtr"]["Nm"]
    assert client.receipt(paid.acct_svcr_ref).id.hex == paid.acct_svcr_ref
    assert statuses(client, pacs028(sound, OrgnlEndToEndId="E-1")) == ["ACSC"]

    [credit] = read_camt053(third.camt053(payee)).ntry
    [details] = credit.ntry_dtls[0].tx_dtls
    assert (credit.amt.value, credit.cdt_dbt_ind.value) == (Decimal("12.50"), "CRDT")
    assert (details.rmt_inf.ustrd, details.refs.end_to_end_id) == ([text], "E-1")
    assert details.rltd_pties.dbtr_acct.id.iban == iban(payer)
    original = details.refs.clr_sys_ref
    assert original == paid.clr_sys_ref

    back = pacs004(payee, original, "10", OrgnlEndToEndId="E-1", OrgnlIntrBkSttlmAmt=euros("12.5"))
    for message, status in [
        (back, "ACSC"),
        (back, "ACSC"),
        (re.sub(b"DbtDtTm>2[^<]*", b"DbtDtTm>" + in_minutes(0).encode(), back), "ACSC"),
        (pacs004(payee, original, "2.51"), "RJCT AM09"),
        (pacs004(payee, original, "1", OrgnlIntrBkSttlmAmt=euros("12")), "RJCT AM09"),
        (pacs004(payee, original, "1", OrgnlEndToEndId="E-2"), "RJCT FF08"),
        (pacs004(payee, rejected.clr_sys_ref, "1"), "RJCT NOOR"),
        (pacs004(payer, original, "1"), "RJCT AG01"),
    ]:
        assert statuses(third, message) == [status]

    statement = read_camt053(client.camt053(payer))
    assert balances(statement) == {"OPBD": 0, "ITBD": -250}
    assert [it.cdt_dbt_ind.value for it in statement.ntry] == ["DBIT", "CRDT"]
    [details] = statement.ntry[1].ntry_dtls[0].tx_dtls
    assert (details.rtr_inf.rsn.cd, details.rmt_inf.ustrd) == ("AM09", ["too much"])
    assert details.refs.prtry[0].ref == original

    returned = str(statement.ntry[1].bookg_dt.dt_tm)
    earlier = read_camt053(client.camt053(payer, before=returned))
    later = read_camt053(client.camt053(payer, since=returned))
    assert balances(earlier) == {"OPBD": 0, "CLBD": -1250}
    assert balances(later) == {"OPBD": -1250, "ITBD": -250}
    assert earlier.ntry + later.ntry == statement.ntry
    assert read_camt053(client.camt053(payer, before=returned)).id == earlier.id != later.id
    assert earlier.cre_dt_tm is not None
    assert [it.bk_tx_cd.domn.fmly.cd for it in statement.ntry] == ["ICDT", "ICDT"]


def test_a_group_that_is_partly_pending_and_partly_rejected_has_no_status(client: Client) -> None:
    early = payment(fresh(1), "3:1", "1") | {"AccptncDtTm": in_minutes(600)}
    faulty = payment(fresh(1), "3:1", "0")
    assert statuses(client, pacs008(faulty)) == ["RJCT AM01"]
    for others, expected in [([], "PDNG"), ([faulty], None)]:
        report = read_pacs002(client.send_iso20022(pacs008(early, *others)))
        assert [it.grp_sts for it in report.orgnl_grp_inf_and_sts] == [expected]


def test_the_answer_to_a_question_lists_each_group_that_it_names(client: Client) -> None:
    question = pacs028(payment(fresh(1), "3:1", "1"))
    bare = re.sub(b"<ns0:OrgnlGrpInf>.*</ns0:OrgnlGrpInf>", b"", question, flags=re.DOTALL)
    for message, expected in [(question, ["pacs.028", "pacs.008"]), (bare, ["pacs.028"])]:
        groups = read_pacs002(client.send_iso20022(message)).orgnl_grp_inf_and_sts
        assert [it.orgnl_msg_nm_id[:8] for it in groups] == expected


def restamped(one: Fields, **ids: str | None) -> Fields:
    return one | {"AccptncDtTm": in_minutes(0), "PmtId": one["PmtId"] | ids}


def test_a_copy_of_what_has_paid_gets_its_status_or_is_named_a_duplicate(
    gateway: Gateway, client: Client
) -> None:
    payer = fresh(1)
    first, unsent = (payment(payer, fresh(3), "0.29") for _ in range(2))
    [paid] = send(client, pacs008(first)).tx_inf_and_sts
    gateway.wipe()
    gateway.start()
    [copy] = send(client, pacs008(restamped(first))).tx_inf_and_sts
    assert (copy.tx_sts, copy.acct_svcr_ref) == ("ACSC", paid.acct_svcr_ref)
    renamed = restamped(first, TxId=uuid4().hex)
    for message, expected in [
        (pacs008(first, unsent, CtrlSum="1"), ["ACSC", "RJCT AM10"]),
        (pacs008(first | {"Purp": {"Cd": "SALA"}}), ["ACSC"]),
        (pacs008(first | {"AccptncDtTm": None}), ["ACSC"]),
        (pacs008(first), ["ACSC"]),
        (pacs008(restamped(first, UETR=None)), ["ACSC"]),
        (pacs008(restamped(first, UETR=str(uuid4()))), ["ACSC"]),
        (pacs008(restamped(first, TxId=None)), ["ACSC"]),
        (pacs008(renamed), ["RJCT AM05"]),
        (pacs008(restamped(renamed, UETR=None)), ["RJCT AM05"]),
        (pacs008(first | {"IntrBkSttlmAmt": euros("0.30")}), ["RJCT AM05"]),
        (pacs008(restamped(first) | {"IntrBkSttlmAmt": euros("0.001")}), ["RJCT AM05"]),
        (pacs028(first), ["ACSC"]),
        (pacs028(restamped(first)), ["ACSC"]),
        (pacs028(renamed), ["RJCT AM05"]),
        (pacs028(first, OrgnlEndToEndId="E-2"), ["PDNG FF08"]),
        (pacs028(first, AccptncDtTm=None), ["PDNG CH21"]),
    ]:
        assert statuses(client, message) == expected
    assert client.account(payer).balance == OPENING - 29


def test_what_was_rejected_never_pays(gateway: Gateway, client: Client) -> None:
    payer = fresh(1)
    sound = [payment(payer, fresh(3), "1") for _ in range(4)]
    faults: list[Fields] = [
        {"XchgRate": "1.1"},
        {"AccptncDtTm": None},
        {"AccptncDtTm": in_minutes(-2)},
        {"IntrBkSttlmAmt": euros("10000.01")},
    ]
    message = pacs008(*(one | fault for one, fault in zip(sound, faults, strict=True)))
    assert statuses(client, message) == ["RJCT CH17", "RJCT CH21", "RJCT AB01", "RJCT AM04"]
    gateway.wipe()
    gateway.start()
    expected = ["RJCT NARR", "RJCT NARR", "RJCT AB01", "RJCT AM04"]
    for copies in [sound, map(restamped, sound), [restamped(it, TxId=uuid4().hex) for it in sound]]:
        assert statuses(client, pacs008(*copies)) == expected
    assert [statuses(client, pacs028(it))[0] for it in sound] == expected
    assert client.account(payer).balance == OPENING


def test_copies_that_race_at_two_gateways_pay_once(
    dev: Dev, client: Client, tmp_path: Path
) -> None:
    stores = shutil.ignore_patterns("replicas", "gateways", "archive", "logs")
    shutil.copytree(dev.dir, tmp_path, ignore=stores, dirs_exist_ok=True)
    payer, paid = fresh(1), 0
    with ExitStack() as stack:
        twin = stack.enter_context(start(tmp_path, "gateway --as 1 --listen 127.0.0.1:0 --dir ."))
        stack.callback(twin.kill)
        url, token = ((tmp_path / "gateways/1" / it).read_text() for it in ["url", "spend.token"])
        other = stack.enter_context(
            Client(url.strip(), token.strip(), dev.network, timeout=PATIENCE_S)
        )
        threads = stack.enter_context(ThreadPoolExecutor())
        for fault in [{}, {"XchgRate": "1.1"}] * 3:
            first = [payment(payer, "3:1", "0.01") for _ in range(10)]
            messages = [pacs008(*first), pacs008(*(restamped(it) | fault for it in first))]
            here, there = (
                [(it.tx_sts, it.acct_svcr_ref) for it in report.tx_inf_and_sts]
                for report in threads.map(send, [client, other], messages)
            )
            assert here == there
            paid += sum(status == "ACSC" for status, _ in here)
    assert OPENING - client.account(payer).balance == paid >= 30


def preload_faketime(monkeypatch: pytest.MonkeyPatch) -> None:
    # It fails if a killed process with the same id has left its semaphore behind.
    ask = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    answers = (subprocess.run(ask, capture_output=True, check=False).stdout for _ in range(100))
    monkeypatch.setenv("LD_PRELOAD", next(filter(None, answers)).decode().strip())
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


def test_a_restarted_gateway_has_the_closed_minutes_from_its_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    flags = f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"
    one, written = payment("1:7", "0:9", "1"), []

    def times_of_pages() -> list[int]:
        files = [it.stat() for it in tmp_path.glob("*/gateways/1/data/register/*")]
        return [it.st_mtime_ns for it in files if it.st_size > 64]

    for hours in range(3):
        monkeypatch.setenv("FAKETIME", f"{hours:+}h")
        with (
            Dev(tmp_path, f"--gateways 1 {'' if hours else flags}") as dev,
            dev.client(1) as client,
        ):
            copy = one | {"AccptncDtTm": in_minutes(60 * hours)}
            assert statuses(client, pacs008(copy)) == ["ACSC"]
            assert client.account("1:7").balance == OPENING - 100
            if hours:
                eventually("the page's minute is on disk", lambda: bool(times_of_pages()))
                written.append(times_of_pages())
    assert written[0] == written[1]


def test_an_id_is_kept_for_five_days_even_if_the_date_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    flags = f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"
    monkeypatch.setenv("FAKETIME", "-3h")
    with Dev(tmp_path, flags):
        one = payment("1:7", "0:9", "1")
    for hours, payments in [(0, 1), (-2, 1), (119, 1), (121, 2)]:
        monkeypatch.setenv("FAKETIME", f"{hours:+}h")
        with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
            copy = one | {"AccptncDtTm": in_minutes(60 * hours)}
            assert statuses(client, pacs008(copy)) == ["ACSC"]
            assert client.account("1:7").balance == OPENING - 100 * payments


def test_an_old_key_and_a_new_use_of_its_id_keep_their_own_outcomes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    flags = f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:
        old = [payment("1:7", "0:9", "1"), payment("1:8", "0:9", "10001")]
        assert statuses(client, pacs008(*old)) == ["ACSC", "RJCT AM04"]
        assert statuses(client, pacs008(payment("1:9", "1:8", "1"))) == ["ACSC"]
    monkeypatch.setenv("FAKETIME", "+121h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        for _ in range(2):
            assert statuses(client, pacs008(*old)) == ["ACSC", "RJCT AM04"]
            assert [statuses(client, pacs028(it)) for it in old] == [["ACSC"], ["RJCT AM04"]]
            new = [it | {"AccptncDtTm": in_minutes(60 * 121)} for it in old]
            assert statuses(client, pacs008(*new)) == ["ACSC", "ACSC"]
            assert [client.account(it).balance for it in ["1:7", "1:8"]] == [OPENING - 200, 0]


def test_a_filed_payment_that_was_never_sent_ends_after_the_date_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"):
        one = payment("1:7", "0:9", "1")
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        # The gateway holds it back until its time is near.
        first = pacs008(one | {"AccptncDtTm": in_minutes(60.9)})
        first_status(client, first)
    shutil.rmtree(dev.dir / "gateways/1/data")
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        assert statuses(client, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
        assert b"ahead of the network" not in client.send_iso20022(pacs008(restamped(one)))
        assert statuses(client, pacs008(restamped(one))) == ["RJCT NARR"]
    shutil.rmtree(dev.dir / "gateways/1/data")
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        assert statuses(client, first) == ["RJCT NARR"]
        assert client.account("1:7").balance == OPENING


def send_unfiled(client: Client, one: Fields, payer: str, payee: str, amount: int = 100) -> None:
    """0.2.0 made the same request of a payment as a JSON call with its key does."""
    key, legs = f"{one['AccptncDtTm']}/{one['PmtId']['TxId']}", ({payer: amount}, {payee: amount})

    def is_decided() -> bool:
        outcome = client.transfer(*legs, end_to_end="E-1", idempotency_key=key)
        return isinstance(outcome, Committed | Aborted)

    eventually("it is decided", is_decided)


def test_an_old_copy_neither_gets_nor_gives_the_status_of_a_new_use(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    flags = f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:
        one = payment("1:7", "0:9", "1")
        copy = restamped(one)
        assert [statuses(client, pacs008(it)) for it in [one, copy]] == [["ACSC"]] * 2
    monkeypatch.setenv("FAKETIME", "+121h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:

        def is_doubted() -> bool:
            reports = [client.send_iso20022(it) for it in [pacs008(copy), pacs028(copy)]]
            assert all(b">PDNG<" in it for it in reports)
            return all(b"five days old" in it for it in reports)

        for _ in range(2):
            eventually("the old copy is doubted", is_doubted)
            new = one | {"AccptncDtTm": in_minutes(60 * 121)}
            assert statuses(client, pacs008(new)) == ["ACSC"]
            assert client.account("1:7").balance == OPENING - 200


def test_what_paid_unfiled_last_week_is_not_taken_for_this_weeks_payment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = tmp_path / "clock"
    clock.write_text("+0d")
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(clock))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    flags = f"--shards 1 --cooperatives 2 --currency EUR --port {free_ports(7)}"
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:

        def on(day: int, one: Fields) -> bytes:
            return pacs008(one | {"AccptncDtTm": in_minutes(24 * 60 * day)})

        def move_to(day: int) -> None:
            (tmp_path / "next").write_text(f"+{day}d")
            (tmp_path / "next").rename(clock)
            eventually(
                "that day's payment pays",
                lambda: first_status(client, on(day, payment("1:7", "0:1", "0.01"))) == "ACSC",
            )

        noted, resent = payment("1:7", "0:9", "1"), payment("1:8", "0:9", "1")
        send_unfiled(client, noted, "1:7", "0:9")
        send_unfiled(client, resent, "1:8", "0:9")
        move_to(3)
        assert statuses(client, pacs008(resent)) == ["ACSC"]
        move_to(7)
        assert [statuses(client, on(7, it)) for it in [noted, resent]] == [["ACSC"], ["RJCT AM05"]]
        assert [it.amount for it in client.statement(before="2100-01-01")].count(100) == 3


def test_what_paid_before_the_register_is_not_said_to_be_unpaid(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    paid = payment(payer, payee, "1")
    send_unfiled(client, paid, payer, payee)
    bic = {"CdtrAgt": {"FinInstnId": {"BICFI": "AAAADEFF"}}}
    assert statuses(client, pacs008(restamped(paid) | bic)) == ["RJCT AM05"]

    first = payment(payer, payee, "10000")
    send_unfiled(client, first, payer, payee, OPENING)
    send_unfiled(client, payment(payer, payee, "1"), fresh(1), payer)
    send_unfiled(client, restamped(first), payer, payee, OPENING)
    assert client.account(payer).balance == 0
    for message in [pacs028(first), pacs008(restamped(first))]:
        assert statuses(client, message) == ["ACSC"]


def after_like_debits(client: Client, count: int) -> bytes:
    """A payment whose time has nanoseconds, from an account that has made as many like it."""
    payer, payee = fresh(1), fresh(3)

    def pay(_: int) -> None:
        send_unfiled(client, payment(payer, payee, "1"), payer, payee)

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(pay, range(count)))
    time = in_minutes(0)[:19] + ".000000001Z"
    return pacs008(payment(payer, payee, "1") | {"AccptncDtTm": time})


def test_a_time_in_nanoseconds_pays_after_like_debits(client: Client) -> None:
    assert statuses(client, after_like_debits(client, 24)) == ["ACSC"]


@pytest.mark.xfail(reason="known issue T46")
def test_a_payment_does_not_wait_for_its_debtors_history(client: Client) -> None:
    assert first_status(client, after_like_debits(client, 1_000)) == "ACSC"


def test_a_question_about_a_payment_never_gets_a_returns_status(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    [paid] = send(client, pacs008(payment(payer, payee, "1"))).tx_inf_and_sts
    for expected in ["ACSC", "RJCT AM09"]:
        [back] = send(client, pacs004(payee, paid.clr_sys_ref, "1")).tx_inf_and_sts
        unsent = restamped(payment(payer, payee, "1"), TxId=back.orgnl_tx_id)
        question, exact = pacs028(unsent), pacs028(unsent, AccptncDtTm=str(back.accptnc_dt_tm))
        group = re.compile(b"<ns0:OrgnlGrpInf>.*</ns0:OrgnlGrpInf>", re.DOTALL)
        assert first_status(client, question) == "PDNG"
        assert first_status(client, group.sub(b"", question)) == "PDNG"
        assert statuses(client, question.replace(b">pacs.008", b">pacs.004")) == [expected]
        assert statuses(client, group.sub(b"", exact)) == [expected]


def test_a_question_about_a_return_never_gets_a_payments_status(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    one = payment(payer, payee, "1")
    [paid] = send(client, pacs008(one)).tx_inf_and_sts
    question = pacs028(one).replace(b">pacs.008", b">pacs.004")
    assert first_status(client, question) == "PDNG"
    key = {"RtrId": one["PmtId"]["TxId"], "SttlmTmIndctn": {"DbtDtTm": one["AccptncDtTm"]}}
    for message in [pacs004(payee, paid.clr_sys_ref, "1", **key), question]:
        assert statuses(client, message) == ["RJCT AM05"]


@pytest.mark.parametrize("precision", ["seconds", "microseconds"])
def test_what_paid_before_the_register_is_not_paid_again(client: Client, precision: str) -> None:
    payer, payee = fresh(1), fresh(3)
    time = datetime.now(UTC).isoformat(timespec=precision)
    first, alike = (payment(payer, payee, "1") for _ in range(2))
    first["AccptncDtTm"] = alike["AccptncDtTm"] = time
    send_unfiled(client, first, payer, payee)
    for copy in [restamped(first), first, alike]:
        assert statuses(client, pacs008(copy)) == ["ACSC"]
    assert client.account(payer).balance == OPENING - 200


@pytest.mark.xfail(reason="known issue W44")
def test_what_paid_before_the_register_is_known_by_its_uetr(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    first = payment(payer, payee, "1")
    send_unfiled(client, first, payer, payee)
    statuses(client, pacs008(restamped(first, TxId=uuid4().hex)))
    assert client.account(payer).balance == OPENING - 100


def test_what_the_schema_allows_is_not_blamed(client: Client) -> None:
    sound, foreign, fine = (payment(fresh(1), "3:1", it) for it in ["1", "2", "3.005"])
    foreign["IntrBkSttlmAmt"]["Ccy"] = "USD"
    message = pacs008(
        sound | {"IntrBkSttlmDt": in_minutes(0)[:10] + "Z", "RmtInf": {}}, foreign, fine
    )
    assert statuses(client, message) == ["ACSC", "RJCT AM03", "RJCT CH20"]


def test_what_may_still_pay_is_pending(dev: Dev, client: Client) -> None:
    payer = fresh(1)
    early = payment(payer, "3:1", "1") | {"AccptncDtTm": in_minutes(600)}
    assert first_status(client, pacs008(early)) == "PDNG"
    overtaken = payment(payer, fresh(3), "1")
    assert first_status(client, pacs028(overtaken)) == "PDNG"
    with dev.stalled(1):
        # The shard cannot answer, so there is nothing to wait for.
        url, token = (dev.gateway_file(1, name) for name in ["url", "spend.token"])
        answer = httpx.post(
            f"{url}/v1/iso20022?wait=0",
            content=pacs008(overtaken),
            headers={"Authorization": f"Bearer {token}"},
            timeout=PATIENCE_S,
            trust_env=False,
        )
    assert answer.status_code == 202
    assert read_pacs002(answer.content).tx_inf_and_sts[0].tx_sts == "PDNG"
    # An attempt that lapses after a 202 is withdrawn.
    [outcome] = statuses(client, pacs008(overtaken))
    assert client.account(payer).balance == OPENING - {"ACSC": 100, "RJCT AB01": 0}[outcome]
    assert statuses(client, pacs028(overtaken)) == [outcome]


def test_what_is_not_supported_is_rejected_with_its_code(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    mistyped = iban(payee)[:-4] + "9" + iban(payee)[-3:]
    faults: list[tuple[str, Fields]] = [
        ("AB01", {"AccptncDtTm": in_minutes(-2)}),
        ("AC02", {"DbtrAcct": {"Id": {"IBAN": "DE89370400440532013000"}}}),
        ("AC02", {"DbtrAcct": account("1:99999999")}),
        ("AC03", {"CdtrAcct": {"Id": {"IBAN": mistyped}}}),
        ("AC03", {"CdtrAcct": {"Id": {"Othr": {"Id": "3:99999999"}}}}),
        ("AG01", {"DbtrAcct": account("2:1")}),
        ("AGNT", {"CdtrAgt": agent("2")}),
        ("AM01", {"IntrBkSttlmAmt": euros("0")}),
        ("AM03", {"IntrBkSttlmAmt": {"value": "1", "Ccy": "USD"}}),
        ("CH16", {"RmtInf": {"Ustrd": ["é" * 71]}}),
        ("CH17", {"RmtInf": {"Ustrd": ["one", "two"]}}),
        ("CH17", {"CdtrAgt": {"FinInstnId": {"BICFI": "AAAADEFF"}}}),
        ("CH17", {"Cdtr": {"PstlAdr": {"Ctry": "NO"}}}),
        ("CH17", {"XchgRate": "1.1"}),
        ("CH20", {"IntrBkSttlmAmt": euros("1.005")}),
        ("CH21", {"AccptncDtTm": None}),
        ("CH21", {"PmtId": {"EndToEndId": "E-1"}}),
        ("DT01", {"AccptncDtTm": in_minutes(0).removesuffix("+00:00")}),
        ("DT01", {"IntrBkSttlmDt": in_minutes(3 * 24 * 60)[:10]}),
    ]
    message = pacs008(*(payment(payer, payee, "1") | it for _, it in faults), CtrlSum=None)
    assert statuses(client, message) == [f"RJCT {code}" for code, _ in faults]

    one, two = (payment(payer, payee, amount) for amount in ["0.1", "0.2"])
    for code, message in [
        ("AM10", pacs008(one, two, CtrlSum="0.31")),
        ("AM10", pacs008(one, two, TtlIntrBkSttlmAmt=euros("0.1"))),
        ("AM18", pacs008(one, two, NbOfTxs="1")),
        ("CH16", pacs008(one, two, BtchBookg=True)),
        ("CH16", pacs008(one, two, SttlmInf={"SttlmMtd": "COVE"})),
        ("CH17", pacs008(one, two, InstdAgt=agent(payee))),
        ("DU03", pacs008(one, one)),
    ]:
        assert statuses(client, message) == [f"RJCT {code}"] * 2
    assert client.account(payer).balance == OPENING


def test_no_element_or_attribute_is_ignored_wherever_it_is(client: Client) -> None:
    payer = fresh(1)
    head, body, foot = re.split("</?ns0:CdtTrfTxInf>", pacs008(payment(payer, "3:1", "1")).decode())
    ends = [tag.end() - 1 for tag in re.finditer("<ns0:[^>/]*>", body)]
    spoiled = [body[:at] + extra + body[at:] for at in ends for extra in [' x="1"', "><ns0:X/"]]
    assert len(spoiled) > 40
    head = re.sub("<ns0:NbOfTxs>.*CtrlSum>", f"<ns0:NbOfTxs>{len(spoiled)}</ns0:NbOfTxs>", head)
    for number, it in enumerate(spoiled):
        distinct = it.replace("</ns0:TxId>", f"{number}</ns0:TxId>")
        head += f"<ns0:CdtTrfTxInf>{distinct}</ns0:CdtTrfTxInf>"
    assert statuses(client, (head + foot).encode()) == ["RJCT CH17"] * len(spoiled)


def test_xml_that_is_malformed_huge_deep_or_has_entities_changes_nothing(
    client: Client, tmp_path: Path
) -> None:
    payer, file = fresh(1), tmp_path / "private"
    file.write_text("not to be read")
    one = payment(payer, "3:1", "1")
    sound = pacs008(one).split(b"?>")[1]
    laughs = "".join(f'<!ENTITY e{n + 1} "{f"&e{n};" * 10}">' for n in range(9))

    def with_id(text: bytes, entities: str = "") -> bytes:
        doctype = f"<!DOCTYPE Document [{entities}]>" if entities else ""
        return doctype.encode() + sound.replace(b"E-1", text)

    for message, why in [
        (b"", "not one Document"),
        (b'{"debits": []}', "not one Document"),
        (sound + sound, "not one Document"),
        (sound.removesuffix(b"</ns0:Document>"), "cut short"),
        (with_id(b"</a>"), "FF01"),
        (with_id(b"\xff"), "not UTF-8"),
        (with_id(b"&#1;"), "malformed entity reference"),
        (with_id(b"&e;"), "entity"),
        (with_id(b"&e;", f'<!ENTITY e SYSTEM "{file.as_uri()}">'), "DOCTYPE"),
        (with_id(b"&e9;", f'<!ENTITY e0 "ha">{laughs}'), "DOCTYPE"),
        (with_id(b"<a>" * 30_000 + b"</a>" * 30_000), "nested more than 16"),
        (with_id(b"<a" + b"".join(b' a%d=""' % n for n in range(20_000)) + b"/>"), "attributes"),
        (with_id(b'<a xmlns="%s"/>' % (b"n" * 257)), "namespace has more than 256"),
        (sound.ljust(256 * 1024 + 1), "over 262144 bytes"),
        (pacs008(*[one] * 101), "AM18"),
        (sound.replace(b"001.08", b"001.02"), "no pacs.008.001.08"),
    ]:
        with pytest.raises(Refused, match=why) as refusal:
            client.send_iso20022(message)
        assert (refusal.value.code, refusal.value.is_final) == ("invalid_request", False)
    assert client.account(payer).balance == OPENING


def test_no_mutation_that_expat_refuses_is_taken(client: Client) -> None:
    """Its transaction has no id, so one that is taken is rejected at once."""
    sound = (
        b"<?xml version='1.0' encoding='UTF-8' standalone='no'?><!--a--><Document "
        b"xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'><PmtRtr><GrpHdr><MsgId>M</MsgId>"
        b"<CreDtTm>2027-01-01T00:00:00</CreDtTm></GrpHdr><TxInf><A b='&lt;'>&#65;<![CDATA[c]]></A>"
        b"</TxInf></PmtRtr></Document>"
    )
    extras = [b"<", b"&", b"]]>", b"'", b"\0", b"--", b":", b"?>", b"<?xml version='1.0'?>"]
    client.send_iso20022(sound)
    for at in range(len(sound) + 1):
        cuts = [sound[:at], sound[:at] + sound[at + 1 :]]
        for file in cuts + [sound[:at] + it + sound[at:] for it in extras]:
            try:
                ElementTree.fromstring(file)
            except (ElementTree.ParseError, LookupError):
                with pytest.raises(Refused):
                    print(file, client.send_iso20022(file))
