#!/usr/bin/env bash
# If a cooperative's last kept entry has been pruned, readers are told of an empty range, and keep the undone credit. It needs faketime.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1: nothing is pruned.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
import mine
from mine import *
preload = subprocess.check_output("faketime -m -f +0 printenv LD_PRELOAD".split(), text=True).strip()
Path("clock").write_text("+0")
Path("tallyport").write_text(f"#!/bin/sh\nLD_PRELOAD='{preload}' FAKETIME_TIMESTAMP_FILE={WORK}/clock FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 FAKETIME_DISABLE_SHM=1 exec {NEW} \"$@\"\n")
os.chmod("tallyport", 0o755)
lib.T = mine.NEW = T = WORK + "/tallyport"
dev = network("--retention-days", 1)
dev.terminate(), dev.wait()
subprocess.run("sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\\1 = 262144/' tallyport-dev/replicas/*/replica.toml", shell=True, check=True)
spawn("dev.log", "dev", "--no-gateways")
soon(lambda: run("status", check=False).returncode == 0, 60) or cannot("no restart")
def pay(payer, payee, amount):
    soon(lambda: run("transfer", "--from", f"{payer}={amount}", "--to", f"{payee}={amount}", check=False).returncode == 0) or cannot("no payment")
pay("1:7", "3:9", "1.00")
for step in range(1, 119):
    Path("clock.new").write_text(f"+{step * 14}m"), os.rename("clock.new", "clock"), time.sleep(0.1)
    pay("1:1", "1:2", "1.00")
Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(f"1:{n % 20},1:{20 + n % 19},1,r{n:0130}\n" for n in range(30000)))
run("transfer", "--csv", "filler.csv", "--name", "once", "--line-by-line", "--timeout", 60)
time.sleep(12)
print(run("archive", "prune", *([] if CONTROL else ["--yes"])).stdout)
receiver, a = Receiver(), party("a")
aim(a, receiver, T, "--after-entry", 1)
gateway = start(a, T)
lose_and_resume(lambda: (pay("1:7", "3:9", "5.00"), soon(lambda: story(receiver))))
pay("1:7", "3:9", "0.07")
soon(lambda: 7 in books(receiver)) or cannot(f"not delivered: {gateway.get('/v1/webhook').text}")
told = gateway.get("/v1/statement", after=2).json()
print(story(receiver), told, gateway.get("/v1/statement").text)
is_right = books(receiver) == [7] and told.get("resume_after") == 1
(right if is_right else wrong)(f"entry 2 (500) is undone. The receiver has {books(receiver)}, and a reader must reverse all after {told.get('resume_after')}")
PY
