#!/usr/bin/env bash
# A gateway of 0.2.0 posts credits after a resume with bare cursors. An upgraded one then calls those cursors undone, and posts them again under the same ids, so a receiver loses them. WAY=replay: one gateway, upgraded after the resume, and a replay.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1: both gateways are new.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from mine import *
replay = os.environ.get("WAY") == "replay"
manual = Path(os.environ["DOCS"], "webhooks.md").read_text()
network()
payer, receiver, a, b, earlier = Gateway(1), Receiver(), party("a"), party("b"), NEW if CONTROL else OLD
aim(a, receiver, earlier)
first = start(a, earlier)
payer.pay("1:7", "3:9", 100)
lose_and_resume(lambda: (payer.pay("1:7", "3:9", 500), time.sleep(1)))
payer.pay("1:7", "3:9", 7), payer.pay("1:7", "3:9", 8)
soon(lambda: 8 in books(receiver)) or cannot("nothing was delivered")
time.sleep(2)
stop(first)
start(a)  # The upgrade.
if replay:
    aim(a, receiver, NEW, "--after-entry", 1)
else:  # A second gateway, or one that has lost data/.
    (b / "gateways/3").mkdir(parents=True)
    for name in ("webhook.toml", "webhook.secret"):
        shutil.copy(a / "gateways/3" / name, b / "gateways/3")
    start(b)
payer.pay("1:7", "3:9", 9)
time.sleep(6)
print(story(receiver))
booked = books(receiver, forgets="forget its `id`" in manual)
(right if sorted(booked) == [7, 8, 9, 100] else wrong)(f"a receiver that follows the manual has {booked}, and the ledger [100, 7, 8, 9]")
PY
