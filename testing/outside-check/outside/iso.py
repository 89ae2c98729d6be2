"""Messages of ISO 20022, written from docs/iso-20022.md, and the rules for their answers.

A *transaction* is a dict with its `id`, `uetr`, `time`, `payer`, `payee`, `amount` and `reference`.
All that share an id or a UETR share the reference too, and at most one of them may pay."""

from collections import defaultdict
from datetime import UTC, datetime
from typing import TYPE_CHECKING
from xml.etree import ElementTree

if TYPE_CHECKING:
    from .judge import Judge


def date(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def element(path: str, *content: object) -> str:
    name, _, rest = path.partition("/")
    inner = element(rest, *content) if rest else "".join(map(str, content))
    return f"<{name}>{inner}</{name}>"


def document(kind: str, root: str, header: str, parts: list[str], time: float) -> str:
    header = element("GrpHdr", element("MsgId", "M"), element("CreDtTm", date(time)), header)
    space = f"urn:iso:std:iso:20022:tech:xsd:{kind}"
    return f"<Document xmlns='{space}'>{element(root, header, *parts)}</Document>"


def payments(transactions: list[dict]) -> str:
    def payment(it: dict) -> str:
        ids = element("EndToEndId", it["id"]), element("TxId", it["id"])
        return element(
            "CdtTrfTxInf",
            element("PmtId", *ids, element("UETR", it["uetr"])),
            f"<IntrBkSttlmAmt Ccy='EUR'>{it['amount'] / 100:.2f}</IntrBkSttlmAmt>",
            element("AccptncDtTm", date(it["time"])),
            element("DbtrAcct/Id/Othr/Id", it["payer"]),
            element("CdtrAcct/Id/Othr/Id", it["payee"]),
            element("RmtInf/Ustrd", it["reference"]),
        )

    header = element("NbOfTxs", len(transactions)) + element("SttlmInf/SttlmMtd", "CLRG")
    parts, time = list(map(payment, transactions)), transactions[0]["time"]
    return document("pacs.008.001.08", "FIToFICstmrCdtTrf", header, parts, time)


def question(it: dict) -> str:
    part = element(
        "TxInf", element("OrgnlTxId", it["id"]), element("AccptncDtTm", date(it["time"]))
    )
    return document("pacs.028.001.03", "FIToFIPmtStsReq", "", [part], it["time"])


def statuses_in(report: bytes) -> dict[str, dict]:
    """By the id of each transaction of a pacs.002."""
    fields = {"status": "TxSts", "code": "Cd", "transfer": "AcctSvcrRef"}
    return {
        part.findtext("{*}OrgnlTxId"): {
            name: part.findtext(f".//{{*}}{tag}") for name, tag in fields.items()
        }
        for part in ElementTree.fromstring(report).findall(".//{*}TxInfAndSts")
    }


# The judge


def references(judge: "Judge") -> set[str]:
    return {it["reference"] for call in judge.record.calls for it in call.get("transactions", ())}


def check(judge: "Judge") -> None:
    families = defaultdict(list)
    for call in judge.record.calls:
        for transaction in call.get("transactions", ()):
            families[transaction["reference"]].append((call, transaction))
    for reference, copies in families.items():
        if len(judge.complete) == judge.plan["cooperatives"]:
            check_family(judge, judge.of_reference.get(reference, []), copies)


def check_family(judge: "Judge", entries: list[dict], copies: list[tuple[dict, dict]]) -> None:
    calls, name = [call for call, _ in copies], copies[0][1]["reference"]
    applied = sorted((it["side"], it["account"], it["amount"], it["end_to_end"]) for it in entries)
    debits = [it for it in entries if it["side"] == "debit"]

    def has_paid(it: dict) -> bool:
        legs = ("credit", it["payee"]), ("debit", it["payer"])
        return applied == [(*leg, it["amount"], it["id"]) for leg in legs]

    judge.figures["payments of ISO 20022"] += bool(debits)
    if len(debits) > 1:
        judge.broken(145, f"{name} has paid {len(debits)} times", calls)
        return
    if entries and not any(has_paid(it) for _, it in copies):
        judge.broken(2, f"no copy of {name} has the legs {applied}", calls)
    for call, it in copies:
        if "statuses" not in (call.get("answer") or {}):
            continue
        told = call["answer"]["statuses"].get(it["id"], {"status": None})
        if told["status"] == "ACSC":
            is_true = has_paid(it) and told["transfer"] in (
                debits[0]["transfer"],
                debits[0]["transfer"].replace("-", ""),
            )
        elif told["status"] == "RJCT" and told["code"] == "AM05":
            judge.figures["duplicates of ISO 20022"] += 1
            is_true = bool(debits) and not has_paid(it)
        elif told["status"] == "RJCT":
            is_true = all(debit["end_to_end"] != it["id"] for debit in debits)
        else:
            is_true = told["status"] == "PDNG" and call["status"] == 202
        if not is_true:
            judge.broken(146, f"{it} was told {told}, and the statements have {applied}", calls)
