#!/usr/bin/env bash
# With a retention under five days, a prune deletes the register of ISO 20022. A new gateway then pays yesterday's TxId again.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
import aging

def main():
    young_network()
    old = Gateway(1)
    def pay(gateway, id, payer="1:6"):
        return until(lambda: (said := pacs008(gateway, id, payer, "2:5"))[0] != "PDNG" and said, 40) or cannot(f"{id} stays pending")
    for day in 0, 3:  # The cooperative has used ISO 20022 for six days.
        pay(old, f"DAY-{day}"), move_on(3 * 86400)
    first = pay(old, "T-1", "1:5")
    age(prune=not CONTROL)
    pay(old, "TODAY")
    new = Gateway(1)
    again = pay(new, "T-1", "1:5")
    paid = 1000000 - ok(new.get("/v1/accounts/1:5"))["balance"]
    (right if paid == 1250 else wrong)(f"T-1, of 1250, got {first}, and 28 hours later {again}. The debtor has paid {paid}")

run(main)
PY
