#!/usr/bin/env bash
# Restamped copies, and other TxIds with one UETR, race at three gateways at different distances, while gateways are killed and the shard is paused.
# Each must pay once at most, as its statuses say, and a new gateway must say the same. It has shown no bug.
# Exits 1 if a fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} OLD_BIN=${OLD_BIN:-} exec python3 -B - <<'PY'
from iso import *
import random

def main():
    end(network("--currency", "EUR", shards=1))
    nodes = replicas(0)
    gateways = [Gateway(1), Gateway(1), Gateway(1, round_trip_ms=40)]
    ends, told = time.time() + setting("SECONDS_", 100), {}

    def settle(gateway, payments):
        def final():
            try:
                said = send(gateway, pay(*(tx(id, now(3), payer, uetr=uetr, e2e=uetr.hex) for id, payer, uetr in payments)))
            except httpx.HTTPError:
                return None
            return all(it[:4] in ("ACSC", "RJCT") for it in said) and said
        return until(final, 150) or wrong("a payment stays pending")

    def race(_):
        with ThreadPoolExecutor(3) as threads:
            while time.time() < ends:
                uetr, payer = uuid.uuid4(), f"1:{random.randrange(1000)}"
                copies = [(it, (uetr.hex + random.choice("aab"), payer, uetr)) for it in random.choice([gateways, gateways[:2], gateways[:2]])]
                for (_, copy), [said] in zip(copies, threads.map(lambda it: settle(it[0], [it[1]]), copies)):
                    told.setdefault(copy, set()).add(said[:4])

    def faults():
        while time.sleep(random.uniform(5, 12)) or time.time() < ends:
            if random.random() < 0.6:
                (gateway := random.choice(gateways)).process.kill()
                gateway.restart()
            else:
                for order in signal.SIGSTOP, signal.SIGCONT:
                    [it.send_signal(order) for it in nodes[:3]], time.sleep(2)

    with ThreadPoolExecutor(25) as threads:
        failing = threads.submit(faults)
        list(threads.map(race, range(24))), failing.result()
    paid = collections.Counter(it.end_to_end for it in gateways[0].client().statement(before="2100-01-01", page_size=1000))
    settled = collections.Counter(uetr.hex for (_, _, uetr), said in told.items() if "ACSC" in said)
    paid == settled and max(paid.values()) == 1 or wrong(f"paid and not told: {paid - settled}, told and not paid: {settled - paid}, most: {paid.most_common(1)}")
    new, copies = Gateway(1), list(told)
    for first in range(0, len(copies), 100):
        for copy, said in zip(copies[first:], settle(new, copies[first : first + 100])):
            told[copy] == {said[:4]} or wrong(f"{copy} was {told[copy]}, and is {said}")
    right(f"{len(paid)} of {len(told)} ids paid, each UETR once")

run(main)
PY
