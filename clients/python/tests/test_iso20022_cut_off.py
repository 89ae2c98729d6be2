"""The register of ISO 20022, at a gateway that has been cut off from its shard."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Timer

import pytest
from harness import PATIENCE_S, Dev, eventually, free_ports, start
from iso_messages import pacs008, pacs028, payment
from test_iso20022 import first_status, preload_faketime, restamped
from test_iso20022_far_away import Distance

from tallyport import Client


class Link(Distance):
    """Holds back all that passes while it is cut."""

    is_cut = False

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while piece := await reader.read(1 << 16):
                while self.is_cut:
                    await asyncio.sleep(0.01)
                writer.write(piece)
        finally:
            writer.close()


def test_a_copy_of_what_paid_is_not_rejected_if_its_five_days_end_unseen(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock, folder, port = tmp_path / "clock", tmp_path / "far", free_ports(7)
    clock.write_text("+0h")
    preload_faketime(monkeypatch)
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(clock))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    flags = f"--shards 1 --cooperatives 2 --currency EUR --gateways 1 --port {port}"
    with ExitStack() as stack:
        dev, link = stack.enter_context(Dev(tmp_path, flags)), Link(port)
        stack.enter_context(ThreadPoolExecutor()).submit(asyncio.run, link.serve())
        stack.callback(link.is_over.set)
        assert link.listens.wait(PATIENCE_S)
        shutil.copytree(dev.dir / "cooperatives", folder / "cooperatives")
        manifest = (dev.dir / "network.toml").read_text()
        for n in range(7):
            manifest = manifest.replace(f':{port + n}"', f':{link.port + n}"')
        (folder / "network.toml").write_text(manifest)
        process = stack.enter_context(start(folder, "gateway --as 1 --listen 127.0.0.1:0 --dir ."))
        stack.callback(process.kill)
        url, token = ((folder / "gateways/1" / it).read_text() for it in ["url", "spend.token"])
        far = stack.enter_context(Client(url, token, dev.network, timeout=PATIENCE_S))
        near = stack.enter_context(dev.client(1))

        one = payment("1:7", "0:9", "1")
        copy = restamped(one)
        eventually("it pays", lambda: first_status(far, pacs008(one)) == "ACSC")
        eventually("its copy has paid", lambda: first_status(far, pacs008(copy)) == "ACSC")
        link.is_cut = True
        (tmp_path / "next").write_text("+121h")
        (tmp_path / "next").rename(clock)
        eventually("it is old", lambda: b"five days old" in near.send_iso20022(pacs028(copy)))
        Timer(1, setattr, [link, "is_cut", False]).start()

        def is_doubted() -> bool:
            report = far.send_iso20022(pacs008(copy))
            assert b">RJCT<" not in report
            return b"five days old" in report

        eventually("the old copy is doubted", is_doubted)
