"""One client of the load: `load.py FOLDER NUMBER`. It writes every call and answer to FOLDER/record/calls-NUMBER.jsonl.

Number 0 only follows feeds and notices. The others pay and read until `until`, wait for the file `healed`, and then repeat keys.
Number 2 speaks HTTP/2, but for its batches.
"""

import asyncio, base64, json, os, random, sys, time, uuid
from pathlib import Path
import aiohttp
import http2

W, ME = Path(sys.argv[1]), int(sys.argv[2])
P = json.loads((W / "record/plan.json").read_text())
GATEWAYS = json.loads((W / "gateways.json").read_text())
r, out = random.Random(f"{P['seed']}/{ME}"), open(W / f"record/calls-{ME}.jsonl", "w")
SHARDS, COOPS, ACCOUNTS, HOT = P["shards"], P["coops"], P["accounts"], "2:1"
seen, cursors, requests, serial = {}, {}, [], iter(range(10**9))  # `seen` is by shard.
FINAL = (200, 402, 409)
coop_of = lambda account: int(account.split(":")[0])
running = lambda: time.time() < P["until"]
patience = lambda: (W / "calm").stat().st_mtime + 12 if (W / "calm").exists() else float("inf")


def write(**line):
    out.write(json.dumps(line, separators=(",", ":")) + "\n")


def gateways(coop):
    return [g for g in GATEWAYS if g["coop"] == coop]


def any_coop():
    return r.choices(range(COOPS), [2, 10, 4, 1, 1, 0.3, 0.3, 0.3][:COOPS])[0]


def member(coop):
    return f"{coop}:{r.randrange(10, 20) if r.random() < 0.3 else r.randrange(10, ACCOUNTS)}"


def saw(shard, height):
    seen[shard] = max(seen.get(shard, 0), int(height or 0))


def new_key(offset=0):
    ms = int((time.time() + offset) * 1000)
    return str(uuid.UUID(int=ms << 80 | 7 << 76 | r.getrandbits(12) << 64 | 2 << 62 | r.getrandbits(62)))


async def http(g, method, path, body=None, key=None, fresh=True):
    """Returns the call, with status 0 if there was no answer."""
    shard = g["coop"] % SHARDS
    call = {"gw": g["name"], "coop": g["coop"], "path": path, "t0": time.time(), "asked": seen.get(shard, 0) if fresh else 0, "status": 0, "ans": {}}
    headers = {"Authorization": "Bearer " + g["read" if method == "GET" and r.random() < 0.5 else "spend"]}
    if key:
        headers["Idempotency-Key"] = key
    if fresh:
        headers["Tallyport-Seen"] = str(call["asked"])
    else:
        call["asked"] = g.get("shown", 0)  # A gateway owes this much without the header.
    try:
        if ME == 2:
            status, said, raw = await http2.request(g["url"], method, path, headers, body)
            call["version"] = "HTTP/2"
        else:
            async with session.request(method, g["url"] + path, json=body, headers=headers) as answer:
                status, said, raw = answer.status, answer.headers, await answer.read()
        call["status"] = status
        call["ans"] = json.loads(raw) if "json" in said["content-type"] else {"file": base64.b64encode(raw).decode()}
        learn(g, said.get("tallyport-seen"), call["ans"])
    except (aiohttp.ClientError, asyncio.TimeoutError, OSError) as error:
        call["ans"] = {"error": type(error).__name__}
    call["t1"] = time.time()
    return call


def learn(g, header, ans):
    for field in ("title", "next", "type"):
        if "code" in ans:
            ans.pop(field, None)
    own = g["coop"] % SHARDS
    heights = ans.get("request", ans).get("heights") or {}
    g["shown"] = max(g.get("shown", 0), int(header or 0), heights.get(str(own), 0))
    saw(own, header)
    for shard, height in heights.items():
        saw(int(shard), height)


def request(kind, coop, path, body, debits=(), credits=(), key=None, **more):
    """`debits` and `credits` are what its commit must do to the books."""
    q = {
        "n": f"{ME}-{next(serial)}",
        "kind": kind,
        "coop": coop,
        "key": key or new_key(),
        "path": path,
        "body": body,
        "debits": dict(debits),
        "credits": dict(credits),
        **more,
    }
    write(is_="request", **q)
    requests.append(q)
    return q


def answered(q, call):
    ans = call["ans"]
    view = ans.get("request", ans)
    if "debits" in view:  # Shorter, and no less.
        for side in ("debits", "credits"):
            view[side] = {leg["account"]: leg["amount"] for leg in view[side]}
    for field in ("receipt", "location", "created_ms", "expires_ms", "index"):
        view.pop(field, None)
    write(is_="post", n=q["n"], **call)
    if call["status"] in FINAL:
        q["end"] = call["status"]
    return call


async def post(q, g=None, wait=None):
    path = q["path"] + ("" if wait is None else f"?wait={wait}")
    return answered(q, await http(g or r.choice(gateways(q["coop"])), "POST", path, q["body"], q["key"]))


async def settle(q, g=None, until=None):
    """Repeats a key, at any of its gateways, until it has an outcome."""
    while True:
        call, g = await post(q, g), None
        if call["status"] in FINAL + (400, 403, 404) or time.time() > (patience() if until is None else until):
            return call
        await asyncio.sleep(r.uniform(0.3, 1))


async def read(kind, g, path, fresh=True, **more):
    call = await http(g, "GET", path, fresh=fresh)
    write(is_=kind, **call, **more)
    return call


def legs(d):
    return [{"account": a, "amount": n} for a, n in d.items()]


def payment(coop=None, debits=None, credits=None, key=None, **more):
    coop = any_coop() if coop is None else coop
    if not credits:
        count = r.choices([1, 2, 3, 6, 120], [70, 12, 10, 8, 0.15])[0]
        payee = lambda: (
            HOT if r.random() < 0.12 else f"{any_coop()}:{r.choice([2, 3, 5, 6])}" if r.random() < 0.03 else member(r.choice([coop, r.randrange(COOPS)]))
        )
        credits = {payee(): r.randint(1, 300) for _ in range(count)}
    if not debits:
        payers = {HOT if coop == 2 and r.random() < 0.2 else member(coop) for _ in range(r.choice([1] * 9 + [2]))} - set(credits) or {f"{coop}:9"}
        total, payers = sum(credits.values()), sorted(payers)
        debits = {payers[0]: total} if len(payers) == 1 or total < 2 else {payers[0]: total // 2, payers[1]: total - total // 2}
    body = {"debits": legs(debits), "credits": legs(credits), "reference": f"r{ME}-{next(serial)}"}
    if r.random() < 0.1:
        body["full_vote"] = True
    return request("transfer", coop, "/v1/transfers", body, debits, credits, key, **more)


async def follow_up(q, call):
    """Reads that must reflect an outcome."""
    if call["status"] not in (200, 402):
        return
    x, g = r.random(), r.choice(gateways(q["coop"]))
    if x < 0.35 and q["debits"]:
        account = r.choice([*q["debits"], *q["credits"]])
        await read("balance", r.choice(gateways(coop_of(account))), f"/v1/accounts/{account}", fresh=r.random() < 0.7, account=account)
    elif x < 0.42:
        await read("lookup", g, f"/v1/transfers/{q['key']}", n=q["n"], known=True)
    elif x < 0.45:
        await read("receipt", g, f"/v1/receipts/{q['key']}", n=q["n"])
    elif x < 0.49 and q["debits"]:
        account = r.choice([*q["debits"], *q["credits"]])
        after = r.choice([0] + [cursors.get(account, 0)] * 5)
        page = await read(
            "statement",
            r.choice(gateways(coop_of(account))),
            f"/v1/accounts/{account}/statement?after={after}&limit=40&names=true",
            account=account,
            after=after,
        )
        if page["status"] == 200:
            cursors[account] = page["ans"]["next"]
    elif x < 0.60:
        await asyncio.sleep(min(r.choice([0, 0, 5, 30, 59, 65, 80]), max(0, P["until"] - time.time())))
        await settle(q)


async def plain():
    q = payment()
    await follow_up(q, await settle(q))


async def batch():
    coop = any_coop()
    qs, until = [payment(coop) for _ in range(r.choice([3, 20, P["batch"]]))], None
    while (qs := await send_batch(qs, r.choice(gateways(coop)))) and time.time() < patience():
        await asyncio.sleep(r.uniform(0.3, 1))


async def send_batch(qs, g):
    """Returns those that got no outcome."""
    base, left, again = {"gw": g["name"], "coop": g["coop"], "path": "batch", "t0": time.time()}, dict(enumerate(qs)), []
    status, ans = 0, {}
    try:
        async with session.post(
            g["url"] + "/v1/transfers/batch",
            headers={"Authorization": "Bearer " + g["spend"]},
            json={"transfers": [{"idempotency_key": q["key"], **q["body"]} for q in qs]},
        ) as answer:
            if answer.status != 200:
                status, ans = answer.status, {"code": (await answer.json(content_type=None))["code"]}
            else:
                async for raw in answer.content:
                    if not raw.endswith(b"\n"):
                        break
                    line = json.loads(raw)
                    learn(g, line.get("seen"), line)
                    if line["index"] not in left:
                        write(is_="wrong", why="a batch has two lines for one transfer", line=line)
                        continue
                    q = left.pop(line["index"])
                    if answered(q, {**base, "t1": time.time(), "status": line["http_status"], "ans": line})["status"] not in FINAL + (400,):
                        again.append(q)
                else:
                    if left:
                        write(is_="wrong", why="a batch ended in good order without every line", missing=len(left), **base)
    except (aiohttp.ClientError, asyncio.TimeoutError, OSError) as error:
        ans = {"error": type(error).__name__}
    if ans.get("error") != "ClientConnectorError":
        for q in left.values():
            answered(q, {**base, "t1": time.time(), "status": status, "ans": ans})
    return again + list(left.values())


async def overdraft():
    """Several race for most of one small account, or one pays nobody who exists."""
    coop = any_coop()
    if r.random() < 0.2:
        return await settle(payment(coop, credits={member(r.randrange(COOPS)): 5, f"{r.randrange(COOPS)}:{ACCOUNTS + 5}": 5}))
    account = f"{coop}:{r.choice([2, 3])}"
    call = await read("balance", r.choice(gateways(coop)), f"/v1/accounts/{account}", account=account)
    amount = max(1, int(call["ans"].get("balance", 1000) * r.choice([0.4, 0.6, 1, 1.1])))
    others = [f"{c}:{m}" for c in range(COOPS) for m in (2, 3) if c != coop]
    await asyncio.gather(
        *[
            reservation(account, r.choice(others), amount) if r.random() < 0.15 else settle(payment(coop, {account: amount}, {r.choice(others): amount}))
            for _ in range(3)
        ]
    )


async def twice():
    """One key at two gateways at once, with the same body or another."""
    coop = r.choice([1, 2])
    q = payment(coop)
    other = payment(coop, key=q["key"]) if r.random() < 0.5 else q
    await asyncio.gather(settle(q, r.choice(gateways(coop))), settle(other, r.choice(gateways(coop))))


async def hasty():
    """It does not wait, and does not come back until the end."""
    await post(payment(abandoned=True), wait=0)


async def untimely():
    offset = r.choice([-300, -61, -59.9, -59, -55, -30, 3, 9, 20])
    q = payment(key=new_key(offset), offset=offset)
    await asyncio.gather(*[settle(q, g) for g in gateways(q["coop"])])


async def joint():
    a, b = r.sample(range(COOPS), 2)
    debits = {member(a): r.randint(1, 200), (HOT if b == 2 else r.choice([member(b), f"{b}:2"])): r.randint(1, 200)}
    q = payment(a, debits, {f"{r.randrange(COOPS)}:8": sum(debits.values())}, joint=True)
    while "end" not in q and time.time() < patience():
        g = r.choice(gateways(a))
        proposal = (await post(q, g))["ans"].get("proposal")
        if proposal:
            signed = await http(r.choice(gateways(b)), "POST", "/v1/signatures", proposal)
            if signed["status"] == 200:
                write(is_="signed", n=q["n"])
                await follow_up(q, answered(q, await http(g, "POST", f"/v1/transfers/{q['key']}/signatures", signed["ans"])))
        await asyncio.sleep(0.5)


async def reservation(payer=None, payee=None, amount=None):
    payer = payer or member(any_coop())
    payee = payee or r.choice([HOT, f"{r.choice([1, 2, r.randrange(COOPS)])}:7"])
    amount, seconds, to = amount or r.randint(10, 500), r.choice([1, 2, 3, 10, 20, 3600]), coop_of(payee)
    if amount > 500:
        seconds = min(seconds, 3)
    body = {"debits": legs({payer: amount}), "credits": legs({payee: amount}), "expires_in_s": seconds, "reference": f"v{ME}-{next(serial)}"}
    if r.random() < 0.15:
        body["full_vote"] = True
    q = request("reserve", coop_of(payer), "/v1/reservations", body, payer=payer, payee=payee, amount=amount)
    made = await settle(q)
    if made["status"] != 200:
        return
    name = f"{q['coop']}.{q['key']}"
    await asyncio.sleep(r.choice([0, 0, 0.5, min(seconds, 10) - r.uniform(-0.1, 0.3)]))

    def answer():
        more = {"of": name, "payer": payer, "payee": payee}
        if r.random() < 0.3:
            return request("reject", to, f"/v1/reservations/{name}/reject", None, **more)
        part = r.choice([amount, amount, r.randint(1, amount), amount + 1])
        return request("accept", to, f"/v1/reservations/{name}/accept", {"amount": part}, {payer: part}, {payee: part}, **more)

    answers = [answer() for _ in range(r.choice([0, 1, 1, 1, 2, 3]) * running())]
    calls = await asyncio.gather(*map(settle, answers))
    for coop in {q["coop"], to}:
        await read("reservation", r.choice(gateways(coop)), f"/v1/reservations/{name}", of=name)
    for a, call in zip(answers, calls):
        if call["status"] == 200 and a["credits"] and r.random() < 0.2:
            await give_back(a, payee)
        else:
            await follow_up(a, call)


async def give_back(q, account):
    """Returns race for one credit."""
    name, whole, (payer,) = f"{q['coop']}.{q['key']}", q["credits"][account], q["debits"]

    def one():
        part = r.choice([None, whole, whole // 2 + 1, max(1, whole // 3), whole + 1])
        body = {"transfer": name, "account": account, "reason": "AM09", **({"amount": part} if part else {})}
        return request("return", coop_of(account), "/v1/returns", body, {account: part or whole}, {payer: part or whole}, of=name, whole=whole)

    backs = [one() for _ in range(r.choice([1, 2, 4]) * running())]
    for back, call in zip(backs, await asyncio.gather(*map(settle, backs))):
        if call["status"] == 200 and r.random() < 0.1:
            await give_back(back, payer)
        else:
            await follow_up(back, call)


async def returned():
    q = payment()
    if (await settle(q))["status"] == 200 and len(q["debits"]) == 1:
        account = r.choice(list(q["credits"]))
        for _ in range(r.choice([1, 2])):
            await asyncio.sleep(min(r.choice([0, 0, 2, 20, 50]), max(0, P["until"] - time.time())))
            await give_back(q, account)


async def account_life():
    coop = any_coop()
    change = lambda account, what: settle(request("change", coop, f"/v1/accounts/{account}/{what}", None, account=account, change=what))
    if r.random() < 0.5:
        account = f"{coop}:{r.choice([5, 6])}"
        await change(account, "freeze")
        await settle(payment(coop, {account: 3}, {HOT: 3}))
        await change(account, "unfreeze")
        return
    account = f"{coop}:{ACCOUNTS + 10 + ME + 16 * next(opened)}"
    if (await change(account, "open"))["status"] != 200:
        return
    await asyncio.sleep(r.choice([0, 2]))

    async def pay():
        await asyncio.sleep(r.uniform(0, 0.4))
        await settle(payment(credits={account: 7, member(r.randrange(COOPS)): 1}))

    await asyncio.gather(change(account, "close"), pay())
    await read("balance", r.choice(gateways(coop)), f"/v1/accounts/{account}", account=account)


opened = iter(range(10**9))


async def day():
    g, before = r.choice(GATEWAYS), int(time.time() - r.choice([0, 1, 5])) * 1000
    x, account = r.random(), HOT if g["coop"] == 2 else member(g["coop"])
    if x < 0.3:
        await read("list", g, f"/v1/accounts?before_ms={before}", before=before)
    elif x < 0.6:
        await read("positions", g, f"/v1/positions?from_ms={before - 3000}&before_ms={before}", before=before, since=before - 3000)
    else:
        await read("dated", g, f"/v1/accounts/{account}/balance?before_ms={before}", before=before, account=account)


MIX = {plain: 50, batch: 5, overdraft: 3, twice: 6, hasty: 3, untimely: 2, joint: 4, reservation: 10, returned: 8, account_life: 0.7, day: 1}


async def feed(g, roams):
    """Follows a feed by its cursor, at one gateway or at any of the cooperative's."""
    last, name = 0, g["name"] + "*" * roams
    while True:
        if roams:
            g = r.choice(gateways(g["coop"]))
        try:
            async with session.get(
                g["url"] + "/v1/feed?names=true",
                timeout=aiohttp.ClientTimeout(total=r.uniform(1, 8) if roams else None, sock_read=30),
                headers={"Authorization": "Bearer " + g["read"], "Last-Event-ID": str(last)},
            ) as answer:
                if answer.status != 200:
                    write(
                        is_="feed_refused",
                        gw=g["name"],
                        coop=g["coop"],
                        t0=time.time(),
                        status=answer.status,
                        ans=await answer.json(content_type=None),
                        after=last,
                    )
                else:
                    async for raw in answer.content:
                        if raw.startswith(b"data:") and raw.endswith(b"\n"):
                            e = json.loads(raw[5:])
                            last = e["cursor"]
                            out.write(
                                json.dumps(
                                    [
                                        "feed",
                                        name,
                                        g["coop"],
                                        round(time.time(), 2),
                                        last,
                                        e["account"],
                                        e["side"],
                                        e["amount"],
                                        e["balance"],
                                        e["name"],
                                        e["height"],
                                    ]
                                )
                                + "\n"
                            )
        except (aiohttp.ClientError, asyncio.TimeoutError, OSError):
            pass
        await asyncio.sleep(0.02 if roams else 0.3)


async def notices(coop):
    after = 0
    while True:
        call = await read("notices", r.choice(gateways(coop)), f"/v1/notices?after={after}&wait=5", fresh=False, after=after)
        if call["status"] == 200:
            after = call["ans"]["next"]
        await asyncio.sleep(0.2)


async def finish():
    """With all faults over: what became of each key, and does a gateway with an empty disk say the same?"""
    room = asyncio.Semaphore(40)

    async def limited(job):
        async with room:
            await job

    await asyncio.gather(
        *[
            limited(read("lookup", r.choice(gateways(q["coop"])), f"/v1/transfers/{q['key']}?wait=10", n=q["n"], abandoned=True))
            for q in requests
            if q.get("abandoned")
        ]
    )
    GATEWAYS[:] = json.loads((W / "healed").read_text())
    until = time.time() + 75
    await asyncio.gather(*[limited(settle(q, until=0 if q.get("joint") else until)) for q in requests if "end" not in q])
    # Old credits can still be returned, and old reservations accepted.
    answered_already, old = {q["of"] for q in requests if "of" in q}, []
    for q in [q for q in requests if q.get("end") == 200 and f"{q['coop']}.{q['key']}" not in answered_already]:
        name = f"{q['coop']}.{q['key']}"
        if q["kind"] == "transfer" and len(q["debits"]) == 1 and r.random() < 200 / len(requests):
            (payer,), (account, whole) = q["debits"], r.choice(list(q["credits"].items()))
            old.append(
                (
                    "return",
                    coop_of(account),
                    "/v1/returns",
                    {"transfer": name, "account": account, "reason": "AC04"},
                    {account: whole},
                    {payer: whole},
                    {"of": name, "whole": whole},
                )
            )
        elif q["kind"] == "reserve" and q["body"]["expires_in_s"] == 3600 and r.random() < 0.7:
            old.append(
                ("accept", coop_of(q["payee"]), f"/v1/reservations/{name}/accept", None, {q["payer"]: q["amount"]}, {q["payee"]: q["amount"]}, {"of": name})
            )

    async def at_last(*words, more):
        await settle(request(*words, **more, is_old=True), until=time.time() + 70)

    await asyncio.gather(*[limited(at_last(*words, more=more)) for *words, more in old])
    until = time.time() + 30
    sample = r.sample(requests, min(len(requests), 1500))
    await asyncio.gather(*[limited(settle(q, gateways(q["coop"])[-1], until)) for q in sample if "end" in q])


async def await_file(name):
    while not (W / name).exists():
        await asyncio.sleep(0.2)


async def heartbeat():
    """Notes when this program itself was late, so that the product is not blamed."""
    while True:
        t = time.time()
        await asyncio.sleep(0.1)
        if time.time() - t > 0.6:
            write(is_="lag", t0=t, t1=time.time())


async def main():
    global session
    session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=40), read_bufsize=1 << 20)
    tasks = set()
    beat = asyncio.create_task(heartbeat())

    def done(task):
        tasks.discard(task)
        if not task.cancelled() and task.exception():
            write(is_="crash", why=repr(task.exception()))
            task.print_stack()

    def spawn(job):
        tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(done)

    if ME == 0:
        for g in GATEWAYS:
            spawn(feed(g, False))
        spawn(feed(gateways(2)[0], True))
        for coop in range(COOPS):
            spawn(notices(coop))
        await await_file("over")
    else:
        due = time.time()
        while running():
            due += r.expovariate(P["rate"] * (2.5 if int(due) % 20 < 3 else 0.75))
            await asyncio.sleep(max(0, due - time.time()))
            if len(tasks) < 2500:
                spawn(r.choices(list(MIX), list(MIX.values()))[0]())
        if tasks:
            await asyncio.wait(tasks)
        await await_file("healed")
        await finish()
    out.close()
    os._exit(0)


asyncio.run(main())
