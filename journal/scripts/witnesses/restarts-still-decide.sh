#!/usr/bin/env bash
# Random restarts, reboots and outages with intact disks. After each, a transfer must be decided within 10 s.
# SEED chooses them. OLD_BIN=folder starts half of the processes from that release. SEAT=1 changes a seat first.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib, random
r, NEW = random.Random(os.environ.get("SEED", "1")), T
def pick(): lib.T = r.choice([NEW, os.environ.get("OLD_BIN", os.path.dirname(NEW)) + "/tallyport"])
deploy(shards=2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
def up(it):
    pick(); spawn("new", "replica new/replicas/1-6") if it == "new" else start(it)
for it in ADDRESS: up(it)
all_vote(); mine, worst, is_busy = shard(1), 0, False
pick(); payer, other = gateway(1), gateway(3)
if os.environ.get("SEAT"): nominate("1-6"); sleep(2); must("amend --dir aud seat 1-6 --timeout 60"); sleep(3); kill("1-6"); mine[6] = "new"
def busy():
    for n in range(10**7): sleep(0.03); is_busy and other.call("/v1/transfers?wait=1", legs("3:7", "2:9", 1), key(f"b{n}"))
threading.Thread(target=busy, daemon=True).start()
for n in range(int(os.environ.get("ROUNDS", 22))):
    order, is_busy = r.sample(mine, 7), r.random() < 0.5
    down, rest = order[:(d := r.choice([0, 1, 2, 2]))], order[d:]
    again, is_reboot, no_store, away = rest[:r.randint(1, 7)], r.random() < 0.5, r.random() < 0.3, shard(0)[:r.choice([0, 0, 3, 7])]
    sleep(r.choice([0, 0.5, 2]))
    if no_store: os.rename("store", "away"); subprocess.run("rm -rf store; touch store", shell=True)
    pause(*away); kill(*down); sleep(r.choice([0, 0.5])); kill(*again)
    if is_reboot: reboot()
    if r.random() < 0.2: kill("gateway-c1"); pick(); payer = gateway(1, ready=False)
    gap = r.choice([0, 0, 0.3, 0.7])
    for it in again: sleep(gap); up(it)
    began = time.monotonic(); status, answer = payer.call("/v1/transfers?wait=30", legs("1:7", "1:9", 1), key(f"p{n}")); took = time.monotonic() - began
    line = f"round {n}: down {down}, restarted {again}, reboot {is_reboot}, no store {no_store}, {len(away)} of shard 0 paused, busy {is_busy}: {status} in {took:.1f} s"
    if took > 3.5 or status != 200: print(line, answer if status != 200 else "")
    if took > 10: wrong(line + "\n" + run("status --dir aud --timeout 3").text)
    worst = max(worst, took); resume(*away)
    if no_store: subprocess.run("rm -rf store; mv -T away store || (cp -a away/. store; rm -r away)", shell=True)
    for it in down: up(it)
lib.T = NEW; sleep(8)
if len(v := [k for k, it in states().items() if it["state"] == "voting"]) != 14: wrong(f"only these vote: {v}")
if bad := logged('amnesia":true', mine) + logged("has forked", mine) + logged("panicked", mine): print("look at", bad)
right(f"the longest wait was {worst:.1f} s, and the audit exits {run('audit --dir aud').returncode}")
PY
