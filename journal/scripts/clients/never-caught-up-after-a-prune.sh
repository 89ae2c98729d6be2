#!/usr/bin/env bash
# A gateway that lacks entries which are pruned says for ever that it has yet to copy them.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *

def main():
    young_network(40)
    cli("transfer", "--from", "1:9=1.00", "--to", "2:9=1.00")[0] == 0 or cannot("no payment")
    age(prune=not CONTROL) or cannot("nothing is old enough")
    cli("transfer", "--from", "1:9=1.00", "--to", "2:9=1.00")[0] == 0 or cannot("no payment")
    gateway = Gateway(2)
    is_right = until(lambda: ok(gateway.get("/v1/entries/progress"))["caught_up"], 40)
    (right if is_right else wrong)(gateway.get("/v1/entries/progress").text)

run(main)
PY
