"""Messages of ISO 20022 pay once, and no answer invites a second payment.

Each test runs on once-keys, on the register of format 2, and just after the switch between them.
"""

import re
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import uuid4

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, Gateway, free_ports, fresh, start
from iso_calls import (
    after_like_debits,
    first_status,
    in_minutes,
    restamped,
    send,
    send_unfiled,
    status_of,
    statuses,
)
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

from tallyport import Client, iban


@pytest.fixture(scope="module", params=["format 3", "format 2", "switched"])
def dev(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    flags = f"--shards 2 --cooperatives 4 --currency EUR --gateways 2 --port {free_ports(14)}"
    flags += " --in-format 2" * (request.param != "format 3")
    with Dev(tmp_path_factory.mktemp("network"), flags) as dev:
        if request.param == "switched":
            dev.run("amend format 3")
        yield dev


@pytest.fixture(scope="module")
def gateway(dev: Dev) -> Iterator[Gateway]:
    gateway = Gateway(dev, free_ports(1))
    yield gateway
    gateway.kill()


@pytest.fixture
def third(dev: Dev, tmp_path: Path) -> Iterator[Client]:
    """Cooperative 3's."""
    with start(tmp_path, f"gateway --as 3 --listen 127.0.0.1:0 --dir {dev.dir}") as gateway:
        try:
            with dev.client(3) as client:
                yield client
        finally:
            gateway.kill()


def balances(statement: Any) -> dict[str, Decimal]:
    return {it.tp.cd_or_prtry.cd: it.amt.value * 100 - OPENING for it in statement.bal}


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
        (pacs028(first, OrgnlUETR=first["PmtId"]["UETR"]), ["ACSC"]),
        (pacs028(renamed), ["RJCT AM05"]),
        (pacs028(first, OrgnlEndToEndId="E-2"), ["PDNG FF08"]),
        (pacs028(first, AccptncDtTm=None), ["PDNG CH21"]),
    ]:
        assert statuses(client, message) == expected
    unproved = pacs028(restamped(first), OrgnlUETR=first["PmtId"]["UETR"])
    assert first_status(client, unproved) == "PDNG"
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


def test_a_time_in_nanoseconds_pays_after_like_debits(client: Client) -> None:
    assert statuses(client, after_like_debits(client, 24)) == ["ACSC"]


def test_a_payment_does_not_wait_for_its_debtors_history(
    request: pytest.FixtureRequest, dev: Dev, client: Client
) -> None:
    if request.node.callspec.params["dev"] != "format 3":
        request.applymarker(pytest.mark.xfail(reason="known issue T46"))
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
        assert first_status(client, exact) == "PDNG"
        # By its `RtrId` alone a return can be called rejected, but not settled.
        by_id = question.replace(b">pacs.008", b">pacs.004")
        if expected == "ACSC":
            assert first_status(client, by_id) == "PDNG"
        else:
            assert statuses(client, by_id) == [expected]
        assert statuses(client, exact.replace(b">pacs.008", b">pacs.004")) == [expected]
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
    # An attempt that lapses after a 202 is cancelled.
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
        ("CH17", {"IntrmyAgt1": {"FinInstnId": {"BICFI": "AAAADEFF"}}}),
        ("CH17", {"InstrForCdtrAgt": [{"Cd": "HOLD"}]}),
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
        ("AGNT", pacs008(one, two, InstdAgt=agent("2"))),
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


def test_what_a_json_call_has_paid_under_its_key_is_not_paid_again(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    first = payment(payer, payee, "1")
    send_unfiled(client, first, payer, payee)
    for copy, expected in [
        (first, "ACSC"),
        (restamped(first), "ACSC"),
        (restamped(first, TxId=uuid4().hex), "RJCT AM05"),
    ]:
        assert statuses(client, pacs008(copy)) == [expected]
    assert client.account(payer).balance == OPENING - 100


def test_a_rejected_id_with_the_uetr_of_what_has_paid_is_a_duplicate(client: Client) -> None:
    payer = fresh(1)
    paid, rejected = (payment(payer, "3:1", amount) for amount in ["1", "10001"])
    assert statuses(client, pacs008(paid, rejected)) == ["ACSC", "RJCT AM04"]
    mixed = restamped(paid, TxId=rejected["PmtId"]["TxId"])
    assert statuses(client, pacs008(mixed)) == ["RJCT AM05"]
    assert client.account(payer).balance == OPENING - 100
