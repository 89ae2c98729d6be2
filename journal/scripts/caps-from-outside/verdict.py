"""Holds the stories' notes against the statements, at rest."""

import bisect, itertools, subprocess
from collections import Counter, defaultdict

import watch
from debts import World
from stories import CAP, MARK, MOST, PASSING, call, dated, legs, notes, repeat, search, settlements, wrong

home = lambda account: int(account.split(":")[0])
signed = lambda it: it["amount"] * (1 if it["side"] == "debit" else -1)


def judge(chance, before: dict) -> None:
    """`before` is what each cooperative had paid before the switch to format 3, which its position leaves out."""
    books = {who: search(chance, who, "limit=1000") for who in range(6)}
    by_reference = defaultdict(list)
    for who, entries in books.items():
        search(chance, who, f"limit={chance.choice([97, 1000])}&order=newest") == entries[::-1] or wrong("newest first", who)
        for it in entries:
            by_reference[it["reference"]].append(it)
            if (it["side"] == "debit" or who == 0) and {"payer_name", "payee_name", "names_sealed"} & set(it):
                wrong("names where none belong", it)
        for id in chance.sample(ids := sorted({it["end_to_end"] for it in entries if it["end_to_end"]}), min(30, len(ids))):
            wanted = [it for it in entries if it["end_to_end"] == id]
            search(chance, who, f"end_to_end={id}&limit=2") == wanted or wrong("a search at rest", who, id)
            account = wanted[0]["account"]
            found = search(chance, who, f"end_to_end={id}&order=newest&limit=1", f"accounts/{account}/")
            found == [it for it in wanted[::-1] if it["account"] == account] or wrong("an account's search at rest", who, id)
    by_cursor = {(who, it["cursor"]): it for who, entries in books.items() for it in entries}
    for who, it in notes["seen entries"]:
        by_cursor.get((who, it["cursor"])) == it or wrong("an entry has changed", it, by_cursor.get((who, it["cursor"])))
    for event in [it for it in watch.hooks if it["type"] == "entry.created" and not notes["resumes"]]:
        told = {name: it for name, it in event["data"].items() if name != "name"}
        entry = by_cursor[home(told["account"]), told["cursor"]]
        # A gateway of 76339acc sends no booked date.
        entry == {"booked_ms": entry["booked_ms"]} | told or wrong("a webhook differs from the statement", told)
    for mine in chance.sample(repeatable := [it for it in notes["payments"] if "key" in it], min(100, len(repeatable))):
        repeat(chance, mine)
    for mine in notes["payments"]:
        judge_payment(mine, by_reference[mine["name"]])
    for mine in notes["payments"] + notes["reservations"]:
        judge_maximum(mine["note"], mine["first"])
    for name, amount, _ in notes["answers"]:
        [it["amount"] for it in by_reference[name]] == [amount] * 2 * bool(amount) or wrong("an acceptance", name, amount, by_reference[name])
    for name, status, _ in notes["joint"]:
        len(by_reference[name]) in {200: [3], 402: [0]}.get(status, [0, 3]) or wrong("a joint payment", name, status, by_reference[name])
    sums = {who: [0, *itertools.accumulate(map(signed, entries))] for who, entries in books.items()}
    heights = {who: [it["height"] for it in entries] for who, entries in books.items()}
    at_rest = [(who, call(chance, who, "/v1/caps")["answer"]) for who in books]
    for who, it in notes["positions"] + at_rest:
        paid = sums[who][bisect.bisect_right(heights[who], it["height"])] - before[who]
        if (it["paid"], it["settled"], it["net_debit"]) != (paid, sum(settlements[who][: it["settlements"]]), paid + it["held"] - it["settled"]):
            wrong("a position is not the statement's", who, it, paid)
        if who == 3 and (it.get("net_debit_cap") != CAP or it["net_debit"] > CAP):
            wrong("the cap is passed or gone", it)
    for who, it in at_rest:
        lasting = [it["note"] for it in notes["reservations"] if it["lasts"] and it["first"]["paid"]]
        held = sum(it["debits"][0]["amount"] for it in lasting if home(it["debits"][0]["account"]) == who != home(it["credits"][0]["account"]))
        (it["held"], it["settlements"]) == (held, len(settlements[who])) or wrong("what is held or settled at rest", who, it, held)
    words = ["grep", "-rlaF", "-e", MARK, "-e", MARK[::-1], World.network.home, "export"]
    (leaks := subprocess.run(words, capture_output=True, text=True).stdout) and wrong("a name is on a disk", leaks)
    print("outcomes", Counter(it["first"]["code"] for it in notes["payments"] + notes["reservations"]))
    print("entries", len(by_cursor), "with names", sum("payer_name" in it for it in by_cursor.values()))
    print("webhook events", len(watch.hooks), "errors of Python", Counter(it.split("(")[0] for it in notes["errors of Python"]))
    print("positions within 10.00 of the cap", sum(who == 3 and it["headroom"] < 1000 for who, it in notes["positions"]))


def judge_payment(mine: dict, entries: list) -> None:
    (debit,), (credit,), first = mine["note"]["debits"], mine["note"]["credits"], mine["first"]
    wanted = [("credit", *credit.values()), ("debit", *debit.values())] * first["paid"]
    if sorted((it["side"], it["account"], it["amount"]) for it in entries) != wanted:
        return wrong("the entries are not the outcome", mine, entries)
    for it in [it for it in entries if it["side"] == "credit"]:
        name = it.get("payer_name")
        if "names_sealed" in it or name and (name not in mine["names"] or it.get("payee_name") != name[::-1] or home(debit["account"]) == 0):
            wrong("the names", it, mine)
        if first["request"] and any(bool(told) != bool(name) for told in [first["request"].get("names_sent"), *mine.get("later", [])]):
            wrong("names_sent is not what the payee has", it, mine)
        if not name and all(mine["names"]) and {home(debit["account"]), home(credit["account"])} <= {1, 3, 4, 5}:
            wrong("names were dropped", it, mine)


def judge_maximum(note: dict, first: dict) -> None:
    (debit,), (credit,) = note["debits"], note["credits"]
    payer, is_abroad = home(debit["account"]), home(debit["account"]) != home(credit["account"])
    within = lambda spans: any(began < first["start"] and first["end"] < ended for began, ended in spans)
    if first["start"] < notes["capped"][0]:
        return
    if first["paid"] and payer == 4 and is_abroad and (debit["amount"] > MOST or within(notes["stops"])):
        wrong("the maximum was passed", note, first)
    if first["code"] == "over_max_payment" and (payer != 4 or not is_abroad or debit["amount"] <= MOST and within(notes["lifts"])):
        wrong("refused for a maximum", note, first)
    if first["code"] == "over_net_debit_cap" and (payer not in (2, 3, 5) or not is_abroad):
        wrong("refused for a cap", note, first)
    if first["code"] not in (None, "over_max_payment", "over_net_debit_cap", *PASSING):
        wrong("refused for another cause", note, first)


def try_the_edge(chance) -> None:
    """At rest, one unit more than the headroom is refused, and the headroom is paid."""
    for who in (3, 5):
        if (room := call(chance, who, "/v1/caps")["answer"]["headroom"]) > 0:
            codes = [call(chance, who, "/v1/transfers", legs(f"{who}:2005", "0:2005", it), dated())["code"] for it in (room + 1, room, 1)]
            codes == ["over_net_debit_cap", None, "over_net_debit_cap"] or wrong("the edge of the cap", who, room, codes)
            notes["edges"].append(who)
