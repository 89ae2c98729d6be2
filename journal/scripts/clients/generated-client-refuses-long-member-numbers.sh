#!/usr/bin/env bash
# A Python client generated from /openapi.json throws at any member number of over 10 digits, even in the answer to a call that has paid.
# CONTROL=1 uses a number of 10 digits. It needs java, and GENERATOR=openapi-generator-cli.jar.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
BIG = "1:9876543210" if CONTROL else "1:98765432101"

def main():
    network()
    payer, payee, faults = Gateway(1), Gateway(2), []
    generate(payee, "python")
    sys.path.insert(0, os.path.abspath("python"))
    import openapi_client as api
    client = api.ApiClient(api.Configuration(host=payee.url, access_token=payee.token))
    ok(payer.post(f"/v1/accounts/{BIG}/open")), ok(payer.post("/v1/transfers", legs("1:7", BIG, 1000)))
    ok(payer.post("/v1/reservations", legs(BIG, "2:9", 500, expires_in_s=600)))
    balance = lambda: ok(payee.get("/v1/accounts/2:9"))["balance"]
    for what, call in {
        "get_notices": lambda: api.ReservationsApi(client).get_notices(),
        "accept_reservation": lambda: api.ReservationsApi(client).accept_reservation(payee.notices()[0]["reservation"], new_key(), api.Acceptance(amount=500)),
        "create_transfer": lambda: api.TransfersApi(client).create_transfer(new_key(), api.NewTransfer.from_dict(legs("2:9", BIG, 1))),
    }.items():
        before = balance()
        try:
            call()
        except ValueError as error:
            faults.append(what)
            print(f"{what} threw, and moved {balance() - before}:", " ".join(str(error).split())[:170])
    wrong(f"{faults} throw at account {BIG}") if faults else right("all three calls worked")

run(main)
PY
