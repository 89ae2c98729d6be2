"""A client's connections to its gateway, which no two processes ever share.

A forked process inherits open sockets, and locks that threads which it lacks may hold. So each
process makes its own at its first call, and never touches those that it inherited.

A call also carries a random mark, which a gateway repeats. An answer with another call's mark
counts as a broken connection, whoever has mixed the two up.
"""

import os
import re
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from threading import Lock

import httpx

_SEEN = "Tallyport-Seen"
_CALL = "Tallyport-Call"

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> tuple[int, int]:
    """A server that is written in C may fork without Python's hooks, and an id may be reused."""
    return os.getpid(), _forks


@dataclass
class _Own:
    """What one process has."""

    pool: httpx.Client
    feeds: set[httpx.Client] = field(default_factory=set)
    lock: Lock = field(default_factory=Lock)


class Connections:
    """It also carries the highest `Tallyport-Seen` of any answer into every later call."""

    def __init__(self, make: Callable[[], httpx.Client], seen: int) -> None:
        self.seen = seen
        self._make = make
        self._is_closed = False
        self._by_process = {this_process(): _Own(self._open())}

    def pool(self) -> httpx.Client:
        """The connections that this process's threads share."""
        return self._own().pool

    @contextmanager
    def for_feed(self) -> Iterator[httpx.Client]:
        """A connection with locks of its own, which a process that inherits it can safely close."""
        feeds, http = self._own().feeds, self._open()
        feeds.add(http)
        try:
            if self._is_closed:
                raise RuntimeError("the client has been closed")
            yield http
        finally:
            feeds.discard(http)
            http.close()

    def note(self, height: int) -> None:
        with self._own().lock:
            self.seen = max(self.seen, height)

    def close(self) -> None:
        self._is_closed = True
        if (own := self._by_process.get(this_process())) is not None:
            for http in [own.pool, *own.feeds]:
                http.close()

    def _own(self) -> _Own:
        if (own := self._by_process.get(process := this_process())) is None:
            # No lock could guard this. Of several threads, the first to get here decides.
            own = self._by_process.setdefault(process, _Own(self._open()))
            for inherited in set(self._by_process) - {process}:
                self._by_process.pop(inherited, None)
            if self._is_closed:
                own.pool.close()
        return own

    def _open(self) -> httpx.Client:
        http = self._make()
        http.event_hooks = {"request": [self._send], "response": [self._receive]}
        return http

    def _send(self, request: httpx.Request) -> None:
        request.headers.update({_SEEN: str(self.seen), _CALL: secrets.token_hex(8)})

    def _receive(self, response: httpx.Response) -> None:
        # A proxy's own answer has no mark, and some proxies drop the gateway's.
        if response.headers.get(_CALL) not in (None, response.request.headers[_CALL]):
            raise httpx.RemoteProtocolError("the answer is to another call")
        if re.fullmatch("[0-9]{1,19}", height := response.headers.get(_SEEN, "")):
            self.note(int(height))
