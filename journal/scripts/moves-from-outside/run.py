#!/usr/bin/env python3
"""`run.py SEED SCENARIO` moves cooperatives, or upgrades a network, under load and faults, and holds every answer against the statements.

It adds to ../pay-once, whose clients and judge it uses. The scenarios are the functions at the end. A seed fixes the choices, but not the timing.
"""

import http.server, importlib.util, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "pay-once"))


import judge, network as base, watch
from debts import World, calls
from network import NEW, OLD, OPENING, CannotRun, Nemesis, Node, comes_true, dealt, say, token

spec = importlib.util.spec_from_file_location("pay_once", Path(base.__file__).with_name("run.py"))
spec.loader.exec_module(once := importlib.util.module_from_spec(spec))
chance, phase, EVERYONE = once.chance, once.phase, range(6)
base.COOPERATIVES, Node.was_wiped = EVERYONE, True
if not os.environ.get("WRONG_CLOCKS"):
    base.WRONG_CLOCKS = (0,)


class Network(base.Network):
    """Cooperatives 1 and 2 have two gateways of their own, and two providers serve all six."""

    cooperatives = EVERYONE

    def __init__(self, binary: str):
        super().__init__(0, binary, "--accounts-per-cooperative", "3000", cooperatives=len(EVERYONE))
        self.providers = [self.new_provider(binary) for _ in range(2)]
        for it in self.gateways:
            it.serves = [it.cooperative]
        self.gateways += self.providers
        self.all_gateways = self.gateways
        receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 9002), watch.Receiver)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        for it in self.gateways[::2]:
            for cooperative in it.serves:
                words = f"webhook set http://127.0.0.1:9002/{cooperative}/{it.port} --batch 200 --as {cooperative} --dir {it.words[2]}"
                subprocess.run([binary, *words.split()], check=True, capture_output=True)

    def new_provider(self, binary: str) -> Node:
        node = self.new_gateway(1 + len(list(self.home.glob("gateway-*.clock"))) % 2, binary)
        folder, node.serves = node.words[2], list(EVERYONE)
        for cooperative in EVERYONE:
            shutil.copy(self.dir / f"cooperatives/{cooperative}.key", folder / "cooperatives")
            (own := folder / f"gateways/{cooperative}").mkdir(0o700, exist_ok=True)
            for kind in ("spend", "read"):
                (own / f"{kind}.token").touch(0o600)
                (own / f"{kind}.token").write_text(token(cooperative, kind) + "\n")
        node.words[4] = ",".join(map(str, EVERYONE))
        node.start()
        comes_true(lambda: base.http_call(node.host, node.port, "/healthz")[0] == 200, 60)
        return node

    def add_shard(self) -> None:
        shard, flags = len(self.shards), ""
        for index in range(7):
            self.command(f"amend new-replica {shard}-{index}")
            folder, port = self.dir / f"replicas/{shard}-{index}", 7400 + 7 * shard + index
            flags += f" --replica {(folder / 'key.pub').read_text().strip()},127.0.0.1:{port},site{index}"
            shutil.copy(self.dir / "replicas/0-0/replica.toml", folder)
            self.replicas.append(Node(self.home / folder.name, NEW, ["replica", folder], folder / "data", "127.0.0.2", port))
        self.command(f"amend add-shard{flags} --timeout 90")
        self.shards.append(self.replicas[-7:])
        for step in (Node.start, Node.await_ready):
            list(map(step, self.shards[-1]))
        dealt["added shard"] += 1

    def attempt(self, words: str, seconds: float = 200) -> int | None:
        """It is killed after so long. A shard has room for five of the six cooperatives, so that refusal is right."""
        try:
            ran = subprocess.run([NEW, *words.split(), "--dir", self.dir, "--json"], capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            dealt["amend killed"] += 1
            return None
        say(words, "->", ran.returncode, ran.stdout[:300].strip(), ran.stderr[-200:].strip() * bool(ran.returncode))
        return 0 if "limits add up" in ran.stdout else ran.returncode

    def move(self, cooperatives: list[int], to: int, is_rough: bool = False) -> None:
        words = f"amend move {' '.join(map(str, cooperatives))} --to {to} --timeout 20"
        if is_rough and chance.random() < 0.6:
            self.attempt(words, chance.uniform(0.05, 2))
            if chance.random() < 0.4:
                dealt["give-up"] += 1
                if self.attempt("amend give-up --timeout 60") == 0 and chance.random() < 0.5:
                    return
        for _ in range(10):
            if self.attempt(words) == 0:
                dealt["amend move"] += 1
                return
            time.sleep(1)
        raise CannotRun(words)

    def rekey(self, cooperative: int) -> None:
        self.command(f"amend rekey {cooperative} --timeout 60", 60)
        for file in self.home.glob(f"machine-*/cooperatives/{cooperative}.key"):
            shutil.copy(self.dir / f"cooperatives/{cooperative}.key", file.with_name("new"))
            file.with_name("new").rename(file)
        dealt["rekey"] += 1

    def roam(self, seconds: float, is_rough: bool = False) -> None:
        until = time.time() + seconds
        while time.time() < until:
            self.move(chance.sample([1, 2, 1, 2, *EVERYONE], chance.choice([1, 1, 2, 4])), chance.randrange(len(self.shards)), is_rough)
            if is_rough and chance.random() < 0.2:
                self.rekey(chance.choice(EVERYONE))
            time.sleep(chance.uniform(0, 2))


class Mild(Nemesis):
    """No shard is ever without a quorum, and no gateway is harmed unless asked, so the 10 s apply throughout."""

    def __init__(self, network: Network, gateways: bool = False):
        super().__init__(network, chance)
        self.threads = self.threads[0 if gateways else 2 : -1]


@contextmanager
def load():
    with once.Load(), callers:
        yield


def moves(network: Network) -> None:
    with load():
        phase("calm moves", 0.2)
        network.roam(once.SECONDS)
        network.add_shard()
        sleeper = network.gateways[1]
        network.gateways = [it for it in network.gateways if it is not sleeper]
        sleeper.kill()
        with Mild(network):
            phase("moves while replicas fail", 0)
            network.roam(2 * once.SECONDS, is_rough=True)
        network.gateways = network.all_gateways
        sleeper.start()
        with Nemesis(network, chance):
            phase("moves while everything fails", 0)
            network.roam(4 * once.SECONDS, is_rough=True)


def ambush(network: Network) -> None:
    """Whole shards are killed or paused at a random moment of a handover. The move is then given up, or finished."""
    network.add_shard()
    with load():
        phase("ambushes", 0)
        for _ in range(int(os.environ.get("AMBUSHES", 14))):
            cooperative, to = chance.choice([1, 2]), chance.randrange(3)
            words = f"amend move {cooperative} --to {to} --timeout 4 --dir {network.dir}".split()
            with subprocess.Popen([NEW, *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as command:
                if not any("Copied" in it for it in command.stderr):
                    continue
                time.sleep(chance.uniform(0.05, 0.7))
                victims, kills = sum(chance.sample(network.shards, chance.choice([1, 1, 1, 3])), []), chance.random() < 0.6
                victims += network.gateways * (chance.random() < 0.3)
                for it in victims:
                    it.kill() if kills else it.process.send_signal(signal.SIGSTOP)
                dealt["ambush"] += 1
                time.sleep(chance.uniform(1, 5))
                command.kill()
            gives_up = chance.random() < 0.6 and threading.Thread(target=network.attempt, args=("amend give-up --timeout 40",))
            if gives_up:
                gives_up.start()
                time.sleep(2)
            for it in victims:
                it.start() if kills else it.process.send_signal(signal.SIGCONT)
            gives_up.join() if gives_up else network.move([cooperative], to)
            list(map(Node.await_ready, network.replicas))


def upgrade(network: Network) -> None:
    """Replicas upgrade one by one among faults, and half of the gateways stay old until the switch."""
    World.commands = [OLD, NEW]
    with load():
        with Mild(network):
            phase("76339acc", 0.3)
            list(map(Node.upgrade, network.gateways[::2]))
            phase("new gateways", 0.5)
        for at in chance.sample(range(7), 7):
            for step in (Node.upgrade, Node.await_ready):
                list(map(step, [it[at] for it in network.shards]))
            with Mild(network):
                phase(f"{sum(it.binary == NEW for it in network.shards[0])} new replicas", 0.5)
        with Mild(network, gateways=True):
            phase("the switch", 0)
            network.command("amend format 3 --cut-off-old-clients --timeout 60", 120)
            time.sleep(5)
        list(map(Node.upgrade, network.gateways[1::2]))
        World.commands = [NEW]
        network.add_shard()
        with Mild(network, gateways=True):
            phase("moves", 0)
            network.roam(2 * once.SECONDS, is_rough=True)


def resume(network: Network) -> None:
    """The shard that is lost has been the old home of some cooperatives, and is the new one of others."""
    with load(), Mild(network):
        phase("moves", 0)
        network.roam(once.SECONDS)
        network.move([1, 3], 0)
        network.move([2, 4], 1)
        time.sleep(3)
        network.move([1, 3], 1)
        network.move([0, 2, 4, 5], 0)
    take_stock(network)
    once.resume(network)
    with once.Load(), Mild(network, gateways=True):
        phase("moves after the resume", 0)
        network.roam(2 * once.SECONDS, is_rough=True)


def flood(network: Network) -> None:
    """All replicas share one core. Cooperative 4 floods one provider, which it shares with two others of its shard, and then moves."""
    for it in network.replicas:
        it.kill()
        it.binary, it.words = "taskset", ["-c", max(os.sched_getaffinity(0)), it.binary, *it.words]
        it.start()
    list(map(Node.await_ready, network.replicas))
    with callers:
        phase("quiet", 0.3)
        with watch.Flood(4, chance.random()):
            phase("flood", 1)
            with watch.readers(2, network.providers[0]):
                phase("flood and readers", 0.5)
            with Mild(network):
                phase("flood while replicas fail", 0.7)
            phase("flood and moves", 0)
            for to in (1, 0, 1):
                network.move([4], to)
                time.sleep(3)
            with Nemesis(network, chance):
                phase("flood while everything fails", 1)
        phase("after the flood", 0.5)


def take_stock(network: Network) -> None:
    """Ends the record of the watchers."""
    if "watched" in record:
        return
    phase("at rest", 0)
    time.sleep(15)
    for _ in range(600):
        watch.check_up(chance.choice(callers.paid), chance)
    finals = [watch.ask("", "final", network.providers[0], it, f"/v1/accounts/{it}:{member}")["answer"] for it in EVERYONE for member in watch.MEMBERS]
    network.command("amend show")
    receipts, bad = [it for it in watch.calls if it["step"] == "receipt" and it["status"] == 200], []
    for it in chance.sample(receipts, min(200, len(receipts))):
        Path("it.receipt").write_bytes(bytes.fromhex(it["answer"]["hex"]))
        ran = subprocess.run([NEW, "verify", "it.receipt", "--network", network.dir / "network.toml"], capture_output=True, text=True)
        bad += [(it["path"], ran.stdout + ran.stderr)] * bool(ran.returncode)
    entries = [{name: value for name, value in it.items() if name != "network"} for it in network.statements()]
    comes_true(lambda: sum(len(it["entries"]) for it in watch.feeds) >= len(entries), 30)
    watched = [it for it in watch.calls if it["story"]]
    copies = json.loads(json.dumps({"feeds": watch.feeds, "hooks": watch.hooks}))
    record.update(watched=watched, entries=entries, finals=finals, bad_receipts=bad, **copies)


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp(prefix=f"{sys.argv[2]}-{once.SEED}-"))
    say("in", os.getcwd())
    record, callers = {}, watch.Callers(float(os.environ.get("RATE", 60)), chance.random())
    World.network = network = Network(OLD if sys.argv[2] == "upgrade" else NEW)
    for cooperative in EVERYONE:
        threading.Thread(target=watch.follow, args=(cooperative, once.fork(chance)), daemon=True).start()
    try:
        try:
            {it.__name__: it for it in (moves, ambush, upgrade, resume, flood)}[sys.argv[2]](network)
        except CannotRun as error:
            once.errors.append(f"it could not go on: {error}")
        list(map(Node.start, network.all_gateways))
        time.sleep(5)
        once.repeat_all("every debt again", once.debts)
        take_stock(network)
        entries = network.statements()
        once.errors += [f"{it.name} ended by itself" for it in network.replicas + network.gateways if it.process.poll() is not None]
        for words in ("archive verify", "archive export --live --out export"):
            once.errors += [words] * bool(network.attempt(words))
    finally:
        network.stop()
        print(*once.errors, sep="\n")
        Path("watched.json").write_text(json.dumps(record))
    once.errors += [f"{it} has a panic" for it in network.home.glob("*.log") if re.search("panicked", it.read_text())]
    owed = {it.name: {"kind": it.kind, "by_line": getattr(it, "by_line", False), "versions": it.versions} for it in once.debts}
    Path("record.json").write_text(json.dumps({"opening": OPENING, "debts": owed, "calls": calls, "entries": entries, "faults": dealt}))
    verdict = judge.report(json.loads(Path("record.json").read_text())) | watch.report(record) or 2 * bool(once.errors)
    print("errors", once.errors, "stories skipped", callers.skipped, "verdict", verdict)
    sys.exit(verdict)
