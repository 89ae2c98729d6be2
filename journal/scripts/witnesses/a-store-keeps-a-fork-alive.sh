#!/usr/bin/env bash
# A shard forks while its store is away (L10), and halts once a witness is back. Its operators follow the runbook's "A fork".
# The shard must then go on. CONTROL=1: the store has no block of the lost branch.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=1)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote()
OLD, BEHIND, payer = shard(0, [0, 1, 2]), shard(0, [3, 4]), gateway(2)
def away(): os.rename("store", "away"); open("store", "w")
sleep(8); kill(*BEHIND); image(OLD)
if CONTROL: away()
for n in range(int(os.environ.get("LOST", 3))): payer.call("/v1/transfers", legs("2:7", "1:9", 700), key(f"rent{n}"))
sleep(9); kill(*PROCESSES); put_back(OLD); reboot()
if not CONTROL: away()
start(*OLD, *BEHIND)
pay = lambda: run("transfer --dir c3 --from 3:7=1.00 --to 3:1=1.00 --timeout 10")
for _ in range(15): pay().returncode == 0 or cannot("the shard did not fork")
os.remove("store"); os.rename("away", "store"); sleep(3); gateway(2, ready=False)
until(lambda: len(logged("has forked", OLD + BEHIND)) == 5) or cannot("the fork was not proved")
sleep(10); kill(*PROCESSES)
subprocess.run("rm -rf m?/replicas/0-[0-4]/data/fork c?/gateways/*/data/height c?/gateways/*/data/entries */client/headers */client/heights.json m?/replicas/0-[56]/data", shell=True)
if "backup/" in open(os.environ["RUNBOOK"]).read().split("## A fork")[1].split("## ")[0]: subprocess.run("rm -r store/*/*/0/backup", shell=True)
start(*ADDRESS); sleep(12)
after = pay(); print(run("status --dir aud --timeout 3").text)
if halted := glob.glob("m?/replicas/*/data/fork"): wrong(f"after the runbook's steps {len(halted)} replicas have halted again, and a transfer exits {after.returncode}")
right("the shard goes on") if after.returncode == 0 else wrong(f"after the runbook's steps a transfer exits {after.returncode}")
PY
