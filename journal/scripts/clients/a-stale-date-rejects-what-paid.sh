#!/usr/bin/env bash
# Payments and their restamped copies are ACSC. Both are sent again just after their five days, to a gateway that was cut off meanwhile.
# A first copy must stay ACSC, a later one must not be told that it never paid, and the ids must be free for new payments.
# CONTROL=1 lets the gateway learn the shard's date first.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
from concurrent.futures import ThreadPoolExecutor

def main():
    young_network(60)
    gateway, faults = Gateway(1, round_trip_ms=2), []
    link = CHILDREN[-2]
    send = lambda text: statuses(gateway.http.post("/v1/iso20022", content=text).text)
    final = lambda text: until(lambda: (said := send(text))[0] != "PDNG" and said, 60) or cannot("no final status")
    firsts = [message(id, "1:7", "2:9") for id in "AB"]
    time.sleep(1.1)
    copy = message("B", "1:7", "2:9")
    [final(it)[0] for it in (*firsts, copy)] == ["ACSC"] * 3 or cannot("the first day went otherwise")
    for seconds in [86_400] * 4 + [86_400 - 600]:
        move_on(seconds)
    final(copy)[0] == "ACSC" or cannot("the fifth day went otherwise")

    link.send_signal(signal.SIGSTOP), time.sleep(1)
    move_on(1_800)
    with ThreadPoolExecutor() as threads:
        answers = None if CONTROL else threads.map(send, (firsts[0], copy))
        time.sleep(2)
        link.send_signal(signal.SIGCONT)
        if CONTROL:
            ok(gateway.get("/v1/entries/progress"))
        first, later = answers or threads.map(send, (firsts[0], copy))
    print(first, later, sep="\n")
    first[0] == "RJCT" and faults.append(f"the very key that paid is {first[:2]}")
    later[0] == "RJCT" and "AM05" not in later and faults.append(f"a copy of what paid is {later}")
    move_on(86_400)
    for id in "AB":
        said = final(message(id, "1:5", "2:5", "3.00"))
        said[0] == "ACSC" or faults.append(f"a new payment with the free id {id} is {said[:2]}")
    wrong("; ".join(faults)) if faults else right("nothing that paid was rejected")

run(main)
PY
