#!/usr/bin/env bash
# Three machines' images are put back under another user, without a reboot. Neither user is root.
# WAY=whole: all seven whole disks change their user and back, and must go on. CONTROL=1: the user stays.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib
os.chmod(W, 0o755); lib.T = shutil.copy(T, W)
def give(user, replicas): subprocess.run(["chown", "-R", f"{user}:{user}", *map(machine, replicas)], check=True)
deploy(shards=1); give(62001, ADDRESS); start(*ADDRESS); all_vote()
OLD, BEHIND = shard(0, range(3)), shard(0, [3, 4])
must("transfer --dir c1 --from 1:1=0.01 --to 1:2=0.01")
if os.environ.get("WAY") == "whole":
    for user in 62002, 62001:
        kill(*PROCESSES); give(user, ADDRESS); start(*ADDRESS)
        if run("transfer --dir c1 --from 1:1=0.01 --to 1:2=0.01 --timeout 40").returncode: wrong("the shard has stopped")
    (wrong if logged("that the log lacks", ADDRESS) else right)(f"amnesia: {logged('that the log lacks', ADDRESS)}")
kill(*BEHIND); image(OLD)
paid = must("transfer --dir c2 --from 2:7=7.00 --to 1:9=7.00 --json").json
kill(*PROCESSES); put_back(OLD)
for it in OLD: shutil.rmtree(store := machine(it) + "/archive", ignore_errors=True); open(store, "w")  # The stores are down.
give(62001 if CONTROL else 62002, OLD)
sleep(1); start(*OLD, *BEHIND); sleep(4)
print(sorted(os.listdir("/dev/shm")), "amnesia by marker:", logged("that the log lacks", OLD))
for _ in range(100):
    later = run("transfer --dir c3 --from 3:1=0.01 --to 3:2=0.01 --timeout 5 --json")
    if later.returncode: (right if logged("that the log lacks", OLD) else cannot)("the shard stays stopped")
    if later.json["heights"]["0"] > paid["heights"]["0"]: break
shutil.rmtree("aud/client")
left = must("balance 2:7 --dir aud --timeout 5 --json").json
if left["balance"] == 1000000: wrong(f"a payment of 700 at {paid['heights']} is undone: the payer has 1000000 at height {left['height']}")
right("the payment stands")
PY
