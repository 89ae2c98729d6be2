#!/usr/bin/env bash
# 0.2.0 pays, and a copy with a new time and a BIC is RJCT CH17. CONTROL=1 pays at the new gateway.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR", shards=1); g = Gateway(1)
    send(g if CONTROL else old_gateway(1), pay(tx("Y"))) == ["ACSC"] or cannot("it did not pay")
    [got] = send(g, pay(tx("Y", more="<CdtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></CdtrAgt>")))
    (right if got in ("ACSC", "RJCT AM05") else wrong)(f"the copy got {got}")
run(main)
PY
