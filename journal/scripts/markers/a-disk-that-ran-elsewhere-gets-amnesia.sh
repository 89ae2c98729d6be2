#!/usr/bin/env bash
# Three replicas run for a while with other markers, as on standby machines or under another user, and come back with the same disks.
# Their logs have been pruned past what the first markers name, so they get amnesia. CONTROL=1: they never leave.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=1)
subprocess.run(r"sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml", shell=True, check=True)
start(*ADDRESS); all_vote()
MOVED = shard(0, range(3))
must("transfer --dir c1 --from 1:1=0.01 --to 1:2=0.01")
for it in [] if CONTROL else MOVED:
    kill(it)
    line = f"mount -t tmpfs standby /dev/shm && exec {T} replica {folder(it)} >>{it}.log 2>&1"
    PROCESSES[it] = subprocess.Popen(["unshare", "--mount", "sh", "-c", line]); all_vote()
for name in "ab":  # More than a log keeps.
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"1:{n % 20},1:{20 + n % 19},1,{name}{n:0130}\n" for n in range(50000)))
    must(f"transfer --dir c1 --csv filler.csv --key {key(name)} --line-by-line --timeout 60")
kill(*MOVED); start(*MOVED); sleep(4)
later = run("transfer --dir c3 --from 3:1=0.01 --to 3:2=0.01 --timeout 30")
if later.returncode: wrong(f"seven whole disks decide nothing in 30 s. Amnesia by marker: {logged('that the log lacks', MOVED)}")
right("the shard goes on")
PY
