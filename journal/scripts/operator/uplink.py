"""uplink.py PORT TARGET_PORT BYTES_A_SECOND: a relay on the loopback, with one slow way up."""

import asyncio
import contextlib
import sys

PORT, TARGET, RATE = map(int, sys.argv[1:])
LINE = asyncio.Lock()


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_up: bool) -> None:
    with contextlib.suppress(OSError):
        while chunk := await reader.read(4096):
            if is_up:
                async with LINE:
                    await asyncio.sleep(len(chunk) / RATE)
            writer.write(chunk)
            await writer.drain()
    writer.close()


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        answers, calls = await asyncio.open_connection("127.0.0.1", TARGET)
        await asyncio.gather(copy(reader, calls, True), copy(answers, writer, False))
    writer.close()


async def main() -> None:
    server = await asyncio.start_server(relay, "127.0.0.1", PORT, limit=4096)
    await server.serve_forever()


asyncio.run(main())
