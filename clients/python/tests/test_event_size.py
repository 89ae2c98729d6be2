"""No payer can make a webhook's event larger than its receiver must take."""

import json
from pathlib import Path

from harness import Dev
from iso_calls import one_shard
from test_webhooks import Receiver

from tallyport import Committed, new_key


def test_names_that_would_make_an_event_too_large_are_withheld(tmp_path: Path) -> None:
    flags = f"--gateways 0,1 {one_shard(3)}"
    with Dev(tmp_path, flags) as dev, dev.client(1) as payer, dev.client(0) as payee:
        for cooperative in 0, 1:
            dev.run(f"amend --timeout 100 names {cooperative}")
        payer.progress()
        odd = "\x01" * 140
        with Receiver() as receiver:
            try:
                dev.run(f"webhook set {receiver.url} --as 0 --after-entry 0")
                for name in odd, "x" * 140:
                    texts = {"reference": odd, "end_to_end": odd[:35]}
                    names = {"payer_name": name, "payee_name": name}
                    paid = payer.transfer(
                        {"1:7": 1}, {"0:9": 1}, idempotency_key=new_key(), **texts, **names
                    )
                    assert isinstance(paid, Committed)
                receiver.await_calls(2)
            finally:
                receiver.shutdown()
        assert max(len(it.body) for it in receiver.calls) <= 2_000
        first, last = (json.loads(receiver.calls[it].body)["data"] for it in (0, -1))
        assert (first["names_sealed"], last["payer_name"]) == (True, "x" * 140)
        assert next(iter(payee.statement("0:9", before="2999-01-01"))).payer_name == odd
