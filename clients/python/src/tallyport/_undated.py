"""Sees a transfer through whose key has no date.

The gateway gives each attempt an id of its own, so the transfer is known by its once-key, which is
worked out here. Only a receipt with that once-key is believed. The ledger forgets the key after
seven days, so a call stops sending it after one, even if its process was paused meanwhile.
"""

import time
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any
from uuid import UUID

import httpx
from pydantic import ValidationError

from . import _wire
from ._http import GRACE_S, Patience, call
from ._submission import Submission, outcome_of
from .errors import Refused, Unavailable
from .keys import unquoted
from .outcomes import Outcome, Unknown
from .receipt import Receipt

_LONGEST_CALL_S = 86_400
_TOO_LONG = "the call began over a day ago, so it has stopped repeating its key"


def _clocks() -> tuple[float, float]:
    """The first can be put back, and the second may stand still while the machine sleeps."""
    return time.time(), time.monotonic()


@dataclass(kw_only=True)
class UndatedSubmission(Submission):
    once_name: str
    began: tuple[float, float] = field(default_factory=_clocks)
    remembered_until_ms: int | None = None
    aborted: UUID | None = None
    """The latest attempt that is said to have been aborted without spending the key."""

    def unsendable(self) -> Unknown | None:
        spent = (now - then for now, then in zip(_clocks(), self.began, strict=True))
        return Unknown(None, _TOO_LONG) if max(spent) > _LONGEST_CALL_S else self._used_unquoted

    @cached_property
    def _used_unquoted(self) -> Unknown | None:
        """Earlier clients paid a key with quotes of its own under the key within those."""
        key = unquoted(self.headers["Idempotency-Key"])
        if not key.startswith('"'):
            return None
        why = f"this call sent nothing, since an earlier client may have paid it under {key}"
        try:
            call(self.http, self.patience, "GET", "/v1/transfers", params={"key": key})
        except Refused as refusal:
            if refusal.code in ("not_found", "invalid_request", "idempotency_key_undated"):
                return None
            return Unknown(None, f"{why}: {refusal}")
        except Unavailable as error:
            return Unknown(None, f"{why}: {error}")
        return Unknown(None, f"{why}, which has been used. Look that key up")

    def post(self, path: str, body: Any) -> Outcome:
        outcome = super().post(path, body)
        if isinstance(outcome, Unknown):
            return self.left_open(outcome, Patience(GRACE_S))
        return replace(outcome, remembered_until_ms=self.remembered_until_ms)

    def hear(self, response: httpx.Response) -> None:
        try:
            self._acknowledge(_wire.Abort.model_validate_json(response.content).request)
        except ValidationError:
            return

    def left_open(self, outcome: Unknown, patience: Patience) -> Unknown:
        outcome = replace(outcome, remembered_until_ms=self.remembered_until_ms)
        if self.aborted is None or outcome.attempt is not None or patience.is_over():
            return outcome
        self.patience = patience
        try:
            receipt = self._receipt(self.aborted)
        except Exception:
            return outcome
        is_own = receipt.is_retryable and receipt.action == self.action
        return replace(outcome, attempt=receipt) if is_own else outcome

    def _check_time(self) -> None:
        if (unsent := self.unsendable()) is not None:
            raise Unavailable(unsent.why)

    def _holder(self) -> UUID:
        key = {"key": self.headers["Idempotency-Key"]}
        found = call(self.http, self.patience, "GET", "/v1/transfers", waits=True, params=key)
        request = _wire.Request.model_validate_json(found.content)
        holder = request.attempt.id if request.attempt else request.id
        if holder is None:
            raise Unavailable("the key is said to have another body, which has no receipt yet")
        return holder

    def _acknowledge(self, request: _wire.Request) -> None:
        self.remembered_until_ms = request.remembered_until_ms or self.remembered_until_ms
        self.aborted = request.attempt.id if request.attempt else self.aborted

    def _receipt(self, id: UUID) -> Receipt:
        receipt = super()._receipt(id)
        once = receipt.once
        if once is None or not once.is_undated_keys or once.name != self.once_name:
            raise Unavailable("the gateway gave the receipt of another key")
        if receipt.void is not None:
            raise Unavailable("the gateway gave the receipt of a void attempt")
        return receipt

    def _conclude(self, request: _wire.Request) -> Outcome:
        if request.id is None:
            return Unknown(None, "the key's transfer is older than the network or its retention")
        receipt = self._receipt(request.id)
        if receipt.action != self.action:
            return Unknown(None, "the gateway gave the receipt of another request")
        return outcome_of(receipt)
