#!/usr/bin/env bash
# Four replicas get new disks, one at a time, so their logs begin again. After a payment, images from before that are put back, with no reboot.
# Those logs are longer than the markers say, so none gets amnesia. CONTROL=1: no new disks in between.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
OLD, BEHIND = shard(0, range(4)), "0-4"
for _ in range(80): must("transfer --dir c1 --from 1:1=0.01 --to 1:2=0.01")
kill(BEHIND); image(OLD)
for it in [] if CONTROL else OLD:
    kill(it); shutil.rmtree(folder(it) + "/data"); start(it)
    until(lambda: states()[it]["state"] == "voting") or cannot(f"{it} did not rejoin")
paid = must("transfer --dir c2 --from 2:7=7.00 --to 1:9=7.00 --json").json
kill(*PROCESSES); put_back(OLD)
for it in OLD: shutil.rmtree(store := machine(it) + "/archive"); open(store, "w")  # The stores are down.
for it in OLD: open(f"{it}.log", "w")
sleep(1); start(*OLD, BEHIND); sleep(4)
print("amnesia by marker:", logged("that the log lacks", OLD))
for _ in range(100):
    later = run("transfer --dir c3 --from 3:1=0.01 --to 3:2=0.01 --timeout 5 --json")
    if later.returncode: right("the shard stays stopped")
    if later.json["heights"]["0"] > paid["heights"]["0"]: break
shutil.rmtree("aud/client")
left = must("balance 2:7 --dir aud --timeout 5 --json").json
if left["balance"] == 1000000: wrong(f"a payment of 700 at {paid['heights']} is undone: the payer has 1000000 at height {left['height']}")
right("the payment stands")
PY
