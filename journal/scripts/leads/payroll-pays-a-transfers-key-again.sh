#!/usr/bin/env bash
# A single transfer pays under a key. A payroll with the same payment and the same --key pays it again.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1 runs the payroll first.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from lib.connectors import *

network()
key = run("key").stdout.strip()
Path("may.csv").write_text("from,to,amount,reference\n1:7,2:9,1250,May\n")
ways = [["--from", "1:7=12.50", "--to", "2:9=12.50", "--reference", "May"], ["--csv", "may.csv"]]
codes = [run("transfer", *way, "--key", key, check=False).returncode for way in ways[:: -1 if CONTROL else 1]]
got = json.loads(run("balance", "2:9", "--json").stdout)["balance"] - 1000000
(right if got == 1250 else wrong)(f"the two commands exit {codes}, and the payee has got {got} of 1250")
PY
