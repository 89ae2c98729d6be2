#!/usr/bin/env bash
# Two replicas are misled for more blocks than the true chain has, and back those up. The shard then loses its disks,
# and is rebuilt from the stores of its five correct replicas. That must keep the payment of the later term.
# CONTROL=1: the retired key is destroyed, and takes no part.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from misleading import *
prepare()
must("amend --dir aud seat 0-6 --timeout 60")
must("transfer --dir c3 --from 3:7=7.00 --to 0:9=7.00")
sleep(8)
kill(*REST, "new")
mislead()
end = time.time() + 35
while time.time() < end and not CONTROL:
    must("transfer --dir early --from 1:7=5.00 --to 2:9=5.00 --timeout 30")
sleep(8)
kill(*PROCESSES)
stores = [glob.glob(f"{machine(it)}/**/archive", recursive=True)[0] for it in REST + LAGGING] + ["new/archive"]
done = run("archive rebuild --dir aud --shard 0 --out out --json " + " ".join(f"--archive {W}/{it}" for it in stores))
print(done.text)
if done.returncode:
    wrong("the stores have the true state, but it is not rebuilt")
entries = done.json["shards"][0]["last_entries"]
if entries["3"] == 0 or entries["1"] > 0:
    wrong(f"exit 0 without the confirmed payment, and with false ones: {entries}")
shutil.rmtree(folder("0-3") + "/data")
shutil.copy("aud/network.toml", machine("0-3"))
height = done.json["shards"][0]["height"]
if (last := run(f"archive resume --dir {machine('0-3')} out/0.backup --accept-loss-after {height}")).returncode:
    wrong(f"a misled replica's machine does not resume: {last.text}")
right("the later term's state was rebuilt")
PY
