#!/usr/bin/env bash
# With no fault, Python's statement of today never ends at a cooperative with 1,500 entries a second: each last page waits for a pulse, and is then no longer the last.
# CONTROL=1 stops the payments first. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
import datetime, threading

def main():
    network(shards=1)
    payer, payee, stop, ended = Gateway(1), Gateway(2), threading.Event(), {}
    def pay():
        credits = [{"account": f"2:{n}", "amount": 1} for n in range(500)]
        while not stop.is_set():
            due = time.time() + 1 / 3
            payer.post("/v1/transfers", {"debits": [{"account": "1:7", "amount": 500}], "credits": credits})
            payee.get("/readyz")  # As a load balancer does.
            time.sleep(max(0, due - time.time()))
    threading.Thread(target=pay, daemon=True).start()
    time.sleep(5)
    if CONTROL:
        stop.set()
    today, client = datetime.datetime.now(datetime.UTC).date(), payee.client()
    day = {"since": today, "before": today + datetime.timedelta(1)}
    reads = {"statement": lambda: list(client.statement(**day)), "period_statement": lambda: client.period_statement(**day).entries}
    for name in reads:
        threading.Thread(target=lambda name=name: ended.update({name: len(reads[name]())}), daemon=True).start()
    is_right = until(lambda: len(ended) == 2, 60)
    said = f"within 60 s, these ended: {ended}"
    stop.set()
    until(lambda: len(ended) == 2, 90) or cannot("they did not end after the payments had")
    (right if is_right else wrong)(said)

run(main)
PY
