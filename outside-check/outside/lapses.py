"""Judges lapses. That each comes within 10 s is P4, and that its repeat pays once is P2."""

from functools import cache

from . import receipt
from .recorder import is_refusal, lapse_in


def check(judge):
    @cache
    def proved_by(hex):
        try:
            return receipt.verify_lapse(bytes.fromhex(hex), judge.record.manifest)
        except receipt.Invalid:
            return None, ()

    for key in judge.keys:
        lapses = [call for call in key.posts if lapse_in(call)]
        if not lapses:
            continue
        judge.figures["lapses"] += len(lapses)
        judge.figures["lapsed keys that paid later"] += key.committed
        for call in lapses:
            if (call["status"], call["answer"].get("retry")) != (429, "same_key"):
                judge.broken(83, f"{key} lapsed, and was not told to repeat the key", [call])
        if has_started_by_itself(judge, key):
            judge.broken(84, f"{key} lapsed, and was decided without being sent again", key.calls)
        for call in (call for call in key.calls if call["kind"] == "lapse"):
            if call["status"] == 200:
                submitter, ids = proved_by(call["answer"]["hex"])
                if submitter == key.cooperative and lapse_in(lapses[0]) in ids & ids_of(key, ids):
                    judge.figures["proved lapses"] += 1
                else:
                    judge.broken(82, f"the proof does not show that {key} lapsed", [call])
            elif call["status"] == 404 and not has_restarted(judge, call):
                judge.broken(82, f"{key} lapsed, and its gateway had no proof", key.calls)


def ids_of(key, otherwise):
    """The key's id, if the key is one or an outcome has shown it."""
    id = key.outcome.get("id") if "/" in key.name else key.name
    return {id} if id else otherwise


def has_started_by_itself(judge, key):
    if key.never_sent:
        return key.outcome or judge.has_entries(key)
    sent = min(call["start"] for call in key.posts if not is_refusal(call))
    return key.outcome and key.answers[0]["end"] < sent


def has_restarted(judge, call):
    """A gateway keeps its proofs only in memory."""
    states = judge.health.during(call["sent_at"], call["end"])
    return any(call["gateway"] not in state.running for *_, state in states)
