"""Pays and follows a feed with the Python client, through a proxy that loses, spoils and replays
answers. Some clients are closed while a call is under way. It writes python.jsonl.

    python -m outside.library RECORD
"""

import contextlib
import http.client
import itertools
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from time import monotonic as now

from tallyport import Client, Network, TallyportError, dated_key, new_key

from .callers import RACERS, WINDING_DOWN
from .feeds import CATCHING_UP

COOPERATIVE = 2
PAYERS = 6  # threads
MISCHIEF = {None: 70, "lose": 8, "cut short": 4, "garble": 4, "bad gateway": 4, "replay": 10}


class Proxy(BaseHTTPRequestHandler):
    """A load balancer in front of the cooperative's two gateways."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        port = self.server.plan["gateways"][f"g{COOPERATIVE}{random.choice('ab')}"]
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, 20)) as gateway,
        ):
            gateway.request(self.command, self.path, body, dict(self.headers))
            answer = gateway.getresponse()
            fields = [
                (name, value)
                for name, value in answer.getheaders()
                if name.lower() not in ("transfer-encoding", "connection", "content-length")
            ]
            if self.path.startswith("/v1/feed"):
                self.stream(answer, fields)
            else:
                self.meddle(body, answer.status, fields, answer.read())

    def do_POST(self):
        self.do_GET()

    def begin(self, status, fields):
        self.send_response_only(status)
        for field in fields:
            self.send_header(*field)
        self.end_headers()

    def stream(self, answer, fields):
        """Passes a feed on, and cuts it at any byte."""
        self.begin(answer.status, fields)
        left = random.randrange(100_000)
        while left and (part := answer.read1(left)):
            self.wfile.write(part)
            left -= len(part)

    def meddle(self, body, *answer):
        first = self.server.answers.setdefault(body, answer) if body else answer
        mischief = random.choices(list(MISCHIEF), MISCHIEF.values())[0]
        status, fields, content = first if mischief == "replay" else answer
        if mischief == "lose":
            return
        if mischief == "bad gateway":
            status, fields, content = 502, [("Content-Type", "text/html")], b"<p>Bad gateway"
        if mischief == "garble":
            content = content[: len(content) // 2] + bytes(8)
        self.begin(status, [*fields, ("Content-Length", len(content))])
        self.wfile.write(content[: len(content) // 2] if mischief == "cut short" else content)


class Program:
    def __init__(self, folder):
        self.folder, self.plan = folder, json.loads((folder / "plan.json").read_text())
        self.network = Network.load(folder / "network.toml")
        self.file, self.lock = (folder / "python.jsonl").open("w", buffering=1), threading.Lock()
        self.numbers, self.cursor = itertools.count(), 0
        self.proxy = ThreadingHTTPServer(("127.0.0.1", self.plan["proxy_port"]), Proxy)
        self.proxy.plan, self.proxy.answers = self.plan, {}
        threading.Thread(target=self.proxy.serve_forever, daemon=True).start()

    def write(self, line):
        with self.lock:
            self.file.write(json.dumps(line, default=str) + "\n")

    def client(self, timeout):
        url, token = f"http://127.0.0.1:{self.proxy.server_port}", self.plan["tokens"][COOPERATIVE]
        return Client(url, token["spend"], self.network, timeout=timeout)

    def pay(self, number):
        """Standing orders: each pays the same body a few times, with a new key each time."""
        chance = random.Random(f"{self.plan['seed']}/python/{number}")
        while now() < self.plan["end"]:
            payer, payee = chance.sample(range(RACERS.stop, self.plan["members"]), 2)
            body = (
                {f"{COOPERATIVE}:{payer}": 5},
                {f"{chance.randrange(self.plan['cooperatives'])}:{payee}": 5},
            )
            reference = f"python-{next(self.numbers)}"
            for count in range(chance.randint(1, 4)):
                dated = dated_key(f"{reference}-{count}", datetime.now(UTC))
                key = dated if chance.random() < 0.3 else new_key()
                while self.call(chance, body, key, reference) == "Unknown":
                    if now() > self.plan["end"] + WINDING_DOWN:
                        return
                time.sleep(chance.uniform(0, 0.3))

    def call(self, chance, body, key, reference):
        """Makes one call, and returns the name of what it returned."""
        line = {"key": key, "reference": reference, "start": now()}
        for side, legs in zip(("debits", "credits"), body, strict=True):
            line[side] = [{"account": name, "amount": amount} for name, amount in legs.items()]
        with self.client(timeout=chance.choice((0.3, 3, 10))) as client:
            if chance.random() < 0.15:  # The program shuts down while a thread waits.
                threading.Timer(chance.uniform(0, 0.1), client.close).start()
            try:
                outcome = client.transfer(*body, idempotency_key=key, reference=reference)
                line |= {"returned": type(outcome).__name__, "id": outcome.id}
            except Exception as error:  # The promise is of any exception.
                line |= {"returned": None, "raised": repr(error)}
        self.write(line | {"end": now()})
        return line["returned"]

    def follow(self):
        while True:
            with contextlib.suppress(TallyportError), self.client(timeout=30) as client:
                for entry in client.feed(after=self.cursor):
                    self.write({"entry": asdict(entry), "cooperative": COOPERATIVE})
                    self.cursor = entry.cursor
            time.sleep(0.1)

    def run(self):
        self.write({"entry": None, "cooperative": COOPERATIVE})
        threading.Thread(target=self.follow, daemon=True).start()
        time.sleep(max(0, self.plan["start"] - now()))
        with ThreadPoolExecutor(PAYERS) as threads:
            list(threads.map(self.pay, range(PAYERS)))
        (self.folder / "python.paid").touch()
        while not (self.folder / "ends.json").exists():
            time.sleep(0.2)
        end = json.loads((self.folder / "ends.json").read_text())[COOPERATIVE]
        deadline = now() + CATCHING_UP
        while self.cursor < end and now() < deadline:
            time.sleep(0.1)


if __name__ == "__main__":
    Program(Path(sys.argv[1])).run()
