"""Judges idempotency keys that have no date. Each is also judged as any key is."""

from typing import TYPE_CHECKING

from . import receipt
from .record import Key
from .recorder import is_undated, outcome_in, request_in

if TYPE_CHECKING:
    from .judge import Judge

REMEMBERED = 7 * 86_400  # seconds
TRANSIENT = ("expired", "shard_unavailable", "funds_held")


def check(judge: "Judge") -> None:
    for key in judge.keys:
        for call in key.calls:
            is_answer = call["kind"] == "key lookup" and call["status"] in (200, 404)
            judge.figures["lookups by key"] += is_answer
            if is_answer and not outcome_in(call):
                judge.broken(202, f"{key} had an outcome, and was not found by its key", key.calls)
        if is_undated(key.name):
            judge.figures["undated keys"] += 1
            check_memory(judge, key)
            check_answers(judge, key)


def check_memory(judge: "Judge", key: Key) -> None:
    entries = (it for reference in key.bodies for it in judge.of_reference.get(reference, ()))
    if key.purpose != "reserve" and sum(it["side"] == "debit" for it in entries) > 1:
        judge.broken(200, f"{key} has paid twice", key.calls)
    due_ms = 1000 * (key.first_call + judge.plan["wall_clock"] + REMEMBERED - 60)
    if any(outcome_in(it).get("remembered_until_ms", due_ms) < due_ms for it in key.answers):
        judge.broken(200, f"{key} is remembered for under seven days", key.calls)
    texts = (len(it).to_bytes(4, "little") + it.encode() for it in ("idempotency key", key.name))
    name = receipt.digest("once", *texts)[:16]
    for call in key.calls:
        file = bytes.fromhex((call.get("answer") or {}).get("hex", ""))
        if file.startswith(receipt.MAGIC) and name not in file:
            judge.broken(200, f"the receipt of {key} lacks its once-key", [call])


def check_answers(judge: "Judge", key: Key) -> None:
    if key.outcome.get("reason") in TRANSIENT:
        judge.broken(201, f"{key} was spent by an abort as {key.outcome['reason']}", key.calls)
    for call in key.calls:
        shown = request_in(call)
        judge.figures["aborted attempts"] += shown.get("status") == "retryable"
        if "id" in shown and not outcome_in(call):
            judge.broken(201, f"{key} was shown with an id, and no outcome", key.calls)
