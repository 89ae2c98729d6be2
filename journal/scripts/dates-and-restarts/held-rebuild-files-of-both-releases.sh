#!/usr/bin/env bash
# Probe: a network of 0.2.0 is upgraded by rolling restart, steps back, and is lost. REBUILD=old has 0.2.0 make the file.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
use(OLD); deploy(2); old_file = os.environ.get("REBUILD") == "old"
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
env = set_clocks(0); start(*shard(0)); start(*shard(1), env=env); all_vote(); pay(); use(NEW)
for r in shard(1, range(5)): kill(r); start(r, env=env); all_vote()
cut = moment(1800); set_clocks(3600)
until(lambda: figure(cut) == (999900, True)) or cannot("not final")
put_right(); pay(); sleep(20); kill(*shard(1))
for i in range(1, 8):
    if f"m{i}" != machine("1-0"): [os.remove(it) for it in glob.glob(f"store/{i}/*/1/jumps")]
must("amend --dir aud halt 1 --timeout 60")
use(OLD if old_file else NEW)
rebuilt = must("archive rebuild --dir aud --shard 1 --out rebuilt --json" + "".join(f" --archive store/{i}" for i in range(1, 8))).json["shards"][0]
keys = []
for it in shard(1):
    shutil.rmtree(folder(it) + "/data"); line = f"archive resume --dir {machine(it)} rebuilt/1.backup --accept-loss-after {rebuilt['height']}"
    use(OLD if it >= "1-5" else NEW); done = run(line); print(it, done.returncode, done.text[:100])
    if done.returncode: use(NEW); must(line)
    use(OLD if it >= "1-5" else NEW); start(it); keys.append(open(folder(it) + "/resume.pub").read().strip())
use(NEW); must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys)); all_vote(); pay()
seen = [(figure(cut), sleep(1))[0] for _ in range(5)]
(right if set(seen) == {(999900, True)} else wrong)(str(seen))
PY
