"""ISO 20022 at a gateway that has been cut off from its shard."""

import asyncio
from pathlib import Path
from threading import Timer

import pytest
from harness import Dev, eventually, free_ports
from iso_calls import first_status, one_shard, preload_faketime, restamped
from iso_messages import pacs008, pacs028, payment
from test_iso20022_far_away import Distance, behind


class Link(Distance):
    """Holds back all that passes while it is cut."""

    is_cut = False
    cutting_bytes = 1 << 20
    """A piece of this size from the gateway cuts it."""

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        is_to_replica = writer.get_extra_info("peername")[1] - self._target in range(7)
        try:
            while piece := await reader.read(1 << 16):
                self.is_cut |= is_to_replica and len(piece) >= self.cutting_bytes
                while self.is_cut:
                    await asyncio.sleep(0.01)
                writer.write(piece)
        finally:
            writer.close()


@pytest.mark.parametrize("in_format", [2, 3])
def test_a_copy_of_what_paid_is_not_rejected_if_its_five_days_end_unseen(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, in_format: int
) -> None:
    clock, port = tmp_path / "clock", free_ports(7)
    clock.write_text("+0h")
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(clock))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    with (
        Dev(tmp_path, f"--gateways 1 {one_shard(in_format, port)}") as dev,
        behind(link := Link(port), dev, port) as far,
        dev.client(1) as near,
    ):
        one = payment("1:7", "0:9", "1")
        copy = restamped(one)
        eventually("it pays", lambda: first_status(far, pacs008(one)) == "ACSC")
        eventually("its copy has paid", lambda: first_status(far, pacs008(copy)) == "ACSC")
        unsent = restamped(one)
        link.is_cut = True
        (tmp_path / "next").write_text("+121h")
        (tmp_path / "next").rename(clock)
        eventually("it is old", lambda: b"five days old" in near.send_iso20022(pacs028(unsent)))
        Timer(1, setattr, [link, "is_cut", False]).start()

        def is_doubted() -> bool:
            report = far.send_iso20022(pacs008(copy if in_format == 2 else unsent))
            assert b">RJCT<" not in report
            return b"five days old" in report

        eventually("the old copy is doubted", is_doubted)
        if in_format == 3:
            assert first_status(far, pacs008(copy)) == "ACSC"
