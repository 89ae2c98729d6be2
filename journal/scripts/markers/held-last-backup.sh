#!/usr/bin/env bash
# Supervisors are told to stop just after a payment. Three come back from images after a reboot. CONTROL=1: SIGKILL, which is L10.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
OLD, BEHIND = shard(0, range(3)), shard(0, [3, 4])
sleep(8); kill(*BEHIND); image(OLD); kill(*OLD)
for it in OLD: spawn(it, f"supervise --dir {machine(it)}")
sleep(4)
for it in OLD: shutil.rmtree(machine(it) + "/archive")
paid = must("transfer --dir c2 --from 2:7=7.00 --to 1:9=7.00 --json").json
t = time.time()
for it in PROCESSES.values(): it.terminate()
print([it.wait() for it in PROCESSES.values()], time.time() - t); PROCESSES.clear()
put_back(OLD); reboot(); start(*OLD, *BEHIND); sleep(4)
if run("transfer --dir c3 --from 3:1=0.01 --to 3:2=0.01 --timeout 8").returncode == 0: wrong("they go on")
start("0-5", "0-6"); sleep(5); print({k: v["state"] for k, v in states().items()})
kill("0-0"); os.remove(folder("0-0") + "/data/amnesia"); start("0-0"); all_vote()
if must("balance 2:7 --dir aud --json").json["balance"] != 999300: wrong("undone")
# Many starts without a vote, a hung store, and a step back to the last release.
kill(*PROCESSES)
for it in ADDRESS: open(f"{it}.log", "w")
import random
for n in range(20):
    start(*OLD); sleep(random.random() * .6)
    if n % 2: [PROCESSES[it].terminate() for it in OLD]; [PROCESSES[it].wait() for it in OLD]
    kill(*OLD)
start(*ADDRESS); all_vote()
import lib.deployed as lib; new = lib.T
for program in [os.environ["OLD_BIN"] + "/tallyport", new]:
    [it.terminate() for it in PROCESSES.values()]; [it.wait() for it in PROCESSES.values()]
    lib.T = program; start(*ADDRESS); all_vote(); must("transfer --dir c3 --from 3:1=0.01 --to 3:2=0.01")
kill("0-0"); m = machine("0-0"); head = glob.glob(m + "/archive/*/0/backup/head")[0]; os.remove(head); os.mkfifo(head)
spawn("s", f"supervise --dir {m}"); all_vote(); sleep(2)
r = run(f"deploy restart --dir {m}"); print("hung store, restart:", r.returncode, r.took)
t = time.time(); PROCESSES["s"].terminate(); print("stop:", PROCESSES["s"].wait(), time.time() - t); os.system(f"tail -n2 {m}/logs/*")
if logged("that the log lacks", ADDRESS): wrong("amnesia")
right("held")
PY
