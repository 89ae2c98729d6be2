#!/usr/bin/env bash
# Commands with clocks from 25 s slow to 12 s fast send keys from 20 s old to 30 s ahead. Each must pay.
# Then `status` must never exit 1 for a sound network, or 0 for a stalled one, whatever its timeout.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from crowd import *
small_network(2)
def pay(case):
    code, it = command(f"transfer --from 0:1=0.01 --to 1:1=0.01 --dir c0 --timeout 50 --key {uuid7(-case[1])}", env=clock(case[0]))
    return code and (case, code, it.get("reason") or it)
cases = [(off, ahead) for off in (-25, -8, 0, 7, 12) for ahead in (-20, 0, 9, 12, 16, 30)]
faults = list(filter(None, ThreadPoolExecutor(30).map(pay, cases)))
for name, paused, never in ("sound", [], 1), ("two paused", shard(0, [0, 1]), 1), ("stalled", shard(0, [0, 1, 2]), 0), ("all paused", list(ADDRESS), 0):
    pause(*paused)
    times = 0.001, 0.01, 0.05, 0.2, 0.5, 1, 1.9, 2, 2.1, 3, 4.9, 5, 5.1, 8
    ends = list(ThreadPoolExecutor(4).map(lambda it: run(f"status --dir aud --timeout {it}"), times))
    print(name, [(it, end.returncode, round(end.took, 1)) for it, end in zip(times, ends)])
    faults += [(name, it, end.text) for it, end in zip(times, ends) if end.returncode == never or end.took > it + 1]
    resume(*paused)
wrong(str(faults)) if faults else right("each key paid, and no status was false")
PY
