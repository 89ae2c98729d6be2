#!/usr/bin/env bash
# As abandoned-block-after-a-seat-change.sh, but the next term has no final block yet, and the liars then stay silent.
# Five correct replicas are connected, so a transfer must be decided.
# CONTROL=1: the retired key is destroyed, and takes no part.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from misleading import *
prepare()
must("amend --dir aud seat 0-6 --timeout 60 --propose seat.toml")
must("amend --dir aud sign seat.toml")
pause("new")
run("amend --dir aud submit seat.toml --timeout 8")
if "a term has begun" not in open("0-2.log").read():
    cannot("the term did not end")
mislead()
resume("new")
sleep(8)
change_sides()
firewall([])
last = run("transfer --dir c1 --from 1:7=1.00 --to 2:9=1.00 --timeout 40")
print(run("status --dir aud").text)
if last.returncode:
    wrong(f"with five correct replicas connected for 40 s, a transfer exits {last.returncode}")
right("the shard goes on")
PY
