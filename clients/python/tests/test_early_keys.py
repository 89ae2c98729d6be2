"""A gateway that starts before its shard judges an early key by the shard's date."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from harness import OPENING, Dev, eventually, start
from iso_calls import one_shard, preload_faketime
from test_pending import call

from tallyport import dated_key


@pytest.mark.parametrize(("clock", "ahead_s", "pays"), [("-25s", 55, True), ("-1h", 0, False)])
def test_a_key_that_only_the_gateways_clock_calls_early(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, clock: str, ahead_s: int, pays: bool
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--no-gateways {one_shard(3)}") as dev:
        monkeypatch.setenv("FAKETIME", clock)
    with start(tmp_path, "gateway --as 1 --listen 127.0.0.1:0") as gateway:
        try:
            monkeypatch.setenv("FAKETIME", "+0h")
            key = dated_key("rent", datetime.now(UTC) + timedelta(seconds=ahead_s))

            def pay() -> int:
                return call(dev.dir, "/v1/transfers?wait=60", key).status_code

            with ThreadPoolExecutor() as threads:
                first = threads.submit(pay)
                with Dev(tmp_path, "--no-gateways"):
                    assert first.result() in ({200, 202, 503} if pays else {503})
                    if pays:
                        eventually("it has paid", lambda: pay() == 200)
                    else:
                        assert pay() == 503
                    balance = call(dev.dir, "/v1/accounts/1:7").json()["balance"]
                    assert balance == OPENING - 5 * pays
        finally:
            gateway.kill()
