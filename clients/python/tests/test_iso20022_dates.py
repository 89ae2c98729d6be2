"""ISO 20022 while the date leaps and steps back.

A leap frees the ids of format 2. It frees no once-key, so in format 3 a new use is then rejected.
"""

import shutil
from pathlib import Path

import pytest
from harness import OPENING, Dev, eventually
from iso_calls import first_status, in_minutes, one_shard, preload_faketime, restamped, statuses
from iso_messages import (
    pacs008,
    pacs028,
    payment,
)

pytestmark = pytest.mark.parametrize("in_format", [2, 3])


def test_an_id_is_kept_for_five_days_even_if_the_date_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int
) -> None:
    preload_faketime(monkeypatch)
    flags = one_shard(in_format)
    monkeypatch.setenv("FAKETIME", "-3h")
    with Dev(tmp_path, flags):
        one = payment("1:7", "0:9", "1")
    for hours, payments in [(0, 1), (-2, 1), (119, 1), (121, 2 if in_format == 2 else 1)]:
        monkeypatch.setenv("FAKETIME", f"{hours:+}h")
        with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
            copy = one | {"AccptncDtTm": in_minutes(60 * hours)}
            is_held = (hours, in_format) == (121, 3)
            assert statuses(client, pacs008(copy)) == ["RJCT AM05" if is_held else "ACSC"]
            assert client.account("1:7").balance == OPENING - 100 * payments


def test_an_old_key_and_a_new_use_of_its_id_keep_their_own_outcomes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int
) -> None:
    preload_faketime(monkeypatch)
    flags = one_shard(in_format)
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:
        old = [payment("1:7", "0:9", "1"), payment("1:8", "0:9", "10001")]
        assert statuses(client, pacs008(*old)) == ["ACSC", "RJCT AM04"]
        assert statuses(client, pacs008(payment("1:9", "1:8", "1"))) == ["ACSC"]
    monkeypatch.setenv("FAKETIME", "+121h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        for _ in range(2):
            assert statuses(client, pacs008(*old)) == ["ACSC", "RJCT AM04"]
            assert [statuses(client, pacs028(it)) for it in old] == [["ACSC"], ["RJCT AM04"]]
            new = [it | {"AccptncDtTm": in_minutes(60 * 121)} for it in old]
            assert (
                statuses(client, pacs008(*new)),
                [client.account(it).balance for it in ["1:7", "1:8"]],
            ) == {
                2: (["ACSC", "ACSC"], [OPENING - 200, 0]),
                3: (["RJCT AM05", "RJCT AM04"], [OPENING - 100, OPENING + 100]),
            }[in_format]


def test_an_old_copy_neither_gets_nor_gives_the_status_of_a_new_use(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int
) -> None:
    preload_faketime(monkeypatch)
    flags = one_shard(in_format)
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, f"--gateways 1 {flags}") as dev, dev.client(1) as client:
        one = payment("1:7", "0:9", "1")
        copy = restamped(one)
        assert [statuses(client, pacs008(it)) for it in [one, copy]] == [["ACSC"]] * 2
        unsent = restamped(one)
    monkeypatch.setenv("FAKETIME", "+121h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:

        def is_doubted() -> bool:
            reports = [client.send_iso20022(it) for it in [pacs008(copy), pacs028(copy)]]
            assert all(b">PDNG<" in it for it in reports)
            return all(b"five days old" in it for it in reports)

        for _ in range(2):
            new = one | {"AccptncDtTm": in_minutes(60 * 121)}
            if in_format == 2:
                eventually("the old copy is doubted", is_doubted)
                assert statuses(client, pacs008(new)) == ["ACSC"]
                assert client.account("1:7").balance == OPENING - 200
            else:
                # Its own decision names the request that paid.
                assert [statuses(client, it(copy)) for it in [pacs008, pacs028]] == [["ACSC"]] * 2
                assert statuses(client, pacs008(new)) == ["RJCT AM05"]
                assert first_status(client, pacs008(unsent)) == "PDNG"
                assert first_status(client, pacs028(unsent)) == "PDNG"
                assert client.account("1:7").balance == OPENING - 100


def test_a_payment_that_was_dated_ahead_has_one_outcome_after_the_date_steps_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int
) -> None:
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-1h")
    with Dev(tmp_path, one_shard(in_format)):
        one = payment("1:7", "0:9", "1")
    monkeypatch.setenv("FAKETIME", "+1h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        first = pacs008(one | {"AccptncDtTm": in_minutes(60.9)})
        first_status(client, first)
    outcomes = set()
    for hours in [0, 1]:
        shutil.rmtree(dev.dir / "gateways/1/data")
        monkeypatch.setenv("FAKETIME", f"+{hours}h")
        with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
            [status] = statuses(client, first if hours else pacs008(restamped(one)))
            outcomes.add((status, OPENING - client.account("1:7").balance))
    assert outcomes == {("ACSC", 100) if in_format == 3 else ("RJCT NARR", 0)}
