"""What a gateway posts, as `docs/webhooks.md` describes it. It is taken on the gateway's word."""

import hmac
import re
import time
from base64 import b64decode, b64encode
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Protocol

from pydantic import TypeAdapter, ValidationError

from ._arguments import of_type
from .books import Entry
from .errors import InvalidWebhook
from .reservations import Notice

_TOLERANCE_S = 300


class Headers(Protocol):
    """A call's headers, as any framework has them. Names may be in any case."""

    def items(self) -> Iterable[tuple[str, Any]]: ...


@dataclass(frozen=True)
class Undone:
    """A resume of the shard has undone any event of this stream between these two cursors.

    Reverse those, and forget their ids. All that stands comes again, with a higher cursor.
    """

    after: int
    before: int


@dataclass(frozen=True)
class Event:
    """One entry, one notice, or the news that some were undone."""

    id: str
    """The same at every gateway and on every attempt. Book each id once."""
    type: str
    """`entry.created`, `notice.created`, `entry.undone` or `notice.undone`."""
    timestamp: datetime
    data: Entry | Notice | Undone


@dataclass(frozen=True)
class Delivery:
    """How far a gateway has delivered the entries, or the notices."""

    delivered: int
    latest: int
    lag_ms: int
    error: str | None = None
    """Why the latest attempt failed, if it did."""


@dataclass(frozen=True)
class WebhookStatus:
    """How a gateway's webhook stands."""

    entries: Delivery
    notices: Delivery


@dataclass(frozen=True)
class _Envelope:
    id: str
    type: str
    timestamp: datetime
    data: Any


_ENVELOPE = TypeAdapter(_Envelope)
_BATCH = TypeAdapter(list[_Envelope])
_SHAPES: dict[str, TypeAdapter[Any]] = {
    "entry.created": TypeAdapter(Entry),
    "notice.created": TypeAdapter(Notice),
    "entry.undone": TypeAdapter(Undone),
    "notice.undone": TypeAdapter(Undone),
}


def verify_webhook(body: bytes, headers: Headers, secret: str) -> list[Event]:
    """The events of a message, in order, but for any of a type that is not known here.

    `secret` is `whsec_…`, or several with white space between. It raises `InvalidWebhook` unless
    one of them has signed this very body, within five minutes of now.
    """
    of_type("body", body, bytes, "the call's bytes, as they came")
    keys, given = _keys(secret), {name.lower(): str(value) for name, value in headers.items()}
    id, sent_s = given.get("webhook-id", ""), given.get("webhook-timestamp", "")
    if not re.fullmatch("[0-9]{1,12}", sent_s) or abs(int(sent_s) - time.time()) > _TOLERANCE_S:
        raise InvalidWebhook("its webhook-timestamp is not within five minutes of now")
    signed = f"{id}.{sent_s}.".encode(errors="replace") + body
    right = [b"v1," + b64encode(hmac.digest(key, signed, "sha256")) for key in keys]
    offered = given.get("webhook-signature", "").encode(errors="replace").split()
    if not any(hmac.compare_digest(one, other) for one in right for other in offered):
        raise InvalidWebhook("it has no signature by this secret")
    try:
        return _events(_ENVELOPE.validate_json(body))
    except ValidationError as error:
        raise InvalidWebhook("it is signed, but is no message of a gateway") from error


def _keys(secret: str) -> list[bytes]:
    lines = of_type("secret", secret, str, "text").split()
    with suppress(ValueError):
        keys = [b64decode(line.removeprefix("whsec_"), validate=True) for line in lines]
        if keys and all(len(key) >= 24 for key in keys):
            return keys
    raise ValueError("`secret` must be whsec_ and at least 24 bytes in base64")


def _events(it: _Envelope) -> list[Event]:
    if it.type in ("entry.batch", "notice.batch"):
        return [event for inner in _BATCH.validate_python(it.data) for event in _events(inner)]
    if (shape := _SHAPES.get(it.type)) is None:
        return []
    return [Event(it.id, it.type, it.timestamp, shape.validate_python(it.data))]
