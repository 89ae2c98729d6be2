#!/usr/bin/env bash
# A return was committed 18 days ago, within a retention of 40. Once its credit is pruned, a repeat of its key gets a final 404.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *

def main():
    young_network(40)
    payer, payee = Gateway(1), Gateway(2)
    made = ok(payer.post("/v1/reservations", legs("1:7", "2:9", 8000, expires_in_s=30 * 86400), key("deposit")))
    paid = ok(payer.post("/v1/transfers", legs("1:8", "2:8", 500), key("payment")))
    for _ in range(84):
        move_on(8 * 3600)
    payee.restart()
    body, returning, accepting = {"transfer": f"1.{paid['id']}", "account": "2:8", "reason": "AC04"}, key("return"), key("accept")
    ok(payee.post("/v1/returns", body, returning))
    ok(payee.post(f"/v1/reservations/1.{made['id']}/accept", {}, accepting))
    import aging
    aging.retention_days = 15
    age(prune=not CONTROL) or cannot("nothing is old enough")
    new = Gateway(2)
    again = new.post("/v1/returns", body, returning)
    print(again.text)
    print("its first gateway:", brief(payee.post("/v1/returns", body, returning)))
    print("another amount:", brief(other := new.post("/v1/returns", body | {"amount": 1}, returning)))
    print("a new key:", brief(fresh := new.post("/v1/returns", body, key("late"))), "and at the first gateway", brief(payee.post("/v1/returns", body, key("later"))))
    print("the acceptance:", new.post(f"/v1/reservations/1.{made['id']}/accept", {}, accepting).text)
    print("the command:", cli("return", "2:8", body["transfer"], "--reason", "AC04", "--key", returning))
    (wrong if again.status_code not in (200, 503) else right)(f"the repeat gets {brief(again)}")

run(main)
PY
