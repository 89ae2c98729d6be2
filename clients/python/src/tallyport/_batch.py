"""Sends many transfers together. A line is believed no more than a single call's answer is.

So this only collects the lines. Each then goes to its transfer's `Submission`, which demands the
proof. All are sent before any receipt is fetched, since keys expire and receipts do not.
"""

import json
import math
from collections.abc import Iterator, Mapping
from typing import Any

import httpx
from pydantic import ValidationError

from . import _wire
from ._connections import Connections
from ._http import GRACE_S, Patience, endure
from ._submission import Submission
from .errors import Refused
from .outcomes import Outcome, Unknown
from .requests import Transfer

_ROUTE = "/v1/transfers/batch"
_MAX_TRANSFERS = 1_000
_MAX_BYTES = 1_000_000
"""The gateway takes 1 MiB, which leaves room for the punctuation."""


def settle(
    connections: Connections, timeout: float, submissions: Mapping[str, Submission]
) -> dict[str, Outcome | Refused]:
    for submission in submissions.values():
        submission.check_sendable(_ROUTE, _body(submission))
    unanswered = Unknown(None, "the gateway gave no line for it")
    try:
        _send(connections, timeout, list(submissions.values()))
    except Refused as refusal:
        why = f"{refusal} This is not an outcome, so keep the key."
        unanswered = Unknown(None, why, None if refusal.is_final else refusal)
    except Exception as error:
        unanswered = Unknown(None, str(error))

    results: dict[str, Outcome | Refused] = {}
    patience, is_out_of_time = Patience(timeout), False
    for key, submission in submissions.items():
        if submission.answer is None:
            unsent = submission.unsendable()
            results[key] = submission.left_open(unanswered, patience) if unsent is None else unsent
        elif is_out_of_time:
            results[key] = Unknown(None, "there was no time left to fetch its receipt")
        else:
            submission.patience = patience
            try:
                results[key] = submission.post("/v1/transfers", _body(submission))
            except Refused as refusal:
                results[key] = refusal
            if isinstance(results[key], Unknown):
                is_out_of_time = patience.is_over()
            else:
                patience = Patience(timeout)
    return results


def _send(connections: Connections, timeout: float, waiting: list[Submission]) -> None:
    """Returns once each has an `answer` that a repeat would not change."""
    patience = Patience(timeout)
    while waiting := [it for it in waiting if it.unsendable() is None]:
        trouble, pauses_s = "the gateway's answer lacked its line", []
        try:
            batches = list(_batches(waiting))
            for batch in batches:
                # They share one wait, or the last keys would expire behind undecided transfers.
                wait = math.ceil(patience.wait_s() / len(batches))
                for line, text in _lines(connections.pool(), patience, wait, batch):
                    connections.note(line.seen)
                    is_open = line.status == "pending" or line.http_status == 429
                    if is_open or line.http_status >= 500:
                        if 0 <= line.index < len(batch):
                            batch[line.index][0].hear(
                                httpx.Response(line.http_status, content=text)
                            )
                        trouble = line.detail
                        pauses_s.append(line.retry_after_s)
                    elif 0 <= line.index < len(batch) and batch[line.index][0].answer is None:
                        batch[line.index][0].answer = httpx.Response(line.http_status, content=text)
                        patience = Patience(timeout)
        except (httpx.RequestError, ValidationError) as error:
            trouble = f"the gateway did not answer: {error!r}"
        if waiting := [it for it in waiting if it.answer is None]:
            patience.pause(trouble, min(pauses_s, default=0))


def _batches(submissions: list[Submission]) -> Iterator[list[tuple[Submission, bytes]]]:
    batch: list[tuple[Submission, bytes]] = []
    size = 0
    for submission in submissions:
        key = {"idempotency_key": submission.headers["Idempotency-Key"]}
        text = json.dumps(key | _body(submission)).encode()
        if len(batch) == _MAX_TRANSFERS or size + len(text) > _MAX_BYTES:
            yield batch
            batch, size = [], 0
        batch.append((submission, text))
        size += len(text)
    yield batch


def _lines(
    http: httpx.Client, patience: Patience, wait: int, batch: list[tuple[Submission, bytes]]
) -> Iterator[tuple[_wire.Line, bytes]]:
    with http.stream(
        "POST",
        _ROUTE,
        params={"wait": wait},
        headers={"Content-Type": "application/json"},
        content=b'{"transfers":[%b]}' % b",".join(text for _, text in batch),
        timeout=patience.wait_s() + GRACE_S,
    ) as response:
        if not response.is_success:
            endure(response, patience)
            return
        # `iter_lines` would also split at a U+2028 in a reference.
        rest = b""
        for piece in response.iter_bytes():
            *texts, rest = (rest + piece).split(b"\n")
            yield from ((_wire.Line.model_validate_json(text), text) for text in texts)


def _body(submission: Submission) -> dict[str, Any]:
    assert isinstance(submission.action, Transfer)
    return _wire.transfer(submission.action)
