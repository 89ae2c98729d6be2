"""The gateway's JSON, where it differs from what callers see. Unknown members are ignored."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, Literal
from uuid import UUID

from pydantic import BaseModel

from .books import Entry
from .periods import ListedAccount
from .requests import Transfer
from .reservations import Notice


class Attempt(BaseModel):
    id: UUID


class Request(BaseModel):
    id: UUID | None = None
    status: Literal[
        "committed", "aborted", "pending", "awaiting_signatures", "unknown", "retryable"
    ]
    attempt: Attempt | None = None
    remembered_until_ms: int | None = None
    expires_ms: int
    reason: str | None = None
    missing_signatures: tuple[int, ...] = ()


class Problem(BaseModel):
    code: str
    detail: str
    next: str
    resume_after: int | None = None


class Network(BaseModel):
    manifest: str


class Abort(BaseModel):
    request: Request


class Line(BaseModel):
    """What a batch needs of its line. The rest is read as a single call's answer."""

    index: int
    http_status: int
    status: str | int
    seen: int = 0
    retry_after_s: int = 0
    detail: str = "the network has not decided it yet"


class Page(BaseModel):
    data: list[Entry]
    has_more: bool
    next: int
    next_page: str = ""
    height: int
    opening_balance: int | None = None
    closing_balance: int | None = None
    is_final: bool = False
    known_since_ms: int | None = None


class Accounts(BaseModel):
    data: list[ListedAccount]
    has_more: bool
    total: int
    cursor: int
    is_final: bool


class Notices(BaseModel):
    data: list[Notice]


def entries(after: int | None) -> dict[str, int | str]:
    """The query for the entries after a cursor, with all their fields."""
    fields: dict[str, int | str] = {"names": "true"}
    return fields if after is None else fields | {"after": after}


def first_ms(moment: datetime) -> int:
    """The first whole millisecond that is not before a moment."""
    return max(0, -((datetime.fromtimestamp(0, UTC) - moment) // timedelta(milliseconds=1)))


def transfer(transfer: Transfer) -> dict[str, Any]:
    debits, credits = _legs(transfer.debits), _legs(transfer.credits)
    body: dict[str, Any] = {"debits": debits, "credits": credits, "reference": transfer.reference}
    options = {"full_vote": transfer.full_vote, "end_to_end": transfer.end_to_end}
    options |= {"payer_name": transfer.payer_name, "payee_name": transfer.payee_name}
    return body | {name: value for name, value in options.items() if value}


def _legs(amounts: Mapping[str, int]) -> list[dict[str, Any]]:
    return [{"account": name, "amount": amount} for name, amount in amounts.items()]
