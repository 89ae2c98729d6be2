"""Follows every cooperative's feed, and moves it between gateways, until it has what ends.json
names.

python -m outside.feeds RECORD
"""

import asyncio
import json
import random
import re
import sys
from pathlib import Path
from time import monotonic as now

from .recorder import BROKEN, Recorder, parts, twin

CATCHING_UP = 30  # seconds that a feed gets to reach its end


async def follow(recorder, cooperative, cursors):
    gateway = f"g{cooperative}a"
    while True:
        gateway, writer, text = twin(gateway), None, ""
        try:
            async with asyncio.timeout(random.uniform(3, 15)):
                reader, writer = await recorder.connect(gateway)
                status, fields = await recorder.send(
                    reader,
                    writer,
                    gateway,
                    "GET",
                    "/v1/feed",
                    {"Last-Event-ID": cursors[cooperative] or None},
                    token="read",
                )
                async for part in parts(reader, fields):
                    whole, _, text = (text + part.decode()).rpartition("\n\n")
                    if status == 200 and (
                        entries := re.findall(r'^data: ?(\{.*"cursor".*)$', whole, re.M)
                    ):
                        cursors[cooperative] = json.loads(entries[-1])["cursor"]
                        recorder.file.write(
                            f'{{"feed":"{gateway}","end":{now()},'
                            f'"entries":[{",".join(entries)}]}}\n'
                        )
        except BROKEN:
            pass
        finally:
            if writer:
                writer.close()
        await asyncio.sleep(0.1)


async def main(folder):
    plan = json.loads((folder / "plan.json").read_text())
    recorder, cursors = Recorder(plan, folder, "feeds"), [0] * plan["cooperatives"]
    feeds = [
        asyncio.create_task(follow(recorder, cooperative, cursors))
        for cooperative in range(plan["cooperatives"])
    ]
    while not (folder / "ends.json").exists():
        await asyncio.sleep(0.2)
    ends, deadline = json.loads((folder / "ends.json").read_text()), now() + CATCHING_UP
    while now() < deadline and any(
        cursor < end for cursor, end in zip(cursors, ends, strict=False)
    ):
        await asyncio.sleep(0.1)
    for feed in feeds:
        if not feed.cancel():
            feed.result()
    recorder.close()


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
