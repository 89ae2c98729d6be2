#!/usr/bin/env bash
# No fault. A bank 50 ms from its shard sends MESSAGES (150) of 100 payments at once, well within the gateway's limits, and sends again what is PDNG.
# CONTROL=1 sends the same messages ten at a time.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} OLD_BIN=${OLD_BIN:-} exec python3 -B - <<'PY'
from iso import *

def main():
    network("--currency", "EUR")
    gateway, count = Gateway(1, round_trip_ms=setting("ROUND_TRIP_MS", 50)), setting("MESSAGES", 150)
    first = pay(tx())
    until(lambda: send(gateway, first) == ["ACSC"], 55) or cannot("no payment")
    began, (ends, calls, reasons) = time.time(), (collections.Counter() for _ in range(3))

    async def one(session, turns, number):
        async with turns:
            parts = [tx(payer=f"1:{(100 * number + n) % 1000}", payee=f"2:{n}", at=now(3)) for n in range(100)]
            while parts and time.time() < began + 90:
                try:
                    async with session.post("/v1/iso20022", data=pay(*parts), raise_for_status=True) as answer:
                        said = re.findall(r"<TxSts>(\w+)", report := await answer.text())
                except aiohttp.ClientError:  # A gateway that is short of CPU may refuse it whole.
                    await asyncio.sleep(1)
                    continue
                reasons.update(re.findall("<AddtlInf>([^<]{,60})", report))
                calls[int(time.time() - began) // 10 * 10] += said.count("ACSC")
                ends.update(it for it in said if it != "PDNG")
                parts = [part for part, it in zip(parts, said, strict=True) if it == "PDNG"]
                await asyncio.sleep(bool(parts))
            ends["PDNG"] += len(parts)

    async def burst():
        turns = asyncio.Semaphore(10 if CONTROL else count)
        async with gateway.session() as session:
            await asyncio.gather(*(one(session, turns, number) for number in range(count)))

    asyncio.run(burst())
    print("paid in each ten seconds:", dict(calls), reasons.most_common(4))
    (right if ends["ACSC"] == 100 * count else wrong)(f"after {time.time() - began:.0f} s: {dict(+ends)}")

run(main)
PY
