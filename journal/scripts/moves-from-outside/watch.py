"""Callers that pay with dated keys and check up at once, readers of feeds and webhooks, and the judge of what they were told."""

import http.client, http.server, itertools, json, os, random, threading, time, uuid
from bisect import bisect_right
from collections import Counter, defaultdict
from contextlib import contextmanager

from debts import World
from network import OPENING, http_call, token

calls, feeds, hooks, numbers = [], [], [], itertools.count()
MEMBERS = range(2900, 2910)


def ask(story: str, step: str, gateway, cooperative: int, path: str, body=None, key: str = "", seen: int = 0) -> dict:
    headers = {"Authorization": f"Bearer {token(cooperative)}", "Content-Type": "application/json"}
    headers |= {name: str(value) for name, value in (("Idempotency-Key", key), ("Tallyport-Seen", seen)) if value}
    call = {"story": story, "step": step, "port": gateway.port, "cooperative": cooperative, "path": path, "body": body, "key": key}
    call |= {"sent_seen": seen, "start": time.time(), "phase": World.phase, "status": 0, "seen": 0, "answer": {}, "life": gateway.process.pid}
    link = http.client.HTTPConnection(gateway.host, gateway.port, timeout=30)
    try:
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        answer = link.getresponse()
        text = answer.read()
        call |= {"status": answer.status, "seen": int(answer.getheader("Tallyport-Seen") or 0)}
        call["answer"] = json.loads(text) if "json" in (answer.getheader("Content-Type") or "") else {"hex": text.hex()}
    except (OSError, http.client.HTTPException) as error:
        call["answer"] = {"error": repr(error)}
    link.close()
    calls.append(call | {"end": time.time()})
    return call


def gateway_of(cooperative: int, chance):
    return chance.choice([it for it in World.network.all_gateways if cooperative in it.serves])


def settle(story: str, cooperative: int, path: str, body: dict, chance, key: str, gives_up: bool = False) -> dict:
    """One that `gives_up` never repeats a key whose first call is refused."""
    for attempt in range(200):
        call = ask(story, "pay", gateway_of(cooperative, chance), cooperative, path, body, key)
        if call["status"] in (200, 402, 409) or call["status"] == 429 and gives_up and not attempt:
            break
        time.sleep(0.5)
    return call


def new_key(name: str) -> str:
    return f"{int(1000 * time.time())}/{name}"


def check_up(paid: dict, chance) -> None:
    story, cooperative, gateway = paid["story"], paid["cooperative"], gateway_of(paid["cooperative"], chance)
    seen, id = paid["seen"] * (gateway.port != paid["port"]), paid["answer"]["id"]
    step = chance.choice(["read", "read", "lookup", "by key", "receipt", "repeat"])
    path = {
        "read": f"/v1/accounts/{paid['body']['debits'][0]['account']}",
        "lookup": f"/v1/transfers/{id}",
        "by key": f"/v1/transfers?key={paid['key']}",
        "receipt": f"/v1/receipts/{id}",
        "repeat": paid["path"],
    }[step]
    body, key = (paid["body"], paid["key"]) if step == "repeat" else (None, "")
    ask(story, step, gateway, cooperative, path, body, key, 0 if step == "repeat" else paid["seen"] if gateway.was_wiped else seen)


class Callers:
    """Open loop. A third of the stories ask again about any earlier payment."""

    def __init__(self, rate: float, seed: float, most: int = 500):
        self.rate, self.most, self.chance, self.paid, self.skipped = rate, most, random.Random(seed), [], 0

    def story(self, chance) -> None:
        name, roll, everyone = f"w{next(numbers)}", chance.random(), World.network.cooperatives
        if roll < 0.33 and self.paid:
            return check_up(chance.choice(self.paid), chance)
        cooperative = chance.choice(everyone)
        leg = lambda owner, amount: {"account": f"{owner}:{chance.choice(MEMBERS)}", "amount": amount}
        amount, others = chance.randint(1, 50), chance.sample([it for it in everyone if it != cooperative], 3)
        if roll < 0.45:
            body = {"debits": [leg(cooperative, amount)], "credits": [leg(others[0], amount)], "reference": name, "expires_in_s": chance.choice([2, 5, 10])}
            made = settle(name, cooperative, "/v1/reservations", body, chance, new_key(name))
            if made["status"] == 200 and (verb := chance.choice(["accept", "accept", "reject", None])):
                time.sleep(chance.uniform(0, 3))
                path = f"/v1/reservations/{cooperative}.{made['answer']['id']}/{verb}"
                settle(name, others[0], path, {"amount": amount} if verb == "accept" else {}, chance, new_key(name))
            return
        if roll < 0.52:
            body = {"debits": [leg(cooperative, amount), leg(others[0], amount)], "credits": [leg(others[1], 2 * amount)], "reference": name}
            gateway, key = gateway_of(cooperative, chance), new_key(name)
            if proposal := ask(name, "pay", gateway, cooperative, "/v1/transfers", body, key)["answer"].get("proposal"):
                signed = ask("", "sign", gateway_of(others[0], chance), others[0], "/v1/signatures", proposal)
                if signed["status"] == 200:
                    ask("", "sign", gateway, cooperative, f"/v1/transfers/{proposal['id']}/signatures", signed["answer"])
            return settle(name, cooperative, "/v1/transfers", body, chance, key)
        payees = others[: chance.choice([1, 1, 3])]
        body = {"debits": [leg(cooperative, amount * len(payees))], "credits": [leg(it, amount) for it in payees], "reference": name}
        paid = settle(name, cooperative, "/v1/transfers", body | {"full_vote": chance.random() < 0.2}, chance, new_key(name), chance.random() < 0.5)
        if paid["status"] == 200:
            self.paid.append(paid)
            check_up(paid, chance)

    def work(self) -> None:
        stories = []
        while not self.over.wait(self.chance.expovariate(self.rate)):
            if len(stories := [it for it in stories if it.is_alive()]) < self.most:
                stories.append(threading.Thread(target=self.story, args=(random.Random(self.chance.random()),), daemon=True))
                stories[-1].start()
            else:
                self.skipped += 1
        list(map(threading.Thread.join, stories))

    def __enter__(self):
        self.over, self.thread = threading.Event(), threading.Thread(target=self.work, daemon=True)
        self.thread.start()

    def __exit__(self, *_):
        self.over.set()
        self.thread.join()


class Flood(Callers):
    """Batches of 500. A refused key is dropped, repeated, or sent with another body, which it must still take. Paid keys are repeated too."""

    def __init__(self, cooperative: int, seed: float):
        super().__init__(float(os.environ.get("BATCHES", 4)), seed, most=60)
        self.cooperative, self.again = cooperative, []

    def story(self, chance) -> None:
        legs = lambda owner, count: [{"account": f"{owner}:{it}", "amount": 4 // count} for it in chance.sample(range(2800, 2900), count)]
        body = lambda name: {"debits": legs(self.cooperative, 1), "credits": legs(chance.choice([0, 0, 5]), 4), "reference": name}
        again, self.again = self.again, []
        lines = [("pay", new_key(name), body(name)) for name in (f"f{next(numbers)}" for _ in range(450))] + again[:400]
        lines += [("repeat", *it) for it in chance.sample(self.paid, min(50, len(self.paid)))]
        chance.shuffle(lines)
        gateway, wait = World.network.providers[chance.random() < 0.1], chance.choice([0, 1, 15, 15, 15])
        batch = json.dumps({"transfers": [body | {"idempotency_key": key} for _, key, body in lines]})
        headers = {"Authorization": f"Bearer {token(self.cooperative)}", "Content-Type": "application/json"}
        common = {"port": gateway.port, "cooperative": self.cooperative, "path": "/v1/transfers", "start": time.time(), "phase": World.phase + ", batches"}
        status, text = http_call(gateway.host, gateway.port, f"/v1/transfers/batch?wait={wait}", batch, headers, 40)
        answers = {it["index"]: it for it in map(json.loads, text.splitlines())} if status == 200 else {}
        for index, (step, key, sent) in enumerate(lines):
            answer = answers.get(index, {"http_status": 429 * (status == 429)})
            code, kept = answer["http_status"], {it: answer[it] for it in ("id", "status", "heights", "code") if it in answer}
            calls.append(common | {"story": sent["reference"], "step": step, "key": key, "body": sent, "status": code, "answer": kept, "end": time.time()})
            if step == "pay" and code == 200:
                self.paid.append((key, sent))
            elif step == "pay" and code == 429 and chance.random() < 0.1:
                self.again.append((step, key, body(sent["reference"]) if (step, key, sent) not in again else sent))


@contextmanager
def readers(cooperative: int, gateway):
    """Eight read as fast as they can, and forty open a feed that they never read."""
    headers, over = {"Authorization": f"Bearer {token(cooperative, 'read')}"}, threading.Event()

    def read() -> None:
        while not over.is_set():
            old = uuid.UUID(int=int(1000 * time.time() - random.uniform(0, 60_000)) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62))
            http_call(gateway.host, gateway.port, random.choice([f"/v1/transfers/{old}", f"/v1/accounts/{cooperative}:1"]), None, headers)

    links = [http.client.HTTPConnection(gateway.host, gateway.port) for _ in range(40)]
    for it in links:
        it.request("GET", "/v1/feed", headers={"Authorization": f"Bearer {token(4, 'read')}"})
    for _ in range(8):
        threading.Thread(target=read, daemon=True).start()
    yield
    over.set()
    list(map(http.client.HTTPConnection.close, links))


def follow(cooperative: int, chance) -> None:
    """It stays with a gateway until that fails, or for up to 40 s."""
    feeds.append(feed := {"cooperative": cooperative, "entries": []})
    while True:
        gateway, until = gateway_of(cooperative, chance), time.time() + chance.uniform(2, 40)
        link = http.client.HTTPConnection(gateway.host, gateway.port, timeout=20)
        try:
            after = feed["entries"][-1]["cursor"] if feed["entries"] else 0
            link.request("GET", f"/v1/feed?after={after}", headers={"Authorization": f"Bearer {token(cooperative, 'read')}"})
            for line in link.getresponse():
                if line.startswith(b"data:") and line.endswith(b"\n") and b"cursor" in line:
                    feed["entries"].append(json.loads(line[5:]))
                if time.time() > until:
                    break
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        time.sleep(0.2)


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        hooks.extend(it | {"to": self.path} for it in (body["data"] if body["type"].endswith(".batch") else [body]))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_) -> None:
        pass


def judge(record: dict):
    """Yields each broken promise. Calls and feeds from before a resume are judged by the statements of that time."""
    of_story, of_account, of_cooperative, stories = (defaultdict(list) for _ in range(4))
    for it in record["entries"]:
        of_story[it["reference"]].append(it)
        of_account[it["account"]].append(it)
        of_cooperative[int(it["account"].split(":")[0])].append(it)
    for it in record["watched"]:
        stories[it["story"]].append(it)
    for cooperative, entries in of_cooperative.items():
        if any(b["cursor"] % 10**13 != a["cursor"] % 10**13 + 1 or b["height"] < a["height"] for a, b in itertools.pairwise(entries)):
            yield "P22 a statement has a gap", cooperative
    for name, story in stories.items():
        pays, entries = [it for it in story if it["step"] == "pay"], of_story[name]
        last = pays[-1]
        body = (last if name.startswith("f") else pays[0])["body"]
        whole = Counter((it["account"], side, it["amount"]) for side in ("debit", "credit") for it in body[side + "s"])
        applied, pays_money = Counter((it["account"], it["side"], it["amount"]) for it in entries), last["path"].endswith(("transfers", "accept"))
        if applied and applied != whole:
            yield "P2 half or twice", (name, entries)
        if last["status"] == 200 and pays_money and not applied:
            yield "P1 committed and lost", last
        if applied and (last["status"] in (402, 409) or not pays_money):
            yield "P2 paid despite a no", last
        if applied and all(it["status"] == 429 for it in pays):
            yield "P14 paid despite a 429", last
        if last["status"] == 409:
            yield "P14 a refused key is spent", last
        if last["status"] not in (200, 402, 429) and not name.startswith("f"):
            yield "P4 no outcome", last
        if last["status"] == 402 and last["answer"]["code"] not in (
            "expired",
            "shard_unavailable",
            "funds_held",
            "no_such_reservation",
            "too_late",
            "unsigned",
        ):
            yield "P20 a false reason", last
        for call in (it for it in story if it["step"] != "pay"):
            answer = call["answer"]
            if call["status"] not in (0, 200, 202, 429, 503) and (call["status"], call["step"]) != (405, "by key"):  # 76339acc has no such route.
                yield f"P15 a paid transfer gets a {call['status']} to a {call['step']}", call
            elif call["status"] == 200 and call["step"] == "read":
                lines = of_account[answer["account"]]
                count = bisect_right(lines, answer["height"], key=lambda it: it["height"])
                if answer["balance"] != (lines[count - 1]["balance"] if count else OPENING):
                    yield "P3 a false balance", call
                if answer["height"] < call["sent_seen"] or any(it["account"] == answer["account"] and it["height"] > answer["height"] for it in entries):
                    yield "P3 a stale balance", call
            elif call["status"] == 200 and call["step"] != "receipt":
                if any(answer.get(it) != last["answer"][it] for it in ("id", "status", "heights")):
                    yield f"P10 another outcome of a {call['step']}: {answer.get('status')}", (call, last["answer"])
    # A gateway of 76339acc shows no `booked_ms`.
    plain = lambda it: {"booked_ms": it.get("time_ms")} | {name: value for name, value in it.items() if name != "name"}
    for feed in record["feeds"]:
        truth = of_cooperative[feed["cooperative"]]
        if list(map(plain, feed["entries"])) != truth:
            wrong = next(((a, b) for a, b in zip(feed["entries"], truth) if plain(a) != b), None)
            yield "P23 a feed " + ("differs" if wrong else "does not reach the end"), (feed["cooperative"], len(feed["entries"]), len(truth), wrong)
    reached, ids = Counter(), {}
    for it in record["hooks"]:
        stream, cursor, cooperative = (it["to"], it["type"]), it["data"]["cursor"], int(it["to"].split("/")[1])
        if cursor > reached[stream] + 1:
            yield "a webhook skips", it
        reached[stream] = max(reached[stream], cursor)
        if ids.setdefault((cooperative, it["type"], cursor), event := (it["id"], plain(it["data"]), it["data"]["name"])) != event:
            yield "a webhook's event changes", (it, ids[cooperative, it["type"], cursor])
        if it["type"] == "entry.created" and [plain(it["data"])] != of_cooperative[cooperative][cursor - 1 : cursor]:
            yield "a webhook differs from the statement", (it, of_cooperative[cooperative][cursor - 1 : cursor])
    for (to, kind), cursor in reached.items():
        if kind == "entry.created" and cursor != len(of_cooperative[int(to.split("/")[1])]):
            yield "a webhook does not reach the end", (to, cursor)
    notices = Counter((key[0], name) for key, (_, _, name) in ids.items() if key[1] == "notice.created")
    yield from (("P21 a reservation has not two notices", it) for it in notices.items() if it[1] != 2)
    yield from (("P21 money is still held", it) for it in record["finals"] if it.get("held") != 0)
    yield from (("a receipt does not verify", it) for it in record["bad_receipts"])


def report(record: dict) -> int:
    broken, watched = list(judge(record)), record["watched"]
    for phase in dict.fromkeys(it["phase"] for it in watched):
        own = [it for it in watched if it["phase"] == phase]
        slowest = max((it["end"] - it["start"] for it in own if it["step"] == "pay"), default=0)
        name = lambda it: f"{it['step']} {it['status']} {it['answer'].get('code', '')}".strip() + f" of {it['cooperative']}" * (it["status"] == 429)
        print(f"{phase}: slowest payment {slowest:.1f} s;", dict(sorted(Counter(map(name, own)).items())))
    print("watched", len(watched), "feed entries", sum(len(it["entries"]) for it in record["feeds"]), "webhook events", len(record["hooks"]))
    print("broken", dict(Counter(it[0] for it in broken)))
    for promise, shown in dict(broken).items():
        print(promise, str(shown)[:1500])
    return int(bool(broken))
