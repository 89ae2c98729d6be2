"""The gateway's JSON, where it differs from what callers see. Unknown members are ignored."""

import re
from collections.abc import Mapping
from datetime import UTC, date, datetime, time, timedelta
from typing import Any, Literal
from uuid import UUID

from pydantic import BaseModel

from .books import Entry
from .requests import Transfer


class Request(BaseModel):
    id: UUID
    status: Literal["committed", "aborted", "pending", "awaiting_signatures", "unknown"]
    expires_ms: int
    reason: str | None = None
    missing_signatures: tuple[int, ...] = ()


class Problem(BaseModel):
    code: str
    detail: str
    next: str
    resume_after: int | None = None


class Abort(BaseModel):
    request: Request


class Page(BaseModel):
    data: list[Entry]
    has_more: bool
    next: int


def account(text: str) -> str:
    """Accepts only the spelling that receipts have, which is also safe in a path."""
    if re.fullmatch("(0|[1-9][0-9]*):(0|[1-9][0-9]*)", text) is None:
        raise ValueError(f"{text!r} is not an account such as '1:7'")
    return text


def start(after: int | None) -> dict[str, int]:
    return {} if after is None else {"after": after}


def period(since: date | None, before: date | None) -> dict[str, int]:
    bounds = {"from_ms": since, "before_ms": before}
    return {name: _first_ms(bound) for name, bound in bounds.items() if bound is not None}


def _first_ms(bound: date) -> int:
    """The first whole millisecond that is not before a moment, or before a day's start."""
    moment = bound if isinstance(bound, datetime) else datetime.combine(bound, time(), UTC)
    if moment.utcoffset() is None:
        raise ValueError(f"{moment} has no time zone")
    return max(0, -((datetime.fromtimestamp(0, UTC) - moment) // timedelta(milliseconds=1)))


def transfer(transfer: Transfer) -> dict[str, Any]:
    debits, credits = _legs(transfer.debits), _legs(transfer.credits)
    body: dict[str, Any] = {"debits": debits, "credits": credits, "reference": transfer.reference}
    return body | {"full_vote": True} if transfer.full_vote else body


def _legs(amounts: Mapping[str, int]) -> list[dict[str, Any]]:
    for amount in amounts.values():
        if type(amount) is not int:
            raise TypeError(f"{amount!r} is not whole minor units, such as 1250 for 12.50")
    return [{"account": account(name), "amount": amount} for name, amount in amounts.items()]
