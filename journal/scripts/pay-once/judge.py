#!/usr/bin/env python3
"""Holds a record of calls against the certified statements. `judge.py RECORD` does so again."""

import json, sys
from collections import Counter, defaultdict

TRANSIENT = ("expired", "shard_unavailable", "funds_held")
plain = lambda id: id.replace("-", "")
line_of = lambda entry: (entry["account"], entry["amount"], entry["reference"])


def judge(record: dict) -> list[tuple]:
    """Each broken promise, with its debt and what shows it."""
    broken, entries, calls, balances = [], defaultdict(list), defaultdict(list), {}
    for it in record["entries"]:
        entries[it["reference"].partition("/")[0]].append(it)
        balance = balances.get(it["account"], record["opening"]) + (it["amount"] if it["side"] == "credit" else -it["amount"])
        if balance != it["balance"]:
            broken.append(("a statement has a gap", it["reference"], it))
        balances[it["account"]] = it["balance"]
    for it in record["calls"]:
        calls[it["debt"]] += [it] * (not it["doomed"])
    for name, debt in record["debts"].items():
        broken += [(promise, name, shown) for promise, shown in judge_debt(debt, entries[name], calls[name])]
    return broken


def judge_debt(debt: dict, entries: list, calls: list):
    versions = [Counter(map(tuple, it)) for it in debt["versions"]]
    credits, debits = ([it for it in entries if it["side"] == side] for side in ("credit", "debit"))
    paid, ids = Counter(map(line_of, credits)), {plain(it["transfer"]) for it in debits}
    if not any(paid <= it for it in versions) or (not debt["by_line"] and len(debits) > 1):
        yield "paid twice", [(it["network"], it["transfer"], it["amount"], it["time_ms"]) for it in debits][:6]
    if sum(it["amount"] for it in credits) != sum(it["amount"] for it in debits) or (paid and not debt["by_line"] and paid not in versions):
        yield "paid in part", entries[:6]
    if sum(it.get("paid_now", 0) for it in calls) > len(debits):
        yield "two runs both paid it now", [it["paid_now"] for it in calls]
    for call in calls:
        says, version = call["says"], None if call["version"] is None else versions[call["version"]]
        # A shard's date is within seconds of the true time, since at most two of its clocks are wrong.
        by_then = Counter(line_of(it) for it in credits if it["network"] <= call["network"] and it["time_ms"] < 1000 * call["end"] + 5000)
        if says == "paid" and not (version <= by_then if version else by_then) or says == "paid" and call.get("id") and plain(call["id"]) not in ids:
            yield "called paid, and is not", call
        if says == "never" and paid:
            yield "paid despite a final no", call
        if says in ("other", "duplicate") and version and version <= paid or says == "duplicate" and not paid:
            yield "falsely called another's key", call
        if call["sent"][0] == "lookup" and call["status"] == 404:
            since_ms = json.loads(call["answer"])["known_since_ms"]
            if any(it["says"] == "paid" and it["end"] < call["start"] for it in calls) and any(it["time_ms"] > since_ms for it in debits):
                yield "a key that has paid was not found", call
        lines = call.get("lines", ())
        committed = Counter(tuple(it[0]) for it in lines if it[1] == "committed")
        if not committed <= by_then or any(it[1] == "committed" and it[2] and plain(it[2]) not in ids for it in lines):
            yield "called paid, and is not", call
        for line, _, id, reason in (it for it in lines if it[1] == "aborted"):
            beyond = sorted(it["time_ms"] for it in credits if line_of(it) == tuple(line))[committed[tuple(line)] :]
            may_pay = lambda run: run is not call and run["end"] > call["start"]
            if reason not in TRANSIENT:
                # Another file's joint transfer is another payment, though it has this line.
                may_pay = lambda run: "--retry-declined" in run["sent"] or (not debt["by_line"] and paid != version)
            if (id and plain(id) in ids) or (beyond and (debt["by_line"] and beyond[0] < 1000 * call["start"] - 5000 or not any(map(may_pay, calls)))):
                yield "a line that was called aborted is paid", call


def check_judge(record: dict) -> list[str]:
    """The judge must notice a forged second payment and a lost one of each kind of debt, and a payment after each kind's no."""
    missed = []
    for kind in {it["kind"] for it in record["debts"].values()}:
        claims = {it["says"]: it for it in record["calls"] if record["debts"][it["debt"]]["kind"] == kind and not it["doomed"]}
        forgeries = []
        if paid := claims.get("paid"):
            own = [it for it in record["entries"] if it["reference"].startswith(paid["debt"] + "/")]
            forgeries += [("paid twice", paid, own * 2), ("called paid, and is not", paid, [])]
        if refused := claims.get("never"):
            payee, amount, reference = record["debts"][refused["debt"]]["versions"][0][0]
            entry = {"account": payee, "amount": amount, "reference": reference, "network": 0, "transfer": "0", "time_ms": 0}
            forgeries += [("paid despite a final no", refused, [entry | {"side": it} for it in ("debit", "credit")])]
        for promise, call, entries in forgeries:
            if promise not in dict(judge_debt(record["debts"][call["debt"]], entries, [call])):
                missed.append(f"{kind}: {promise}")
    return missed


def report(record: dict) -> int:
    kind = lambda call: record["debts"][call["debt"]]["kind"]
    for phase in dict.fromkeys(it["phase"] for it in record["calls"]):
        counts = Counter(f"{kind(it)} {it['says']}" for it in record["calls"] if it["phase"] == phase)
        print(f"{phase}:", ", ".join(f"{count} {what}" for what, count in sorted(counts.items())))
    broken, missed = judge(record), check_judge(record)
    print("calls", dict(Counter(map(kind, record["calls"]))), "debts", len(record["debts"]), "entries", len(record["entries"]))
    print("faults", record["faults"], "\nforgeries that the judge missed", missed, "\nbroken", dict(Counter(it[0] for it in broken)))
    for shown in {(it[0], record["debts"].get(it[1], {}).get("kind")): it for it in broken}.values():
        print(*shown)
    return 1 if broken else 2 if missed else 0


if __name__ == "__main__":
    sys.exit(report(json.load(open(sys.argv[1]))))
