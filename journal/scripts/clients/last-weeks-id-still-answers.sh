#!/usr/bin/env bash
# No fault. A bank uses its TxIds again after a week, as it may. CONTROL=1 gives the second week ids of its own.
# CASE=upgrade: a gateway of 0.2.0 (OLD_BIN) paid last week's, and was upgraded since. This week's like payment is ACSC, and is not paid.
# CASE=undecided: last week's came too late, or was a restamped copy. It gets this week's status, or gives this week's payment its own.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(dirname "$(realpath "$0")")
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
import lib.dev as lib

def send(gateway, text):
    def final():
        said = statuses(gateway.http.post("/v1/iso20022", content=text).text)
        return said and (said[0] != "PDNG" or "five days old" in said[-1]) and said
    print(said := until(final, 60) or cannot("no status"))
    return said

def upgrade():
    new, lib.T = lib.T, os.environ["OLD_BIN"] + "/tallyport"
    gateway, lib.T = Gateway(1), new
    a, b = message("A", "1:7", "2:9"), message("B", "1:8", "2:9")
    send(gateway, a), send(gateway, b), move_on(3 * 86_400), gateway.restart()
    send(gateway, message("other", "1:7", "2:9")), send(gateway, b), move_on(4 * 86_400)
    for id, payer in ("A", "1:7"), ("B", "1:8"):
        before = ok(gateway.get(f"/v1/accounts/{payer}"))["balance"]
        said = send(gateway, message(id + "2" * CONTROL, payer, "2:9"))
        if said[0] == "ACSC" and ok(gateway.get(f"/v1/accounts/{payer}"))["balance"] == before:
            yield f"this week's {id} is ACSC, and has not paid"

def undecided():
    gateway = Gateway(1)
    late = [message(id, "1:7", "2:9") for id in "AB"]
    send(gateway, message("C", "1:7", "2:9")), move_on(3_600), move_on(3_600)
    copy = message("C", "1:7", "2:9")
    [send(gateway, it)[0] for it in (*late, copy)] == ["RJCT", "RJCT", "ACSC"] or cannot("the first week went otherwise")
    move_on(7 * 86_400)
    for what, text, is_false in [
        ("this week's A", message("A" + "2" * CONTROL, "1:7", "2:9"), "RJCT"),
        ("last week's rejected A", late[0], "ACSC"),
        ("last week's rejected B", late[1], "ACSC"),
        ("this week's B", message("B" + "2" * CONTROL, "1:7", "2:9"), "RJCT"),
        *[("the copy of last week's paid C", copy, "RJCT")] * (not CONTROL),
    ]:
        if send(gateway, text)[0] == is_false:
            yield f"{what} is {is_false}"

def main():
    young_network(60)
    faults = list(globals()[setting("CASE", "upgrade")]())
    wrong("; ".join(faults)) if faults else right("no transaction got the other week's status")

run(main)
PY
