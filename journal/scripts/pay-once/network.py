"""A network of two shards in which every replica and gateway is a process with a clock of its own, and the faults that are dealt to it."""

import contextlib, http.client, json, os, re, shutil, signal, subprocess, tempfile, threading, time
from collections import Counter
from pathlib import Path

OLD, NEW = (f"{os.environ[it]}/tallyport" for it in ("OLD_BIN", "TALLYPORT_BIN"))
FAKETIME = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
COOPERATIVES, PAYERS, ACCOUNTS, OPENING = range(4), (1, 2), 3000, 1_000_000
WRONG_CLOCKS = (-6 * 86400, -7200, -50, -20, 8, 20, 50, 7200, 6 * 86400, 100 * 86400)
BEGAN, dealt = time.time(), Counter()


class CannotRun(Exception):
    pass


def say(*words: object) -> None:
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def token(cooperative: int, kind: str = "spend") -> str:
    return f"tp_{kind}_{cooperative:040}"


def http_call(host: str, port: int, path: str, body: str | None = None, headers: dict | None = None, timeout: float = 20) -> tuple[int, str]:
    """The status is 0 if there is no answer."""
    try:
        with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout)) as link:
            link.request("GET" if body is None else "POST", path, body, headers or {})
            answer = link.getresponse()
            return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)


def with_clock(**settings: str) -> dict:
    return os.environ | {"LD_PRELOAD": FAKETIME, "FAKETIME_DONT_FAKE_MONOTONIC": "1"} | settings


def comes_true(test, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (holds := test()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return bool(holds)


class Node:
    def __init__(self, name: Path, binary: str, words: list, data: Path, host: str, port: int):
        self.name, self.binary, self.words, self.data, self.host, self.port = name, binary, words, data, host, port
        self.process, self.lock, self.cooperative = None, threading.RLock(), None
        self.set_clock(0)

    def set_clock(self, seconds: int) -> None:
        Path(f"{self.name}.next").write_text(f"{seconds:+}\n")
        os.rename(f"{self.name}.next", f"{self.name}.clock")

    def start(self) -> None:
        if not self.process or self.process.poll() is not None:
            with open(f"{self.name}.log", "a") as log:
                env = with_clock(FAKETIME_TIMESTAMP_FILE=f"{self.name}.clock", FAKETIME_CACHE_DURATION="1")
                self.process = subprocess.Popen([self.binary, *map(str, self.words)], stdout=log, stderr=log, env=env)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def is_ready(self) -> bool:
        return http_call(self.host, self.port, "/readyz", timeout=2)[0] == 200

    def await_ready(self) -> None:
        if not comes_true(self.is_ready, 150):
            raise CannotRun(f"{self.name} is not ready: {http_call(self.host, self.port, '/readyz')}")

    def upgrade(self) -> None:
        with self.lock:
            self.kill()
            self.binary = NEW
            self.start()

    def harm(self, chance) -> None:
        """One fault, from its beginning to its end."""
        kind, seconds = chance.choice(["kill", "kill", "wipe", "pause", "clock", "clock"]), chance.uniform(0.5, 6)
        dealt[f"{'gateway' if self.cooperative else 'replica'} {kind}"] += 1
        if kind == "clock":
            self.set_clock(chance.choice(WRONG_CLOCKS))
            time.sleep(2 + seconds)
            self.set_clock(0)
            time.sleep(2)
        elif kind == "pause":
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.process.send_signal(signal.SIGCONT)
        else:
            self.kill()
            if kind == "wipe":
                shutil.rmtree(self.data, ignore_errors=True)
            time.sleep(seconds / 3)
            self.start()


class Network:
    def __init__(self, number: int, binary: str, *flags: str, cooperatives: int = 4):
        self.number, self.home, first = number, Path(f"network-{number}").absolute(), 7400 + 100 * number
        self.dir = self.home / "dev"
        self.home.mkdir()
        words = f"dev --dir {self.dir} --port {first} --shards 2 --cooperatives {cooperatives} --currency EUR --no-gateways".split()
        dev = subprocess.Popen([binary, *words, *flags], stdout=subprocess.PIPE, text=True)
        if not any(re.search(r"\bready\b", line) for line in dev.stdout):
            raise CannotRun("dev made no network")
        dev.terminate()
        dev.communicate()
        (self.dir / "archive").mkdir(0o700, exist_ok=True)
        (self.dir / "archive").rename(self.home / "store")
        self.set_store(away=False)
        self.first_manifest = (self.dir / "network.toml").read_text()
        folders = [self.dir / f"replicas/{shard}-{index}" for shard in range(2) for index in range(7)]
        self.replicas = [Node(self.home / it.name, binary, ["replica", it], it / "data", "127.0.0.2", first + at) for at, it in enumerate(folders)]
        self.shards, self.ports = [self.replicas[:7], self.replicas[7:]], iter(range(first + 1000, first + 1100))
        self.gateways = [self.new_gateway(cooperative, binary) for cooperative in PAYERS for _ in range(2)]
        for nodes in (self.replicas, self.gateways):
            for step in (Node.start, Node.await_ready):
                list(map(step, nodes))

    def set_store(self, away: bool) -> None:
        (self.dir / "link").symlink_to(self.home / ("nowhere/store" if away else "store"))
        (self.dir / "link").rename(self.dir / "archive")

    def new_machine(self, cooperative: int) -> Path:
        """It has one key, and the manifest as it was at the network's beginning."""
        folder = Path(tempfile.mkdtemp(prefix="machine-", dir=self.home))
        (folder / "cooperatives").mkdir()
        (folder / "network.toml").write_text(self.first_manifest)
        shutil.copy(self.dir / f"cooperatives/{cooperative}.key", folder / "cooperatives")
        return folder

    def new_gateway(self, cooperative: int, binary: str) -> Node:
        folder, port = self.new_machine(cooperative), next(self.ports)
        own = folder / f"gateways/{cooperative}"
        own.mkdir(0o700, parents=True)
        for kind in ("spend", "read"):
            (own / f"{kind}.token").touch(0o600)
            (own / f"{kind}.token").write_text(token(cooperative, kind) + "\n")
        words = ["gateway", "--dir", folder, "--as", cooperative, "--listen", f"127.0.0.1:{port}"]
        node = Node(self.home / f"gateway-{port}", binary, words, own / "data", "127.0.0.1", port)
        node.cooperative = cooperative
        return node

    def command(self, words: str, patience: float = 0) -> dict:
        """An operator's command, which is repeated for so long if it fails."""
        deadline = time.monotonic() + patience
        while (ran := subprocess.run([NEW, *words.split(), "--dir", self.dir, "--json"], capture_output=True, text=True)).returncode:
            say(words, ran.returncode, (ran.stdout + ran.stderr)[:400])
            if time.monotonic() > deadline:
                raise CannotRun(words)
            time.sleep(2)
        return json.loads(ran.stdout)

    def statements(self) -> list[dict]:
        """Every entry, as new gateways prove it. The entries must lead to the certified balances."""
        entries = []
        for cooperative in COOPERATIVES:
            reader, path = self.new_gateway(cooperative, NEW), "/v1/statement?limit=1000"
            reader.start()
            reader.await_ready()
            get = lambda path: http_call(reader.host, reader.port, path, headers={"Authorization": f"Bearer {token(cooperative)}"})
            for _ in range(2000):
                status, text = get(path)
                if status == 200:
                    page = json.loads(text)
                    entries += [it | {"network": self.number} for it in page["data"]]
                    if not (path := page["has_more"] and page["next_page"]):
                        break
            else:
                raise CannotRun(f"no statement: {text}")
            reader.kill()
        self.command("audit --timeout 60", 30)
        return entries

    def stop(self) -> None:
        for node in self.gateways + self.replicas:
            node.kill()


class Nemesis:
    """Two threads harm each shard, so it never has three faulty replicas. A replica counts as faulty until it is ready again.

    Another pauses a whole shard now and then, which costs only time, and leaves transfers in flight or aborts them for a passing cause.
    """

    def __init__(self, network: Network, chance, replicas: bool = True):
        self.over, self.errors = threading.Event(), []
        groups = [network.gateways] * 2 + network.shards * 2 * replicas
        self.threads = [threading.Thread(target=self.work, args=(it, type(chance)(chance.random())), daemon=True) for it in groups]
        self.threads.append(threading.Thread(target=self.cause_outages, args=(network, type(chance)(chance.random())), daemon=True))

    def cause_outages(self, network: Network, chance) -> None:
        while not self.over.wait(chance.uniform(3, 16)):
            processes = [it.process for it in chance.choice(network.shards)]
            dealt["shard outage"] += 1
            for number, seconds in ((signal.SIGSTOP, chance.uniform(2, 14)), (signal.SIGCONT, 0)):
                for process in processes:
                    process.send_signal(number)
                time.sleep(seconds)

    def work(self, nodes: list[Node], chance) -> None:
        while not self.over.wait(chance.uniform(0.2, 4 if nodes[0].cooperative else 2)):
            node = chance.choice(nodes)
            with node.lock:
                node.harm(chance)
                try:
                    node.cooperative or node.await_ready()
                except CannotRun as error:
                    return self.errors.append(error)

    def __enter__(self):
        list(map(threading.Thread.start, self.threads))

    def __exit__(self, *_):
        self.over.set()
        list(map(threading.Thread.join, self.threads))
        if self.errors:
            raise self.errors[0]
