"""Messages that pyiso20022 and xsdata build and check. Their classes follow ISO's schemas."""

import dataclasses
import json
import re
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from uuid import uuid4
from xml.etree import ElementTree

from pyiso20022.camt import camt_053_001_08
from pyiso20022.pacs import pacs_002_001_10, pacs_004_001_09, pacs_008_001_08, pacs_028_001_03
from xsdata.formats.dataclass.parsers import JsonParser, XmlParser
from xsdata.formats.dataclass.parsers.config import ParserConfig
from xsdata.formats.dataclass.serializers import XmlSerializer

from tallyport import iban

Fields = dict[str, Any]

_STRICT = ParserConfig(fail_on_unknown_attributes=True, fail_on_converter_warnings=True)


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def euros(amount: str) -> Fields:
    return {"value": amount, "Ccy": "EUR"}


def account(number: str) -> Fields:
    return {"Id": {"IBAN": iban(number)}}


def agent(number: str) -> Fields:
    return {"FinInstnId": {"ClrSysMmbId": {"MmbId": number.split(":")[0]}}}


def payment(payer: str, payee: str, amount: str) -> Fields:
    return {
        "PmtId": {"EndToEndId": "E-1", "TxId": uuid4().hex, "UETR": str(uuid4())},
        "IntrBkSttlmAmt": euros(amount),
        "AccptncDtTm": now(),
        "ChrgBr": "SLEV",
        "Dbtr": {"Nm": "Åsa & <Co>"},
        "DbtrAcct": account(payer),
        "DbtrAgt": agent(payer),
        "CdtrAgt": agent(payee),
        "Cdtr": {},
        "CdtrAcct": account(payee),
    }


def pacs008(*payments: Fields, **header: Any) -> bytes:
    total = sum(Decimal(it["IntrBkSttlmAmt"]["value"]) for it in payments)
    body = {"GrpHdr": _settling(len(payments), total) | header, "CdtTrfTxInf": payments}
    return _build(pacs_008_001_08.Document, {"FIToFICstmrCdtTrf": body})


def pacs004(payee: str, original: str, amount: str, **more: Any) -> bytes:
    transaction = {
        "RtrId": uuid4().hex,
        "OrgnlClrSysRef": original,
        "RtrdIntrBkSttlmAmt": euros(amount),
        "SttlmTmIndctn": {"DbtDtTm": now()},
        "RtrRsnInf": [{"Rsn": {"Cd": "AM09"}, "AddtlInf": ["too much"]}],
        "OrgnlTxRef": {"CdtrAcct": account(payee)},
    }
    body = {"GrpHdr": _settling(1, Decimal(amount)), "TxInf": [transaction | more]}
    return _build(pacs_004_001_09.Document, {"PmtRtr": body})


def pacs028(about: Fields, **more: Any) -> bytes:
    question = {"OrgnlTxId": about["PmtId"]["TxId"], "AccptncDtTm": about["AccptncDtTm"]}
    group = {"OrgnlMsgId": "M-1", "OrgnlMsgNmId": "pacs.008.001.08"}
    body = {"GrpHdr": _header(), "OrgnlGrpInf": [group], "TxInf": [question | more]}
    return _build(pacs_028_001_03.Document, {"FIToFIPmtStsReq": body})


def read_pacs002(file: bytes) -> Any:
    """Checks the rules of the message's definition too, which no schema has."""
    report = _read(pacs_002_001_10.Document, file).fito_fipmt_sts_rpt
    groups, transactions = report.orgnl_grp_inf_and_sts, report.tx_inf_and_sts
    allowed = {
        "ACSC": {"ACSC"},
        "PDNG": {"ACSC", "PDNG"},
        "RJCT": {"RJCT"},
        "PART": {"ACSC", "RJCT"},
    }
    for group in groups:
        assert not group.grp_sts or {it.tx_sts for it in transactions} <= allowed[group.grp_sts]
    for transaction in transactions:
        named = transaction.orgnl_grp_inf
        assert (named is None) == (len(groups) == 1)
        assert named is None or named.orgnl_msg_id in [it.orgnl_msg_id for it in groups]
        assert all(it.addtl_inf for it in transaction.sts_rsn_inf)
    return report


def read_camt053(file: bytes) -> Any:
    [statement] = _read(camt_053_001_08.Document, file).bk_to_cstmr_stmt.stmt
    return statement


def _header() -> Fields:
    return {"MsgId": uuid4().hex, "CreDtTm": now()}


def _settling(count: int, total: object) -> Fields:
    sums = {"NbOfTxs": str(count), "CtrlSum": str(total)}
    return _header() | sums | {"SttlmInf": {"SttlmMtd": "CLRG"}}


def _build(kind: type, fields: Fields) -> bytes:
    document: Any = JsonParser(config=_STRICT).from_string(json.dumps(fields), kind)
    _check_facets(document)
    return XmlSerializer().render(document).encode()


def _read(kind: type, file: bytes) -> Any:
    """The parser checks names, types and what is required. Writing it again checks the order."""
    document: Any = XmlParser(config=_STRICT).from_bytes(file, kind)
    _check_facets(document)
    assert _tags(XmlSerializer().render(document).encode()) == _tags(file)
    return document


def _tags(file: bytes) -> list[str]:
    return [element.tag for element in ElementTree.fromstring(file).iter()]


def _check_facets(element: Any) -> None:
    """The classes have the schema's lengths and patterns, which xsdata does not enforce."""
    for field in dataclasses.fields(element):
        given, facets = getattr(element, field.name), field.metadata
        values = given if isinstance(given, list) else [] if given is None else [given]
        assert facets.get("min_occurs", 0) <= len(values) <= facets.get("max_occurs", len(values))
        for value in values:
            if dataclasses.is_dataclass(value):
                _check_facets(value)
            elif isinstance(value, str):
                assert facets.get("min_length", 0) <= len(value), field.name
                assert len(value) <= facets.get("max_length", len(value)), field.name
                assert re.fullmatch(facets.get("pattern", "(?s).*"), value), field.name
