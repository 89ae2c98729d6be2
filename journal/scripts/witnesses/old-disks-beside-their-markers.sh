#!/usr/bin/env bash
# Three volumes are put back without a reboot, so each machine's marker proves that its log has lost votes. No other witness is up.
# They must not undo the payment. CONTROL=1: the disks are intact, and the five must go on.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
OLD, BEHIND = shard(0, [0, 1, 2]), shard(0, [3, 4])
kill(*BEHIND); pause(*OLD)
for it in OLD: shutil.copytree(machine(it), f"image{it}", ignore=shutil.ignore_patterns("original*"))
resume(*OLD)
paid = must("transfer --dir c2 --from 2:7=7.00 --to 1:9=7.00 --json").json
kill(*PROCESSES)
for it in [] if CONTROL else OLD: shutil.rmtree(place := machine(it)); os.rename(f"image{it}", place)
sleep(float(os.environ.get("DOWN", 1))); start(*OLD, *BEHIND); sleep(4)
left = run("balance 2:7 --dir aud --timeout 5 --json").json
if left.get("balance") == 1000000 and left["height"] >= paid["heights"]["0"]: wrong(f"a payment of 700 at {paid['heights']} is undone: the payer has 1000000 at height {left['height']}")
if CONTROL and left.get("balance") != 999300: wrong(f"intact disks did not go on: {left}")
right("the payment stands" if CONTROL else "the shard stays stopped")
PY
