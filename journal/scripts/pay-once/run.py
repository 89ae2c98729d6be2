#!/usr/bin/env python3
"""`run.py SEED` repeats keys, payrolls and ISO 20022 at rival gateways and machines, and then holds every answer against the statements.

An odd seed begins with 76339acc, whose binaries are in OLD_BIN, and upgrades in service. An even one begins in format 3. Both go on through full
tables, a resume and a successor network, with kills, wipes, pauses and wrong clocks. A seed fixes the choices, but not the timing.
CONTROL=1 pays one debt again under a new key, which the judge must find. The record stays in a new folder under TMPDIR.
"""

import json, os, random, shutil, sys, tempfile, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from debts import Dated, Iso, Payroll, Returned, Undated, World, calls, stamp
from judge import report
from network import ACCOUNTS, NEW, OLD, OPENING, CannotRun, Nemesis, Network, Node, dealt, say

SEED, SECONDS = int(sys.argv[1]), float(os.environ.get("PHASE_SECONDS", 20))
chance, debts, entries, errors = random.Random(SEED), [], [], []
fork = lambda source: random.Random(source.random())
threading.excepthook = lambda it: errors.append("".join(traceback.format_exception(it.exc_value)))


def together(debt, own: random.Random, count: int) -> None:
    def call(delay: float, source: random.Random) -> None:
        time.sleep(delay)
        debt.call(source)

    if debt.is_contested and not debt.unpaid:
        debt.call(own, plain=True)
        count = 3
    threads = [threading.Thread(target=call, args=(own.choice([0, 0, 0.02, 0.3]), fork(own))) for _ in range(count)]
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, threads))


class Load:
    """Open loop, up to a bound for each kind. Half of the stories are of a new debt, and the others repeat a recent or any earlier one."""

    RATES = {Dated: (8, 60), Undated: (6, 60), Returned: (2, 20), Iso: (6, 60), Payroll: (1.2, 5)}

    def __enter__(self):
        self.over = threading.Event()
        self.threads = [threading.Thread(target=self.work, args=(it, fork(chance)), daemon=True) for it in self.RATES]
        list(map(threading.Thread.start, self.threads))

    def work(self, kind: type, own: random.Random) -> None:
        (rate, most), stories = self.RATES[kind], []
        while not self.over.wait(own.expovariate(rate)):
            if len(stories := [it for it in stories if it.is_alive()]) < most:
                earlier = [it for it in debts if type(it) is kind][-own.choice([5, 100_000]) :]
                if earlier and own.random() < 0.6:
                    debt = own.choice(earlier)
                else:
                    debts.append(debt := kind(own))
                stories.append(threading.Thread(target=together, args=(debt, fork(own), own.choice([1, 2, 3])), daemon=True))
                stories[-1].start()
        list(map(threading.Thread.join, stories))

    def __exit__(self, *_):
        self.over.set()
        list(map(threading.Thread.join, self.threads))


def phase(name: str, share: float = 1) -> None:
    World.phase = name
    say("==", name, len(calls), "calls so far")
    time.sleep(share * SECONDS)


def repeat_all(name: str, these: list) -> None:
    """With no fault, each debt is sent until it has an answer, up to three times."""
    phase(name, 0)

    def repeat(debt, own: random.Random) -> None:
        for _ in range(1 if World.network.number else 3):
            call = debt.call(own, plain=True)
            if call["says"] != "nothing" or call["status"] == 2:
                return

    with ThreadPoolExecutor(6) as commands, ThreadPoolExecutor(24) as others:
        for it in [(commands if type(debt) is Payroll else others).submit(repeat, debt, fork(chance)) for debt in these]:
            it.result()


def upgrade(network: Network) -> None:
    """One gateway of each cooperative, and the old command, go on running past the switch."""
    World.commands = [OLD]
    with Nemesis(network, chance):
        phase("76339acc")
        list(map(Node.upgrade, network.gateways[::2]))
        phase("new gateways", 0.5)
    World.commands = [OLD, OLD, OLD, NEW]
    with Nemesis(network, chance, replicas=False):
        phase("replicas upgrade", 0)
        for at in range(0, 7, 2):
            for step in (Node.upgrade, Node.await_ready):
                list(map(step, network.shards[0][at : at + 2] + network.shards[1][at : at + 2]))
        phase("format 2 on new replicas", 0.3)
        network.command("amend format 3 --cut-off-old-clients --timeout 60", 120)
        dealt["switch"] += 1
    World.commands = [OLD, NEW, NEW]
    with Nemesis(network, chance):
        phase("after the switch, with old programs", 0.7)
    list(map(Node.upgrade, network.gateways[1::2]))
    World.commands = [NEW]


def resume(network: Network) -> None:
    """Shard 1 pays within itself while its store is away, and then loses all seven disks. So those payments are undone, with their keys."""
    phase("at rest", 0)
    time.sleep(25)
    network.set_store(away=True)
    World.doomed, doomed = True, [kind(chance, near=True) for kind in [Dated, Undated, Iso] * 5 + [Payroll] * 3]
    debts.extend(doomed)
    repeat_all("undone", doomed)
    for step in (Node.kill, lambda it: shutil.rmtree(it.data)):
        list(map(step, network.shards[1]))
    network.set_store(away=False)
    network.command("amend halt 1 --timeout 60", 60)
    height = network.command("archive rebuild --shard 1 --out rebuilt --accept-loss")["shards"][0]["height"]
    network.command(f"archive resume rebuilt/1.backup --accept-loss-after {height}")
    with Load():
        phase("resume", 0)
        network.command("amend resume rebuilt/1.backup --timeout 60", 60)
        World.doomed = False
        for step in (Node.start, Node.await_ready):
            list(map(step, network.shards[1]))
        dealt["resume"] += 1
        with Nemesis(network, chance):
            repeat_all("after the resume", doomed * 2)
            time.sleep(SECONDS / 2)


def succeed(network: Network) -> Network:
    """The gateways are killed under load, so some of their calls stay in doubt."""
    with Load():
        phase("the last seconds", 0.2)
        list(map(Node.kill, network.gateways))
    time.sleep(30)
    entries.extend(network.statements())
    network.command("archive export --balances-only --live --out closing", 60)
    network.stop()
    dealt["successor"] += 1
    return Network(1, NEW, "--opening-csv", "closing/closing.csv")


def main() -> None:
    World.network = network = Network(0, OLD if SEED % 2 else NEW, "--accounts-per-cooperative", str(ACCOUNTS))
    with Load():
        if SEED % 2:
            upgrade(network)
        with Nemesis(network, chance):
            phase("format 3", 1.5 if SEED % 2 else 3)
            # Cooperative 1's tables are full at once, and cooperative 2's fill up.
            for cooperative, keys in ((1, 1), (2, len(debts) // 2)):
                network.command(f"amend limits {cooperative} --keys {keys} --payroll-keys {keys // 2 + 1} --timeout 60", 60)
            dealt["full tables"] += 1
            phase("full tables", 0.5)
            for cooperative in (1, 2):
                network.command(f"amend limits {cooperative} --keys 100000 --payroll-keys 100000 --timeout 60", 60)
            phase("room again", 0.3)
    resume(network)
    list(map(Node.await_ready, network.gateways))
    repeat_all("every debt again", debts)
    if os.environ.get("CONTROL"):
        paid = {it["debt"] for it in calls if it["says"] == "paid" and not it["doomed"]}
        next(it for it in debts if it.name in paid and type(it) is Dated).call(chance, plain=True, key=f"{stamp()}/again")
    World.network = network = succeed(network)
    # A successor opens about a minute after its predecessor's last block.
    phase("the successor's first minute", 0)
    with Load(), Nemesis(network, chance):
        time.sleep(60)
        phase("successor", 0.7)
    list(map(Node.await_ready, network.gateways))
    repeat_all("every debt on the successor", debts)


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp(prefix=f"pay-once-{SEED}-"))
    say("seed", SEED, "in", os.getcwd())
    try:
        main()
    except CannotRun as error:
        errors.append(f"it could not go on: {error}")
    try:
        time.sleep(3)
        entries.extend(World.network.statements())
    finally:
        World.network.stop()
        owed = {it.name: {"kind": it.kind, "by_line": getattr(it, "by_line", False), "versions": it.versions} for it in debts}
        record = {"opening": OPENING, "debts": owed, "calls": calls, "entries": entries, "faults": dealt}
        Path("record.json").write_text(json.dumps(record))
        print(*errors, sep="\n")
    sys.exit(report(json.loads(Path("record.json").read_text())) or 2 * bool(errors))
