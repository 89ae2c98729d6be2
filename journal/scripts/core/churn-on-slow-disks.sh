#!/usr/bin/env bash
# Two replicas of each shard are paused or restarting at any time, on disks whose syncs take SYNC ms (100). Needs cc.
#   OLD=3        so many replicas of each shard run $OLD_BIN          SEED, SECONDS_OF_LOAD=60
#   UNEVEN=1     each disk takes 0 to SYNC ms, which changes          OUTAGES=1  now and then three to seven go at once
# Exits 1 if a transfer has no commit 10 s after its shards had five replicas. CONTROL=1: no replica fails.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib, random
get = lambda name, default=0: int(os.environ.get(name, default))
rng, sync, new = random.Random(get("SEED", 1)), get("SYNC", 100), T
# No real sync follows, since a busy disk would add its own time. No machine loses power here.
open("slow.c", "w").write("""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void nap(void) { int ms = 0; FILE *f = fopen(getenv("DELAY"), "r"); if (f) { fscanf(f, "%d", &ms); fclose(f); } usleep(ms * 1000); }
int fsync(int fd) { nap(); return 0; }
int fdatasync(int fd) { nap(); return 0; }
""")
subprocess.run("cc -shared -fPIC -o slow.so slow.c".split(), check=True)
lib.T = os.environ["OLD_BIN"] + "/tallyport" if get("OLD") else new
deploy()
program = {it: lib.T for s in (0, 1) for it in rng.sample(shard(s), get("OLD"))}
lib.T = new
def up(it):
    log, env = open(f"{it}.log", "a"), dict(os.environ, LD_PRELOAD=f"{W}/slow.so", DELAY=f"{W}/{it}.ms")
    PROCESSES[it] = subprocess.Popen([program.get(it, new), "replica", folder(it)], stdout=log, stderr=log, env=env)
def slow(it):
    open(f"{it}.ms", "w").write(str(rng.randint(0, sync) if get("UNEVEN") else sync))
def starts(it):
    return open(f"{it}.log").read().count('"voting"')
for it in ADDRESS: up(it)
all_vote()
gates = [gateway(0), gateway(1)]
for it in ADDRESS: slow(it)
sleep(5)
now, calls, outages = time.monotonic, [], []
zero, late = now(), 0
end = zero + get("SECONDS_OF_LOAD", 60)
def fail(*victims):
    if rng.random() < 0.5:
        pause(*victims); sleep(rng.uniform(0.5, 4)); resume(*victims)
        return
    before = [starts(it) for it in victims]
    kill(*victims); sleep(rng.uniform(0, 2))
    for it in victims: up(it)
    until(lambda: all(starts(it) > n for it, n in zip(victims, before)), 40) or wrong(f"{victims} do not vote 40 s after a restart")
def churn(s):
    free = shard(s)
    def one(stop):
        while now() < stop:
            it = free.pop(rng.randrange(5)); fail(it); slow(it); free.append(it)
    while now() < end:
        stop = min(end, now() + rng.uniform(11, 16)) if get("OUTAGES") else end
        list(ThreadPoolExecutor().map(one, [stop] * 2))
        if now() < end and s == 0:
            began = now(); fail(*rng.sample(free, rng.randint(3, 7))); outages.append((began, now()))
def pay(n):
    began = now()
    status, body = gates[n % 2].call("/v1/transfers?wait=60", legs(f"{n % 2}:{n % 50}", f"{2 + n // 2 % 2}:9", 1), key(f"p{n}"))
    calls.append((began, now(), status, body))
with ThreadPoolExecutor(600) as pool:
    jobs = [pool.submit(churn, s) for s in (0, 1) if not CONTROL]
    while now() < end:
        jobs.append(pool.submit(pay, len(jobs)))
        due = now() + 0.05; sleep(0.05); late = max(late, now() - due)
for it in jobs: it.result()
def waited(began, ended):
    edges = [began] + [min(max(t, began), ended) for it in outages for t in it] + [ended]
    return max(b - a for a, b in zip(edges[::2], edges[1::2]))
waits = sorted((round(waited(a, b), 1), round(a - zero)) for a, b, _, _ in calls)
failed = [(round(a - zero, 1), body.get("code", status)) for a, b, status, body in calls if status != 200 and not any(a < y + 10 and x < b for x, y in outages)]
text = f"{len(calls)} transfers, median {waits[len(waits) // 2][0]} s, longest {waits[-1][0]} s (sent at {waits[-1][1]}), {len(failed)} failed {failed[:3]}"
text += f". The load's own loop was at most {late * 1000:.0f} ms late"
if dead := [name for name, it in PROCESSES.items() if it.poll() is not None]: wrong(f"{dead} ended. {text}")
if run("audit --dir aud --timeout 40").returncode: wrong(f"no balanced audit. {text}")
(wrong if failed or waits[-1][0] > 10 else right)(text)
PY
