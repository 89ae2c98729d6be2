"""Checks a record against the promises: `check.py FOLDER/record`. Exits 1 if one is broken.

The truth is each cooperative's whole statement, notices and accounts, as a new gateway gave them at the end.
Those are checked against each other and against what was asked for. Every answer of the run is checked against them.
"""

import base64, json, sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from check_office import Office
from tallyport import InvalidReceipt, Network, verify_absence, verify_receipt

INF = float("inf")
coop_of = lambda account: int(account.split(":")[0])


# A resume adds 10^13 to later cursors. No other number is so large.
numbered = json.JSONDecoder(parse_int=lambda text: int(text[-13:])).decode


def load(folder):
    folder = Path(folder)
    R = {
        "plan": json.loads((folder / "plan.json").read_text()),
        "network": Network.load(folder / "network.toml"),
        "events": [json.loads(line) for line in open(folder / "events.jsonl")],
        "calls": defaultdict(list),
        "folder": folder,
    }
    R["books"] = {c: numbered((folder / f"books-{c}.json").read_text()) for c in range(R["plan"]["coops"])}
    for file in sorted(folder.glob("calls-*.jsonl")):
        for line in map(numbered, open(file)):
            R["calls"][line[0] if isinstance(line, list) else line["is_"]].append(line)
    return R


def common(a, b):
    return [(max(x, p), min(y, q)) for x, y in a for p, q in b if max(x, p) <= min(y, q)]


def check(R):
    P, calls, books = R["plan"], R["calls"], R["books"]
    broken, remarks, count = defaultdict(list), defaultdict(list), Counter()

    def must(holds, promise, *evidence):
        if not holds:
            broken[promise].append(evidence)
        return holds

    shard = lambda coop: coop % P["shards"]
    since = lambda t: round(t - P["began"], 1)

    # When each shard had five correct, connected replicas, and when each gateway was running and connected.
    well, state, opened = defaultdict(list), defaultdict(dict), {}
    for e in R["events"]:
        if e["what"] == "end":
            break
        if e["what"] == "fault":
            count["fault: " + e["kind"]] += 1
        if e["what"] == "amend":
            count[f"amend {e['words'][0]}: exit {e['code']}"] += 1
        if e["what"] == "died" and not e["liar"]:
            must(False, "PS9 a correct program ended by itself", since(e["t"]), e)
        if e["what"] == "amend" and (e["code"] or e.get("took", 0) > 12):
            remarks["an amendment failed or was slow"].append((since(e["t"]), e))
        if e["what"] == "remark":
            remarks[e["why"]].append((since(e["t"]), e))
        if e["what"] == "read_failed":
            remarks["a last read failed"].append(e)
        if e["what"] == "audit":
            count[f"audit: exit {e['code']}"] += 1
            must(e["code"] == 0 or e["code"] in (3, 124) and not e["final"], "PC12 the audit balances", since(e["t"]), e)
        if e["what"] != "node":
            continue
        who, need = (e["node"], 1) if e["shard"] is None else (e["shard"], 5)
        state[who][e["node"]] = not e["bad"]
        if sum(state[who].values()) >= need:
            opened.setdefault(who, e["t"])
        elif who in opened:
            well[who].append((opened.pop(who), e["t"]))
    for who, t in opened.items():
        well[who].append((t, INF))
    for node, bad in R["events"][[e["what"] for e in R["events"]].index("end")]["unwell"].items():
        must("retired" in bad or "liar" in bad, "PB9 a replica comes back", node, bad)

    def calm(t0, t1, *who):
        spans = [(t0, t1)]
        for w in who:
            spans = common(spans, well[w])
        return max((b - a for a, b in spans), default=-1)

    lost_disk = lambda gateway, t: any(e["what"] in ("wiped", "rolled_back") and e["node"] == gateway and e["t"] > t for e in R["events"])
    is_calm = lambda t0, t1, *who: calm(t0, t1, *who) >= t1 - t0 - 1e-6

    # The books: no gaps, running balances, and all the money.
    applied, history, applied_at = defaultdict(list), defaultdict(list), defaultdict(lambda: defaultdict(set))
    opening = lambda account: P["opening"] if int(account.split(":")[1]) < P["accounts"] else 0
    for coop, book in books.items():
        height = 0
        for i, e in enumerate(book["entries"]):
            must(e["cursor"] == i + 1 and e["height"] >= height and coop_of(e["account"]) == coop, "PF1 entries are in order, without gaps", e)
            height = e["height"]
            before = history[e["account"]][-1]["balance"] if history[e["account"]] else opening(e["account"])
            must(0 <= e["balance"] == before + (e["amount"] if e["side"] == "credit" else -e["amount"]), "PB2 a balance follows its entries", before, e)
            history[e["account"]].append(e)
            applied[e["name"]].append((e["account"], e["side"], e["amount"]))
            applied_at[e["name"]][str(shard(coop))].add(e["height"])
        count["entries"] += len(book["entries"])
        count["notices"] += len(book["notices"])

    def balance(account, field, upto):
        i = bisect_right(history[account], upto, key=lambda e: e[field])
        return history[account][i - 1]["balance"] if i else opening(account)

    accounts = [a for book in books.values() for a in book["accounts"]]
    for a in accounts:
        must(a["balance"] == balance(a["account"], "height", INF), "PB2 a balance follows its entries", a)
        must(a["status"] != "closed" or a["balance"] == 0, "PC4 a closed account has no money", a)
    office = Office(R, must, calm, remarks, count)
    office.check_all(R["folder"])
    total = sum(a["balance"] for a in accounts) - office.issued()
    must(total == P["coops"] * P["accounts"] * P["opening"], "PB2 money is conserved", total)

    # One key, one outcome.
    Q, posts, by_name = {q["n"]: q for q in calls["request"]}, defaultdict(list), defaultdict(list)
    view = lambda call: call["ans"].get("request", call["ans"])
    for call in calls["post"]:
        posts[call["n"]].append(call)
        count[f"answer {call['status']} {call['ans'].get('code') or view(call).get('status', '')}"] += 1
        count["answers over HTTP/2"] += call.get("version") == "HTTP/2"
    signed = {line["n"] for line in calls["signed"]}
    for q in Q.values():
        q["name"] = f"{q['coop']}.{q['key']}"
        by_name[q["name"]].append(q)
        q["shards"] = {shard(coop_of(a)) for a in [*q["debits"], *q["credits"], *filter(None, map(q.get, ("payer", "payee")))]} | {shard(q["coop"])}
        finals = [c for c in posts[q["n"]] if c["status"] in (200, 402, 409)]
        ends = {(c["status"], c["ans"].get("code")) for c in finals}
        must(len(ends) <= 1, "PG1 a key has one outcome", q, [(c["gw"], since(c["t1"]), c["status"], c["ans"].get("code")) for c in finals])
        q["end"], q["code"], q["first"] = (finals[0]["status"], finals[0]["ans"].get("code"), finals[0]) if finals else (None, None, None)
        must(
            finals or q.get("joint"),
            "PB4 every request ends",
            q,
            [(c["gw"], since(c["t0"]), since(c["t1"]), c["status"], c["ans"]) for c in posts[q["n"]][-2:]],
        )
        count["requests"] += 1
        count["repeats of a decided key"] += max(0, len(finals) - 1)
        count[f"{q['kind']} {'committed' if q['end'] == 200 else 'not committed'}"] += 1
        if q["end"] == 200 and q["debits"]:
            count[f"commits on {len(q['shards'])} shards"] += 1
        for c in finals:
            if c["status"] == 200 and q["debits"]:
                must(
                    (view(c)["debits"], view(c)["credits"], view(c)["id"]) == (q["debits"], q["credits"], q["key"]),
                    "PG1 an answer belongs to its question",
                    q,
                    c,
                )
                must({s: {h} for s, h in view(c)["heights"].items()} == applied_at.get(q["name"]), "PB1 a commit is in the blocks that it names", q, c)
        must(q["end"] in (200, None) or not any(view(c).get("in_flight_to") for c in posts[q["n"]]), "PC5 what is in flight applies", q)
        must(q["end"] != 200 or q.get("offset", 0) > -60.5 or "clocks" in P["faults"], "PG4 a late key never pays", q)
        must(q["end"] != 200 or not q.get("joint") or q["n"] in signed, "PG9 a joint transfer needs its co-payer", q)

    old = {e["name"] for e in R["events"] if e["what"] == "past"}
    # All or none, and nothing else.
    for name, qs in by_name.items():
        paid = [q for q in qs if q["end"] == 200]
        must(len(paid) <= 1, "PG2 a key pays one body", qs)
        must(not all(q["end"] == 409 for q in qs), "PG2 a 409 needs another body", qs)
        if not paid and any(q["end"] is None for q in qs):
            paid = [q for q in qs if q["end"] is None and name in applied]
        wanted = sorted(
            [(a, "debit", n) for q in paid[:1] for a, n in q["debits"].items()] + [(a, "credit", n) for q in paid[:1] for a, n in q["credits"].items()]
        )
        got = sorted(applied.get(name, []))
        must(
            got == wanted,
            "PG3 an abort applies nowhere" if not wanted else "PB1 a commit is never lost" if not got else "PB2 a commit applies once, on all its shards",
            qs,
            got,
        )
    for name in applied:
        must(name in by_name or name in old or name in office.names, "PS1 every entry was asked for", name, applied[name])
        must(name not in old or len(set(applied[name])) == len(applied[name]), "PB2 a commit applies once, on all its shards", name, applied[name])

    # Returns and reservations.
    answers, told = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for q in Q.values():
        if "of" in q:
            answers[q["of"]].append(q)
    for name, qs in answers.items():
        if qs[0]["kind"] != "return":
            continue
        for account in {a for q in qs for a in q["debits"]}:
            its = [q for q in qs if account in q["debits"]]
            must(
                sum(q["debits"][account] for q in its if q["end"] == 200 or q["name"] in applied) <= its[0]["whole"], "PR1 returns never exceed the credit", its
            )
            for q in its:
                if q["code"] == "not_returnable":  # Only commits, and returns that were under way, may count against it.
                    sent = min(c["t0"] for c in posts[q["n"]])
                    rivals = [o for o in its if o is q or o["end"] in (200, None) or o["code"] != "not_returnable" and o["first"]["t1"] > sent]
                    must(sum(o["debits"][account] for o in rivals) > q["whole"], "PR2 a credit can be returned", q, its)
    for coop, book in books.items():
        for i, n in enumerate(book["notices"]):
            must(n["cursor"] == i + 1 and coop_of(n[n["role"]]) == coop, "PR5 notices are numbered", n)
            told[n["name"]][n["role"]].append(n)
    holds = defaultdict(list)
    for name in told:
        must(name in old or name in by_name and by_name[name][0]["end"] in (200, None), "PR5 a notice is of a committed reservation", name)
    for q in Q.values():
        if q["kind"] != "reserve" or q["end"] != 200:
            continue
        won = [a for a in answers[q["name"]] if a["end"] == 200]
        must(len(won) <= 1, "PR3 a reservation ends once", q, won)
        must(all(sum(a["debits"].values()) <= q["amount"] for a in won), "PR3 an acceptance is within its reservation", q, won)
        payer, life = told[q["name"]]["payer"], q["body"]["expires_in_s"]
        end = ["accepted" if won[0]["kind"] == "accept" else "rejected"] if won else ["expired"] * (life < 3600)
        is_young = not won and payer and payer[0]["time_ms"] / 1000 + life > books[0]["t"] - 10
        for role in ("payer", "payee"):
            kinds = [n["kind"] for n in told[q["name"]][role]]
            must(kinds == ["reserved"] + end or is_young and kinds == ["reserved"], "PR5 both sides are told of a reservation and its end", q, role, kinds, end)
        if not payer:
            continue
        holds[q["payer"]].append((payer[0]["height"], payer[1]["height"] if payer[1:] else INF, payer[0]["time_ms"] / 1000 + life - 2, q["amount"]))
        if payer[1:] and payer[1]["kind"] == "expired":
            must(payer[1]["time_ms"] >= payer[0]["time_ms"] + 1000 * life - 2000, "PR3 a reservation lasts its time", payer)
        for a in answers[q["name"]]:
            if a["code"] == "no_such_reservation" and not won:
                must(a["first"]["t1"] > min(c["t0"] for c in posts[q["n"]]) + life - 2, "PR3 a live reservation can be answered", q, a, payer)
    # An expiry may release the money before its notice.
    held = lambda account, height, t=0: sum(n for a, b, deadline, n in holds[account] if a <= height < b and t < deadline)
    for a in accounts:
        must(
            old and a["account"].endswith(":4") or a["held"] == held(a["account"], a["height"]),
            "PC3 in the end only open reservations are held",
            a,
            held(a["account"], a["height"]),
        )

    # Reads.
    ok = lambda kind: [c for c in calls[kind] if c["status"] == 200]
    for c in ok("balance"):
        a = c["ans"]
        must(a["height"] >= c["asked"], "PB3 a read reflects what its client saw", c)
        must(a["balance"] == balance(c["account"], "height", a["height"]), "PB3 a read is the balance at its height", c)
        must(held(c["account"], a["height"], c["t1"]) <= a["held"] <= a["balance"], "PC3 held covers the reservations, and is within the balance", c)
    for c in ok("statement"):
        a, own = c["ans"], history[c["account"]]
        i, j = (bisect_right(own, n, key=lambda e: e["cursor"]) for n in (c["after"], a["next"]))
        must(a["data"] == own[i:j], "PF2 a page has every entry up to its next", c)
        must(
            a["has_more"] or j == len(own) or own[j]["height"] > max(c["asked"], a["height"]),
            "PG7 the last page has all that its client saw",
            {**c, "ans": {**a, "data": len(a["data"])}},
            own[j : j + 1],
        )
    for c in calls["lookup"]:
        q, a = Q[c["n"]], c["ans"]
        if c["status"] == 200 and a["status"] in ("committed", "aborted"):
            must((a["status"] == "committed") == (q["end"] == 200) or q["end"] is None, "PG1 a lookup gives the outcome", q, c)
        elif c.get("known") and q["code"] != "too_late":
            must(
                c["status"] != 404 and (c["status"] != 200 or not is_calm(c["t0"] - 3, c["t1"], c["gw"], *q["shards"])),
                "PG7 a lookup reflects what its client saw",
                q,
                c,
            )
        elif c.get("abandoned") and c["status"] in (200, 404) and posts[q["n"]][0]["status"] == 202 and q["code"] != "too_late":
            first = posts[q["n"]][0]
            must(lost_disk(first["gw"], first["t0"]), "PG5 a 202 goes on by itself", q, first, c)
    for c in calls["reservation"]:
        must(c["status"] != 404, "PR5 a reservation that was seen is found", c)
        if c["status"] != 200:
            continue
        ends = [n for role in told[c["of"]].values() for n in role[1:] if coop_of(n[n["role"]]) == c["coop"]]
        if c["ans"]["status"] == "open":
            must(not ends or ends[0]["height"] > c["asked"], "PG7 a reservation's state reflects what its client saw", c, ends)
        else:
            must(
                ends and c["ans"]["status"] == ends[0]["kind"] and c["ans"]["paid"] == (ends[0]["amount"] if ends[0]["kind"] == "accepted" else 0),
                "PR3 a reservation's state is true",
                c,
                ends,
            )
    for c in ok("notices"):
        wanted = books[c["coop"]]["notices"][c["after"] : c["ans"]["next"]]
        must(c["ans"]["data"][: len(wanted)] == wanted and len(c["ans"]["data"]) == c["ans"]["next"] - c["after"], "PR5 notices are whole and never change", c)
    # A period ends when the date first passes its end, even if that steps back later.
    dates = {coop: list(accumulate((e["time_ms"] for e in book["entries"]), max)) for coop, book in books.items()}
    cursor_at = lambda coop, ms: bisect_left(dates[coop], ms)
    for c in ok("list") + ok("dated") + ok("positions"):
        a, end = c["ans"], cursor_at(c["coop"], c["before"])
        if not a["is_final"]:
            continue
        if c["is_"] == "positions":
            part = books[c["coop"]]["entries"][cursor_at(c["coop"], c["since"]) : end]
            must(
                [a["debits"], a["credits"]] == [sum(e["amount"] for e in part if e["side"] == s) for s in ("debit", "credit")],
                "PF6 final positions are true",
                c,
            )
        else:
            must(
                all(x["balance"] == balance(x["account"], "cursor", end) for x in a.get("data", [a])),
                "PF6 a final balance is true",
                {**c, "ans": {**a, "data": None}},
                end,
            )
    for c in calls["receipt"]:
        q = Q[c["n"]]
        must(c["status"] != 404, "PC11 an outcome has a receipt", q, c)
        if c["status"] != 200:
            continue
        try:
            file = base64.b64decode(c["ans"]["file"])
            if q["code"] == "too_late":
                verify_absence(file, R["network"])
                continue
            got = verify_receipt(file, R["network"])
            must(
                (got.submitter, str(got.id), got.reason is None) == (q["coop"], q["key"], q["end"] == 200)
                and (not q["debits"] or (dict(got.action.debits), dict(got.action.credits)) == (q["debits"], q["credits"]))
                and (not got.committed or set(got.heights) == q["shards"]),
                "PC11 a receipt proves its answer",
                q,
                repr(got),
            )
        except InvalidReceipt as error:
            must(False, "PC11 a receipt verifies", q, str(error))
    last = Counter()
    for _, follower, coop, t, cursor, *entry in calls["feed"]:
        must(cursor == last[follower, coop] + 1, "PF1 a feed has no gap or repeat", follower, cursor)
        last[follower, coop] = cursor
        e = books[coop]["entries"][cursor - 1] if cursor <= len(books[coop]["entries"]) else {}
        must(
            entry == [e.get(f) for f in ("account", "side", "amount", "balance", "name", "height")],
            "PB1 an entry of a feed is in the books",
            follower,
            cursor,
            entry,
            e,
        )
    for (follower, coop), cursor in last.items():
        must(cursor >= len(books[coop]["entries"]), "PF1 a feed is complete", follower, cursor, len(books[coop]["entries"]))
    for line in calls["wrong"]:
        must(False, "PG8 " + line["why"], line)
    for line in calls["crash"]:
        remarks["the load program failed"].append(line)
    READS = ("balance", "statement", "lookup", "reservation", "notices", "list", "dated", "positions", "receipt")
    for kind in READS:
        count["read: " + kind] = len(ok(kind))
    count["read: feed entries"] = len(calls["feed"])

    # The ten seconds. The clock runs only while the gateway and every shard involved are well, and the load program is on time.
    lag = lambda t0, t1: sum(b - a for a, b in common([(t0, t1)], [(l["t0"], l["t1"]) for l in calls["lag"]]))
    longest = 0
    for q in Q.values():
        tries = sorted(posts[q["n"]], key=lambda c: c["t0"])
        if q.get("joint"):
            tries = [c for c in tries if c["path"].endswith("signatures")][-1:]
        if not tries or q.get("abandoned"):
            continue
        t0 = tries[0]["t0"] + max(0, q.get("offset", 0))
        t1 = tries[-1]["t1"] if q.get("joint") or not q["first"] else q["first"]["t1"]
        tries = [c for c in tries if c["t0"] < t1]
        if t1 - t0 > min(longest, 10):
            # A second body waits for the first, as docs/gateway.md says.
            waited = calm(t0, t1, *{s for o in by_name[q["name"]] for s in o["shards"]}, *{c["gw"] for c in tries}) - lag(t0, t1)
            longest = max(longest, waited)
            must(
                waited <= 10,
                f"PB4 an outcome comes within 10 s ({q['kind']})",
                round(waited, 1),
                q["n"],
                q["kind"],
                q["coop"],
                sorted(q["shards"]),
                q.get("offset"),
                [(c["gw"], since(c["t0"]), since(c["t1"]), c["status"], c["ans"].get("code"), view(c).get("in_flight_to")) for c in tries[-5:]],
            )
        for c in tries:
            code = c["ans"].get("code")
            if (c["status"] in (429, 503) or code in ("shard_unavailable", "expired", "too_late") and "offset" not in q) and is_calm(
                t0 - 10, c["t1"], c["gw"], *q["shards"]
            ):
                remarks[f"{c['status']} {code}, though all had been well for 10 s"].append(
                    (since(c["t0"]), since(c["t1"]), q["n"], q["kind"], c["gw"], sorted(q["shards"]), c["ans"].get("detail"))
                )
    for kind in READS + ("post", "feed_refused"):
        for c in calls[kind]:
            must(
                c["status"] in (0, 200, 202, 402, 409, 429, 503)
                or c["status"] == 410
                and old
                and c.get("after", INF) < 300
                or c["status"] == 400
                and "rekeys" in P["faults"]
                and c["path"].endswith("signatures")
                or c["status"] == 404
                and (kind in ("lookup", "reservation", "receipt") or c["path"].endswith("signatures") and lost_disk(c["gw"], posts[c["n"]][0]["t0"])),
                "PG11 a sound call is not called wrong",
                since(c["t0"]),
                c,
            )
            if (
                kind in READS
                and c["status"] in (0, 429, 503)
                and is_calm(c["t0"] - 10, c["t1"] + 0.1, c["gw"], *(Q[c["n"]]["shards"] if "n" in c else [shard(c["coop"])]))
            ):
                remarks[f"{c['status']} for a read of {kind}, though all had been well for 10 s"].append(
                    (since(c["t0"]), since(c["t1"]), c["gw"], c["path"], c["ans"])
                )
    return broken, remarks, count, longest


if __name__ == "__main__":
    try:
        R = load(sys.argv[1])
        broken, remarks, count, longest = check(R)
    except Exception:
        import traceback

        traceback.print_exc()
        print("COULD NOT TRY: the record cannot be checked")
        sys.exit(2)
    print("; ".join(f"{what.strip()} {n}" for what, n in sorted(count.items())))
    for label, found in (("NOTE", remarks), ("BROKEN", broken)):
        for what, cases in found.items():
            print(f"{label} {what}: {len(cases)}")
            for case in cases[:2] + cases[2:][-1:]:
                print("     ", str(case)[:1100])
    print(
        f"{'WRONG' if broken else 'right'}: seed {R['plan']['seed']}, {count['requests']} requests, {count['entries']} entries, "
        f"{sum(n for k, n in count.items() if k.startswith('read: ') and 'feed' not in k)} reads, {sum(n for k, n in count.items() if k.startswith('fault'))} faults, "
        f"longest wait while well {longest:.1f} s, {sum(map(len, broken.values()))} violations"
    )
    sys.exit(1 if broken else 0)
