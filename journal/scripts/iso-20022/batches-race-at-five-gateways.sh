#!/usr/bin/env bash
# Overlapping messages of restamped copies race at five gateways at different distances, which are killed, paused and wiped, while replicas
# are killed too. A gateway of 0.2.0 (OLD_BIN) has paid some first. Each UETR must pay once at most, as its statuses say, and a new gateway must say the same.
# STEPS=1 also moves all clocks on and back.
# Exits 1 if a fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from iso import *
import random

offset_s = 0

def step(seconds):
    global offset_s
    offset_s += seconds
    open("clock.new", "w").write(f"{offset_s:+}"), os.rename("clock.new", "clock")

def main():
    if steps := setting("STEPS", 0):
        step(0), os.environ.update(LD_PRELOAD=clock(1)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_CACHE_DURATION="1")
        os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--currency", "EUR", shards=1))
    nodes = replicas(0)
    old, gateways = old_gateway(1), [Gateway(1, round_trip_ms=it) for it in (0, 0, 0, 60, 60)]
    ends, told, waits = time.time() + setting("SECONDS_", 150), {}, []

    def settle(gateway, payments, at=None):
        def final():
            try:
                said = send(gateway, pay(*(tx(id, at or now(3, offset_s), payer, uetr=uetr, e2e=uetr.hex) for id, payer, uetr in payments)))
            except httpx.HTTPError:
                return None
            return all(it[:4] in ("ACSC", "RJCT") for it in said) and said
        began, said = time.time(), until(final, 200) or wrong("a payment stays pending")
        waits.append(time.time() - began)
        for copy, it in zip(payments, said):
            if gateway is not old or it == "ACSC":  # 0.2.0 rejects only a key, so a new time may pay.
                told.setdefault(copy, set()).add(it[:4])

    def race(number):
        with ThreadPoolExecutor(5) as threads:
            while time.time() < ends:
                news = [(f"1:{random.randrange(1000)}", uuid.uuid4()) for _ in range(random.choice([1, 1, 3, 20]))]
                suffixes = "aab" if number else "a"
                number or settle(old, [(uetr.hex + "a", payer, uetr) for payer, uetr in news], now(3, offset_s))

                def one(gateway):
                    some = random.sample(news, random.randint(1, len(news)))
                    settle(gateway, [(uetr.hex + random.choice(suffixes), payer, uetr) for payer, uetr in some])
                list(threads.map(one, random.sample(gateways, random.choice([2, 2, 3, 5]))))

    def faults():
        while not CONTROL and (time.sleep(random.uniform(2, 6)) or time.time() < ends):
            kind, gateway, n = random.randrange(6), random.choice(gateways), random.randrange(7)
            steps and step(random.choice([25, 25, 25, 25, 1200, -1200]))
            if kind < 3:
                gateway.process.kill(), gateway.process.wait()
                kind or shutil.rmtree(f"{gateway.own}/data")
                gateway.restart()
            elif kind < 5:
                gateway.process.send_signal(signal.SIGSTOP), time.sleep(3), gateway.process.send_signal(signal.SIGCONT)
            else:
                nodes[n].kill(), nodes[n].wait()
                nodes[n] = spawn([T, "replica", f"net/replicas/0-{n}"], "again.log")
        # An id that was filed before a step back waits for its date.
        steps and step(86_400)

    with ThreadPoolExecutor(17) as threads:
        failing = threads.submit(faults)
        list(threads.map(race, range(16))), failing.result()
    print("waits at 50, 90, 99 and 100%:", [round(sorted(waits)[(len(waits) - 1) * it // 100], 1) for it in (50, 90, 99, 100)])
    new, copies = Gateway(1), list(told)
    for first in range(0, len(copies), 100):
        settle(new, copies[first : first + 100])
    [len(said) == 1 or wrong(f"{copy} was {said}") for copy, said in told.items()]
    paid = collections.Counter(it.end_to_end for it in new.client().statement(before="2100-01-01", page_size=1000))
    settled = collections.Counter(uetr.hex for (_, _, uetr), said in told.items() if "ACSC" in said)
    paid == settled and max(paid.values()) == 1 or wrong(f"paid and not told: {paid - settled}, told and not paid: {settled - paid}, most: {paid.most_common(1)}")
    right(f"{len(paid)} of {len({it[2] for it in told})} UETRs paid, each once")

run(main)
PY
