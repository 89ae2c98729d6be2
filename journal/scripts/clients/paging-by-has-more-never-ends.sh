#!/usr/bin/env bash
# A caller who pages an open period by has_more never ends at a cooperative with 2,500 entries a second. PAGE is the limit.
# CONTROL=1 stops the payments first. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
import threading

def main():
    network(shards=1)
    payer, payee, stop = Gateway(1), Gateway(2), threading.Event()
    def pay():
        credits = [{"account": f"2:{n}", "amount": 1} for n in range(500)]
        while not stop.is_set():
            due = time.time() + 1 / 5
            payer.post("/v1/transfers", {"debits": [{"account": "1:7", "amount": 500}], "credits": credits})
            time.sleep(max(0, due - time.time()))
    def probe():  # As a load balancer does.
        while not stop.wait(1):
            payee.get("/readyz")
    for job in pay, probe:
        threading.Thread(target=job, daemon=True).start()
    time.sleep(5)
    if CONTROL:
        stop.set()
    began, page = time.time(), {"next": 0, "has_more": True}
    query = f"balances=true&limit={setting('PAGE', 1000)}&before_ms={int(began * 1000) + 3600_000}"
    while page["has_more"] and time.time() < began + 40:
        page = ok(payee.get(f"/v1/statement?{query}&after={page['next']}"))
    stop.set()
    (wrong if page["has_more"] else right)(f"after {time.time() - began:.1f} s it is at {page['next']} of {ok(payee.get('/v1/entries/progress'))['latest']}")

run(main)
PY
