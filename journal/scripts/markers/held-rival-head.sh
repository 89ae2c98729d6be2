#!/usr/bin/env bash
# L10 forks a shard while its stores are not mounted. They then turn up. Is the fork proved, the head kept, and does a resume then work?
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=2)
OLD, BEHIND = shard(0, range(3)), shard(0, [3, 4]); FIVE = OLD + BEHIND
sleep(8); kill(*BEHIND); image(OLD)
must("transfer --dir c2 --from 2:7=7.00 --to 2:9=7.00 --json")
def stop(*names): [PROCESSES[it].terminate() for it in names]; [PROCESSES[it].wait() for it in names]; kill(*names)
stop(*OLD, "0-5", "0-6"); put_back(OLD); reboot()
stores = {it: glob.glob(machine(it) + "/archive/*/0")[0] for it in OLD}
for it in OLD: os.rename(stores[it], "away" + it)
start(*FIVE); sleep(3)
for _ in range(10): must("transfer --dir c0 --from 0:1=0.01 --to 0:2=0.01")
for it in OLD: shutil.rmtree(stores[it], ignore_errors=True); os.rename("away" + it, stores[it])
heads = lambda: [open(it + "/backup/head", "rb").read() for it in stores.values()]
lost = heads(); sleep(10)
print("forked:", logged("has forked", FIVE), "kept:", heads() == lost)
stop(*FIVE); start(*FIVE); sleep(9); stop(*FIVE); print("kept after restarts:", heads() == lost)
must("amend --dir aud halt 0 --timeout 60")
rebuilt = must(f"archive rebuild --dir aud --shard 0 --out rebuilt --json --archive {machine('0-5')}/archive").json["shards"][0]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); done = run(f"archive resume --dir {machine(it)} rebuilt/0.backup --accept-loss-after {rebuilt['height']}")
    if done.returncode:
        print(it, done.text[:200]); shutil.rmtree(glob.glob(machine(it) + "/archive/*/0")[0])
        must(f"archive resume --dir {machine(it)} rebuilt/0.backup --accept-loss-after {rebuilt['height']}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, shard(0)))
for it in shard(0): open(f"{it}.log", "w")
start(*shard(0)); sleep(8); t = time.time(); stop("0-0"); print("stop while waiting:", time.time() - t); start("0-0")
must("amend --dir aud resume rebuilt/0.backup --timeout 60 --key " + " ".join(keys)); all_vote(); sleep(9)
if logged("forked", shard(0)) or logged("falling behind", shard(0)) or heads() == lost: wrong("no backup after the resume")
right(f"held: {must('balance 2:7 --dir c2 --json').json['balance']}")
PY
