"""Two liars and a retired key, which run from copies of their earlier folders, and two replicas that missed the change."""

from lib.deployed import *

LIARS, LAGGING, REST = shard(0, [0, 1]), shard(0, [3, 4]), shard(0, [2, 5])
SIDE = LIARS + LAGGING + ["0-6"]


def prepare():
    """Leaves seat 0-6 ready to change hands. `early` is a folder of cooperative 1 that will not hear of that."""
    network(shards=1)
    nominate("0-6")
    ADDRESS["new"] = ["127.0.2.8", "18000"]
    sleep(8)
    shutil.copytree("c1", "early")
    pause(*LIARS, "0-6")
    kill(*LAGGING)
    for replica in LIARS + ["0-6"]:
        shutil.copytree(machine(replica), f"other{replica}", ignore=shutil.ignore_patterns("original*"))
    resume(*LIARS, "0-6")


def change_sides():
    replicas = LIARS + ["0-6"]
    kill(*[it for it in replicas if it in PROCESSES])
    # Liars heed no marker. The scene has a /dev/shm of its own.
    for path in glob.glob("/dev/shm/**", recursive=True):
        if os.path.isfile(path):
            os.remove(path)
    for replica in replicas:
        place = machine(replica)
        os.rename(place, "aside")
        os.rename(f"other{replica}", place)
        os.rename("aside", f"other{replica}")


def mislead():
    """With CONTROL=1 the retired key takes no part."""
    change_sides()
    there = [drop(group(a), b) for a in SIDE for b in REST + ["new"]]
    firewall(there + [drop(a, b) for a in [61999, *map(group, REST)] for b in SIDE])
    start(*LIARS, *LAGGING, *([] if CONTROL else ["0-6"]))
