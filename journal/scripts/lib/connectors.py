"""A network of `tallyport dev`, for scripts about ISO 20022, webhooks and restored shards.

Each exits 1 if its fault shows, 0 if the product is right, and 2 if it could not try.
CONTROL=1 leaves the trigger out. KEEP=1 keeps the scratch folder. Everything listens on the loopback."""

import atexit, itertools, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, tomllib, traceback
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


def end(code, word, why):
    print(f"{word}: {why}", flush=True)
    sys.exit(code)


def wrong(why):
    end(1, "WRONG", why)


def right(why):
    end(0, "right", why)


def cannot(why):
    end(2, "COULD NOT TRY", why)


def crashed(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    finish()
    print(f"COULD NOT TRY: {error!r}", flush=True)
    os._exit(2)


def finish():
    for child in CHILDREN:
        child.terminate()
    for child in CHILDREN:
        try:
            child.wait(15)
        except subprocess.TimeoutExpired:
            child.kill()
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)


CHILDREN, WORK = [], tempfile.mkdtemp()
sys.excepthook = crashed
atexit.register(finish)
import requests
from lxml import etree

T = os.path.realpath(os.environ["TALLYPORT_BIN"]) + "/tallyport"
CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("TALLYPORT_PORT", 18000))
os.chdir(WORK)
NET, COUNT = Path("tallyport-dev"), itertools.count(1)


def run(*words, check=True):
    done = subprocess.run([T, *map(str, words)], capture_output=True, text=True)
    if check and done.returncode:
        cannot(f"tallyport {' '.join(map(str, words))}: {(done.stdout + done.stderr).strip()}")
    return done


def spawn(log, *words):
    CHILDREN.append(subprocess.Popen([T, *map(str, words)], stdout=open(log, "a"), stderr=subprocess.STDOUT))
    return CHILDREN[-1]


def soon(test, seconds=30):
    until = time.time() + seconds
    while time.time() < until:
        try:
            if found := test():
                return found
        except (OSError, KeyError):
            pass
        time.sleep(0.2)


def now():
    return datetime.now(timezone.utc).isoformat(timespec="milliseconds")


def network(*flags, currency="EUR"):
    """Two shards and four cooperatives. Cooperatives 1 and 3 are on shard 1. Each account has 10,000.00."""
    dev = spawn(
        "dev.log", "dev", "--no-gateways", "--port", PORT, "--shards", 2, "--cooperatives", 4, "--accounts-per-cooperative", 100, "--currency", currency, *flags
    )
    if not soon(lambda: run("status", check=False).returncode == 0, 60):
        cannot("the network did not start: " + Path("dev.log").read_text()[-300:])
    return dev


class Gateway:
    def __init__(self, coop, folder=NET):
        self.coop, address = coop, f"127.0.0.1:{PORT + 100 + next(COUNT)}"
        self.url, self.http = "http://" + address, requests.Session()
        self.http.trust_env = False
        self.process = spawn(f"gateway{coop}.log", "gateway", "--dir", folder, "--as", coop, "--listen", address)
        if not soon(lambda: self.get("/readyz").ok, 60):
            cannot(f"gateway {coop} did not start: " + Path(f"gateway{coop}.log").read_text()[-300:])
        self.http.headers["Authorization"] = "Bearer " + Path(folder, f"gateways/{coop}/spend.token").read_text().split()[0]

    def another(self):
        """A new gateway of the same cooperative, with a folder of its own."""
        folder = Path(f"another{next(COUNT)}")
        shutil.copytree(NET / "cooperatives", folder / "cooperatives")
        shutil.copy(NET / "network.toml", folder)
        return Gateway(self.coop, folder)

    def get(self, path, **query):
        return self.http.get(self.url + path, params=query, timeout=60)

    def post(self, path, body=None):
        key = {"Idempotency-Key": f"{now()}/k{next(COUNT)}"}
        for _ in range(20):
            answer = self.http.post(self.url + path, json=body, headers=key, timeout=60)
            if answer.status_code not in (202, 429, 503):
                break
            time.sleep(1)
        return answer

    def pay(self, payer, payee, amount, path="/v1/transfers", **more):
        legs = {"debits": [{"account": payer, "amount": amount}], "credits": [{"account": payee, "amount": amount}]}
        answer = self.post(path, legs | more)
        if answer.status_code != 200:
            cannot(f"a payment got {answer.status_code} {answer.text}")
        return answer.json()

    def balance(self, account):
        return self.get(f"/v1/accounts/{account}/balance").json()["balance"]

    def iso(self, message):
        """The HTTP status, and each transaction's status, code and words."""
        message = message.encode() if isinstance(message, str) else message
        self.last = answer = self.http.post(self.url + "/v1/iso20022", data=message, timeout=60, headers={"Content-Type": "application/xml"})
        if not answer.ok:
            return answer.status_code, [(None, None, answer.json().get("detail"))]
        return answer.status_code, [
            (text(it, "TxSts"), text(it, "StsRsnInf/Rsn/Cd"), text(it, "StsRsnInf/AddtlInf")) for it in etree.fromstring(answer.content).iter("{*}TxInfAndSts")
        ]

    def camt(self, account, **query):
        return etree.fromstring(self.get(f"/v1/accounts/{account}/statement.xml", **query).content)


def text(element, path):
    return element.findtext("/".join("{*}" + it for it in path.split("/")))


def payment(amount="1.00", payer="1:7", payee="2:9", currency="EUR", date=None, more="", at=None, id=None):
    id, date = id or f"T-{next(COUNT)}", f"<IntrBkSttlmDt>{date}</IntrBkSttlmDt>" if date else ""
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>E-{id}</EndToEndId><TxId>{id}</TxId></PmtId>"
        f'<IntrBkSttlmAmt Ccy="{currency}">{amount}</IntrBkSttlmAmt>{date}<AccptncDtTm>{at or now()}</AccptncDtTm>'
        f"<ChrgBr>SLEV</ChrgBr><Dbtr/><DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct>"
        "<DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt>"
        f"<Cdtr/><CdtrAcct><Id><Othr><Id>{payee}</Id></Othr></Id></CdtrAcct>{more}</CdtTrfTxInf>"
    )


def header(count, more="", created=None):
    return (
        f"<GrpHdr><MsgId>M-{next(COUNT)}</MsgId><CreDtTm>{created or now()}</CreDtTm><NbOfTxs>{count}</NbOfTxs>{more}"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    )


def pacs008(*payments, more="", created=None):
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
        f"{header(len(payments), more, created)}{''.join(payments)}</FIToFICstmrCdtTrf></Document>"
    )


def pacs004(account, original, amount):
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>'
        f"{header(1)}<TxInf><RtrId>R-{next(COUNT)}</RtrId><OrgnlClrSysRef>{original}</OrgnlClrSysRef>"
        f'<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt><SttlmTmIndctn><DbtDtTm>{now()}</DbtDtTm></SttlmTmIndctn>'
        "<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>"
        f"<OrgnlTxRef><CdtrAcct><Id><Othr><Id>{account}</Id></Othr></Id></CdtrAcct></OrgnlTxRef></TxInf></PmtRtr></Document>"
    )


class Receiver:
    """A webhook's receiver. `answer` gives each call's status and headers. `taken` has the events that got a 2xx."""

    def __init__(self):
        self.calls, self.taken, self.answer = [], [], lambda: (204, {})
        outer = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                status, headers = outer.answer()
                outer.calls.append((time.time(), self.path, self.headers, body))
                if status < 300:
                    event = json.loads(body)
                    outer.taken += event["data"] if event["type"].endswith(".batch") else [event]
                self.send_response(status)
                for name, value in ({"Content-Length": "0"} | headers).items():
                    self.send_header(name, value)
                self.end_headers()

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}/"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def cursors(self):
        return [it["data"]["cursor"] for it in self.taken if it["type"] == "entry.created"]


def lose_and_resume(lost_work):
    """Shard 1's store is away while `lost_work` runs. The shard then loses its seven disks, and comes back
    by the steps of docs/runbook.md. Shard 0 and the gateways run throughout."""
    time.sleep(12)  # The store gets all that came before.
    store, replicas = NET / "archive", sorted(NET.glob("replicas/1-*"))
    store.rename("store-away")
    store.touch()
    lost_work()
    for it in replicas:
        os.kill(int((it / "pid").read_text()), signal.SIGKILL)
    time.sleep(1)
    for it in replicas:
        shutil.rmtree(it / "data")
    store.unlink()
    Path("store-away").rename(store)
    run("amend", "halt", 1, "--timeout", 60)
    [rebuilt] = json.loads(run("archive", "rebuild", "--shard", 1, "--out", "rebuilt", "--json").stdout)["shards"]
    run("archive", "resume", "rebuilt/1.backup", "--accept-loss-after", rebuilt["height"])
    run("amend", "resume", "rebuilt/1.backup", "--timeout", 60)
    for it in replicas:
        spawn(f"{it.name}.log", "replica", it)
    if not soon(lambda: run("status", check=False).returncode == 0, 60):
        cannot("the shard did not resume: " + " ".join(run("status", check=False).stdout.split()))
    time.sleep(5)
    print(f"Shard 1 resumed from block {rebuilt['height']}. Last entries kept: {rebuilt['last_entries']}")


def succeed(dev):
    """Moves to a new network, by the steps of docs/archive.md. The earlier one's folder is then `old`."""
    soon(lambda: run("archive", "export", "--balances-only", "--live", "--out", "closing", check=False) and Path("closing/closing.csv").exists())
    dev.terminate(), dev.wait()
    NET.rename("old")
    spawn("successor.log", "dev", "--no-gateways", "--port", PORT, "--shards", 2, "--cooperatives", 4, "--opening-csv", "closing/closing.csv")
    if not soon(lambda: run("status", check=False).returncode == 0, 60):
        cannot("the successor did not start: " + Path("successor.log").read_text()[-300:])
    time.sleep(max(0, tomllib.loads((NET / "network.toml").read_text())["opened_ms"] / 1000 - time.time()))
