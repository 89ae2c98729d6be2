"""A council that amends the network under load, as docs/amendments.md says, and its judge."""

import json
import math
import shutil
import time
from collections import Counter
from contextlib import ExitStack

from . import receipt
from .callers import owner

PATIENCE = 60  # seconds for which a command is run again, while its outcome is unknown
TAKING_UP = 2  # seconds in which a running gateway takes up a new key
PROMISE_OF = {"nominate": 101, "seat": 101, "rekey": 102, "add-shard": 216, "move": 217}


def govern(nemesis):
    while True:
        for deed in nemesis.random.sample((admit, suspend, replace_key), 3):
            if not nemesis.wait(0.2, 1.5):
                return
            deed(nemesis, nemesis.random.randrange(nemesis.plan["cooperatives"]))


def persist(cluster, *words, folder=None):
    deadline = time.monotonic() + PATIENCE
    while True:
        result = cluster.command(*words, folder=folder)
        if result["code"] != 3 or time.monotonic() > deadline:
            return result
        time.sleep(0.2)


def amend(cluster, change, *words):
    """Returns what the command printed, or None if it failed. Its timeout is all of the patience,
    so it is run again only if it gave up at once, and signed nothing."""
    began = time.monotonic()
    result = persist(cluster, "amend", change, *words, "--timeout", PATIENCE)
    cluster.note("amended", change=change, of=list(words), began=began, **result)
    return None if result["code"] else json.loads(result["output"].splitlines()[0])


def suspend(nemesis, cooperative):
    amend(nemesis.cluster, "suspend", cooperative)
    nemesis.wait(1, 4)
    amend(nemesis.cluster, "reinstate", cooperative)


def rekey(nemesis):
    """That needs no council, so it goes on beside other amendments."""
    while nemesis.wait(1, 4):
        replace_key(nemesis, nemesis.random.randrange(nemesis.plan["cooperatives"]), "rekey")


def suspend_in_turn(nemesis):
    while nemesis.wait(0.2, 1.5):
        suspend(nemesis, nemesis.random.randrange(nemesis.plan["cooperatives"]))


def replace_key(nemesis, cooperative, change="replace-key"):
    """Its gateways run throughout. Then a machine that has heard nothing pays with the old key."""
    cluster, file = nemesis.cluster, f"cooperatives/{cooperative}.key"
    stale = cluster.new_machine(cooperative)
    gateways = cluster.gateways_of(cooperative)
    with ExitStack() as claims:
        for node in gateways:
            claims.enter_context(node.claim)
        for node in gateways:
            cluster.note("key", node, valid=False)
        replaced = amend(cluster, change, cooperative)
        for node in gateways:
            shutil.copy(cluster.net / file, node.folder / "new.key")
            (node.folder / "new.key").rename(node.folder / file)
        placed, reference = time.monotonic(), stale.name
        if replaced:
            legs = "--from", f"{cooperative}:10=0.05", "--to", f"{cooperative}:11=0.05"
            flags = "--reference", reference, "--timeout", TAKING_UP
            result = cluster.command("transfer", *legs, *flags, folder=stale)
            cluster.note("old key", reference=reference, **result)
        time.sleep(max(0, placed + TAKING_UP - time.monotonic()))
        for node in gateways:
            cluster.note("key", node, valid=True)


def admit(nemesis, partner):
    """The newcomer opens an account, is paid, and pays it all back, so the total is as it was."""
    cluster = nemesis.cluster
    if not (admitted := amend(cluster, "admit-cooperative")):
        return
    number = admitted["cooperative"]
    folder, own, other = cluster.new_machine(number, partner), f"{number}:7", f"{partner}:12"
    shutil.copy(cluster.record / "network.toml", folder)  # "Any copy of the manifest will do"

    def request(step, words, legs=()):
        """An outage may abort it, and it then gets a new key."""
        reference, file = f"newcomer-{number}-{step}", folder / f"{step}.receipt"
        words += ("--reference", reference) if legs else ()
        deadline, result = time.monotonic() + PATIENCE, {"code": 1}
        while result["code"] == 1 and time.monotonic() < deadline:
            key = f"{int(time.time() * 1000)}/{reference}"
            result = persist(cluster, *words, "--key", key, "--receipt", file, folder=folder)
            time.sleep(0.2)
        hex = file.read_bytes().hex() if file.exists() else ""
        cluster.note("newcomer", reference=reference, legs=legs, receipt=hex, **result)

    request("open", ("account", "open", own))
    for side, payer, payee in (("debit", other, own), ("credit", own, other)):
        words = "transfer", "--from", f"{payer}=0.05", "--to", f"{payee}=0.05"
        request(side, words, [(other, side, 5)])


def update_manifest(cluster):
    cluster.command("amend", "show")
    shutil.copy(cluster.net / "network.toml", cluster.record)


# The judge


def check(judge):
    for event in judge.events("amended"):
        judge.figures["amendments"] += 1
        judge.figures["replaced replicas"] += event["change"] == "seat" and not event["code"]
        if event["code"]:
            promise = PROMISE_OF.get(event["change"], 88)
            judge.broken(promise, f"`amend {event['change']}` failed: {event['output']}", [event])
    for event in judge.events("newcomer"):
        check_newcomer(judge, event)
    for event in judge.events("old key"):
        judge.figures["replaced keys"] += 1
        if event["code"] in (0, 1) or event["reference"] in judge.of_reference:
            judge.broken(90, "a transfer that a replaced key had signed was decided", [event])
    check_suspensions(judge)


def check_newcomer(judge, event):
    """Its `legs` are those in the callers' statements."""
    entries = judge.of_reference.get(event["reference"], ())
    applied = Counter((entry["account"], entry["side"], entry["amount"]) for entry in entries)
    try:
        outcome = receipt.verify(bytes.fromhex(event["receipt"]), judge.record.manifest).outcome
    except receipt.Invalid as step:
        outcome = f"invalid at `{step}`"
    judge.figures["newcomers' payments"] += bool(entries)
    if event["code"] or outcome != "committed" or applied != Counter(map(tuple, event["legs"])):
        text = f"exited {event['code']}, with {len(entries)} entries. Its receipt is {outcome}"
        judge.broken(88, f"{event['reference']} {text}", [event])


def suspensions(judge):
    """Each as its cooperative, the times between which it surely was in force on every shard,
    and those outside which it was on none."""
    events = judge.events("amended")
    for place, start in enumerate(events):
        if start["change"] == "suspend":
            ends = (
                it
                for it in events[place:]
                if (it["change"], it["of"]) == ("reinstate", start["of"])
            )
            end = next(ends, {"began": math.inf, "at": math.inf})
            yield start["of"][0], (start["at"], end["began"]), (start["began"], end["at"])


def check_suspensions(judge):
    spells = list(suspensions(judge))
    for key in (key for key in judge.keys if key.outcome):
        legs = key.outcome.get("debits", [key.outcome]) + key.outcome.get("credits", [])
        # A reservation was promised before, so only the payee of an acceptance can be stopped.
        legs = {"accept": legs[1:], "reject": []}.get(key.purpose, legs)
        named = {owner(leg["account"]) for leg in legs if "account" in leg}
        sent, told = key.first_call, key.answers[0]["end"]
        own = [(sure, possible) for cooperative, sure, possible in spells if cooperative in named]
        if key.committed and any(start < sent and told < end for (start, end), _ in own):
            judge.broken(89, f"{key} names a suspended cooperative, and committed", key.calls)
        if key.outcome.get("reason") == "cooperative_suspended" and not any(
            start < told and sent < end for _, (start, end) in own
        ):
            judge.broken(89, f"{key} was aborted for a suspension that was not in force", key.calls)


def had_a_new_key(judge, cooperative, calls):
    """Whether its gateways may have signed, during these calls, with a key that was replaced."""
    return any(
        event["change"] in ("replace-key", "rekey")
        and event["of"] == [cooperative]
        and calls[0]["start"] < event["at"] + TAKING_UP
        and event["began"] < max(call["end"] for call in calls)
        for event in judge.events("amended")
    )


def has_stale_signature(judge, call):
    calls = [it for it in judge.record.calls if it["ask"] == call["ask"]]
    return had_a_new_key(judge, call["body"].get("cooperative"), calls)
