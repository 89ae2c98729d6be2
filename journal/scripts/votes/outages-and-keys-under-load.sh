#!/usr/bin/env bash
# One gateway pays RATE times a second (1000) at a round trip of RTT ms (200), while ROUNDS times (6):
#   TRIGGER=pause|kill   its whole shard is out for 7 s        TRIGGER=keys   the council replaces its key
# Exits 1 if a transfer that was sent in or after such a round does not commit within 10 s of its end. CONTROL=1: no trigger.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib, collections, random
get = lambda name, default: type(default)(os.environ.get(name, default))
rtt, trigger, now, plain = get("RTT", 200), get("TRIGGER", "pause"), time.monotonic, must
far = subprocess.Popen([sys.executable, os.environ["HERE"] + "/distance.py", str(rtt)], stdout=subprocess.PIPE); far.stdout.readline()
lib.must = lambda line: plain(line.replace("--round-trip-ms 20", f"--round-trip-ms {rtt}"))
open("quick.c", "w").write("int fsync(int fd) { return 0; } int fdatasync(int fd) { return 0; }")
subprocess.run("cc -shared -fPIC -o quick.so quick.c".split(), check=True); os.environ["LD_PRELOAD"] = W + "/quick.so"
network(); gate = gateway(0); calls, rounds, late = [], [], 0
def pay(n):
    began, some = now(), range(get("RATE", 1000) // 20)
    reply = gate.open("/v1/transfers/batch", {"transfers": [legs(f"0:{random.randrange(100)}", f"{random.choice([0, 0, 1])}:{100 + i}", 1, idempotency_key=key(f"p{n}-{i}")) for i in some]})
    lines = [json.loads(it) for it in reply.read().splitlines()]
    if n == 1 and get("SHOW", 0): print(str(lines[0])[:300], str(lines[-1])[:300])
    calls.append((began, now(), collections.Counter(str(it.get("reason") or it.get("outcome") or it.get("code") or it.get("status")) for it in lines if "status" in it or "outcome" in it)))
def hurt():
    for n in range(get("ROUNDS", 6)):
        sleep(4 + random.random()); began = now()
        if CONTROL: sleep(7)
        elif trigger == "pause": pause(*shard(0)); sleep(7); resume(*shard(0))
        elif trigger == "kill": kill(*shard(0)); sleep(7); start(*shard(0))
        else:
            a, b = [must(f"amend keygen {it}{n}.key") and open(f"{it}{n}.key.pub").read().strip() for it in "ab"]
            must(f"amend --dir aud replace-key 0 --key {a} --recovery-key {b}"); os.rename(f"a{n}.key", "c0/cooperatives/0.key")
        rounds.append((began, now())); sleep(7)
with ThreadPoolExecutor(600) as pool:
    jobs, zero = [pool.submit(hurt)], now()
    while not jobs[0].done():
        jobs.append(pool.submit(pay, len(jobs))); due = zero + len(jobs) / 20; sleep(max(0, due - now())); late = max(late, now() - due)
for it in jobs: it.result()
is_wrong = False
for began, ended in rounds:
    its = [it for it in calls if began - 3 < it[0] < ended + 7]
    wait, ends = max(b - max(a, ended) for a, b, _ in its), sum((it[2] for it in its), collections.Counter())
    print(f"{wait:.1f} s", dict(ends)); is_wrong |= wait > 10 or len(ends) != 1
(wrong if is_wrong else right)(f"the load's own loop was at most {late * 1000:.0f} ms late")
PY
