"""Messages of ISO 20022 pay once, and no answer invites a second payment."""

import re
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, Gateway, eventually, fresh, start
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

from tallyport import Client, Refused, iban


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


def in_minutes(minutes: int) -> str:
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


def test_a_resend_pays_once_and_a_faulty_one_is_not_rejected(
    gateway: Gateway, client: Client
) -> None:
    payer = fresh(1)
    first, unsent = (payment(payer, fresh(3), "0.29") for _ in range(2))
    assert statuses(client, pacs008(first)) == ["ACSC"]
    gateway.wipe()
    gateway.start()
    for message, expected in [
        (pacs008(first, unsent, CtrlSum="1"), ["PDNG AM10", "RJCT AM10"]),
        (pacs008(first | {"Purp": {"Cd": "SALA"}}), ["PDNG CH17"]),
        (pacs008(first), ["ACSC"]),
        (pacs008(first | {"IntrBkSttlmAmt": euros("0.30")}), ["RJCT AM05"]),
        (pacs028(first), ["ACSC"]),
        (pacs028(first, OrgnlEndToEndId="E-2"), ["PDNG FF08"]),
        (pacs028(first, AccptncDtTm=None), ["PDNG CH21"]),
    ]:
        assert statuses(client, message) == expected
    assert client.account(payer).balance == OPENING - 29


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
        (with_id(b"&#1;"), "character"),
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
