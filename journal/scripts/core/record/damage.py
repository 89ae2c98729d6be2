"""Shows that the checker can fail: `damage.py FOLDER/record`. Each damage is done to a copy in memory, and must be reported as what it is."""

import base64, os, sys
from check import check, load

R = load(sys.argv[1])
calls, books = R["calls"], R["books"]
Q = {q["n"]: q for q in calls["request"]}
name = lambda q: f"{q['coop']}.{q['key']}"


def post(status, kind="transfer", code=None, such=lambda q: True):
    return next(c for c in calls["post"] if c["status"] == status and Q[c["n"]]["kind"] == kind and code in (None, c["ans"].get("code")) and such(Q[c["n"]]))


def read(kind, such=lambda c: True):
    return next(c for c in calls[kind] if c["status"] == 200 and such(c))


def drop(q, sides):
    for book in books.values():
        book["entries"] = [e for e in book["entries"] if e["name"] != name(q) or e["side"] not in sides]


def turn(call, status):
    for c in calls["post"]:
        if c["n"] == call["n"] and c["status"] in (200, 402):
            c["status"] = status
            c["ans"].get("request", {}).setdefault("heights", {})


def lose_a_commit():
    drop(Q[post(200)["n"]], ("debit", "credit"))


def lose_a_credit():
    drop(Q[post(200)["n"]], ("credit",))


def pay_twice():
    """Repeats every leg of a transfer, with balances to match, so that no sum gives it away."""
    paid = name(Q[post(200)["n"]])
    for book in books.values():
        for e in [e for e in book["entries"] if e["name"] == paid]:
            account, last = next(a for a in book["accounts"] if a["account"] == e["account"]), book["entries"][-1]
            account["balance"] += e["amount"] if e["side"] == "credit" else -e["amount"]
            book["entries"].append({**e, "cursor": last["cursor"] + 1, "height": last["height"], "balance": account["balance"]})


def make_money():
    books[2]["accounts"][50]["balance"] += 1


def call_a_commit_aborted():
    turn(post(200), 402)


def give_two_outcomes():
    calls["post"].append({**post(200), "status": 402, "ans": {"code": "expired"}})


def return_too_much():
    turn(post(402, "return", "not_returnable", lambda q: sum(q["debits"].values()) > q["whole"]), 200)


def accept_too_much():
    q = Q[post(200, "accept")["n"]]
    next(v for v in Q.values() if name(v) == q["of"])["amount"] = sum(q["debits"].values()) - 1


def read_stale():
    c = read("balance")
    c["ans"]["height"] = c["asked"] - 1


def read_false():
    read("balance")["ans"]["balance"] += 1


def skip_in_a_feed():
    del calls["feed"][100]


def cut_a_feed():
    calls["feed"].pop()


def skip_in_a_page():
    read("statement", lambda c: c["ans"]["data"])["ans"]["data"].pop(0)


def lose_a_notice():
    books[2]["notices"].pop(0)


def keep_a_hold():
    books[1]["accounts"][50]["held"] += 1


def spoil_a_receipt():
    a = read("receipt")["ans"]
    b = bytearray(base64.b64decode(a["file"]))
    b[-9] ^= 1
    a["file"] = base64.b64encode(b)


def answer_late():
    n = post(200, such=lambda q: not {"joint", "abandoned", "offset"} & set(q))["n"]
    for c in calls["post"]:
        if c["n"] == n:
            c["t0"], c["t1"] = books[0]["t"], books[0]["t"] + 11


def pay_a_line_twice():
    book, e = next((b, e) for b in books.values() for e in b["entries"] if e["reference"].startswith("p"))
    book["entries"].append({**e, "cursor": len(book["entries"]) + 1})


def deny_a_paid_line():
    next(c for c in calls["payroll_run"] if c["code"] == 0 and "lines" in c["ans"])["ans"]["lines"][0]["outcome"] = "aborted"


def reject_a_paid_transaction():
    next(c for c in calls["iso_call"] if c["ans"].get("TxSts") == "ACSC")["ans"].update(TxSts="RJCT", Cd="AB01")


def skip_in_a_webhook():
    next(c for c in calls["webhook"] if len(c["events"]) > 2)["events"].pop(1)


def change_an_event():
    calls["webhook"][0]["events"][0]["data"]["amount"] += 1


def hide_a_stall():
    """The console calls shard 0 healthy at a time when it had neither replicas nor blocks."""
    picture = read("picture")
    picture["t0"] = R["plan"]["began"] - 3600
    picture["ans"]["picture"]["shards"][0]["condition"] = "healthy"


CASES = {
    hide_a_stall: "shows a stalled shard",
    pay_a_line_twice: "nobody twice",
    deny_a_paid_line: "aborted line",
    reject_a_paid_transaction: "RJCT means",
    skip_in_a_webhook: "skips nothing",
    change_an_event: "event is in the books",
    lose_a_commit: "never lost",
    lose_a_credit: "applies once",
    pay_twice: "applies once",
    make_money: "conserved",
    call_a_commit_aborted: "applies nowhere",
    give_two_outcomes: "one outcome",
    return_too_much: "never exceed",
    accept_too_much: "within its reservation",
    read_stale: "a read reflects",
    read_false: "balance at its height",
    skip_in_a_feed: "no gap",
    cut_a_feed: "feed is complete",
    skip_in_a_page: "a page has every",
    lose_a_notice: "both sides",
    keep_a_hold: "only open reservations",
    spoil_a_receipt: "receipt verifies",
    answer_late: "within 10 s",
}
found = lambda broken, words: sum(len(cases) for what, cases in broken.items() if words in what)
before, caught = check(R)[0], 0
for damage, words in CASES.items():
    if not (child := os.fork()):
        damage()
        os._exit(0 if found(check(R)[0], words) > found(before, words) else 1)
    is_caught = os.waitpid(child, 0)[1] == 0
    caught += is_caught
    print("caught" if is_caught else "MISSED", damage.__name__, flush=True)
print(f"The checker caught {caught} of {len(CASES)} damaged copies.")
sys.exit(caught != len(CASES))
