"""What a gateway holds for readers that do not read keeps to its bound."""

import re
import select
import socket
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import httpx
import pytest
from harness import Dev, eventually, start
from iso_calls import one_shard

from tallyport import Committed, new_key

CALLERS = 800

MOST_BYTES = (256 << 20) + CALLERS * (100 << 10)
"""Twice the readers' room, and the connections themselves."""


def peak_bytes(pid: int) -> int:
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    assert found
    return int(found[1]) << 10


@pytest.mark.parametrize("route", ["/v1/feed?after=0", "/v1/statement.csv"])
def test_unread_entries_count_against_the_readers_room(tmp_path: Path, route: str) -> None:
    with Dev(tmp_path, f"--no-gateways {one_shard(3)}") as dev, ExitStack() as stack:
        gateway = stack.enter_context(start(tmp_path, "gateway --as 1 --listen 127.0.0.1:0"))
        stack.callback(gateway.kill)
        client = stack.enter_context(dev.client(1))
        payees = {f"1:{member}": 1 for member in range(100, 599)}
        for _ in range(6):
            paid = client.transfer(
                {"1:7": 499}, payees, reference="r" * 140, idempotency_key=new_key()
            )
            assert isinstance(paid, Committed)
        before, port = peak_bytes(gateway.pid), httpx.URL(dev.gateway_file(1, "url")).port
        token, begun = dev.gateway_file(1, "read.token"), select.poll()
        for _ in range(CALLERS):
            caller = stack.enter_context(socket.socket())
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            caller.connect(("127.0.0.1", port))
            head = f"GET {route} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
            caller.sendall(head.encode())
            begun.register(caller, select.POLLIN)
        eventually("each has some answer", lambda: len(begun.poll(0)) == CALLERS)
        assert peak_bytes(gateway.pid) - before < MOST_BYTES

        with dev.client(1, "read") as reader:
            assert [it.cursor for it in islice(reader.feed(), 100)] == list(range(1, 101))
