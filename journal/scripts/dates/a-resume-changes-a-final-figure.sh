#!/usr/bin/env bash
# A shard's clocks are an hour ahead for a moment. It later loses every disk, and five of its stores with them, and is resumed.
# CONTROL=1: all seven stores last.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*shard(0)); start(*shard(1), env=set_clocks(0)); all_vote(); pay()
cut = moment(1800); set_clocks(3600)
until(lambda: figure(cut) == (999900, True)) or cannot("not final")
put_right(); pay()
figure(cut) == (999900, True) or cannot("it changed before the resume")
sleep(20); kill(*shard(1))
for i in range(3, 3 if CONTROL else 8): shutil.rmtree(glob.glob(f"store/{i}/*/1")[0])
must("amend --dir aud halt 1 --timeout 60")
rebuilt = must("archive rebuild --dir aud --shard 1 --out rebuilt --json" + "".join(f" --archive store/{i}" for i in range(1, 8 if CONTROL else 3))).json["shards"][0]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); must(f"archive resume --dir {machine(it)} rebuilt/1.backup --accept-loss-after {rebuilt['height']}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, shard(1))); start(*shard(1))
must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys))
seen = [(figure(cut), sleep(2))[0] for _ in range(12)]
print(seen, len(glob.glob("m?/replicas/1-*/data/jumps")), "disks have jumps")
if any(it[0] == 999800 for it in seen): wrong("a final 9999.00 is 9998.00 after a resume that undid no payment")
seen[-1] == (999900, True) or cannot("no answer")
right("the figure stays")
PY
