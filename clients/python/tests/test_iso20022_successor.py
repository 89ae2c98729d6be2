"""ISO 20022 on a network that has opened with another's closing balances."""

import re
from pathlib import Path
from uuid import uuid4

import pytest
from harness import OPENING, Dev, eventually, free_ports
from iso_calls import (
    first_status,
    in_minutes,
    one_shard,
    preload_faketime,
    restamped,
    send,
    send_unfiled,
    statuses,
)
from iso_messages import Fields, euros, pacs008, pacs028, payment

from tallyport._primitives import keyed_hash
from tallyport._tables import uint

EXPORT = "archive export --balances-only --live --out closing"


def successor(old: Dev, flags: str = "") -> Dev:
    """It has two shards, so cooperative 1 is on another one than before."""
    folder = old.folder / "next"
    size = "--shards 2 --currency EUR --gateways 1"
    if not folder.exists():
        folder.mkdir()
        size += f" --port {free_ports(14)}"
    return Dev(folder, f"{size} --opening-csv ../closing/closing.csv {flags}")


@pytest.fixture(autouse=True)
def clock(monkeypatch: pytest.MonkeyPatch) -> None:
    """A successor opens a minute after the last id, so the first network runs an hour ago."""
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")


def an_hour_ago(amount: str) -> Fields:
    return payment("1:7", "0:9", amount) | {"AccptncDtTm": in_minutes(-60)}


def test_a_successor_gives_each_copy_the_earlier_networks_outcome(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old, old.client(1) as client:
        paid, declined, sound = map(an_hour_ago, ["1", "10001", "2"])
        renamed = paid | {"PmtId": paid["PmtId"] | {"TxId": uuid4().hex}}
        report = send(client, pacs008(paid, declined, sound | {"XchgRate": "1"}))
        assert statuses(client, pacs008(renamed)) == ["RJCT AM05"]
        assert "7 once-keys" in old.run(EXPORT)
    monkeypatch.setenv("FAKETIME", "+0h")
    for _ in range(2):
        with successor(old) as new, new.client(1) as client:
            [copy] = send(client, pacs008(restamped(paid))).tx_inf_and_sts
            assert (copy.tx_sts, copy.acct_svcr_ref) == (
                "ACSC",
                report.tx_inf_and_sts[0].acct_svcr_ref,
            )
            for message, expected in [
                (pacs008(paid), "ACSC"),
                (pacs028(paid), "ACSC"),
                (pacs008(restamped(paid) | {"IntrBkSttlmAmt": euros("3")}), "RJCT AM05"),
                (pacs008(restamped(paid, TxId=uuid4().hex)), "RJCT AM05"),
                (pacs008(restamped(renamed, UETR=None)), "RJCT AM05"),
                (pacs008(restamped(declined)), "RJCT AM04"),
                (pacs008(restamped(sound)), "RJCT NARR"),
                (pacs008(payment("1:8", "0:9", "1")), "ACSC"),
            ]:
                assert statuses(client, message) == [expected], message
            assert first_status(client, pacs008(an_hour_ago("1"))) == "PDNG"
            assert client.account("1:7").balance == OPENING - 100


@pytest.mark.parametrize(
    ("in_format", "step", "flags"),
    [(2, "status", ""), (2, "amend format 3", ""), (3, "status", "--without-once-keys")],
)
def test_a_successor_that_lacks_the_ids_pays_no_new_one_for_five_days(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int, step: str, flags: str
) -> None:
    with Dev(tmp_path, f"--gateways 1 {one_shard(in_format)}") as old, old.client(1) as client:
        one = an_hour_ago("1")
        assert statuses(client, pacs008(one)) == ["ACSC"]
        old.run(step)
        old.run(EXPORT)
    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old, flags) as new, new.client(1) as client:
        eventually(
            "it says why it cannot know",
            lambda: b"earlier network" in client.send_iso20022(pacs008(restamped(one))),
        )
        assert first_status(client, pacs008(restamped(one))) == "PDNG"
        assert client.account("1:7").balance == OPENING - 100
    monkeypatch.setenv("FAKETIME", "+121h")
    with successor(old, flags) as new, new.client(1) as client:
        later = payment("1:7", "0:9", "1") | {"AccptncDtTm": in_minutes(60 * 121)}
        assert statuses(client, pacs008(later)) == ["ACSC"]


def test_an_id_is_free_once_its_five_days_have_passed_on_both_clocks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No test can wait for the steady clock, so this one takes its five days off the export."""
    with Dev(tmp_path, f"--gateways 1 {one_shard(3)}") as old, old.client(1) as client:
        one = an_hour_ago("1")
        assert statuses(client, pacs008(one)) == ["ACSC"]
        old.run(EXPORT)
    file = tmp_path / "closing/once-keys.txt"
    lines = re.sub(r"(committed .*) \d+", r"\1 0", file.read_text().rpartition("end ")[0]).encode()
    digest = keyed_hash("tallyport inheritance", uint(32, len(lines)) + lines)
    file.write_text(f"{lines.decode()}end {digest.hex()}\n")

    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old) as new, new.client(1) as client:
        copy = restamped(one)
    monkeypatch.setenv("FAKETIME", "+121h")
    with successor(old) as new, new.client(1) as client:
        assert statuses(
            client, pacs008(payment("1:8", "0:9", "1") | {"AccptncDtTm": in_minutes(60 * 121)})
        ) == ["ACSC"]
        assert statuses(client, pacs008(one | {"AccptncDtTm": in_minutes(60 * 121)})) == ["ACSC"]
        for message in pacs008(one), pacs008(copy), pacs028(copy):
            assert first_status(client, message) == "PDNG"
        assert client.account("1:7").balance == OPENING - 200


@pytest.mark.parametrize("is_live", [False, True])
def test_putting_slow_clocks_right_after_the_switch_frees_no_id_of_format_2(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_live: bool
) -> None:
    slow_minutes = -10 * 24 * 60
    monkeypatch.setenv("FAKETIME", f"{slow_minutes}m")
    with Dev(tmp_path, f"--gateways 1 {one_shard(2)}") as old, old.client(1) as client:
        paid, unfiled = (
            payment("1:7", "0:9", amount) | {"AccptncDtTm": in_minutes(slow_minutes)}
            for amount in "12"
        )
        assert statuses(client, pacs008(paid)) == ["ACSC"]
        send_unfiled(client, unfiled, "1:7", "0:9", 200)
        old.run("amend format 3 --without-counting --timeout 60")
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, "--gateways 1") as old, old.client(1) as client:
        assert statuses(client, pacs008(an_hour_ago("4"))) == ["ACSC"]
        if is_live:
            copies = [it | {"AccptncDtTm": in_minutes(-60)} for it in (paid, unfiled)]
            assert statuses(client, pacs008(*copies)) == ["RJCT AM05"] * 2
            assert client.account("1:7").balance == OPENING - 700
            old.run(EXPORT)
        else:
            eventually("the store has the leap", lambda: any(old.dir.glob("archive/**/jumps")))
    if not is_live:
        old.run(EXPORT.replace(" --live", ""))
    monkeypatch.setenv("FAKETIME", "+0h")
    with successor(old) as new, new.client(1) as client:
        eventually(
            "it says why it cannot know",
            lambda: b"earlier network" in client.send_iso20022(pacs008(restamped(paid))),
        )
        assert client.account("1:7").balance == OPENING - 700


def test_nor_does_a_move_after_that(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    slow_minutes = -10 * 24 * 60
    monkeypatch.setenv("FAKETIME", f"{slow_minutes}m")
    flags = f"--shards 1 --cooperatives 3 --currency EUR --in-format 2 --port {free_ports(14)}"
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:
        paid = payment("1:7", "0:9", "1")
        slow = paid | {"AccptncDtTm": in_minutes(slow_minutes)}
        assert statuses(client, pacs008(slow)) == ["ACSC"]
        dev.run("amend format 3 --without-counting --timeout 60")
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, "--no-gateways") as dev:
        dev.run("amend add-shard --timeout 100")
        dev.run("amend move 1 --to 1 --timeout 100")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        assert statuses(client, pacs008(restamped(paid))) == ["RJCT AM05"]
        assert client.account("1:7").balance == OPENING - 100
