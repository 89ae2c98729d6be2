"""A bank's ordinary pacs.008 is paid, and whatever could change the payment is refused by name."""

import pytest
from harness import OPENING, fresh
from iso_calls import restamped, send, status_of, statuses
from iso_messages import Fields, account, euros, now, pacs008, pacs028, payment

from tallyport import Client, Refused

ADDRESS = {"StrtNm": "Main Street", "TwnNm": "Sampletown", "Ctry": "IE", "AdrLine": ["One", "Two"]}
KIND = {
    "InstrPrty": "HIGH",
    "SvcLvl": [{"Cd": "SEPA"}, {"Prtry": "GOLD"}],
    "LclInstrm": {"Cd": "INST"},
    "CtgyPurp": {"Cd": "SALA"},
}


def member(number: str) -> Fields:
    return {"FinInstnId": {"ClrSysMmbId": {"ClrSysId": {"Cd": "USABA"}, "MmbId": number}}}


def ordinary(payer: str, payee: str) -> Fields:
    reference = {"Tp": {"CdOrPrtry": {"Cd": "SCOR"}, "Issr": "ISO"}, "Ref": "RF18539007547034"}
    bank = {"BICFI": "AAAADEFF", "Nm": "A Bank", "PstlAdr": ADDRESS}
    return payment(payer, payee, "1") | {
        "PmtTpInf": KIND,
        "InstdAmt": euros("1.00"),
        "Purp": {"Cd": "GDDS"},
        "UltmtDbtr": {"Nm": "A Parent"},
        "Dbtr": {"Nm": "A Payer", "PstlAdr": ADDRESS, "Id": {"OrgId": {"AnyBIC": "BBBBDEFF"}}},
        "DbtrAcct": {"Id": {"Othr": {"Id": payer, "SchmeNm": {"Cd": "BBAN"}}}, "Ccy": "EUR"},
        "DbtrAgt": member("1"),
        "InstgAgt": member("021000021"),
        "CdtrAgt": {"FinInstnId": bank, "BrnchId": {"Id": "7"}},
        "Cdtr": {"PstlAdr": ADDRESS, "CtryOfRes": "IE"},
        "CdtrAcct": account(payee) | {"Tp": {"Cd": "CACC"}},
        "RmtInf": {"Ustrd": ["thanks"], "Strd": [{"CdtrRefInf": reference}]},
    }


def enveloped(
    message: bytes, name: str = "pacs.008.001.08", sender: int = 1, more: str = ""
) -> bytes:
    def agent(number: int) -> str:
        id = f"<ClrSysMmbId><MmbId>{number}</MmbId></ClrSysMmbId>"
        return f"<FIId><FinInstnId>{id}</FinInstnId></FIId>"

    header = (
        "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'>"
        f"<Fr>{agent(sender)}</Fr><To>{agent(2)}</To><BizMsgIdr>M-1</BizMsgIdr>"
        f"<MsgDefIdr>{name}</MsgDefIdr><CreDt>{now()}</CreDt>{more}</AppHdr>"
    )
    return f"<Envelope>{header}{message.decode().split('?>', 1)[1]}</Envelope>".encode()


def test_an_ordinary_message_pays_once_however_it_is_sent_again(
    client: Client, other: Client
) -> None:
    payer, payee = fresh(1), fresh(2)
    one = ordinary(payer, payee)
    settlement = {"SttlmMtd": "CLRG", "ClrSys": {"Prtry": "TALLY"}}
    message = pacs008(one, PmtTpInf=KIND, SttlmInf=settlement, InstdAgt=member("2"))
    bare = {name: one[name] for name in payment(payer, payee, "1")} | {"RmtInf": one["RmtInf"]}
    for copy in [
        enveloped(message),
        b"<Outer>" + enveloped(message, more="<PssblDplct>true</PssblDplct>") + b"</Outer>",
        pacs008(restamped(bare)),
        enveloped(pacs028(one), "pacs.028.001.03"),
    ]:
        assert statuses(client, copy) == ["ACSC"]
    [credit] = other.statement(payee, before="2999-01-01")
    assert (credit.amount, credit.reference) == (100, "RF18539007547034 thanks")


def test_what_could_change_the_payment_is_refused_by_name_and_stays_refused(client: Client) -> None:
    payer, payee = fresh(1), fresh(2)
    charges = [{"Amt": euros("0.10"), "Agt": member("1")}]
    faults: list[tuple[str, str, Fields]] = [
        ("AGNT", "CdtrAgt", {"CdtrAgt": member("3")}),
        ("AM03", "CdtrAcct/Ccy", {"CdtrAcct": account(payee) | {"Ccy": "USD"}}),
        ("AM03", "InstdAmt", {"InstdAmt": {"value": "1", "Ccy": "USD"}}),
        ("CH16", "LclInstrm", {"PmtTpInf": {"LclInstrm": {"Cd": "CORE"}}}),
        ("CH17", "InstdAmt", {"InstdAmt": euros("1.10")}),
        ("CH17", "ChrgsInf", {"ChrgsInf": charges}),
        ("CH17", "SttlmTmReq", {"SttlmTmReq": {"FrTm": "23:00:00"}}),
        ("CH17", "RmtInf/Strd/RfrdDocInf", {"RmtInf": {"Strd": [{"RfrdDocInf": [{"Nb": "7"}]}]}}),
    ]
    sound = [ordinary(payer, payee) for _ in faults]
    message = pacs008(*(one | it for one, (*_, it) in zip(sound, faults, strict=True)))
    for (code, name, _), it in zip(faults, send(client, message).tx_inf_and_sts, strict=True):
        assert status_of(it) == f"RJCT {code}"
        assert name in "".join(it.sts_rsn_inf[0].addtl_inf)
    # So it is too for a message that an earlier release refused, and that this one would take.
    for copies in sound, map(restamped, sound):
        assert statuses(client, enveloped(pacs008(*copies))) == ["RJCT NARR"] * len(sound)
    assert client.account(payer).balance == OPENING


def test_a_faulty_business_header_decides_nothing(client: Client) -> None:
    message = pacs008(payment(fresh(1), fresh(2), "1"))
    for words, faulty in [
        ("CpyDplct", enveloped(message, more="<CpyDplct>COPY</CpyDplct>")),
        ("MsgDefIdr", enveloped(message, "pacs.004.001.09")),
        ("cooperative 1", enveloped(message, sender=2)),
        ("AppHdr", enveloped(message).replace(b"head.001.001.02", b"head.002.001.01")),
        ("one Document", enveloped(message).replace(b"</Envelope>", b"<More/></Envelope>")),
    ]:
        with pytest.raises(Refused, match=words):
            client.send_iso20022(faulty)
    assert statuses(client, enveloped(message)) == ["ACSC"]
