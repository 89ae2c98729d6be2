#!/usr/bin/env bash
# With right clocks, a quiet cooperative's last entry is only in the stores, which are down. CONTROL=1: they are up.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(1); small_logs()
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote(); pay(); fill("a", 30000); sleep(12)
if not CONTROL: os.rename("store", "away"); open("store", "w")
for binary in filter(None, (OLD, NEW)):
    use(binary); it = run("accounts 1 --dir c1 --csv --timeout 15"); print(binary, it.returncode, round(it.took, 2), it.text[:150])
if it.returncode: wrong("the list of present balances is refused")
right("the list needs no history")
PY
