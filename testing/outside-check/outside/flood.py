"""Floods the gateways of a run until its load ends, and prints how many calls it sent. Strangers
ask one gateway of each cooperative for its metrics. The read token asks the other for the manifest.

    python -m outside.flood RECORD CORE...
"""

import asyncio
import contextlib
import json
import os
import sys
from pathlib import Path
from time import monotonic as now

from .recorder import cooperative_of

CONNECTIONS = 250  # to each gateway
AT_ONCE = 50  # calls that a connection sends without waiting for an answer


class Flood:
    def __init__(self, plan):
        self.plan, self.sent = plan, 0

    def call_for(self, gateway):
        if gateway.endswith("a"):
            return b"GET /metrics HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
        token = self.plan["tokens"][cooperative_of(gateway)]["read"]
        return (
            f"GET /v1/network HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token}\r\n\r\n"
        ).encode()

    async def pester(self, port, call):
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
                with contextlib.closing(writer):
                    await self.converse(reader, writer, call)
            await asyncio.sleep(0.05)

    async def converse(self, reader, writer, call):
        """Sends another call for each answer, until the gateway hangs up."""
        count = AT_ONCE
        while True:
            writer.write(call * count)
            self.sent += count
            if not (part := await reader.read(1 << 20)):
                return
            count = part.count(b"HTTP/1.1 ")

    async def run(self):
        connections = [
            self.pester(port, self.call_for(gateway))
            for gateway, port in self.plan["gateways"].items()
            for _ in range(CONNECTIONS)
        ]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*connections), self.plan["end"] - now())
        print(self.sent)


if __name__ == "__main__":
    os.sched_setaffinity(0, map(int, sys.argv[2:]))
    asyncio.run(Flood(json.loads((Path(sys.argv[1]) / "plan.json").read_text())).run())
