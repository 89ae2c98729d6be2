"""Idempotency keys. Your own id for a payment is one, and is remembered for seven days.

A dated key says when it was made, and must first be sent within a minute of that. From then on it
has one outcome for ever. Both kinds work at every gateway of their cooperative.
"""

import re
import secrets
import time
from datetime import UTC, datetime, timedelta
from uuid import UUID

from . import _arguments
from ._primitives import keyed_hash

_VERSION_7 = 0x7 << 76
_RFC_VARIANT = 0b10 << 62
_FREE_BITS = 0xFFF << 64 | (1 << 62) - 1

_UUID_7 = re.compile(r"(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
_RFC_3339 = re.compile(
    r"(?i)(?P<minute>\d{4}-\d\d-\d\dT\d\d:\d\d):(?P<second>[0-5]\d|60)"
    r"(\.(?P<fraction>\d{1,9}))?(?P<zone>Z|[+-]\d\d:[0-5]\d)"
)
_UUID = re.compile(r"(?i)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_LIKE_A_TIME = re.compile(r"[+-]?(\d{10,}(\.[^/]*)?|(\d{8,}[Tt]|(\d{4}|\d{6})-\d\d-\d\d)[^/]*)/.*")
_OTHER_SPELLING = re.compile(r"(?i)([+-]\d{12}|[+-]?[\d-]{8,}T[\d:.,]+[Z+-].*)/.+")


def new_key() -> str:
    """A new UUIDv7. Store it with the payment, before you call."""
    # Generators that keep their UUIDs in order run ahead of the clock when asked for many at once.
    random = secrets.randbits(12) << 64 | secrets.randbits(62)
    return str(UUID(int=time.time_ns() // 1_000_000 << 80 | _VERSION_7 | _RFC_VARIANT | random))


def dated_key(name: str | int | UUID, created: datetime | str) -> str:
    """The key of a payment that already has a name and a time of creation in your own books.

    The same two always give the same key, so nothing more need be stored. Never pass the present
    time to a repeat: that is another key, and it pays again.
    """
    if not isinstance(name, str | UUID):
        name = _arguments.integer("name", name, "text, a whole number or a UUID")
    return f"{_arguments.moment('created', created).astimezone(UTC):%Y-%m-%dT%H:%M:%S.%f}Z/{name}"


def unquoted(key: str) -> str:
    """A key without the double quotes that the IETF's draft puts around it."""
    if not key.startswith('"'):
        return key
    if re.fullmatch(r'"([^"\\]|\\["\\])*"', key) is None:
        raise ValueError("the quotes of `idempotency_key` are not those of RFC 8941")
    return re.sub(r"\\(.)", r"\1", key[1:-1])


def spelled(bare: str) -> str:
    """An unquoted key as it must be sent, which is in quotes if it begins with one."""
    return '"' + re.sub(r'(["\\])', r"\\\1", bare) + '"' if bare.startswith('"') else bare


def request_id(key: str) -> UUID | None:
    """The id that a gateway gives to a key's request, or `None` if the key has no time."""
    key = unquoted(key)
    if _UUID_7.fullmatch(key):
        return UUID(key)
    made, _, name = key.partition("/")
    if not name or (time_ns := _unix_ns(made)) is None:
        return None
    hashed = time_ns.to_bytes(16, "little"), len(name).to_bytes(4, "little"), name.encode()
    bits = int.from_bytes(keyed_hash("tallyport idempotency key", *hashed)[:10]) & _FREE_BITS
    return UUID(int=time_ns // 1_000_000 << 80 | _VERSION_7 | _RFC_VARIANT | bits)


def once_name(key: str) -> str | None:
    """The name of an undated key's once-key, or `None` if the key has a time or seems to."""
    key = unquoted(key)
    if _UUID_7.fullmatch(key) or _LIKE_A_TIME.fullmatch(key):
        return None
    texts = b"idempotency key", (key.lower() if _UUID.fullmatch(key) else key).encode()
    hashed = (len(it).to_bytes(4, "little") + it for it in texts)
    return keyed_hash("tallyport once", *hashed)[:16].hex()


def alias(submitter: int, id: UUID) -> UUID:
    """What the entries of other cooperatives call a transfer."""
    digest = keyed_hash("tallyport request alias", submitter.to_bytes(4, "little"), id.bytes)
    return UUID(bytes=id.bytes[:6] + digest[:10], version=5)


def spellings(name: str) -> list[str]:
    """Every way to name the request `SUBMITTER.ID`: by its id or its alias, bare or not."""
    submitter, _, id = name.partition(".")
    ids = UUID(id), alias(int(submitter), UUID(id))
    return [f"{prefix}{it}" for prefix in (f"{submitter}.", "") for it in ids]


def may_be_dated(key: str) -> bool:
    """Whether a gateway, which takes much of ISO 8601, might read a time in this key."""
    return _OTHER_SPELLING.fullmatch(key) is not None


def _unix_ns(text: str) -> int | None:
    if re.fullmatch("[0-9]{13}", text):
        return int(text) * 1_000_000
    if (parts := _RFC_3339.fullmatch(text.upper())) is None:
        return None
    try:
        minute = datetime.fromisoformat(parts["minute"] + parts["zone"])
    except ValueError:
        return None
    # A leap second counts as the second before it.
    seconds = (minute - datetime.fromtimestamp(0, UTC)) // timedelta(seconds=1)
    seconds += min(int(parts["second"]), 59)
    return seconds * 10**9 + int((parts["fraction"] or "").ljust(9, "0")) if seconds >= 0 else None
