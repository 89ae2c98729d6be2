"""What format 2 has decided keeps its outcome, whatever the dates of a payment and the switch."""

import shutil
from pathlib import Path

import pytest
from harness import OPENING, Dev
from iso_calls import in_minutes, one_shard, preload_faketime, send_unfiled, statuses
from iso_messages import Fields, pacs008, payment


@pytest.mark.parametrize(
    ("paid_hours", "switch_hours"), [(48, 0), (48, None), (24 * 400, 0), (0, -24 * 40)]
)
def test_a_resend_keeps_its_outcome_once_the_clocks_are_right(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, paid_hours: int, switch_hours: int | None
) -> None:
    def at(hours: int, one: Fields) -> Fields:
        return one | {"AccptncDtTm": in_minutes(60 * hours)}

    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME", "-41d")
    with Dev(tmp_path, one_shard(2)):
        paid, unfiled, sound = (payment("1:7", "0:9", amount) for amount in ["1", "2", "4"])
    monkeypatch.setenv("FAKETIME", f"{paid_hours:+}h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        message = pacs008(at(paid_hours, paid), at(paid_hours, sound) | {"XchgRate": "1"})
        assert statuses(client, message) == ["ACSC", "RJCT CH17"]
        send_unfiled(client, at(paid_hours, unfiled), "1:7", "0:9", 200)
    if switch_hours is not None:
        monkeypatch.setenv("FAKETIME", f"{switch_hours:+}h")
        with Dev(tmp_path, "--no-gateways") as dev:
            dev.run("amend format 3 --without-counting --timeout 100")
    shutil.rmtree(dev.dir / "gateways/1/data")
    monkeypatch.setenv("FAKETIME", "+0h")
    with Dev(tmp_path, "--gateways 1") as dev, dev.client(1) as client:
        copies = [at(0, it) for it in [paid, unfiled, sound, payment("1:7", "0:9", "8")]]
        assert statuses(client, pacs008(*copies)) == ["ACSC", "ACSC", "RJCT NARR", "ACSC"]
        assert client.account("1:7").balance == OPENING - 1_100
