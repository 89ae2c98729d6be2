"""Replicas that are replaced under load, by the steps of docs/runbook.md."""

import json

from .amendments import amend
from .cluster import CannotRun, Node

PORTS = range(30, 90)  # of the run's own, for the new replicas


def replace_replicas(nemesis):
    """One shard has all its seats replaced in turn, and the others one now and then. A retired
    replica is left running until the load ends, since a liar need not stop."""
    cluster, chance, retired = nemesis.cluster, nemesis.random, []
    favourite, turns = chance.randrange(3), [chance.randrange(7) for _ in cluster.shards]
    for port in PORTS:
        if not nemesis.wait(0.2, 1.5):
            break
        shard = favourite if chance.random() < 0.6 else chance.randrange(3)
        index = turns[shard] = (turns[shard] + 1) % 7
        retired.append(replace(cluster, shard, index, cluster.first_port + port))
    cluster.kill(*retired)
    cluster.nodes = [node for node in cluster.nodes if node not in retired]


def replace(cluster, shard, index, port):
    """Returns the replica that is left without the seat."""
    seat, old = f"{shard}-{index}", cluster.shards[shard][index]
    new, key = new_replica(cluster, seat, port)
    if not amend(cluster, "nominate", seat, "--key", key, "--address", f"127.0.0.1:{port}"):
        return new
    (new.folder.parents[1] / "network.toml").write_text((cluster.net / "network.toml").read_text())
    cluster.note("key", new, valid=False)
    cluster.start(new)
    old.claim.acquire()  # For good: a retired replica is not started again.
    cluster.note("retired", old)
    if not amend(cluster, "seat", seat):
        return new
    cluster.note("key", new, valid=True)
    cluster.shards[shard][index] = new
    return old


def new_replica(cluster, seat, port):
    machine = cluster.new_machine()
    (machine / "archive").symlink_to(cluster.net / "archive")
    made = cluster.command("amend", "new-replica", seat, folder=machine)
    if made["code"]:
        raise CannotRun(f"`amend new-replica` failed: {made['output']}")
    folder = machine / "replicas" / seat
    node = Node(f"{seat}.{port}", port, "127.0.0.2", folder, folder / "data", ["replica", folder])
    cluster.configure(cluster.scenario.limits, [node])
    cluster.nodes.append(node)
    return node, json.loads(made["output"])["key"]
