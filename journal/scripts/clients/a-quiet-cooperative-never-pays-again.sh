#!/usr/bin/env bash
# No fault. The retention has once been one day, and this release prunes. A cooperative whose entries are all over 37 days old then pays no ISO 20022, even six days later.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(dirname "$(realpath "$0")")
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
import aging

def main():
    young_network(1)
    cli("transfer", "--from", "1:9=1.00", "--to", "2:9=1.00")[0] == 0 or cannot("no payment")
    cli("amend", "rules", "--retention-days", 40)[0] == 0 or cannot("no amendment")
    aging.retention_days = 40
    move_on(20 * 86400)
    age(prune=not CONTROL) or cannot("nothing is old enough")
    gateway = Gateway(2)
    for days in 0, 6:
        move_on(days * 86400)
        said = until(lambda: (it := pacs008(gateway, f"T-{days}", "2:9", "0:5"))[0] != "PDNG" and it, 15) or pacs008(gateway, "U", "2:9", "0:5")
        print(days, said)
    (right if said[0] == "ACSC" else wrong)(f"six days after the prune and its first try, a payment gets {said}")

run(main)
PY
