"""The doctorings of a record of `features-calm`."""

from collections.abc import Callable

from .placement import STAY
from .record import Key
from .recorder import is_undated, outcome_in
from .selftest import Patient, amend, answer

CASES = []


def breaks(promise: int | None) -> Callable:
    return lambda doctor: CASES.append((promise, doctor))


def undated_key(p: Patient) -> Key:
    return p.simple_key(lambda key: is_undated(key.name))


def status(p: Patient, wanted: str, code: str | None = None) -> tuple[dict, dict]:
    """A transaction of ISO 20022, and what a call was told of it."""
    return next(
        (transaction, told)
        for call in p.truth.answered("iso")
        for transaction in call["transactions"]
        if ((told := call["answer"]["statuses"][transaction["id"]])["status"], told["code"])
        == (wanted, code)
    )


def pay_again(p: Patient, reference: str) -> None:
    p.call("final statement")["answer"]["data"] += p.truth.of_reference[reference]


def cap(p: Patient, key: Key, reason: str, amount: int) -> None:
    """It is in force throughout."""
    about = {"cooperative": key.cooperative, "reason": reason, "amount": amount, "by": "doctor"}
    p.happen(0, "capped", began=0, code=0, **about)


def first_move(p: Patient) -> dict:
    return next(event for event in p.truth.events("amended") if event["change"] == "move")


def after_a_move(p: Patient) -> Key:
    move = first_move(p)
    return p.simple_key(lambda it: it.cooperative == move["of"][0] and it.first_call > move["at"])


def named_credit(p: Patient) -> dict:
    key = p.key(lambda key: key.outcome.get("names_sent"))
    return next(entry for entry in p.entries(key) if entry["side"] == "credit")


@breaks(145)
def a_resend_pays_again(p: Patient) -> None:
    pay_again(p, status(p, "ACSC")[0]["reference"])


@breaks(2)
def a_transaction_is_half_applied(p: Patient) -> None:
    p.remove(p.truth.of_reference[status(p, "ACSC")[0]["reference"]][:1])


@breaks(146)
def a_settled_transaction_never_paid(p: Patient) -> None:
    status(p, "RJCT", "AM04")[1].update(status="ACSC", code=None)


@breaks(146)
def a_paid_transaction_is_rejected(p: Patient) -> None:
    status(p, "ACSC")[1].update(status="RJCT", code="AB01")


@breaks(146)
def a_paid_transaction_is_called_its_own_duplicate(p: Patient) -> None:
    status(p, "ACSC")[1].update(status="RJCT", code="AM05")


@breaks(146)
def a_duplicate_is_of_nothing(p: Patient) -> None:
    status(p, "RJCT", "AM04")[1].update(code="AM05")


@breaks(146)
def a_settled_transaction_names_another_transfer(p: Patient) -> None:
    status(p, "ACSC")[1].update(transfer=p.key().id)


@breaks(146)
def a_report_leaves_a_transaction_out(p: Patient) -> None:
    p.call("iso")["answer"]["statuses"].popitem()


@breaks(200)
def an_undated_key_pays_twice(p: Patient) -> None:
    pay_again(p, undated_key(p).outcome["reference"])


@breaks(200)
def an_undated_key_is_remembered_for_five_days(p: Patient) -> None:
    undated_key(p).outcome["remembered_until_ms"] -= 2 * 86_400_000


@breaks(200)
def a_receipt_has_no_once_key(p: Patient) -> None:
    dated = p.call("receipt", lambda call: not is_undated(call["key"]))
    p.call("receipt", lambda call: is_undated(call["key"]))["answer"] = dated["answer"]


@breaks(201)
def an_outage_spends_an_undated_key(p: Patient) -> None:
    key = p.key(lambda key: is_undated(key.name), status="aborted")
    key.outcome["reason"] = "shard_unavailable"


@breaks(201)
def a_pending_attempt_has_an_id(p: Patient) -> None:
    call = undated_key(p).calls[0]
    p.record.calls.append(call | {"status": 202, "answer": call["answer"] | {"status": "pending"}})


@breaks(26)
def a_dated_key_has_an_aborted_attempt(p: Patient) -> None:
    call = p.simple_key(lambda key: not is_undated(key.name)).calls[0]
    p.record.calls.append(call | {"status": 503, "answer": {"code": "attempt_aborted"}})


@breaks(4)
def after_a_move_a_transfer_waits_for_eleven_seconds(p: Patient) -> None:
    p.delay(11, after_a_move(p).calls[0])


@breaks(202)
def a_decided_key_is_not_found(p: Patient) -> None:
    answer(p.call("key lookup"), 404, "not_found")


@breaks(210)
def a_payment_passes_the_maximum(p: Patient) -> None:
    cap(p, p.simple_key(), "over_max_payment", 0)


@breaks(210)
def payments_pass_the_net_debit_cap(p: Patient) -> None:
    cap(p, p.simple_key(), "over_net_debit_cap", -(10**9))


@breaks(210)
def a_cap_that_nobody_set_stops_a_payment(p: Patient) -> None:
    p.key(lambda key: key.outcome["reason"].startswith("over_"), status="aborted")
    p.record.events = [event for event in p.record.events if event["event"] != "capped"]


@breaks(210)
def a_cap_stops_a_return(p: Patient) -> None:
    key = p.key(lambda key: len(key.outcome["heights"]) > 1, purpose="return")
    cap(p, key, "over_net_debit_cap", 10**9)
    p.echo(key, key.first_call, "over_net_debit_cap")


@breaks(210)
def a_cap_cannot_be_set(p: Patient) -> None:
    p.truth.events("capped")[0]["code"] = 3


@breaks(211)
def a_settlement_applies_twice(p: Patient) -> None:
    position = p.call("caps", lambda call: call["answer"]["settled"])["answer"]
    position["net_debit"] -= position["settled"]
    position["settled"] *= 2


@breaks(211)
def a_settlement_is_forgotten(p: Patient) -> None:
    call = p.call("caps", lambda call: call.get("is_last") and call["answer"]["settlements"])
    call["answer"].update(settlements=0, settled=0, net_debit=call["answer"]["paid"])


@breaks(218)
def a_position_lacks_a_payment(p: Patient) -> None:
    position = p.call("caps")["answer"]
    position.update(paid=position["paid"] - 1, net_debit=position["net_debit"] - 1)


@breaks(21)
def a_position_stays_held(p: Patient) -> None:
    p.call("caps", lambda call: call.get("is_last"))["answer"]["held"] = 1


@breaks(212)
def a_block_stops_a_return(p: Patient) -> None:
    key = p.key(purpose="return")
    p.echo(key, key.first_call, "account_blocked")
    outcome_in(p.record.calls[-1])["account_at_fault"] = key.body["debits"][0]["account"]


@breaks(213)
def a_search_misses_a_return(p: Patient) -> None:
    p.call("search", lambda it: it["field"] == "return_of" and it["answer"]["data"])[
        "answer"
    ].update(data=[], has_more=False)


@breaks(213)
def a_search_stops_after_its_first_find(p: Patient) -> None:
    p.call("search", lambda call: len(call["answer"]["data"]) > 1)["answer"]["data"].pop(0)


@breaks(213)
def a_search_finds_another_payment(p: Patient) -> None:
    p.call("search")["answer"].update(data=p.entries(p.simple_key())[:1], has_more=False)


@breaks(214)
def a_credit_has_another_name(p: Patient) -> None:
    named_credit(p)["payer_name"] += "e"


@breaks(214)
def names_cannot_be_opened(p: Patient) -> None:
    named_credit(p)["names_sealed"] = True


@breaks(214)
def names_are_sent_without_consent(p: Patient) -> None:
    p.record.events = [event for event in p.record.events if event.get("change") != "names"]


@breaks(214)
def a_replica_has_a_name_in_the_clear(p: Patient) -> None:
    p.truth.events("disks searched")[0]["files"] = ["replicas/0-0/data/log"]


@breaks(216)
def a_shard_is_never_added(p: Patient) -> None:
    amend(p, p.record.plan["end"], "add-shard", code=3)


@breaks(217)
def a_move_never_ends(p: Patient) -> None:
    amend(p, p.record.plan["end"], "move", 0, "--to", 1, code=3)


@breaks(217)
def a_move_is_not_in_the_manifest(p: Patient) -> None:
    amend(p, p.record.plan["end"] + 1000, "move", 0, "--to", 1)


@breaks(217)
def the_old_shard_goes_on_serving(p: Patient) -> None:
    for entry in p.entries(after_a_move(p)):
        entry["height"] %= STAY


@breaks(1)
def after_a_move_a_commit_names_another_shard(p: Patient) -> None:
    key = after_a_move(p)
    heights = key.outcome["heights"]
    new = next(p.truth.placement.shard_of(it) for it in p.entries(key) if it["side"] == "debit")
    heights["9"] = heights.pop(new)


@breaks(3)
def a_header_forgets_a_move(p: Patient) -> None:
    after_a_move(p).calls[0]["seen"] %= STAY
