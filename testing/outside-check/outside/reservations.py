"""Judges reservations. The notices that new gateways give at the end are taken as the truth.
A reservation, an acceptance and a rejection are each also judged as any transfer is."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

from .callers import owner
from .names import name_in, name_of
from .receipt import count_from_one
from .recorder import cooperative_of

ENDINGS = {"accept": "accepted", "reject": "rejected"}
CLOCK_SLACK = 3  # seconds by which a shard's clock may differ from the callers'
LONGEST_STEP = 10  # seconds between two blocks, beyond which a gap is an outage
ROUNDS_OF_LEADERS = 14  # blocks in which three correct leaders have surely read their clocks


class Reservation:
    """Everything that the record has about one reservation."""

    def __init__(self, key):
        self.key, self.answers, self.reads = key, [], []
        self.accounts = {
            "payer": key.body["debits"][0]["account"],
            "payee": key.body["credits"][0]["account"],
        }
        self.notices = {"payer": [], "payee": []}
        self.surely_open_until = key.first_call + key.body["expires_in_s"] - CLOCK_SLACK

    def __str__(self):
        return f"the reservation {name_of(self.key)}"

    @property
    def winners(self):
        return [answer for answer in self.answers if answer.committed]

    @property
    def ending(self):
        """As its callers were told, and what that paid."""
        if not self.winners:
            return "expired", 0
        winner = self.winners[0]
        return ENDINGS[winner.purpose], winner.amount * (winner.purpose == "accept")

    @property
    def evidence(self):
        calls = [call for key in (self.key, *self.answers) for call in key.calls]
        return [*calls, *self.reads, *self.notices["payer"], *self.notices["payee"]]


def check(judge):
    notices = final_notices(judge)
    check_pages(judge, notices)
    if len(notices) < judge.plan["cooperatives"]:
        if any(key.purpose == "reserve" for key in judge.keys):
            judge.broken(100, "new gateways did not give every cooperative all its notices")
        return
    ended = [it for it in gather(judge, notices) if has_one_ending(judge, it)]
    for reservation in ended:
        judge.figures[f"reservations {reservation.ending[0]}"] += 1
        check_notices(judge, reservation)
        check_states(judge, reservation)
        check_refusals(judge, reservation)
        if not judge.clocks_were_wrong:
            check_deadline(judge, reservation)
    check_held(judge, ended)


def has_format_4(judge: Any) -> bool:
    """Whether the network had it by the end."""
    manifest = judge.record.manifest
    changes = (it for each in manifest.get("amendments", ()) for it in each["motion"]["changes"])
    return max([manifest["version"], *(it.get("format", 0) for it in changes)]) >= 4


def most_reserved(judge: Any, account: str, refused: Any, height: int) -> int:
    """What reservations may have held of an account when a key was refused, in a block after this
    height. From format 4 on that does not count as its funds."""
    if not has_format_4(judge):
        return 0
    ended = {
        key.body["of"]
        for key in judge.keys
        if key.purpose in ENDINGS and key.committed and key.answers[0]["end"] < refused.first_call
    }
    ended |= {
        notice["name"]
        for call in judge.answered("notices", "final notices")
        for notice in call["answer"]["data"]
        if notice["role"] == "payer"
        and notice["kind"] != "reserved"
        and (notice["height"] <= height or call["end"] < refused.first_call)
    }
    return sum(
        key.amount
        for key in judge.keys
        if key.purpose == "reserve"
        and (key.committed or not key.outcome)
        and key.body["debits"][0]["account"] == account
        and not (key.committed and name_of(key) in ended)
        and key.first_call <= refused.answers[0]["end"]
    )


def final_notices(judge):
    """By cooperative, of those that were read to the end."""
    notices, whole = defaultdict(list), {}
    for call in judge.answered("final notices"):
        cooperative, page = cooperative_of(call["gateway"]), call["answer"]
        notices[cooperative] += page["data"]
        if page["next"] >= page["latest"]:
            whole[cooperative] = notices[cooperative]
    return whole


def check_pages(judge, notices):
    for cooperative, own in notices.items():
        if not count_from_one(judge.record.manifest, cooperative, own):
            judge.broken(100, f"the notices of cooperative {cooperative} do not count from 1")
    for call in judge.answered("notices"):
        own, page = notices.get(cooperative_of(call["gateway"])), call["answer"]
        if own is not None and page["data"] != own[call["after"] : page["next"]]:
            judge.broken(100, f"a page of notices from {call['gateway']} is not true", [call])


def gather(judge, notices):
    named = {name_of(key): Reservation(key) for key in judge.keys if key.purpose == "reserve"}
    for key in judge.keys:
        if key.purpose in ENDINGS:
            named[key.body["of"]].answers.append(key)
    for call in judge.record.calls:
        if call["kind"] == "reservation":
            named[call["of"]].reads.append(call)
    for cooperative, own in notices.items():
        for notice in own:
            reservation = named.get(notice["name"])
            if reservation and owner(reservation.accounts[notice["role"]]) == cooperative:
                reservation.notices[notice["role"]].append(notice)
            else:
                judge.broken(100, f"cooperative {cooperative} has no part in {notice}")
    return named.values()


def has_one_ending(judge, it):
    """Whether it was made, and its answers, both sides' notices and the entries agree on its end.
    A key with no outcome is P4, and leaves the end unknown."""
    if not all(key.outcome or key.never_sent for key in (it.key, *it.answers)):
        return False
    kinds = [[notice["kind"] for notice in side] for side in it.notices.values()]
    due = ["reserved", it.ending[0]] if it.key.committed else []
    reference = it.key.body["reference"]
    paid = [entry for key in it.winners for entry in judge.entries_of(key, reference)]
    if len(it.winners) > 1:
        fault = f"has {len(it.winners)} answers that committed"
    elif kinds != [due, due]:
        fault = f"has the notices {kinds}, where its callers were told {due}"
    elif it.ending[1] > it.key.amount:
        fault = f"has paid {it.ending[1]} of {it.key.amount}"
    elif len(judge.of_reference.get(reference, ())) != len(paid):
        fault = "has entries that no acceptance made"
    else:
        return it.key.committed
    judge.broken(97, f"{it} {fault}", it.evidence)
    return False


def check_notices(judge, it):
    for role, notices in it.notices.items():
        for notice in notices:
            kind = notice["kind"]
            due = it.accounts | {
                "reservation": name_in({"account": notice[role]}, it.key.cooperative, it.key.id),
                "amount": it.ending[1] if kind == "accepted" else it.key.amount,
                "expires_in_s": it.key.body["expires_in_s"] if kind == "reserved" else None,
            }
            for text in ("reference", "end_to_end"):
                due[text] = "" if kind == "expired" else it.key.body[text]
            if any(notice.get(field) != value for field, value in due.items()):
                judge.broken(100, f"{it} is {due}, but not in {notice}", it.evidence)


def check_states(judge, it):
    for call in it.reads:
        if call["status"] == 404:
            judge.broken(97, f"{it} was made, and then not found", it.evidence)
        if call["status"] != 200:
            continue
        state, seen = call["answer"], call["seen_sent"] or 0
        allowed = [it.ending] + [("open", 0)] * (seen < it.notices[call["role"]][1]["height"])
        if (state["status"], state["paid"]) not in allowed or any(
            state[field] != value
            for field, value in (it.accounts | {"amount": it.key.amount}).items()
        ):
            judge.broken(97, f"{it} ended as {it.ending}, and was shown as {state}", it.evidence)


def check_refusals(judge, it):
    for key in it.answers:
        reason = key.outcome.get("reason")
        if any(call["status"] == 404 for call in key.posts):
            judge.broken(97, f"{it} was made, and an answer did not find it", it.evidence)
        if not reason:
            continue
        rivals = [
            other
            for other in it.answers
            if other is not key and other.first_call < key.answers[0]["end"]
        ]
        at_fault = key.outcome.get("account_at_fault")
        payee_cannot_be_paid = key.purpose == "accept" and at_fault == it.accounts["payee"]
        is_true = {
            "no_such_reservation": all(winner in rivals for winner in it.winners),
            "funds_held": bool(rivals),
            "insufficient_funds": key.amount > it.key.amount,
            "account_frozen": payee_cannot_be_paid,
            "account_closed": payee_cannot_be_paid,
            "cooperative_suspended": payee_cannot_be_paid,
        }
        if not is_true.get(reason, True):
            judge.broken(97, f"an answer to {it} was aborted as {reason}, untruly", it.evidence)


def check_deadline(judge, it):
    seconds = it.key.body["expires_in_s"]
    if it.winners:
        deadline, sent = it.key.answers[0]["end"] + seconds, it.winners[0].first_call
        deadline += uncounted(judge, it, sent)
        if (
            sent > deadline + CLOCK_SLACK
            and blocks_between(judge, it.key.cooperative, deadline, sent) > ROUNDS_OF_LEADERS
        ):
            judge.broken(99, f"{it} took an answer {sent - deadline:.2f} s late", it.evidence)
        return
    told = [call["end"] for call in it.reads if call.get("answer", {}).get("status") == "expired"]
    told += [
        key.answers[0]["end"]
        for key in it.answers
        if key.outcome.get("reason") == "no_such_reservation"
    ]
    if told:
        early, figure = it.key.first_call + seconds - min(told), "earliest expiry, ms"
        judge.figures[figure] = max(judge.figures[figure], int(early * 1000))
        if min(told) < it.surely_open_until:
            judge.broken(99, f"{it}, for {seconds} s, ended {early:.2f} s early", it.evidence)


def uncounted(judge, it, until):
    """The most seconds for which outages of the payer's shard can have stopped its time."""
    made = it.notices["payer"][0]
    later = (e for e in judge.statements[it.key.cooperative] if e["height"] > made["height"])
    dates = [each["time_ms"] / 1000 - judge.plan["wall_clock"] for each in (made, *later)]
    gaps = (min(end, until) - start for start, end in pairwise([*dates, until]))
    counted = 0 if has_format_4(judge) else LONGEST_STEP
    return sum(gap - counted for gap in gaps if gap > LONGEST_STEP)


def blocks_between(judge, cooperative, start, end):
    """How many blocks its shard made at least, by the dates of its entries."""
    heights = [
        entry["height"]
        for entry in judge.statements[cooperative]
        if start < entry["time_ms"] / 1000 - judge.plan["wall_clock"] < end
    ]
    return heights[-1] - heights[0] if heights else 0


def is_open_at(judge, it, read):
    """The notice of an expiry may come after the money was released."""
    made, ended = (notice["height"] for notice in it.notices["payer"])
    return made <= read["answer"]["height"] < ended and (
        it.winners or (read["end"] < it.surely_open_until and not judge.clocks_were_wrong)
    )


def check_held(judge, reservations):
    of_payer = defaultdict(list)
    for it in reservations:
        of_payer[it.accounts["payer"]].append(it)
    for call in judge.answered("read"):
        account, held = call["account"], call["answer"]["held"]
        reserved = sum(it.key.amount for it in of_payer[account] if is_open_at(judge, it, call))
        judge.figures["reads of reserved money"] += bool(reserved)
        if held < reserved:
            judge.broken(98, f"{account} had {reserved} reserved, and only {held} held", [call])
