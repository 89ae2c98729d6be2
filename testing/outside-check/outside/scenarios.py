"""Every scenario. At most two replicas of a shard lie or lack their disks at once, but in
`three-old-disks` and `resume`."""

from dataclasses import dataclass, field
from functools import partial

from . import disasters
from . import nemesis as n
from .amendments import govern, rekey, suspend_in_turn
from .caps import act_as_agent
from .moves import blackouts_once_grown, fail_in_the_new_shard, reshape, short_outages
from .nemesis import each_shard, gateways, lose_quorums, one_replica_at_a_time
from .payrolls import change_while_in_doubt, meddle, rerun_across_a_minute
from .seats import replace_replicas
from .turns import in_turn, with_a_hanging_store
from .upgrade import (
    fail_the_last_two,
    switch_under_load,
    upgrade,
    upgrade_and_govern,
    upgrade_with_latecomers,
)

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
# So low a limit leaves no room for traces of forgotten ids, and a key that is held up is too late.
TRACELESS = FORGETFUL | {"rules": FORGETFUL["rules"] | {"id_limit": 32 * 256}}

# A replica soon prunes its log, as one does that has run for a while.
SHORT_LOGS = {"limits": {"snapshot_interval_bytes": 1 << 19, "log_segment_bytes": 1 << 16}}

# For a machine that is busy with other tests. The rare stories still come often.
LIGHT = {
    "seconds": 15,
    "rate": 60,
    "cooperatives": 4,
    "forgeries": 5,
    "mix": {
        "pay": 300,
        "life_of_an_account": 15,
        "read_a_statement": 15,
        "trespass": 15,
        "pay_nobody": 15,
        "walk_away": 20,
        "read_a_balance": 100,
    },
}

PURPOSES = {
    "pay_and_return": 100,
    "reserve": 200,
    "reserve_a_racers_money": 10,
    "reserve_with_a_changing_account": 30,
    "read_notices": 30,
}
RESERVED = {
    "rate": 150,
    "mix": PURPOSES | {"pay": 300, "life_of_an_account": 8},
    "shows": (
        "returns",
        "not_returnable",
        "reads of reserved money",
        *(f"reservations {ending}" for ending in ("accepted", "rejected", "expired")),
    ),
}
RESEATED = RESERVED | {
    "seconds": 60,
    "rate": 100,
    "amended": True,
    "shows": ("replaced replicas", "replaced keys"),
}

SURGE = {"seconds": 40, "surge": 800, "overloaded": True, "payroll_files": False}

BATCHES = {
    "batch": 60,
    "large_batch": 1,
    "one_key_for_two_cooperatives": 20,
    "ask_about_anothers_transfer": 10,
    "life_of_a_long_number": 4,
    "trespass": 10,
}
LAPSES = {
    "seconds": 40,
    "rate": 100,
    "surge": 250,
    "overloaded": True,
    "mix": BATCHES,
    "limits": {"queue_weight": 2048, "proposal_weight": 256},
    "shows": ("aborts before the expiry",),
}
AMENDED = LITTLE_HISTORY | {
    "seconds": 60,
    "rate": 200,
    "amended": True,
    "shows": ("cooperative_suspended", "replaced keys", "newcomers' payments"),
}
UPGRADED = {
    "rate": 200,
    "upgraded": True,
    "mix": {"walk_away": 150, "co_pay": 150, "ask_about_an_old_key": 100, "life_of_an_account": 8},
    "shows": ("202s carried over",),
}
FEATURES = {
    "seconds": 70,
    "rate": 120,
    "amended": True,
    "moving": True,
    "undated": 0.4,
    "currency": "EUR",
    "mix": PURPOSES
    | {
        "pay": 300,
        "reserve": 60,
        "pay_and_return": 30,
        "pay_by_iso": 60,
        "pay_with_names": 80,
        "pay_and_search": 40,
        "return_from_a_stopped_account": 8,
        "read_caps": 40,
        "read_a_statement": 30,
        "life_of_a_suspect_account": 6,
        "use_a_changing_account": 80,
        "two_bodies_for_one_key": 30,
        "ask_about_an_old_key": 80,
        "batch": 3,
    },
    "shows": (
        "added shards",
        "moves",
        "undated keys",
        "payments of ISO 20022",
        "duplicates of ISO 20022",
        "payments with names",
        "searches that found",
        "settlements",
        "commits under a cap",
        "returns from stopped accounts",
        "payroll versions",
    ),
}
OFFICES = [reshape, act_as_agent, meddle]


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
    hanging_store: bool = False  # whether the replicas begin with a bucket that never answers
    python_client: bool = False
    forgeries: int = 20  # changes of each sort of receipt, for `tallyport verify`
    round_trip_ms: int = 0  # really, between four sites
    lost_in_1000: int = 0  # of the packets between those sites
    attack: tuple = ()  # what a dishonest cooperative does, and its number
    cooperatives: int = 8
    bystanders: int = 0  # further cooperatives, which have no callers
    crowd: int = 0  # further gateways of cooperative 0, which all send a payroll at once
    shared_date: tuple = ()  # from and until which second every clock is how many seconds ahead
    tenants: int = 1  # cooperatives that each gateway's process serves
    amended: bool = False  # whether a fault makes amendments
    upgraded: bool = False  # whether it begins with release 0.1.0, which a fault upgrades
    switched: bool = False  # whether it begins in format 2, and a fault switches format 3 on
    moving: bool = False  # whether a fault moves cooperatives
    undated: float = 0  # the share of idempotency keys that have no date, where they need none
    currency: str = ""
    ballast: int = 0  # further accounts on shard 0, which belong to bystanders
    shows: tuple = ()  # figures without which a run is void
    shards = 3
    members = 100
    opening = 1_000_000


SCENARIOS = {
    "calm": Scenario("No faults.", seconds=20, rate=250, mix=PURPOSES),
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
    "full-gateways": Scenario(
        "Both gateways of three cooperatives have full disks for about 20 s, and one restarts.",
        [partial(n.fill_both_gateways, cooperative=cooperative) for cooperative in range(3)],
        rate=200,
        cooperatives=4,
        needs=("disks",),
        mix={"walk_away": 100},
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
        **TRACELESS,
    ),
    "long-cut-traces": Scenario(
        "The same, but forgotten ids leave traces as usual, so that no key comes too late.",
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
    "light": Scenario(
        "No faults, and little load. The quick self-test doctors this.",
        **LIGHT | {"mix": LIGHT["mix"] | {"pay": 200, "pay_and_return": 30, "reserve": 70}},
    ),
    "short": Scenario(
        "Under little load, a replica of each shard, and a gateway, are killed or paused.",
        each_shard(one_replica_at_a_time, ("kill", "pause")) + gateways("kill"),
        **LIGHT,
    ),
    "in-turn": Scenario(
        "After a burst, all disks of a shard are replaced in pairs. Then everything is killed.",
        in_turn(2, after=12),
        seconds=75,
        rate=800,
        burst_every=12,
        payroll_files=False,
        **SHORT_LOGS,
    ),
    "in-turn-busy": Scenario(
        "The same under steady load, with little history on the replicas' disks.",
        in_turn(2, after=15),
        seconds=60,
        **LITTLE_HISTORY,
    ),
    "in-turn-power": Scenario(
        "The same while the store is away, and what follows is a power cut.",
        in_turn(2, after=25, store_away=True),
        seconds=60,
        rate=100,
        needs=("disks",),
        **SHORT_LOGS,
    ),
    "in-turn-hanging": Scenario(
        "The same while the store takes connections and never answers.",
        with_a_hanging_store(*in_turn(2, after=45)),
        seconds=60,
        rate=100,
        hanging_store=True,
        **SHORT_LOGS,
    ),
    "in-turn-liar": Scenario(
        "One replica of each shard denies its history, and six disks are replaced one by one.",
        in_turn(1, after=15),
        seconds=60,
        rate=200,
        liars=("deniers",) * 3,
        liars_per_shard=1,
        **SHORT_LOGS,
    ),
    "payrolls": Scenario(
        "Payroll files are edited, sorted, copied and run again elsewhere, in both modes.",
        [meddle] * 3,
        seconds=30,
        rate=50,
    ),
    "payroll-outages": Scenario(
        "The same, while three to seven replicas of a shard are killed or paused.",
        [meddle] * 4 + lose_quorums("kill", "pause") * 2,
        seconds=70,
        rate=50,
    ),
    "payroll-doubt": Scenario(
        "A payroll is sent into a stall, and another machine at once runs an edit or a copy.",
        [change_while_in_doubt],
        seconds=70,
        burst_every=70,
        payroll_files=False,
    ),
    "payroll-minute": Scenario(
        "A payroll's home stops past its expiry, and another machine runs it as home returns.",
        [rerun_across_a_minute],
        seconds=150,
        burst_every=150,
        payroll_files=False,
    ),
    "forged-grants": Scenario(
        "One of 400 cooperatives dials another's shard again and again, with forged grants.",
        [n.attack],
        rate=100,
        attack=("grants", 10),
        bystanders=392,
    ),
    "floods": Scenario(
        "Strangers flood one gateway of each cooperative, and read tokens flood the other.",
        [n.flood],
        seconds=30,
        rate=100,
        cooperatives=3,
    ),
    "id-pile": Scenario(
        "A cooperative piles up millions of ids that its home must forget at once, and goes.",
        [n.attack],
        seconds=170,
        rate=50,
        attack=("ids", 9),
        bystanders=2,
    ),
    "hiders": Scenario(
        "Two replicas of each shard, three places apart, show their blocks and votes to only some.",
        seconds=60,
        rate=200,
        liars=("hiders", "stallers", "hiders"),
    ),
    "droppers": Scenario(
        "Two replicas of each shard drop slices, and some misdate their blocks too.",
        rate=200,
        liars=("droppers", "misdating droppers", "chokers"),
    ),
    "python-client": Scenario(
        "The Python client's answers are lost, spoiled and replayed, while nodes and quorums fail.",
        lose_quorums("pause") + gateways("kill", "pause", "empty"),
        rate=100,
        python_client=True,
    ),
    "receipts": Scenario(
        "No faults. Then thousands of receipts with one bit changed, or cut short, are verified.",
        **LIGHT | {"forgeries": 1500},
    ),
    "distance": Scenario(
        "Four sites are really 20 ms apart and lose a packet in 1,000, while nodes and disks fail.",
        each_shard(one_replica_at_a_time, ANY, times=2) + gateways(*ANY),
        rate=200,
        round_trip_ms=20,
        lost_in_1000=1,
        needs=("firewall",),
    ),
    "far": Scenario(
        "Four sites are really 200 ms apart, while nodes and disks fail.",
        each_shard(one_replica_at_a_time, ANY) + gateways(*ANY),
        seconds=60,
        rate=100,
        round_trip_ms=200,
        needs=("firewall",),
    ),
    "distant-hiders": Scenario(
        "Four sites are really 20 ms apart, and two replicas of each shard hide their blocks.",
        seconds=60,
        rate=100,
        liars=("hiders", "stallers", "hiders"),
        round_trip_ms=20,
        needs=("firewall",),
    ),
    "far-droppers": Scenario(
        "Four sites are really 200 ms apart, and two replicas of each shard drop slices.",
        seconds=60,
        rate=50,
        liars=("droppers", "misdating droppers", "misdating droppers"),
        round_trip_ms=200,
        needs=("firewall",),
    ),
    "crowd": Scenario(
        "Forty gateways of one cooperative send a payroll each at once, again and again, while "
        "two replicas of their home are killed, and some of them restart.",
        [n.kill_at_home] * 2 + [n.restart_the_crowd],
        rate=100,
        crowd=40,
    ),
    "crowd-outages": Scenario(
        "The same, but three to seven replicas of their home are killed or paused.",
        [partial(n.kill_at_home, many=True), n.restart_the_crowd],
        seconds=60,
        rate=100,
        crowd=40,
    ),
    "gateway-crashes": Scenario(
        "Gateways are killed or lose power every second, with long requests that only they have.",
        [n.crash_a_gateway] * 3 + lose_quorums("kill"),
        seconds=60,
        rate=100,
        cooperatives=3,
        needs=("disks",),
        mix={"walk_away": 300, "walk_away_from_a_payroll": 200},
    ),
    "three-old-disks": Scenario(
        "Three replicas come back with old disks, and make a quorum with two that are as far "
        "behind.",
        [disasters.three_old_disks],
        seconds=65,
        rate=100,
    ),
    "resume": Scenario(
        "An idle shard loses all seven disks and its last payment, and resumes from its backup.",
        [disasters.lose_seven_disks],
        seconds=102,
        burst_every=50,
        payroll_files=False,
        bystanders=1,
    ),
    "full-no-store": Scenario(
        "While the store is away, the disk of one replica of each shard fills up.",
        [disasters.fill_disks_without_a_store],
        rate=200,
        needs=("disks",),
        **FORGETFUL,
    ),
    "lost-objects": Scenario(
        "Objects are deleted from the store, while two replicas of each shard lose their disks.",
        [disasters.delete_objects, *each_shard(disasters.replace_the_same_two)],
        rate=200,
        rules={"segment_bytes": 1 << 16},
    ),
    "shared-date": Scenario(
        "Every clock, the callers' too, is 80 s ahead for a while. Then that date truly comes.",
        [n.share_a_wrong_date],
        seconds=110,
        rate=200,
        shared_date=(5, 20, 80),
        needs=("faketime",),
        **FORGETFUL,
    ),
    "lapses": Scenario(
        "Payrolls and batches overfill small blocks, while all replicas share one core.",
        n.one_core(0, 0) + each_shard(one_replica_at_a_time, ("kill", "pause")) + gateways(*ANY),
        **LAPSES,
    ),
    "lapses-liars": Scenario(
        "The same, but two replicas of each shard lie to clients.",
        n.one_core(0, 0),
        liars=("false witnesses",) * 3,
        **LAPSES,
    ),
    "batches": Scenario(
        "Batches go to gateways of four cooperatives each, while those, replicas and quorums fail.",
        lose_quorums("kill", "pause") + each_shard(one_replica_at_a_time, ANY) + gateways(*ANY),
        rate=150,
        tenants=4,
        mix=BATCHES,
        shows=("lines of batches", "batches cut short"),
    ),
    "amendments": Scenario(
        "Cooperatives are admitted, suspended and given new keys, while nodes and disks fail.",
        [govern, *each_shard(one_replica_at_a_time, ANY, times=2), *gateways(*ANY)],
        **AMENDED,
    ),
    "amend-outages": Scenario(
        "The same amendments, while quorums fail and one replica of each shard lies.",
        [govern, *lose_quorums("kill", "pause"), *gateways("kill")],
        liars=("answers", "consensus", "streams"),
        liars_per_shard=1,
        **AMENDED | {"seconds": 80},
    ),
    "reservations": Scenario(
        "Returns race, and so do answers to reservations, while nodes, disks and quorums fail.",
        lose_quorums("kill", "pause") + each_shard(one_replica_at_a_time, ANY) + gateways(*ANY),
        seconds=60,
        **RESERVED,
        **FORGETFUL,
    ),
    "blocks": Scenario(
        "Accounts are blocked for debits while they pay and are paid, and nodes and disks fail.",
        each_shard(one_replica_at_a_time, ANY) + gateways(*ANY),
        rate=100,
        mix=PURPOSES | {"life_of_a_suspect_account": 15, "use_a_changing_account": 300},
        shows=("blocked debits",),
    ),
    "reserve-liars": Scenario(
        "The same races, while two replicas of each shard lie and cooperatives are suspended.",
        [suspend_in_turn, *gateways(*ANY)],
        liars=("colluders", "misdating droppers", "answers"),
        amended=True,
        **RESERVED,
        **LITTLE_HISTORY,
    ),
    "seats": Scenario(
        "Replicas are replaced, and cooperatives replace their keys, while nodes and disks fail.",
        [replace_replicas, rekey, *each_shard(one_replica_at_a_time, ANY), *gateways(*ANY)],
        **RESEATED,
        **LITTLE_HISTORY,
    ),
    "seats-liars": Scenario(
        "The same replacements, while two replicas of each shard lie, even once they are retired.",
        [replace_replicas, rekey, *gateways("kill", "empty")],
        liars=("answers", "colluders", "streams"),
        **RESEATED,
    ),
    "switch": Scenario(
        "A network in format 2 switches format 3 on under load, while nodes and disks fail.",
        [switch_under_load, *each_shard(fail_the_last_two, ANY, times=2), *gateways(*ANY)],
        seconds=60,
        switched=True,
        amended=True,
        **RESERVED | {"mix": RESERVED["mix"] | {"walk_away": 100, "co_pay": 100}},
        **LITTLE_HISTORY,
    ),
    "features-calm": Scenario(
        "No faults. Undated keys, payrolls, ISO 20022, names, searches, caps and blocks are used "
        "while a shard is added and cooperatives move. The self-test doctors this too.",
        OFFICES,
        **FEATURES | {"seconds": 40},
    ),
    "features": Scenario(
        "The same, while nodes and disks fail.",
        [
            *OFFICES,
            *each_shard(one_replica_at_a_time, ANY, times=2),
            *[partial(fail_in_the_new_shard, harms=ANY)] * 2,
            *gateways(*ANY) * 2,
        ],
        **FEATURES,
        **LITTLE_HISTORY,
    ),
    "features-outages": Scenario(
        "The same, while one replica of each shard lies, another fails, and so do quorums.",
        [
            *OFFICES,
            short_outages,
            *each_shard(one_replica_at_a_time, ANY),
            partial(fail_in_the_new_shard, harms=ANY),
            *gateways(*ANY),
        ],
        liars=("answers", "consensus", "streams"),
        liars_per_shard=1,
        **FEATURES | {"seconds": 90},
    ),
    "features-liars": Scenario(
        "The same, while two replicas of each shard lie, and gateways fail.",
        [*OFFICES, *gateways(*ANY)],
        liars=("answers", "colluders", "streams"),
        **FEATURES,
        **LITTLE_HISTORY,
    ),
    "features-tenants": Scenario(
        "The same at gateways of four cooperatives each, while everything is killed at once, "
        "several times, disks are lost and the store goes away.",
        [
            *OFFICES,
            blackouts_once_grown,
            n.store_away,
            *each_shard(one_replica_at_a_time, ("empty", "old"), 6),
            *gateways(*ANY),
        ],
        tenants=4,
        **FEATURES | {"seconds": 90},
    ),
    "features-surge": Scenario(
        "The same, while payrolls overfill small blocks, all replicas share one core, and nodes "
        "fail.",
        [
            *OFFICES,
            *n.one_core(0, 0),
            *each_shard(one_replica_at_a_time, ("kill", "pause")),
            *gateways(*ANY),
        ],
        surge=LAPSES["surge"],
        overloaded=True,
        limits=LAPSES["limits"],
        **FEATURES | {"shows": (*FEATURES["shows"], "commits after a 429")},
    ),
    "upgrade": Scenario(
        "A network of release 0.1.0 is killed under load and upgraded, while nodes and disks fail.",
        [
            upgrade,
            *each_shard(one_replica_at_a_time, ("kill", "pause", "empty"), times=2),
            *gateways("kill", "pause", "empty"),
        ],
        **UPGRADED,
        **FORGETFUL,
    ),
    "upgrade-large": Scenario(
        "The same with 1.2 million accounts on one shard, which latecomers must download.",
        [upgrade_with_latecomers],
        seconds=60,
        bystanders=60,
        ballast=1_200_000,
        **UPGRADED,
        **SHORT_LOGS,
    ),
    "upgrade-amend": Scenario(
        "An upgraded network names its first council, and is amended at once.",
        [upgrade_and_govern, *each_shard(one_replica_at_a_time, ("kill", "pause", "empty"))],
        **AMENDED | UPGRADED | {"seconds": 70, "shows": AMENDED["shows"] + UPGRADED["shows"]},
    ),
}
