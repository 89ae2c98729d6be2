"""Every scenario. At most two replicas of a shard ever lie or lack their disks at once."""

from dataclasses import dataclass, field

from . import nemesis as n
from .nemesis import each_shard, gateways, lose_quorums, one_replica_at_a_time

ANY = ("kill", "pause", "empty", "old")
LITTLE_HISTORY = {
    "limits": {
        "history_bytes": 1 << 18,
        "snapshot_interval_bytes": 1 << 20,
        "log_segment_bytes": 1 << 19,
    },
    "gateway_flags": ("--cached-entries", 2000),
}
FORGETFUL = LITTLE_HISTORY | {"rules": {"segment_bytes": 1 << 16, "remembered_ids": 256}}

SURGE = {"seconds": 40, "surge": 800, "overloaded": True, "payroll_files": False}


@dataclass
class Scenario:
    about: str
    faults: list = field(default_factory=list)
    seconds: int = 45
    rate: int = 400  # stories a second
    mix: dict = field(default_factory=dict)  # other weights for some stories
    burst_every: int = 1  # stories start only in the first second of every so many
    surge: int = 0  # payrolls of 250 a second, for the middle of the run
    payroll_files: bool = True
    overloaded: bool = False  # whether any number of refusals is in order
    liars: tuple = ()
    liars_per_shard: int = 2
    needs: tuple = ()
    rules: dict = field(default_factory=dict)  # of network.toml
    limits: dict = field(default_factory=dict)  # of each replica.toml
    gateway_flags: tuple = ()
    shards = 3
    cooperatives = 8
    members = 100
    opening = 1_000_000


SCENARIOS = {
    "calm": Scenario("No faults.", seconds=20),
    "kills": Scenario(
        "Two replicas of each shard, and gateways, are killed and restarted.",
        each_shard(one_replica_at_a_time, ("kill",), times=2) + gateways("kill"),
    ),
    "pauses": Scenario(
        "The same, but paused.",
        each_shard(one_replica_at_a_time, ("pause",), times=2) + gateways("pause"),
    ),
    "disks": Scenario(
        "Two replicas of each shard, and gateways, come back with empty or old disks.",
        each_shard(one_replica_at_a_time, ("empty", "old"), times=2) + gateways("empty", "old"),
        **LITTLE_HISTORY,
    ),
    "first-starts": Scenario(
        "Replicas and gateways with empty disks are killed in the first moments of their start.",
        each_shard(n.kill_at_first_start) + [n.kill_at_first_start] * 4,
        rate=200,
    ),
    "quorum": Scenario(
        "Three to seven replicas of a shard are killed or paused, while another loses disks.",
        lose_quorums("kill", "pause") + each_shard(one_replica_at_a_time, ANY) + gateways(*ANY),
        seconds=60,
    ),
    "long-outage": Scenario(
        "A shard has no quorum for 70 s, and then only five replicas. Ids are soon forgotten.",
        [n.long_outage],
        seconds=95,
        rate=200,
        **FORGETFUL,
    ),
    "handover": Scenario(
        "Two replicas of each shard are always out, and two others go just as they come back.",
        each_shard(n.hand_over),
        seconds=60,
        **FORGETFUL,
    ),
    "quiet": Scenario(
        "Short bursts of load are each struck by a short fault, and followed by silence.",
        each_shard(n.strike_each_burst),
        seconds=98,
        burst_every=16,
        payroll_files=False,
        needs=("firewall",),
    ),
    "blackout": Scenario(
        "Everything is killed at once, several times, while disks are lost.",
        [n.blackouts, *each_shard(one_replica_at_a_time, ("empty", "old"), times=2)],
        seconds=60,
    ),
    "power": Scenario(
        "Single nodes, quorums and everything at once lose power, and with it all that they had "
        "not synced.",
        [n.blackouts]
        + lose_quorums("power")
        + each_shard(one_replica_at_a_time, ("power", "empty"))
        + gateways("power") * 2,
        seconds=60,
        needs=("disks",),
        mix={"walk_away": 100},
        **LITTLE_HISTORY,
    ),
    "full-disks": Scenario(
        "The disks of single nodes, and of quorums, fill up for a while.",
        lose_quorums("full")
        + each_shard(one_replica_at_a_time, ("full",))
        + gateways("full", "power") * 2,
        needs=("disks",),
        mix={"walk_away": 100},
        **LITTLE_HISTORY,
    ),
    "hung-disks": Scenario(
        "The disks of single nodes, and of quorums, take no writes for a while.",
        lose_quorums("hung")
        + each_shard(one_replica_at_a_time, ("hung",), times=2)
        + gateways("hung"),
        needs=("disks",),
    ),
    "cuts": Scenario(
        "Two replicas of each shard, and gateways, are cut off, one way or both.",
        [*each_shard(n.cut_two_replicas), n.cut_gateways],
        seconds=60,
        needs=("firewall",),
    ),
    "partitions": Scenario(
        "A shard is split, or cut from another or from the gateways, one way or both.",
        [n.cut_quorums],
        seconds=75,
        needs=("firewall",),
    ),
    "long-cut": Scenario(
        "For 70 s one shard is split, another is alone, and so are three gateways. Ids are soon "
        "forgotten.",
        [n.long_cut],
        seconds=95,
        rate=200,
        needs=("firewall",),
        **FORGETFUL,
    ),
    "store": Scenario(
        "The object store goes away while disks are lost. Replicas keep little history, and soon "
        "forget ids.",
        [n.store_away, *each_shard(one_replica_at_a_time, ANY, 6), *gateways(*ANY)],
        seconds=90,
        **FORGETFUL,
    ),
    "clocks": Scenario(
        "Two replicas of each shard, and gateways, have wrong clocks.",
        [*each_shard(n.two_wrong_clocks), n.wrong_gateway_clocks],
        needs=("faketime",),
    ),
    "many-clocks": Scenario(
        "Three to seven replicas of a shard have the same wrong clock. Ids are soon forgotten.",
        [n.many_wrong_clocks],
        seconds=70,
        needs=("faketime",),
        **FORGETFUL,
    ),
    "liars": Scenario(
        "Two replicas of each shard lie.",
        gateways(*ANY),
        liars=("twins", "streams", "answers"),
        **LITTLE_HISTORY,
    ),
    "colluders": Scenario(
        "Two replicas of each shard collude, and a correct one is now and then restarted.",
        each_shard(one_replica_at_a_time, ("kill",), 25),
        seconds=60,
        liars=("colluders",) * 3,
    ),
    "liar-and-disks": Scenario(
        "One replica of each shard lies, and another comes back with an empty or old disk.",
        each_shard(one_replica_at_a_time, ("empty", "old")) + gateways(*ANY),
        liars=("consensus", "colluders", "answers"),
        liars_per_shard=1,
        **LITTLE_HISTORY,
    ),
    "overload": Scenario(
        "Large payrolls come on top, while all replicas share one core.",
        n.one_core(0, 0) + gateways(*ANY),
        **SURGE,
    ),
    "slump": Scenario(
        "In the middle of those payrolls, all replicas fall to one core, shared with 100 busy "
        "loops.",
        n.one_core(4, 100),
        **SURGE,
    ),
    "starved": Scenario(
        "Everything shares three cores with 18 busy loops, while replicas and gateways fail.",
        [n.starve, *each_shard(one_replica_at_a_time, ANY, times=2), *gateways(*ANY)],
        seconds=55,
        rate=700,
        overloaded=True,
    ),
    "starved-liars": Scenario(
        "Everything shares three cores with 18 busy loops, while two replicas of each shard "
        "collude.",
        [n.starve],
        seconds=55,
        rate=700,
        overloaded=True,
        liars=("colluders",) * 3,
    ),
    "mayhem": Scenario(
        "Lost disks and quorums, blackouts, cuts and a missing store, all at once, with a liar "
        "in each shard.",
        [
            n.blackouts,
            n.cut_gateways,
            n.store_away,
            *lose_quorums("kill", "pause"),
            *each_shard(one_replica_at_a_time, ANY),
            *each_shard(n.cut_two_replicas),
            *gateways(*ANY),
        ],
        seconds=75,
        needs=("firewall",),
        liars=("answers", "consensus", "streams"),
        liars_per_shard=1,
        **FORGETFUL,
    ),
}
