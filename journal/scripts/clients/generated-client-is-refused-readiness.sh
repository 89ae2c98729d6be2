#!/usr/bin/env bash
# A gateway of several wants a token for /readyz and /metrics, but its OpenAPI document says that they take none. So a generated client gets 401.
# CONTROL=1 serves one cooperative. It needs java and GENERATOR. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *

def main():
    network(shards=1)
    gateway = Gateway(1, *[] if CONTROL else ["--as", "2"], start=False)
    shutil.copy("net/cooperatives/2.key", f"{gateway.folder}/cooperatives")
    gateway.start("/healthz") or cannot("the gateway did not start")
    generate(gateway, "python")
    sys.path.insert(0, "python")
    import openapi_client as made
    api = made.OperationsApi(made.ApiClient(made.Configuration(host=gateway.url, access_token=gateway.token)))
    try:
        api.get_readiness(), api.get_metrics()
    except made.ApiException as error:
        wrong(f"the generated client, which has the token, got {error.status}")
    right("the generated client reads both")

run(main)
PY
