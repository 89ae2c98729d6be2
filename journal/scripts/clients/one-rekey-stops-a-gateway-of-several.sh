#!/usr/bin/env bash
# One of three cooperatives replaces its own key, on its own machine. After the next crash the gateway of all three never starts again.
# CONTROL=1 leaves out the rekey.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *

def main():
    network()
    shared = Gateway(1, start=False)
    for coop in 2, 3:
        shutil.copy(f"net/cooperatives/{coop}.key", f"{shared.folder}/cooperatives")
    shared.coop = "1,2,3"
    shared.start("/healthz") or cannot("it did not start")
    if not CONTROL:
        code, said = subprocess.getstatusoutput(f"{T} amend --dir net rekey 3")
        code == 0 or cannot(said)
    time.sleep(3)
    ok(shared.post("/v1/transfers", legs("1:7", "2:9", 1)))
    time.sleep(2)
    print("cooperative 1 still pays. The log so far:", open(shared.log).read()[-400:])
    shared.process.kill(), shared.process.wait()
    if not shared.start("/healthz"):
        wrong(f"cooperatives 1 and 2 have no gateway. It exits {shared.process.poll()}: " + open(shared.log).read().splitlines()[-1])
    ok(shared.post("/v1/transfers", legs("1:7", "2:9", 1)))
    right("it started again, and cooperative 1 pays")

run(main)
PY
