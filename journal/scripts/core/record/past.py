"""Gives a network 43 days of past, of which the first days can be pruned, and asks about those afterwards."""

import os, subprocess, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
import requests
from cluster import cannot

STEPS, STEP = 124, 30_000


class Past:
    def __init__(self, w):
        self.w, self.sent = w, []
        self.set(-STEPS * STEP)
        library = subprocess.run("faketime -m -f +0 printenv LD_PRELOAD".split(), capture_output=True, text=True).stdout.strip()
        self.env = dict(
            LD_PRELOAD=library,
            FAKETIME_TIMESTAMP_FILE=str(w / "clock"),
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
            FAKETIME_DISABLE_SHM="1",
        )
        os.environ.update(self.env)

    def set(self, offset):
        self.offset = offset
        (self.w / "clock.new").write_text(f"{offset:+d}\n")
        (self.w / "clock.new").rename(self.w / "clock")

    def call(self, g, path, body=None, key=None):
        http = requests.Session()
        http.trust_env = False
        a = http.request(
            "POST" if key else "GET", g["url"] + path, json=body, headers={"Authorization": "Bearer " + g["spend"], "Idempotency-Key": key}, timeout=70
        )
        return a.status_code, a.json() if "json" in a.headers.get("content-type", "") else {}

    def key(self, name):
        return f"{int((time.time() + self.offset) * 1000)}/{name}"

    def age(self, c, get):
        first = {g.coop: c.describe(g) for g in c.gateways}
        for i in range(1, STEPS + 1):
            self.set((i - STEPS) * STEP)
            time.sleep(0.1)

            def pay(coop):
                body = {"debits": [{"account": f"{coop}:4", "amount": 5}], "credits": [{"account": f"{(coop + 1) % 6}:{0 if i == 3 else 4}", "amount": 5}]}
                for path, body in [("/v1/transfers", body)] + [("/v1/reservations", {**body, "expires_in_s": 86400 * 20})] * (i in (4, 5, 100)):
                    status, ans = self.call(first[coop], path, body, key := self.key(path[4:]))
                    if "id" in (view := ans.get("request", ans)):
                        c.note("past", name=f"{coop}.{view['id']}", status=status)
                        self.sent.append((i, coop, path, body, key, status, view["id"]))

            list(ThreadPoolExecutor(6).map(pay, range(6)))
        time.sleep(3)
        self.books = {k: (get(g, "/v1/statement?limit=1000&names=true")["data"], get(g, "/v1/notices?after=0")["data"]) for k, g in first.items()}
        print("the past:", Counter(it[5] for it in self.sent), [tuple(map(len, b)) for b in self.books.values()], flush=True)
        for name in self.env:
            del os.environ[name]
        for node in c.replicas + c.gateways:
            c.kill(node)
        c.up()

    def ask_again(self, c):
        def ask(job):
            letter, (i, coop, path, body, key, status, id) = job
            own, other = (c.describe(next(g for g in c.gateways if g.name == f"g{k % 6}{letter}")) for k in (coop, coop + 1))
            payee = body["credits"][0]["account"]
            calls = {"repeat": (own, path, body, key), "receipt": (own, f"/v1/receipts/{id}")}
            if "reserv" in path:
                calls |= {"show": (other, f"{path}/{coop}.{id}"), "accept": (other, f"{path}/{coop}.{id}/accept", None, self.key(id + letter))}
            else:
                calls |= {
                    "get": (own, f"{path}/{id}"),
                    "return": (other, "/v1/returns", {"transfer": f"{coop}.{id}", "account": payee, "reason": "AC04", "amount": 1}, self.key(id + letter)),
                }
                ms = int(time.time() - 7200) * 1000
                calls |= {
                    "recent statement": (other, f"/v1/accounts/{payee}/statement?from_ms={ms}"),
                    "recent balance": (other, f"/v1/accounts/{payee}/balance?before_ms={ms}"),
                    "recent xml": (other, f"/v1/accounts/{payee}/statement.xml?from_ms={ms}&before_ms={ms + 3600000}"),
                }
            found = []
            for what, words in calls.items():
                got, ans = self.call(*words)
                found.append((i, letter, path[4:], status, what, got, ans.get("code") or ans.get("status")))
            return found

        jobs = [(letter, it) for letter in "za" for it in self.sent if it[0] in (3, 4, 100)]
        for line, n in sorted(Counter(x for it in ThreadPoolExecutor(30).map(ask, jobs) for x in it).items(), key=str):
            print("PAST", line, n)
