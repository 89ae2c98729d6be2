#!/usr/bin/env bash
# No fault. A cooperative has two gateways, one beside its shard and one ROUND_TRIP_MS (80) away. The near one gets some 40 payments of ISO 20022 a second.
# The far one's then never pay. CONTROL=1 sends the near one's as JSON.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} OLD_BIN=${OLD_BIN:-} exec python3 -B - <<'PY'
from iso import *
import random

def main():
    network("--currency", "EUR")
    near, far = Gateway(1), Gateway(1, round_trip_ms=setting("ROUND_TRIP_MS", 80))

    def settle(gateway, seconds):
        message, began = pay(tx(payer=f"1:{random.randrange(1000)}", at=now(3))), time.time()
        until(lambda: send(gateway, message) == ["ACSC"], seconds)
        return round(time.time() - began, 1)

    max(settle(near, 55), settle(far, 55)) < 55 or cannot("no payment")
    ends = time.time() + 30

    def load(_):
        while time.time() < ends + 8:
            near.post("/v1/transfers", legs("1:7", "2:9", 1)) if CONTROL else settle(near, 10)
            time.sleep(0.2 * random.random())

    with ThreadPoolExecutor(8) as threads:
        threads.map(load, range(8))
        waits = []
        while time.time() < ends:
            waits.append(settle(far, ends - time.time()))
    (wrong if max(waits) > 10 else right)(f"the far gateway's payments waited {waits} s")

run(main)
PY
