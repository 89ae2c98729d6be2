"""A real network in one folder: every replica and gateway is a process of its own, with faults to do to it.

Run it in a network namespace of its own, as root: it uses fixed ports on the loopback, and nft.
"""

import json, os, re, shutil, signal, subprocess, sys, threading, time, urllib.request
from pathlib import Path

BIN = Path(os.environ["TALLYPORT_BIN"]).resolve()
T, LAB = str(BIN / "tallyport"), str(BIN / "tallyport-lab")


OLD = os.environ.get("OLD_BIN") and os.environ["OLD_BIN"] + "/tallyport"


def cannot(why):
    print("COULD NOT TRY:", why, flush=True)
    sys.exit(2)


class Node:
    def __init__(self, name, folder, host, port, gid, shard=None, coop=None):
        self.name, self.folder, self.host, self.port, self.gid = name, Path(folder), host, port, gid
        self.shard, self.coop, self.program = shard, coop, OLD or T
        self.proc, self.lies, self.bad, self.busy, self.starts = None, None, {"down"}, False, 0


class Cluster:
    def __init__(self, work, shards=4, coops=6, accounts=200, opening=1_000_000, twins=(1, 2), small=False, rtt=20):
        self.w, self.shards, self.coops = Path(work).resolve(), shards, coops
        self.lock, self.gids, self.cuts = threading.RLock(), iter(range(20000, 30000)), {}
        (self.w / "record").mkdir(exist_ok=True)
        (self.w / "logs").mkdir(exist_ok=True)
        self.events = open(self.w / "record/events.jsonl", "a", buffering=1)
        (self.w / "machines.csv").write_text("host,site\n" + "".join(f"127.0.1.{n},site{n}\n" for n in range(1, 8)))
        self.must(
            "deploy",
            "plan",
            "--machines",
            "machines.csv",
            "--shards",
            shards,
            "--cooperatives",
            coops,
            "--accounts-per-cooperative",
            accounts,
            "--opening-balance",
            opening,
            "--council",
            4,
            "--currency",
            "EUR",
            *["--retention-days", 37] * ("prunes" in os.environ.get("FAULTS", "")),
        )
        self.must("deploy", "keygen", "--dir", "net", "--cooperative", f"0-{coops - 1}", "--auditor")
        parties = ["net"] + [f"m{n}" for n in range(1, 8)] + [f"k{n}" for n in range(4)]
        for n in range(1, 8):
            self.must("deploy", "keygen", "--dir", f"m{n}", "--host", f"127.0.1.{n}")
        for n in range(4):
            self.must("deploy", "keygen", "--dir", f"k{n}", "--council-member", n)
        self.must("deploy", "assemble", "--round-trip-ms", rtt, *[f"{p}/part.toml" for p in parties])
        for p in parties:
            self.must("deploy", "join", "--dir", p, "--network", "network.toml")
        for n in range(1, 8):
            (self.w / f"store/{n}").mkdir(parents=True)
            self.must("deploy", "archive", "--dir", f"m{n}", self.w / f"store/{n}")
        addresses = re.findall(r'"(127\.0\.1\.\d+):(\d+)"', (self.w / "network.toml").read_text())
        self.replicas, self.gateways, self.small = [], [], small
        for folder in sorted(self.w.glob("m?/replicas/*"), key=lambda f: f.name):
            s, i = map(int, folder.name.split("-"))
            host, port = addresses[s * 7 + i]
            assert host.endswith("." + folder.parent.parent.name[1:]), "the manifest's order is not as expected"
            self.add_replica(folder.name, folder, host, int(port), s)
        for c in range(coops):
            for x in "ab" if c in twins else "a":
                self.add_gateway(c, x)

    def add_replica(self, name, folder, host, port, shard):
        text = f'monitor = "{host.replace("127.0.1.", "127.0.2.")}:{port}"\n' + (folder / "replica.toml").read_text()
        if self.small:  # Documented settings, so that a short run meets snapshots and the archive.
            text = re.sub(r"(snapshot_interval_bytes|history_bytes) = \d+", r"\1 = " + os.environ.get("SMALL", "4194304"), text)
        (folder / "replica.toml").write_text(text)
        self.replicas.append(node := Node(name, folder, host, port, next(self.gids), shard=shard))
        return node

    def add_gateway(self, coop, letter):
        folder = self.w / f"g{coop}{letter}"
        shutil.copytree(self.w / "net", folder, ignore=shutil.ignore_patterns("client"))
        node = Node(folder.name, folder, "127.0.0.1", 8400 + len(self.gateways), next(self.gids), coop=coop)
        self.gateways.append(node)
        return node

    def note(self, what, **more):
        with self.lock:
            self.events.write(json.dumps({"t": time.time(), "what": what, **more}) + "\n")

    def cli(self, *args, limit=90):
        try:
            done = subprocess.run(
                [OLD if OLD and (args[0] == "deploy" or time.time_ns() // 1000 % 3 == 0) else T, *map(str, args)],
                cwd=self.w,
                capture_output=True,
                text=True,
                timeout=limit,
            )
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, done.stdout + done.stderr

    def must(self, *args):
        code, out = self.cli(*args)
        if code:
            cannot(f"{args}: {out}")
        return out

    def mark(self, node, add=None, remove=None):
        """A node is correct and connected while `bad` is empty."""
        with self.lock:
            node.bad = (node.bad | {add}) - {remove, None}
            self.note("node", node=node.name, shard=node.shard, bad=sorted(node.bad))

    def log(self, node):
        return self.w / "logs" / f"{node.name}.log"

    def start(self, node):
        if node.proc:
            return
        if node.coop is not None:
            words = [node.program, "gateway", "--dir", node.folder, "--as", node.coop, "--listen", f"{node.host}:{node.port}"]
        elif node.lies:
            words = [LAB, "liar", node.folder, *node.lies]
        else:
            words = [node.program, "replica", node.folder]
        with open(self.log(node), "ab") as out:
            at = out.tell()
            node.proc = proc = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.DEVNULL, stdout=out, stderr=out, group=node.gid, cwd=self.w, env=self.environment(node)
            )
        self.mark(node, *(("liar", None) if node.lies else (None, "liar")))
        threading.Thread(target=self.watch, args=(node, proc, at), daemon=True).start()

    has_clocks = False

    def environment(self, node):
        if not self.has_clocks:
            return None
        file = self.w / f"clock-{node.name}"
        if not file.exists():
            file.write_text("+0\n")
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None) or cannot("libfaketime is missing")
        return {**os.environ, "LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_CACHE_DURATION": "1", "DONT_FAKE_MONOTONIC": "1"}

    def set_clock(self, node, seconds):
        (new := self.w / f"clock-{node.name}.new").write_text(f"{seconds:+d}\n")
        new.rename(self.w / f"clock-{node.name}")

    def watch(self, node, proc, at):
        listens = votes = False
        port = "%02X%02X%02X%02X:%04X 00000000:0000 0A" % (*map(int, reversed(node.host.split("."))), node.port)
        while proc.poll() is None and not (listens and (votes or "disk" not in node.bad)):
            time.sleep(0.15)
            with open(self.log(node), "rb") as f:
                f.seek(at)
                votes = b'"voting"' in f.read()
            found = not listens and port in Path("/proc/net/tcp").read_text()
            with self.lock:
                if node.proc is not proc:
                    return
                if found:
                    listens = True
                    self.mark(node, remove="down")
                if votes and "disk" in node.bad:
                    self.mark(node, remove="disk")
        code = proc.wait()
        with self.lock:
            if node.proc is not proc:
                return
            node.proc = None
            self.mark(node, "down")
            if "retired" in node.bad:
                return
            self.note("died", node=node.name, code=code, liar=bool(node.lies), log=self.log(node).read_bytes()[-600:].decode(errors="replace"))
        time.sleep(1)
        with self.lock:
            if not self.closed:
                self.start(node)  # As a supervisor would.

    closed = False

    def reboot(self, node):
        """A kill that also takes the marker."""
        markers = []
        try:
            markers = [p for p in map(os.path.realpath, Path(f"/proc/{node.proc.pid}/fd").iterdir()) if p.startswith("/dev/shm/")]
        except (OSError, AttributeError):
            pass
        self.kill(node)
        for marker in markers:
            Path(marker).unlink(missing_ok=True)

    def stop(self, node):
        """An orderly stop, which must take no longer than its last backup."""
        with self.lock:
            proc, node.proc, was_up = node.proc, None, not node.bad
            self.mark(node, "down")
        if proc:
            proc.terminate()
            try:
                proc.wait(15)
            except subprocess.TimeoutExpired:
                proc.kill()
            if proc.wait() not in (0, -signal.SIGTERM) and was_up:
                self.note("remark", why="an orderly stop failed", node=node.name, code=proc.returncode, log=self.log(node).read_text()[-400:])

    def kill(self, node):
        with self.lock:
            proc, node.proc = node.proc, None
            self.mark(node, "down", "paused")
        if proc:
            proc.kill()
            proc.wait()

    def pause(self, node):
        self.mark(node, "paused")
        if node.proc:
            node.proc.send_signal(signal.SIGSTOP)

    def resume(self, node):
        if node.proc:
            node.proc.send_signal(signal.SIGCONT)
        self.mark(node, remove="paused")

    def data(self, node):
        return node.folder / ("data" if node.coop is None else f"gateways/{node.coop}/data")

    def wipe(self, node):
        shutil.rmtree(self.data(node), ignore_errors=True)
        self.note("wiped", node=node.name)
        if node.coop is None:
            self.mark(node, "disk")

    def image(self, node):
        """Keeps an image of a stopped node's disk."""
        copy = self.w / "images" / node.name
        copy.parent.mkdir(exist_ok=True)
        if not copy.exists():
            subprocess.run(["cp", "-a", node.folder if node.coop is None else self.data(node), copy])

    def roll_back(self, node):
        """Puts the image back. Files that mark the folder as the original stay, as they do in a disk's image."""
        copy = self.w / "images" / node.name
        if node.coop is None:
            copy = copy / "data"
        if not copy.exists():
            return
        self.data(node).mkdir(exist_ok=True)
        for f in self.data(node).iterdir():
            if f.name != "original":
                shutil.rmtree(f) if f.is_dir() else f.unlink()
        for f in copy.iterdir():
            if f.name != "original":
                subprocess.run(["cp", "-a", f, self.data(node)])
        self.note("rolled_back", node=node.name)
        if node.coop is None:
            self.mark(node, "disk")

    def firewall(self):
        """A connection is marked with its dialler's group. Packets are dropped as they arrive."""
        rules = "\n".join(r for rs in self.cuts.values() for r in rs)
        groups = ", ".join(f"{g} : {g}" for g in range(20000, 20200))
        text = (
            "add table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain o { type filter hook output priority 0;\n"
            f"tcp flags & (syn|ack) == syn ct mark set meta skgid map {{ {groups} }}\n}}\n"
            f"chain i {{ type filter hook input priority 0;\n{rules}\n}}\n}}\n"
        )
        done = subprocess.run(["nft", "-f", "-"], input=text, text=True, capture_output=True)
        if done.returncode:
            cannot("nft: " + done.stderr)

    def cut(self, node, others=None, percent=100):
        """Cuts a node off from all, or from some. A gateway's callers still reach it."""
        to = lambda n: f"meta l4proto tcp ct original ip daddr {n.host} ct original proto-dst {n.port}"
        if others is None:
            rules = [f"ct mark {node.gid} drop"] + [f"{to(node)} drop"] * (node.coop is None)
        else:
            rules = [f"ct mark {a.gid} {to(b)} drop" for o in others for a, b in ((node, o), (o, node))]
        if percent < 100:
            rules = [rule.replace(" drop", f" numgen random mod 100 < {percent} drop") for rule in rules]
        with self.lock:
            self.mark(node, "cut")
            self.cuts[node.name] = rules
            self.firewall()

    def heal(self, node):
        with self.lock:
            if self.cuts.pop(node.name, None):
                self.firewall()
                self.mark(node, remove="cut")

    def ready(self, gateway, seconds=40):
        for _ in range(seconds * 5):
            try:
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{gateway.port}/readyz", timeout=2)
                return True
            except OSError:
                time.sleep(0.2)
        return False

    def describe(self, g):
        token = lambda kind: (g.folder / f"gateways/{g.coop}/{kind}.token").read_text().split()[0]
        return {"name": g.name, "coop": g.coop, "url": f"http://127.0.0.1:{g.port}", "spend": token("spend"), "read": token("read")}

    def up(self, nft=True):
        if nft:
            self.firewall()
        for node in self.replicas + self.gateways:
            self.start(node)
        for g in self.gateways:
            if not self.ready(g):
                cannot(f"{g.name} did not start: {self.log(g).read_text()[-300:]}")

    def close(self):
        with self.lock:
            self.closed = True
        for node in self.replicas + self.gateways:
            self.kill(node)

    council = threading.RLock()
    on_submit = staticmethod(lambda words: None)

    def amend(self, *words):
        return self.amend_together([words])

    def amend_together(self, changes):
        with self.council:
            return self.amend_alone(changes)

    def amend_alone(self, changes):
        """The council proposes, signs and submits one amendment."""
        file = f"proposal-{time.time_ns()}.toml"
        for words in changes:
            code, out = self.cli("amend", "--dir", "net", *words, "--propose", file)
            if code:
                break
        for member in ("k0", "k1", "k2") if not code else ():
            code, out = self.cli("amend", "--dir", member, "sign", file)
            if code:
                break
        code or self.on_submit(words)
        for _ in range(0 if code else 6):
            code, out = self.cli("amend", "--dir", "net", "submit", file)
            if "in force already" in out:
                code = 0  # A repeat after exit code 3 exits 2.
            if code != 3:
                break
        self.note("amend", took=time.time() - int(file[9:-5]) / 1e9, words=list(map(str, words[:2])), code=code, out=out[-400:])
        return code == 0 or "Amended  The network is in epoch" in out  # A lost shard never shows it.

    def replace(self, *olds):
        """The council gives seats, of different shards, to new keys on a new machine. One amendment seats them all."""
        n, seats = 10 + len(self.replicas), [old.folder.name for old in olds]
        machine, host = self.w / f"n{n}", f"127.0.1.{n}"
        shutil.rmtree(machine, ignore_errors=True)
        machine.mkdir()
        shutil.copy(self.w / "net/network.toml", machine)
        for seat in seats:
            self.must("amend", "--dir", machine, "new-replica", seat)
        key = lambda seat: (machine / "replicas" / seat / "key.pub").read_text().strip()
        if not self.amend_together([("nominate", it, "--key", key(it), "--address", f"{host}:740{it[0]}", "--site", f"site{n}") for it in seats]):
            return
        shutil.copy(self.w / "net/network.toml", machine)
        news = []
        for old, seat in zip(olds, seats):
            with self.lock:
                news.append(new := self.add_replica(f"{seat}+{n}", machine / "replicas" / seat, host, 7400 + old.shard, old.shard))
                new.busy, new.bad = True, {"down", "nominee", "disk"}
            self.start(new)
            self.mark(old, "retired")  # Counted as a fault from here on.
        is_seated = self.amend_together([("seat", seat, "--timeout", 40) for seat in seats])
        for old, new in zip(olds, news):
            if is_seated:
                self.mark(new, remove="nominee")
                new.busy = False
            else:
                self.mark(old, remove="retired")
                self.mark(new, "retired")
                self.kill(new)
