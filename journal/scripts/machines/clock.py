"""`serve` answers UDP with this machine's time. `set HOST` steps this machine's clock to that of HOST."""

import socket
import struct
import sys
import time

PORT = 7123


def serve(udp: socket.socket) -> None:
    udp.bind(("0.0.0.0", PORT))
    while True:
        asked, sender = udp.recvfrom(8)
        udp.sendto(asked + struct.pack("d", time.time()), sender)


def step(udp: socket.socket, host: str) -> None:
    udp.settimeout(0.5)
    samples = []
    for _ in range(60):
        udp.sendto(struct.pack("d", time.time()), (host, PORT))
        try:
            asked, theirs = struct.unpack("dd", udp.recv(16))
        except TimeoutError:
            continue
        now = time.time()
        samples.append((now - asked, theirs - (asked + now) / 2))
    offset = sorted(offset for _, offset in sorted(samples)[:7])[3]
    time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
    print(f"The round trip is {min(samples)[0] * 1e3:.1f} ms, and the step was {offset * 1e3:.1f} ms.")


with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
    serve(udp) if sys.argv[1] == "serve" else step(udp, sys.argv[2])
