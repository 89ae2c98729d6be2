"""Replaces every disk of a shard in turn, by the runbook's steps and as fast as a script would,
and then kills everything."""

import re
import time

from .cluster import fetch

REFILL = 60  # seconds for a new disk to be ready, and to lack nothing
SIGNAL = {"ready": 1, "archive_missing_segments": 0}  # of docs/runbook.md, "A dead disk"


def lacks_nothing(replica):
    metrics = replica.ready.is_set() and fetch(replica.monitor + "/metrics")
    return metrics and all(
        re.search(rf"(?m)^tallyport_replica_{name}(\{{.*\}})? {value}(\.0)?$", metrics)
        for name, value in SIGNAL.items()
    )


def replace(nemesis, replicas):
    """Says whether the runbook allows the next replacement in time."""
    cluster, began = nemesis.cluster, time.monotonic()
    cluster.kill(*replicas)
    # Frequent snapshots have pruned the old logs. On a new disk they would hide a missing sync.
    interval = "snapshot_interval_bytes"
    cluster.configure({interval: cluster.usual_limits[interval]}, replicas)
    for replica in replicas:
        cluster.start(replica, "empty")
    waiting = replicas
    while waiting := [replica for replica in waiting if not lacks_nothing(replica)]:
        if time.monotonic() > began + REFILL or cluster.interrupted.wait(0.05):
            break
    cluster.note(
        "replaced",
        nodes=[replica.name for replica in replicas],
        lacking=[replica.name for replica in waiting],
        seconds=time.monotonic() - began,
    )
    return not waiting


def in_turn(at_once, after=0, store_away=False):
    """Rounds begin `after` so many seconds of load, and each just after a burst. One that has begun
    is seen through, so that it may outlast the load."""

    def fault(nemesis):
        cluster, chance, plan = nemesis.cluster, nemesis.random, nemesis.plan
        if store_away:
            cluster.set_store(away=True)
        nemesis.wait(after)
        while nemesis.wait((plan["start"] + 1.3 - time.monotonic()) % plan["burst_every"]):
            correct = [replica for replica in chance.choice(cluster.shards) if not replica.lies]
            chance.shuffle(correct)
            turns = (correct[first : first + at_once] for first in range(0, len(correct), at_once))
            if not all(replace(nemesis, replicas) for replicas in turns):
                break
            cluster.kill(*cluster.nodes, power_cut="disks" in cluster.scenario.needs)
            cluster.note("every disk replaced")
            for node in cluster.nodes:
                cluster.start(node)
            cluster.not_ready(REFILL)
            nemesis.wait(3, 6)
        if store_away:
            cluster.set_store(away=False)

    return [fault]


def with_a_hanging_store(fault):
    """The bucket is given up in the end, and the replicas are restarted with a store that works."""

    def then_choose_a_new_store(nemesis):
        cluster = nemesis.cluster
        fault(nemesis)
        cluster.kill(*cluster.replicas)
        cluster.configure({"archive": cluster.net / "archive"})
        cluster.note("store", away=False)

    return [then_choose_a_new_store]
