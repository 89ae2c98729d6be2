#!/usr/bin/env bash
# Joint transfers get their last signature when their keys are 54 s old, and their shard has no room.
# None may be called `unsigned`. CONTROL=1: the keys are new.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from crowd import *
small_network(1, queue_weight=256, proposal_weight=32)
own, other, load = gateway(0), gateway(1), twin(0, "load", 18110)
body = wide("0:1", 2, 499); body["debits"] = [{"account": "0:1", "amount": 498}, {"account": "1:1", "amount": 1}]
keys, began = [uuid7(0 if CONTROL else 50) for _ in range(50)], time.time()
consents = [other.call("/v1/signatures", own.call("/v1/transfers", body, k)[1]["proposal"])[1] for k in keys]
sleep(max(0, began + 2.5 - time.time()))
heavy = wide("0:2", 2, 300)
for _ in range(30): beside(load.call, "/v1/transfers/batch", {"transfers": [heavy | {"idempotency_key": uuid7()} for _ in range(80)]})
sleep(max(0, began + 4 - time.time()))
signed = [k for k, it in zip(keys, consents) if word(*own.call(f"/v1/transfers/{k}/signatures?wait=0", it)) == "pending"]
if time.time() > began + 9: cannot("the signatures came too late")
ends = collections.Counter(word(*own.call("/v1/transfers", body, k)) for k in signed)
if not ends["unsigned"] + ends["expired"]: cannot(f"there was room: {ends}")
(wrong if ends["unsigned"] else right)(f"of those that all had signed in time: {dict(ends)}")
PY
