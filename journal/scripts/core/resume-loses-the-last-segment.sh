#!/usr/bin/env bash
# The stores are down while a shard is busy, so their next backup begins with a new snapshot. Just as they are back, the shard loses three disks.
# The other four and their stores last 9 s more, where the runbook asks for 7. The resume keeps every payment, but the last ones' entries and receipts are gone.
# CONTROL=1: the stores are never down.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote(); sleep(8)
if not CONTROL: os.rename("store", "away"); open("store", "w")
for name in "abc":  # More than a log keeps.
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"1:{n % 20},1:{20 + n % 19},1,{name}{n:0130}\n" for n in range(50000)))
    must(f"transfer --dir c1 --csv filler.csv --key {key(name)} --line-by-line --timeout 60")
sleep(11)
paid = must("transfer --dir c3 --from 3:7=7.00 --to 3:9=7.00 --json").json["id"]
kill(*shard(1, [0, 1, 2]))
if not CONTROL: os.remove("store"); os.rename("away", "store")
sleep(9); kill(*shard(1, [3, 4, 5, 6]))
must("amend --dir aud halt 1 --timeout 60")
rebuilt = must("archive rebuild --dir aud --shard 1 --out rebuilt --json " + " ".join(f"--archive store/{i}" for i in range(1, 8))).json["shards"][0]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); must(f"archive resume --dir {machine(it)} rebuilt/1.backup --accept-loss-after {rebuilt['height']}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, shard(1))); start(*shard(1))
must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys))
balance = must("balance 3:9 --dir c3 --json --timeout 60").json["balance"]
if balance != 1000700: cannot("the payment was not kept")
asked = [run(f"{it} --dir c3 --timeout 20") for it in (f"lookup {paid}", "statement 3")]
if any(it.returncode for it in asked): wrong(f"the balance has the payment, but {rebuilt['missing_segments']} segment is gone: {[(it.returncode, it.text[:90]) for it in asked]}")
right("the last payment has its receipt and its entries")
PY
