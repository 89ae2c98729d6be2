"""An undated key may look like a request's name, `COOP.ID`."""

import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from uuid import UUID

import httpx
import pytest
from harness import BINARY, PATIENCE_S, Dev, eventually

from tallyport import Aborted, Client, Committed, Refused, new_key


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


def look_up(dev: Dev, *words: str) -> tuple[int, Any]:
    command = [BINARY, "lookup", *words, "--json"]
    ran = subprocess.run(command, cwd=dev.folder, capture_output=True, text=True, check=False)
    return ran.returncode, json.loads(ran.stdout)


def get(dev: Dev, path: str) -> int:
    url, token = (dev.gateway_file(1, name) for name in ["url", "spend.token"])
    headers = {"Authorization": f"Bearer {token}"}
    answer = httpx.get(f"{url}/v1/{path}", headers=headers, timeout=PATIENCE_S, trust_env=False)
    return answer.status_code


def pay(client: Client, key: str) -> object:
    return client.transfer({"1:1": 100}, {"0:1": 100}, idempotency_key=key)


def pay_by(dev: Dev, keys: list[str], around: list[str]) -> dict[str, str]:
    """Each key's id. Home will forget the ids between those `around`."""
    ids = {}
    with dev.client(1) as client:
        for late in around:
            assert isinstance(pay(client, late), Aborted)
        for key in [*keys, *(new_key() for _ in range(8))]:
            paid = pay(client, key)
            assert isinstance(paid, Committed)
            ids[key] = str(paid.id)
    return {key: ids[key] for key in keys}


def test_no_interface_denies_a_paid_key_that_looks_like_a_name(dev: Dev) -> None:
    before, id, other, unused, after = map(uuid_of, [104, 103, 102, 101, 100])
    own = [f"1.{id}", f"01.{other.upper()}", f"1.{new_key()}"]
    ids = pay_by(dev, [*own, f"0.{id}", other.replace("-", "")], [before, after])
    eventually("home has forgotten that time", lambda: look_up(dev, f"1.{unused}")[0] == 1)
    assert look_up(dev, f"1.{unused}", "--as", "1")[1]["reason"] == "too_late"
    assert [get(dev, f"receipts/{it}") for it in [f"1.{unused}", id]] == [200, 200]

    with dev.client(1) as client:
        for key in ids:
            assert [get(dev, f"{it}/{key}") for it in ["transfers", "receipts"]] == [404, 404]
            with pytest.raises(Refused):
                client.receipt(key)
    for key in own:
        for asker in [], ["--as", "1"]:
            code, answer = look_up(dev, key, *asker)
            assert (code, answer["id"]) == (0, ids[key])


def test_a_key_may_begin_with_another_cooperatives_number(dev: Dev) -> None:
    before, id, unused, after = map(uuid_of, [103, 102, 101, 100])
    pay_by(dev, [], [before, after])
    paid = json.loads(dev.run(f"transfer --from 0:1=1 --to 1:1=1 --key 1.{id} --json"))
    eventually("home has forgotten that time", lambda: look_up(dev, f"1.{unused}")[0] == 1)
    code, answer = look_up(dev, f"1.{id}")
    assert (code, answer["id"]) == (0, paid["id"])
