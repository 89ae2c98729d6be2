"""The faults of a run. Each kind is a thread. At most two replicas of a shard lie or have a lost or old disk."""

import cluster, struct
import json, os, random, shutil, signal, subprocess, threading, time

LIES = """equivocate invalid-block wrong-roots split-by-tags withhold-block dawdle empty-blocks censor-cooperative censor-stream
junk-previews time-forward time-leap time-back plan-alone two-plans stray-plan stray-header far-plans vote-for-all selective-votes
swallow-slices forge-slices forge-acknowledgements false-tags selective-tags spoil-excerpts swallow-requests spoil-requests
withhold-proofs spoil-proofs swallow-receipts false-receipts false-too-old stale-balances false-balances hide-entries
forge-entries stall-feeds false-snapshot endless-snapshot inflated-view nothing-new reversed-history altered-history garbage
hide-amendments forge-amendments revive""".split()
STRATEGIES = "dawdle swallow keep-back filibuster stall trickle push-time hold-time starve choke mislead eclipse ration race straggle smear hold-out".split()
KINDS = ["replicas", "gateways", "outages", "liars", "seats"]  # run.sh lists the others.


class Faults:
    def __init__(self, cluster, seed, kinds):
        self.c, self.seed, self.kinds, self.over, self.threads = cluster, seed, kinds, threading.Event(), []
        r, cluster.has_clocks = random.Random(f"{seed}/liars"), "clocks" in kinds or "steps" in kinds
        for s in range(cluster.shards):
            if "colluders" in kinds:
                two, plan = r.sample(self.of(s), 2), ",".join(r.sample(STRATEGIES, 4))
                for n, other in zip(two, two[::-1]):
                    n.lies = ["--strategies", plan, "--accomplices", other.name[-1], "--seed", seed]
            elif "liars" in kinds:
                for n in r.sample(self.of(s), r.choice([1, 1, 2])):
                    n.lies = ["--lies", ",".join(r.sample(LIES, r.choice([4, 12, 30]))), "--seed", seed]
        for n in cluster.replicas:
            if n.lies:
                cluster.note("fault", kind="liar", node=n.name, lies=n.lies)

    def of(self, shard):
        return [n for n in self.c.replicas if n.shard == shard and not n.bad & {"retired", "nominee"}]

    def nap(self, seconds):
        return not self.over.wait(seconds)

    def begin(self):
        for kind in self.kinds:
            for arg in {"replicas": list(range(self.c.shards)) * 2, "sick": list(range(self.c.shards)) * 2, "gateways": [0, 1], "clocks": [0, 1, 2]}.get(
                kind, [0] * hasattr(self, kind)
            ):
                r = random.Random(f"{self.seed}/{kind}/{len(self.threads)}")
                self.threads.append(t := threading.Thread(target=getattr(self, kind), args=(r, arg), daemon=True))
                t.start()

    def end(self):
        self.over.set()
        for t in self.threads:
            t.join(150)

    def take(self, r, shard):
        """A correct replica, if its shard can spare one."""
        with self.c.lock:
            good = [n for n in self.of(shard) if not n.bad and not n.busy]
            if len(good) > 5:
                node = r.choice(good)
                node.busy = True
                return node

    def hurt(self, r, nodes, kind, seconds, label=""):
        c = self.c
        c.note("fault", kind=label + kind, nodes=[n.name for n in nodes], seconds=seconds)
        for n in nodes:
            if kind == "pause":
                c.pause(n)
            elif kind == "cut":
                c.cut(n)
            elif kind == "half-cut":
                c.cut(n, r.sample(c.replicas + c.gateways, len(c.replicas) // 2))
            elif kind == "island":
                c.cut(n, [o for o in c.replicas if o.shard != n.shard])
            else:
                r.choice([c.kill, c.reboot, c.stop])(n)
        for n in nodes if len(nodes) == 1 else []:
            if kind == "old":
                c.roll_back(n)
            if kind in ("kill", "old"):
                c.image(n)
            if kind == "empty":
                c.wipe(n)
            if kind == "tail":
                self.spoil_tail(r, n)
            if kind == "rot":
                files = [
                    f
                    for f in c.data(n).rglob("*")
                    if f.is_file() and f.stat().st_size and f.name != "original" and "requests" not in str(f.relative_to(c.data(n)))
                ]
                if not files:
                    continue
                f, how = r.choices(files, [f.stat().st_size ** 0.3 for f in files])[0], r.choice(["flip", "flip", "zero", "cut", "delete"])
                data = bytearray(f.read_bytes())
                at = r.randrange(len(data.rstrip(b"\0")) or 1)
                if how == "flip":
                    data[at] ^= 1 << r.randrange(8)
                if how == "zero":
                    at &= ~4095
                    data[at : at + 4096] = bytes(len(data[at : at + 4096]))
                f.unlink() if how == "delete" else f.write_bytes(data[:at] if how == "cut" else data)
                c.note("rot", node=n.name, file=str(f.relative_to(c.data(n))), how=how, at=at)
                if n.coop is None:
                    c.mark(n, "disk")
        self.nap(seconds)
        for n in r.sample(nodes, len(nodes)):
            c.resume(n) if kind == "pause" else c.heal(n) if kind in ("cut", "half-cut", "island") else c.start(n)
            n.busy = False

    def replicas(self, r, shard):
        while self.nap(r.uniform(0.5, 5)):
            if node := self.take(r, shard):
                old = (self.c.w / "images" / node.name).exists()
                self.hurt(
                    r,
                    [node],
                    r.choice(
                        ["kill", "kill", "pause", "cut", "half-cut", "empty"]
                        + ["tail"] * 20 * ("tail" in self.kinds)
                        + ["rot"] * 20 * ("rot" in self.kinds)
                        + ["old"] * 4 * old
                    ),
                    r.choice([0.1, 1, 3, 8, 15]),
                )

    def sick(self, r, shard):
        """A replica that is slow, and not gone: lost packets, little CPU, or slow syncs. It counts as a fault."""
        while self.nap(r.uniform(0.5, 5)):
            if not (node := self.take(r, shard)):
                continue
            kind, seconds, proc = r.choice(["lossy", "starved", "slow disk"]), r.choice([4, 10, 20]), node.proc
            self.c.note("fault", kind=kind, nodes=[node.name], seconds=seconds)
            self.c.mark(node, "sick")
            if kind == "lossy":
                self.c.cut(node, percent=r.choice([5, 20, 40]))
                self.nap(seconds)
                self.c.heal(node)
            elif kind == "starved":
                for _ in range(seconds * 3):
                    proc.send_signal(signal.SIGSTOP)
                    self.nap(r.uniform(0.1, 0.5))
                    proc.send_signal(signal.SIGCONT)
                    self.nap(0.02)
            else:
                tracer = subprocess.Popen(
                    [
                        "strace",
                        "-fqq",
                        "-o/dev/null",
                        "-etrace=fsync,fdatasync",
                        f"-einject=fsync,fdatasync:delay_enter={r.choice([100, 500, 2000])}ms",
                        f"-p{proc.pid}",
                    ]
                )
                self.nap(seconds)
                tracer.terminate()
                tracer.wait()
            self.c.mark(node, remove="sick")
            node.busy = False

    def clocks(self, r, _):
        """One replica's or gateway's clock is wrong for a while. It counts as a fault."""
        while self.nap(r.uniform(1, 6)):
            with self.c.lock:
                node = r.choice([g for g in self.c.gateways if not g.busy]) if r.random() < 0.4 else self.take(r, r.randrange(self.c.shards))
                if not node:
                    continue
                node.busy, by = True, r.choice([-1, 1]) * r.choice([3, 20, 70, 3600, 86400 * 400])
            self.c.note("fault", kind="clock", nodes=[node.name], by=by)
            self.c.mark(node, "clock")
            self.c.set_clock(node, by)
            self.nap(r.choice([3, 8, 15]))
            self.c.set_clock(node, 0)
            time.sleep(2)
            self.c.mark(node, remove="clock")
            node.busy = False

    def rotation(self, r, _):
        """All seats of the hot account's shard are replaced, over 10 s apart, as the runbook asks."""
        for node in self.of(2 % self.c.shards):
            if not self.nap(11.5):
                return
            while node.busy:
                time.sleep(0.2)
            node.busy = True
            self.c.note("fault", kind="seat", nodes=[node.name])
            self.c.replace(node)

    def gateways(self, r, _):
        while self.nap(r.uniform(2, 7)):
            with self.c.lock:
                free = [g for g in self.c.gateways if not g.busy]
                g = r.choice(free + [g for g in free if g.coop in (1, 2)])
                g.busy = True
            old = (self.c.w / "images" / g.name).exists()
            self.hurt(
                r,
                [g],
                r.choice(["kill", "kill", "pause", "cut", "empty"] + ["rot"] * 20 * ("rot" in self.kinds) + ["old"] * 2 * old),
                r.choice([0.1, 1, 4, 12]),
                "gateway ",
            )

    def outages(self, r, _):
        while self.nap(r.uniform(14, 25)):
            with self.c.lock:
                nodes = [n for n in self.of(r.randrange(self.c.shards)) if not n.busy]
                kind = r.choice(["kill", "kill", "pause", "cut", "island"])
                if kind != "island" and r.random() < 0.3:
                    nodes = r.sample(nodes, min(3, len(nodes)))
                for n in nodes:
                    n.busy = True
            self.hurt(r, nodes, kind, r.choice([1, 4, 12, 20, 35]), "shard ")

    def long(self, r, _):
        """One outage that is longer than a key's life."""
        if self.nap(r.uniform(25, 35)):
            with self.c.lock:
                nodes = [n for n in self.of(r.choice([1, 2]) % self.c.shards) if not n.busy]
                for n in nodes:
                    n.busy = True
            self.hurt(r, nodes, r.choice(["kill", "pause", "cut", "island"]), r.uniform(72, 85), "long shard ")

    def blackout(self, r, _):
        while self.nap(r.uniform(25, 45)):
            with self.c.lock:
                nodes = [n for s in range(self.c.shards) for n in self.of(s) if not n.busy] + [g for g in self.c.gateways if not g.busy and r.random() < 0.5]
                for n in nodes:
                    n.busy = True
            self.hurt(r, nodes, r.choice(["kill", "kill", "pause", "cut"]), r.choice([1, 6, 20]), "network ")

    def seats(self, r, _):
        while self.nap(r.uniform(11, 16)):
            if node := self.take(r, r.randrange(self.c.shards)):
                self.c.note("fault", kind="seat", nodes=[node.name])
                self.c.replace(node)
                node.busy = False
            if "council" in self.kinds and self.nap(1):
                coop = r.choice([0, 2, 3])
                self.c.note("fault", kind="suspension", nodes=[coop])
                if self.c.amend("suspend", coop):
                    self.nap(2)
                    self.c.amend("reinstate", coop)

    def machines(self, r, _):
        """A whole machine is replaced by one amendment. It is lost before that, or runs on."""
        while self.nap(r.uniform(1, 8)):
            nodes = [node for s in range(self.c.shards) if (node := self.take(r, s))]
            self.c.note("fault", kind="machine", nodes=[n.name for n in nodes])
            if r.random() < 0.5:
                [self.c.kill(n) for n in nodes]
            nodes and self.c.replace(*nodes)
            for n in nodes:
                "retired" in n.bad or self.c.start(n)
                n.busy = False

    def flapping(self, r, _):
        """For some seconds, any of a shard's replicas restart again and again, also while they start."""
        c = self.c
        while self.nap(r.uniform(6, 14)):
            with c.lock:
                nodes = [n for n in self.of(r.randrange(c.shards)) if not n.busy]
                for n in nodes:
                    n.busy = True
            c.note("fault", kind="flapping", nodes=[n.name for n in nodes])
            for _ in range(r.choice([3, 8, 15]) if nodes else 0):
                some = r.sample(nodes, r.randint(1, len(nodes)))
                [r.choice([c.kill, c.kill, c.kill, c.reboot])(n) for n in some]
                [c.start(n) for n in some]
                time.sleep(r.choice([0.02, 0.1, 0.3, 1]))
            for n in nodes:
                n.busy = False

    def keygen(self):
        file = self.c.w / f"key-{time.time_ns()}.key"
        self.c.must("amend", "keygen", file)
        return file, file.with_name(file.name + ".pub").read_text().strip()

    def rekeys(self, r, _):
        """A cooperative's key is replaced, by itself or by the council. Its gateways count as unwell until 2 s after they have the file."""
        c, recovery = self.c, {}
        while self.nap(r.uniform(3, 9)):
            coop = r.choice([0, 1, 1, 2, 2, 3])
            its = [g for g in c.gateways if g.coop == coop]
            c.note("fault", kind="rekey", nodes=[coop])
            for g in its:
                c.mark(g, "key")
            place, known = c.w / f"net/cooperatives/{coop}.key", recovery.get(coop, c.w / f"net/recovery/{coop}.key")
            if known.exists() and r.random() < 0.7:
                for _ in range(8):
                    t = time.time()
                    code, out = c.cli("amend", "--dir", "net", "rekey", coop, "--recovery-key", known)
                    c.note("amend", words=["rekey"], code=code, out=out[-400:], took=time.time() - t)
                    if code != 3:
                        break
            else:
                (key, public), (spare, its_public) = self.keygen(), self.keygen()
                if c.amend("replace-key", coop, "--key", public, "--recovery-key", its_public):
                    key.rename(place)
                    recovery[coop] = spare
            for g in its:
                shutil.copy(place, g.folder / "new")
                (g.folder / "new").rename(g.folder / f"cooperatives/{coop}.key")
            time.sleep(2)
            for g in its:
                c.mark(g, remove="key")

    def amendments(self, r, _):
        c = self.c
        while self.nap(r.choice([0, 0, 1, 4])):
            words = r.choice(
                [
                    lambda: ["admit-cooperative", "--key", self.keygen()[1], "--recovery-key", self.keygen()[1], "--accounts", 100, "--records", 100],
                    lambda: ["timing", "--round-trip-ms", r.choice([n for n in (0, 2, 20, 60, 100, 200) if n >= int(os.environ.get("RTT", 0))])],
                    lambda: [
                        "rules",
                        "--block-weight",
                        r.choice([2000, 5000, 65536]),
                        "--silence-limit-ms",
                        r.choice([2000, 4000, 10000]),
                        "--outage-grace-ms",
                        r.choice([10000, 600000]),
                    ],
                    lambda: ["limits", r.randrange(6), "--issued", r.randrange(1, 100)],
                ]
            )()
            c.note("fault", kind="amendment", nodes=list(map(str, words[:3])))
            c.amend(*words)

    def rolling(self, r, _):
        """Every replica in turn is restarted, as soon as the one before votes."""
        c = self.c
        while True:
            for i in range(7):
                with c.lock:
                    nodes = [n for s in range(c.shards) for n in self.of(s)[i : i + 1] if not n.busy]
                    for n in nodes:
                        n.busy = True
                c.note("fault", kind="rolling", nodes=[n.name for n in nodes])
                for n in nodes:
                    c.kill(n)
                    c.mark(n, "disk")
                    c.start(n)
                    n.busy = False
                while self.nap(0.2) and any("disk" in n.bad for n in nodes):
                    pass
                if self.over.is_set():
                    return

    def three_old(self, r, _):
        """A shard goes down, and three of its replicas return with old disks, beside the four others."""
        c = self.c
        while self.nap(r.uniform(8, 14)):
            with c.lock:
                nodes = self.of(r.randrange(c.shards))
                if any(n.busy or n.bad for n in nodes):
                    continue
                for n in nodes:
                    n.busy = True
            old = r.sample(nodes, 3)
            c.note("fault", kind="three old", nodes=[n.name for n in old])
            for n in old:
                c.kill(n)
                shutil.rmtree(c.w / "images" / n.name, ignore_errors=True)
                c.image(n)
                c.start(n)
                time.sleep(r.choice([0, 1]))
            self.nap(r.choice([0.5, 3, 10]))
            stop = r.choice([c.kill, c.reboot, c.reboot])
            for n in nodes:
                stop(n)
            for n in old:
                c.roll_back(n)
            rest = [n for n in nodes if n not in old]
            for n in old + rest[:2]:
                c.start(n)
            self.nap(r.choice([0, 5]))
            for n in rest[2:]:
                c.start(n)
            for _ in range(100):
                if any(n.bad for n in nodes):
                    time.sleep(0.2)
            if all(n.bad for n in old):  # The runbook's "three disks lost at once".
                c.note("remark", why="three old disks needed the runbook", amnesia=[(c.data(n) / "amnesia").exists() for n in old])
                c.kill(old[0])
                (c.data(old[0]) / "amnesia").unlink(missing_ok=True)
                c.start(old[0])
            for n in nodes:
                n.busy = False

    def resumes(self, r, _):
        """A busy shard loses its disks one after another, and is resumed by the runbook."""
        c = self.c
        while self.nap(r.uniform(15, 25)):
            s = r.choice([1, 2]) % c.shards
            while True:
                with c.lock:
                    nodes = self.of(s)
                    if not any(n.busy for n in nodes):
                        for n in nodes:
                            n.busy = True
                        break
                time.sleep(0.05)
            c.note("fault", kind="resume", nodes=[s])
            order = r.sample(nodes, 7)
            for n in order[:3]:
                c.kill(n)
            time.sleep(10)
            for n in order[3:]:
                c.kill(n)
            rebuild = lambda: c.cli(
                "archive", "rebuild", "--dir", "net", "--shard", s, *[w for n in range(1, 8) for w in ("--archive", c.w / f"store/{n}")], "--out", out, "--json"
            )
            out = f"rebuilt{time.time_ns()}"
            c.amend("halt", s)
            code, text = rebuild()
            c.note("remark", why=f"rebuild exit {code}", out=text[:1500])
            if code:
                print("REBUILD REFUSED", text, flush=True)
                os._exit(2)
            height = json.loads(next(l for l in text.splitlines() if l.startswith("{")))["shards"][0]["height"]
            for n in nodes:
                shutil.rmtree(c.data(n))
                code, text = c.cli("archive", "resume", "--dir", n.folder.parent.parent, f"{out}/{s}.backup", "--accept-loss-after", height)
                if code:
                    print("RESUME REFUSED", text, flush=True)
                    os._exit(2)
                c.mark(n, "disk")
                c.start(n)
            c.amend("resume", f"{out}/{s}.backup", "--key", *[(n.folder / "resume.pub").read_text().strip() for n in nodes])
            [shutil.rmtree(c.w / "images" / n.name, ignore_errors=True) for n in nodes]
            for n in nodes:
                n.busy = False

    def steps(self, r, _):
        """All clocks of a shard step together, sometimes with its gateways', and are put right."""
        c = self.c
        while self.nap(r.uniform(4, 9)):
            s, by = r.randrange(c.shards), r.choice([-1, 1]) * r.choice([4, 20, 70])
            nodes = self.of(s) + [g for g in c.gateways if g.coop % c.shards == s] * (r.random() < 0.6)
            c.note("fault", kind="step", nodes=[n.name for n in nodes], by=by)
            for n in nodes:
                c.mark(n, "clock")
                c.set_clock(n, by)
            self.nap(r.choice([3, 8]))
            for n in nodes:
                c.set_clock(n, 0)
            time.sleep(2)
            for n in nodes:
                c.mark(n, remove="clock")

    def spoil_tail(self, r, n):
        """Damage to the log's last sectors, and sometimes to the seal."""
        sectors = []
        for f in self.c.data(n).glob("log*"):
            data = f.read_bytes()
            sectors += [(struct.unpack_from("<Q", data, at + 4)[0], f, at) for at in range(0, len(data) - 4095, 4096) if any(data[at : at + 4])]
        how, seal = r.choice(["flip", "zero", "zeros"]), r.choice(["kept", "kept", "gone", "junk"])
        for _, f, at in sorted(sectors)[-r.choice([2, 10, 100]) if how == "zeros" else -1 :]:
            with open(f, "r+b") as out:
                out.seek(at + 30 * (how == "flip"))
                out.write(b"\xa5\x5a" if how == "flip" else bytes(4096))
        end = self.c.data(n) / "log.end"
        end.unlink(missing_ok=True) if seal == "gone" else seal == "junk" and end.write_bytes(r.randbytes(r.choice([0, 12, 5000])))
        self.c.note("rot", node=n.name, how=how, seal=seal, sectors=len(sectors))
        self.c.mark(n, "disk")

    def upgrade(self, r, _):
        """With OLD_BIN: one machine at a time goes to the new release, then back, and so on. So does a gateway with each."""
        c = self.c
        for program in [cluster.T, cluster.OLD] * 9:
            for i in range(7):
                if not self.nap(r.uniform(2, 6)):
                    return
                for n in [n for s in range(c.shards) for n in self.of(s)[i : i + 1]] + c.gateways[i : i + 1]:
                    with c.lock:
                        n.program = program
                        if n.busy or n.bad:
                            continue
                        n.busy = True
                    c.note("fault", kind="upgrade" if program == cluster.T else "downgrade", nodes=[n.name])
                    c.kill(n)
                    c.start(n)
                    n.busy = False

    def prunes(self, r, _):
        """Each operator prunes its store, in turn."""
        while True:
            for n in r.sample(range(1, 8), 7):
                if not self.nap(r.uniform(2, 4)):
                    return
                code, out = self.c.cli("archive", "prune", "--dir", f"m{n}", "--yes")
                self.c.note("fault", kind=f"prune: exit {code} {out.split()[0]}", nodes=[n], out=out)

    def edge(self, r, _):
        """Two replicas of each shard are down. Seats change, and some of the others restart just as that is submitted."""
        c, shaking = self.c, []

        def shake(shard):
            time.sleep(r.uniform(0.02, 0.3) + 0.012 * int(os.environ.get("RTT", 0)) * r.random())
            live = [n for n in c.replicas if n.shard == shard and n.proc]
            some = r.sample(live, r.choice([1, 2, 3, len(live)]))
            c.note("fault", kind="restart at a change of seat", nodes=[n.name for n in some])
            [n.proc and n.proc.send_signal(signal.SIGSTOP) for n in some]
            [r.choice([c.kill, c.reboot])(n) for n in some]
            [c.start(n) for n in some]

        def on_submit(words):
            if words[0] == "seat":
                shaking.append(threading.Thread(target=shake, args=(int(words[1][0]),)))
                shaking[-1].start()

        c.on_submit = on_submit
        down = {s: r.sample(self.of(s), 2) for s in range(c.shards)}
        [c.kill(n) for two in down.values() for n in two]
        for turn in range(999):
            if not self.nap(11 / c.shards):
                break
            s = turn % c.shards
            node = r.choice([n for n in self.of(s) if n not in down[s]])
            c.note("fault", kind="seat", nodes=[node.name])
            c.replace(node)
            [t.join() for t in shaking]
        [c.start(n) for two in down.values() for n in two]

    def stores(self, r, _):
        """Some operators' stores fail for a while, or one comes back empty."""
        c = self.c
        while self.nap(r.uniform(2, 6)):
            some = [c.w / f"store/{n}" for n in r.sample(range(1, 8), r.choice([1, 3, 7]))]
            c.note("fault", kind="stores", nodes=[it.name for it in some])
            for it in some:
                subprocess.run(["mount", "-t", "tmpfs", "-o", r.choice(["ro", "size=64k"]), "none", it], check=True)
            self.nap(r.choice([3, 10, 25]))
            for it in some:
                subprocess.run(["umount", "-l", it], check=True)
