"""Holds a record against each promise. The numbers are those of promise-list.md."""

import contextlib
import tomllib
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from . import (
    amendments,
    batches,
    caps,
    credits,
    iso,
    lapses,
    moves,
    parties,
    receipt,
    reservations,
    searches,
    undated,
    upgrade,
)
from .callers import own_account, owner
from .health import Health, is_excused_by, is_joint
from .names import alias, name_in
from .placement import STAY, Placement
from .record import keys_of
from .recorder import (
    code_in,
    cooperative_of,
    is_refusal,
    is_undated,
    outcome_in,
    reason_in_receipt,
    request_in,
)

DEADLINE = 10
PROMISES = {
    1: "A commit is certified by every shard, and never lost or reversed",
    2: "All shards or none, money is conserved, and none is spent twice",
    3: "A read reflects what its caller has seen",
    4: "A certified outcome within 10 s of quorums",
    5: "Faults cost only time: nothing crashes, and everything comes back",
    6: "A replica catches up before it votes or answers",
    7: "A request that was confirmed as saved goes on by itself",
    9: "Healthy shards stay useful",
    10: "One key has one outcome",
    11: "Repeats, lookups and reads are answered",
    12: "Another body for a key is a 409",
    13: "A late key never pays",
    14: "A refusal is never sent",
    15: "A decided id is never denied",
    16: "No debit without its cooperative's signature",
    17: "What is in flight completes",
    18: "Only an outage's first 2 s are left in flight",
    19: "Freezes and closes hold",
    20: "The reason for an abort is true",
    21: "Every hold ends",
    22: "A statement is whole",
    23: "A feed is whole",
    24: "Audits balance",
    25: "The archive is whole",
    26: "Answers are as documented, and tokens and owners are respected",
    27: "Only a wrong clock is called one",
    28: "A payroll file that is run again pays everyone once",
    29: "The Python client says what happened to the money",
    30: "A changed receipt proves nothing",
    34: "A new disk is refilled",
    35: "A payroll that is edited or copied pays nobody twice",
    36: "A malformed payroll sends nothing",
    37: "What was finally refused never pays",
    47: "The runbook's steps bring a lost shard back",
    50: "What ends as too_late has a certificate of absence",
    54: "What a resume has undone proves nothing, and an old disk does not start",
    55: "A receipt's path shows nothing of other decisions",
    56: "A replica with a full disk says so, and ends once its store is back",
    58: "Keys of a wrong date still pay when it truly comes",
    60: "No replica resumes twice under one amendment",
    85: "A batch has one line for each transfer",
    88: "An amendment comes into force, and a newcomer can pay and be paid",
    89: "A suspension stops a cooperative's accounts, and no others",
    90: "A key that was replaced starts nothing",
    91: "`upgrade` takes any stopped folder of release 0.1.0",
    94: "An entry says who paid, and a payee can prove a credit",
    95: "No more of a credit is returned than was received",
    96: "A return names its payment, and is refused only for a true reason",
    97: "A reservation has exactly one ending, and every answer agrees with it",
    98: "Reserved money is held",
    99: "A reservation lasts until its deadline, and no longer",
    100: "Notices are whole and true",
    101: "A replica is replaced while its shard serves",
    102: "A cooperative replaces its own key",
    176: "The booked date never falls",
}
# Only the scenarios named `features` give these a chance to break.
FEATURE_PROMISES = {
    145: "A transaction of ISO 20022 pays once",
    146: "Its status is true",
    200: "An undated key pays at most once",
    201: "Only an outcome spends an undated key, or has an id",
    202: "A decided transfer is found by its key",
    210: "A cap stops what passes it, and nothing else",
    211: "A settlement applies once",
    212: "A blocked or frozen account can return a credit",
    213: "A search is whole",
    214: "Names are true, need both parties' consent, and are sealed",
    216: "A shard is added while the network serves",
    217: "A cooperative moves while it pays",
    218: "A position is what its entries add up to",
}
PROMISES |= FEATURE_PROMISES
SYSTEM_FAILURES = ("expired", "too_late", "shard_unavailable")
LOOKUPS = (
    "lookup",
    "receipt",
    "old lookup",
    "old receipt",
    "key lookup",
)  # of an id whose outcome the caller has seen
TRESPASSES = ("unauthorized", "read_only_token", "foreign_account", "idempotency_key_undated")
OF_FORMAT_1 = dict.fromkeys(("payer", "payee", "return_of", "return_reason")) | {"end_to_end": ""}
NO_PARTY_NAMES = {"payer_name": "", "payee_name": "", "names_sealed": False}
STATUS_AFTER = {
    "open": "open",
    "block": "blocked",
    "freeze": "frozen",
    "unfreeze": "open",
    "close": "closed",
}


def less_true_name(entry):
    """The Python client asks for each entry's `name`, and statements here do not. A false one
    stays, so that its entry matches none. So do names of parties, unless they are the empty ones
    that the client has where a statement has none."""
    entry = dict(entry.items() - NO_PARTY_NAMES.items())
    submitter, _, id = entry.get("name", "").partition(".")
    with contextlib.suppress(ValueError):
        if (submitter, name_in(entry, entry["submitter"], id)) == (
            str(entry["submitter"]),
            entry["transfer"],
        ):
            return {field: value for field, value in entry.items() if field != "name"}
    return entry


def legs_of(body):
    return Counter(
        (leg["account"], side[:-1], leg["amount"])
        for side in ("debits", "credits")
        for leg in body[side]
    )


class Judge:
    def __init__(self, record):
        self.record, self.plan, self.health = record, record.plan, Health(record)
        self.violations, self.figures = defaultdict(list), Counter()
        self.doubts = []  # why the run is void, unless it breaks a promise all the same
        self.keys = keys_of(record.calls)
        self.key_of = {  # The answers to a reservation come after it, and share its reference.
            reference: key for key in reversed(self.keys) for reference in key.bodies
        }
        self.clocks_were_wrong = any(state.clocks_wrong for state in self.health.states)
        self.read_final_statements()
        self.placement = Placement(record.manifest, self.statements)
        self.upgraded_at = min((event["at"] for event in self.events("upgraded")), default=0)
        self.changes = defaultdict(
            list
        )  # by account, its committed changes as (height, status, key)
        for key in self.keys:
            if key.committed and "change" in key.outcome:
                self.changes[key.outcome["account"]].append(
                    (self.placement.home_height(key), STATUS_AFTER[key.outcome["change"]], key)
                )
        for changes in self.changes.values():
            changes.sort(key=lambda change: change[0])

    def judge(self):
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()
        for topic in (amendments, batches, credits, lapses, reservations, upgrade):
            topic.check(self)
        for topic in (caps, iso, moves, parties, searches, undated):
            topic.check(self)
        self.doubts += [f"it had no {it}" for it in self.plan["shows"] if not self.figures[it]]
        return self

    def broken(self, promise, text, calls=()):
        self.violations[promise].append({"text": text, "calls": list(calls)})

    def clock(self, time):
        return f"{time - self.plan['start']:.2f} s"

    def answered(self, *kinds):
        return (
            call for call in self.record.calls if call["kind"] in kinds and call["status"] == 200
        )

    def events(self, kind):
        return [event for event in self.record.events if event["event"] == kind]

    # The truth, according to the final statements

    def read_final_statements(self):
        self.statements, self.complete = defaultdict(list), set()
        for call in self.answered("final statement"):
            self.statements[cooperative_of(call["gateway"])] += call["answer"]["data"]
            if not call["answer"]["has_more"]:
                self.complete.add(cooperative_of(call["gateway"]))
        self.of_account, self.of_reference = defaultdict(list), defaultdict(list)
        for entries in self.statements.values():
            for entry in entries:
                self.of_account[entry["account"]].append(entry)
                self.of_reference[entry.get("reference")].append(entry)

    def entries_of(self, key, reference):
        """The entries that one body of a key has made."""
        entries = self.of_reference.get(reference, [])
        if key.purpose in ("payment", "return"):
            return entries
        return [it for it in entries if it["transfer"] == name_in(it, key.cooperative, key.id)]

    def has_entries(self, key):
        return any(self.entries_of(key, reference) for reference in key.bodies)

    def as_of_today(self, entries, at):
        """Release 0.1.0 showed an id where today's entries have an alias, and lacked the fields
        that are empty in an entry of format 1."""
        if at > self.upgraded_at:
            return entries
        return [
            OF_FORMAT_1
            | {"booked_ms": it["time_ms"]}
            | it
            | {"transfer": name_in(it, it["submitter"], it["transfer"])}
            for it in entries
        ]

    def is_generated(self, account):
        return int(account.split(":")[1]) < self.plan["members"]

    def entries_until(self, account, height):
        return bisect_right(self.of_account[account], height, key=lambda entry: entry["height"])

    def balance_after(self, account, count):
        return (
            self.of_account[account][count - 1]["balance"]
            if count
            else self.plan["opening"] * self.is_generated(account)
        )

    def status_at(self, account, height):
        statuses = [status for at, status, _ in self.changes.get(account, ()) if at <= height]
        return statuses[-1] if statuses else "open" if self.is_generated(account) else None

    # Money

    def check_final_statements(self):
        for cooperative in range(self.plan["cooperatives"]):
            entries = self.statements[cooperative]
            if cooperative not in self.complete:
                self.broken(
                    22, f"new gateways never gave cooperative {cooperative} its whole statement"
                )
            if not receipt.count_from_one(self.record.manifest, cooperative, entries):
                self.broken(
                    22, f"the cursors of cooperative {cooperative} do not count from 1 without gaps"
                )
            if any(a["height"] > b["height"] for a, b in pairwise(entries)) or any(
                owner(e["account"]) != cooperative for e in entries
            ):
                self.broken(
                    22,
                    f"the statement of cooperative {cooperative} is out of order, or has "
                    "another's entry",
                )
        for account, entries in self.of_account.items():
            for count, entry in enumerate(entries):
                change = entry["amount"] if entry["side"] == "credit" else -entry["amount"]
                if (
                    entry["balance"] != self.balance_after(account, count) + change
                    or entry["balance"] < 0
                ):
                    self.broken(
                        2, f"a balance is negative, or does not follow from the last: {entry}"
                    )

    def check_booked_dates(self) -> None:
        """Earlier formats show the date itself, but no scenario gives them a wrong clock."""
        for entries in self.statements.values():
            self.figures["entries booked apart from their date"] += sum(
                it["booked_ms"] != it["time_ms"] for it in entries
            )
            for earlier, later in pairwise(entries):
                if later["booked_ms"] < earlier["booked_ms"]:
                    self.broken(176, f"{later} is booked before {earlier}")

    def check_entries_against_outcomes(self):
        wages = {
            line[2]
            for event in self.record.events
            if event["event"] == "payroll"
            for line in event["lines"]
        }
        wages |= {event["family"] for event in self.events("version")}
        orders = {line["reference"] for line in self.record.python if "key" in line}
        orders |= {event["reference"] for event in self.events("newcomer") if event["legs"]}
        orders |= iso.references(self)
        for reference in self.of_reference.keys() - self.key_of.keys() - wages - orders:
            self.broken(2, f"nobody asked for {self.of_reference[reference][0]}")
        for key, reference in ((it, body) for it in self.keys for body in it.bodies):
            entries, body = self.entries_of(key, reference), key.bodies[reference]
            applied = Counter(
                (entry["account"], entry["side"], entry["amount"]) for entry in entries
            )
            due = Counter(
                {leg: n for leg, n in legs_of(body).items() if owner(leg[0]) in self.complete}
            )
            won = key.committed and key.outcome["reference"] == reference
            if key.purpose in ("reserve", "reject"):
                if entries:
                    self.broken(97, f"{key} is to {key.purpose}, and has moved money", key.calls)
            elif won and due and not entries:
                self.broken(1, f"{key} was committed, and is in no statement", key.calls)
            elif entries and (applied - legs_of(body) or due - applied):
                self.broken(
                    2,
                    f"{key} lacks the legs {list(due - applied)[:3]}, and has too many of "
                    f"{list(applied - legs_of(body))[:3]}",
                    key.calls,
                )
            elif entries and key.outcome and not won:
                self.broken(
                    2, f"{key} has entries of {reference}, though that was not committed", key.calls
                )
            elif won and any(
                (entry["transfer"], entry["submitter"], entry["height"] % STAY)
                != (
                    name_in(entry, key.cooperative, key.outcome["id"]),
                    key.cooperative,
                    key.outcome["heights"].get(self.placement.shard_of(entry)),
                )
                for entry in entries
            ):
                self.broken(
                    1,
                    f"{key} was applied at other heights, or under another id, than its caller "
                    "was told",
                    key.calls,
                )
            if won and not self.placement.are_shards_of(
                set(key.outcome["heights"]), {owner(leg[0]) for leg in legs_of(body)}, entries
            ):
                self.broken(1, f"{key} was called committed without exactly its shards", key.calls)

    def check_payroll_files(self):
        for payroll in (event for event in self.record.events if event["event"] == "payroll"):
            runs = [
                event
                for event in self.record.events
                if event["event"] == "payroll run" and event["name"] == payroll["name"]
            ]
            self.figures["payroll runs"] += len(runs)
            if runs[-1]["code"]:
                self.broken(
                    28,
                    f"the last run of {payroll['name']}, with no fault left, exited "
                    f"{runs[-1]['code']}: {runs[-1]['output']!r}",
                )
            for payee, amount, reference in payroll["lines"]:
                paid = [
                    entry["amount"]
                    for entry in self.of_reference.get(reference, ())
                    if entry["account"] == payee
                ]
                if paid != [amount] and (
                    paid
                    or (owner(payee) in self.complete and any(run["code"] == 0 for run in runs))
                ):
                    self.broken(
                        28,
                        f"the line {reference} of {amount} to {payee} was paid {len(paid)} times: "
                        f"{paid}",
                    )

    def check_payroll_families(self):
        versions, runs = defaultdict(list), defaultdict(list)
        for kind, sorted_out in (("version", versions), ("version run", runs)):
            for event in self.events(kind):
                sorted_out[event["family"]].append(event)
        for family in versions:
            self.figures["payroll versions"] += len(versions[family])
            self.figures["payroll runs"] += len(runs[family])
            self.judge_family(family, versions[family], runs[family])

    def judge_family(self, family, versions, runs):
        entries, paid = self.of_reference.get(family, ()), defaultdict(list)
        for entry in entries:
            if entry["side"] == "credit":
                paid[entry["account"]].append(entry["amount"])
        evidence, changes = versions + runs, sorted({it["change"] for it in versions[1:]})
        if versions[0]["change"] == "unclosed quote":
            if entries or any(run["code"] == 0 for run in runs):
                self.broken(36, f"{family} has an unclosed quote, and was not refused", evidence)
            return
        if twice := [payee for payee, amounts in paid.items() if len(amounts) > 1]:
            self.broken(
                35 if changes else 28,
                f"{family} paid {len(twice)} payees twice or more, such as {twice[0]}: "
                f"{paid[twice[0]]}. Its other versions: {', '.join(changes) or 'none'}",
                evidence,
            )
            return
        lines = {(payee, amount) for it in versions for _, payee, amount in it["lines"]}
        if strays := [
            (payee, amount) for payee, [amount] in paid.items() if (payee, amount) not in lines
        ]:
            self.broken(2, f"no version of {family} has the payment {strays[0]}", evidence)
        finished = {run["version"] for run in runs if run["code"] == 0}
        if not finished:
            last = runs[-1]["output"] if runs else None
            self.broken(28, f"no version of {family} could be finished: {last!r}", evidence)
        for number in finished:
            if unpaid := [
                line
                for line in versions[number]["lines"]
                if owner(line[1]) in self.complete and paid.get(line[1]) != [line[2]]
            ]:
                self.broken(
                    28,
                    f"version {number} of {family} exited 0, and did not pay {unpaid[0]}",
                    evidence,
                )

    def check_python_client(self):
        """Keys that share a reference have the same body, so a payment is known by its id."""
        orders = defaultdict(lambda: defaultdict(list))
        for line in self.record.python:
            if "key" in line:
                orders[line["reference"]][line["key"]].append(line)
                self.figures[f"Python {line['returned'] or 'raised'}"] += 1
        whole = len(self.complete) == self.plan["cooperatives"]
        for reference, keys in orders.items() if whole else ():
            calls = [call for calls in keys.values() for call in calls]
            legs = defaultdict(Counter)
            entries = self.of_reference.get(reference, ())
            ids = {alias(it["submitter"], it["transfer"]): it["transfer"] for it in entries}
            for entry in entries:
                id = ids.get(entry["transfer"], entry["transfer"])
                legs[id][entry["account"], entry["side"], entry["amount"]] += 1
            if any(applied != legs_of(calls[0]) for applied in legs.values()):
                self.broken(2, f"a payment of {reference} has other legs than were sent", calls)
            told = Counter(it["id"] for it in calls if it["returned"] in ("Committed", "Aborted"))
            # An exception says nothing of an earlier call with its key.
            may_pay = 0
            for key, [*earlier, last] in keys.items():
                returned, is_id = last["returned"], "/" not in key
                may_pay += returned in ("Committed", "Unknown") or (not returned and bool(earlier))
                if not returned and not earlier and key in legs:
                    may_pay += 1
                    self.broken(29, f"the call of {key} raised {last['raised']}, and paid", calls)
                elif returned not in ("Committed", "Aborted"):
                    continue
                elif told[last["id"]] > 1 or (is_id and last["id"] != key):
                    may_pay += returned == "Aborted"
                    self.broken(29, f"{key} was {returned}, with an id of several keys", calls)
                elif (last["id"] in legs) != (returned == "Committed"):
                    self.broken(29, f"{key} was {returned}, and the statements differ", calls)
            if len(legs) > may_pay:
                self.broken(29, f"a call of {reference} raised or was aborted, and paid", calls)

    def check_python_feed(self):
        fed = [line for line in self.record.python if "entry" in line]
        if fed and fed[0]["cooperative"] in self.complete:
            statement = self.statements[fed[0]["cooperative"]]
            if [less_true_name(line["entry"]) for line in fed[1:]] != statement:
                self.broken(
                    29,
                    f"the Python client's feed of {len(fed) - 1} entries is not the statement "
                    f"of {len(statement)}",
                )

    def check_forgeries(self):
        for event in self.events("forgeries"):
            self.figures["changed receipts"] += event["tried"]
            verifier, code = event["verifier"], event["code"]
            due = 0 if event["committed"] or verifier == "python" else 1
            if code != due:
                self.broken(30, f"the {verifier} verifier gave a true receipt {code}", [event])
            for kind, place, code in event["not_refused"]:
                self.broken(
                    30,
                    f"the {verifier} verifier gave {code} after the change `{kind} {place}`",
                    [event],
                )

    def check_replacements(self):
        self.figures["whole shards replaced"] = len(self.events("every disk replaced"))
        for event in self.events("replaced"):
            figure = "longest refill, ms"
            self.figures[figure] = max(self.figures[figure], int(event["seconds"] * 1000))
            if event["lacking"]:
                self.broken(
                    34,
                    f"a minute after its disk was replaced, {event['lacking'][0]} was not ready, "
                    "or still lacked history",
                )

    def check_resumes(self):
        def verifies(event, manifest):
            try:
                return receipt.verify(bytes.fromhex(event["lost_receipt"]), manifest)
            except receipt.Invalid:
                return None

        for event in self.events("resumed"):
            self.figures["resumes"] += 1
            codes = event["codes"]
            for step in event["steps"]:
                if step["code"]:
                    self.broken(47, f"a step of the way back failed: {step}", [event])
            if not verifies(event, tomllib.loads(event["manifest_before"])):
                self.broken(1, "the receipt of the lost payment never was valid", [event])
            if codes["rebuild with the receipt"] != 1:
                self.broken(47, "`rebuild` did not refuse a receipt of a later block", [event])
            if verifies(event, self.record.manifest) or codes["verify"] not in (1, 2):
                self.broken(54, "a lost block's receipt holds under the new manifest", [event])
            if not codes["old disk"]:
                self.broken(54, "a disk from before the loss started", [event])
            if codes["reused keys"] or codes["went on twice"]:
                self.broken(60, "replicas resumed twice under one amendment", [event])

    def check_full_disks(self):
        for event in self.events("filled"):
            if event["ready"]:
                self.doubts.append(f"{event['node']} never ran out of room")
            elif not event["said"]:
                self.broken(56, f"{event['node']} did not say that its disk is full", [event])
            elif not event["ended"]:
                self.broken(56, f"{event['node']} still waited 30 s after its store came", [event])

    def check_keys_after_a_wrong_date(self):
        """Such a key has 20 s or more to live, so one that is too late within 10 s was in time."""
        for key in self.keys if self.clocks_were_wrong else ():
            first = key.calls[0]
            if (
                key.outcome.get("reason") == "too_late"
                and not first.get("late")
                and not is_joint(first["body"] or {})
                and key.answers[0]["end"] < first["start"] + DEADLINE
                and not any(
                    state.clocks_wrong
                    for *_, state in self.health.during(first["start"] - 30, key.answers[0]["end"])
                )
            ):
                self.broken(58, f"{key} was new, every clock right, and it was too_late", key.calls)

    def check_surroundings(self):
        """No promise: these figures show that the scenario did what it says."""
        self.figures["three old disks"] = len(self.events("three old disks"))
        self.figures["kills of gateways"] = sum(
            event["node"].startswith("g") and event["at"] < self.plan["end"]
            for event in self.events("kill")
        )
        self.figures["payrolls of the crowd paid"] = sum(
            key.committed and key.calls[0]["ask"].startswith("crowd/") for key in self.keys
        )
        self.figures["attacks"] = sum(event["count"] for event in self.events("attack ends"))
        self.figures["delayed packets"] = sum(event["packets"] for event in self.events("wire"))
        late_ms = [event["late_ms"] for event in self.events("wire")]
        self.figures["wire's lateness, ms"] = max(late_ms, default=0)

    def check_final_balances(self):
        final = {call["account"]: call for call in self.answered("final balance")}
        for account, call in final.items():
            if owner(account) in self.complete and call["answer"]["balance"] != self.balance_after(
                account, len(self.of_account[account])
            ):
                self.broken(
                    2, f"the final balance of {account} is not that of its statement", [call]
                )
            if call["answer"]["held"]:
                self.broken(21, f"{account} still has {call['answer']['held']} held", [call])
        generated = self.plan["cooperatives"] * self.plan["members"]
        if sum(map(self.is_generated, final)) < generated:
            self.broken(11, "new gateways did not give every balance")
        elif (
            gain := sum(call["answer"]["balance"] for call in final.values())
            - generated * self.plan["opening"]
        ):
            self.broken(2, f"the total has changed by {gain}")

    def check_receipts(self):
        blocks, paths = {}, {}
        for key in self.keys:
            for call in key.calls:
                if call["kind"] not in ("receipt", "old receipt") or call["status"] != 200:
                    continue
                self.figures["receipts"] += 1
                if key.outcome.get("reason") == "too_late":
                    self.figures["certificates of absence"] += 1
                    if not self.proves_absence(key, call):
                        self.broken(1, f"the receipt of {key} does not prove it absent", [call])
                    continue
                try:
                    proved = receipt.verify(
                        bytes.fromhex(call["answer"]["hex"]), self.record.manifest
                    )
                except receipt.Invalid as step:
                    self.broken(1, f"the receipt of {key} fails at the step `{step}`", [call])
                    continue
                told = key.outcome
                action = (
                    {"full_vote": False} | key.bodies[told["reference"]]
                    if key.bodies
                    else {name: told[name] for name in ("account", "change")}
                )
                action = {name: it for name, it in action.items() if name not in parties.FIELDS}
                reason = reason_in_receipt(told)
                # From format 3 on, a withdrawal must say so too.
                must_say_so = self.record.manifest["version"] >= 3 or proved[3] == "not_signed"
                if told.get("reason") == "unsigned" and must_say_so:
                    reason = "not_signed"
                if proved[:5] != (
                    key.cooperative,
                    told["id"],
                    action,
                    reason,
                    told.get("heights"),
                ):
                    self.broken(
                        1,
                        f"the receipt of {key} proves {proved[:5]}, which its caller was not told",
                        key.calls,
                    )
                paths |= {leaf: (path, call) for leaf, path in proved.leaves}
                for shard, height, digest in proved.blocks:
                    if blocks.setdefault((shard, height), digest) != digest:
                        self.broken(
                            1, f"shard {shard} has two final blocks at height {height}", [call]
                        )
        self.judge_blinds(paths)

    def judge_blinds(self, paths):
        """The best guess is a decision that another receipt has, or the blind that it had."""
        blinds = Counter(path[0] for path, _ in paths.values() if path)
        for path, call in paths.values():
            if not path or blinds[path[0]] > 1 or any(sibling in paths for sibling in path):
                self.broken(55, f"a decision of {call['key']} has no blind of its own", [call])

    def proves_absence(self, key, call):
        if call["kind"] not in ("receipt", "old receipt") or call["status"] != 200:
            return False
        try:
            file = bytes.fromhex(call["answer"]["hex"])
            proved = receipt.verify_absence(file, self.record.manifest)
        except receipt.Invalid:
            return False
        return proved == (key.cooperative, key.outcome.get("id"))

    def is_certified_absent(self, key):
        return any(self.proves_absence(key, call) for call in key.calls)

    # Keys

    def check_keys(self):
        signed = {
            (call["body"]["reference"], cooperative_of(call["gateway"]))
            for call in self.record.calls
            if call["kind"] == "sign"
        }
        for key in self.keys:
            paid = key.committed or self.has_entries(key)
            undecided = (
                key.outcome.get("reason") == "too_late"
            )  # Then every body of the key gets that answer.
            names = ["id", "status", "reason", "heights"] + ["reference"] * (not undecided)
            told = [[outcome_in(call).get(name) for name in names] for call in key.answers]
            if any(one != told[0] for one in told) or any(
                request_in(call).get("status") == "unknown" for call in key.calls
            ):
                self.broken(10, f"{key} has had different outcomes", key.calls)
            if key.never_sent and (paid or key.outcome):
                self.broken(14, f"{key} was only ever refused, and yet was decided", key.calls)
            if not key.never_sent and not key.is_trespass and not key.outcome:
                self.broken(
                    4,
                    f"{key} was sent at {self.clock(key.first_call)}, and never had an outcome",
                    key.calls,
                )
            if (
                undecided
                and key.calls[0]["kind"] == "send"
                and not self.clocks_were_wrong
                and not self.is_certified_absent(key)
                and any(
                    request_in(call).get("status") == "pending"
                    and call["end"] + self.plan["wall_clock"] < key.outcome["expires_ms"] / 1000
                    for call in key.calls
                )
            ):
                self.broken(
                    4,
                    f"{key} was accepted in time, and ended as too_late, with no certificate",
                    key.calls,
                )
            if paid and key.calls[0].get("late") and not self.clocks_were_wrong:
                self.broken(13, f"{key} was first sent over 60 s late, and paid", key.calls)
            if paid and key.is_trespass:
                self.broken(26, f"{key} paid, though its call had no right to", key.calls)
            if (
                not key.committed
                and key.outcome
                and any("in_flight_to" in request_in(call) for call in key.calls)
            ):
                self.broken(17, f"{key} was in flight, and then aborted", key.calls)
            for reference, body in key.bodies.items():
                unsigned = {owner(leg["account"]) for leg in body["debits"]} - {key.cooperative}
                if (
                    key.purpose not in reservations.ENDINGS  # The payer signed their reservation.
                    and reference in self.of_reference
                    and any((reference, payer) not in signed for payer in unsigned)
                ):
                    self.broken(16, f"{key} debited a cooperative that had not signed", key.calls)
            for call in key.calls:
                self.judge_call_of_key(key, call)

    def judge_call_of_key(self, key, call):
        sent, shown = (call["body"] or {}).get("reference"), request_in(call)
        if code_in(call) == "idempotency_key_reused" and (
            len(key.bodies) < 2 or key.outcome.get("reference") == sent
        ):
            self.broken(
                12, f"{key} got a 409 for its only body, or for the one that was decided", key.calls
            )
        if "debits" in shown and (
            shown.get("reference") not in key.bodies
            or sent not in (None, shown["reference"])
            or legs_of(shown) != legs_of(key.bodies[shown["reference"]])
        ):
            self.broken(12, f"{key} was answered with another body than was sent", key.calls)
        denied = (
            code_in(call) in ("not_found", "no_receipt")
            or shown.get("status") == "awaiting_signatures"
        )
        if key.outcome.get("reason") == "too_late":
            if ("receipt" in call["kind"] and denied) or (
                outcome_in(call) and "receipt" not in shown
            ):
                self.broken(50, f"{key} ended as too_late, and was given no certificate", key.calls)
        elif denied and call["kind"] in LOOKUPS:
            self.broken(
                15,
                f"{key} had shown its outcome, and then a {call['kind']} got "
                f"{code_in(call) or shown['status']}",
                key.calls,
            )

    def check_final_refusals(self):
        for key in self.keys:
            for call in key.posts:
                retry = (call.get("answer") or {}).get("retry")
                paid = self.entries_of(key, (call["body"] or {}).get("reference", 0))
                if paid and retry in ("never", "new_key"):
                    self.broken(
                        37, f"{key} got {code_in(call)}, with `{retry}`, and paid", key.calls
                    )

    def was_kept_from_home(self, key):
        """A gateway that drops a request can earn a certificate of absence too. So that is an
        excuse only if no outcome was due before the request expired."""
        if not self.is_certified_absent(key):
            return False
        expiry = key.outcome["expires_ms"] / 1000 - self.plan["wall_clock"]
        return not self.was_due(key.calls[0], expiry)

    def was_due(self, saved, by):
        """A saved request needs no caller, so the recorder's stalls excuse nothing."""
        return self.health.longest_wait([saved | {"end": by}], less_stalls=False)[0] > DEADLINE

    def check_saved_requests(self):
        for key in self.keys:
            saved, visits = (
                key.calls[0],
                [call for call in key.calls if call["kind"] == "come back"],
            )
            if not visits or visits[-1]["status"] != 404:
                continue
            self.figures["saved requests that were not found"] += 1
            lost = any(
                event["event"] == "start"
                and event["node"] == saved["gateway"]
                and event["disk"] != "kept"
                and saved["start"] < event["at"] < visits[-1]["end"]
                for event in self.record.events
            )
            if (
                not lost
                and not self.was_kept_from_home(key)
                and self.was_due(saved, visits[-1]["start"])
            ):
                self.broken(
                    7,
                    f"{key} got a 202 from {saved['gateway']}, which kept its disk, and was never "
                    "decided",
                    key.calls,
                )

    # Accounts

    def check_freezes_and_closes(self):
        for account, changes in self.changes.items():
            for (since, status, change), following in zip(
                changes, [*changes[1:], (float("inf"),)], strict=False
            ):
                later = [
                    entry
                    for entry in self.of_account[account]
                    if since < entry["height"] < following[0]
                ]
                if status == "closed" and (
                    later or self.balance_after(account, self.entries_until(account, since))
                ):
                    self.broken(
                        19,
                        f"{account} was closed with money in it, or has a later entry",
                        change.calls,
                    )
                stopped = {"frozen": ("debit", "credit"), "blocked": ("debit",)}.get(status, ())
                for entry in (it for it in later if it["side"] in stopped):
                    grace = (
                        0
                        if entry["side"] == "debit"
                        else float("inf")
                        if self.clocks_were_wrong
                        else 2
                    )
                    key = self.key_of.get(entry["reference"])
                    if entry["return_of"] and entry["side"] == "debit":
                        self.figures["returns from stopped accounts"] += 1
                    elif key and key.first_call > change.answers[0]["end"] + grace:
                        self.broken(
                            19,
                            f"{account} took a {entry['side']} that was first sent "
                            f"{key.first_call - change.answers[0]['end']:.2f} s "
                            f"after it was {status}",
                            change.calls + key.calls,
                        )

    def check_reasons(self):
        """Of an account on another shard than home, only that the reason was true at some time."""
        for key in self.keys:
            reason, account = key.outcome.get("reason"), key.outcome.get("account_at_fault")
            if not account or not key.bodies or owner(account) not in self.complete:
                continue
            if (key.purpose, reason) == ("accept", "insufficient_funds"):  # That is P97.
                continue
            is_stopped = reason in ("account_blocked", "account_frozen")
            if is_stopped and (key.purpose, account) == ("return", own_account(key.body)):
                self.broken(212, f"{key} is a return, and was aborted as {reason}", key.calls)
            at_home = self.placement.always_together(owner(account), key.cooperative)
            height = self.placement.home_height(key)
            first, last = (height - 1, height) if at_home else (0, float("inf"))
            statuses = {self.status_at(account, first)} | {
                status for at, status, _ in self.changes.get(account, ()) if first < at <= last
            }
            if reason == "insufficient_funds":
                amount = sum(
                    leg["amount"] for leg in key.outcome["debits"] if leg["account"] == account
                )
                counts = range(
                    self.entries_until(account, first), self.entries_until(account, last) + 1
                )
                amount += reservations.most_reserved(self, account, key, first)
                true = any(self.balance_after(account, count) < amount for count in counts)
            elif reason_in_receipt(key.outcome) == "not_signed":
                true = amendments.had_a_new_key(
                    self, owner(account), [key.calls[0], key.answers[0]]
                )
            else:
                true = {
                    "unknown_account": None,
                    "account_frozen": "frozen",
                    "account_blocked": "blocked",
                    "account_closed": "closed",
                }.get(reason, *list(statuses)[:1]) in statuses
            if reason == "account_blocked":
                self.figures["blocked debits"] += 1
                true = true and any(leg["account"] == account for leg in key.outcome["debits"])
            if not true:
                self.broken(
                    20, f"{key} was aborted as {reason}, which was not true of {account}", key.calls
                )

    def check_outages(self):
        if self.clocks_were_wrong or self.plan["moving"]:
            return
        for shard in range(self.plan["shards"]):
            for start, end in self.health.outages(shard):
                for key in self.keys:
                    if (
                        not start < key.first_call < end
                        or not key.committed
                        or str(shard) not in key.outcome["heights"]
                    ):
                        continue
                    dates = [
                        entry["time_ms"] / 1000 - self.plan["wall_clock"]
                        for entry in self.of_reference.get(key.outcome.get("reference"), ())
                    ]
                    if (
                        dates
                        and min(dates) < end - 0.4
                        and key.cooperative % self.plan["shards"] != shard
                    ):
                        self.figures["latest in flight, ms"] = max(
                            self.figures["latest in flight, ms"],
                            int((key.first_call - start) * 1000),
                        )
                        if key.first_call > start + 2:
                            self.broken(
                                18,
                                f"{key} was sent {key.first_call - start:.2f} s into an outage of "
                                f"shard {shard}, and committed in it",
                                key.calls,
                            )

    # Reads

    def what_gateways_showed(self):
        """A function from a call to the greatest height that it had sent, or that its gateway
        had shown before it."""
        shown = defaultdict(list)
        for call in self.record.calls:
            cooperative, heights = cooperative_of(call["gateway"]), outcome_in(call).get("heights")
            height = call.get("answer", {}).get("height", 0)
            if heights and self.placement.has_moved(cooperative):
                height = call["seen"]
            elif heights:
                height = heights.get(str(cooperative % self.plan["shards"]), 0)
            shown[call["gateway"]].append((call["end"], height))
        for part in self.record.feeds:
            shown[part["feed"]].append((part["end"], part["entries"][-1]["height"]))
        times = {gateway: [time for time, _ in sorted(pairs)] for gateway, pairs in shown.items()}
        highest = {
            gateway: [0, *accumulate((height for _, height in sorted(pairs)), max)]
            for gateway, pairs in shown.items()
        }
        return lambda call: max(
            call["seen_sent"] or 0,
            highest[call["gateway"]][bisect_left(times[call["gateway"]], call["start"])],
        )

    def check_reads(self):
        seen_before = self.what_gateways_showed()
        for call in self.record.calls:
            account, answer = call.get("account"), call.get("answer")
            if (
                call["kind"] not in ("read", "statement", "final balance")
                or owner(account) not in self.complete
            ):
                continue
            if call["status"] == 404 and self.status_at(account, seen_before(call)):
                self.broken(3, f"{account} was said not to exist", [call])
            if call["status"] != 200:
                continue
            self.figures["reads"] += 1
            height = max(answer["height"], seen_before(call))
            if call["kind"] == "statement":
                entries = [
                    entry for entry in self.of_account[account] if entry["cursor"] > call["after"]
                ]
                lacking = not answer["has_more"] and any(
                    entry["cursor"] > answer["next"] and entry["height"] <= height
                    for entry in entries
                )
                if lacking or self.as_of_today(answer["data"], call["end"]) != [
                    entry for entry in entries if entry["cursor"] <= answer["next"]
                ]:
                    self.broken(22, f"a page of the statement of {account} is not whole", [call])
                continue
            truth = (
                self.balance_after(account, self.entries_until(account, height)),
                self.status_at(account, height),
            )
            if (answer["balance"], answer["status"]) != truth:
                self.broken(
                    3,
                    f"{account} was read at height {answer['height']} by a caller who had seen "
                    f"{seen_before(call)}. The truth was {truth}",
                    [call],
                )
            if answer["held"] > answer["balance"]:
                self.broken(21, f"{account} had more held than its balance", [call])

    def check_feeds(self):
        for cooperative in self.complete if self.plan["feeds"] else ():
            fed = [
                entry
                for part in self.record.feeds
                if cooperative_of(part["feed"]) == cooperative
                for entry in self.as_of_today(part["entries"], part["end"])
            ]
            self.figures["feed entries"] += len(fed)
            if fed != self.statements[cooperative]:
                same = next(
                    (
                        n
                        for n, (a, b) in enumerate(
                            zip(fed, self.statements[cooperative], strict=False)
                        )
                        if a != b
                    ),
                    len(fed),
                )
                self.broken(
                    23,
                    f"the feed of cooperative {cooperative} has {len(fed)} entries and its "
                    "statement "
                    f"{len(self.statements[cooperative])}. They agree up to cursor {same}",
                )

    # Time

    def check_waits(self):
        asks = defaultdict(list)
        for call in self.record.calls:
            if call["kind"] not in ("come back", "trespass", "batch"):
                asks[call["ask"]].append(call)
        for calls in asks.values():
            promise, figure = (
                (4, "longest wait, ms")
                if calls[0]["kind"] == "send" and not calls[0].get("late")
                else (11, "longest other wait, ms")
            )
            if calls[-1]["end"] - calls[0]["start"] > min(DEADLINE, self.figures[figure] / 1000):
                wait, began = self.health.longest_wait(calls)
                self.figures[figure] = max(self.figures[figure], int(wait * 1000))
                if wait > DEADLINE:
                    self.broken(
                        promise,
                        f"a {calls[0]['kind']} of {calls[0]['key'] or calls[0]['path']}, on "
                        f"shards {calls[0]['shards']}, waited "
                        f"{wait:.2f} s from {self.clock(began)}, with nothing in its way",
                        calls,
                    )
                elif self.health.longest_wait(calls, less_stalls=False)[0] > DEADLINE:
                    self.figures["waits in doubt"] += 1
        if count := self.figures["waits in doubt"]:
            self.doubts.append(f"{count} waits are under 10 s only without the recorder's stalls")

    def check_surge(self):
        """No promise: a recorder that stalls does not send the surge when it is due."""
        if self.plan["surge"]:
            start, end = self.plan["surge_during"]
            due = self.plan["surge"] * (end - start)
            sent = sum(
                key.calls[0]["ask"].startswith("surge/") and key.first_call < end + 1
                for key in self.keys
            )
            self.figures["surge sent in time, %"] = int(100 * sent / due)
            if sent < 0.9 * due:
                self.doubts.append(f"only {sent} of {due:.0f} payrolls were sent in time")

    def check_usefulness(self):
        tried = failed = 0
        for key in self.keys:
            first = key.calls[0]
            unsent = key.never_sent and ("refused" if first["status"] else "gateway was down")
            self.figures[
                unsent or key.outcome.get("reason") or key.outcome.get("status", "no outcome")
            ] += not key.is_trespass
            if (
                first["kind"] == "send"
                and not first.get("late")
                and self.health.always_sound(
                    first["start"] - 5, first["end"], first["gateway"], first["shards"]
                )
            ):
                tried += 1
                failed += is_refusal(first) or key.outcome.get("reason") in SYSTEM_FAILURES
        self.figures["failed among healthy shards"] = failed
        if not self.figures["committed"] or (failed > tried / 5 and not self.plan["overloaded"]):
            self.broken(
                9,
                f"{failed} of {tried} transfers among healthy shards were refused, or aborted by "
                "the system",
            )

    # Everything else

    def check_form_of_answers(self):
        for call in self.record.calls:
            status, code = call["status"], code_in(call)
            if status is None:
                continue
            misdated = code in ("clock_wrong", "idempotency_key_premature") and any(
                state.clocks_wrong
                for _, _, state in self.health.during(call["start"] - 30, call["end"])
            )
            # The callers' own clock may leap a moment before the first node's does.
            start, end, _ = self.plan["shared_date"] or (0, 0, 0)
            if code == "idempotency_key_premature":
                misdated = misdated or start < call["start"] - self.plan["start"] < end
            if code in ("clock_wrong", "idempotency_key_premature"):
                if not misdated:
                    self.broken(
                        27,
                        f"{call['gateway']} answered {code} at {self.clock(call['end'])}, though "
                        "every clock was right",
                        [call],
                    )
            elif (status, code) in ((429, "overloaded"), (503, "unavailable")):
                self.figures[f"{status} for a decided key"] += call["kind"] in (
                    *LOOKUPS,
                    "repeat",
                    "old repeat",
                )
            elif (status, code) == (503, "attempt_aborted") and is_undated(call["key"] or ""):
                pass
            elif call["kind"] == "trespass":
                if code not in call.get("codes", TRESPASSES):
                    self.broken(26, f"a call that had no right to got a {status}, {code}", [call])
            elif (
                status == 400
                and "signatures" in call["path"]
                and (self.clocks_were_wrong or amendments.has_stale_signature(self, call))
            ):
                pass
            elif status not in (200, 202, 402, 404, 409) or (
                status == 402 and code != outcome_in(call).get("reason")
            ):
                self.broken(26, f"a {call['kind']} got a {status}, {code}", [call])

    def check_processes(self):
        starts, excused_until = {}, defaultdict(float)
        for event in self.record.events:
            node = event.get("node")
            match event["event"]:
                case "start":
                    starts[node] = event
                    self.figures["lost disks"] += (
                        event["disk"] != "kept"
                        and event["at"] < self.plan["end"]
                        and not node.startswith("g")
                    )
                case "disk":  # The runbook says that a replica stops when its disk fails.
                    excused_until[node] = (
                        float("inf")
                        if is_excused_by(event)
                        else min(excused_until[node], event["at"] + 0.5)
                    )
                case "retired":
                    excused_until[node] = float("inf")
                case "died" if not starts[node]["liar"] and event["at"] > excused_until[node]:
                    self.broken(
                        5,
                        f"{node} ended by itself at {self.clock(event['at'])}, with code "
                        f"{event['code']}: {event['log']}",
                    )
                case "not ready":
                    self.broken(
                        5,
                        f"a minute after the faults ended, {', '.join(event['nodes'])} were not "
                        "ready",
                    )
                case "ready" if event.get("height") is not None and starts[node]["disk"] != "kept":
                    shard = node.partition("-")[0]
                    known = max(
                        (
                            key.outcome["heights"].get(shard, 0)
                            for key in self.keys
                            if key.committed and key.answers[0]["end"] < starts[node]["at"]
                        ),
                        default=0,
                    )
                    if event["height"] < known:
                        self.broken(
                            6,
                            f"{node} was ready at height {event['height']}, though {known} was "
                            "final before it came back",
                        )
                case "caught":
                    if correct := set(event["nodes"]) - {
                        name for name, start in starts.items() if start["liar"]
                    }:
                        self.broken(6, f"{', '.join(sorted(correct))} signed contradictory votes")
                case "audit" | "archive" if event["code"] == 1 or (
                    event["code"] and event["final"]
                ):
                    self.broken(
                        24 if event["event"] == "audit" else 25,
                        f"the {event['event']} check at {self.clock(event['at'])} exited "
                        f"{event['code']}: {event['output']}",
                    )
