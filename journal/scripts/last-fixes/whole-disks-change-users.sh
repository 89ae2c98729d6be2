#!/usr/bin/env bash
# Under load, replicas are killed and restarted as any of three users, some twice at once. /dev/shm has odd things
# with the extension of shared markers. No replica may get amnesia, and no payment may be lost.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib, random
os.chmod(W, 0o755); lib.T = shutil.copy(T, W)
def give(user, replicas): subprocess.run(["chown", "-R", f"{user}:{user}", *map(machine, replicas)], check=True)
os.mkfifo("/dev/shm/pipe.shared"); os.symlink("loop.shared", "/dev/shm/loop.shared"); os.mkdir("/dev/shm/tallyport-62003.shared")
deploy(shards=1); give(62001, ADDRESS); start(*ADDRESS); all_vote()
codes, end, starts = [], time.time() + 50, 0
def pay():
    while time.time() < end: codes.append(run("transfer --dir c1 --from 1:1=0.01 --to 2:1=0.01 --timeout 20").returncode); sleep(0.03)
(load := threading.Thread(target=pay)).start()
while time.time() < end:
    some = random.sample(list(ADDRESS), random.choice([1, 2, 3, 7]))
    for wait in random.random() * 0.1, 2:
        kill(*some); give(random.randint(62001, 62003), some); start(*some); starts += len(some); sleep(wait)
load.join()
if found := logged("that the log lacks", ADDRESS): wrong(f"amnesia at {found}")
all_vote(); spent = 1000000 - must("balance 1:1 --dir aud --json").json["balance"]
(right if codes.count(0) <= spent <= len(codes) else wrong)(f"{starts} starts, {codes.count(0)} of {len(codes)} confirmed, {spent} spent")
PY
