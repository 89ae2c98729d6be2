"""A search for a key that a successor network has inherited."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx
import pytest
from harness import PATIENCE_S, Dev
from iso_calls import one_shard, preload_faketime
from test_iso20022_successor import EXPORT, successor
from test_undated_successor import post


def test_an_inherited_key_is_found_with_an_unknown_outcome(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A successor opens a minute after the last id, so the first network runs an hour ago.
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old:
        assert post(old, "CBS-1", 5).status_code == 200
        old.run(EXPORT)
    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old, "") as new:
        answer = httpx.get(
            f"{new.gateway_file(1, 'url')}/v1/transfers?key=CBS-1&wait=60",
            headers={"Authorization": f"Bearer {new.gateway_file(1, 'spend.token')}"},
            timeout=PATIENCE_S,
        )
    assert answer.status_code == 200, answer.text
    found = answer.json()
    assert (found["status"], found["idempotency_key"]) == ("unknown", "CBS-1")
    assert "network_opened_ms" in found
    assert not found.keys() & {"id", "debits", "credits"}


def test_a_predecessors_dated_key_and_its_id_have_an_unknown_outcome(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old:
        key = f"{datetime.now(UTC) - timedelta(hours=1):%Y-%m-%dT%H:%M:%SZ}/CBS-1"
        paid = post(old, key, 5)
        assert paid.status_code == 200, paid.text
        old.run(EXPORT)
    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old, "") as new:
        for search in (f"?key={key}&", f"/{paid.json()['id']}?"):
            answer = httpx.get(
                f"{new.gateway_file(1, 'url')}/v1/transfers{search}wait=60",
                headers={"Authorization": f"Bearer {new.gateway_file(1, 'spend.token')}"},
                timeout=PATIENCE_S,
            )
            assert answer.status_code == 200, answer.text
            assert answer.json()["status"] == "unknown"
