#!/usr/bin/env bash
# Beyond two faults (L10). Three old disks undo a commit that 0-5 still has.
# The dead 0-6 is replaced, and 0-5 returns. Its metrics must show the fork. CONTROL=1: no seat changes.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
kill("0-0", "0-1")
OLD = shard(0, [2, 3, 4])
pause(*OLD)
for it in OLD: shutil.copytree(machine(it), f"old{it}", ignore=shutil.ignore_patterns("original*"))
resume(*OLD)
must("transfer --dir c1 --from 1:7=7.00 --to 2:9=7.00")
sleep(3)
kill(*PROCESSES)
for path in glob.glob("/dev/shm/**", recursive=True):
    if os.path.isfile(path): os.remove(path)
for it in OLD:
    place = machine(it); shutil.rmtree(place); os.rename(f"old{it}", place)
start(*shard(0, range(5)))
must("transfer --dir c3 --from 3:7=1.00 --to 0:9=1.00 --timeout 40")
nominate("0-6")
sleep(5)
if not CONTROL: must("amend --dir aud seat 0-6 --timeout 60")
start("0-5")
sleep(12)
print(run("status --dir aud").text, [json.loads(it)["message"] for it in open("0-5.log")][-8:])
files = [it for it in os.listdir(folder("0-5") + "/data") if it.startswith("fork")]
# All replicas here have one address for their metrics, so it must run alone.
state = states()["0-5"]["state"]
kill(*PROCESSES)
start("0-5")
sleep(3)
import urllib.request
metrics = urllib.request.urlopen("http://127.0.0.2:18000/metrics").read().decode()
(right if re.search(r"^tallyport_replica_forked\S* 1$", metrics, re.M) else wrong)(f"0-5 is {state}, with {files}")
PY
