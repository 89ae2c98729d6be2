#!/usr/bin/env bash
# H42.
# 0-3 and 0-4 are down while seat 0-6 changes hands. The two liars, 0-0 and 0-1, and the retired key then run
# from copies of their earlier folders, and reach those two first. Afterwards every link is healed and the liars
# behave. The two correct replicas must follow the shard again.
# CONTROL=1: the retired key is destroyed, and takes no part.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
nominate("0-6")
LIARS, LAGGING, REST = shard(0, [0, 1]), shard(0, [3, 4]), shard(0, [2, 5])
sleep(3)
pause(*LIARS, "0-6")
kill(*LAGGING)
for replica in LIARS + ["0-6"]:
    shutil.copytree(machine(replica), f"other{replica}", ignore=shutil.ignore_patterns("original*"))
resume(*LIARS, "0-6")
must("amend --dir aud seat 0-6 --timeout 60")
must("transfer --dir c1 --from 1:7=7.00 --to 2:9=7.00")

def swap(*replicas):
    kill(*[it for it in replicas if it in PROCESSES])
    # Liars heed no marker, which would give their copies amnesia.
    for path in glob.glob("/dev/shm/**", recursive=True):
        if os.path.isfile(path): os.remove(path)
    for replica in replicas:
        place = machine(replica)
        os.rename(place, "aside"); os.rename(f"other{replica}", place); os.rename("aside", f"other{replica}")

swap(*LIARS, "0-6")
ADDRESS["new"], SIDE = ["127.0.2.8", "18000"], LIARS + LAGGING + ["0-6"]
firewall([drop(group(a), b) for a in SIDE for b in REST + ["new"]] + [drop(a, b) for a in [61999, *map(group, REST)] for b in SIDE])
start(*LIARS, *LAGGING, *([] if CONTROL else ["0-6"]))
sleep(8)
swap(*LIARS, "0-6")
firewall([])
start(*LIARS)
height = max(must("transfer --dir c1 --from 1:7=1.00 --to 2:9=1.00 --timeout 40 --json").json["heights"].values())
def behind(): return [it for it in LAGGING if (states().get(it, {}).get("height") or 0) < height or states()[it]["state"] != "voting"]
if not until(lambda: not behind(), 20):
    kill(*LAGGING); start(*LAGGING)
    until(lambda: not behind(), 20)
print(run("status --dir aud").text)
print("".join(open("0-3.log").readlines()[-4:]))
if stuck := behind():
    kill(*LIARS)
    last = run("transfer --dir c1 --from 1:7=1.00 --to 2:9=1.00 --timeout 12")
    wrong(f"{' and '.join(stuck)} do not follow after 40 s and a restart; with the liars silent a transfer exits {last.returncode}")
if not CONTROL and not all("installed a snapshot" in open(f"{it}.log").read() for it in LAGGING):
    cannot("the two were never misled")
right("both lagging replicas caught up")
PY
