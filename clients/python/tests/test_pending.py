"""A 202 comes only for a request that goes on. Any other gets a 503 that names its cause."""

import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from subprocess import Popen

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, Gateway, eventually, free_ports, start
from iso_calls import one_shard, preload_faketime
from test_iso20022_successor import EXPORT, successor

from tallyport import Committed, new_key


def call(dir: Path, path: str, key: str | None = None) -> httpx.Response:
    """With a key, it pays from 1:7."""
    url, token = ((dir / "gateways/1" / it).read_text().strip() for it in ["url", "spend.token"])
    headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    debits, credits = ([{"account": it, "amount": 5}] for it in ("1:7", "0:9"))
    return httpx.request(
        "POST" if key else "GET",
        url + path,
        headers=headers,
        json={"debits": debits, "credits": credits} if key else None,
        timeout=PATIENCE_S,
        trust_env=False,
        verify=False,
    )


def test_a_successor_that_has_not_opened_says_so(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old:
        assert call(old.dir, "/v1/transfers?wait=60", "CBS-1").status_code == 200
        old.run(EXPORT)
    with successor(old):
        pass
    # However slow the machine is, the opening is then still ahead.
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path / "next", "--gateways 1") as new:
        for path, key in ("/v1/transfers", "CBS-2"), ("/readyz", None):
            eventually(
                f"{path} names the opening",
                lambda path=path, key=key: is_refused(call(new.dir, path, key), "opens at"),
            )
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path / "next", "--gateways 1") as new, new.client(1) as client:
        assert isinstance(
            client.transfer({"1:7": 5}, {"0:9": 5}, idempotency_key="CBS-2"), Committed
        )
        assert client.account("1:7").balance == OPENING - 10


def is_refused(answer: httpx.Response, cause: str) -> bool:
    assert answer.status_code == 503, answer.text
    return cause in answer.json()["detail"]


def test_a_gateway_that_has_no_seat_says_so_until_it_has(tmp_path: Path) -> None:
    with Dev(tmp_path, f"--no-gateways {one_shard(3)}") as dev, ExitStack() as stack:

        def another(number: int) -> tuple[Path, Popen[bytes]]:
            dir = tmp_path / str(number)
            shutil.copytree(dev.dir / "cooperatives", dir / "cooperatives")
            shutil.copy(dev.dir / "network.toml", dir)
            process = stack.enter_context(start(dir, "gateway --as 1 --listen 127.0.0.1:0 --dir ."))
            stack.callback(process.kill)
            return dir, process

        with ThreadPoolExecutor(8) as threads:
            seated = list(threads.map(another, range(64)))
        for dir, _ in seated:
            eventually("it is ready", lambda dir=dir: call(dir, "/readyz").is_success)
        last, _ = another(64)
        eventually("it names the limit", lambda: is_refused(call(last, "/readyz"), "64 other"))
        for key in new_key(), "CBS-1":
            assert is_refused(call(last, "/v1/transfers", key), "64 other")
        seated[0][1].kill()
        eventually("it has a seat", lambda: call(last, "/readyz").is_success)
        eventually("it pays", lambda: call(last, "/v1/transfers", "CBS-1").status_code == 200)
        assert call(last, "/v1/accounts/1:7").json()["balance"] == OPENING - 5


def test_a_repeat_pays_without_the_former_shard_or_says_that_it_needs_that(tmp_path: Path) -> None:
    # From format 4 on, a reservation declines the debit, so the key would have its outcome.
    flags = f"--shards 2 --cooperatives 4 --gateways 2 --in-format 3 --port {free_ports(14)}"
    with Dev(tmp_path, flags) as dev, ExitStack() as stack:
        gateway = Gateway(dev, free_ports(1))
        stack.callback(gateway.kill)
        gateway.start()

        def pay(key: str) -> httpx.Response:
            return call(dev.dir, "/v1/transfers?wait=5", key)

        eventually("one key has paid", lambda: pay("PAID").status_code == 200)
        everything = "--from 1:7 --to 1:8 --amount 9999.95 --seconds 3600"
        made = json.loads(dev.run(f"reservation make {everything} --json --timeout 100 --key R-1"))
        eventually("another meets held money", lambda: "funds_held" in pay("HELD").text)
        dev.run(f"reservation reject 1 1.{made['id']} --timeout 100")
        dev.run("amend move 1 --to 0 --timeout 100")
        gateway.kill()
        gateway.start()
        eventually("it is ready", lambda: call(dev.dir, "/readyz").is_success)
        with ExitStack() as outage:
            for file in dev.dir.glob("replicas/1-*/pid"):
                os.kill(pid := int(file.read_text()), signal.SIGSTOP)
                outage.callback(os.kill, pid, signal.SIGCONT)
            eventually("the second pays", lambda: pay("HELD").status_code == 200)
            eventually("the first names the cause", lambda: "former shard" in pay("PAID").text)
        eventually("the first has its outcome", lambda: pay("PAID").status_code == 200)
        assert call(dev.dir, "/v1/accounts/1:7").json()["balance"] == OPENING - 10
