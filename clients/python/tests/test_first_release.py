"""The client of 0.1.0 works against today's network, from its manifest to its feed."""

import os
import subprocess
import sys
from pathlib import Path

from harness import Dev, first_release, fresh

from tallyport import Client

PROGRAM = """
import sys
from datetime import UTC, datetime
import tallyport
from tallyport import Client, Committed, Network, Refused, dated_key

source, manifest, payer, payee, *gateways = sys.argv[1:]
assert tallyport.__file__.startswith(source)
one, two = (Client(*gateways[at : at + 2], Network.load(manifest), timeout=120) for at in (0, 2))
key = dated_key("sweep", datetime.now(UTC))
theirs = one.transfer({payer: 700}, {payee: 700}, idempotency_key=key)
own = two.transfer({payee: 3}, {payer: 3}, idempotency_key=key)
assert isinstance(theirs, Committed) and isinstance(own, Committed) and theirs.id == own.id

credit, debit = two.statement(payee)
assert (credit.amount, debit.amount) == (700, 3) and credit.transfer != debit.transfer == own.id
assert next(two.feed(after=credit.cursor - 1)) == credit
assert two.receipt(debit.transfer).action == own.receipt.action
try:
    two.receipt(credit.transfer)
except Refused as refusal:
    print(refusal.code)
"""


def test_its_client_pays_and_reads_a_credit(dev: Dev, client: Client, tmp_path: Path) -> None:
    source = first_release(tmp_path) / "python/src"
    gateways = [dev.gateway_file(it, name) for it in (1, 2) for name in ("url", "spend.token")]
    arguments = map(str, (source, dev.dir / "network.toml", fresh(1), fresh(2), *gateways))
    ran = subprocess.run(
        [sys.executable, "-c", PROGRAM, *arguments],
        env=os.environ | {"PYTHONPATH": str(source)},
        capture_output=True,
        text=True,
    )
    assert ran.stdout == "foreign_request\n", ran.stderr
