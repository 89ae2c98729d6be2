"""A network in which every replica and gateway is its own process, and all that can be done to
it. Each deed goes in events.jsonl."""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import secrets
import shutil
import signal
import socket
import string
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

from .disk import Disk

ATTACKER = "examples/dishonest"

# Each node runs under its own group id, by which the firewall knows its connections.
FIRST_GROUP = 50_000
FIREWALL = """
table ip cuts {
    set dialled { typeof ct mark . tcp dport; }
    set answered { typeof ct mark . tcp sport; }
    set dialled_data { typeof ct mark . tcp dport; }
    set answered_data { typeof ct mark . tcp sport; }
    chain output {
        type filter hook output priority 0;
        tcp flags & (syn | ack) == syn ct mark set meta skgid map { %s };
    }
    chain input {
        type filter hook input priority 0;
        ct direction original ct mark . tcp dport @dialled drop
        ct direction reply ct mark . tcp sport @answered drop
        ct direction original ip length > 80 ct mark . tcp dport @dialled_data drop
        ct direction reply ip length > 80 ct mark . tcp sport @answered_data drop
    }
}"""

# Packets between sites are marked, for the wire's queue. So many in a thousand are lost.
DISTANCE = """
table ip distance {
    set dialled { typeof ct mark . tcp dport; elements = { %(far)s }; }
    set answered { typeof ct mark . tcp sport; elements = { %(far)s }; }
    chain input {
        type filter hook input priority -10;
        ct direction original ct mark . tcp dport @dialled meta mark set 1
        ct direction reply ct mark . tcp sport @answered meta mark set 1
        meta mark 1 numgen random mod 1000 < %(loss)d drop
    }
}"""


def timing(round_trip_ms):
    """What `deploy assemble --round-trip-ms` writes for sites that are so far apart."""
    interval_ms = 2 * round_trip_ms + 20
    return f"""[timing]
block_interval_ms = {interval_ms}
heartbeat_ms = {max(200, interval_ms)}
leader_timeout_ms = {max(200, interval_ms) + 50 + round_trip_ms}
clock_tolerance_ms = 2500
round_trip_ms = {round_trip_ms}
voting = "broadcast"
in_step = true
send_ahead_ms = 5
read_ahead_ms = 3

"""


class CannotRun(Exception):
    """The check could not be made, which says nothing of the product."""


def fetch(url, token=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            urllib.request.Request(url, headers=headers), timeout=2
        ) as answer:
            return answer.read().decode() or "ok"
    except (OSError, http.client.HTTPException):
        return None


class Node:
    def __init__(self, name, port, monitor, folder, data, words):
        self.name, self.port, self.monitor = name, port, f"http://{monitor}:{port}"
        self.folder, self.data, self.words = folder, data, words
        self.lies = None  # the flags of `tallyport-lab liar`
        self.process, self.ready, self.lock = None, threading.Event(), threading.RLock()
        self.claim = threading.Lock()  # held by the part of the nemesis that is at work on it
        self.old_disk, self.clock, self.image = (
            folder.with_name(f"{name}.{what}") for what in ("old", "clock", "image")
        )
        self.cores = self.disk = None
        # A gateway of several cooperatives has a name, a token and data for each.
        self.names, self.tokens, self.other_data = [name], [None], []

    def answers(self, path):
        return all(fetch(self.monitor + path, token) for token in self.tokens)


class Cluster:
    def __init__(self, binaries, release, work, record, scenario, port, cores):
        self.binaries, self.new_binaries = release if scenario.upgraded else binaries, binaries
        self.work, self.record = work, record
        self.scenario, self.cores, self.first_port = scenario, cores, port
        self.net, self.interrupted = work / "net", threading.Event()
        self.events = (record / "events.jsonl").open("w", buffering=1)
        self.lock, self.cuts, self.helpers, self.families = threading.RLock(), {}, [], []
        self.bucket = self.wire = self.attacker = None
        self.shards, self.gateways, self.nodes, self.tokens = [], [], [], []
        (record / "logs").mkdir()

    @property
    def replicas(self):
        return [replica for shard in self.shards for replica in shard]

    def note(self, event, node=None, **details):
        with self.lock:
            for about in [{"node": name} for name in node.names] if node else [{}]:
                line = {"at": time.monotonic(), "event": event} | about | details
                self.events.write(json.dumps(line) + "\n")

    def pinned(self, *words, cores=None):
        return ["taskset", "-c", ",".join(map(str, cores or self.cores)), *map(str, words)]

    # Setting up

    def create(self, four_sites):
        scenario = self.scenario
        self.generate()
        # Unless the scenario has a round trip, the distance is only declared. That is enough to
        # change how votes travel.
        if four_sites or scenario.round_trip_ms:
            manifest, sites = (self.net / "network.toml").read_text(), itertools.cycle("abcd")
            manifest = re.sub(r"(?m)^site = .*", lambda _: f'site = "{next(sites)}"', manifest)
            (self.net / "network.toml").write_text(
                re.sub(r"\[timing\][^\[]*", timing(scenario.round_trip_ms or 20), manifest)
            )
        # The first backup makes this folder, and the network may have been stopped before that.
        (self.net / "archive").mkdir(mode=0o700, exist_ok=True)
        (self.net / "archive").rename(self.work / "store")
        (self.net / "archive").symlink_to(self.work / "store")
        shutil.copy(self.net / "network.toml", self.record)
        ports = [
            int(port)
            for port in re.findall(r'address = ".*:(\d+)"', (self.net / "network.toml").read_text())
        ]
        for shard in range(scenario.shards):
            folders = [self.net / f"replicas/{shard}-{index}" for index in range(7)]
            self.shards.append(
                [
                    Node(
                        folder.name,
                        ports.pop(0),
                        "127.0.0.2",
                        folder,
                        folder / "data",
                        ["replica", folder],
                    )
                    for folder in folders
                ]
            )
        settings = tomllib.loads((self.replicas[0].folder / "replica.toml").read_text())
        self.usual_limits = settings["limits"]
        self.configure(scenario.limits)
        if scenario.hanging_store:
            self.use_a_bucket_that_hangs()
        self.tokens = [
            {kind: f"tp_{kind}_{secrets.token_hex(20)}" for kind in ("spend", "read")}
            for _ in range(scenario.cooperatives)
        ]
        for first in range(0, scenario.cooperatives, scenario.tenants):
            for side in "ab":
                self.add_gateway(range(first, first + scenario.tenants), side)
        for side in string.ascii_letters[2 : 2 + scenario.crowd]:
            self.add_gateway([0], side)
        self.nodes = self.replicas + self.gateways
        for node in self.nodes if "disks" in scenario.needs else ():
            node.disk = Disk(node.folder, node.image)
        if "firewall" in scenario.needs:
            self.nft(
                FIREWALL
                % ", ".join(f"{self.group(node)} : {self.group(node)}" for node in self.nodes)
            )

        if scenario.round_trip_ms:
            self.spread_over_sites()

    def configure(self, settings, replicas=None):
        """Changes the replica.toml of these replicas, or of all."""
        for replica in replicas or self.replicas:
            text = (replica.folder / "replica.toml").read_text()
            for name, value in settings.items():
                line = f"{name} = {json.dumps(value, default=str)}"
                text, found = re.subn(rf"(?m)^{name} = .*", lambda _, line=line: line, text)
                if not found:
                    raise CannotRun(f"a replica.toml has no `{name}`")
            (replica.folder / "replica.toml").write_text(text)

    def use_a_bucket_that_hangs(self):
        """Its server takes connections, and never answers."""
        self.bucket = socket.create_server(("127.0.0.1", self.first_port + 90), backlog=4096)
        description = self.work / "bucket.toml"
        description.touch(0o600)
        description.write_text(
            f'url = "s3://bucket"\nendpoint = "http://127.0.0.1:{self.first_port + 90}"\n'
            "allow_http = true\nskip_signature = true\n"
        )
        self.configure({"archive": description})
        self.note("store", away=True)

    def spread_over_sites(self):
        """Nodes take the four sites in turn, as the manifest's replicas do."""
        far = ", ".join(
            f"{self.group(dialler)} . {replica.port}"
            for one, dialler in enumerate(self.nodes)
            for other, replica in enumerate(self.replicas)
            if one % 4 != other % 4
        )
        wire = self.spawn("wire", self.scenario.round_trip_ms / 2, stdout=subprocess.PIPE)
        rule = "iptables -A INPUT -m mark --mark 1 -j NFQUEUE --queue-num 1"
        if not wire.stdout.readline() or subprocess.run(rule.split()).returncode:
            raise CannotRun("this kernel cannot queue packets")
        self.nft(DISTANCE % {"far": far, "loss": self.scenario.lost_in_1000})

        def listen():
            for line in wire.stdout:
                packets, late_ms = map(int, line.split())
                self.note("wire", packets=packets, late_ms=late_ms)

        self.wire = wire
        threading.Thread(target=listen, daemon=True).start()

    def spawn(self, module, *words, **options):
        """Starts a part of the check as a process of its own."""
        command = [sys.executable, "-m", f"outside.{module}", *map(str, words)]
        process = subprocess.Popen(
            command, cwd=Path(__file__).parents[1], process_group=0, **options
        )
        self.helpers.append(process)
        return process

    def prepare_attacker(self):
        """The dishonest cooperative is none of the callers'. It has only its own key."""
        attack, cooperative = self.scenario.attack
        folder = self.work / "attacker"
        (folder / "cooperatives").mkdir(parents=True)
        for file in ("network.toml", f"cooperatives/{cooperative}.key"):
            shutil.copy(self.net / file, folder / file)
        self.attacker = subprocess.Popen(
            self.pinned(self.binaries / ATTACKER, attack, folder, cooperative),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.helpers.append(self.attacker)
        if self.attacker.stdout.readline() != "ready\n":
            raise CannotRun("the dishonest cooperative did not start")

    def generate(self):
        """`dev` makes the network and is stopped, so that every process can be started from
        here. Only the lab can set rules."""
        scenario = self.scenario
        size = [
            "--shards",
            scenario.shards,
            "--cooperatives",
            scenario.cooperatives + scenario.bystanders,
            *self.opening(),
        ]
        if scenario.rules:
            rules = [
                word
                for name, value in scenario.rules.items()
                for word in ("--set", f"{name}={value}")
            ]
            made = subprocess.run(
                self.pinned(
                    self.binaries / "tallyport-lab",
                    "run",
                    "--out",
                    self.work / "lab",
                    "--idle",
                    "--seconds",
                    1,
                    "--keep",
                    *size,
                    *rules,
                ),
                capture_output=True,
                text=True,
                timeout=120,
            )
            if made.returncode:
                raise CannotRun(f"the lab made no network: {made.stderr[-300:]}")
            (self.work / "lab/network").rename(self.net)
            return
        dev = subprocess.Popen(
            self.pinned(
                self.binaries / "tallyport",
                "dev",
                "--no-gateways",
                "--dir",
                self.net,
                "--port",
                self.first_port,
                *size,
                *["--in-format", 2] * scenario.switched,
                *["--currency", scenario.currency] * bool(scenario.currency),
            ),
            stdout=subprocess.PIPE,
            text=True,
        )
        ready = any(re.search(r"\bready\b", line) for line in dev.stdout)
        dev.terminate()
        dev.communicate()
        if not ready:
            raise CannotRun("`tallyport dev` never said that it was ready")

    def opening(self):
        """The flags for the opening balances. Those of the ballast are random, so that a snapshot
        of shard 0 cannot be compressed to under four bytes an account."""
        scenario, file = self.scenario, self.work / "opening.csv"
        if not scenario.ballast:
            members, balance = scenario.members, scenario.opening
            return "--accounts-per-cooperative", members, "--opening-balance", balance
        everyone = range(scenario.cooperatives + scenario.bystanders)
        holders = [it for it in everyone[scenario.cooperatives :] if it % scenario.shards == 0]
        with file.open("w") as rows:
            rows.write("account,balance\n")
            for number, member in itertools.product(everyone, range(scenario.members)):
                rows.write(f"{number}:{member},{scenario.opening}\n")
            members = range(scenario.members, scenario.ballast // len(holders))
            for number, member in itertools.product(holders, members):
                rows.write(f"{number}:{member},{random.getrandbits(32)}\n")
        return "--opening-csv", file

    def add_gateway(self, cooperatives, side):
        names = [f"g{cooperative}{side}" for cooperative in cooperatives]
        folder = self.new_machine(*cooperatives).rename(self.work / names[0])
        port = self.first_port + 100 + len(self.gateways)
        for cooperative in cooperatives:
            own = folder / f"gateways/{cooperative}"
            own.mkdir(0o700, parents=True)
            for kind, token in self.tokens[cooperative].items():
                (own / f"{kind}.token").touch(0o600)
                (own / f"{kind}.token").write_text(token + "\n")
        words = ["gateway", "--dir", folder, "--as", ",".join(map(str, cooperatives))]
        words += ["--listen", f"127.0.0.1:{port}", *self.scenario.gateway_flags]
        first, *others = (folder / f"gateways/{cooperative}/data" for cooperative in cooperatives)
        node = Node(names[0], port, "127.0.0.1", folder, first, words)
        if others:
            node.names, node.other_data = names, others
            node.tokens = [self.tokens[cooperative]["read"] for cooperative in cooperatives]
        self.gateways.append(node)

    def gateways_of(self, cooperative: int) -> list[Node]:
        names = {f"g{cooperative}a", f"g{cooperative}b"}
        return [node for node in self.gateways if names & set(node.names)]

    def group(self, node):
        return FIRST_GROUP + self.nodes.index(node)

    # Processes and disks

    def start(self, node, disk="kept"):
        """Starts a node that is down. With an `empty` or `old` disk, it is killed first if need
        be."""
        with node.lock:
            if disk != "kept":
                self.kill(node)
                for data in (node.data, *node.other_data):
                    shutil.rmtree(data, ignore_errors=True)
                if disk == "old":
                    subprocess.run(["cp", "-a", node.old_disk, node.data], check=True)
                    # It stands for an image of the disk, which no mark tells from the original.
                    (node.data / "original").unlink(missing_ok=True)
            if node.process:
                return
            words = [self.binaries / "tallyport", *node.words]
            if node.lies:
                words = [self.binaries / "tallyport-lab", "liar", node.folder, *node.lies]
            self.note("start", node, disk=disk, liar=node.lies)
            with (self.record / f"logs/{node.name}.log").open("a") as log:
                node.process = subprocess.Popen(
                    self.pinned(*words, cores=node.cores),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=self.environment(node),
                    process_group=0,
                    group=self.group(node) if "firewall" in self.scenario.needs else None,
                )
            threading.Thread(target=self.watch, args=(node, node.process), daemon=True).start()

    def watch(self, node, process):
        for path, event in (("/healthz", "listening"), ("/readyz", "ready")):
            while process.poll() is None and not node.answers(path):
                time.sleep(0.1)
            height = event == "ready" and re.search(
                r"(?m)^tallyport_replica_height\S* (\d+)", fetch(node.monitor + "/metrics") or ""
            )
            with node.lock:
                if node.process is process and process.poll() is None:
                    self.note(event, node, height=int(height[1]) if height else None)
                    if event == "ready":
                        node.ready.set()
        process.wait()
        with node.lock:
            if node.process is process:
                node.process = None
                self.note("died", node, code=process.returncode, log=self.last_words(node))

    def last_words(self, node):
        return (
            (self.record / f"logs/{node.name}.log")
            .read_text(errors="replace")
            .strip()
            .rpartition("\n")[2][:400]
        )

    def kill(self, *nodes, power_cut=False, reboot=False):
        """A reboot or a power cut loses a replica's marker, as removing its `pid` file does."""
        processes = []
        for node in sorted(nodes, key=self.nodes.index):
            node.lock.acquire()
        for node in nodes:
            if node.process and node.process.poll() is not None:
                self.note("died", node, code=node.process.returncode, log=self.last_words(node))
            self.signal(node, signal.SIGKILL, "kill")
            processes += [node.process] if node.process else []
            node.process = None
            node.ready.clear()
        for process in processes:
            process.wait()
        for node in nodes if reboot or power_cut else ():
            if node in self.replicas:
                (node.folder / "pid").unlink(missing_ok=True)
        for step in (Disk.cut_power, Disk.restore_power) if power_cut else ():
            for node in nodes:
                step(node.disk)
        for node in nodes:
            node.lock.release()

    def signal(self, node, number, event):
        with node.lock:
            if node.process:
                if event != "resume":
                    self.note(event, node)
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(node.process.pid, number)
                if event == "resume":
                    self.note(event, node)

    def pause(self, node):
        self.signal(node, signal.SIGSTOP, "pause")

    def resume(self, node):
        self.signal(node, signal.SIGCONT, "resume")

    def copy_disk(self, node):
        """Keeps an image of its disk, taken while it is paused, for a later start with an `old`
        one."""
        with node.lock:
            self.pause(node)
            while node.process and any(
                stat.read_text().rpartition(")")[2].split()[0] not in "TZ"
                for stat in Path(f"/proc/{node.process.pid}/task").glob("*/stat")
            ):
                time.sleep(0.005)
            shutil.rmtree(node.old_disk, ignore_errors=True)
            subprocess.run(["cp", "-a", node.data, node.old_disk], check=True)
            self.resume(node)

    def trouble_disk(self, node, trouble):
        """`trouble` is `full`, `hung` or None."""
        with node.lock:
            if trouble:
                self.note("disk", node, trouble=trouble)
            node.disk.hang(trouble == "hung")
            if trouble == "full":
                node.disk.fill()
            if not trouble:
                node.disk.make_room()
                self.note("disk", node, trouble=None)

    def not_ready(self, patience):
        """The correct nodes that do not pass /readyz in time. One that was already ending for a
        full disk when its room came back is started once more, as its supervisor would do."""
        restarted = set()
        deadline, waiting = (
            time.monotonic() + patience,
            [node for node in self.nodes if not node.lies],
        )
        while (
            waiting := [
                node for node in waiting if not (node.ready.is_set() and node.answers("/readyz"))
            ]
        ) and time.monotonic() < deadline:
            for node in waiting:
                has_ended = not node.process and node.name not in restarted
                if has_ended and self.last_words(node).endswith("the disk is full"):
                    restarted.add(node.name)
                    self.start(node)
            time.sleep(0.2)
        return [node.name for node in waiting]

    def stop(self):
        for node in self.nodes:
            if node.disk:
                node.disk.hang(False)
        self.kill(*self.nodes)
        for process in self.helpers:
            process.kill()
            process.wait()
        for node in self.nodes:
            if node.disk:
                node.disk.unmount()

    # The surroundings

    def cut(self, owner, links):
        """Replaces this owner's cuts. A link that is cut one way still passes bare TCP
        acknowledgements, so the other way goes on."""
        with self.lock:
            before = set().union(*self.cuts.values())
            self.cuts[owner] = set(links)
            after = set().union(*self.cuts.values())
            self.note("cuts", links=[(a.name, b.name) for a, b in before | after])
            script = [
                f"flush set ip cuts {name}"
                for name in ("dialled", "answered", "dialled_data", "answered_data")
            ]
            for sender, receiver in after:
                kind = "" if (receiver, sender) in after else "_data"
                script += [
                    f"add element ip cuts dialled{kind} "
                    f"{{ {self.group(sender)} . {receiver.port} }}",
                    f"add element ip cuts answered{kind} "
                    f"{{ {self.group(receiver)} . {sender.port} }}",
                ]
            self.nft("\n".join(script))
            self.note("cuts", links=[(a.name, b.name) for a, b in after])

    def nft(self, script):
        done = subprocess.run(
            ["nft", "-f", "-"], input=script + "\n", capture_output=True, text=True
        )
        if done.returncode:
            raise CannotRun(f"nft refused: {done.stderr[:300]}")

    def environment(self, node):
        if "faketime" not in self.scenario.needs:
            return None
        if not node.clock.exists():
            node.clock.write_text("+0\n")
        return os.environ | {
            "LD_PRELOAD": faketime_library(),
            "FAKETIME_TIMESTAMP_FILE": str(node.clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def set_clocks(self, nodes, seconds):
        """The library reads its file about once a second, so a clock counts as right only 2 s
        after it is put right."""
        for node in nodes:
            if seconds:
                self.note("clock", node, seconds=seconds)
            node.clock.with_suffix(".new").write_text(f"{seconds:+}\n")
            node.clock.with_suffix(".new").rename(node.clock)
        if not seconds:
            time.sleep(2.1)
            for node in nodes:
                self.note("clock", node, seconds=0)

    def set_store(self, away):
        """While the store is away its name leads nowhere, so every read and write fails."""
        self.note("store", away=True)
        link = self.net / "archive.new"
        link.symlink_to(link.with_suffix("") if away else self.work / "store")
        link.rename(self.net / "archive")
        self.note("store", away=away)

    def pin(self, nodes, cores):
        for node in nodes:
            with node.lock:
                node.cores = cores
                if node.process:
                    subprocess.run(
                        ["taskset", "-apc", ",".join(map(str, cores)), str(node.process.pid)],
                        capture_output=True,
                    )
        self.note("pin", nodes=len(nodes), cores=len(cores))

    # The operator's own checks

    def new_machine(self, *cooperatives):
        """A folder with only the manifest and these cooperatives' keys."""
        folder = Path(tempfile.mkdtemp(prefix="machine-", dir=self.work))
        (folder / "cooperatives").mkdir()
        for file in ("network.toml", *(f"cooperatives/{number}.key" for number in cooperatives)):
            shutil.copy(self.net / file, folder / file)
        return folder

    def command(self, *words, folder=None):
        folder = folder or self.net
        try:
            done = subprocess.run(
                self.pinned(self.binaries / "tallyport", *words, "--dir", folder, "--json"),
                capture_output=True,
                text=True,
                timeout=120,
            )
        except subprocess.TimeoutExpired:
            return {"code": 3, "output": "it did not end in 120 s"}
        return {"code": done.returncode, "output": (done.stdout + done.stderr)[:3000]}

    def audit(self, final=False):
        """Replicas forget who equivocated when they restart, so this is asked throughout a run."""
        self.note("audit", final=final, **self.command("audit", "--timeout", 15 if final else 5))
        self.command("status", "--timeout", 3, "--proofs", self.record / "proofs")
        self.note(
            "caught", nodes=[proof.stem for proof in self.record.glob("proofs/*.equivocation")]
        )

    def verify_archive(self):
        deadline = time.monotonic() + 45
        # By default it leaves out a shard whose seats have all gone to other folders.
        shards = [f"--shard={shard}" for shard in range(len(self.shards))]
        while (result := self.command("archive", "verify", "--live", *shards))[
            "code"
        ] and time.monotonic() < deadline:
            time.sleep(2)
        self.note("archive", final=True, **result)


def faketime_library():
    return next(map(str, Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), None)
