"""The runbook's upgrade from release 0.1.0, and its switch of formats, in the middle of the load.
What must carry over is judged by every other rule, since one record spans both versions."""

import subprocess
import time
from contextlib import ExitStack

from .amendments import amend, govern
from .nemesis import Nemesis, blackouts, one_replica_at_a_time
from .recorder import request_in


def upgrade_folder(cluster, folder):
    cluster.note("upgrade", folder=folder.name, **cluster.command("upgrade", folder=folder))


def upgrade(nemesis, absent=()):
    """One shard halts a second before the rest, so that holds, credits in flight and 202s are
    open. The first `upgrade` is interrupted."""
    cluster, chance = nemesis.cluster, nemesis.random
    nemesis.wait(nemesis.plan["start"] + chance.uniform(16, 20) - time.monotonic())
    with ExitStack() as locks:  # Other faults start nothing meanwhile.
        for node in cluster.nodes:
            locks.enter_context(node.lock)
        cluster.kill(*chance.sample(chance.choice(cluster.shards), 3))
        time.sleep(chance.uniform(0.5, 1.5))
        cluster.kill(*chance.sample(cluster.nodes, len(cluster.nodes)))
        words = cluster.new_binaries / "tallyport", "upgrade", "--dir", cluster.net
        with subprocess.Popen(cluster.pinned(*words), stdout=subprocess.DEVNULL) as interrupted:
            time.sleep(chance.uniform(0.01, 0.1))
            interrupted.kill()
        cluster.binaries = cluster.new_binaries
        for folder in (cluster.net, *(node.folder for node in cluster.gateways)):
            upgrade_folder(cluster, folder)
        sizes = (file.stat().st_size for file in cluster.net.glob("replicas/*/data/**/*snapshot*"))
        cluster.note("upgraded", snapshot_bytes=max(sizes, default=0))
    for node in chance.sample(cluster.nodes, len(cluster.nodes)):
        if node not in absent:
            cluster.start(node)


def upgrade_with_latecomers(nemesis):
    """Two replicas of each shard stop early. One comes back at the upgrade with an empty disk, and
    the other later, far behind. Then two more stop, so that the quorum needs both."""
    cluster = nemesis.cluster
    samples = (nemesis.random.sample(replicas, 4) for replicas in cluster.shards)
    wiped, late, *others = zip(*samples, strict=True)
    nemesis.wait(2)
    cluster.kill(*wiped, *late)
    upgrade(nemesis, absent=wiped + late)
    for node in wiped:
        cluster.start(node, "empty")
    nemesis.wait(0.1, 12)
    for node in late:
        cluster.start(node)
    while not all(node.ready.is_set() for node in wiped + late) and nemesis.wait(0.1):
        pass
    nemesis.harm(others[0] + others[1], "kill", 12, 15)


def upgrade_and_govern(nemesis):
    upgrade(nemesis)
    govern(nemesis)


def fail_the_last_two(nemesis: Nemesis, replicas: list, harms: tuple) -> None:
    one_replica_at_a_time(nemesis, replicas[-2:], harms)


def switch_under_load(nemesis: Nemesis) -> None:
    """The council does not wait for the replicas that keep failing, so some of them miss the
    switch, or come back with a disk of format 2. Then everything is killed, again and again."""
    cluster = nemesis.cluster
    failing = ",".join(it.name for replicas in cluster.shards for it in replicas[-2:])
    nemesis.wait(18, 24)
    amend(cluster, "format", 3, "--leave-behind", failing)
    blackouts(nemesis)


# The judge


def pause_after(judge, start):
    """Until every shard had a replica that was ready. A replica that is still ending format 1 may
    not count as correct, so the 10 s need not cover all of this."""
    ready = {}
    for event in judge.events("ready"):
        if event["at"] > start and "-" in event["node"]:
            ready.setdefault(event["node"].partition("-")[0], event["at"] - start)
    return max(ready.values(), default=0)


def check(judge):
    for event in judge.events("upgrade"):
        if event["code"]:
            judge.broken(91, f"`upgrade` of {event['folder']} failed: {event['output']}", [event])
    for event in judge.events("upgraded"):
        judge.figures["largest snapshot, KiB"] = event["snapshot_bytes"] >> 10
        judge.figures["pause for the upgrade, ms"] = int(1000 * pause_after(judge, event["at"]))
        for key in (key for key in judge.keys if key.committed):
            shown = {request_in(it).get("status") for it in key.calls if it["end"] < event["at"]}
            entries = judge.of_reference.get(key.outcome.get("reference"), ())
            dates = (entry["time_ms"] / 1000 - judge.plan["wall_clock"] for entry in entries)
            later = {date > event["at"] for date in dates}
            judge.figures["202s carried over"] += "pending" in shown and True in later
            judge.figures["transfers with legs in both formats"] += len(later) == 2


def switch_format(cluster) -> None:
    """Takes an upgraded network on to format 3, which payrolls need."""
    cluster.note("format 3", **cluster.command("amend", "format", "3"))
