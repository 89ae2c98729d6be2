#!/usr/bin/env bash
# Replicas are killed while syncs take SYNC ms (200). A log's write reaches its file only at a random moment of its sync,
# so a kill loses what a power cut would. Half of the kills also take the marker. Needs cc.
#   KILLS=any     one to seven of a shard at once     KILLS=needed  two stay down, and the others are restarted at once, in turn
#   KILLS=stall   two stay down, and for 40 s every sync takes 20 s
#   OLD=3         so many replicas of each shard run $OLD_BIN       QUICK=3  so many have quick disks      ONE_SHARD=1  so has all of shard 1
#   RATE=10, SEED, SECONDS_OF_LOAD=80
# Exits 1 for a double vote, a fork, a wrong balance, or no outcome in 10 s of quorums. CONTROL=1: no kills under load.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib, random, collections
get = lambda name, default=0: int(os.environ.get(name, default))
rng, sync, new, kills = random.Random(get("SEED", 1)), get("SYNC", 200), T, os.environ.get("KILLS", "any")
open("slow.c", "w").write("""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static __thread int spent;
static int delay(void) { int ms = 0; FILE *f = fopen(getenv("DELAY"), "r"); if (f) { fscanf(f, "%d", &ms); fclose(f); } return ms; }
static int rest(void) { int ms = delay() - spent; spent = 0; if (ms > 0) usleep(ms * 1000); return 0; }
ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t at) {
  if (count % 512 == 0 && (size_t) bytes % 512 == 0) usleep((spent = rand() % (delay() + 1)) * 1000);
  return syscall(SYS_pwrite64, fd, bytes, count, at);
}
int fsync(int fd) { return rest(); }
int fdatasync(int fd) { return rest(); }
""")
subprocess.run("cc -shared -fPIC -o slow.so slow.c".split(), check=True)
lib.T = os.environ["OLD_BIN"] + "/tallyport" if get("OLD") else new
deploy()
down = [it for s in (0, 1) for it in rng.sample(shard(s), 0 if kills == "any" else 2)]
live = lambda s: [it for it in shard(s) if it not in down]
program = {it: lib.T for s in (0, 1) for it in rng.sample(live(s), get("OLD"))}
quick = [it for s in (0, 1) for it in rng.sample(live(s), get("QUICK"))] + shard(1) * get("ONE_SHARD")
lib.T = new
def up(it):
    log, env = open(f"{it}.log", "a"), dict(os.environ, LD_PRELOAD=f"{W}/slow.so", DELAY=f"{W}/{it}.ms")
    PROCESSES[it] = subprocess.Popen([program.get(it, new), "replica", folder(it)], stdout=log, stderr=log, env=env)
def slow(ms):
    for it in set(ADDRESS) - set(quick): open(f"{it}.ms", "w").write(str(ms))
starts = lambda it: open(f"{it}.log").read().count('"voting"')
for it in ADDRESS: up(it)
all_vote()
gates = [gateway(0), gateway(1)]
balance = lambda c: until(lambda: gates[c].call(f"/v1/accounts/{c}:99")[1].get("balance"), 40) or wrong("no balance")
opening = [balance(0), balance(1)]
kill(*down); slow(sync); sleep(5)
now, calls, outages, killed = time.monotonic, [], [], []
zero, late = now(), 0
end = zero + get("SECONDS_OF_LOAD", 80)
def cut(victims, seconds):
    began, before = now(), [starts(it) for it in victims]
    files = [os.path.realpath(fd) for it in victims for fd in glob.glob(f"/proc/{PROCESSES[it].pid}/fd/*")]
    kill(*victims)
    markers = {it for it in files if it.startswith("/dev/shm/") and os.path.isfile(it)} if rng.random() < 0.5 else []
    for it in markers: os.remove(it)
    killed.extend(["no marker" if markers else "marker"] * len(victims)); sleep(seconds)
    for it in victims: up(it)
    until(lambda: all(starts(it) > n for it, n in zip(victims, before)), 40) or wrong(f"{victims} do not vote 40 s after a restart")
    if len(victims) > 2 or down: outages.append((began, now()))
def hurt():
    if kills == "stall":
        sleep(5); began = now(); slow(20000); sleep(39); slow(sync); sleep(2); outages.append((began, now()))
    while now() < end and kills != "stall":
        sleep(rng.choice([0.3, 1, 2, 2, 11]) + rng.random())
        cut(rng.sample(live(0), 1 if down else rng.choice([1, 1, 2, 2, 3, 5, 7])), 0 if down else rng.choice([0, 0, 1]))
def pay(n):
    began, body, name = now(), legs(f"{n % 2}:{n % 50}", f"{n // 2 % 2}:99", 1), key(f"p{n}")
    while (reply := gates[n % 2].call("/v1/transfers?wait=60", body, name))[0] == 202 and now() < end + 30: pass
    calls.append((began, now(), reply[0], n // 2 % 2, reply[1].get("reason") or reply[1].get("code")))
with ThreadPoolExecutor(900) as pool:
    jobs = [pool.submit(int if CONTROL else hurt)]
    while now() < end:
        jobs.append(pool.submit(pay, len(jobs)))
        due = now() + 1 / get("RATE", 10); sleep(due - now()); late = max(late, now() - due)
for it in jobs: it.result()
def waited(began, ended):
    edges = [began] + [min(max(t, began), ended) for it in outages for t in it] + [ended]
    return max(b - a for a, b in zip(edges[::2], edges[1::2]))
waits = sorted((round(waited(a, b), 1), round(a - zero)) for a, b, *_ in calls)
text = f"{dict(collections.Counter((it[2], it[4]) for it in calls))}, kills {dict(collections.Counter(killed))}, median {waits[len(waits) // 2][0]} s, longest {waits[-1][0]} s (sent at {waits[-1][1]})"
text += f". The load's own loop was at most {late * 1000:.0f} ms late"
if dead := [name for name, it in PROCESSES.items() if it.poll() is not None]: wrong(f"{dead} ended. {text}")
if bad := [line for it in ADDRESS for line in open(f"{it}.log") if re.search("equivocated|fork|panicked|votes that the log lacks", line)]: wrong(f"{bad[:3]} {text}")
for c in 0, 1:
    paid = sum(it[2:4] == (200, c) for it in calls)
    until(lambda: balance(c) == opening[c] + paid) or wrong(f"{paid} commits credited {balance(c) - opening[c]}. {text}")
if run("audit --dir aud --timeout 40").returncode: wrong(f"no balanced audit. {text}")
(wrong if waits[-1][0] > 10 else right)(text)
PY
