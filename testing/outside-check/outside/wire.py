"""Delays packets between sites. The firewall queues them in the kernel, and this lets each go when
it is due. It needs no traffic shaper. Once a second it prints how late the latest one was.

    python -m outside.wire MILLISECONDS
"""

import contextlib
import os
import select
import socket
import struct
import sys
from collections import deque
from time import monotonic as now

NETLINK_NETFILTER, SO_RCVBUFFORCE = 12, 33
QUEUE = 1
PACKET, CONFIGURE, RELEASE_UP_TO = 0x300, 0x302, 0x303


def message(kind, attributes):
    body = struct.pack("!BBH", socket.AF_UNSPEC, 0, QUEUE)
    for number, value in attributes.items():
        body += struct.pack("HH", 4 + len(value), number) + value + bytes(-len(value) % 4)
    return struct.pack("IHHII", 16 + len(body), kind, 1, 0, 0) + body


def main(delay):
    # It stands for hardware, so it should not wait its turn for a core.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    kernel.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    bind, copy_nothing = struct.pack("!BxH", 1, 0), struct.pack("!IB", 0, 1)
    length, keep_whole = struct.pack("!I", 1 << 16), struct.pack("!I", 4)
    kernel.send(message(CONFIGURE, {1: bind}))
    kernel.send(message(CONFIGURE, {2: copy_nothing, 3: length, 4: keep_whole, 5: keep_whole}))
    kernel.setblocking(False)
    print("ready", flush=True)
    waiting, packets, lateness, reported = deque(), 0, 0, now()
    while True:
        if select.select([kernel], [], [], 0.001)[0]:
            last = None
            with contextlib.suppress(BlockingIOError):
                while True:
                    last, packets = kernel.recv(256), packets + 1
            assert struct.unpack_from("H", last, 4) == (PACKET,), "the kernel refused the queue"
            waiting.append((now() + delay, last[24:28]))
            select.select([], [], [], 0.0005)
        newest = None
        while waiting and waiting[0][0] <= now():
            due, newest = waiting.popleft()
            lateness = max(lateness, now() - due)
        if newest:
            kernel.send(message(RELEASE_UP_TO, {2: struct.pack("!I", 1) + newest}))
        if now() > reported + 1:
            print(f"{packets} {lateness * 1000:.0f}", flush=True)
            packets, lateness, reported = 0, 0, now()


if __name__ == "__main__":
    main(float(sys.argv[1]) / 1000)
