#!/usr/bin/env bash
# With a retention under 30 days, a prune deletes the notice of an open reservation, which can then be neither accepted nor rejected. Nor can a credit be returned.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *

def main():
    young_network()
    payer, payee = Gateway(1), Gateway(2)
    made = ok(payer.post("/v1/reservations", legs("1:7", "2:9", 8000, expires_in_s=7 * 86400), key("deposit")))
    paid = ok(payer.post("/v1/transfers", legs("1:8", "2:8", 500), key("payment")))
    age(prune=not CONTROL)
    ok(payer.get("/v1/accounts/1:7"))["held"] == 8000 or cannot("the reservation has ended")
    accepted = payee.post(f"/v1/reservations/1.{made['id']}/accept", {}, key("accept"))
    returned = payee.post("/v1/returns", {"transfer": f"1.{paid['id']}", "account": "2:8", "reason": "AC04"}, key("return"))
    print(accepted.text[:300], returned.text[:300], sep="\n")
    is_right = accepted.is_success and returned.is_success
    (right if is_right else wrong)(f"after 28 hours, accepting a reservation of 7 days gets {brief(accepted)}, and a return {brief(returned)}")

run(main)
PY
