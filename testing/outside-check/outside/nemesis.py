"""The faults. Each is a function of a Nemesis, runs on a thread of its own until the load ends,
and undoes what it did."""

import random
import subprocess
import sys
import time
from contextlib import contextmanager
from itertools import product

from .callers import VOLLEY_EVERY
from .cluster import CannotRun

LIES = {
    "consensus": (
        "equivocate,invalid-block,wrong-roots,split-by-tags,withhold-block,plan-alone,"
        "two-plans,stray-plan,stray-header,far-plans,vote-for-all,selective-votes,time-forward,"
        "time-back,time-leap"
    ),
    "streams": (
        "swallow-slices,forge-slices,forge-acknowledgements,false-tags,selective-tags,"
        "censor-stream,censor-cooperative,junk-previews,swallow-requests,spoil-requests,"
        "withhold-proofs,spoil-proofs,garbage"
    ),
    "answers": (
        "swallow-receipts,false-receipts,false-too-old,stale-balances,false-balances,"
        "hide-entries,forge-entries,stall-feeds,false-snapshot,endless-snapshot,inflated-view,"
        "nothing-new,reversed-history,altered-history"
    ),
}
# These liars always tell all their lies, and stand three places apart.
PLOTS = {
    "hiders": ("--lies", "withhold-block,selective-votes,stray-header,plan-alone,empty-blocks"),
    "stallers": ("--strategies", "stall,filibuster,trickle"),
    "droppers": ("--lies", "swallow-slices"),
    "misdating droppers": ("--lies", "swallow-slices,time-forward,withhold-proofs"),
    "chokers": ("--strategies", "choke,swallow,push-time"),
    "deniers": ("--lies", "nothing-new,false-snapshot,false-too-old,hide-entries,altered-history"),
    "false witnesses": ("--lies", "false-receipts,false-too-old,swallow-requests"),
}
STRATEGIES = (
    "dawdle,swallow,keep-back,filibuster,stall,trickle,push-time,hold-time,starve,choke,mislead"
)


class Nemesis:
    def __init__(self, cluster, plan, name):
        self.cluster, self.plan, self.random = (
            cluster,
            plan,
            random.Random(f"{plan['seed']}/{name}"),
        )

    def wait(self, least, most=None):
        """Sleeps, but not past the load's end. Says whether the load goes on."""
        seconds = min(
            self.random.uniform(least, most or least), self.plan["end"] - time.monotonic()
        )
        return (
            not self.cluster.interrupted.wait(max(0, seconds))
            and time.monotonic() < self.plan["end"]
        )

    @contextmanager
    def victims(self, nodes, count):
        """Up to so many correct nodes that no other fault is at work on."""
        chosen = []
        for node in self.random.sample(nodes, len(nodes)):
            if len(chosen) < count and not node.lies and node.claim.acquire(blocking=False):
                chosen.append(node)
        try:
            yield chosen
        finally:
            for node in chosen:
                node.claim.release()

    def harm(self, nodes, kind, least, most):
        """Takes nodes out for a while. `kind` is `kill`, `pause`, `power`, `hung` or `full`, or
        the disk that they come back with: `empty` or `old`."""
        cluster = self.cluster
        if kind == "pause":
            for node in nodes:
                cluster.pause(node)
            self.wait(least, most)
            for node in nodes:
                cluster.resume(node)
            return
        if kind == "hung":
            for trouble in ("hung", None):
                for node in nodes:
                    cluster.trouble_disk(node, trouble)
                self.wait(least, most) if trouble else None
            return
        if (
            kind == "full"
        ):  # A node may stop for that. It is then restarted, first with its disk still full.
            for trouble in ("full", None):
                for node in nodes:
                    cluster.trouble_disk(node, trouble)
                for _ in range(2):
                    self.wait(most / 2 if trouble else 0.3)
                    for node in nodes:
                        cluster.start(node)
            return
        for node in nodes:
            if kind == "old" and (not node.old_disk.exists() or self.random.random() < 0.5):
                cluster.copy_disk(node)
                self.wait(0.05, 3)
        cluster.kill(*nodes, power_cut=kind == "power")
        self.wait(least, most)
        for node in nodes:
            cluster.start(node, kind if kind in ("empty", "old") else "kept")
        if self.random.random() < 0.25:  # again, in the middle of its recovery
            self.wait(0.05, 0.8)
            cluster.kill(*nodes, power_cut=kind != "kill" and "disks" in cluster.scenario.needs)
            for node in nodes:
                cluster.start(node)


def each_shard(fault, *arguments, times=1):
    return [
        lambda nemesis, shard=shard: fault(nemesis, nemesis.cluster.shards[shard], *arguments)
        for shard in range(3)
        for _ in range(times)
    ]


def one_replica_at_a_time(nemesis, replicas, kinds, rest=2):
    """The next fault waits until the last victim is ready again, so each such thread accounts
    for one faulty replica."""
    while nemesis.wait(rest / 10, rest):
        with nemesis.victims(replicas, 1) as victims:
            nemesis.harm(
                victims, nemesis.random.choice(kinds), 0.1, nemesis.random.choice((1, 4, 14))
            )
            while not all(node.ready.is_set() for node in victims) and nemesis.wait(0.05):
                pass


def gateways(*kinds):
    def fault(nemesis):
        while nemesis.wait(0.2, 2):
            with nemesis.victims(nemesis.cluster.gateways, 1) as victims:
                nemesis.harm(victims, nemesis.random.choice(kinds), 0.1, 2)

    return [fault]


def kill_at_home(nemesis, many=False):
    """Strikes the crowd's home just as its payrolls take turns."""
    cluster, chance, start = nemesis.cluster, nemesis.random, nemesis.plan["start"]
    while nemesis.wait((start - time.monotonic()) % VOLLEY_EVERY + chance.uniform(0.05, 0.8)):
        with nemesis.victims(cluster.shards[0], chance.randint(3, 7) if many else 1) as victims:
            nemesis.harm(victims, chance.choice(("kill", "pause")) if many else "kill", 0.1, 4)
        nemesis.wait(VOLLEY_EVERY * many)


def restart_the_crowd(nemesis):
    """So some of the crowd have had no advice yet, and some die with a turn."""
    cluster = nemesis.cluster
    while nemesis.wait(1, 4):
        with nemesis.victims(cluster.gateways[-cluster.scenario.crowd :], 6) as victims:
            nemesis.harm(victims, "kill", 0.1, 0.5)


def crash_a_gateway(nemesis):
    while nemesis.wait(0.1, 1.5):
        with nemesis.victims(nemesis.cluster.gateways, 1) as victims:
            nemesis.harm(victims, nemesis.random.choice(("kill", "power")), 0.01, 0.1)


def fill_both_gateways(nemesis, cooperative):
    """The disks of both stay full for longer than a transfer may take. One restarts meanwhile."""
    cluster = nemesis.cluster
    both = cluster.gateways_of(cooperative)
    while nemesis.wait(2, 6):
        for node in both:
            cluster.trouble_disk(node, "full")
        nemesis.wait(12, 16)
        nemesis.harm([nemesis.random.choice(both)], "kill", 0.1, 1)
        nemesis.wait(2, 6)
        for node in both:
            cluster.trouble_disk(node, None)


def flood(nemesis):
    """The flood shares the product's cores, and not the recorder's. It excuses nothing."""
    cluster = nemesis.cluster
    nemesis.wait(3)
    flooder = cluster.spawn("flood", cluster.record, *cluster.cores, stdout=subprocess.PIPE)
    count = int(flooder.communicate()[0] or 0)
    if flooder.returncode or not count:
        raise CannotRun("nothing was flooded")
    cluster.note("attack ends", count=count)


def kill_at_first_start(nemesis, replicas=None):
    """A node is given an empty disk, and killed in the first moments of its start. It must be
    able to start again."""
    cluster = nemesis.cluster
    while nemesis.wait(0.01):
        with nemesis.victims(replicas or cluster.gateways, 1) as victims:
            for node in victims:
                cluster.start(node, "empty")
                nemesis.wait(0.005, nemesis.random.choice((0.03, 0.1, 0.2)))
                cluster.kill(node)
                cluster.start(node)
                while node.process and not node.ready.is_set() and nemesis.wait(0.02):
                    pass
                if not node.process:  # The judge will find that it died.
                    cluster.start(node, "empty")


def lose_quorums(*kinds):
    def fault(nemesis):
        while nemesis.wait(2, 5):
            with nemesis.victims(
                nemesis.random.choice(nemesis.cluster.shards), nemesis.random.randint(3, 7)
            ) as victims:
                nemesis.harm(victims, nemesis.random.choice(kinds), 3, 14)

    return [fault]


def long_outage(nemesis):
    """Outlasts every request's expiry, and brings back only as many replicas as a quorum needs."""
    cluster, replicas = (
        nemesis.cluster,
        nemesis.random.sample(nemesis.random.choice(nemesis.cluster.shards), 3),
    )
    nemesis.wait(5)
    cluster.kill(*replicas)
    nemesis.wait(70)
    cluster.start(replicas[0])


def long_cut(nemesis):
    """The same by silent cuts, so that TCP and every dialler have backed off far when they end."""
    cluster = nemesis.cluster
    split, alone = (
        nemesis.random.sample(replicas, 7) for replicas in nemesis.random.sample(cluster.shards, 2)
    )
    nemesis.wait(5)
    links = between(split[:3], cluster.nodes) | between(
        alone, [node for node in cluster.nodes if node not in alone]
    )
    cut_for(nemesis, links | between(cluster.gateways[:6:2], cluster.nodes), 66, 72)
    cut_for(nemesis, between(split[-2:], cluster.nodes), 60, 60)


def hand_over(nemesis, replicas):
    """Two are always out. The moment that they are back two others go, so the quorum needs
    replicas that are far behind."""
    cluster, out = nemesis.cluster, []
    while nemesis.wait(*((4, 16) if out else (1, 2))):
        for node in out:
            cluster.resume(node)
            cluster.start(node)
        out = nemesis.random.sample([node for node in replicas if node not in out], 2)
        for node in out:
            nemesis.random.choice((cluster.pause, cluster.kill))(node)
    for node in out:
        cluster.resume(node)


def strike_each_burst(nemesis, replicas):
    """Strikes briefly while a burst is under way. Then all is quiet, so no new traffic helps
    what was left half done."""
    cluster, chance, due = nemesis.cluster, nemesis.random, nemesis.plan["start"]
    while nemesis.wait(due + chance.uniform(0.3, 1) - time.monotonic()):
        some, kind = (
            chance.sample(replicas, chance.choice((2, 3, 5, 7, 7))),
            chance.choice(("kill", "kill", "pause", "cut", "cut")),
        )
        if kind == "cut":
            sides = (
                some,
                chance.choice(
                    (
                        cluster.nodes,
                        cluster.gateways,
                        [node for node in cluster.replicas if node not in replicas],
                    )
                ),
            )
            cut_for(
                nemesis,
                between(*chance.sample(sides, 2), one_way=chance.random() < 0.5),
                0.2,
                15 if len(some) == 2 else 3,
            )
        else:
            nemesis.harm(some, kind, 0.1, 15 if len(some) == 2 else 2.5)
        due += nemesis.plan["burst_every"]


def blackouts(nemesis):
    cluster = nemesis.cluster
    while nemesis.wait(8, 16):
        nodes = nemesis.random.choice((cluster.nodes, cluster.nodes, cluster.replicas))
        cluster.kill(*nodes, power_cut="disks" in cluster.scenario.needs, reboot=True)
        nemesis.wait(0.1, 3)
        for node in nemesis.random.sample(nodes, len(nodes)):
            cluster.start(node)


def between(senders, receivers, one_way=False):
    links = {
        (sender, receiver)
        for sender, receiver in product(senders, receivers)
        if sender is not receiver
    }
    return links if one_way else links | {(receiver, sender) for sender, receiver in links}


def cut_for(nemesis, links, least, most):
    nemesis.cluster.cut(nemesis, links)
    nemesis.wait(least, most)
    nemesis.cluster.cut(nemesis, ())


def cut_two_replicas(nemesis, replicas):
    """Cuts that leave a quorum, so that the 10 s apply throughout."""
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(0.5, 2):
        two = chance.sample(replicas, 2)
        others = chance.choice(
            (
                cluster.nodes,
                cluster.nodes,
                replicas,
                cluster.gateways,
                chance.sample(cluster.nodes, len(cluster.nodes) // 2),
                [node for node in cluster.nodes if node not in replicas],
            )
        )
        cut_for(
            nemesis,
            chance.choice(
                (between(two, others), between(two, others, True), between(others, two, True))
            ),
            4,
            16,
        )


def cut_quorums(nemesis):
    """Cuts that leave none. Each is followed by quiet, or by a cut that leaves only just a
    quorum."""
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(2, 4):
        shard, other = (chance.sample(replicas, 7) for replicas in chance.sample(cluster.shards, 2))
        sides = chance.choice(
            (
                (shard[:3], shard[3:]),
                (shard[:3], cluster.nodes),
                (shard, other),
                (shard, cluster.gateways),
                (shard, [node for node in cluster.nodes if node not in shard]),
                (shard, shard),
            )
        )
        cluster.cut(nemesis, between(*chance.sample(sides, 2), one_way=chance.random() < 0.4))
        nemesis.wait(3, 20)
        cut_for(nemesis, between(shard[-2:], cluster.nodes) if chance.random() < 0.5 else (), 9, 9)


def cut_gateways(nemesis):
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(0.5, 2):
        sides = (
            chance.sample(cluster.gateways, 2),
            chance.choice((cluster.replicas, *cluster.shards)),
        )
        cut_for(nemesis, between(*chance.sample(sides, 2), one_way=chance.random() < 0.5), 3, 12)


def store_away(nemesis):
    while nemesis.wait(4, 10):
        nemesis.cluster.set_store(away=True)
        nemesis.wait(10, 25)
        nemesis.cluster.set_store(away=False)


def misdate(nemesis, nodes, least, most):
    nemesis.cluster.set_clocks(
        nodes,
        nemesis.random.choice((-1, 1)) * nemesis.random.choice((3, 20, 45, 90, 3600, 86_400 * 400)),
    )
    nemesis.wait(least, most)
    nemesis.cluster.set_clocks(nodes, 0)


def two_wrong_clocks(nemesis, replicas):
    while nemesis.wait(0.5, 2):
        misdate(nemesis, nemesis.random.sample(replicas, 2), 5, 15)


def wrong_gateway_clocks(nemesis):
    while nemesis.wait(0.5, 2):
        misdate(nemesis, nemesis.random.sample(nemesis.cluster.gateways, 2), 3, 8)


def many_wrong_clocks(nemesis):
    while nemesis.wait(3, 6):
        misdate(
            nemesis,
            nemesis.random.sample(
                nemesis.random.choice(nemesis.cluster.shards),
                nemesis.random.choice((3, 4, 5, 7, 7)),
            ),
            4,
            9,
        )
        nemesis.wait(6)


def share_a_wrong_date(nemesis):
    cluster, (start, end, seconds) = nemesis.cluster, nemesis.plan["shared_date"]
    nemesis.wait(start)
    cluster.set_clocks(cluster.nodes, seconds)
    nemesis.wait(end - start)
    cluster.set_clocks(cluster.nodes, 0)


def spin(nemesis, count, cores, until):
    script = f"import time\nwhile time.monotonic() < {until}: pass"
    nemesis.cluster.helpers += [
        subprocess.Popen(nemesis.cluster.pinned(sys.executable, "-c", script, cores=cores))
        for _ in range(count)
    ]


def one_core(into_the_surge, busy_loops):
    def fault(nemesis):
        cluster, (start, end) = nemesis.cluster, nemesis.plan["surge_during"]
        nemesis.wait(start + into_the_surge - time.monotonic())
        cluster.pin(cluster.replicas, cluster.cores[:1])
        cluster.pin(cluster.gateways, cluster.cores[1:] or cluster.cores)
        spin(nemesis, busy_loops, cluster.cores[:1], end + 10)
        nemesis.wait(end + 10 - time.monotonic())
        cluster.pin(cluster.nodes, cluster.cores)

    return [fault]


def starve(nemesis):
    """All replicas and gateways share three cores with 18 busy loops."""
    cluster = nemesis.cluster
    nemesis.wait(5)
    cluster.pin(cluster.nodes, cluster.cores[:3])
    spin(nemesis, 18, cluster.cores[:3], nemesis.plan["end"])
    nemesis.wait(3600)
    cluster.pin(cluster.nodes, cluster.cores)


def attack(nemesis):
    """Lets the dishonest cooperative loose. It excuses nothing: no replica is faulty."""
    cluster = nemesis.cluster
    nemesis.wait(5)
    cluster.note("attack")
    count = cluster.attacker.communicate("begin\n", timeout=120)[0].strip()
    if cluster.attacker.returncode or count == "0":
        raise CannotRun("the dishonest cooperative did not attack")
    cluster.note("attack ends", count=int(count))


def audits(nemesis):
    while nemesis.wait(4, 8):
        nemesis.cluster.audit()


def appoint_liars(cluster, kinds, count, seed):
    """`kinds` has, for each shard, a name in LIES or PLOTS, or `colluders` or `twins`."""
    chance = random.Random(f"{seed}/liars")
    for replicas, kind in zip(cluster.shards, kinds, strict=False):
        first = chance.randrange(7)
        apart = 3 if kind in PLOTS else chance.choice((1, 1, 2, 3))
        indices = [first, (first + apart) % 7][:count]
        for index in indices:
            peers = [str(other) for other in range(7) if other not in indices]
            accomplices = [
                word
                for other in indices
                if other != index
                for word in ("--accomplices", str(other))
            ]
            if kind in PLOTS:
                flags = PLOTS[kind]
            elif kind == "colluders":
                flags = ["--strategies", STRATEGIES]
            elif kind == "twins" and index == first:
                flags = ["--twin-for", ",".join(chance.sample(peers, 2))]
            else:
                lies = LIES.get(kind, LIES["consensus"]).split(",")
                flags = ["--lies", ",".join(chance.sample(lies, len(lies) * 2 // 3))]
            replicas[index].lies = [*flags, *accomplices, "--seed", str(seed)]
