"""An undated key may look like a request's name, `COOP.ID`."""

import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from uuid import UUID

import pytest
from harness import BINARY, Dev, eventually

from tallyport import Aborted, Committed, new_key


@pytest.fixture
def dev(tmp_path: Path) -> Iterator[Dev]:
    """A network that forgets ids soon. Only the lab can set rules."""
    lab = Path(BINARY).with_name("tallyport-lab")
    flags = "run --out lab --idle --seconds 1 --keep --shards 1 --cooperatives 2"
    rules = "--set remembered_ids=4 --set id_limit=128 --set outage_grace_ms=0"
    subprocess.run([lab, *flags.split(), *rules.split()], cwd=tmp_path, check=True)
    (tmp_path / "lab/network").rename(tmp_path / "tallyport-dev")
    with Dev(tmp_path, "--gateways 1") as dev:
        yield dev


def uuid_of(seconds_ago: int) -> str:
    time_ms = int((time.time() - seconds_ago) * 1_000)
    return str(UUID(int=time_ms << 80 | UUID(new_key()).int % (1 << 80)))


@pytest.mark.xfail(reason="known issue W190")
def test_lookup_never_denies_a_paid_key_that_looks_like_a_name(dev: Dev) -> None:
    before, id, unused, after = map(uuid_of, [103, 102, 101, 100])
    with dev.client(1) as client:

        def pay(key: str) -> object:
            return client.transfer({"1:1": 100}, {"0:1": 100}, idempotency_key=key)

        for late in before, after:
            assert isinstance(pay(late), Aborted)
        for key in [f"1.{id}", *(new_key() for _ in range(8))]:
            assert isinstance(pay(key), Committed)

    def look_up(key: str) -> subprocess.CompletedProcess[str]:
        command = [BINARY, "lookup", key, "--as", "1", "--timeout", "5"]
        return subprocess.run(command, cwd=dev.folder, capture_output=True, text=True, check=False)

    eventually("home has forgotten that time", lambda: look_up(f"1.{unused}").returncode == 1)
    # Exit code 3 would leave the outcome open.
    answer = look_up(f"1.{id}")
    assert answer.returncode in (0, 3), answer.stdout
