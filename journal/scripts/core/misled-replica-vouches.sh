#!/usr/bin/env bash
# Two liars and a retired key make a payment final with two replicas that missed the change of seat. A folder of the payer's
# that knows of the change looks the payment up, while the other three replicas are slow. It must not be told that it has committed.
# CONTROL=1: the two misled replicas are down when it asks.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import misleading
from misleading import *
misleading.CONTROL = False
prepare()
must("amend --dir aud seat 0-6 --timeout 60")
must("transfer --dir c1 --from 1:7=7.00 --to 2:9=7.00")
shutil.copytree("early", "informed")
shutil.copy("aud/network.toml", "informed")
asker = os.environ.get("ASKER", "informed")
pause(*REST, "new")
mislead()
false = must("transfer --dir early --from 1:7=500.00 --to 2:9=500.00 --timeout 30 --json").json
kill("0-6", *(LAGGING if CONTROL else []))
if os.environ.get("REACHES_ALL"):
    resume(*REST, "new")
for _ in range(4):
    told = run(f"lookup --dir {asker} {false['name']} --timeout 5")
    print(told.returncode, told.text)
    if told.returncode == 0 or "has committed" in told.text:
        resume(*REST, "new")
        wrong("exit 0 for a commit that the shard never made: " + run("balance --dir c1 1:7").text)
right("the false payment was not believed")
PY
