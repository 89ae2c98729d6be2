"""Transfers, batches, ISO 20022, the Python client and payrolls, while a gateway of several and the replicas fail.

Each payment has its own end-to-end id. At the end, statements, feeds and webhooks must have each confirmed one once, and no refused one.
SEED and SECONDS choose the run. See ../lib/dev.py.
"""

import itertools, random, threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
import tallyport
from several import *


def main():
    random.seed(setting("SEED", 1))
    end(network("--currency", "EUR"))
    nodes, trust = [replicas(0), replicas(1)], certify()
    os.environ["SSL_CERT_FILE"] = os.path.abspath("cert.pem")
    gateway, stop, done, numbers = several(), threading.Event(), threading.Event(), itertools.count()
    record, faults, fed, hooked = {}, [], collections.defaultdict(list), collections.defaultdict(dict)
    connect = lambda coop, scope="spend": httpx.Client(
        base_url=URL, verify=trust, http2=random.random() < 0.5, timeout=20, trust_env=False, headers={"Authorization": f"Bearer {token(coop, scope)}"}
    )

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            coop, body = int(self.path[1:]), self.rfile.read(int(self.headers["content-length"]))
            if takes := random.random() < 0.8:
                tallyport.verify_webhook(body, self.headers, open(f"net/gateways/{coop}/webhook.secret").read())
                for event in json.loads(body)["data"]:
                    hooked[coop].setdefault(event["id"], event["data"])
            self.send_response_only(204 if takes else 500), self.end_headers()

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT + 61), Receiver).serve_forever, daemon=True).start()
    for coop in range(4):
        cli("webhook", "set", f"http://127.0.0.1:{PORT + 61}/{coop}", "--as", coop, "--batch", 1000)

    def persist(attempt):
        while True:
            try:
                if (got := attempt()) is not None:
                    return got
            except httpx.TransportError:
                pass
            time.sleep(0.2)

    def outcome(status):
        assert status in (200, 402, 202, 429, 503), status
        return {200: True, 402: False}.get(status)

    def payer(coop, member, kind):
        http, reader, account, spent = connect(coop), connect(coop, "read"), f"{coop}:{member}", 0
        client = tallyport.Client(URL, token(coop), tallyport.Network.load("net/network.toml"))

        def attempt():
            if kind == "json":
                return outcome(http.post(f"/v1/transfers?wait={random.choice([0, 5, 5, 5])}", json=body, headers={"Idempotency-Key": key}).status_code)
            if kind == "batch":
                got = http.post("/v1/transfers/batch", json={"transfers": [body | {"idempotency_key": key}] * 3})
                lines = {outcome(json.loads(it)["http_status"]) for it in got.text.splitlines()} - {None} if outcome(got.status_code) else set()
                assert len(lines) < 2, got.text
                return next(iter(lines), None)
            if kind == "iso":
                got = http.post("/v1/iso20022", content=xml).text
                return True if ">ACSC<" in got else False if ">RJCT<" in got else None
            if kind == "python":
                got = client.transfer({account: 1}, {payee: 1}, idempotency_key=key, end_to_end=name)
                return {tallyport.Committed: True, tallyport.Aborted: False}.get(type(got))
            open(f"{name}.csv", "w").write(f"from,to,amount,end_to_end\n{account},{payee},1,{name}\n")
            command = [T, "transfer", "--dir", "net", "--csv", f"{name}.csv", "--name", name, "--line-by-line"]
            try:
                return {0: True, 1: False, 3: None}[subprocess.run(command, capture_output=True, timeout=random.choice([0.05, 0.15, 30])).returncode]
            except subprocess.TimeoutExpired:
                return None

        while not stop.is_set():
            name, key, payee = f"{kind}-{next(numbers)}", new_key(), f"{random.randrange(4)}:{random.randrange(100, 110)}"
            body, xml = legs(account, payee, 1, end_to_end=name), pacs008(name, account, payee, 1)
            paid = persist(attempt)
            record[name], spent = [("credit", payee), ("debit", account)] * paid, spent + paid
            if (balance := persist(lambda: reader.get(f"/v1/accounts/{account}").json().get("balance"))) != 1_000_000 - spent:
                faults.append(f"{account} has {balance} after {spent} were confirmed")

    def follower(coop):
        def follow():
            with connect(coop, "read").stream("GET", f"/v1/feed?names=true&after={len(fed[coop])}") as feed:
                for line in feed.iter_lines():
                    if line.startswith("data:"):
                        fed[coop].append(json.loads(line[5:]))

        persist(follow)

    threading.excepthook = lambda it: done.is_set() or faults.append(repr(it.exc_value))
    kinds = ["json", "json", "batch", "iso", "python", "payroll"]
    payers = [threading.Thread(target=payer, args=(coop, *it), daemon=True) for coop in range(4) for it in enumerate(kinds)]
    for thread in payers + [threading.Thread(target=follower, args=(coop,), daemon=True) for coop in range(4)]:
        thread.start()
    ends, made = time.time() + setting("SECONDS", 70), collections.Counter()
    while time.time() < ends:
        time.sleep(random.uniform(1, 3))
        fault, shard, pause = random.choice(["gateway", "gateway", "kill", "pause", "cut"]), random.randrange(2), random.uniform(0.5, 5)
        some = random.sample(range(7), random.choice([2, 2, 3, 7]))
        made[fault] += 1
        if fault == "gateway":
            gateway.kill(), gateway.wait()
            if random.random() < 0.4:
                shutil.rmtree(f"net/gateways/{random.randrange(4)}/data")
            gateway = several()
        elif fault == "kill":
            [(nodes[shard][n].kill(), nodes[shard][n].wait()) for n in some], time.sleep(pause)
            for n in some:
                nodes[shard][n] = spawn([T, "replica", f"net/replicas/{shard}-{n}"], f"replica{shard}-{n}.log")
        elif fault == "pause":
            paused = [nodes[shard][n] for n in some] if random.random() < 0.7 else [gateway]
            [it.send_signal(signal.SIGSTOP) for it in paused], time.sleep(pause), [it.send_signal(signal.SIGCONT) for it in paused]
        else:
            ports = ",".join(re.findall(r'address = "127.0.0.1:(\d+)"', open("net/network.toml").read())[shard * 7 + n] for n in some)
            rules = f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}; }}"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True), time.sleep(pause)
            subprocess.run("nft delete table inet cut".split(), check=True)
    stop.set()
    until(lambda: not any(it.is_alive() for it in payers), 100) or faults.append("a payer has no outcome 100 s after the faults")
    booked = collections.defaultdict(list)
    for coop in range(4):
        entries, http = [], connect(coop)
        ok(http.get("/v1/entries/progress"))
        while (page := ok(http.get(f"/v1/statement?names=true&limit=1000&after={len(entries)}")))["data"] or page["has_more"]:
            entries += page["data"]
        until(lambda: fed[coop] == entries, 30) or faults.append(f"the feed of {coop} differs")
        until(lambda: list(hooked[coop].values()) == entries, 30) or faults.append(f"the webhook of {coop} differs")
        for entry in entries:
            assert entry["account"].startswith(f"{coop}:")
            booked[entry["end_to_end"]].append((entry["side"], entry["account"]))
    done.set()
    faults += [f"{it}: told {record.get(it)}, booked {booked[it]}" for it in record.keys() | booked.keys() if record.get(it) != sorted(booked[it])]
    print(dict(made), dict(collections.Counter((name.split("-")[0], bool(it)) for name, it in record.items())))
    wrong(str(faults[:10])) if faults else right(f"{len(record)} payments")


run(main)
