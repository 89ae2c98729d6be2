from mine import *
import tallyport as tp

network()
first = shutil.copy(NET / "network.toml", "first.toml")
payer = Gateway(1)
names = dict(run=NEW, down1=NEW, downboth=NEW, up_before=OLD, up_after=OLD, old_down=OLD, batch=NEW)
F = {n: party(n) for n in names}
R = {n: Receiver() for n in names}
late = party("late")
for n, b in names.items():
    aim(F[n], R[n], b, *(["--batch", 10] if n == "batch" else []))
G = {n: start(F[n], b) for n, b in names.items()}


def both(a):
    payer.pay("1:7", "3:9", a)
    payer.pay("1:7", "3:9", a, "/v1/reservations", expires_in_s=3600)


def reads(g):
    out = {}
    for p in [
        "statement",
        "statement?balances=true&from_ms=0",
        "statement.csv",
        "notices",
        "positions",
        "accounts/3:9",
        "accounts/3:9/balance",
        "accounts/3:9/statement?limit=1",
        "entries/progress",
    ] + [
        f"{r}{c}"
        for r in ("statement?after=", "notices?after=", "accounts?limit=1&cursor=")
        for c in (1, 2, 3, STEP, STEP + 1, STEP + 2, STEP + 3, STEP + 4, STEP + 5, 2 * STEP + 4, 2 * STEP + 9, 3 * STEP + 1, 2**64 - 1)
    ]:
        a = g.get("/v1/" + p)
        try:
            j = {k: v for k, v in a.json().items() if k not in ("height", "copied", "remaining", "caught_up")}
        except Exception:
            j = a.text
        out[p] = (a.status_code, j)
    return out


def client(g):
    return tp.Client(
        g.url, g.http.headers["Authorization"][7:], tp.Network.load(first) if hasattr(tp.Network, "load") else tp.Network.from_file(first), timeout=200
    )


log = {"feed": [], "notices": []}


def reader(kind):
    c, after = client(G["run"]), 0
    while True:
        try:
            for e in getattr(c, kind)(after=after):
                log[kind].append((e.cursor, e.amount))
                after = e.cursor
        except tp.Refused as r:
            log[kind].append((r.code, r.resume_after))
            after = r.resume_after
        except Exception as e:
            log[kind].append(repr(e))
            time.sleep(5)


for k in log:
    threading.Thread(target=reader, args=(k,), daemon=True).start()
both(100)
time.sleep(2)
print(
    "old==new with no resume",
    {p: (v, reads(G["run"])[p]) for p, v in reads(G["up_after"]).items() if v != reads(G["run"])[p]}
    if 0
    else [(a, b) for a, b in zip(reads(G["up_after"]).items(), reads(G["run"]).items()) if a != b],
)
stop(G["up_before"])
G["up_before"] = start(F["up_before"])


def lost1():
    both(501)
    both(502)
    time.sleep(2)
    for g in G.values():
        reads(g)
    for n in ("down1", "downboth", "old_down"):
        stop(G[n])


lose_and_resume(lost1)
both(7)
both(8)
time.sleep(4)
stop(G["up_after"])
for n in ("down1", "old_down", "up_after"):
    G[n] = start(F[n])
    print(n, [(e["cursor"], e["amount"]) for e in G[n].get("/v1/statement").json()["data"]])


def lost2():
    both(601)
    both(602)
    time.sleep(2)
    for n, g in G.items():
        n == "downboth" or reads(g)


lose_and_resume(lost2)
G["downboth"] = start(F["downboth"])
for n, g in G.items():
    print(n, g.get("/v1/webhook").text)
both(9)
time.sleep(5)
R["late"] = Receiver()
aim(late, R["late"])
G["late"] = start(late)
time.sleep(4)
ref = reads(G["late"])
for p, v in ref.items():
    print(p, v[0], str({k: x for k, x in v[1].items() if k in ("next", "cursor", "resume_after", "latest", "total")} if isinstance(v[1], dict) else "")[:90])
for n, g in G.items():
    print(
        n,
        "DIFF",
        [(p, v) for p, v in reads(g).items() if v != ref[p]],
        books(R[n]),
        books(R[n], "notice"),
        story(R[n]),
        g.get("/v1/webhook").text,
        [l for l in g.get("/metrics").text.splitlines() if "cursor" in l and l[0] != "#"],
    )
print(log)
c = client(G["run"])
for e in list(c.statement()):
    print(c.credit(e).cursor, type(c.return_credit(e, "AC04", idempotency_key=tp.new_key())))
print(list(c.statement())[-1])
