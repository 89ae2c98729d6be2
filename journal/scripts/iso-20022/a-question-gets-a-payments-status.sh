#!/usr/bin/env bash
# No fault. A bank numbers its payments and its returns alike, and dates them to the second. Payment 1001 pays. Return 1001 of the same second is
# lost on its way, and a pacs.028 that names a pacs.004 is told that it has paid. CONTROL=1 dates the return a second later.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} OLD_BIN=${OLD_BIN:-} exec python3 -B - <<'PY'
from iso import *

def main():
    network("--currency", "EUR")
    gateway, at = Gateway(1), now(0)
    send(gateway, pay(tx("1001", at))) == ["ACSC"] or cannot("no payment")
    said = send(gateway, ask("1001", now(0, 1) if CONTROL else at, "pacs.004.001.09"))
    (wrong if said == ["ACSC"] else right)(f"a return that never came is {said}")

run(main)
PY
