"""Messages of ISO 20022, for the scripts here."""

from lib.dev import *
import lib.dev as lib, uuid, datetime as dt
from concurrent.futures import ThreadPoolExecutor

OLD = os.environ["OLD_BIN"] + "/tallyport"


def now(digits=6, off=0):
    ns = time.time_ns() + int(off * 1e9) | 1
    return time.strftime("%FT%T", time.gmtime(ns // 10**9)) + ("." + f"{ns % 10**9:09}"[:digits] if digits else "") + "Z"


acct = "<Id><Othr><Id>{}</Id></Othr></Id>".format


def tx(id=None, at=None, payer="1:7", payee="2:9", amount="0.01", uetr=None, e2e="NOTPROVIDED", more=""):
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>{e2e}</EndToEndId><TxId>{id or uuid.uuid4().hex}</TxId>{f'<UETR>{uetr}</UETR>' if uetr else ''}</PmtId>"
        f"<IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><AccptncDtTm>{at or now()}</AccptncDtTm><DbtrAcct>{acct(payer)}</DbtrAcct><CdtrAcct>{acct(payee)}</CdtrAcct>{more}</CdtTrfTxInf>"
    )


def doc(name, body, parts, head=None):
    head = f"<NbOfTxs>{len(parts)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>" if head is None else head
    return f"<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{body}><GrpHdr><MsgId>M</MsgId><CreDtTm>{now()}</CreDtTm>{head}</GrpHdr>{''.join(parts)}</{body}></Document>"


def pay(*parts):
    return doc("pacs.008.001.08", "FIToFICstmrCdtTrf", parts)


def back(id, of, account, amount="0.01", at=None):
    return doc(
        "pacs.004.001.09",
        "PmtRtr",
        [
            f"<TxInf><RtrId>{id}</RtrId><OrgnlClrSysRef>{of}</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>"
            f"<SttlmTmIndctn><DbtDtTm>{at or now()}</DbtDtTm></SttlmTmIndctn><RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf><OrgnlTxRef><CdtrAcct>{acct(account)}</CdtrAcct></OrgnlTxRef></TxInf>"
        ],
    )


def ask(id, at, kind=None):
    group = f"<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>{kind}</OrgnlMsgNmId></OrgnlGrpInf>" if kind else ""
    return doc("pacs.028.001.03", "FIToFIPmtStsReq", [f"<TxInf>{group}<OrgnlTxId>{id}</OrgnlTxId><AccptncDtTm>{at}</AccptncDtTm></TxInf>"], "")


def raw(g, message):
    return g.http.post("/v1/iso20022", content=message).text


def send(g, message):
    text = raw(g, message)
    return [" ".join(re.findall("<(?:TxSts|Cd)>(\\w+)<", it)) for it in text.split("<TxInfAndSts>")[1:]] or [text[:200]]


def timed(label, g, message):
    began = time.time()
    got = send(g, message)
    print(f"{label}: {dict(collections.Counter(got))} in {time.time() - began:.2f} s")
    return got


def balance(g, account):
    return ok(g.get(f"/v1/accounts/{account}"))["balance"]


def old_gateway(coop):
    new, lib.T = lib.T, OLD
    try:
        return Gateway(coop)
    finally:
        lib.T = new
