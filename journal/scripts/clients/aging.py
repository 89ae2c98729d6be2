"""A network with a short retention, whose programs share a clock that is moved on. It needs faketime."""

import datetime
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1]))
from lib.dev import *

offset_s, retention_days = 0, 1


def young_network(days=1):
    global retention_days
    retention_days = days
    Path("clock").write_text("+0")
    library = clock(1)["LD_PRELOAD"]
    os.environ.update(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_NO_CACHE="1")
    os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--retention-days", str(days), "--currency", "EUR", shards=1))
    for path in Path("net/replicas").glob("*/replica.toml"):  # So that less traffic moves history to the archive.
        path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", path.read_text()))
    replicas(0)
    until(lambda: cli("status")[0] == 0, 60) or cannot("the network did not start again")


def move_on(seconds):
    global offset_s
    offset_s += seconds
    Path("clock.new").write_text(f"+{offset_s}"), os.rename("clock.new", "clock"), time.sleep(0.1)
    until(lambda: cli("transfer", "--from", "0:1=1.00", "--to", "0:2=1.00")[0] == 0, 40) or cannot("no payment")


def age(prune=True):
    """28 hours pass for each day of the retention, in which only cooperative 0 pays."""
    for _ in range(120):
        move_on(14 * 60 * retention_days)
    lines = (f"0:{n % 20},0:{20 + n % 19},1,r{n:0130}\n" for n in range(30000))
    Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(lines))
    cli("transfer", "--csv", "filler.csv", "--name", "once", "--line-by-line", "--timeout", 60)
    time.sleep(12)
    code, said = cli("archive", "prune", *["--yes"] * prune)
    print(said.strip())
    code == 0 or cannot("the prune failed")
    return not said.startswith("Kept")


def key(name):
    return key_at(offset_s, name)


def message(id, payer, payee, amount="12.50"):
    now = datetime.datetime.fromtimestamp(time.time() + offset_s, datetime.UTC).strftime("%FT%TZ")
    return f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
      <GrpHdr><MsgId>M-1</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
      <CdtTrfTxInf><PmtId><EndToEndId>{id}</EndToEndId><TxId>{id}</TxId></PmtId>
      <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><AccptncDtTm>{now}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
      <Dbtr/><DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt>
      <Cdtr/><CdtrAcct><Id><Othr><Id>{payee}</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""


def statuses(report):
    return re.findall(r"<(?:TxSts|Cd|AcctSvcrRef|AddtlInf)>([^<]*)", report)


def pacs008(gateway, id, payer, payee):
    return statuses(gateway.http.post("/v1/iso20022", content=message(id, payer, payee)).text)
