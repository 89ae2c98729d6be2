#!/usr/bin/env bash
# A pacs.028 about a payment that never came gets the status of a return with the same number. CONTROL=1 numbers the returns otherwise.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR"); g = Gateway(1); p = "R" if CONTROL else ""
    of = re.search("<ClrSysRef>(\\w+)", raw(g, pay(tx(payer="1:1", payee="1:2"))))[1]
    print(send(g, back(p + "1001", of, "1:2")), send(g, back(p + "1002", of, "1:2")))
    at, before = now(), balance(g, "1:7")
    got = [send(g, ask(id, at, "pacs.008.001.08"))[0] for id in ("1001", "1002")]
    print("questions:", got, "paid:", before - balance(g, "1:7"), "then 1002 arrives:", send(g, pay(tx("1002", at))))
    right("both are PDNG") if all("PDNG" in it for it in got) else wrong(f"payments that never came are {got}")
run(main)
PY
