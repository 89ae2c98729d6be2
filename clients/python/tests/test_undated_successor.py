"""A key with no date, on a network that has opened with another's closing balances."""

from pathlib import Path

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev
from iso_calls import one_shard, preload_faketime
from test_iso20022_successor import EXPORT, successor

from tallyport import Committed, Unknown


def post(dev: Dev, key: str, amount: int) -> httpx.Response:
    debits, credits = ([{"account": it, "amount": amount}] for it in ("1:7", "0:9"))
    token = dev.gateway_file(1, "spend.token")
    return httpx.post(
        f"{dev.gateway_file(1, 'url')}/v1/transfers?wait=60",
        headers={"Authorization": f"Bearer {token}", "Idempotency-Key": key},
        json={"debits": debits, "credits": credits},
        timeout=PATIENCE_S,
    )


@pytest.mark.parametrize("inherits", [True, False])
def test_a_successor_never_pays_the_earlier_networks_key_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, inherits: bool
) -> None:
    # A successor opens a minute after the last id, so the first network runs an hour ago.
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old:
        assert post(old, "CBS-1", 5).status_code == 200
        old.run(EXPORT)
    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old, "" if inherits else "--without-once-keys") as new, new.client(1) as client:
        repeat, fresh = (
            client.transfer({"1:7": 5}, {"0:9": 5}, idempotency_key=key)
            for key in ("CBS-1", "CBS-2")
        )
        assert isinstance(repeat, Unknown)
        assert isinstance(fresh, Committed if inherits else Unknown)
        code = post(new, "CBS-1", 6).json()["code"]
        assert code == ("idempotency_key_reused" if inherits else "once_keys_off")
        assert client.account("1:7").balance == OPENING - (10 if inherits else 5)
