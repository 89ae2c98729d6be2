"""Calls that are repeated until they are answered. Every call to a gateway is safe to repeat."""

import random
import time
from collections.abc import Callable, Mapping
from typing import Any

import httpx
from pydantic import ValidationError

from . import _wire
from .errors import Refused, Unavailable

_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 2.0

_LONGEST_WAIT_S = 15
_LONGEST_WORK_S = 3600

# How much longer than it was asked to wait the gateway may take.
GRACE_S = 2.0

_ABORTED = 402


class Patience:
    """The time that one call of the client has, and what has gone wrong in it."""

    def __init__(self, timeout: float) -> None:
        self._deadline = time.monotonic() + timeout
        self._pause = _FIRST_PAUSE_S

    def wait_s(self) -> int:
        """How long the gateway may keep one attempt waiting."""
        return min(_LONGEST_WAIT_S, self.work_s())

    def work_s(self) -> int:
        """How long it may work on a report, which another attempt would only begin again."""
        return int(max(0, min(_LONGEST_WORK_S, self._deadline - time.monotonic())))

    def is_over(self) -> bool:
        return time.monotonic() >= self._deadline

    def pause(self, trouble: str, at_least: float = 0) -> None:
        """Sleeps before another attempt, or raises `Unavailable` if there is no time for one."""
        pause = max(at_least, self._pause * random.uniform(0.5, 1))
        if time.monotonic() + pause >= self._deadline:
            raise Unavailable(trouble)
        time.sleep(pause)
        self._pause = min(2 * self._pause, _LONGEST_PAUSE_S)


def call(
    http: httpx.Client,
    patience: Patience,
    method: str,
    path: str,
    *,
    waits: bool = False,
    is_report: bool = False,
    params: Mapping[str, int | str] | None = None,
    headers: Mapping[str, str] | None = None,
    json: Any = None,
    content: bytes | None = None,
    before: Callable[[], None] = lambda: None,
    heard: Callable[[httpx.Response], None] = lambda _: None,
) -> httpx.Response:
    """A success or an abort. Raises `Refused` or, when patience is at an end, `Unavailable`.

    `before` may forbid each sending by raising, and `heard` is shown every other response.
    """
    while True:
        before()
        wait = patience.work_s() if is_report else patience.wait_s()
        query = {**(params or {}), "wait": wait} if waits else params
        try:
            response = http.request(
                method,
                path,
                params=query,
                headers=headers,
                json=json,
                content=content,
                timeout=wait + GRACE_S,
            )
        except httpx.RequestError as error:
            patience.pause(f"the gateway did not answer: {error!r}")
            continue
        if is_answer(response):
            return response
        heard(response)
        endure(response, patience)


def is_answer(response: httpx.Response) -> bool:
    return response.is_success or response.status_code == _ABORTED


def endure(response: httpx.Response, patience: Patience) -> None:
    """Raises the gateway's refusal, or pauses after trouble that may pass."""
    status = response.status_code
    try:
        problem = _wire.Problem.model_validate_json(response.read())
    except ValidationError:
        # This is some proxy's word, and the gateway may have acted all the same.
        patience.pause(f"the answer was HTTP {status}, and not the gateway's")
        return
    if response.is_client_error and status != httpx.codes.TOO_MANY_REQUESTS:
        raise Refused(status, problem.code, problem.detail, problem.next, problem.resume_after)
    retry_after = response.headers.get("retry-after", "")
    patience.pause(problem.detail, float(retry_after) if retry_after.isdecimal() else 0)
