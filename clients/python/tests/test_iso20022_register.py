"""The register, which takes the place of once-keys in format 2."""

import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from uuid import uuid4

import pytest
from harness import OPENING, Dev, Gateway, eventually, free_ports, fresh
from iso_calls import (
    first_status,
    in_minutes,
    one_shard,
    preload_faketime,
    restamped,
    send_unfiled,
    statuses,
)
from iso_messages import (
    Fields,
    pacs008,
    pacs028,
    payment,
)

from tallyport import Client


@pytest.fixture(scope="module")
def dev(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Dev]:
    flags = f"--shards 2 --cooperatives 4 --currency EUR --gateways 2 --port {free_ports(14)}"
    with Dev(tmp_path_factory.mktemp("network"), f"{flags} --in-format 2") as dev:
        yield dev


@pytest.fixture(scope="module")
def gateway(dev: Dev) -> Iterator[Gateway]:
    gateway = Gateway(dev, free_ports(1))
    yield gateway
    gateway.kill()


def test_a_restarted_gateway_has_the_closed_minutes_from_its_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    flags = one_shard(2)
    one, written = payment("1:7", "0:9", "1"), []

    def times_of_pages() -> list[int]:
        files = [it.stat() for it in tmp_path.glob("*/gateways/1/data/register/*")]
        return [it.st_mtime_ns for it in files if it.st_size > 64]

    for hours in range(3):
        monkeypatch.setenv("FAKETIME", f"{hours:+}h")
        with (
            Dev(tmp_path, f"--gateways 1 {'' if hours else flags}") as dev,
            dev.client(1) as client,
        ):
            copy = one | {"AccptncDtTm": in_minutes(60 * hours)}
            assert statuses(client, pacs008(copy)) == ["ACSC"]
            assert client.account("1:7").balance == OPENING - 100
            if hours:
                eventually("the page's minute is on disk", lambda: bool(times_of_pages()))
                written.append(times_of_pages())
    assert written[0] == written[1]


def test_a_filed_payment_that_was_never_sent_ends_after_the_date_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, one_shard(2)):
        one = payment("1:7", "0:9", "1")
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        # The gateway holds it back until its time is near.
        first = pacs008(one | {"AccptncDtTm": in_minutes(60.9)})
        first_status(client, first)
    shutil.rmtree(dev.dir / "gateways/1/data")
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        assert statuses(client, pacs008(payment("1:8", "0:9", "1"))) == ["ACSC"]
        assert b"ahead of the network" not in client.send_iso20022(pacs008(restamped(one)))
        assert statuses(client, pacs008(restamped(one))) == ["RJCT NARR"]
    shutil.rmtree(dev.dir / "gateways/1/data")
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        assert statuses(client, first) == ["RJCT NARR"]
        assert client.account("1:7").balance == OPENING


def test_what_paid_unfiled_last_week_is_not_taken_for_this_weeks_payment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = tmp_path / "clock"
    clock.write_text("+0d")
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(clock))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    flags = one_shard(2)
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:

        def on(day: int, one: Fields) -> bytes:
            return pacs008(one | {"AccptncDtTm": in_minutes(24 * 60 * day)})

        def move_to(day: int) -> None:
            (tmp_path / "next").write_text(f"+{day}d")
            (tmp_path / "next").rename(clock)
            eventually(
                "that day's payment pays",
                lambda: first_status(client, on(day, payment("1:7", "0:1", "0.01"))) == "ACSC",
            )

        noted, resent = payment("1:7", "0:9", "1"), payment("1:8", "0:9", "1")
        send_unfiled(client, noted, "1:7", "0:9")
        send_unfiled(client, resent, "1:8", "0:9")
        move_to(3)
        assert statuses(client, pacs008(resent)) == ["ACSC"]
        move_to(7)
        assert [statuses(client, on(7, it)) for it in [noted, resent]] == [["ACSC"], ["RJCT AM05"]]
        assert [it.amount for it in client.statement(before="2100-01-01")].count(100) == 3


def test_what_paid_before_the_register_is_not_said_to_be_unpaid(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    paid = payment(payer, payee, "1")
    send_unfiled(client, paid, payer, payee)
    refused = {"CdtrAgt": {"FinInstnId": {"ClrSysMmbId": {"MmbId": "2"}}}}
    assert statuses(client, pacs008(restamped(paid) | refused)) == ["RJCT AM05"]

    first = payment(payer, payee, "10000")
    send_unfiled(client, first, payer, payee, OPENING)
    send_unfiled(client, payment(payer, payee, "1"), fresh(1), payer)
    send_unfiled(client, restamped(first), payer, payee, OPENING)
    assert client.account(payer).balance == 0
    for message in [pacs028(first), pacs008(restamped(first))]:
        assert statuses(client, message) == ["ACSC"]


@pytest.mark.parametrize("precision", ["seconds", "microseconds"])
def test_what_paid_before_the_register_is_not_paid_again(client: Client, precision: str) -> None:
    payer, payee = fresh(1), fresh(3)
    time = datetime.now(UTC).isoformat(timespec=precision)
    first, alike = (payment(payer, payee, "1") for _ in range(2))
    first["AccptncDtTm"] = alike["AccptncDtTm"] = time
    send_unfiled(client, first, payer, payee)
    for copy in [restamped(first), first, alike]:
        assert statuses(client, pacs008(copy)) == ["ACSC"]
    assert client.account(payer).balance == OPENING - 200


@pytest.mark.xfail(reason="known issue W44")
def test_what_paid_before_the_register_is_known_by_its_uetr(client: Client) -> None:
    payer, payee = fresh(1), fresh(3)
    first = payment(payer, payee, "1")
    send_unfiled(client, first, payer, payee)
    statuses(client, pacs008(restamped(first, TxId=uuid4().hex)))
    assert client.account(payer).balance == OPENING - 100
