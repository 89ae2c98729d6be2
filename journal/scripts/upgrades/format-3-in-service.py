#!/usr/bin/env python3
"""Upgrades a running network of 76339acc under load from that release's Python client, goes back once, and switches format 3 on.

OLD_BIN and OLD_CLIENT are that release's binaries and its `clients/python/src`. Every confirmed payment must be there once, every receipt
must verify with the old verifier, and each old program must refuse format 3. KEYS=1 sets a limit of once-keys in the same amendment.
"""

import itertools, json, os, shutil, signal, subprocess, sys, tempfile, threading, time
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, os.environ["OLD_CLIENT"])
import tallyport as old

OLD, NEW = (f"{os.environ[it]}/tallyport" for it in ("OLD_BIN", "TALLYPORT_BIN"))
os.chdir(tempfile.mkdtemp())
INSTALLED, OPENING, COOPERATIVES = os.path.abspath("tallyport"), 1_000_000, (0, 1, 2)
faults, gateways, paid, fed, phase, stats = [], {}, [], [], ["old"], {}
stopping = threading.Event()


def install(binary):
    shutil.copy(binary, "next")
    os.rename("next", INSTALLED)


def run(binary, arguments, code=0, says=""):
    ran = subprocess.run(["timeout", "240", binary, *arguments.split()], capture_output=True, text=True)
    said = ran.stdout + ran.stderr
    print(f"{'old' if binary == OLD else 'new'} {arguments}: {ran.returncode} {' '.join(said.split())[:230]}", flush=True)
    if ran.returncode != code or says not in said:
        faults.append(f"{arguments}: {ran.returncode} {said}")
    return ran.stdout


def start_gateway(cooperative, binary):
    if cooperative in gateways:
        gateways[cooperative].terminate()
        gateways[cooperative].wait()
    command = [binary, "gateway", "--as", str(cooperative), "--listen", f"127.0.0.1:{8100 + cooperative}"]
    gateways[cooperative] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=open(f"gateway-{cooperative}.log", "a"), text=True)
    assert "ready" in gateways[cooperative].stdout.readline()


def client(cooperative):
    token = Path(f"tallyport-dev/gateways/{cooperative}/spend.token").read_text()
    return old.Client(f"http://127.0.0.1:{8100 + cooperative}", token, old.Network.load("genesis.toml"), timeout=60)


def till(payer, payee, full_vote):
    own = client(int(payer[0]))
    for amount in itertools.cycle(range(1, 10)):
        if stopping.wait(0.02):
            return
        began, key, when = time.monotonic(), old.new_key(), phase[0]
        outcome = own.transfer({payer: amount}, {payee: amount}, idempotency_key=key, full_vote=full_vote)
        counts = stats.setdefault(when, Counter())
        counts[type(outcome).__name__] += 1
        counts["longest_ms"] = max(counts["longest_ms"], int(1000 * (time.monotonic() - began)))
        if isinstance(outcome, old.Committed):
            paid.append((payer, payee, amount, key, full_vote))
        else:
            faults.append(f"{when}: {outcome}")


def follow():
    for entry in client(1).feed(after=0):
        fed.append(entry)


def step(name, seconds=4):
    phase[0] = name
    print("==", name, flush=True)
    time.sleep(seconds)


threading.excepthook = lambda it: faults.append(f"{phase[0]}: {it.exc_value!r}")
install(OLD)
made = subprocess.Popen(
    [OLD, *"dev --shards 2 --cooperatives 4 --accounts-per-cooperative 20 --currency EUR --no-gateways".split()], stdout=subprocess.PIPE, text=True
)
assert any("ready" in line for line in made.stdout)
made.terminate()
made.wait()
shutil.copy("tallyport-dev/network.toml", "genesis.toml")
supervisor = subprocess.Popen([INSTALLED, "supervise", "--dir", "tallyport-dev"], stdout=open("supervisor.log", "w"), stderr=subprocess.STDOUT)
time.sleep(6)
for cooperative in COOPERATIVES:
    start_gateway(cooperative, OLD)
routes = [("0:1", "1:1", False), ("1:2", "2:2", False), ("2:3", "1:3", True), ("1:4", "0:4", True), ("0:5", "2:5", False), ("1:6", "3:6", False)]
tills = [threading.Thread(target=till, args=route) for route in routes]
for thread in [*tills, threading.Thread(target=follow, daemon=True)]:
    thread.start()
reserved = json.loads(run(OLD, "reservation make --from 1:9 --to 2:9 --amount 80.00 --seconds 3600 --json"))["name"]
step("old")
period_end = int(time.time() * 1000)
figure = lambda: client(1).positions(since=old_date(0), before=old_date(period_end))
old_date = lambda ms: datetime.fromtimestamp(ms / 1000, UTC)
time.sleep(1)
before = figure()

step("new gateways", 0)
for cooperative in (1, 2):
    start_gateway(cooperative, NEW)
time.sleep(4)
if figure() != before:
    faults.append(f"a new gateway on old replicas: {before} became {figure()}")
run(NEW, "amend format 3", 2, "not ready")
for name, binary in [("replicas forward", NEW), ("replicas back", OLD), ("replicas forward again", NEW)]:
    step(name, 0)
    install(binary)
    run(binary, "deploy restart --dir tallyport-dev")
    if binary == OLD:
        start_gateway(1, OLD)
        run(OLD, "audit", 0, "Balanced")
        run(OLD, "archive verify --live")
        start_gateway(1, NEW)
run(NEW, "amend format 3", 2, "cooperative 0")
start_gateway(0, NEW)
run(OLD, "amend format 3 --propose old.toml")
run(NEW, "amend sign old.toml", 2, "earlier release")
run(NEW, "amend format 3 --propose new.toml" + " --keys 1=5000" * bool(os.environ.get("KEYS")))
run(OLD, "amend sign new.toml", 2)
run(NEW, "amend sign new.toml")
step("the switch", 0)
run(NEW, "amend submit new.toml")
time.sleep(3)
step("format 3")
victim = Path("tallyport-dev/replicas/1-3/pid")
pid = int(victim.read_text())
os.kill(pid, signal.SIGKILL)
time.sleep(8)
if not victim.exists() or int(victim.read_text() or pid) == pid:
    faults.append("the old supervisor did not start a killed replica: " + Path("supervisor.log").read_text()[-600:])
stopping.set()
for thread in tills:
    thread.join()

balances = Counter()
for payer, payee, amount, *_ in paid:
    balances.update({payer: -amount, payee: amount})
for account, change in balances.items():
    found = json.loads(subprocess.check_output([NEW, "balance", account, "--json"]))["balance"]
    if found != OPENING + change:
        faults.append(f"{account} has {found}, and not {OPENING + change}")
clients = {it: client(it) for it in COOPERATIVES}
for payer, payee, amount, key, full_vote in paid[:: len(paid) // 100 + 1]:
    own = clients[int(payer[0])]
    again = own.transfer({payer: amount}, {payee: amount}, idempotency_key=key, full_vote=full_vote)
    if not isinstance(again, old.Committed) or own.receipt(again.id).reason is not None:
        faults.append(f"{key} is now {again}")
statement = list(clients[1].statement())
if fed != statement or len(statement) != sum(it[0][0] == "1" or it[1][0] == "1" for it in paid):
    faults.append(f"the feed had {len(fed)} entries, and the statement has {len(statement)}")
if figure() != before or not before.is_final:
    faults.append(f"{before} became {figure()}")
run(NEW, f"reservation accept 2 {reserved} --receipt last.receipt")
run(OLD, "verify last.receipt")
run(NEW, "audit", 0, "Balanced")
run(NEW, "archive verify --live")

print("== old programs")
run(OLD, "balance 1:1", 2, "format 3")
run(OLD, "gateway --as 1 --listen 127.0.0.1:0", 2, "format 3")
run(OLD, "archive verify", 2, "format 3")
# This folder has no mark, and has not heard of the switch.
shutil.copytree("tallyport-dev/cooperatives", "stale/cooperatives")
shutil.copy("genesis.toml", "stale/network.toml")
Path("wages.csv").write_text("from,to,amount\n1:7,2:7,100\n")
for command in ("transfer --from 1:7=1.00 --to 2:7=1.00", "transfer --csv wages.csv --name wages", "balance 1:1"):
    run(OLD, f"{command} --dir stale --timeout 4", 3)
run(NEW, "balance 1:7", 0, "10000.00")
for process in [*gateways.values(), supervisor]:
    process.terminate()
    process.wait()
run(OLD, "replica tallyport-dev/replicas/0-0", 2, "format 3")
run(OLD, "archive rebuild --shard 0 --shard 1 --out old", 2, "format 3")
run(NEW, "archive rebuild --shard 0 --shard 1 --out new")
run(OLD, "amend resume new/0.backup new/1.backup --propose resume.toml", 2, "format 3")
print(len(paid), "payments", *(f"{name}: {dict(counts)}" for name, counts in stats.items()), *faults, sep="\n")
sys.exit(1 if faults else 0)
