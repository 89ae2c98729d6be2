"""A small client of HTTP/2 without TLS. All calls to one gateway share one connection."""

import asyncio, json
from collections import defaultdict
from typing import Any
from h2 import config, connection, events, exceptions

Answer = tuple[int, dict[str, str], bytes]


class Link(asyncio.Protocol):
    def connection_made(self, transport: Any) -> None:
        self.transport, self.h2 = transport, connection.H2Connection(config.H2Configuration(header_encoding="utf-8"))
        self.calls: dict[int, tuple[asyncio.Future[Answer], dict[str, str], bytearray]] = {}
        self.h2.initiate_connection()

    def connection_lost(self, _: Exception | None) -> None:
        for done, *_ in self.calls.values():
            done.done() or done.set_exception(ConnectionResetError())

    def data_received(self, data: bytes) -> None:
        for event in self.h2.receive_data(data):
            if isinstance(event, events.ResponseReceived):
                self.calls[event.stream_id][1].update(event.headers)
            elif isinstance(event, events.DataReceived):
                self.calls[event.stream_id][2].extend(event.data)
                self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            elif isinstance(event, events.StreamEnded | events.StreamReset) and event.stream_id in self.calls:
                done, headers, body = self.calls.pop(event.stream_id)
                if isinstance(event, events.StreamEnded):
                    done.done() or done.set_result((int(headers[":status"]), headers, bytes(body)))
                else:
                    done.done() or done.set_exception(ConnectionAbortedError())
            elif isinstance(event, events.ConnectionTerminated):
                self.transport.close()
        self.transport.write(self.h2.data_to_send())


links: dict[str, Link] = {}
dialling: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)


async def request(url: str, method: str, path: str, headers: dict[str, str], body: Any) -> Answer:
    address, loop = url.removeprefix("http://"), asyncio.get_running_loop()
    async with dialling[url]:
        if url not in links or links[url].transport.is_closing():
            _, links[url] = await loop.create_connection(Link, *address.split(":"))
    link, done = links[url], loop.create_future()
    head = {":method": method, ":scheme": "http", ":authority": address, ":path": path, "content-type": "application/json", **headers}
    try:
        stream = link.h2.get_next_available_stream_id()
        link.h2.send_headers(stream, list(head.items()), end_stream=body is None)
        if body is not None:
            link.h2.send_data(stream, json.dumps(body).encode(), end_stream=True)
    except exceptions.ProtocolError as error:  # A paused gateway gives no more room.
        link.transport.abort()
        raise ConnectionAbortedError from error
    link.calls[stream] = done, {}, bytearray()
    link.transport.write(link.h2.data_to_send())
    return await asyncio.wait_for(done, 40)
