#!/usr/bin/env bash
# 100 payments with three namespaces on each element get a 400. CONTROL=1 declares one, once.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR", shards=1); g = Gateway(1); m = pay(*(tx() for _ in range(100)))
    got = set(send(g, m if CONTROL else re.sub(r"<(?!Document)(\w+)", r"<\1 xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08' xmlns:a='a:a' xmlns:b='a:b'", m)))
    (right if got == {"ACSC"} else wrong)(str(got))
run(main)
PY
