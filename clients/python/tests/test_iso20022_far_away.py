"""ISO 20022 at a gateway that is far from its shard."""

import asyncio
import re
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Event
from uuid import uuid4

import pytest
from harness import OPENING, PATIENCE_S, Dev, eventually, free_ports, start
from iso_calls import one_shard
from iso_messages import now, pacs008, payment

from tallyport import Client


class Distance:
    """Relays seven ports, and delays all that passes."""

    def __init__(self, target: int) -> None:
        self.port, self.one_way_s = free_ports(7), 0.0
        self._target, self.listens, self.is_over = target, Event(), Event()

    async def serve(self) -> None:
        relays = [(partial(self._relay, self._target + n), self.port + n) for n in range(7)]
        servers = [await asyncio.start_server(it, "127.0.0.1", port) for it, port in relays]
        self.listens.set()
        await asyncio.to_thread(self.is_over.wait)
        for server in servers:
            server.close()

    async def _relay(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError, asyncio.CancelledError):
            answers, questions = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self._carry(reader, questions), self._carry(answers, writer))

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        later = asyncio.get_running_loop().call_later
        try:
            while piece := await reader.read(1 << 16):
                later(self.one_way_s, writer.write, piece)
        finally:
            writer.close()


@pytest.fixture
def one_way_s() -> float:
    return 0.15


@contextmanager
def behind(distance: Distance, dev: Dev, port: int) -> Iterator[Client]:
    """A second gateway of cooperative 1, which reaches the replicas only through `distance`."""
    with ExitStack() as stack:
        stack.enter_context(ThreadPoolExecutor()).submit(asyncio.run, distance.serve())
        stack.callback(distance.is_over.set)
        assert distance.listens.wait(PATIENCE_S)

        folder = dev.folder / "far"
        shutil.copytree(dev.dir / "cooperatives", folder / "cooperatives")
        manifest = (dev.dir / "network.toml").read_text()
        for n in range(7):
            manifest = manifest.replace(f':{port + n}"', f':{distance.port + n}"')
        (folder / "network.toml").write_text(manifest)
        process = stack.enter_context(start(folder, "gateway --as 1 --listen 127.0.0.1:0 --dir ."))
        stack.callback(process.kill)
        url, token = ((folder / "gateways/1" / it).read_text() for it in ["url", "spend.token"])
        yield stack.enter_context(Client(url, token, dev.network, timeout=PATIENCE_S))


@pytest.fixture
def gateways(tmp_path: Path, one_way_s: float, in_format: int) -> Iterator[tuple[Client, Client]]:
    """One beside its shard, and one far away. Both have paid once."""
    port = free_ports(7)
    with (
        Dev(tmp_path, f"--gateways 1 {one_shard(in_format, port)}") as dev,
        behind(distance := Distance(port), dev, port) as far,
        dev.client(1) as near,
    ):
        for client in near, far:
            settle(client, pacs008(payment("1:1", "0:1", "1")))
        distance.one_way_s = one_way_s
        yield near, far


def settle(client: Client, message: bytes) -> int:
    """Sends it until nothing is pending, and returns how many have paid."""
    reports = []

    def is_answered() -> bool:
        reports.append(client.send_iso20022(message))
        return b">PDNG<" not in reports[-1]

    eventually("the message is answered", is_answered)
    return reports[-1].count(b"<TxSts>ACSC<")


def renewed(message: bytes) -> bytes:
    """The same payments with new ids and the present time. Building a message takes far longer."""
    text = re.sub(r"<ns0:UETR>[^<]*</ns0:UETR>", "", message.decode())
    text = re.sub(r"(?<=<ns0:TxId>)\w+", lambda _: uuid4().hex, text)
    return re.sub(r"(?<=<ns0:AccptncDtTm>)[^<]+", now(), text).encode()


@pytest.mark.parametrize("in_format", [2, 3])
def test_a_burst_of_payments_is_answered(gateways: tuple[Client, Client]) -> None:
    _, far = gateways
    message = pacs008(*(payment("1:7", "0:9", "0.01") for _ in range(100)))
    with ThreadPoolExecutor(30) as threads:
        paid = sum(threads.map(partial(settle, far), [renewed(message) for _ in range(30)]))
    assert OPENING - far.account("1:7").balance == paid > 0


@pytest.mark.alone
@pytest.mark.parametrize("in_format", [3])
def test_no_payment_of_a_burst_needs_a_resend(gateways: tuple[Client, Client]) -> None:
    _, far = gateways
    message = pacs008(*(payment("1:7", "0:9", "0.01") for _ in range(100)))
    with ThreadPoolExecutor(60) as threads:
        reports = threads.map(far.send_iso20022, [renewed(message) for _ in range(60)])
    assert sum(it.count(b">PDNG<") for it in reports) == 0


@pytest.mark.parametrize("one_way_s", [0.15, 0.3])
@pytest.mark.parametrize("in_format", [3])
def test_a_nearer_gateway_does_not_keep_a_payment_pending(gateways: tuple[Client, Client]) -> None:
    near, far = gateways
    message, is_over = pacs008(payment("1:8", "0:9", "0.01")), Event()

    def keep_paying(number: int) -> None:
        while not is_over.is_set():
            time.sleep(number / 500)
            near.send_iso20022(renewed(message))

    with ThreadPoolExecutor(8) as threads:
        payers = threads.map(keep_paying, range(8))
        try:
            paid = settle(far, pacs008(payment("1:7", "0:9", "0.01")))
        finally:
            is_over.set()
        list(payers)
    assert OPENING - far.account("1:7").balance == paid == 1


@pytest.mark.xfail(reason="known issue T46")
@pytest.mark.parametrize("in_format", [2])
def test_no_payment_of_a_burst_needs_a_resend_in_format_2(gateways: tuple[Client, Client]) -> None:
    test_no_payment_of_a_burst_needs_a_resend(gateways)


@pytest.mark.xfail(reason="known issue T55")
@pytest.mark.parametrize("in_format", [2])
def test_a_nearer_gateway_does_not_keep_a_payment_pending_in_format_2(
    gateways: tuple[Client, Client],
) -> None:
    test_a_nearer_gateway_does_not_keep_a_payment_pending(gateways)
