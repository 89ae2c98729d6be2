#!/usr/bin/env bash
# While its shard is overloaded, a GET with the read token turns a transfer that would lapse, be repeated and commit into Aborted(expired).
# The settings `proposal_weight` and `block_interval_ms` make the shard small. CONTROL=1 keeps the overload, and leaves out the GET.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
import threading
from concurrent.futures import ThreadPoolExecutor
OVERLOAD_S, PAYROLL = 14, [{"account": f"3:{n}", "amount": 1} for n in range(900)]

def main():
    end(network("--opening-balance", "100000000"))
    for path in glob.glob("net/replicas/1-*/replica.toml"):
        text = open(path).read()
        open(path, "w").write(re.sub(r"proposal_weight = \d+", "proposal_weight = 4", text))
    text = open("net/network.toml").read()
    open("net/network.toml", "w").write(re.sub(r"block_interval_ms = \d+", "block_interval_ms = 60", text))
    replicas(0), replicas(1)
    gateway, other, load = Gateway(1), Gateway(1), collections.Counter()
    client, reader = gateway.client(timeout=50), {"Authorization": "Bearer " + open(f"{gateway.own}/read.token").read().strip()}

    async def payroll(session, body=json.dumps(legs("1:999", "", len(PAYROLL), credits=PAYROLL)).encode()):
        async with session.post("/v1/transfers", data=body, headers={"Idempotency-Key": new_key()}) as answer:
            return "lapsed" if b"/v1/lapses/" in await answer.read() else answer.status

    async def overload():
        async with other.session() as session:
            calls, began = [], time.time()
            while time.time() < began + OVERLOAD_S:
                calls.append(asyncio.create_task(payroll(session)))
                await asyncio.sleep(began + len(calls) / setting("RATE", 300) - time.time())
            load.update("no answer" if isinstance(it, Exception) else it for it in await asyncio.gather(*calls, return_exceptions=True))
    (thread := threading.Thread(target=asyncio.run, args=[overload()], daemon=True)).start()
    time.sleep(4)

    def pay(n):
        key = new_key()
        if not CONTROL:
            threading.Timer(1.5, gateway.get, [f"/v1/transfers/{key}"], {"headers": reader}).start()
        return client.transfer({f"1:{n}": 300}, {f"3:{m}": 1 for m in range(300)}, idempotency_key=key)
    began, outcomes = time.time(), list(ThreadPoolExecutor(60).map(pay, range(60)))
    took = time.time() - began
    thread.join()
    told = collections.Counter(f"{type(it).__name__} {getattr(it, 'reason', '')}".strip() for it in outcomes)
    print("the other load got", dict(load), "\n" + "\n".join(re.findall(r'answers_total\{route="/v1/transfers.*', gateway.get("/metrics").text)))
    load["lapsed"] or cannot("the shard was not overloaded")
    (wrong if told["Aborted expired"] else right)(f"{dict(told)}, when no key was over {took:.0f} s old")

run(main)
PY
