"""A shard that is added and cooperatives that move under load, by the steps of docs/runbook.md,
and the rules for them. What a move must keep is judged by every other rule."""

import shutil
from collections import Counter
from typing import TYPE_CHECKING

from . import caps, parties
from .amendments import amend
from .nemesis import Nemesis, blackouts, one_replica_at_a_time
from .placement import STAY
from .seats import PORTS, new_replica

if TYPE_CHECKING:
    from .judge import Judge

ROOM = 1.7  # for the limits of so many shards' founders, which is a little under the true room


def reshape(nemesis: Nemesis) -> None:
    """One council does it all, since its amendments go in turn."""
    cluster, chance, plan = nemesis.cluster, nemesis.random, nemesis.plan
    homes = [number % plan["shards"] for number in range(plan["cooperatives"])]
    weights = [1 / Counter(homes)[home] for home in homes]
    restless = chance.sample(range(len(homes)), 4)  # so that some come back to an earlier home

    def has_room(shard: int, newcomer: int) -> bool:
        taken = sum(weight for weight, home in zip(weights, homes, strict=True) if home == shard)
        return shard != homes[newcomer] and taken + weights[newcomer] <= ROOM

    for cooperative in range(len(homes) - 2):
        parties.opt_in(cluster, cooperative)
    add_shard(nemesis)
    while nemesis.wait(0.2, 2):
        cooperative = chance.choice(restless)
        shards = [it for it in range(len(cluster.shards)) if has_room(it, cooperative)]
        with caps.of_the_council(nemesis, cooperative):
            if amend(cluster, "move", cooperative, "--to", shard := chance.choice(shards)):
                homes[cooperative] = shard
        if chance.random() < 0.3:  # That replaces its key.
            parties.opt_in(cluster, chance.randrange(len(homes) - 2))


def add_shard(nemesis: Nemesis) -> None:
    """The new shard has as many liars as the first."""
    cluster, shard = nemesis.cluster, len(nemesis.cluster.shards)
    seats = [
        new_replica(cluster, f"{shard}-{index}", cluster.first_port + PORTS[index])
        for index in range(7)
    ]
    words = [
        word
        for index, (node, key) in enumerate(seats)
        for word in ("--replica", f"{key},127.0.0.1:{node.port},{'abcd'[index % 4]}")
    ]
    if not amend(cluster, "add-shard", *words):
        cluster.nodes = [it for it in cluster.nodes if it not in dict(seats)]
        return
    for (node, _), model in zip(seats, cluster.shards[0], strict=True):
        shutil.copy(cluster.net / "network.toml", node.folder.parents[1])
        node.lies = model.lies
        cluster.start(node)
    cluster.shards.append([node for node, _ in seats])


def has_grown(nemesis: Nemesis) -> bool:
    """Waits for the new shard, but not past the load's end."""
    while len(nemesis.cluster.shards) == nemesis.plan["shards"]:
        if not nemesis.wait(1):
            return False
    return True


def fail_in_the_new_shard(nemesis: Nemesis, harms: tuple) -> None:
    if has_grown(nemesis):
        one_replica_at_a_time(nemesis, nemesis.cluster.shards[-1], harms)


def blackouts_once_grown(nemesis: Nemesis) -> None:
    if has_grown(nemesis):
        blackouts(nemesis)


def short_outages(nemesis: Nemesis) -> None:
    """A move needs some seconds in which every shard serves."""
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(8, 14):
        with nemesis.victims(chance.choice(cluster.shards), chance.randint(3, 7)) as victims:
            nemesis.harm(victims, chance.choice(("kill", "pause")), 0.5, 6)


# The judge


def check(judge: "Judge") -> None:
    done = [event for event in judge.events("amended") if not event["code"]]
    judge.figures["added shards"] = sum(event["change"] == "add-shard" for event in done)
    moved = Counter()
    for event in (event for event in done if event["change"] == "move"):
        cooperative, _, shard = event["of"]
        moved[cooperative] += 1
        stay, stays = moved[cooperative], judge.placement.stays[cooperative]
        judge.figures["moves"] += 1
        judge.figures["moves back"] += shard in stays[:stay]
        if stays[stay : stay + 1] != [shard]:
            judge.broken(217, f"the manifest lacks the move {event['of']}: {stays}", [event])
        for entry in judge.statements[cooperative]:
            key = judge.key_of.get(entry["reference"])
            if key and key.first_call > event["at"] and entry["height"] < stay * STAY:
                judge.broken(217, f"{key} was sent after a move, and applied before", key.calls)
    for key in (it for it in judge.keys if it.committed and it.cooperative in moved):
        own = [
            entry["height"]
            for entry in judge.entries_of(key, key.outcome.get("reference", 0))
            if entry["account"].startswith(f"{key.cooperative}:")
        ]
        if any(call["seen"] < height for call in key.answers for height in own[:1]):
            judge.broken(3, f"the Tallyport-Seen of {key} is below its entry's height", key.calls)
