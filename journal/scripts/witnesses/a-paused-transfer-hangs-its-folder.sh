#!/usr/bin/env bash
# A transfer is paused, as by Ctrl-Z, while it files its request. Another command in that folder must still end, and well.
# CONTROL=1: the first is paused while it waits for its answer.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
run("transfer --from 2:1=1.00 --to 1:1=1.00 --dir c2").returncode and cannot("no payment")
holds = lambda: f" {PROCESSES['first'].pid} " in open("/proc/locks").read()
for _ in range(40):
    spawn("first", "transfer --from 2:1=1.00 --to 1:1=1.00 --dir c2")
    while not holds() and PROCESSES["first"].poll() is None: pass
    while CONTROL and holds(): pass
    if PROCESSES["first"].poll() is not None: continue
    pause("first"); sleep(0.3)
    if holds() != bool(CONTROL): break
    resume("first"); PROCESSES["first"].wait()
else: cannot("it was never paused at that moment")
spawn("second", "transfer --from 2:2=1.00 --to 1:2=1.00 --dir c2"); spawn("read", "balance 2:8 --dir c2")
for _ in range(300):
    if None not in (codes := [PROCESSES[it].poll() for it in ("second", "read")]): break
    sleep(0.1)
if codes != [0, 0]: wrong(f"after twice the default timeout, a transfer and a read on a healthy shard have the exit codes {codes}")
right("both ended well")
PY
