"""Idempotency keys. A key says when it was made, and must first be sent within a minute of that.

From then on it has one outcome for ever, at every gateway of its cooperative.
"""

import secrets
import time
from datetime import UTC, datetime
from uuid import UUID

_VERSION_7 = 0x7 << 76
_RFC_VARIANT = 0b10 << 62


def new_key() -> str:
    """A new UUIDv7. Store it with the payment, before you call."""
    # Generators that keep their UUIDs in order run ahead of the clock when asked for many at once.
    random = secrets.randbits(12) << 64 | secrets.randbits(62)
    return str(UUID(int=time.time_ns() // 1_000_000 << 80 | _VERSION_7 | _RFC_VARIANT | random))


def dated_key(name: str, created: datetime) -> str:
    """The key of a payment that already has a name and a time of creation in your own books.

    The same two always give the same key, so nothing more need be stored. Never pass the present
    time to a repeat: that is another key, and it pays again.
    """
    if created.utcoffset() is None:
        raise ValueError("the time of creation needs a time zone")
    return f"{created.astimezone(UTC):%Y-%m-%dT%H:%M:%S.%f}Z/{name}"
