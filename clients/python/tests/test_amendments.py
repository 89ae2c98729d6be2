"""A client that has only the manifest of genesis follows the amendments by itself."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY, Dev

from tallyport import Aborted, Committed, InvalidReceipt, Network, new_key, verify_receipt


def test_a_client_pays_a_cooperative_that_joined_after_it_started(tmp_path: Path) -> None:
    def run(arguments: str) -> None:
        subprocess.run([BINARY, *arguments.split()], cwd=tmp_path, check=True)

    with Dev(tmp_path) as dev, dev.client(2) as client:
        genesis = Network.load(dev.dir / "network.toml")
        for arguments in ("amend admit-cooperative", "account open 4:1", "amend suspend 3"):
            run(arguments)
        paid = client.transfer({"2:0": 5}, {"4:1": 5}, idempotency_key=new_key())
        assert isinstance(paid, Committed)
        assert client.network.epoch == 2
        declined = client.transfer({"2:0": 5}, {"3:0": 5}, idempotency_key=new_key())
        assert isinstance(declined, Aborted)
        assert declined.reason == "cooperative_suspended"
        with pytest.raises(InvalidReceipt, match="amendment 2"):
            verify_receipt(paid.receipt.file, genesis)


def test_a_client_follows_while_every_replica_of_its_shard_is_replaced(tmp_path: Path) -> None:
    with Dev(tmp_path) as dev, dev.client(2) as client:
        before = client.transfer({"2:0": 5}, {"1:0": 5}, idempotency_key=new_key())
        for index in range(7):
            command = [str(BINARY), "amend", "replace-replica", f"0-{index}", f"1-{index}"]
            subprocess.run(command, cwd=tmp_path, check=True)
        after = client.transfer({"2:0": 5}, {"1:0": 5}, idempotency_key=new_key())
        assert isinstance(before, Committed)
        assert isinstance(after, Committed)
        assert client.network.epoch == 14
        assert not after.receipt.has_retired_signers
        assert verify_receipt(before.receipt.file, client.network).has_retired_signers
