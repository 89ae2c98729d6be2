"""Judges who paid, proofs of credit, and returns. A return is also judged as any transfer is."""

from collections import defaultdict

from . import receipt
from .names import name_in, name_of, parts_of
from .recorder import cooperative_of


def check(judge):
    returns = defaultdict(list)
    for key in judge.keys:
        for reference, body in key.bodies.items():
            for entry in judge.entries_of(key, reference):
                check_entry(judge, key, body, entry)
        if key.purpose == "return" and not key.is_trespass:
            returns[key.body["of"], key.body["debits"][0]["account"]].append(key)
    paid = {name_of(key): key.outcome for key in judge.keys if key.committed}
    for (name, account), keys in returns.items():
        legs = paid.get(name, {}).get("credits", ())
        check_returns(judge, sum(leg["amount"] for leg in legs if leg["account"] == account), keys)
    for call in judge.record.calls:
        if call["kind"] == "proof of credit":
            check_proof(judge, call)


def only_account(legs):
    return legs[0]["account"] if len(legs) == 1 else None


def check_entry(judge, key, body, entry):
    due = {
        "payer": only_account(body["debits"]) if entry["side"] == "credit" else None,
        "payee": only_account(body["credits"]) if entry["side"] == "debit" else None,
        "end_to_end": body.get("end_to_end", ""),
    }
    may_be_of_format_1 = key.first_call < judge.upgraded_at
    for field, value in due.items():
        if entry[field] != value and not (may_be_of_format_1 and entry[field] is None):
            judge.broken(94, f"the {field} of {key} is {value}, but not in {entry}", key.calls)
    link = None, None
    if key.purpose == "return":
        link = name_in(entry, *parts_of(body["of"])), "NARR"
    if (entry["return_of"], entry["return_reason"]) != link:
        judge.broken(96, f"{key} returns {link}, but not in {entry}", key.calls)


def check_returns(judge, credit, keys):
    calls = [call for key in keys for call in key.calls]
    judge.figures["returns"] += sum(key.committed for key in keys)
    if (returned := sum(key.amount for key in keys if key.committed)) > credit:
        judge.broken(95, f"{returned} was returned of {credit}, by {keys[0]} and others", calls)
    for key in keys:
        if any(call["status"] == 404 for call in key.posts):
            judge.broken(96, f"{key} was told that a committed credit does not exist", key.calls)
        if key.outcome.get("reason") == "not_returnable":
            counted = sum(it.amount for it in keys if it is key or may_count_against(it, key))
            if counted <= credit:
                judge.broken(96, f"{key} was not_returnable, with enough of {credit} left", calls)


def may_count_against(other, key):
    """Whether the other return may have been committed or undecided when this one was decided."""
    had_aborted = other.outcome and not other.committed and other.answers[0]["end"] < key.first_call
    return other.first_call < key.answers[0]["end"] and not had_aborted


def check_proof(judge, call):
    entry = call["entry"]
    key = judge.key_of.get(entry["reference"])
    is_of_format_2 = not judge.upgraded_at or (key and key.first_call > judge.upgraded_at)
    if call["status"] == 404 and is_of_format_2:
        judge.broken(94, f"there is no proof of {entry}", [call])
    if call["status"] != 200:
        return
    judge.figures["proofs of credit"] += 1
    try:
        line = receipt.verify_credit(bytes.fromhex(call["answer"]["hex"]), judge.record.manifest)
    except receipt.Invalid as step:
        judge.broken(94, f"the proof of {entry} fails at the step `{step}`", [call])
        return
    line["transfer"] = name_in(line, line["submitter"], line["transfer"])
    # A gateway of an earlier release shows no booked date.
    entry = {"booked_ms": entry["time_ms"]} | entry
    if any(entry[field] != value for field, value in line.items()):
        cooperative = cooperative_of(call["gateway"])
        judge.broken(94, f"cooperative {cooperative} has {entry}, and a proof of {line}", [call])
