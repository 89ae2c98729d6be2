"""Makes a network with an old release, upgrades it and switches format 3 on under load, and holds its books against what the callers were told.

The argument is the old release's format. `tallyport` is the old release's Python client. Each payment has a reference of its own.
"""

import base64
import csv
import hmac
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pyarrow.parquet
import tallyport as old

FORMAT = int(sys.argv[1])
NEW, OLD = (str(Path(os.environ[name], "tallyport").resolve()) for name in ["TALLYPORT_BIN", "OLD_BIN"])
NEW_CLIENT = Path(__file__).resolve().parents[3] / "clients/python/src"
MACHINES, COOPERATIVES, OPENING = range(1, 8), range(4), 1_000_000
PAY_DAY = time.strftime("%F", time.gmtime(time.time() + 86_400))
children, supervisors, gateways, clients, secrets = [], {}, {}, {}, {}
faults, calls, due, payrolls, hooked = [], [], {}, {}, defaultdict(list)
enough, upgrading = threading.Event(), threading.Event()


def say(text):
    print(time.strftime("%T"), text)


def check(holds, text):
    if not holds:
        faults.append(text)
        if len(faults) < 40:
            say(f"WRONG: {text[:900]}")


def run(binary, words, code=0, is_fatal=True):
    done = subprocess.run([binary, *words.split()], capture_output=True, text=True, timeout=400)
    text = f"{words}: exit {done.returncode}, not {code}: {done.stdout[-400:]} {done.stderr[-400:]}"
    if done.returncode != code and is_fatal:
        raise RuntimeError(text)
    check(done.returncode == code, text)
    return done.stdout


def expect(binary, words, code=0):
    return run(binary, words, code, is_fatal=False)


def spawn(binary, words, log):
    with open(log, "a") as out:
        children.append(subprocess.Popen([binary, *words.split()], stdout=out, stderr=out, start_new_session=True))
    return children[-1]


def until(what, attempt, seconds=120):
    end, last = time.time() + seconds, None
    while time.time() < end:
        try:
            if last := attempt():
                return last
        except (RuntimeError, httpx.HTTPError) as error:
            last = error
        time.sleep(0.3)
    raise RuntimeError(f"{what} did not come: {last}")


def install(binary, n):
    os.makedirs(f"bin{n}", exist_ok=True)
    subprocess.run(["install", binary, f"bin{n}/tallyport"], check=True)


def up(n):
    supervisors[n] = spawn(f"bin{n}/tallyport", f"supervise --dir m{n}", f"m{n}.log")


def down(*processes):
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def serving(binary):
    until("a serving network", lambda: run(binary, "status --dir auditor"))


def whole(n):
    for shard in 0, 1:
        for gauge in r"ready\S* 1$", r"archive_missing_segments\S* 0$":
            until(f"machine {n}'s {gauge}", lambda: re.search("^tallyport_replica_" + gauge, get(f"127.0.2.{n}:{18000 + shard}/metrics").text, re.M))


def get(address):
    return httpx.get(f"http://{address}", trust_env=False)


def gateway(binary, c, folder="bank"):
    gateways[c] = spawn(binary, f"gateway --dir {folder} --as {c} --listen 127.0.0.1:{18010 + c}", f"gateway{c}.log")


def ready():
    for c in COOPERATIVES:
        until(f"gateway {c}", lambda: get(f"127.0.0.1:{18010 + c}/readyz").is_success)


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        c, body = int(self.path[1:]), self.rfile.read(int(self.headers["content-length"]))
        if c not in secrets or len(body) < int(self.headers["content-length"]):
            return self.send_error(503)
        signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(base64.b64decode(secrets[c][6:]), signed, "sha256")).decode()
        check(signature in self.headers["webhook-signature"], f"webhook {c} has another secret")
        if FORMAT == 2:
            old.verify_webhook(body, self.headers, secrets[c])
        message = json.loads(body)
        if message["type"] == "entry.undone":
            check(all(it["data"]["cursor"] <= message["data"]["after"] for it in hooked[c]), f"the rebuild has undone entries: {message}")
        elif message["type"] == "entry.batch":
            hooked[c] += message["data"]
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


def set_webhooks(binary):
    for c in COOPERATIVES:
        run(binary, f"webhook set http://127.0.0.1:18020/{c} --batch 500 --dir bank --as {c}")
        secrets[c] = Path(f"bank/gateways/{c}/webhook.secret").read_text().strip()


def send(call):
    """Sends a call, or repeats it. Its first outcome must be its only one."""
    outcome = clients[call["home"]].transfer(call["debits"], call["credits"], reference=call["reference"], idempotency_key=call["key"])
    if isinstance(outcome, old.Unknown):
        return False
    first = call.setdefault("outcome", outcome)
    check((type(first), first.id) == (type(outcome), outcome.id), f"{call['key']} was {type(first)}, and is {type(outcome)}")
    if isinstance(outcome, old.Committed):
        owe(call["reference"], call["debits"], call["credits"])
    return True


def owe(reference, debits, credits):
    due[reference] = [(account, side, amount) for side, legs in [("debit", debits), ("credit", credits)] for account, amount in legs.items()]


def load(worker):
    dice, count = random.Random(worker), 0
    while not enough.wait(0.2):
        count += 1
        home, amount = worker % 4, dice.choice([2 * OPENING, *range(1, 20)])
        credits = {f"{c}:{dice.randrange(5, 10)}": amount for c in dice.sample(COOPERATIVES, dice.randint(1, 3))}
        debits = {f"{home}:{dice.randrange(5)}": sum(credits.values())}
        call = dict(home=home, debits=debits, credits=credits, reference=f"load {worker}-{count}", key=old.new_key())
        calls.append(call)
        try:
            send(call)
        except Exception as error:
            # A call that found no gateway has moved nothing, and is repeated later like the others.
            check(type(error).__name__ == "Unavailable", f"the old client raised {error!r}")


def repeat(some):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda call: until(f"the outcome of {call['key']}", lambda: send(call)), some))


def payroll(name, count, flags="", payers=(1,), amount=3):
    """Writes a payroll's file, and returns its command in the old release."""
    lines = [(f"{payers[i % len(payers)]}:10", f"{i % 4}:{20 + i // 4 % 20}", f"{name}-{i}" if "--line" in flags else name) for i in range(count)]
    Path(f"{name}.csv").write_text("from,to,amount,reference\n" + "".join(f"{a},{b},{amount},{reference}\n" for a, b, reference in lines))
    if amount < OPENING and "--line" in flags:
        for a, b, reference in lines:
            owe(reference, {a: amount}, {b: amount})
    elif amount < OPENING:
        owe(name, {lines[0][0]: amount * count}, {b: amount for _, b, _ in lines})
    # The changelog's steps: a payroll that had no name takes its file's, and a key goes with `--was`.
    if FORMAT == 2 and "--name" not in flags and "--key" not in flags:
        flags += f" --name {name}.csv"
    today = flags.replace("--key", "--was") + ("" if "--name" in flags else f" --name {name}.csv")
    payrolls[name] = new_payroll(f"{name}.csv", lines[0][0], today)
    return f"transfer --csv {name}.csv {flags} --timeout 150 --dir bank"


def new_payroll(file, employer, flags):
    total = sum(int(row["amount"]) for row in csv.DictReader(Path(file).read_text().splitlines()))
    return f"payroll {file} --employer {employer} --date {PAY_DAY} --expect-total {total / 100:.2f}{'EUR' * (FORMAT == 2)} {flags} --timeout 150"


def run_payrolls(folder):
    """No payroll of the old release is paid again. The rest of the one that was cut is paid once, under a new name."""
    for name, words in list(payrolls.items()):
        done = subprocess.run([NEW, *words.split(), "--dir", folder], capture_output=True, text=True, timeout=400)
        if name == "declined" and FORMAT == 1:
            # Release 0.1.0 kept a decline only in its own folder. So this is the first payment, and must be the last.
            check(done.returncode == 0, f"the declined payroll exits {done.returncode}")
            owe(name, {"2:10": OPENING + 1}, {"0:20": OPENING + 1})
            continue
        # Several cooperatives pay `lines`, which this release refuses for that alone.
        is_known = name == "lines" or "an earlier release has run" in done.stderr
        check(done.returncode == 2 and is_known, f"the payroll {name} in {folder} exits {done.returncode}: {done.stdout} {done.stderr}")
        if name == "cut" and not os.path.exists("rest.csv"):
            shutil.copy(re.search(r"its unpaid lines are in (\S+),", done.stderr)[1], "rest.csv")
            out = run(NEW, new_payroll("rest.csv", "3:10", "--line-by-line --name rest") + f" --dir {folder} --json")
            say(f"the payroll that was cut pays {json.loads(out)['paid_now']} more")
    out = run(NEW, new_payroll("rest.csv", "3:10", "--line-by-line --name rest") + f" --dir {folder} --json")
    check(json.loads(out)["paid_now"] == 0, f"the rest was paid again in {folder}")
    expect(NEW, f"transfer --from 0:16=0.03 --to 3:16=0.03 --reference undated --key CBS-1 --dir {folder}")
    owe("undated", {"0:16": 3}, {"3:16": 3})


def iso(id, when):
    accounts = [f"<{side}/><{side}Acct><Id><Othr><Id>{account}</Id></Othr></Id></{side}Acct>" for side, account in [("Dbtr", "1:12"), ("Cdtr", "2:12")]]
    message = f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>M</MsgId><CreDtTm>{when}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
    <CdtTrfTxInf><PmtId><EndToEndId>E{id}</EndToEndId><TxId>{id}</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>12.50</IntrBkSttlmAmt>
    <AccptncDtTm>{when}</AccptncDtTm>{"".join(accounts)}<RmtInf><Ustrd>{id}</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
    answer = until(f"the status of {id}", lambda: b"PDNG" not in (it := clients[1].send_iso20022(message.encode())) and it)
    check(b"<TxSts>ACSC" in answer, f"{id} of {when} got {answer[-600:]}")
    owe(id, {"1:12": 1250}, {"2:12": 1250})


def now():
    return time.strftime("%FT%TZ", time.gmtime())


def books():
    """Every statement, balance and webhook must have just what is due. Returns the entries."""
    entries = {c: list(clients[c].statement()) for c in COOPERATIVES}
    found = Counter((it.reference, it.account, it.side, it.amount) for some in entries.values() for it in some)
    wanted = Counter((reference, *leg) for reference, legs in due.items() for leg in legs)
    check(found == wanted, f"entries too many: {list((found - wanted).items())[:5]}, missing: {list(wanted - found)[:5]}")
    for c, some in entries.items():
        check([it.cursor for it in some] == list(range(1, len(some) + 1)), f"the cursors of {c} have a gap")
        balances = defaultdict(lambda: OPENING)
        for it in some:
            balances[it.account] += it.amount if it.side == "credit" else -it.amount
            check(it.balance == balances[it.account], f"the balance of {it}")
        for account, balance in balances.items():
            it = clients[c].account(account)
            check((it.balance, it.held) == (balance, 0), f"{it} should have {balance}")
        until(f"the last webhook of {c}", lambda: hooked[c] and hooked[c][-1]["data"]["cursor"] == len(some))
        events = {event["id"]: event["data"] for event in hooked[c]}.values()
        check([(it["cursor"], it["account"], it["amount"]) for it in events] == [(it.cursor, it.account, it.amount) for it in some], f"webhook {c} differs")
    expect(NEW, "audit --dir auditor")
    say(f"the books have {found.total()} entries")
    return sorted((c, it.cursor, it.account, it.amount, it.balance) for c, some in entries.items() for it in some)


def exported(*folders):
    rows = [row for folder in folders for row in pyarrow.parquet.read_table(f"{folder}/entries.parquet").to_pylist()]
    return sorted(tuple(row[name] for name in ["cooperative", "number", "account", "amount", "balance"]) for row in rows)


def make_network():
    Path("machines.csv").write_text("host,site\n" + "".join(f"127.0.1.{n},site{n}\n" for n in MACHINES))
    plan, member = ("--council 1 --currency EUR", "--council-member 0") if FORMAT == 2 else ("", "")
    run(OLD, f"deploy plan --machines machines.csv --port 18000 --shards 2 --cooperatives 4 --accounts-per-cooperative 40 --opening-balance {OPENING} {plan}")
    parties = {"bank": "--cooperative 0-3", "auditor": f"--auditor {member}"} | {f"m{n}": f"--host 127.0.1.{n}" for n in MACHINES}
    for folder, flags in parties.items():
        run(OLD, f"deploy keygen --dir {folder} {flags}")
    run(OLD, "deploy assemble --round-trip-ms 20 " + " ".join(f"{folder}/part.toml" for folder in parties))
    for folder in parties:
        run(OLD, f"deploy join --dir {folder} --network network.toml")
    for n in MACHINES:
        os.makedirs(f"store/{n}")
        run(OLD, f"deploy archive --dir m{n} {os.getcwd()}/store/{n}")
        for file in Path(f"m{n}").glob("replicas/*/replica.toml"):
            # Small limits send history to the stores, as 256 MiB of it would.
            text = re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", file.read_text())
            file.write_text(f'monitor = "127.0.2.{n}:1800{file.parent.name[0]}"\n' + (text if n > 2 else file.read_text()))
        install(OLD, n)
        up(n)
    serving(OLD)
    for c in COOPERATIVES:
        gateway(OLD, c)
    ready()
    for c in COOPERATIVES:
        clients[c] = old.Client(f"http://127.0.0.1:{18010 + c}", Path(f"bank/gateways/{c}/spend.token").read_text().strip(), old.Network.load("network.toml"))


def copy(source, target):
    # A file of a running program may vanish meanwhile.
    subprocess.run(["cp", "-a", source, target], stderr=subprocess.DEVNULL)


def cut_a_payroll():
    """Kills a payroll of the old release once it has begun to pay."""
    before = clients[3].account("3:10").balance
    process = spawn(OLD, payroll("cut", 3000, "--line-by-line", payers=(3,), amount=7), "cut.log")
    while process.poll() is None and clients[3].account("3:10").balance == before:
        pass
    process.kill()
    process.wait()


def upgrade():
    if FORMAT == 1:
        # Machine 7 stays on the old release until the others have gone on. Machine 1 has had a crash.
        os.killpg(supervisors[1].pid, signal.SIGKILL)
        for file in Path("m1").glob("replicas/*/pid"):
            subprocess.run(["sh", "-c", f"kill -9 {int(file.read_text())}"], stderr=subprocess.DEVNULL)
        down(*(supervisors[n] for n in range(1, 7)), *gateways.values())
        for folder in "bank", "auditor":
            run(NEW, f"upgrade --dir {folder}")
        for c in COOPERATIVES:
            gateway(NEW, c)
        for n in MACHINES:
            if n == 7:
                serving(NEW)
                expect(NEW, "upgrade --dir m7", 2)
                down(supervisors[7])
            install(NEW, n)
            run(NEW, f"upgrade --dir m{n}")
            up(n)
        set_webhooks(NEW)
    else:
        # Machine 2 also goes back once. Two gateways change early, and two last.
        for step, (n, binary) in enumerate([(1, NEW), (2, NEW), (3, NEW), (2, OLD), (4, NEW), (5, NEW), (6, NEW), (7, NEW), (2, NEW)]):
            install(binary, n)
            run(f"bin{n}/tallyport", f"deploy restart --dir m{n}")
            for c in {0: [0], 3: [1], 8: [2, 3]}.get(step, []):
                down(gateways[c])
                gateway(NEW, c)
            expect([OLD, NEW][step % 2], "audit --dir auditor")
    ready()
    for n in MACHINES:
        whole(n)


def switch():
    if FORMAT == 1:
        os.makedirs("auditor/council", exist_ok=True)
        run(NEW, "amend keygen auditor/council/ann.key")
        run(NEW, f"amend --dir auditor council --key {Path('auditor/council/ann.key.pub').read_text()} --propose council.toml")
        for n in MACHINES:
            run(NEW, f"amend --dir m{n} sign council.toml")
        run(NEW, "amend --dir auditor submit council.toml --timeout 60")
        copy("auditor/council", "auditor.backup")
    run(NEW, "amend --dir auditor format 3 --timeout 120")


def rebuild():
    """Shard 1 loses all seven disks while it is idle, and comes back from stores that the old release began."""
    for n in 1, 2:
        up(n)
        whole(n)
    time.sleep(20)
    down(*gateways.values())
    time.sleep(10)
    down(*supervisors.values())
    for n in MACHINES:
        shutil.rmtree(next(Path(f"m{n}").glob("replicas/1-*/data")))
        up(n)
    run(NEW, "amend --dir auditor halt 1 --timeout 60")
    out = run(NEW, "archive rebuild --dir auditor --shard 1 --out rebuilt --json " + " ".join(f"--archive store/{n}" for n in MACHINES))
    for n in MACHINES:
        down(supervisors[n])
        shutil.rmtree(next(Path(f"m{n}").glob("replicas/1-*/data")))
        run(NEW, f"archive resume --dir m{n} rebuilt/1.backup --accept-loss-after {json.loads(out)['shards'][0]['height']}")
        up(n)
    keys = " ".join(file.read_text() for file in Path().glob("m?/replicas/1-*/resume.pub"))
    run(NEW, f"amend --dir auditor resume rebuilt/1.backup --timeout 60 --key {keys}")
    serving(NEW)


def main():
    say(f"from {run(OLD, '--version').splitlines()[0]} to {run(NEW, '--version').splitlines()[0]}, with {old.__file__}")
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 18020), Receiver).serve_forever, daemon=True).start()
    make_network()
    workers = [threading.Thread(target=load, args=[n], daemon=True) for n in range(8)]
    for worker in workers:
        worker.start()
    if FORMAT == 2:
        set_webhooks(OLD)
    copy("bank", "bank.early")
    single = f"transfer --from 0:11=1.00 --to 1:11=1.00 --reference single --key {run(OLD, 'key').strip()}"
    run(OLD, f"{single} --dir bank --receipt single.receipt")
    owe("single", {"0:11": 100}, {"1:11": 100})
    run(OLD, payroll("whole", 60, amount=4) + " --receipt whole.receipt")
    run(OLD, payroll("lines", 200, "--line-by-line", payers=(0, 1)) + " --receipts receipts")
    run(OLD, payroll("named", 50, "--line-by-line --name wages", amount=5))
    run(OLD, payroll("keyed", 50, f"--line-by-line --key {run(OLD, 'key').strip()}", amount=6))
    run(OLD, payroll("keyed-whole", 50, f"--key {run(OLD, 'key').strip()}", amount=8))
    run(OLD, payroll("declined", 1, payers=(2,), amount=OPENING + 1), 1)
    run(OLD, "transfer --dir bank --from 2:11=5.00 --to 2:10=5.00 --reference funds")
    owe("funds", {"2:11": 500}, {"2:10": 500})
    run(OLD, "account freeze 3:13 --dir bank")
    if FORMAT == 2:
        first_time = now()
        iso("T-1", first_time)
        iso("T-2", first_time)
        assert isinstance(clients[1].reserve("1:14", "2:14", 900, expires_in_s=3600, reference="held", idempotency_key=old.new_key()), old.Reserved)
        credit = next(iter(clients[1].statement("1:11")))
        Path("credit.receipt").write_bytes(clients[1].credit(credit).file)
        assert isinstance(clients[1].return_credit(credit, "back", amount=60, idempotency_key=old.new_key()), old.Committed)
        owe("back", {"1:11": 60}, {"0:11": 60})
        run(OLD, "amend --dir bank rekey 2")
        copy("bank/cooperatives", "bank.early")
    time.sleep(25)
    until("an export", lambda: run(OLD, "archive export --dir m3 --out export.old"))
    for folder in "bank", "auditor", "m4", "store":
        copy(folder, f"{folder}.backup")
    old_calls = [call for call in calls if isinstance(call.get("outcome"), old.Committed)]
    for n, call in enumerate(old_calls):
        Path(f"receipts/call-{n}.receipt").write_bytes(call["outcome"].receipt.file)
    cut_a_payroll()

    say(f"the upgrade begins, after {len(calls)} calls")
    upgrading.set()
    upgrade()
    if FORMAT == 2:
        second_time = now()
        for id, when in ("T-1", now()), ("T-4", second_time):
            iso(id, when)
        expect(OLD, f"{single} --dir bank")
    expect(NEW, f"{payrolls['cut']} --dir bank", 3)
    say(f"the switch to format 3 begins, after {len(calls)} calls")
    switch()
    say(f"it has ended, after {len(calls)} calls")
    time.sleep(5)
    enough.set()
    for worker in workers:
        worker.join()
    say(f"first answers: {Counter(getattr(it := call.get('outcome'), 'reason', type(it).__name__) for call in calls)}")
    # After 130 s, keys and a payroll's attempts are too old to start, and must be found in history.
    time.sleep(int(os.environ.get("PAUSE", 0)))
    repeat(calls)
    run_payrolls("bank")
    expect(NEW, f"{single} --dir bank")
    expect(NEW, "transfer --dir bank --from 3:13=1.00 --to 0:1=1.00", 1)
    if FORMAT == 2:
        for id, when in ("T-1", first_time), ("T-1", now()), ("T-2", now()), ("T-2", first_time), ("T-3", now()), ("T-4", now()), ("T-4", second_time):
            iso(id, when)
        check(isinstance(clients[2].accept(next(clients[2].notices()), idempotency_key=old.new_key()), old.Committed), "the old reservation did not pay")
        owe("held", {"1:14": 900}, {"2:14": 900})
        for amount, kind in (41, old.Aborted), (40, old.Committed):
            check(isinstance(clients[1].return_credit(credit, "rest", amount=amount, idempotency_key=old.new_key()), kind), f"a return of {amount}")
        owe("rest", {"1:11": 40}, {"0:11": 40})
        batch = clients[0].transfer_batch({old.new_key(): old.Transfer({"0:15": 2}, {"3:15": 2}, "batch")})
        check([type(it) for it in batch.values()] == [old.Committed], f"a batch got {batch}")
        owe("batch", {"0:15": 2}, {"3:15": 2})
        clients[1].credit(credit), clients[1].positions(), clients[1].accounts(), clients[1].period_statement("1:11")
        clients[1].camt053("1:12"), clients[1].webhook()
        expect(OLD, "transfer --csv cut.csv --line-by-line --dir bank", 2)
    clients[1].progress()
    check(next(clients[1].feed(after=3)).cursor == 4, "the feed")
    entries = books()

    say("receipts")
    files = [*Path().glob("*.receipt"), *Path("receipts").glob("*.receipt")]
    for file in files[:3] + files[3::10]:
        expect(NEW, f"verify --network bank/network.toml {file}")
    verifier = "import sys, tallyport as t; n = t.Network.load('bank/network.toml'); assert all(t.verify_receipt(open(f, 'rb').read(), n).committed for f in sys.argv[1:])"
    done = subprocess.run([sys.executable, "-c", verifier, *Path("receipts").glob("*.receipt")], env=os.environ | {"PYTHONPATH": str(NEW_CLIENT)})
    check(done.returncode == 0, "the new Python client refuses an old receipt")

    say("archives and exports")
    until("an export of all entries", lambda: run(NEW, "archive export --dir m5 --out export.new") and exported("export.new") == entries, 60)
    if FORMAT == 2:
        run(NEW, "archive export --dir m5 --after export.old --out export.rest")
        check(exported("export.old", "export.rest") == entries, "the chain of an old export and a new one differs")
    check(set(exported("export.old")) <= set(entries), "the old export differs")
    for n in MACHINES:
        expect(NEW, f"archive verify --dir auditor --archive store/{n} --live --timeout 60")
    expect(NEW, "archive export --dir auditor --archive store.backup/1 --out export.backup")
    check(set() < set(exported("export.backup")) <= set(entries), "the export of the old store differs")

    say("old backups: a machine, a seed from an old store, the auditor and the cooperatives")
    down(supervisors[4])
    shutil.rmtree("m4")
    run(NEW, "deploy restore --dir m4 --from m4.backup")
    up(4)
    whole(4)
    down(supervisors[5])
    for replica in Path("m5/replicas").glob("?-?"):
        shutil.rmtree(replica / "data")
        expect(NEW, f"archive seed --dir m5 {replica.name} --archive store.backup/1")
    up(5)
    whole(5)
    # From here on, each shard needs both of those machines.
    down(supervisors[1], supervisors[2])
    shutil.rmtree("auditor")
    run(NEW, "deploy restore --dir auditor --from auditor.backup")
    serving(NEW)
    for backup in "bank.backup", "bank.early":
        down(*gateways.values())
        hooked.clear()
        folder = f"{backup}.restored"
        run(NEW, f"deploy restore --dir {folder} --from {backup}")
        for c in COOPERATIVES:
            for file in Path(f"bank/gateways/{c}").glob("webhook.*") if FORMAT == 1 else []:
                copy(file, f"{folder}/gateways/{c}")
            gateway(NEW, c, folder)
        ready()
        repeat(calls[::10])
        run_payrolls(folder)
        expect(NEW, f"{single} --dir {folder}")
        check(books() == entries, f"the books have changed after the restore of {backup}")

    if os.environ.get("REBUILD"):
        say("a shard is lost and rebuilt")
        rebuild()
        for c in COOPERATIVES:
            gateway(NEW, c)
        ready()
        repeat(calls[::10])
        run_payrolls("bank")
        check(books() == entries, "the books have changed after the rebuild")
        run(NEW, "archive export --dir m4 --out export.rebuilt")
        check(exported("export.rebuilt") == entries, "the export after the rebuild differs")
        expect(NEW, "archive verify --dir auditor --archive store/4 --live --timeout 60")


scratch = tempfile.mkdtemp()
os.chdir(scratch)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    main()
    code = 1 if faults else 0
except Exception:
    traceback.print_exc()
    code = 1 if upgrading.is_set() else 2
finally:
    enough.set()
    down(*children)
    say(f"kept {scratch}") if os.environ.get("KEEP") else shutil.rmtree(scratch, ignore_errors=True)
say(["RIGHT: all is whole", "WRONG: see above", "COULD NOT TRY"][code])
os._exit(code)
