"""Plays one run in a folder: `play.py FOLDER SEED`. The record is then in FOLDER/record. run.sh lists the settings."""

import json, os, resource, shutil, subprocess, sys, threading, time
from pathlib import Path
import requests
from concurrent.futures import ThreadPoolExecutor
from cluster import Cluster, cannot
from past import Past
from faults import KINDS, Faults
from webhooks import receive

W, seed, env = Path(sys.argv[1]).resolve(), int(sys.argv[2]), os.environ.get
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
kinds = [] if env("CONTROL") else [k for k in env("FAULTS", ",".join(KINDS)).split(",") if k]
plan = {
    "seed": seed,
    "shards": int(env("SHARDS", 4)),
    "coops": 6,
    "accounts": 200,
    "opening": 1_000_000,
    "faults": kinds,
    "rate": float(env("RATE", 50)),
    "batch": int(env("BATCH", 120)),
}
if env("RTT"):
    far = subprocess.Popen([sys.executable, Path(__file__).with_name("distance.py"), env("RTT")], stdout=subprocess.PIPE)
    far.stdout.readline() or cannot("no distance")
    import atexit

    atexit.register(far.kill)
past = Past(W) if "prunes" in kinds else None
c = Cluster(W, plan["shards"], plan["coops"], plan["accounts"], plan["opening"], small=seed % 2 == 1, rtt=int(env("DECLARED", env("RTT", 20))))
faults, clients = Faults(c, seed, kinds), []
http = requests.Session()
http.trust_env = False


def audit(final=False):
    t0 = time.time()
    code, out = c.cli("audit", "--dir", "net", "--json")
    c.note("audit", t0=t0, code=code, final=final, out=out)


def audits():
    while faults.nap(7):
        audit()


def get(g, path):
    for _ in range(6):
        try:
            answer = http.get(g["url"] + path, headers={"Authorization": "Bearer " + g["read"]}, timeout=30)
            if answer.status_code == 200:
                return answer.json()
            why = answer.text
        except OSError as error:
            why = str(error)
        c.note("read_failed", gw=g["name"], path=path, why=why[:300])
        time.sleep(1)
    raise SystemExit(f"WRONG: with all faults over, {g['name']} does not answer {path}: {why}")


def books(g):
    """All that a gateway with an empty disk says of its cooperative."""
    entries, notices, page = [], [], {"has_more": True, "next": 0}
    if past:
        entries, notices = map(list, past.books[g["coop"]])
        page["next"] = len(entries)
    while page["has_more"]:
        page = get(g, f"/v1/statement?after={page['next']}&limit=1000&names=true")
        entries += page["data"]

    def more_notices():
        before = len(notices)
        while data := get(g, f"/v1/notices?after={notices[-1]['cursor'] if notices else 0}")["data"]:
            notices.extend(data)
        return len(notices) > before

    accounts = list(ThreadPoolExecutor(30).map(lambda a: get(g, "/v1/accounts/" + a["account"]), get(g, "/v1/accounts")["data"]))
    more_notices()
    (W / f"record/books-{g['coop']}.json").write_text(json.dumps({"entries": entries, "notices": notices, "accounts": accounts, "t": time.time()}))


def publish(name, value):
    (W / "new").write_text(json.dumps(value))
    (W / "new").rename(W / name)


try:
    c.up()
    past and past.age(c, get)
    receive(c, seed)
    plan["hooked"] = [(g.name, g.coop) for g in c.gateways]
    agent, public = faults.keygen()
    c.amend_together([("agent", "--key", public)] + [("limits", coop, "--issued", "100.00") for coop in range(3)]) or cannot("no agent")
    agent.rename(W / "net/agent.key")
    for office in ("office0", "office1"):
        shutil.copytree(W / "net", W / office, ignore=shutil.ignore_patterns("client"))
    plan["began"] = time.time()
    plan["until"] = plan["began"] + float(env("SECONDS_OF_LOAD", 100))
    publish("record/plan.json", plan)
    publish("gateways.json", [c.describe(g) for g in c.gateways])
    clients = [subprocess.Popen([sys.executable, Path(__file__).with_name("load.py"), W, str(n)]) for n in range(1 + int(env("CLIENTS", 3)))]
    # An office is not given new keys.
    others = ["iso.py"] + ["commands.py", "office.py"] * ("rekeys" not in kinds)
    clients += [subprocess.Popen([sys.executable, Path(__file__).with_name(name), W]) for name in others]
    faults.begin()
    threading.Thread(target=audits, daemon=True).start()
    time.sleep(plan["until"] - time.time())
    faults.end()
    c.note("healed")
    publish("calm", 0)
    fresh = [c.add_gateway(coop, "z") for coop in range(plan["coops"])]
    for g in fresh:
        c.start(g)
    if not all(c.ready(g, 60) for g in fresh):
        raise SystemExit("WRONG: a new gateway is not ready 60 s after all faults are over")
    time.sleep(12)
    publish("healed", [c.describe(g) for g in c.gateways])
    for client in clients[1:]:
        if client.wait():
            cannot("a client failed")
    c.note("quiet")
    time.sleep(3)
    for g in fresh:
        books(c.describe(g))
    audit(True)
    time.sleep(1)
    publish("over", 0)
    clients[0].wait()
    past and past.ask_again(c)
    c.cli("amend", "--dir", "net", "show")
    shutil.copy(W / "net/network.toml", W / "record")
    code, out = c.cli("status", "--dir", "net")
    c.note("status", code=code, out=out[:6000])
    c.note("end", unwell={n.name: sorted(n.bad) for n in c.replicas if n.bad})
finally:
    faults.over.set()
    for client in clients:
        client.kill()
    c.close()
