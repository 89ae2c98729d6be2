#!/usr/bin/env bash
# After 40 like JSON debits, a sound payment whose time has nanoseconds is PDNG for good. CONTROL=1 pays another amount.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR"); g = Gateway(1)
    list(ThreadPoolExecutor(8).map(lambda _: ok(g.post("/v1/transfers", legs("1:7", "2:9", 2 if CONTROL else 1))), range(setting("DEBITS", 40))))
    timed("microseconds", g, pay(tx()))
    many = timed("100 with microseconds", g, pay(*(tx() for _ in range(100))))
    message = pay(tx(at=now(9)))
    got = [timed("nanoseconds", g, message)[0] for _ in range(4)]
    right("it paid at once") if set(got + many) == {"ACSC"} else wrong(f"a sound payment got {got}")
run(main)
PY
