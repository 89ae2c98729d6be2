#!/usr/bin/env bash
# Three replicas with clocks two minutes fast, and one with a right clock, start 10 s before the other three. Nobody lies.
# CONTROL=1: the one starts with the other three.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(1)
must("transfer --dir c0 --from 0:1=1.00 --to 1:1=1.00")
kill(*shard(0))
start(*shard(0, range(3)), env=clock(120))
early = 3 if CONTROL else 4
start(*shard(0, range(3, early))); sleep(10)
start(*shard(0, range(early, 7))); sleep(15)
done = run("transfer --dir c0 --from 0:1=1.00 --to 1:1=1.00 --timeout 10")
(wrong if done.returncode else right)(f"all seven run, and a transfer exits {done.returncode}: {done.text[:200]}")
PY
