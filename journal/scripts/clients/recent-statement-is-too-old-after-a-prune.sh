#!/usr/bin/env bash
# After a prune, a quiet cooperative's statement of the last hour is called beyond the retention, a payroll with a new key cannot be paid, and its first payments of ISO 20022 stay PDNG.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
import aging

def main():
    young_network(40)
    cli("transfer", "--from", "1:9=1.00", "--to", "2:9=1.00")[0] == 0 or cannot("no payment")
    move_on(20 * 86400)
    age(prune=not CONTROL) or cannot("nothing is old enough")
    cli("transfer", "--from", "0:9=1.00", "--to", "2:9=1.00")[0] == 0 or cannot("no payment")
    since = int((time.time() + aging.offset_s - 3600) * 1000)
    gateways = Gateway(1), Gateway(2)
    got = [it.get(f"/v1/{file}?from_ms={since}").status_code for it in gateways for file in ("statement", "statement.csv")]
    iso = pacs008(gateways[1], "T-1", "2:9", "0:5")[0]
    Path("wages.csv").write_text("from,to,amount\n1:30,2:31,100\n")
    code, said = cli("transfer", "--csv", "wages.csv", "--key", subprocess.check_output([T, "key"], text=True).strip())
    print(said)
    is_right = set(got) == {200} and iso == "ACSC" and code == 0
    (right if is_right else wrong)(f"statements of the last hour get {got}, a new pacs.008 {iso}, and a payroll with a new key exits {code}")

run(main)
PY
