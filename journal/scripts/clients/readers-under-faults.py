"""Load on a gateway of several and on single gateways, with kills, pauses and cuts. Then checks every webhook, feed and figure against the books.
SEED, SECONDS_ and LONGEST (fault) vary it. It needs root and nft, in a network namespace of its own."""

from aging import *
import random, csv, io, hmac, base64
from aiohttp import web

R = random.Random(setting("SEED", 1))
SECONDS = setting("SECONDS_", 120)
N = 30
OPEN = 1000000
COOPS = [1, 2, 3]
stats, faults = collections.Counter(), collections.defaultdict(list)


def bad(kind, *more):
    faults[kind].append((round(time.time() % 10000, 2), *more))


ms = lambda: int(time.time() * 1000)
nft = lambda text: subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Node:
    count = 0

    def __init__(s, name, args, port):
        Node.count += 1
        s.name, s.args, s.port, s.gid, s.busy = name, args, port, 21000 + Node.count, False
        nft(f"add rule ip t o tcp flags & (syn|ack) == syn meta skgid {s.gid} ct mark set {s.gid}\n")
        s.start()

    def start(s):
        s.p = subprocess.Popen(s.args, stdout=open(s.name + ".log", "a"), stderr=subprocess.STDOUT, group=s.gid)
        CHILDREN.append(s.p)


def main():
    end(network("--accounts-per-cooperative", str(N), "--currency", "EUR"))
    for path in glob.glob("net/replicas/*/replica.toml"):
        text = re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 1048576", open(path).read())
        open(path, "w").write(text)
    ports = re.findall(r'address = "127.0.0.1:(\d+)"', open("net/network.toml").read())
    nft(
        "table ip t {\nset cut { type mark . inet_service; }\nchain o { type filter hook output priority 0; }\nchain i { type filter hook input priority 0; ct mark . tcp dport @cut drop; ct mark . tcp sport @cut drop; }\n}\n"
    )
    reps = [Node(f"r{s}-{n}", [T, "replica", f"net/replicas/{s}-{n}"], int(ports[s * 7 + n])) for s in range(2) for n in range(7)]
    gws = []
    for i, coops in enumerate([[1, 2, 3], [1, 2, 3], [2]]):
        d = f"g{i}"
        os.makedirs(d + "/cooperatives", 0o700)
        shutil.copy("net/network.toml", d)
        for c in coops:
            shutil.copy(f"net/cooperatives/{c}.key", d + "/cooperatives")
            os.makedirs(f"{d}/gateways/{c}", 0o700)
            for t in "spend", "read":
                open(f"{d}/gateways/{c}/{t}.token", "w").write(f"{t}{c}" * 10 + "\n")
            print(cli("webhook", "set", f"http://127.0.0.1:{PORT + 90}/{i}/{c}", "--as", c, "--batch", R.choice([50, 1000]), folder=d)[0], end=" ")
        g = Node(
            d,
            [
                T,
                "gateway",
                "--dir",
                d,
                "--as",
                ",".join(map(str, coops)),
                "--listen",
                f"127.0.0.1:{PORT + 50 + i}",
                "--cached-entries",
                str([20000000, 500, 3000][i]),
            ],
            PORT + 50 + i,
        )
        g.wipes = 0
        g.coops, g.i, g.shown = coops, i, collections.defaultdict(list)
        gws.append(g)
    asyncio.run(go(reps, gws))


async def go(reps, gws):
    hooks, feeds, reads, outcomes, samples = collections.defaultdict(list), [], [], {}, {}
    state = {"load": True, "faults": True}

    async def receive(q):
        body = await q.read()
        x = R.random() if state["faults"] else 1
        if x < 0.04:
            return web.Response(status=R.choice([413, 302, 307, 308, 410, 500, 429]), headers={"Location": "/moved/0"})
        if q.match_info["g"] == "moved":
            bad("followed a redirect")
        m = json.loads(body)
        if x < 0.042:
            await asyncio.sleep(16)
        hooks[q.match_info["g"], int(q.match_info["c"]), m["type"]].extend(m["data"])
        if x < 0.1:
            await asyncio.sleep(R.random())
        return web.Response(status=204)

    app = web.Application(client_max_size=1 << 24)
    app.router.add_post("/{g}/{c}", receive)
    runner = web.AppRunner(app, logger=__import__("logging").Logger("x", 100))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", PORT + 90).start()
    S = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
    auth = lambda c, t: {"Authorization": "Bearer " + f"{t}{c}" * 10}
    pick = lambda c: R.choice([g for g in gws if c in g.coops])

    async def call(g, c, path, body=None, key=None, timeout=6, seen=None):
        h = (
            auth(c, "spend" if key else R.choice(["read", "read", "spend"]))
            | ({"Idempotency-Key": key} if key else {})
            | ({"Tallyport-Seen": str(seen)} if seen else {})
        )
        try:
            async with S.request(
                "POST" if key else "GET", f"http://127.0.0.1:{g.port}{path}", json=body, headers=h, timeout=aiohttp.ClientTimeout(timeout)
            ) as a:
                text = await a.text()
                route = re.sub(r"\d+:\d+|(\d\.)?[0-9a-f-]{36}|\?.*", "", path)
                stats[route, a.status] += 1
                out = json.loads(text) if "json" in a.content_type else text
                if a.status == 500:
                    bad("500", path, text)
                return a.status, out
        except (aiohttp.ClientError, asyncio.TimeoutError, OSError):
            return 0, None

    async def settle(c, path, body):
        key = new_key()
        while True:
            g = pick(c)
            s, a = await call(g, c, path + R.choice(["", "", "?wait=0", "?wait=1"]), body, key, 3)
            if s in (200, 402):
                r = a if s == 200 else a["request"]
                name = f"{c}.{r['id']}"
                outcomes[name] = (r, key, path, body)
                if s == 200 and r.get("purpose") not in ("reserve", "reject"):
                    for leg in r["debits"] + r["credits"]:
                        g.shown[int(leg["account"][0])].append((name, leg["account"]))
                return s, r, g
            if s not in (0, 202, 429, 503):
                bad("refused", path, body, a)
                return s, None, g
            await asyncio.sleep(0.05)

    acct = lambda c: f"{c}:{R.randrange(N) if R.random() < 0.7 else 0}"
    unasked, isos = {}, {}

    async def iso(c, a, b):
        id = f"T{R.getrandbits(60)}"
        while True:  # Each resend has a new time.
            try:
                async with S.post(
                    f"http://127.0.0.1:{pick(c).port}/v1/iso20022?wait={R.choice([0, 2])}",
                    data=message(id, a, b, "0.03"),
                    headers=auth(c, "spend"),
                    timeout=aiohttp.ClientTimeout(4),
                ) as r:
                    said = statuses(await r.text())
                    stats["iso", *said[:1], r.status] += 1
                    if said and said[0] != "PDNG":
                        isos[id] = said
                        return
            except (aiohttp.ClientError, asyncio.TimeoutError, OSError):
                pass
            await asyncio.sleep(0.1)

    async def joint(c, d, a, b, n):
        key, body = (
            new_key(),
            {"debits": [{"account": a, "amount": n}, {"account": b, "amount": 1}], "credits": [{"account": acct(6 - c - d), "amount": n + 1}]},
        )
        while True:
            g = pick(c)
            s, r = await call(g, c, "/v1/transfers?wait=1", body, key, 4)
            if s == 202 and "proposal" in r:
                s, sig = await call(pick(d), d, "/v1/signatures", r["proposal"], key, 3)
                s, r = await call(g, c, f"/v1/transfers/{key}/signatures?wait=1", sig, key, 4) if s == 200 else (0, None)
            if s in (200, 402):
                outcomes[f"{c}.{key}"] = (r.get("request", r), key, "/v1/transfers", body)
                return
            await asyncio.sleep(0.1)

    async def payer():
        while state["load"]:
            c, d = R.choice(COOPS), R.choice(COOPS)
            a, b, n, x = acct(c), acct(d), R.randint(2, 99), R.random()
            if a == b:
                continue
            y = R.random()
            if y < 0.06:
                await iso(c, a, b)
            elif y < 0.12 and c != d:
                await joint(c, d, a, b, n)
            elif y < 0.2:  # A 202 must reach an outcome without a repeat.
                g, key, body = pick(c), new_key(), legs(a, b, n)
                wipes = g.wipes
                unasked[f"{c}.{key}"] = (g, wipes, key, body, (await call(g, c, "/v1/transfers?wait=0", body, key))[0])
            elif x < 0.2:
                s, r, g = await settle(c, "/v1/reservations", legs(a, b, n, expires_in_s=R.choice([1, 2, 20])))
                if s == 200:
                    name = f"{c}.{r['id']}"
                    if x < 0.15:
                        verb = R.choice(["accept", "reject"])
                        s, r, g = await settle(d, f"/v1/reservations/{name}/{verb}", {"amount": n // 2} if verb == "accept" else None)
                        if s == 200 and c in g.coops:
                            s, st = await call(g, c, f"/v1/reservations/{name}")
                            if s == 404 or s == 200 and st["status"] != verb + "ed":
                                bad("stale reservation", name, st)
            elif x < 0.35:
                to = list({acct(R.choice(COOPS)) for _ in range(12)} - {a})
                await settle(
                    c,
                    "/v1/transfers",
                    {"debits": [{"account": a, "amount": n * len(to)}], "credits": [{"account": t, "amount": n} for t in to], "full_vote": R.random() < 0.3},
                )
            else:
                s, r, g = await settle(c, "/v1/transfers", legs(a, b, n, reference=R.choice(["", "x\u2028y", 'é,"q"', " lead"])))
                if s == 200 and x < 0.5 and d in g.coops:
                    s2, bal = await call(g, d, f"/v1/accounts/{b}")
                    if s2 == 200:
                        reads.append(("balance", g.name, d, b, None, None, bal, [(f"{c}.{r['id']}", b)]))
                if s == 200 and x > 0.9:
                    await settle(d, "/v1/returns", {"transfer": f"{c}.{r['id']}", "account": b, "reason": "AC04"})
            await asyncio.sleep(0.05)

    async def follow(c, only):
        got = []
        feeds.append((c, only and only.name, got))
        while True:
            g = only or pick(c)
            try:
                async with S.get(
                    f"http://127.0.0.1:{g.port}/v1/feed?names=true",
                    headers=auth(c, "read") | {"Last-Event-ID": str(got[-1]["cursor"] if got else 0)},
                    timeout=aiohttp.ClientTimeout(None if only else R.uniform(1, 9)),
                ) as a:
                    stats["feed", a.status] += 1
                    if a.status not in (200, 429, 503):
                        bad("feed refused", await a.text())
                    async for line in a.content:
                        if line.startswith(b"data:") and line.endswith(b"\n"):
                            got.append(json.loads(line[5:]))
                    if a.status == 200:
                        bad("feed ended", g.name)
            except (aiohttp.ClientError, asyncio.TimeoutError, OSError):
                pass
            await asyncio.sleep(0.3)

    notes = {}

    async def notices(c):
        got = notes[c] = []
        while True:
            s, a = await call(pick(c), c, f"/v1/notices?after={len(got)}&wait=2")
            if s == 200:
                got += a["data"]
            elif s not in (0, 429, 503):
                bad("notices refused", a)
            await asyncio.sleep(0.1)

    t0 = ms()

    async def reader():
        while state["load"]:
            c = R.choice(COOPS)
            g = pick(c)
            a = acct(c)
            hi = R.choice([ms() + R.randint(-300, 300), ms() - R.randint(0, 8000), R.randint(t0, ms()), ms() + 10**6])
            lo = min(hi, ms()) - R.randint(1, 4000)
            kind = R.choice(["positions", "accounts", "dated", "statement", "statementb", "csv", "csvb", "xml"])
            shown = g.shown[c][-20:]
            who = R.choice([a, None]) if kind[:3] in ("sta", "csv") else a
            pre = f"/v1/accounts/{who}" if who else "/v1"
            q = f"from_ms={lo}&before_ms={hi}" + "&balances=true" * kind.endswith("b")
            path = {
                "pos": f"/v1/positions?{q}",
                "acc": f"/v1/accounts?before_ms={hi}",
                "dat": f"{pre}/balance?before_ms={hi}",
                "sta": f"{pre}/statement?limit=200&names=true&{q}",
                "csv": f"{pre}/statement.csv?{q}",
                "xml": f"{pre}/statement.xml?{q}",
            }[kind[:3]]
            s, out = await call(g, c, path, timeout=12)
            if kind[:3] == "sta":
                pages = [out]
                while s == 200 and out["has_more"]:
                    s, out = await call(g, c, path + f"&after={out['next']}")
                    pages.append(out)
                if s == 200:
                    out = pages
            if s == 200:
                reads.append((kind, g.name, c, who, lo, hi, out, shown))
            elif s not in (0, 503, 429):
                bad("read refused", path, out)
            await asyncio.sleep(0.1)

    async def fault(nodes):
        while state["faults"]:
            await asyncio.sleep(R.uniform(0.5, 4))
            n = R.choice(nodes)
            kind = R.choice(["kill", "pause", "cut", "site", "wipe"] if nodes is gws else ["kill", "pause", "cut", "shard"])
            t = R.choice([0.5, 2, 5, setting("LONGEST", 12)])
            group = [n] + (R.sample(reps[:7], 2) + R.sample(reps[7:], 2) if kind == "site" else [])
            if kind == "shard":
                group, kind, t = R.sample(R.choice([reps[:7], reps[7:]]), R.choice([3, 7])), R.choice(["kill", "pause"]), min(t, setting("LONGEST", 5))
            if any(x.busy for x in group):
                continue
            for x in group:
                x.busy = True
                if x.p.poll() is not None:
                    bad("died", x.name, open(x.name + ".log").read()[-400:])
                    x.start()
            stats["fault", kind] += 1
            print(round(time.time() % 10000, 2), kind, t, [x.name for x in group], file=open("faults.log", "a"))
            if kind in ("kill", "wipe"):
                for x in group:
                    x.p.kill()
                await asyncio.sleep(t / 2)
                for x in group:
                    x.p.wait()
                if kind == "wipe":
                    n.wipes += 1
                    shutil.rmtree(f"{n.name}/gateways/{R.choice(n.coops)}/data", ignore_errors=True)
                for x in group:
                    x.start()
            elif kind == "pause":
                for x in group:
                    x.p.send_signal(signal.SIGSTOP)
                await asyncio.sleep(t)
                for x in group:
                    x.p.send_signal(signal.SIGCONT)
            else:
                pairs = ", ".join(f"{x.gid} . {y.port}" for x in reps + gws for y in reps if (x in group) != (y in group))
                nft(f"add element ip t cut {{ {pairs} }}\n")
                await asyncio.sleep(t)
                nft(f"add element ip t cut {{ {pairs} }}\ndelete element ip t cut {{ {pairs} }}\n")
            for x in group:
                x.busy = False

    await asyncio.sleep(4)
    back = [asyncio.create_task(t) for t in [follow(c, g) for g in gws for c in g.coops] + [follow(c, None) for c in COOPS] + [notices(c) for c in COOPS]]
    work = asyncio.gather(*[payer() for _ in range(40)], *[reader() for _ in range(14)])
    chaos = asyncio.gather(*[] if CONTROL else [fault(gws), fault(reps)])
    await asyncio.sleep(SECONDS)
    state["faults"] = False
    await chaos
    healed = time.time()
    state["load"] = False
    await asyncio.wait_for(work, 120)
    print("all settled", round(time.time() - healed, 1), "s after the last fault")
    await asyncio.sleep(25)
    for name, (g, wipes, key, body, was) in unasked.items():
        s, r = await call(g, int(name[0]), f"/v1/transfers/{name}", timeout=20)
        if s == 200 and r["status"] != "pending":
            outcomes[name] = (r, key, "/v1/transfers", body)
        elif s != 404 or was == 202 and g.wipes == wipes and "never decided" not in r["detail"]:
            bad("a 202 has no outcome", name, r)
    books = {}
    for c in COOPS:
        books[c] = []
        while True:
            s, a = await call(gws[0], c, f"/v1/statement?limit=1000&names=true&after={len(books[c])}", timeout=40)
            s == 200 or wrong(f"no books: {a}")
            books[c] += a["data"]
            if not a["has_more"]:
                break
    by = collections.defaultdict(list)
    delta = lambda e: e["amount"] * (1 if e["side"] == "credit" else -1)
    for c in COOPS:
        bal = collections.defaultdict(lambda: OPEN)
        for i, e in enumerate(books[c]):
            bal[e["account"]] += delta(e)
            by[e["name"]].append(e)
            if e["cursor"] != i + 1 or e["balance"] != bal[e["account"]]:
                bad("books", e)
            if i and e["time_ms"] < books[c][i - 1]["time_ms"]:
                bad("date stepped back", e)
    for name, (r, key, path, body) in outcomes.items():
        want = (
            sorted([(l["account"], -l["amount"]) for l in r["debits"]] + [(l["account"], l["amount"]) for l in r["credits"]])
            if r["status"] == "committed" and r.get("purpose") not in ("reserve", "reject")
            else []
        )
        stats["outcome", r.get("reason", "ok")] += 1
        if want != sorted((e["account"], delta(e)) for e in by.get(name, [])):
            bad("outcome", r, by.get(name))
    paid = collections.Counter(by[name][0]["end_to_end"] for name in by.keys() - outcomes.keys())
    for id in paid.keys() | isos.keys():
        if paid[id] != (isos.get(id, [0])[0] == "ACSC"):
            bad("iso or unasked", id, paid[id], isos.get(id))
    for name in R.sample(list(outcomes), min(300, len(outcomes))):
        r, key, path, body = outcomes[name]
        s, a = await call(pick(int(name[0])), int(name[0]), path, body, key, 20)
        if s not in (200, 402) or (a.get("request") or a)["status"] != r["status"]:
            bad("repeat", r, a)
    for c, name, got in feeds:
        if got != books[c]:
            bad("feed", c, name, len(got), len(books[c]))
    ids = {}
    for g in gws:
        for c in g.coops:
            for kind, truth in ("entry.batch", books[c]), ("notice.batch", notes[c]):
                top = 0
                for ev in hooks[str(g.i), c, kind]:
                    n = ev["data"]["cursor"]
                    if n > top + 1 or ev["data"] != truth[n - 1] or ids.setdefault((c, kind, n), ev["id"]) != ev["id"]:
                        bad("webhook", g.name, c, top, ev)
                    top = max(top, n)
                if top != len(truth):
                    bad("webhook behind", g.name, c, kind, top, len(truth), await call(g, c, "/v1/webhook"))
    for c in COOPS:
        life = collections.defaultdict(list)
        for n in notes[c]:
            life[n["name"], n["role"]].append(n["kind"])
        for k, v in life.items():
            if len(v) != 2 or v[0] != "reserved" or ids.setdefault(k[0], v[1]) != v[1]:
                bad("notices", k, v)
    import bisect

    times = {c: [e["time_ms"] for e in books[c]] for c in COOPS}
    per = collections.defaultdict(list)
    for c in COOPS:
        for e in books[c]:
            per[e["account"]].append(e)

    def at(a, cur, field="cursor"):
        i = bisect.bisect_right(per[a], cur, key=lambda e: e[field])
        return per[a][i - 1]["balance"] if i else OPEN

    money = lambda c, a, cur: at(a, cur) if a else sum(at(f"{c}:{m}", cur) for m in range(N))
    for kind, g, c, a, lo, hi, out, shown in reads:
        stats["checked", kind] += 1
        no = lambda *why: bad("read " + kind, g, c, a, lo, hi, *why)
        must = [e for name, acc in shown for e in by[name] if e["account"] == acc]
        if kind == "balance":
            if out["balance"] != at(a, out["height"], "height") or out["height"] < must[0]["height"]:
                no(out, must)
            continue
        first, last = bisect.bisect_left(times[c], lo), bisect.bisect_left(times[c], hi)
        floor = min(last, max([e["cursor"] for e in must], default=0))
        if kind in ("positions", "accounts", "dated"):
            cur = out["cursor"]
            if not floor <= cur <= last or out["is_final"] and cur != last:
                no("cursor", floor, last, cur, out["is_final"])
            if kind == "dated" and out["balance"] != at(a, cur):
                no(out)
            if kind == "accounts" and (
                out["total"] != money(c, None, cur) or len(out["data"]) != N or any(x["balance"] != at(x["account"], cur) for x in out["data"])
            ):
                no("list")
            if kind == "positions":
                es, want = books[c][first:cur], collections.defaultdict(lambda: [0, 0])
                for e in es:
                    if e["submitter"] != c:
                        want[e["submitter"]][e["side"] == "credit"] += e["amount"]
                for name in {e["name"] for e in es if e["submitter"] == c}:
                    for e in by[name]:
                        if int(e["account"][0]) != c:
                            want[int(e["account"][0])][e["side"] == "debit"] += e["amount"]
                if (
                    out["after"] != min(first, cur)
                    or dict(want) != {p["cooperative"]: [p["paid"], p["received"]] for p in out["data"]}
                    or not out["credits"] - out["debits"] == out["net"] == sum(map(delta, es))
                ):
                    no(out, dict(want), first)
            continue
        opening = closing = final = None
        if kind[:3] == "sta":
            got, opening, closing, final = (
                [e["cursor"] for p in out for e in p["data"]],
                out[0].get("opening_balance"),
                out[-1].get("closing_balance"),
                out[-1].get("is_final"),
            )
        elif kind == "xml":
            got, final = list(map(int, re.findall(r"<NtryRef>(\d+)", out))), "CLBD" in out
            opening, closing = [int(x.replace(".", "")) for x in re.findall(r"(?s)<Bal>.*?<Amt[^>]*>([\d.]+)", out)]
        else:
            rows = list(csv.DictReader(io.StringIO(out.lstrip("\ufeff"), newline="")))
            got = [int(r["cursor"]) for r in rows if r["side"] in ("debit", "credit")]
            if kind == "csvb":
                opening, closing, final = int(rows[0]["balance"]), int(rows[-1]["balance"]), rows[-1]["side"] == "closing"
        want = [e["cursor"] for e in books[c][first:last] if a in (None, e["account"])]
        if got != want[: len(got)] or len(got) < len(want) and (final or want[len(got)] <= floor):
            no("entries", got[-3:], want[-3:], final, floor)
        if opening is not None and (opening != money(c, a, first) and (got or final) or closing != opening + sum(delta(books[c][n - 1]) for n in got)):
            no("balances", opening, closing, final)
    print({c: len(b) for c, b in books.items()}, sorted(stats.items(), key=str))
    for log in glob.glob("*.log"):
        if "panick" in open(log).read():
            bad("panic", log)
    for k, v in faults.items():
        print("FAULT", k, len(v), str(v[:3])[:1500])
    for t in back:
        t.cancel()
    await S.close()
    await runner.cleanup()
    (wrong if faults else right)(f"{len(outcomes)} requests, {len(reads)} reads, faults: {list(faults)}")


run(main)
