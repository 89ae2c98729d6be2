#!/usr/bin/env bash
# A client/ folder is copied to a successor network. Its heights still count there, so `balance` times out, with no word of why.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1 copies nothing.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from lib.connectors import *

dev, gateway = network(), Gateway(1)
for _ in range(200):
    gateway.pay("1:7", "1:8", 1)
gateway.process.terminate()
run("balance", "1:7")
succeed(dev)
CONTROL or shutil.copytree("old/client", NET / "client", dirs_exist_ok=True)
done = run("balance", "1:7", check=False)
(wrong if done.returncode and "another network" not in done.stderr else right)(f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
PY
