#!/usr/bin/env bash
# On a new network, the first ISO payment of an account with many JSON debits is PDNG. CONTROL=1 pays from a quiet account.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR", shards=1); g = Gateway(1); stop = time.time() + setting("LOAD_S", 60)
    def work(_):
        n = 0
        while time.time() < stop and n < 700:
            n += g.post("/v1/transfers", {"debits": [{"account": "1:7", "amount": 900}], "credits": [{"account": f"1:{m}", "amount": 1} for m in range(100, 1000)]} if n % 2 else
               {"credits": [{"account": "1:7", "amount": 900}], "debits": [{"account": f"1:{m}", "amount": 1} for m in range(100, 1000)]}).status_code == 200
        return n
    print(sum(ThreadPoolExecutor(8).map(work, range(8))), "transfers of 901 legs")
    g.restart(); timed("0.2.0", old_gateway(1), pay(tx()))
    began, message = time.time(), pay(tx(payer="1:8" if CONTROL else "1:7", e2e="E"))
    while "PDNG" in timed("now", g, message)[0] and time.time() < began + 100: pass
    took = time.time() - began
    (wrong if took > 10 else right)(f"the outcome took {took:.1f} s")
run(main)
PY
