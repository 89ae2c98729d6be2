#!/usr/bin/env bash
# A shard is resumed, and its gateway confirms a payment. Five replicas then return with images from WHEN: before, step5 or after.
# WITNESS: gateway, restarted, store or shard. SHARD: the one that is lost.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
WHEN, WITNESS, S = os.environ.get("WHEN", "before"), os.environ.get("WITNESS", "gateway"), int(os.environ.get("SHARD", 1))
deploy(shards=2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote()
payer, LOST, FIVE = gateway(S), shard(S), shard(S, range(5))
payer.call("/v1/transfers", legs(f"{S}:1", f"{S}:2", 1), key("first")); sleep(16)
if WHEN == "before": image(FIVE)
os.rename("store", "away"); open("store", "w")
for n in range(30): payer.call("/v1/transfers", legs(f"{S}:1", f"{S}:2", 1), key(f"lost{n}"))
kill(*LOST); os.remove("store"); os.rename("away", "store")
must(f"amend --dir aud halt {S} --timeout 60")
height = must(f"archive rebuild --dir aud --shard {S} --out rebuilt --json " + " ".join(f"--archive store/{i}" for i in range(1, 8))).json["shards"][0]["height"]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); must(f"archive resume --dir {machine(it)} rebuilt/{S}.backup --accept-loss-after {height}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, LOST))
if WHEN == "step5": image(FIVE)
start(*LOST)
must(f"amend --dir aud resume rebuilt/{S}.backup --timeout 60 --key " + " ".join(keys))
until(lambda: payer.call("/v1/transfers", legs(f"{S}:1", f"{S}:2", 1), key("back"))[0] == 200) or wrong("the shard did not resume")
if WHEN == "after": sleep(1); image(FIVE)
status, paid = payer.call("/v1/transfers", legs(f"{S}:7", f"{1 - S if WITNESS == 'shard' else S + 2}:9", 700), key("rent"))
if status != 200: cannot(f"the transfer got {status}")
if WITNESS == "store": sleep(10)
kill(*LOST, *[f"gateway-c{S}"] * (WITNESS != "gateway"), *shard(1 - S) * (WITNESS != "shard"))
if WITNESS != "store": os.rename("store", "away"); open("store", "w")
put_back(FIVE); reboot()
if WITNESS == "restarted": gateway(S, ready=False)
sleep(2); start(*FIVE); sleep(5)
other = run(f"transfer --dir c{S + 2} --from {S + 2}:7=1.00 --to {S + 2}:1=1.00 --timeout 5 --json")
if other.returncode == 0: wrong(f"{WHEN}, {WITNESS}: the five confirm a transfer at {other.json.get('heights')}, without the commit at {paid['heights']}")
if forks := logged("has forked", FIVE): wrong(f"{WHEN}, {WITNESS}: {forks} log a fork")
right(f"{WHEN}, {WITNESS}: exit {other.returncode}; {open(FIVE[0] + '.log').read().splitlines()[-1][-170:]}")
PY
