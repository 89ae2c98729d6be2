#!/usr/bin/env bash
# Commands with right clocks start around the end of a stall of 18 s. None may be told that a clock is wrong.
# SLOW=SECONDS puts two replicas' clocks that far behind. CONTROL=1: the shard is only idle.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import collections, random
SLOW = int(os.environ.get("SLOW", 0))
deploy(1); start(*shard(0, range(5))); start("0-5", "0-6", env=clock(-SLOW)); sleep(3)
must("transfer --dir c1 --from 1:1=0.01 --to 2:1=0.01 --timeout 40")
count, blamed = collections.Counter(), []
def pay(n):
    sleep(n * 0.25); done = run(f"transfer --dir c1 --from 1:{n}=0.01 --to 2:1=0.01 --timeout 30")
    count[done.returncode] += 1
    if done.returncode: blamed.append(done.text[:200])
for _ in range(int(os.environ.get("ROUNDS", 4))):
    three = [] if CONTROL else random.sample(shard(0, range(5)), 3)
    pause(*three); sleep(16); threading.Timer(2, lambda: resume(*three)).start()
    with ThreadPoolExecutor(12) as pool: list(pool.map(pay, range(12)))
(wrong if blamed else right)(f"exits {dict(count)} {blamed[:3]}")
PY
