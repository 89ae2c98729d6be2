#!/usr/bin/env bash
# A webhook's files are copied to a successor network. Its --after-entry still counts there, so the first entries are never posted.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1 leaves --after-entry out.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from lib.connectors import *

pay = lambda: run("transfer", "--from", "1:7=1.00", "--to", "2:9=1.00")
dev, receiver = network(), Receiver()
for _ in range(3):
    pay()
run("webhook", "set", receiver.url, "--as", 2, *([] if CONTROL else ["--after-entry", 3]))
succeed(dev)
shutil.copytree("old/gateways", NET / "gateways")
gateway = Gateway(2)
for _ in range(5):
    pay()
soon(lambda: 5 in receiver.cursors()) or cannot("nothing was posted: " + gateway.get("/v1/webhook").text)
said = f"of entries 1 to 5 the receiver got {receiver.cursors()}, and the gateway says {gateway.get('/v1/webhook').json()['entries']}"
(right if receiver.cursors() == [1, 2, 3, 4, 5] else wrong)(said)
PY
