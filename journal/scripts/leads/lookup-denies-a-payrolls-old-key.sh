#!/usr/bin/env bash
# A payroll is first run when its key is 300,000 requests old. On another machine a lookup of the key says "Make a new one".
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1 sends only 50,000.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from lib.connectors import *
import re

network()
gateway = Gateway(1)
Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(f"1:{n % 50},3:{n % 50},1,r{n}\n" for n in range(50000)))
said = [run("transfer", "--csv", "filler.csv", "--name", n, "--line-by-line", "--timeout", 60, "--as", 1).stdout for n in range(1 if CONTROL else 6)]
key = f"{int(''.join(re.search('([0-9a-f]{8})-([0-9a-f]{4})-8', said[0]).groups()), 16)}/wages"
time.sleep(65)
for _ in range(100):  # Each block forgets only so many ids.
    gateway.pay("1:7", "1:9", 5)
Path("may.csv").write_text("from,to,amount,reference\n1:7,2:9,1250,May\n")
run("transfer", "--csv", "may.csv", "--key", key, "--as", 1)
[id] = [it.name for it in (NET / "client/payrolls").iterdir() if len(it.name) == 36]
shutil.rmtree(NET / "client")
done = run("lookup", id, "--as", 1, check=False)
(wrong if done.returncode == 1 else right)(f"the payroll has paid, and a lookup exits {done.returncode}: {' '.join(done.stdout.split())}")
PY
