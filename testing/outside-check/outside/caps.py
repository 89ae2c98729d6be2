"""The settlement agent and the council set caps under load, as docs/caps.md says, and the rules
for caps and positions."""

import json
import math
import time
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate
from typing import TYPE_CHECKING, NamedTuple

from .amendments import amend, persist
from .callers import owner
from .cluster import Cluster, fetch
from .health import is_joint
from .nemesis import Nemesis
from .record import Key
from .recorder import cooperative_of

if TYPE_CHECKING:
    from .judge import Judge

CAPS = {"over_max_payment": "--max-payment", "over_net_debit_cap": "--net-debit-cap"}


def major(amount: int | None) -> str:
    return "none" if amount is None else f"{amount // 100}.{amount % 100:02}"


def order(cluster: Cluster, event: str, words: tuple, **details: object) -> None:
    began = time.monotonic()
    cluster.note(event, began=began, **details, **persist(cluster, "caps", *words))


def act_as_agent(nemesis: Nemesis) -> None:
    """Settles a position, so that it is near a low cap, and sets such a cap for a while. Some
    settlements are sent twice."""
    cluster, chance = nemesis.cluster, nemesis.random
    numbers = [0] * nemesis.plan["cooperatives"]
    while nemesis.wait(0.1, 0.5):
        cooperative = chance.randrange(len(numbers))
        gateway = chance.choice(cluster.gateways_of(cooperative))
        position = fetch(f"{gateway.monitor}/v1/caps", cluster.tokens[cooperative]["read"])
        amount = json.loads(position or "{}").get("net_debit") or 1
        numbers[cooperative] += 1
        about = {"cooperative": cooperative, "number": numbers[cooperative], "amount": amount}
        flag = "--paid-in" if amount > 0 else "--paid-out"
        words = "settle", cooperative, "--number", about["number"], flag, major(abs(amount))
        for _ in range(chance.randint(1, 2)):
            order(cluster, "settled", words, **about)
        reason = chance.choice(list(CAPS))
        for cap in (chance.randint(0, 150), None):
            about = {"cooperative": cooperative, "reason": reason, "amount": cap, "by": "agent"}
            order(cluster, "capped", ("lower", cooperative, CAPS[reason], major(cap)), **about)
            nemesis.wait(*((0.01,) if cap is None else (1, 4)))


@contextmanager
def of_the_council(nemesis: Nemesis, cooperative: int) -> Iterator[None]:
    """Half of the time, a maximum payment is in force meanwhile."""

    def cap(amount: int | None) -> None:
        began = time.monotonic()
        done = amend(nemesis.cluster, "limits", cooperative, "--max-payment", major(amount))
        about = {"cooperative": cooperative, "reason": "over_max_payment", "amount": amount}
        nemesis.cluster.note("capped", began=began, by="council", code=0 if done else 3, **about)

    is_capped = nemesis.random.random() < 0.5
    if is_capped:
        cap(nemesis.random.randint(100, 190))
    yield
    if is_capped:
        cap(None)


# The judge


class Spell(NamedTuple):
    """A cap was surely in force between two times, and possibly between two others."""

    cooperative: int
    reason: str
    amount: int
    sure: tuple[float, float]
    possible: tuple[float, float]


def spells_of(events: list[dict]) -> Iterator[Spell]:
    def subject(event: dict) -> tuple:
        return event["cooperative"], event["reason"], event["by"]

    for place, start in enumerate(events):
        if start["amount"] is not None:
            ends = (it for it in events[place + 1 :] if subject(it) == subject(start))
            end = next(ends, {"began": math.inf, "at": math.inf})
            times = (start["at"], end["began"]), (start["began"], end["at"])
            yield Spell(start["cooperative"], start["reason"], start["amount"], *times)


class Position:
    """One cooperative's, by its final statement and the agent's commands."""

    def __init__(self, entries: list[dict], settlements: list[dict]) -> None:
        self.heights = [it["height"] for it in entries]
        changes = (it["amount"] * (1 if it["side"] == "debit" else -1) for it in entries)
        self.paid = [0, *accumulate(changes)]  # by the number of entries
        self.firsts = list({it["number"]: it for it in reversed(settlements)}.values())[::-1]
        self.settled = [0, *accumulate(it["amount"] for it in self.firsts)]

    def counts(self, start: float, end: float) -> range:
        """How many settlements may have applied between these times."""
        surely = sum(it["at"] < start for it in self.firsts)
        return range(surely, sum(it["began"] < end for it in self.firsts) + 1)


def check(judge: "Judge") -> None:
    settlements, orders = judge.events("settled"), judge.events("capped")
    for event in settlements + orders:
        judge.figures["settlements" if "number" in event else "caps set or lifted"] += 1
        if event["code"]:
            judge.broken(211 if "number" in event else 210, f"a command failed: {event}", [event])
    positions = {
        number: Position(entries, [it for it in settlements if it["cooperative"] == number])
        for number, entries in judge.statements.items()
        if number in judge.complete
    }
    for call in judge.answered("caps"):
        if position := positions.get(cooperative_of(call["gateway"])):
            check_read(judge, call, position)
    spells = list(spells_of(orders))
    seen_before = spells and judge.what_gateways_showed()
    for key in (key for key in judge.keys if "debits" in key.outcome):
        check_abort(judge, key, spells)
        if key.committed and key.purpose in ("payment", "reserve") and not is_joint(key.outcome):
            for spell in spells:
                start, end = spell.sure
                is_within = start < key.first_call and key.answers[0]["end"] < end
                if is_within and spell.cooperative == key.cooperative in positions:
                    judge.figures["commits under a cap"] += 1
                    position, since = positions[key.cooperative], seen_before(key.calls[0])
                    check_commit(judge, key, spell, position, since)


def check_read(judge: "Judge", call: dict, position: Position) -> None:
    judge.figures["reads of positions"] += 1
    shown = call["answer"]
    paid = position.paid[bisect_right(position.heights, shown["height"])]
    if shown["paid"] != paid or shown["net_debit"] != paid + shown["held"] - shown["settled"]:
        judge.broken(218, f"the entries add up to {paid}, and the position is {shown}", [call])
    if call.get("is_last") and shown["held"]:
        judge.broken(21, f"a position still has {shown['held']} held", [call])
    count, counts = shown["settlements"], position.counts(call["start"], call["end"])
    if count not in counts or shown["settled"] != position.settled[count]:
        judge.broken(211, f"the settlements add up to {position.settled}: {shown}", [call])


def to_others(key: Key) -> list[int]:
    return [
        it["amount"] for it in key.outcome["credits"] if owner(it["account"]) != key.cooperative
    ]


def check_abort(judge: "Judge", key: Key, spells: list[Spell]) -> None:
    if (reason := key.outcome.get("reason")) not in CAPS:
        return
    payers = {owner(leg["account"]) for leg in key.outcome["debits"]}
    amounts = [math.inf] if len(payers) > 1 else to_others(key)
    if key.purpose not in ("payment", "reserve") or not any(
        (spell.reason, spell.cooperative in payers) == (reason, True)
        and spell.possible[0] < key.answers[0]["end"]
        and key.first_call < spell.possible[1]
        and max(amounts, default=0) > spell.amount * (reason == "over_max_payment")
        for spell in spells
    ):
        judge.broken(210, f"{key} was aborted as {reason}, and no cap forbade it", key.calls)


def check_commit(judge: "Judge", key: Key, spell: Spell, position: Position, since: int) -> None:
    """A payment started after the height `since`, and before its entries. The net debit that it
    met was at least the lowest in between, since what is held only adds to that."""
    amounts, entries = to_others(key), judge.of_reference.get(key.outcome["reference"], ())
    own = [it["cursor"] for it in entries if owner(it["account"]) == key.cooperative]
    if spell.reason == "over_max_payment":
        reached = max(amounts, default=0)
    elif amounts and own and key.purpose == "payment":
        lowest = min(position.paid[bisect_right(position.heights, since) : own[0]], default=0)
        counts = position.counts(key.first_call, key.answers[0]["end"])
        reached = lowest + sum(amounts) - max(position.settled[count] for count in counts)
    else:
        return
    if reached > spell.amount:
        judge.broken(210, f"{key} reached {reached} and committed, in spite of {spell}", key.calls)
