"""A cooperative sees its caps, and a refusal for one has a receipt that verifies."""

import subprocess
from pathlib import Path

from harness import BINARY, Dev

from tallyport import Aborted, Committed, new_key


def test_a_client_reads_its_headroom_and_is_refused_beyond_it(tmp_path: Path) -> None:
    def run(arguments: str) -> None:
        command = [str(BINARY), *arguments.split(), "--timeout", "120"]
        subprocess.run(command, cwd=tmp_path, check=True)

    with Dev(tmp_path) as dev, dev.client(2) as client:

        def pay(amount: int, key: str) -> str:
            outcome = client.transfer({"2:0": amount}, {"1:0": amount}, idempotency_key=key)
            assert isinstance(outcome, Committed | Aborted)
            return outcome.reason if isinstance(outcome, Aborted) else "committed"

        assert (client.caps().net_debit, client.caps().headroom) == (0, None)
        run("amend limits 2 --max-payment 6.00 --net-debit-cap 10.00")
        assert pay(601, new_key()) == "over_max_payment"
        assert pay(600, new_key()) == "committed"
        assert pay(401, "ORDER-1") == "over_net_debit_cap"
        run("caps settle 2 --number 1 --paid-in 5.00")
        caps = client.caps()
        assert (caps.max_payment, caps.paid, caps.settled, caps.headroom) == (600, 600, 500, 900)
        assert pay(401, "ORDER-1") == "over_net_debit_cap"
        assert pay(401, "ORDER-2") == "committed"
