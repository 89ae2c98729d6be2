"""Ordinary messages go to a gateway of 76339acc and to this release's, in both orders. Each keeps its first outcome, also across the switch to format 3.

It exits 1 if one does not. It needs TALLYPORT_BIN and OLD_BIN, and a private loopback.
"""

import os, re, shutil, subprocess, sys, tempfile, time, urllib.request
from datetime import UTC, datetime
from pathlib import Path

NEW, OLD = (str(Path(os.environ[it], "tallyport").resolve()) for it in ("TALLYPORT_BIN", "OLD_BIN"))
os.chdir(folder := tempfile.mkdtemp())
running, wrong = [], []


def start(*words):
    running.append(it := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    next(line for line in it.stdout if "ready" in line)
    return it


def stop(it):
    it.terminate(), it.wait()


def send(id, when, more):
    body = f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>M</MsgId><CreDtTm>{when}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
    <CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>{id}</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>
    <AccptncDtTm>{when}</AccptncDtTm>{more}<DbtrAcct><Id><Othr><Id>1:7</Id></Othr></Id></DbtrAcct>
    <CdtrAcct><Id><Othr><Id>2:9</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
    url, token = (Path("tallyport-dev/gateways/1", it).read_text().strip() for it in ("url", "spend.token"))
    call = urllib.request.Request(url + "/v1/iso20022", body.encode(), {"Authorization": f"Bearer {token}"})
    while "PDNG" in (text := urllib.request.build_opener(urllib.request.ProxyHandler({})).open(call).read().decode()):
        time.sleep(0.5)
    return " ".join(re.findall(r"<(?:TxSts|Cd)>(\w+)<", text))


def now():
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def resend(stage):
    for id, (when, more, first) in sent.items():
        again = [send(id, it, more) for it in (when, now())]
        print(stage, id, first, "->", again)
        # AM05 says that the id has paid.
        wrong.extend(it for it in again if (it in ("ACSC", "RJCT AM05")) != (first == "ACSC"))


KINDS = {
    "plain": "<Dbtr><Nm>A</Nm></Dbtr>",
    "level": "<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>",
    "address": "<Dbtr><PstlAdr><Ctry>IE</Ctry></PstlAdr></Dbtr>",
    "reference": "<RmtInf><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>",
}
sent = {}
try:
    dev = start(OLD, *"dev --shards 1 --cooperatives 3 --currency EUR --no-gateways".split())
    for stage, program in ("old", OLD), ("new", NEW), ("old again", OLD):
        gateway = start(program, "gateway", "--as", "1")
        resend(stage)
        for kind, more in KINDS.items() if stage != "old again" else ():
            when = now()
            sent[f"{stage}-{kind}"] = when, more, send(f"{stage}-{kind}", when, more)
        stop(gateway)
    stop(dev)
    start(NEW, "dev", "--gateways", "1")
    subprocess.run([NEW, *"amend --timeout 100 format 3".split()], check=True, stdout=subprocess.DEVNULL)
    resend("format 3")
    balance = subprocess.run([NEW, "balance", "1:7", "--json"], capture_output=True, text=True).stdout
    print(balance, "wrong:", wrong)
    sys.exit(bool(wrong) or "999500" not in balance)
finally:
    list(map(stop, running))
    shutil.rmtree(folder)
