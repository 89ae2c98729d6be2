"""Works out from the nemesis's events when the 10 s promise applied.

A replica is *correct* from when it answers /healthz, or /readyz if its disk was wiped or old,
unless it is a liar, is paused, has no seat or is about to lose it,
or has a wrong clock or a full or hung disk. A gateway is *up* from when it answers /healthz,
with the same exceptions, but for a full disk, and not while its key is being replaced.
Harm is dated just before it is done and a cure just after, so any doubt is in the product's
favour."""

from bisect import bisect_right
from functools import cache
from itertools import combinations
from typing import NamedTuple

from .recorder import code_in, is_refusal, request_in

# These, and keys that are first sent late, are excused while the store is away.
NEEDS_THE_STORE = ("old repeat", "old lookup", "old receipt", "statement")


class State(NamedTuple):
    since: float
    running: frozenset
    correct: frozenset
    cuts: frozenset  # (sender, receiver)
    store_away: bool
    clocks_wrong: bool
    full_disks: frozenset
    shards: tuple  # that have been started


class Health:
    def __init__(self, record):
        self.stalls, self.states = record.stalls, list(states_of(record.events))
        self.times = [state.since for state in self.states]
        self.moving = record.plan["moving"]

    def is_due(self, state: State, gateway: str, shards: list[int]) -> bool:
        """Where cooperatives move, any call may need any shard."""
        needed = state.shards if self.moving and shards else tuple(shards)
        return is_sound(state.correct, state.cuts, gateway, needed)

    def during(self, start, end):
        """The states between two times, as (from, until, state)."""
        for place in range(
            max(bisect_right(self.times, start) - 1, 0), bisect_right(self.times, end)
        ):
            until = self.times[place + 1] if place + 1 < len(self.times) else end
            yield max(start, self.times[place]), min(end, until), self.states[place]

    def always_sound(self, start, end, gateway, shards):
        return all(self.is_due(state, gateway, shards) for _, _, state in self.during(start, end))

    def longest_wait(self, calls, less_stalls=True):
        """The longest unbroken stretch of these calls in which an answer was due, as (seconds,
        its start). The time that their recorder lost may be taken off."""
        longest, began, sent = (0, 0), None, calls[0]["kind"] != "send"
        joint = is_joint(calls[0]["body"] or {})
        for call, following in zip(calls, [*calls[1:], None], strict=False):
            status = request_in(call).get("status")
            sent = sent or status == "pending"
            lacks_signatures = call["kind"] == "send" and (
                status == "awaiting_signatures" or call["status"] == 404
            )
            if lacks_signatures or (is_refusal(call) and not sent):
                began, sent = None, False
                continue
            for start, end, state in self.during(
                call["start"], following["start"] if following else call["end"]
            ):
                excused = state.store_away and (call["kind"] in NEEDS_THE_STORE or call.get("late"))
                # The first answer to a joint transfer is a 202, which needs room on the disk.
                lacks_room = joint and call["status"] == 503 and call["gateway"] in state.full_disks
                if excused or lacks_room or not self.is_due(state, call["gateway"], call["shards"]):
                    began = None
                    continue
                began = began or start
                lost = less_stalls and self.stalled(call["ask"].partition("/")[0], began, end)
                longest = max(longest, (end - began - lost, began))
            if code_in(call) == "attempt_aborted":  # That is a certified abort. A repeat is new.
                began, sent = None, False
        return longest

    def stalled(self, recorder, start, end):
        return sum(
            max(0, min(end, stall["end"]) - max(start, stall["start"]))
            for stall in self.stalls
            if stall["stall"] == recorder
        )

    def outages(self, shard):
        """The stretches in which fewer than five of its replicas ran."""
        began = None
        for state in self.states:
            if len(replicas_of(shard, state.running)) < 5:
                began = began or state.since
            elif began:
                yield began, state.since
                began = None


def states_of(events):
    running, listening, paused, recovering, liars, misdated, bad_disk = (set() for _ in range(7))
    cuts, store_away, full, keyless = frozenset(), False, set(), set()
    shards = set()
    for event in events:
        node = event.get("node")
        match event["event"]:
            case "start":
                running.add(node)
                if not node.startswith("g"):
                    shards.add(int(node.partition("-")[0]))
                if event["disk"] != "kept" and not node.startswith("g"):
                    recovering.add(node)
                (liars.add if event["liar"] else liars.discard)(node)
            case "listening":
                listening.add(node)
            case "ready":
                recovering.discard(node)
            case "kill" | "died":
                for group in (running, listening, paused):
                    group.discard(node)
            case "pause":
                paused.add(node)
            case "resume":
                paused.discard(node)
            case "clock":
                (misdated.add if event["seconds"] else misdated.discard)(node)
            case "disk":
                (bad_disk.add if is_excused_by(event) else bad_disk.discard)(node)
                (full.add if event["trouble"] == "full" else full.discard)(node)
            case "key":
                (keyless.discard if event["valid"] else keyless.add)(node)
            case "retired":
                keyless.add(node)
            case "cuts":
                cuts = frozenset(map(tuple, event["links"]))
            case "store":
                store_away = event["away"]
            case _:
                continue
        correct = (running & listening) - paused - recovering - liars - misdated - bad_disk
        yield State(
            event["at"],
            frozenset(running - paused),
            frozenset(correct - keyless),
            cuts,
            store_away,
            bool(misdated),
            frozenset(full),
            tuple(sorted(shards)),
        )


def is_joint(body):
    return len({leg["account"].partition(":")[0] for leg in body.get("debits", ())}) > 1


def is_excused_by(disk_event):
    """A gateway must go on with a full disk."""
    trouble = disk_event["trouble"]
    return trouble and not (trouble == "full" and disk_event["node"].startswith("g"))


def replicas_of(shard, nodes):
    return sorted(node for node in nodes if node.startswith(f"{shard}-"))


@cache
def is_sound(correct, cuts, gateway, shards):
    """Whether the gateway is up, and each shard has five correct replicas, with no cut among any
    of them."""

    def can_add(chosen, shards):
        if not shards:
            return True
        reachable = [
            node
            for node in replicas_of(shards[0], correct)
            if all(linked(node, other) for other in chosen)
        ]
        return any(
            all(linked(*pair) for pair in combinations(five, 2))
            and can_add(chosen + five, shards[1:])
            for five in combinations(reachable, 5)
        )

    def linked(one, other):
        return (one, other) not in cuts and (other, one) not in cuts

    return gateway in correct and can_add((gateway,), shards)
