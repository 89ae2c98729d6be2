#!/usr/bin/env bash
# No fault. 200 callers at once look up their own committed transfers by alias, at a gateway 40 ms from the replicas. Most are told 404 foreign_request.
# CONTROL=1 asks for them one at a time.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *

def main():
    network()
    near, far = Gateway(1), Gateway(1, round_trip_ms=40)
    near.post("/v1/transfers/batch", {"transfers": [legs("1:7", "2:9", 1, idempotency_key=new_key()) for _ in range(200)]})
    aliases = [it["transfer"] for it in ok(Gateway(2).get("/v1/statement?limit=1000"))["data"]]

    async def ask_all():
        async with far.session() as session:
            async def ask(alias):
                async with session.get(f"/v1/transfers/{alias}") as answer:
                    body = await answer.json(content_type=None)
                    return f"{answer.status} {body.get('title') or body['status']}"
            return [await ask(it) for it in aliases] if CONTROL else await asyncio.gather(*map(ask, aliases))
    told = collections.Counter(asyncio.run(ask_all()))
    (wrong if any(it.startswith("404") for it in told) else right)(f"of {len(aliases)} own transfers: {dict(told)}")

run(main)
PY
