#!/usr/bin/env python3
"""`run.py SEED SCENARIO` combines caps, blocks, names and searches with moves, an upgrade or a resume, under faults. It needs what ../pay-once needs.

That one's clients run beside these, against a cap on cooperative 2. CONTROL=1 misstates a settlement and an outcome, which the verdict must find.
LIARS=1 or 2 makes so many replicas of the first two shards lie, in the scenario `faults`.
"""

import importlib.util, itertools, json, os, re, shutil, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(rig := Path(__file__).absolute().parent.parent / "moves-from-outside"))
spec = importlib.util.spec_from_file_location("moves", rig / "run.py")
spec.loader.exec_module(moves := importlib.util.module_from_spec(spec))

import judge, stories, verdict, watch
from debts import World, calls
from network import NEW, OLD, OPENING, CannotRun, Nemesis, Node, dealt, say
from stories import CAP, MOST, notes

once, chance, phase, SECONDS = moves.once, moves.chance, moves.phase, moves.once.SECONDS
once.Load.RATES = {kind: (rate / 3, most // 2) for kind, (rate, most) in once.Load.RATES.items()}
STORIES = {stories.pay: (12, 100), stories.pay_by_iso: (2, 20), stories.reserve: (3, 30), stories.pay_jointly: (1, 10), stories.read_caps: (8, 20)}
STORIES |= {stories.block: (0.5, 4), stories.settle: (1, 1), stories.stop_and_lift: (1, 1), stories.pay_by_python: (1, 5)}
harm, work_alone, LIARS = Node.harm, Nemesis.work, int(os.environ.get("LIARS", 0))
LIES = "equivocate,split-by-tags,vote-for-all,forge-slices,false-tags,spoil-requests,false-receipts,false-too-old,stale-balances,false-balances"
LIES += ",hide-entries,forge-entries,stall-feeds,false-snapshot,endless-snapshot,nothing-new,reversed-history,altered-history,garbage,forge-amendments"


def harm_or_roll_back(node: Node, chance) -> None:
    """A third of the faults bring back the disk of a node's last such fault. It is rolled back in place, since a replica refuses a copy.

    Some wipe a replica, and seed it from the backup.
    """
    if (draw := chance.random()) > 0.45:
        return harm(node, chance)
    node.kill()
    if draw > 0.33 and not node.cooperative and node.binary == NEW:
        shutil.rmtree(node.data, ignore_errors=True)
        dealt[f"replica seeded, exit {stories.command(f'archive seed {node.name.name}')[0]}"] += 1
    elif (image := Path(f"{node.name}.image")).exists() and node.data.exists():
        for it in node.data.iterdir():
            it.name == "original" or (shutil.rmtree if it.is_dir() else Path.unlink)(it)
        shutil.copytree(image, node.data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("original"))
        shutil.rmtree(image)
        dealt[f"{'gateway' if node.cooperative else 'replica'} old disk"] += 1
    elif node.data.exists() and not image.exists():
        shutil.copytree(node.data, image)
    node.start()


def work_beside_liars(nemesis: Nemesis, nodes: list[Node], chance) -> None:
    """Each liar takes the place of one of a shard's two faults."""
    if nodes[0].cooperative or next(vars(nemesis).setdefault(str(id(nodes)), itertools.count())) >= LIARS:
        work_alone(nemesis, nodes, chance)


Node.harm, Nemesis.work = harm_or_roll_back, work_beside_liars


@contextmanager
def load(rates: dict = STORIES):
    def work(story, own) -> None:
        (rate, most), running = rates[story], []
        while not over.wait(own.expovariate(rate)):
            if len(running := [it for it in running if it.is_alive()]) < most:
                running.append(threading.Thread(target=story, args=(once.fork(own),), daemon=True))
                running[-1].start()
        list(map(threading.Thread.join, running))

    over = threading.Event()
    threads = [threading.Thread(target=work, args=(it, once.fork(chance)), daemon=True) for it in rates]
    list(map(threading.Thread.start, threads))
    try:
        with once.Load():
            yield
    finally:
        over.set()
        list(map(threading.Thread.join, threads))


def opt_in(network) -> None:
    for who in range(1, 6):
        network.command(f"amend names {who} --timeout 60", 60)
        for folder in network.home.glob("machine-*/cooperatives"):
            (folder / f"{who}.key").exists() and (folder / f"{who}.names").symlink_to(network.dir / f"cooperatives/{who}.names")
    for who, cap in ((2, 30), (3, CAP / 100), (5, CAP / 100)):
        network.command(f"amend limits {who} --net-debit-cap {cap:.2f} --timeout 60", 60)
    network.command(f"amend limits 4 --max-payment {MOST / 100:.2f} --timeout 60", 60)
    time.sleep(3)
    notes["capped"].append(time.time())


def roam(network, seconds: float, is_rough: bool = True) -> None:
    """Cooperative 2 opts out and in between the moves, and the others replace their keys for names."""
    until = time.time() + seconds
    while time.time() < until:
        these = chance.choices([0, 1, 2, 3, 3, 3, 4, 4, 5], k=chance.choice([1, 2, 3]))
        now = stories.call(chance, these[0], "/v1/network")["answer"].get("shard")
        network.move(sorted(set(these)), chance.choice([it for it in range(len(network.shards)) if it != now]), is_rough)
        if chance.random() < 0.4 and network.attempt(f"amend names {chance.choice(['2 --off', 2, 2, 1, 3, 5])} --timeout 60") == 0:
            dealt["amend names"] += 1
        if chance.random() < 0.15:
            network.rekey(chance.randrange(6))
        time.sleep(chance.uniform(0, 2))


def rest() -> None:
    phase("at rest", 0)
    time.sleep(16)
    verdict.try_the_edge(chance)


def faults(network) -> None:
    opt_in(network)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda own: stories.reserve(own, 86400), [once.fork(chance) for _ in range(8)]))
    with load():
        phase("calm moves", 0.2)
        roam(network, SECONDS, False)
        network.add_shard()
        with moves.Mild(network, gateways=True):
            phase("moves while replicas and gateways fail", 0)
            roam(network, 2 * SECONDS)
        with Nemesis(network, chance):
            phase("moves while everything fails", 0)
            roam(network, 2 * SECONDS)


def resume(network) -> None:
    opt_in(network)
    with load(), moves.Mild(network):
        phase("moves", 0)
        roam(network, SECONDS)
        for these, to in (([0, 2], 0), ([1, 3, 5], 1), ([4], 0)):
            network.move(these, to)
        for _ in range(6):
            threading.Thread(target=stories.reserve, args=(once.fork(chance), 86400)).start()
        time.sleep(5)
    once.resume(network)
    notes["resumes"].append(time.time())
    for image in network.home.glob("1-*.image"):
        shutil.rmtree(image)
    with load(), moves.Mild(network, gateways=True):
        phase("moves after the resume", 0)
        roam(network, 2 * SECONDS)


def upgrade(network) -> None:
    """Reservations and joint payments are under way at the switch."""
    World.commands = [OLD]
    with load({stories.reserve: (6, 40), stories.pay_jointly: (3, 20)}):
        for _ in range(6):
            threading.Thread(target=stories.reserve, args=(once.fork(chance), 86400)).start()
        phase("76339acc", 0.3)
        list(map(Node.upgrade, network.gateways[::2]))
        for at in range(0, 7, 2):
            for step in (Node.upgrade, Node.await_ready):
                list(map(step, network.shards[0][at : at + 2] + network.shards[1][at : at + 2]))
            with moves.Mild(network):
                phase("mixed replicas", 0.2)
        list(map(Node.upgrade, network.gateways[1::2]))
        World.commands = [NEW]
        with moves.Mild(network):
            network.command("amend format 3 --cut-off-old-clients --timeout 60", 120)
            phase("switched", 0.3)
    time.sleep(16)
    for who in range(6):
        paid = stories.call(chance, who, "/v1/caps")["answer"]["paid"]
        sums = [0, *itertools.accumulate(map(verdict.signed, stories.search(chance, who, "limit=1000")))]
        before[who] = sums[-1] - paid
        before[who] in sums or stories.wrong("paid did not begin at an entry", who, paid)
    opt_in(network)
    network.command("caps settle 3 --number 1 --paid-in 300.00")
    stories.settlements[3].append(30000)
    with load(), moves.Mild(network, gateways=True):
        phase("moves", 0)
        roam(network, 3 * SECONDS)


os.chdir(tempfile.mkdtemp(prefix=f"caps-{sys.argv[2]}-{once.SEED}-"))
say("in", os.getcwd())
before = dict.fromkeys(range(6), 0)
World.network = network = moves.Network(OLD if sys.argv[2] == "upgrade" else NEW)
# From its next start each replica takes snapshots often, so that a wiped one needs a peer's.
for path in network.dir.glob("replicas/*/replica.toml"):
    path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes|log_segment_bytes) = .*", r"\1 = 262144", path.read_text()))
for step in (Node.kill, Node.start, Node.await_ready):
    list(map(step, network.replicas))
for liar in [shard.pop() for shard in network.shards for _ in range(LIARS)]:
    liar.kill()
    liar.binary, liar.words = f"{NEW}-lab", ["liar", liar.words[1], "--lies", lies := ",".join(chance.sample(LIES.split(","), 10))]
    say(liar.name.name, lies)
    liar.start()
try:
    try:
        {it.__name__: it for it in (faults, resume, upgrade)}[sys.argv[2]](network)
    except CannotRun as error:
        once.errors.append(f"it could not go on: {error}")
    once.errors += [f"{it.name} ended by itself" for it in network.replicas + network.gateways if it.process.poll() is not None]
    if os.environ.get("CONTROL"):
        stories.settlements[3][0] += 1
        next(it for it in notes["payments"] if it["first"]["paid"])["first"]["paid"] = False
    once.repeat_all("every debt again", once.debts)
    rest()
    for words in ("archive verify", "archive export --live --out export"):
        once.errors += [words] * bool(network.attempt(words))
    verdict.judge(chance, before)
    entries = network.statements()
    once.errors += [f"{it.name} ended by itself" for it in network.replicas + network.gateways if it.process.poll() is not None]
finally:
    network.stop()
    Path("calls.json").write_text(json.dumps({"calls": watch.calls, "flaws": stories.flaws}, default=str))
    print(*once.errors, sep="\n")
once.errors += [f"{it} has a panic" for it in network.home.glob("*.log") if "panicked" in it.read_text()]
owed = {it.name: {"kind": it.kind, "by_line": getattr(it, "by_line", False), "versions": it.versions} for it in once.debts}
Path("record.json").write_text(json.dumps({"opening": OPENING, "debts": owed, "calls": calls, "entries": entries, "faults": dealt}))
is_wrong = judge.report(json.loads(Path("record.json").read_text())) or bool(stories.flaws)
print("calls", len(watch.calls), {name: len(it) for name, it in notes.items()}, "settlements", sum(map(len, stories.settlements.values())))
print("flaws", dict(verdict.Counter(it[0] for it in stories.flaws)), "errors", once.errors)
sys.exit(int(is_wrong) or 2 * bool(once.errors))
