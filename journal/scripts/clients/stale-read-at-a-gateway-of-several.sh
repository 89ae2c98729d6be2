#!/usr/bin/env bash
# No fault. A gateway of several confirms a payment from cooperative 1 to 3. The next read on the same connection, with the token of 3, lacks it.
# Both are on one shard. CONTROL=1 carries the Tallyport-Seen of one cooperative over to the other by hand.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *

def main():
    network()
    shared = Gateway(1, start=False)
    shutil.copy("net/cooperatives/3.key", f"{shared.folder}/cooperatives")
    shared.coop, paid, stale = "1,3", 0, 0
    for _ in range(4):  # Each start picks other replicas to ask.
        shared.start("/healthz") or cannot("it did not start")
        payee = {"Authorization": "Bearer " + open(f"{shared.folder}/gateways/3/spend.token").read().strip()}
        for _ in range(100):
            ok(commit := shared.post("/v1/transfers", legs("1:7", "3:9", 1)))
            paid += 1
            read = ok(shared.get("/v1/accounts/3:9", headers=payee | ({"Tallyport-Seen": commit.headers["Tallyport-Seen"]} if CONTROL else {})))
            if read["balance"] != 1000000 + paid:
                stale or print(f"payment {paid} committed at", commit.json()["heights"], "and then:", read)
                stale += 1
        end(shared.process)
    (wrong if stale else right)(f"{stale} of {paid} balances lack a payment that the same gateway had just confirmed")

run(main)
PY
