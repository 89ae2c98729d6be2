#!/usr/bin/env bash
# L48's scene, on a shard that lost one old segment long before. Its replicas then copy no open segment, so the resume loses that too.
# CONTROL=1: no old segment is lost.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=2)
subprocess.run(r"sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml", shell=True, check=True)
def fill(name, c):
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"{c}:{n % 20},{c}:{20 + n % 19},1,{name}{n:0130}\n" for n in range(30000)))
    must(f"transfer --dir c{c} --csv filler.csv --key {key(name)} --line-by-line --timeout 60")
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote(); sleep(8)
fill("a", 3); sleep(12)
for it in [] if CONTROL else glob.glob("store/?/*/1/segments/*/*/001"): os.remove(it)
kill(*shard(1)); start(*shard(1)); all_vote(); sleep(10)
os.rename("store", "away"); open("store", "w")
fill("b", 1)
sleep(11)
paid = must("transfer --dir c3 --from 3:7=7.00 --to 3:9=7.00 --json").json["id"]
kill(*shard(1, [0, 1, 2]))
os.remove("store"); os.rename("away", "store")
sleep(9); kill(*shard(1, [3, 4, 5, 6]))
must("amend --dir aud halt 1 --timeout 60")
rebuilt = must("archive rebuild --dir aud --shard 1 --out rebuilt --json " + " ".join(f"--archive store/{i}" for i in range(1, 8))).json["shards"][0]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); must(f"archive resume --dir {machine(it)} rebuilt/1.backup --accept-loss-after {rebuilt['height']}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, shard(1))); start(*shard(1))
must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys))
balance = must("balance 3:9 --dir c3 --json --timeout 60").json["balance"]
if balance != 999200: cannot("the payment was not kept")
asked = [run(f"{it} --dir c3 --timeout 20") for it in [f"lookup {paid}"]]
if any(it.returncode for it in asked): wrong(f"the balance has the payment, but {rebuilt['missing_segments']} segment is gone: {[(it.returncode, it.text[:90]) for it in asked]}")
right("the last payment has its receipt and its entries")
PY
