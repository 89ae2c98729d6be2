#!/usr/bin/env bash
# After a prune by 0.2.0's command (in OLD_BIN), a new gateway takes the pruned register for an empty one, and pays yesterday's TxId again.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *

def main():
    earlier = os.path.join(os.environ.get("OLD_BIN") or cannot("set OLD_BIN"), "tallyport")
    young_network()
    old = Gateway(1)
    def pay(gateway, id, payer="1:6"):
        return until(lambda: (said := pacs008(gateway, id, payer, "2:5"))[0] != "PDNG" and said, 25)
    first = pay(old, "T-1", "1:5") or cannot("T-1 stays pending")
    age(prune=False)
    CONTROL or subprocess.run([earlier, "archive", "prune", "--yes", "--dir", "net"], check=True)
    pay(old, "TODAY") or wrong("the gateway that has the whole register does not pay")
    new = Gateway(1)
    again = pay(new, "T-1", "1:5") or pacs008(new, "T-1", "1:5", "2:5")
    paid = 1000000 - ok(new.get("/v1/accounts/1:5"))["balance"]
    move_on(4 * 86400)
    pay(new, "LATER") or wrong("the new gateway does not pay once the pruned pages are over five days old")
    (right if paid == 1250 else wrong)(f"T-1, of 1250, got {first}, and 28 hours later {again}. The debtor has paid {paid}")

run(main)
PY
