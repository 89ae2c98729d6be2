"""What the tests of ISO 20022 send, and how they wait for an answer."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from harness import eventually, free_ports, fresh
from iso_messages import (
    Fields,
    pacs008,
    payment,
    read_pacs002,
)

from tallyport import Aborted, Client, Committed


def status_of(transaction: Any) -> str:
    return " ".join([transaction.tx_sts, *(it.rsn.cd for it in transaction.sts_rsn_inf)])


def send(client: Client, message: bytes) -> Any:
    """Repeats a message, as a bank would, for as long as only the network keeps it pending."""
    reports = []

    def is_answered() -> bool:
        reports.append(read_pacs002(client.send_iso20022(message)))
        return not {"PDNG", "PDNG NARR"} & set(map(status_of, reports[-1].tx_inf_and_sts))

    eventually("the message is answered", is_answered)
    return reports[-1]


def statuses(client: Client, message: bytes) -> list[str]:
    return [status_of(it) for it in send(client, message).tx_inf_and_sts]


def first_status(client: Client, message: bytes) -> str:
    return str(read_pacs002(client.send_iso20022(message)).tx_inf_and_sts[0].tx_sts)


def in_minutes(minutes: float) -> str:
    return (datetime.now(UTC) + timedelta(minutes=minutes)).isoformat()


def restamped(one: Fields, **ids: str | None) -> Fields:
    return one | {"AccptncDtTm": in_minutes(0), "PmtId": one["PmtId"] | ids}


def preload_faketime(monkeypatch: pytest.MonkeyPatch) -> None:
    # It fails if a killed process with the same id has left its semaphore behind.
    ask = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    answers = (subprocess.run(ask, capture_output=True, check=False).stdout for _ in range(100))
    monkeypatch.setenv("LD_PRELOAD", next(filter(None, answers)).decode().strip())
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


def send_unfiled(client: Client, one: Fields, payer: str, payee: str, amount: int = 100) -> None:
    """0.2.0 made the same request of a payment as a JSON call with its key does."""
    key, legs = f"{one['AccptncDtTm']}/{one['PmtId']['TxId']}", ({payer: amount}, {payee: amount})

    def is_decided() -> bool:
        outcome = client.transfer(*legs, end_to_end="E-1", idempotency_key=key)
        return isinstance(outcome, Committed | Aborted)

    eventually("it is decided", is_decided)


def after_like_debits(client: Client, count: int) -> bytes:
    """A payment whose time has nanoseconds, from an account that has made as many like it."""
    payer, payee = fresh(1), fresh(3)

    def pay(_: int) -> None:
        send_unfiled(client, payment(payer, payee, "1"), payer, payee)

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(pay, range(count)))
    time = in_minutes(0)[:19] + ".000000001Z"
    return pacs008(payment(payer, payee, "1") | {"AccptncDtTm": time})


def one_shard(in_format: int, port: int | None = None) -> str:
    """The flags of a small network that begins in this format."""
    size = "--shards 1 --cooperatives 2 --currency EUR"
    return f"{size} --in-format {in_format} --port {port or free_ports(7)}"
