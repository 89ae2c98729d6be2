#!/usr/bin/env bash
# CROWD commands (10) at once pay and read in one folder. Each answer is held against all that ended before it began.
# WAY has any of: signals (pauses and kills), locked (the lock is never free), mixed (three are OLD_BIN, release 0.2.0).
# WAY=plain has none. CONTROL=1: one command at a time.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import collections, fcntl, random
WAY = "" if CONTROL else os.environ.get("WAY", "signals")
network(1); must("balance 1:1 --dir c1")
if "locked" in WAY: fcntl.flock(lock := os.open("c1/client", os.O_RDONLY), fcntl.LOCK_EX)
end, running, paid, heights, took = time.time() + int(os.environ.get("LENGTH", 45)), {}, [], [0], []
count, faults = collections.Counter(), collections.Counter()
def on_file(): return json.load(open("c1/client/heights.json"))["0"]
def work(n):
    age = "old" if "mixed" in WAY and n < 3 else "new"
    program = os.environ["OLD_BIN"] + "/tallyport" if age == "old" else T
    while time.time() < end:
        line = random.choice(["transfer --from 1:1=0.01 --to 2:1=0.01", "balance 1:1"])
        due, floor, began = len(paid), max(heights), time.time()
        it = running[n] = subprocess.Popen([program, *line.split(), "--dir=c1", "--json", "--timeout=30"], stdout=-1, stderr=-1, text=True)
        out, err = it.communicate(); count[age, it.returncode] += 1
        for said in err.splitlines():
            if "Sending" not in said: faults[age, re.sub(r"\.tmp\S+", "DRAFT", said)] += 1
        if it.returncode > 0: faults[age, it.returncode, out[:200]] += 1
        if it.returncode: continue
        answer = json.loads(out); height = answer.get("height") or answer["heights"]["0"]; took.append(time.time() - began)
        if height < floor or answer.get("balance", 0) > 1000000 - due: faults[age, "a stale answer"] += 1
        if on_file() < max(height, floor): faults[age, "heights.json is behind an answer", "warned" if "warning" in err else "silent"] += 1
        heights.append(height)
        if "transfer" in line: paid.append(height)
def disturb():
    while "signals" in WAY and time.time() < end:
        sleep(0.002)
        holders = [int(it.split()[4]) for it in open("/proc/locks") if "FLOCK" in it and "->" not in it]
        for it in list(running.values()):
            if it.pid in holders or random.random() < 0.002:
                it.send_signal(signal.SIGSTOP); count["paused", it.pid in holders] += 1
                sleep(random.choice([0.05, 0.3, 1.2]))
                it.send_signal(signal.SIGKILL if random.random() < 0.25 else signal.SIGCONT); break
with ThreadPoolExecutor(99) as pool:
    for it in [pool.submit(work, n) for n in range(1 if CONTROL else int(os.environ.get("CROWD", 10)))] + [pool.submit(disturb) for _ in range(2)]: it.result()
if "locked" in WAY: os.close(lock)
must("transfer --dir c1 --from 1:1=0.01 --to 2:1=0.01"); took.sort()
left = [it for it in os.listdir("c1/client") if it.startswith((".tmp", "headers-note"))]
(wrong if faults else right)(f"{dict(faults)} {dict(count)}, median {took[len(took) // 2]:.2f} s, longest {took[-1]:.2f} s, left {left}")
PY
