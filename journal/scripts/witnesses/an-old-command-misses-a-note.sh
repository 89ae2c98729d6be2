#!/usr/bin/env bash
# Commands of this version pay at once in one folder, with syncs of 10 ms. Each must leave its height where 0.2.0 reads it.
# WAY=paused: one pays while another is paused with the folder's lock, and 0.2.0's ($OLD_BIN) then reads beside a replica that is cut off.
# CONTROL=1: they pay in turn, or this version reads.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib
network(shards=2)
must("balance 2:1 --dir c2"); cut_off("0-3"); sleep(2)
missed = []
def pay(n):
    paid = must(f"transfer --from 2:{n % 12}=1.00 --to {int(n % 12 == 0)}:1=1.00 --dir c2 --json").json["heights"]
    kept = json.load(open("c2/client/heights.json"))
    if any(kept.get(it, 0) < paid[it] for it in paid): missed.append(n)
if os.environ.get("WAY") != "paused":
    open("slow", "w").write(f'#!/bin/sh\nexec strace --seccomp-bpf -fo /dev/null -e fsync -e inject=fsync:delay_exit=10000 {T} "$@"'); os.chmod("slow", 0o755); lib.T = "./slow"
    list(ThreadPoolExecutor(1 if CONTROL else 12).map(pay, range(60 if CONTROL else 240)))
    (wrong if missed else right)(f"{len(missed)} transfers ended with heights.json, which is all that 0.2.0 reads, below their block")
holds = lambda: f" {PROCESSES['first'].pid} " in open("/proc/locks").read()
before = open("c2/client/heights.json").read(); shutil.copytree("c2", "fresh")
for _ in range(200):
    shutil.rmtree("c2"); shutil.copytree("fresh", "c2")
    lib.T = os.environ["OLD_BIN"] + "/tallyport"; spawn("first", "transfer --from 2:5=1.00 --to 1:5=1.00 --dir c2"); lib.T = T
    while not holds() and PROCESSES["first"].poll() is None: pass
    pause("first"); sleep(0.1)
    if holds() and open("c2/client/heights.json").read() == before: break
    kill("first")
else: cannot("it was never paused at that moment")
pay(1); kill("first")
if not CONTROL: lib.T = os.environ["OLD_BIN"] + "/tallyport"
# A command picks its replica at random, so many copies of the folder each try once.
reads = [it.json for it in ThreadPoolExecutor(4).map(lambda n: run("balance 2:1 --json --dir " + shutil.copytree("c2", f"copy{n}")), range(60)) if it.returncode == 0]
stale = [it for it in reads if it["balance"] != 999900]
(wrong if stale else right if reads else cannot)(f"{len(stale)} of {len(reads)} certified balances lack the confirmed payment")
PY
