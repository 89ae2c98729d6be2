"""The load of ISO 20022: `iso.py FOLDER`. It pays, resends with new times at any gateway, asks, and returns."""

import asyncio, itertools, json, random, re, sys, time, uuid
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
import aiohttp

W = Path(sys.argv[1])
P, GATEWAYS = json.loads((W / "record/plan.json").read_text()), json.loads((W / "gateways.json").read_text())
r, out, serial = random.Random(f"{P['seed']}/iso"), open(W / "record/calls-iso.jsonl", "w", buffering=1), itertools.count()
Json = dict[str, Any]
IS_NEW = "upgrade" not in P["faults"]  # A gateway of 0.2.0 knows a transaction only by its first time.
sent: list[Json] = []
account = "<Id><Othr><Id>{}</Id></Othr></Id>".format
KINDS = {"pay": ("pacs.008.001.08", "FIToFICstmrCdtTrf"), "return": ("pacs.004.001.09", "PmtRtr"), "ask": ("pacs.028.001.03", "FIToFIPmtStsReq")}


def now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def transaction(kind: str, payer: str, payee: str, amount: int, **more: Any) -> Json:
    name = f"i{next(serial)}"
    tx = {"kind": kind, "reference": name, "id": name, "from": payer, "to": payee, "amount": amount, "at": now(), "uetr": str(uuid.uuid4()), **more}
    out.write(json.dumps({"is_": "iso", **tx}) + "\n")
    sent.append(tx)
    return tx


def part(kind: str, tx: Json) -> str:
    at, amount = now() if IS_NEW and r.random() < 0.5 else tx["at"], f"{tx['amount'] / 100:.2f}"
    if kind == "ask":
        group = f"<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>{KINDS[tx['kind']][0]}</OrgnlMsgNmId></OrgnlGrpInf>"
        return f"<TxInf>{group}<OrgnlTxId>{tx['id']}</OrgnlTxId><AccptncDtTm>{at}</AccptncDtTm></TxInf>"
    if kind == "return":
        return f"""<TxInf><RtrId>{tx["id"]}</RtrId><OrgnlClrSysRef>{tx["of"]}</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>
            <SttlmTmIndctn><DbtDtTm>{at}</DbtDtTm></SttlmTmIndctn><RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn><AddtlInf>{tx["reference"]}</AddtlInf></RtrRsnInf>
            <OrgnlTxRef><CdtrAcct>{account(tx["from"])}</CdtrAcct></OrgnlTxRef></TxInf>"""
    return f"""<CdtTrfTxInf><PmtId><EndToEndId>{tx["id"]}</EndToEndId><TxId>{tx["id"]}</TxId><UETR>{tx["uetr"]}</UETR></PmtId>
        <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><AccptncDtTm>{at}</AccptncDtTm><DbtrAcct>{account(tx["from"])}</DbtrAcct>
        <CdtrAcct>{account(tx["to"])}</CdtrAcct><RmtInf><Ustrd>{tx["reference"]}</Ustrd></RmtInf></CdtTrfTxInf>"""


async def send(kind: str, txs: list[Json]) -> list[Json]:
    """Sends one message to any of its payer's gateways, and returns the transactions that got no outcome."""
    g = r.choice([g for g in GATEWAYS if txs[0]["from"].startswith(f"{g['coop']}:")])
    (name, body), head = KINDS[kind], f"<NbOfTxs>{len(txs)}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>" * (kind != "ask")
    message = f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{body}><GrpHdr><MsgId>M</MsgId><CreDtTm>{now()}</CreDtTm>{head}</GrpHdr>
        {"".join(part(kind, tx) for tx in txs)}</{body}></Document>"""
    t0, left = time.time(), []
    try:
        async with session.post(g["url"] + "/v1/iso20022", data=message, headers={"Authorization": "Bearer " + g["spend"]}) as answer:
            text = await answer.text()
    except (aiohttp.ClientError, OSError):
        return txs
    for tx, report in itertools.zip_longest(txs, text.split("<TxInfAndSts>")[1:], fillvalue=""):
        ans = dict(re.findall("<(TxSts|Cd|ClrSysRef|AcctSvcrRef|AddtlInf|OrgnlTxId)>([^<]*)", report)) or {"problem": text[:300]}
        call = {"kind": kind, "reference": tx["reference"], "gw": g["name"], "t0": t0, "t1": time.time(), "status": answer.status, "ans": ans}
        out.write(json.dumps({"is_": "iso_call", **call}) + "\n")
        if ans.get("TxSts") == "ACSC" and kind != "ask":
            tx["name"] = ans["ClrSysRef"]
        left += [tx] * (ans.get("TxSts") not in ("ACSC", "RJCT"))
    return left


async def settle(txs: list[Json]) -> None:
    while (txs := await send(txs[0]["kind"], txs)) and time.time() < P["until"] + 130:
        await asyncio.sleep(r.uniform(0.3, 1))


async def job() -> None:
    def pay(**more: Any) -> Json:
        payee = f"{r.randrange(P['coops'])}:{r.randrange(100, 200) if r.random() < 0.95 else 9_000_000}"
        return transaction("pay", f"{coop}:{r.randrange(20, 100)}", payee, r.randint(2, 300), **more)

    coop = r.choice([1, 2, r.randrange(P["coops"])])
    txs = [pay() for _ in range(r.choice([1, 1, 2, 10]))]
    # A copy, or another payment under one of its ids, races with it.
    shared = r.choice(["all"] + ["id", "uetr"] * IS_NEW + [None] * 4)
    rival = txs if shared == "all" else [pay(**{shared: txs[0][shared]})] if shared else []
    await asyncio.gather(*map(settle, filter(None, [txs, rival])), send("ask", txs[:1]))
    await asyncio.sleep(min(r.choice([0, 0, 5, 65]), max(0, P["until"] - time.time())))
    await (settle(txs) if r.random() < 0.5 else send("ask", txs))
    if "name" in (tx := txs[0]) and r.random() < 0.3 and time.time() < P["until"]:
        back = [transaction("return", tx["to"], tx["from"], tx["amount"] // 2, of=tx["name"])]
        await asyncio.gather(settle(back), settle(back))


async def main() -> None:
    global session
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=40)) as session:
        async with asyncio.TaskGroup() as jobs:
            while time.time() < P["until"]:
                jobs.create_task(job())
                await asyncio.sleep(r.expovariate(P["rate"] / 5))
        while not (W / "healed").exists():
            await asyncio.sleep(0.2)
        GATEWAYS[:] = [g for g in json.loads((W / "healed").read_text()) if g["name"].endswith("z")]
        await asyncio.gather(*[settle([tx]) for tx in r.sample(sent, min(200, len(sent)))])


asyncio.run(main())
