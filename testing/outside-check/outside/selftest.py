"""Shows that the judge can fail. It must pass a calm run's record, and reject each doctored copy
for the right promise."""

import copy
import multiprocessing
import os
import threading
import uuid
from types import SimpleNamespace

from . import judge as judge_module
from . import receipt, reservations
from .callers import owner
from .cluster import Cluster
from .judge import Judge
from .names import name_of
from .record import Record
from .recorder import cooperative_of, outcome_in, request_in

CASES = []
VOID = "void"


def breaks(promise):
    """Registers a doctoring. With None, the judge must still pass the record. With VOID, it
    must find nothing broken, and doubt the run."""
    return lambda doctor: CASES.append((promise, doctor))


class Patient:
    """The record, with ways to find what is to be doctored. Each doctoring has a forked copy."""

    def __init__(self, record):
        self.record, self.truth = record, Judge(record)
        # A payment that has returns is left alone, since they would have to change with it.
        returned = {key.body["of"] for key in self.truth.keys if key.purpose == "return"}
        keys = (key for key in self.truth.keys if name_of(key) not in returned)
        self.keys = sorted(keys, key=lambda key: duration(key.calls[0]))

    def key(self, test=lambda key: True, status="committed", purpose="payment"):
        """The one whose first call was quickest, since the machine may have been busy."""
        return next(
            key
            for key in self.keys
            if key.bodies
            and (key.outcome.get("status"), key.purpose) == (status, purpose)
            and test(key)
        )

    def reservation(self, ending, test=lambda it: True):
        """The last that ended so."""
        made = reservations.gather(self.truth, reservations.final_notices(self.truth))
        return next(
            it for it in reversed(made) if it.key.committed and it.ending[0] == ending and test(it)
        )

    def echo(self, key, at, reason=None, **changes):
        """Another key has asked for the same, and at once had a commit, or this abort."""
        call = copy.deepcopy(next(call for call in key.posts if outcome_in(call)))
        call.update(key=str(uuid.uuid4()), ask="doctored/1", start=at, end=at)
        call["body"].update(changes)
        outcome = outcome_in(call) | {"id": call["key"]} | changes
        call.update(status=200, answer=outcome)
        if reason:
            outcome.update(status="aborted", reason=reason)
            call.update(status=402, answer={"code": reason, "request": outcome})
        self.record.calls.append(call)

    def simple_key(self, test=lambda key: True):
        """A commit across shards, which its first call had. Later calls are removed."""
        key = self.key(
            lambda key: (
                key.calls[0] is key.answers[0]
                and key.calls[0]["kind"] == "send"
                and len(key.bodies) == len(key.outcome["debits"]) == 1
                and len(key.outcome["heights"]) > 1
                and test(key)
            )
        )
        while len(key.calls) > 1:
            self.record.calls.remove(key.calls.pop())
        return key

    def call(self, kind, test=lambda call: True):
        """The first that is about a payment, or about no request."""
        plain = {None, *(key.name for key in self.keys if key.purpose == "payment")}
        return next(
            call for call in self.truth.answered(kind) if call["key"] in plain and test(call)
        )

    def entries(self, key):
        return self.truth.of_reference[key.outcome["reference"]]

    def remove(self, entries):
        for call in self.truth.answered("final statement"):
            call["answer"]["data"] = [
                entry for entry in call["answer"]["data"] if entry not in entries
            ]

    def happen(self, at, event, **details):
        self.record.events.append({"at": at, "event": event, **details})
        self.record.events.sort(key=lambda event: event["at"])

    def clear_the_way(self, call):
        """Nothing will excuse a wait of this call: no stall of its recorder, and not the kills
        and the empty disks that close a run, however soon they came."""
        call["ask"] = "doctored/0"
        self.record.events = [
            event
            for event in self.record.events
            if event["event"] != "kill" and event.get("disk") != "empty"
        ]

    def delay(self, seconds, call=None):
        call = call or self.simple_key().calls[0]
        call["end"] = call["start"] + seconds
        self.clear_the_way(call)
        return call

    def stall(self, call, seconds):
        start = call["start"]
        self.record.stalls.append({"stall": "doctored", "start": start, "end": start + seconds})

    def too_late(self, key):
        for call in key.answers:
            outcome_in(call).update(status="aborted", reason="too_late")

    def pause(self, call, indices, start, end, shard=0):
        for index in indices:
            self.happen(call["start"] + start, "pause", node=f"{call['shards'][shard]}-{index}")
            self.happen(call["start"] + end, "resume", node=f"{call['shards'][shard]}-{index}")

    def cut(self, call, links):
        self.happen(call["start"], "cuts", links=links)
        self.happen(call["end"], "cuts", links=[])


def duration(call):
    return call["end"] - call["start"]


def answer(call, status, code):
    call.update(status=status, answer={"code": code})


@breaks(1)
def a_commit_is_lost(p):
    p.remove(p.entries(p.simple_key()))


@breaks(1)
def a_commit_lacks_a_shard(p):
    p.simple_key().outcome["heights"].popitem()


@breaks(1)
def a_signature_of_a_receipt_has_one_bit_changed(p):
    call = p.call("receipt", lambda call: call["answer"]["hex"].startswith(receipt.MAGIC.hex()))
    file = bytearray.fromhex(call["answer"]["hex"])
    file[file.rindex(file[25:41]) - 10] ^= (
        1  # The id comes again in the decision, just after the signatures.
    )
    call["answer"]["hex"] = file.hex()


@breaks(1)
def a_receipt_is_of_another_transfer(p):
    p.call("receipt")["answer"] = p.call(
        "old receipt", lambda call: call["key"] != p.call("receipt")["key"]
    )["answer"]


@breaks(2)
def a_transfer_is_half_applied(p):
    p.remove(p.entries(p.simple_key())[:1])


@breaks(2)
def a_transfer_is_paid_twice(p):
    p.call("final statement")["answer"]["data"] += p.entries(p.simple_key())


@breaks(2)
def an_abort_has_paid(p):
    p.simple_key().outcome.update(status="aborted", reason="expired")


@breaks(2)
def money_is_made(p):
    p.call("final balance")["answer"]["balance"] += 1


@breaks(3)
def a_read_is_true_but_stale(p):
    def is_sensitive(call):
        return call["seen_sent"] and any(
            entry["height"] == call["seen_sent"] for entry in p.truth.of_account[call["account"]]
        )

    call = p.call("read", is_sensitive)
    account, height = call["account"], call["seen_sent"] - 1
    call["answer"].update(
        height=height,
        balance=p.truth.balance_after(account, p.truth.entries_until(account, height)),
    )


@breaks(3)
def a_gateway_forgets_what_it_showed(p):
    shown = p.truth.what_gateways_showed()
    opening = p.record.plan["opening"]

    def has_changed(call):
        count = p.truth.entries_until(call["account"], shown(call))
        return count and p.truth.balance_after(call["account"], count) != opening

    reads = p.truth.answered("read", "final balance")
    call = next(call for call in reads if not call["seen_sent"] and has_changed(call))
    call["answer"].update(height=0, balance=opening)


@breaks(4)
def an_outcome_takes_just_over_10_s(p):
    p.delay(10.05)


@breaks(None)
def an_outcome_takes_just_under_10_s(p):
    p.delay(9.95)


@breaks(VOID)
def it_is_late_only_if_the_recorders_stall_counts(p):
    p.stall(p.delay(12), 3)


@breaks(4)
def it_is_late_even_without_the_recorders_stall(p):
    p.stall(p.delay(12), 1)


@breaks(VOID)
def a_surge_is_not_sent(p):
    p.record.plan["surge"] = 800


@breaks(4)
def it_is_late_while_its_gateways_disk_is_full(p):
    call = p.delay(12)
    p.happen(call["start"], "disk", node=call["gateway"], trouble="full")
    p.record.calls.append(call | {"start": call["end"]})
    answer(call, 503, "unavailable")


@breaks(4)
def it_is_late_while_two_replicas_are_out(p):
    p.pause(p.delay(12), (0, 1), 1, 11)


@breaks(None)
def it_is_late_while_three_are_out(p):
    p.pause(p.delay(12), (0, 1, 2), 5, 6)


@breaks(4)
def it_is_late_after_three_are_back(p):
    p.pause(p.delay(12), (0, 1, 2), 0.5, 1.5)


@breaks(4)
def it_is_late_while_its_gateway_is_cut_from_two(p):
    call = p.delay(12)
    p.cut(call, [(call["gateway"], f"{call['shards'][0]}-{index}") for index in (0, 1)])


@breaks(None)
def it_is_late_while_three_cannot_hear_the_others(p):
    call = p.delay(12)
    p.cut(
        call,
        [
            (f"{call['shards'][0]}-{a}", f"{call['shards'][0]}-{b}")
            for a in range(4)
            for b in range(4, 7)
        ],
    )


@breaks(4)
def a_transfer_never_has_an_outcome(p):
    p.simple_key().outcome["status"] = "pending"


@breaks(4)
def a_transfer_that_was_accepted_in_time_has_no_certificate(p):
    key = p.key(lambda key: request_in(key.calls[0]).get("status") == "pending")
    key.calls[0]["kind"] = "send"
    key.outcome.update(status="aborted", reason="too_late")


@breaks(5)
def a_replica_crashes(p):
    p.happen(p.record.plan["end"], "died", node="0-0", code=101, log="panicked")


@breaks(5)
def a_full_disk_ends_a_gateway(p):
    p.happen(p.record.plan["end"], "disk", node="g0a", trouble="full")
    p.happen(p.record.plan["end"] + 0.1, "died", node="g0a", code=1, log="no space")


@breaks(5)
def a_replica_never_comes_back(p):
    p.happen(p.record.plan["end"], "not ready", nodes=["0-0"])


@breaks(6)
def a_correct_replica_votes_twice(p):
    p.happen(p.record.plan["end"], "caught", nodes=["0-0"])


@breaks(6)
def a_wiped_replica_is_ready_before_it_has_caught_up(p):
    last = p.record.events[-1]["at"]
    p.happen(last + 1, "start", node="0-0", disk="empty", liar=None)
    p.happen(last + 2, "ready", node="0-0", height=1)


def drop_a_saved_request(p):
    key = p.key(lambda key: any(call["kind"] == "come back" for call in key.calls))
    visit = [call for call in key.calls if call["kind"] == "come back"][-1]
    visit.update(start=key.first_call + 11, end=key.first_call + 11.1)
    answer(visit, 404, "not_found")
    p.clear_the_way(key.calls[0])


@breaks(7)
def a_saved_request_is_dropped(p):
    drop_a_saved_request(p)


@breaks(7)
def a_saved_request_is_dropped_and_later_certified_absent(p):
    drop_a_saved_request(p)
    Judge.is_certified_absent = lambda *_: True  # A calm run has no such certificate.


@breaks(9)
def most_transfers_are_aborted(p):
    for key in p.truth.keys:
        key.outcome.update(status="aborted", reason="shard_unavailable")


@breaks(10)
def a_repeat_has_another_outcome(p):
    outcome_in(p.call("old repeat")).update(status="aborted", reason="expired")


@breaks(11)
def a_lookup_takes_over_10_s(p):
    p.delay(12, p.call("lookup"))


@breaks(12)
def the_body_that_paid_gets_a_409(p):
    answer(p.call("repeat"), 409, "idempotency_key_reused")


@breaks(13)
def a_late_key_pays(p):
    p.simple_key().calls[0]["late"] = True


@breaks(14)
def a_refusal_pays(p):
    answer(p.simple_key().calls[0], 429, "overloaded")


@breaks(15)
def a_decided_id_is_denied(p):
    answer(p.call("lookup"), 404, "not_found")


@breaks(16)
def a_co_payer_is_debited_unasked(p):
    key = p.key(lambda key: len(key.outcome["debits"]) > 1)
    p.record.calls = [
        call
        for call in p.record.calls
        if call["kind"] != "sign" or call["body"]["id"] != key.outcome["id"]
    ]


@breaks(16)
def a_credit_is_returned_by_another_cooperative(p):
    key = p.key(purpose="return")
    p.echo(key, key.first_call)
    p.record.calls[-1]["gateway"] = f"g{(key.cooperative + 1) % p.record.plan['cooperatives']}a"


@breaks(17)
def what_was_in_flight_is_aborted(p):
    request_in(p.key(status="aborted").answers[0])["in_flight_to"] = [1]


@breaks(18)
def a_transfer_commits_deep_in_an_outage(p):
    key = p.simple_key()
    p.clear_the_way(key.calls[0])
    shards = key.calls[0]["shards"]
    p.pause(
        key.calls[0],
        (0, 1, 2),
        -2.05,
        duration(key.calls[0]) + 3,
        shard=int(shards[0] == key.cooperative % p.record.plan["shards"]),
    )


@breaks(19)
def a_closed_account_is_paid(p):
    account, height = next(
        (account, at)
        for account, changes in p.truth.changes.items()
        for at, status, _ in changes
        if status == "closed"
    )
    page = p.call(
        "final statement",
        lambda call: (
            cooperative_of(call["gateway"]) == int(account.split(":")[0])
            and not call["answer"]["has_more"]
        ),
    )
    page["answer"]["data"].append(
        page["answer"]["data"][-1] | {"account": account, "height": height + 1}
    )


@breaks(19)
def a_frozen_account_is_debited(p):
    for key in p.truth.keys:
        if key.outcome.get("change") == "unfreeze":
            for call in key.answers:
                outcome_in(call)["status"] = "aborted"


@breaks(20)
def a_payer_is_falsely_called_poor(p):
    key = p.key(
        lambda key: (
            key.outcome["reason"] == "unknown_account"
            and key.outcome["account_at_fault"].endswith(":60000")
        ),
        "aborted",
    )
    key.outcome.update(
        reason="insufficient_funds", account_at_fault=key.outcome["debits"][0]["account"]
    )


@breaks(20)
def an_expired_reservation_keeps_a_payer_poor(p):
    it = p.reservation("expired")
    account, end = it.accounts["payer"], max(call["end"] for call in p.truth.answered("read"))
    balance = p.truth.balance_after(account, len(p.truth.of_account[account]))
    p.echo(it.key, end, "insufficient_funds")
    outcome_in(p.record.calls[-1]).update(
        account_at_fault=account,
        debits=[{"account": account, "amount": balance}],
        heights=dict.fromkeys(it.key.outcome["heights"], 10**9),
    )


@breaks(20)
def a_co_payers_present_key_is_called_false(p):
    key = p.key(lambda key: "account_at_fault" in key.outcome, "aborted")
    key.outcome["reason"] = "unsigned"


@breaks(21)
def a_hold_never_ends(p):
    p.call("final balance")["answer"]["held"] = 1


@breaks(22)
def a_page_lacks_an_entry(p):
    p.call("statement", lambda call: call["answer"]["data"])["answer"]["data"].pop()


@breaks(176)
def a_booked_date_falls(p):
    *_, earlier, last = p.truth.statements[0]
    last["booked_ms"] = earlier["booked_ms"] - 1


@breaks(23)
def a_feed_skips(p):
    del p.record.feeds[len(p.record.feeds) // 2]


@breaks(23)
def a_feed_lacks_its_end(p):
    p.record.feeds.pop()


@breaks(24)
def an_audit_does_not_balance(p):
    p.happen(p.record.plan["end"], "audit", final=False, code=1, output="Violation")


@breaks(25)
def the_archive_has_a_flaw(p):
    p.happen(p.record.plan["end"], "archive", final=True, code=1, output="missing")


@breaks(26)
def an_answer_is_a_500(p):
    answer(p.call("read"), 500, None)


@breaks(26)
def a_trespass_succeeds(p):
    next(call for call in p.record.calls if call["kind"] == "trespass").update(
        status=200, answer={}
    )


def call_a_key_premature(p, wrong_from, wrong_until):
    """The callers' clock is ahead between these seconds after the call's start."""
    call = p.call("read")
    at = call["start"] - p.record.plan["start"]
    p.record.plan["shared_date"] = at + wrong_from, at + wrong_until, 80
    p.record.calls.append(call | {"status": 429, "answer": {"code": "idempotency_key_premature"}})


@breaks(None)
def a_key_of_a_fast_caller_is_premature(p):
    call_a_key_premature(p, -1, 1)


@breaks(27)
def a_key_is_premature_before_its_callers_clock_leaps(p):
    call_a_key_premature(p, 1, 2)


@breaks(27)
def a_right_clock_is_called_wrong(p):
    answer(p.call("repeat"), 503, "clock_wrong")


@breaks(28)
def a_line_of_a_payroll_is_paid_twice(p):
    p.call("final statement")["answer"]["data"] += p.truth.of_reference["wages-0/0"]


def family(p, payments, change="sorted", code=0):
    """A payroll of one line and a second version of it, which paid so many times."""
    key, at = p.simple_key(), p.record.plan["end"]
    reference, legs = key.outcome["reference"], key.outcome["credits"]
    lines = [(key.outcome["debits"][0]["account"], leg["account"], leg["amount"]) for leg in legs]
    p.record.calls.remove(key.calls[0])
    changes = [change] if change in ("original", "unclosed quote") else ["original", change]
    for number, each in enumerate(changes):
        p.happen(at, "version", family=reference, version=number, change=each, lines=lines)
    p.happen(at, "version run", family=reference, version=0, code=code, output="")
    p.call("final statement")["answer"]["data"] += p.entries(key) * (payments - 1)
    if not payments:
        p.remove(p.entries(key))


@breaks(None)
def an_edited_payroll_pays_once(p):
    family(p, 1)


@breaks(35)
def an_edited_payroll_pays_twice(p):
    family(p, 2)


@breaks(35)
def a_copy_of_a_payroll_pays_twice(p):
    family(p, 2, "copy")


@breaks(28)
def a_payroll_that_is_only_run_again_pays_twice(p):
    family(p, 2, "original")


@breaks(28)
def a_version_of_a_payroll_exits_0_unpaid(p):
    family(p, 0)


@breaks(28)
def no_version_of_a_payroll_can_be_finished(p):
    family(p, 1, code=2)


@breaks(36)
def a_malformed_payroll_pays(p):
    family(p, 1, "unclosed quote", code=2)


def python_calls(p, *returned, dated=False):
    """Turns a payment into the Python client's, whose calls with its key returned these."""
    key = p.simple_key(lambda key: len(p.entries(key)) == 2)
    p.record.calls.remove(key.calls[0])
    about = {name: key.outcome[name] for name in ("id", "reference", "debits", "credits")}
    about |= {"key": "1/rent" if dated else about["id"], "raised": "RuntimeError()"}
    p.record.python += [about | {"returned": each} for each in returned]
    return p.record.python[-1]


@breaks(None)
def the_python_client_is_unsure_and_then_right(p):
    python_calls(p, "Unknown", "Committed")


@breaks(2)
def the_python_client_pays_another_amount(p):
    line = python_calls(p, "Committed")
    for leg in line["debits"] + line["credits"]:
        leg["amount"] += 1


@breaks(2)
def the_python_client_pays_another_account(p):
    python_calls(p, "Committed")["credits"][0]["account"] += "0"


@breaks(29)
def a_python_call_raises_and_pays(p):
    python_calls(p, None)


@breaks(29)
def a_python_call_with_a_dated_key_raises_and_pays(p):
    python_calls(p, None, dated=True)


@breaks(29)
def the_python_client_calls_a_payment_aborted(p):
    python_calls(p, "Aborted")


@breaks(29)
def the_python_client_takes_another_keys_commit(p):
    p.record.python.append(python_calls(p, "Committed", dated=True) | {"key": "2/rent"})


def python_feed(p):
    p.record.python += [{"entry": it, "cooperative": 0} for it in [None, *p.truth.statements[0]]]
    return p.record.python


@breaks(None)
def the_python_clients_feed_is_whole(p):
    python_feed(p)


def name_an_entry(p, submitter):
    line = next(it for it in python_feed(p) if it["entry"] and it["entry"]["submitter"] == 0)
    line["entry"] = line["entry"] | {"name": f"{submitter}.{line['entry']['transfer']}"}


@breaks(None)
def the_python_clients_feed_names_a_transfer(p):
    name_an_entry(p, 0)


@breaks(29)
def the_python_clients_feed_names_another_cooperatives(p):
    name_an_entry(p, 1)


@breaks(29)
def the_python_clients_feed_takes_an_alias_for_an_id(p):
    line = next(it for it in python_feed(p) if it["entry"] and it["entry"]["submitter"] != 0)
    line["entry"] = line["entry"] | {"name": "{submitter}.{transfer}".format(**line["entry"])}


@breaks(None)
def the_python_clients_feed_has_empty_names_of_parties(p):
    line = python_feed(p)[-1]
    line["entry"] = line["entry"] | {"payer_name": "", "payee_name": "", "names_sealed": False}


@breaks(29)
def the_python_clients_feed_invents_a_payers_name(p):
    line = python_feed(p)[-1]
    line["entry"] = line["entry"] | {"payer_name": "Ann", "payee_name": "", "names_sealed": False}


@breaks(29)
def the_python_clients_feed_skips(p):
    del python_feed(p)[-3]


@breaks(30)
def a_changed_receipt_is_accepted(p):
    p.truth.events("forgeries")[0]["not_refused"].append(("bit", 200, 0))


@breaks(30)
def the_command_exits_0_for_an_abort(p):
    next(it for it in p.truth.events("forgeries") if it["committed"])["committed"] = False


@breaks(34)
def a_new_disk_is_never_refilled(p):
    p.happen(p.record.plan["end"], "replaced", nodes=["0-0"], lacking=["0-0"], seconds=60)


@breaks(37)
def a_body_that_was_finally_refused_pays(p):
    p.call("repeat").update(status=400, answer={"code": "invalid_request", "retry": "never"})


@breaks(1)
def a_certificate_of_absence_has_false_signatures(p):
    call = p.call("receipt")
    key = next(key for key in p.keys if key.name == call["key"])
    named = key.cooperative.to_bytes(4, "little") + uuid.UUID(key.outcome["id"]).bytes
    call["answer"]["hex"] = (receipt.ABSENCE_MAGIC + named + b"\x1f" + b"\x01" * 320).hex()
    p.too_late(key)
    for other in key.calls:
        if "receipt" in other["kind"]:
            other["answer"] = call["answer"]


@breaks(50)
def a_certificate_of_absence_is_not_found(p):
    call = p.call("receipt")
    p.too_late(next(key for key in p.keys if key.name == call["key"]))
    answer(call, 404, "not_found")


@breaks(50)
def too_late_names_no_certificate(p):
    key = p.simple_key()
    p.too_late(key)
    del key.outcome["receipt"]


def resume(p, is_void=True, step=0, **codes):
    """A calm run has no resume, so its receipt is made void by changing the later manifest."""
    call = p.call("receipt", lambda call: call["answer"]["hex"].startswith(receipt.MAGIC.hex()))
    before = dict(p.record.manifest)
    judge_module.tomllib = SimpleNamespace(loads=lambda _: before)
    if is_void:
        loss = {"height": 0, "view": 0, "block": "00" * 32, "vouchers": []}
        p.record.manifest["resumes"] = [loss | {"shard": shard} for shard in call["shards"]]
        p.record.calls = [call for call in p.record.calls if "hex" not in call.get("answer", {})]
    usual = {"verify": 1, "rebuild with the receipt": 1, "old disk": 2}
    usual |= {"reused keys": 0, "went on twice": 0}
    p.happen(
        p.record.plan["end"],
        "resumed",
        steps=[{"code": step}],
        manifest_before="",
        lost_receipt=call["answer"]["hex"],
        codes=usual | {name.replace("_", " "): code for name, code in codes.items()},
    )


@breaks(None)
def a_shard_resumes(p):
    resume(p)


@breaks(47)
def a_step_of_the_way_back_fails(p):
    resume(p, step=3)


@breaks(47)
def a_shard_is_rebuilt_in_spite_of_a_later_receipt(p):
    resume(p, rebuild_with_the_receipt=0)


@breaks(54)
def a_lost_receipt_still_holds(p):
    resume(p, is_void=False)


@breaks(54)
def the_command_accepts_a_lost_receipt(p):
    resume(p, verify=0)


@breaks(54)
def a_disk_from_before_the_loss_starts(p):
    resume(p, old_disk=0)


@breaks(60)
def a_second_resume_keeps_the_keys_of_the_first(p):
    resume(p, reused_keys=7)


@breaks(60)
def a_shard_resumes_twice(p):
    resume(p, went_on_twice=1)


@breaks(55)
def every_decision_has_the_same_blind(p):
    def verify(*arguments, truly=receipt.verify):
        proved = truly(*arguments)
        return proved._replace(leaves=[(leaf, [bytes(32)]) for leaf, _ in proved.leaves])

    receipt.verify = verify  # A path that was really changed would fail its signatures first.


@breaks(56)
def a_full_disk_is_kept_secret(p):
    p.happen(p.record.plan["end"], "filled", node="0-0", ready=False, said=False, ended=True)


@breaks(56)
def a_full_replica_waits_although_its_store_is_back(p):
    p.happen(p.record.plan["end"], "filled", node="0-0", ready=False, said=True, ended=False)


@breaks(58)
def a_new_key_is_too_late_long_after_a_wrong_date(p):
    key = p.simple_key()
    key.calls[0]["end"] = key.first_call + 1
    p.too_late(key)
    for ago, seconds in ((50, 80), (40, 0)):
        p.happen(key.first_call - ago, "clock", node="0-0", seconds=seconds)


def turn_away(p, detail: str) -> None:
    """Puts a 429 before a commit's first call."""
    first = p.simple_key().calls[0]
    p.clear_the_way(first)
    for event in p.record.events:  # The network was up long before.
        event["at"] -= 60 * (event["at"] < p.record.plan["start"])
    problem = {"code": "overloaded", "retry": "same_key", "detail": detail}
    times = {"start": first["start"] - 6, "end": first["start"] - 1}
    p.record.calls.insert(0, first | times | {"status": 429, "answer": problem})


@breaks(None)
def one_call_is_refused_and_its_repeat_pays(p):
    turn_away(p, "too many requests are outstanding")


@breaks(4)
def an_attempt_lapses_within_10_s_and_its_repeat_pays(p):
    turn_away(p, f"/v1/lapses/{p.simple_key().outcome['id']}")


@breaks(VOID)
def a_scenario_of_lapses_has_none(p):
    p.record.plan["shows"] = ["no such figure"]


def batch(p, indices, status=200):
    call = p.simple_key().calls[0] | {"ask": "doctored/0", "kind": "batch", "key": None}
    call |= {"body": {"transfers": [{}] * 3}, "status": status, "answer": {}}
    p.record.calls.append(call | {"lines": [(0, {"index": index}) for index in indices]})


@breaks(None)
def one_batch_is_whole_and_another_is_cut_short(p):
    batch(p, (2, 0, 1))
    batch(p, (1,), status=None)


@breaks(85)
def a_whole_answer_lacks_a_line(p):
    batch(p, (2, 0))


@breaks(85)
def a_transfer_has_two_lines(p):
    batch(p, (1, 1), status=None)


@breaks(85)
def one_bad_transfer_spoils_a_batch(p):
    batch(p, (), status=400)


@breaks(26)
def another_cooperatives_transfer_is_shown(p):
    p.call("lookup").update(kind="trespass", key=None, codes=["not_found", "foreign_request"])


def amend(p, at, change, *of, code=0):
    p.happen(at, "amended", change=change, of=list(of), began=at, code=code, output="")


@breaks(88)
def an_amendment_never_comes_into_force(p):
    amend(p, p.record.plan["end"], "admit-cooperative", code=3)


def newcomer(p, **changes):
    """Turns a payment into a newcomer's."""
    names = {key.name for key in p.keys if key.committed and len(key.bodies) == 1}
    call = p.call("receipt", lambda call: call["key"] in names)
    key = p.key(lambda key: key.name == call["key"])
    legs = [(entry["account"], entry["side"], entry["amount"]) for entry in p.entries(key)]
    event = {"reference": key.outcome["reference"], "legs": legs, "code": 0}
    p.happen(call["end"], "newcomer", **event | {"receipt": call["answer"]["hex"]} | changes)


@breaks(None)
def a_newcomer_pays(p):
    newcomer(p)


@breaks(88)
def a_newcomer_cannot_pay(p):
    newcomer(p, code=3)


@breaks(88)
def a_newcomers_payment_has_other_entries(p):
    newcomer(p, legs=[("0:12", "debit", 5)])


@breaks(88)
def a_newcomers_receipt_proves_nothing(p):
    newcomer(p, receipt="")


@breaks(89)
def a_suspended_cooperative_is_paid(p):
    key = p.simple_key()
    payee = owner(key.outcome["credits"][0]["account"])
    amend(p, key.first_call - 0.001, "suspend", payee)
    amend(p, key.answers[0]["end"] + 0.001, "reinstate", payee)


def abort_for_a_suspension(p, reinstated):
    key = p.key(lambda key: key.calls[0]["status"] == 402 and len(key.bodies) == 1, "aborted")
    for call in key.calls[1:]:
        p.record.calls.remove(call)
    key.outcome["reason"] = key.calls[0]["answer"]["code"] = "cooperative_suspended"
    amend(p, key.first_call - 0.002, "suspend", key.cooperative)
    amend(p, key.first_call + reinstated, "reinstate", key.cooperative)


@breaks(None)
def a_suspended_cooperative_cannot_pay(p):
    abort_for_a_suspension(p, reinstated=0.001)


@breaks(89)
def a_reinstated_cooperative_cannot_pay(p):
    abort_for_a_suspension(p, reinstated=-0.001)


@breaks(90)
def a_replaced_key_pays_unseen(p):
    p.happen(p.record.plan["end"], "old key", reference=p.key().outcome["reference"], code=3)


@breaks(90)
def a_replaced_key_gets_an_outcome(p):
    p.happen(p.record.plan["end"], "old key", reference="unpaid", code=1)


@breaks(91)
def a_folder_cannot_be_upgraded(p):
    p.happen(p.record.plan["end"], "upgrade", folder="net", code=2, output="")


def feed_an_id_for_an_alias(p, upgraded):
    payments = {it for it, key in p.truth.key_of.items() if key.purpose == "payment"}
    part, entry = next(
        (part, entry)
        for part in p.record.feeds
        for entry in part["entries"]
        if entry["submitter"] != owner(entry["account"]) and entry["reference"] in payments
    )
    entry["transfer"] = p.truth.key_of[entry["reference"]].outcome["id"]
    p.record.feeds[p.record.feeds.index(part) : p.record.feeds.index(part) + 1] = [
        part
        | {
            "entries": [it],
            "end": 2 if it is entry else part["end"],
            "feed": part["feed"][:-1] + "z",
        }
        for it in part["entries"]
    ]
    p.happen(upgraded, "upgraded", snapshot_bytes=0)


@breaks(None)
def a_feed_has_an_id_for_an_alias_before_the_upgrade(p):
    feed_an_id_for_an_alias(p, upgraded=3)


@breaks(23)
def a_feed_has_an_id_for_an_alias_after_the_upgrade(p):
    feed_an_id_for_an_alias(p, upgraded=1)


@breaks(94)
def a_credit_names_another_payer(p):
    next(it for it in p.entries(p.simple_key()) if it["side"] == "credit")["payer"] = "0:60000"


@breaks(94)
def a_debit_names_no_payee(p):
    key = p.simple_key(lambda key: len(key.body["credits"]) == 1)
    next(it for it in p.entries(key) if it["side"] == "debit")["payee"] = None


@breaks(94)
def an_entry_has_lost_its_end_to_end_id(p):
    p.entries(p.key(purpose="accept"))[0]["end_to_end"] = ""


@breaks(94)
def a_credit_has_no_proof(p):
    answer(p.call("proof of credit"), 404, "not_found")


@breaks(94)
def a_proof_of_credit_has_one_bit_changed(p):
    proof = p.call("proof of credit")["answer"]
    proof["hex"] = f"{proof['hex'][:-1]}{int(proof['hex'][-1], 16) ^ 1:x}"


@breaks(94)
def a_proof_is_of_another_credit(p):
    call = p.call("proof of credit")
    call["answer"] = p.call("proof of credit", lambda other: other is not call)["answer"]


@breaks(95)
def a_credit_is_returned_again_and_again(p):
    key = p.key(purpose="return")
    for _ in range(8):  # A return is of over an eighth of its credit.
        p.echo(key, key.first_call)


@breaks(96)
def a_return_names_no_payment(p):
    p.entries(p.key(purpose="return"))[0]["return_of"] = None


@breaks(96)
def the_first_return_of_a_credit_is_not_returnable(p):
    p.echo(p.key(purpose="return"), p.record.plan["start"], "not_returnable", reference="echo")


def lose_sight_of(p, key):
    p.record.calls.append(key.posts[0] | {"status": 404, "answer": {"code": "not_found"}})


@breaks(96)
def a_return_does_not_find_its_credit(p):
    lose_sight_of(p, p.key(purpose="return"))


@breaks(97)
def a_reservation_is_accepted_and_rejected(p):
    [key] = p.reservation("accepted").winners
    p.echo(key, key.first_call, purpose="reject")


@breaks(97)
def a_reservation_is_accepted_and_expires(p):
    p.reservation("accepted").notices["payer"][1]["kind"] = "expired"


@breaks(97)
def more_is_accepted_than_was_reserved(p):
    p.reservation("accepted").winners[0].body["credits"][0]["amount"] += 10**9


@breaks(97)
def an_expired_reservation_has_paid(p):
    p.entries(p.simple_key())[0]["reference"] = p.reservation("expired").key.body["reference"]


@breaks(97)
def a_rejection_has_paid(p):
    it = p.reservation("accepted")
    it.winners[0].body["purpose"] = "reject"
    for _, ending in it.notices.values():
        ending["kind"] = "rejected"
    p.record.calls = [call for call in p.record.calls if call["kind"] != "reservation"]


@breaks(97)
def a_reservation_is_open_after_its_end_was_seen(p):
    call = p.call("reservation", lambda call: call["ask"].startswith("closing/"))
    call["answer"].update(status="open", paid=0)


@breaks(97)
def a_reservation_is_not_found(p):
    answer(p.call("reservation"), 404, "not_found")


@breaks(97)
def an_acceptance_does_not_find_its_reservation(p):
    lose_sight_of(p, p.key(purpose="accept"))


@breaks(None)
def an_answer_finds_a_reservation_ended(p):
    key = p.key(purpose="accept")
    p.echo(key, key.answers[0]["end"], "no_such_reservation")


@breaks(97)
def a_reservation_has_ended_and_is_then_accepted(p):
    p.echo(p.key(purpose="accept"), p.record.plan["start"], "no_such_reservation")


@breaks(97)
def an_answer_meets_a_rival_that_was_never_sent(p):
    p.echo(p.key(purpose="accept"), p.record.plan["start"], "funds_held")


@breaks(97)
def reserved_money_is_gone_when_it_is_accepted(p):
    key = p.key(purpose="accept")
    p.echo(key, key.first_call, "insufficient_funds")


@breaks(97)
def a_freeze_stops_a_rejection(p):
    key = p.key(purpose="accept")
    p.echo(key, key.first_call, "account_frozen", purpose="reject")


@breaks(98)
def reserved_money_is_not_held(p):
    it, call = p.reservation("accepted"), p.call("read")
    call["account"] = it.accounts["payer"]
    call["answer"].update(height=it.notices["payer"][0]["height"], held=it.key.amount - 1)


@breaks(99)
def a_reservation_expires_early(p):
    p.reservation("expired", lambda it: it.reads).key.body["expires_in_s"] = 600


@breaks(99)
def a_reservation_is_accepted_long_after_its_deadline(p):
    it = p.reservation("accepted")
    it.key.body["expires_in_s"] = -600
    first, *_, last = p.truth.statements[it.key.cooperative]
    first["time_ms"] = last["time_ms"] = first["time_ms"] - 200_000
    last["height"] += reservations.ROUNDS_OF_LEADERS + 1


@breaks(100)
def a_notice_has_another_amount(p):
    p.reservation("accepted").notices["payee"][0]["amount"] += 1


@breaks(100)
def notices_skip_a_number(p):
    p.call("final notices", lambda call: call["answer"]["data"])["answer"]["data"][-1][
        "cursor"
    ] += 1


@breaks(100)
def a_page_leaves_a_notice_out(p):
    call = p.call("final notices", lambda call: call["answer"]["data"])
    page = call["answer"] | {"data": call["answer"]["data"][1:]}
    p.record.calls.append(call | {"kind": "notices", "after": 0, "answer": page})


@breaks(100)
def a_notice_is_of_no_reservation(p):
    p.reservation("accepted").notices["payee"][0]["name"] = f"0.{uuid.uuid4()}"


@breaks(100)
def the_last_notices_never_come(p):
    p.record.calls = [call for call in p.record.calls if call["kind"] != "final notices"]


@breaks(101)
def a_nominee_is_never_seated(p):
    amend(p, p.record.plan["end"], "seat", "0-3", code=3)


@breaks(1)
def receipts_are_signed_by_retired_keys(p):
    seats = [{"kind": "seat", "seat": f"0-{index}", "key": "58" + "66" * 31} for index in range(3)]
    p.record.manifest["amendments"] = [{"motion": {"changes": seats}}]
    keys_in = receipt.keys_in  # A header's epoch is signed, so it is changed where it is used.
    receipt.keys_in = lambda manifest, shard, _, view: keys_in(manifest, shard, 1, view)


@breaks(None)
def a_retired_replica_stops(p):
    p.happen(p.record.plan["end"], "retired", node="0-3")
    p.happen(p.record.plan["end"] + 1, "died", node="0-3", code=0, log="")


@breaks(102)
def a_cooperative_cannot_replace_its_key(p):
    amend(p, p.record.plan["end"], "rekey", 1, code=3)


def try_case(number):
    promise, doctor = chosen[number]
    name = doctor.__name__.replace("_", " ")
    try:
        doctor(patient)
    except StopIteration:
        return f"{name}: the record has nothing to doctor"
    judge = Judge(patient.record).judge()
    found = sorted(judge.violations)
    if promise in found or (promise is None and not found):
        return None
    if promise == VOID and not found and judge.doubts != patient.truth.doubts:
        return None
    return f"{name}: the judge found {found}, where {promise} was due"


def starts_after(last_words: str) -> int:
    """How often the wait for readiness starts a node that keeps ending with these words."""
    node = SimpleNamespace(name="0-0", lies=None, process=None, ready=threading.Event())
    starts: list[SimpleNamespace] = []
    cluster = SimpleNamespace(nodes=[node], last_words=lambda _: last_words, start=starts.append)
    assert Cluster.not_ready(cluster, 1) == [node.name]
    return len(starts)


def run(folder, cases, promises):
    global patient, chosen
    patient, chosen = Patient(Record(folder)), cases
    if violations := patient.truth.judge().violations:
        print(
            "self-test: the calm run itself broke "
            f"{', '.join(f'P{promise}' for promise in violations)}"
        )
        return False
    with multiprocessing.get_context("fork").Pool(
        min(len(os.sched_getaffinity(0)), 8), maxtasksperchild=1
    ) as pool:
        failures = list(filter(None, pool.map(try_case, range(len(cases)), chunksize=1)))
    failures += [
        f"nothing doctors P{promise}" for promise in promises - {promise for promise, _ in cases}
    ]
    if (starts_after("cannot write log: the disk is full"), starts_after("panicked")) != (1, 0):
        failures.append("only a node that has ended for a full disk is to be started, and once")
    print(
        f"self-test: {len(cases) - len(failures)} passed, {len(failures)} failed",
        *failures,
        sep="\n  ",
    )
    return not failures
