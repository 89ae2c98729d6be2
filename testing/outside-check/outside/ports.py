"""Claims ports as the project's other tests do, so that a run can go on beside them."""

import contextlib
import random
import socket

from .cluster import CannotRun

BLOCK, COUNT = 32, 200


def claim(claims: contextlib.ExitStack, first: int) -> None:
    for port in range(first, first + COUNT, BLOCK):
        claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))


@contextlib.contextmanager
def reserved():
    """The first of 200 free ports. The claim on each block is a UDP socket on its first port."""
    for first in random.sample(range(10_240, 32_768 - COUNT, BLOCK), 100):
        with contextlib.ExitStack() as claims:
            try:
                claim(claims, first)
                for port in range(first, first + COUNT):
                    with socket.socket() as probe:
                        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                        probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            yield first
            return
    raise CannotRun(f"there are not {COUNT} free ports in a row")
