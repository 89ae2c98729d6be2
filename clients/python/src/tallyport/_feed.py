"""Follows the gateway's feed across broken connections, with no gap and no repeat."""

from collections.abc import Generator

import httpx
from httpx_sse import connect_sse
from pydantic import TypeAdapter, ValidationError

from . import _cursors, _wire
from ._connections import Connections, this_process
from ._http import Patience, endure
from .books import Entry
from .errors import Unavailable

# The gateway sends a comment more often than this, so a longer silence is a dead connection.
_SILENCE_S = 45.0

_ENTRY = TypeAdapter(Entry)


def follow(
    connections: Connections, after: int | None, timeout: float
) -> Generator[Entry, None, None]:
    patience = Patience(timeout)
    while True:
        trouble, was_served, process = "the gateway ended the feed", False, this_process()
        try:
            query = _wire.entries(after)
            with (
                connections.for_feed() as http,
                connect_sse(http, "GET", "/v1/feed", params=query, timeout=_SILENCE_S) as source,
            ):
                was_served = "text/event-stream" in source.response.headers.get("content-type", "")
                if not was_served:
                    endure(source.response, patience)
                    continue
                for event in source.iter_sse():
                    if event.event == "entry":
                        entry = _successor(after, event.data)
                        after = entry.cursor
                        connections.note(entry.height)
                        yield entry
                        if this_process() != process:
                            # Whatever this process read from here on, its parent would miss.
                            break
        except httpx.RequestError as error:
            trouble = f"the gateway did not answer: {error!r}"
        if was_served:
            patience = Patience(timeout)
        if this_process() == process:
            patience.pause(trouble)


def _successor(after: int | None, data: str) -> Entry:
    try:
        entry = _ENTRY.validate_json(data)
    except ValidationError as error:
        raise Unavailable(f"the entry after {after} cannot be read") from error
    if after is not None and not _cursors.follows(entry.cursor, after):
        raise Unavailable(f"the gateway sent entry {entry.cursor} after entry {after}")
    return entry
