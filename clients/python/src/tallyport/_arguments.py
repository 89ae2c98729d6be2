"""Checks what callers pass, before anything is sent. Each error names its argument."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import UTC, date, datetime, time
from operator import index
from typing import SupportsIndex, TypeVar
from uuid import UUID

import httpx

from .requests import Purpose, Transfer

T = TypeVar("T")

Legs = Mapping[str, int] | Iterable[tuple[str, int]]


def must_be(name: str, wanted: str, given: str) -> str:
    return f"`{name}` must be {wanted}, and not {given}"


def of_type(name: str, value: object, kind: type[T], wanted: str) -> T:
    if not isinstance(value, kind):
        raise _wrong_type(name, wanted, value)
    return value


def _wrong_type(name: str, wanted: str, value: object) -> TypeError:
    """It leaves out the value, which may be a secret."""
    given = "None" if value is None else f"of type {type(value).__name__}"
    return TypeError(must_be(name, wanted, given))


def integer(name: str, value: object, wanted: str = "a whole number") -> int:
    if isinstance(value, bool) or not isinstance(value, SupportsIndex):
        raise _wrong_type(name, wanted, value)
    return index(value)


def natural(name: str, value: object) -> int:
    if (number := integer(name, value)) < 0:
        raise ValueError(must_be(name, "0 or more", str(number)))
    return number


def seconds(name: str, value: object) -> float:
    if not isinstance(value, int | float):
        raise _wrong_type(name, "a number of seconds", value)
    if not value >= 0:
        raise ValueError(must_be(name, "0 or more seconds", str(value)))
    return value


def file(value: object) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise _wrong_type("file", "a file's bytes, as from Path.read_bytes()", value)
    return bytes(value)


def visible(name: str, value: object) -> str:
    wanted = "1 to 255 visible ASCII characters, with no space"
    if re.fullmatch("[!-~]{1,255}", text := of_type(name, value, str, "text")) is None:
        raise ValueError(f"`{name}` must be {wanted}")
    return text


def address(name: str, value: object) -> httpx.URL:
    wanted = "an address that begins with http:// or https://, with any port below 65536"
    with suppress(httpx.InvalidURL):
        url = httpx.URL(of_type(name, value, str, wanted).strip())
        # The resolver would wrap a larger port around, and the token go to another server.
        if url.scheme in ("http", "https") and url.host and 0 <= (url.port or 0) < 2**16:
            return url
    raise ValueError(f"`{name}` must be {wanted}, such as 'http://127.0.0.1:8401'")


def request_name(name: str, value: object) -> str:
    """`SUBMITTER.ID` or a bare id, as a gateway spells it."""
    if isinstance(value, str) and (parts := re.fullmatch(r"([0-9]+)\.(.*)", value)):
        return f"{int(parts[1])}.{uuid(name, parts[2])}"
    return str(uuid(name, value))


def uuid(name: str, value: object) -> UUID:
    if isinstance(value, UUID):
        return value
    with suppress(ValueError):
        return UUID(of_type(name, value, str, "a UUID"))
    raise ValueError(must_be(name, "a UUID", repr(value)))


def moment(name: str, value: object) -> datetime:
    """A datetime that has a zone, or its text."""
    wanted = "a datetime, or text such as '2027-01-31T09:00Z'"
    try:
        parsed = datetime.fromisoformat(value) if isinstance(value, str) else value
    except ValueError:
        raise ValueError(must_be(name, wanted, repr(value))) from None
    if (checked := of_type(name, parsed, datetime, wanted)).utcoffset() is None:
        raise ValueError(f"`{name}` must be one moment, but {checked} has no time zone")
    return checked


def day_or_moment(name: str, value: object) -> datetime:
    """A day stands for its start, in UTC."""
    if isinstance(value, str):
        with suppress(ValueError):
            value = date.fromisoformat(value)
    if isinstance(value, str | datetime):
        return moment(name, value)
    day = of_type(name, value, date, "a date or a datetime, or text such as '2027-01-31'")
    return datetime.combine(day, time(), UTC)


def account(value: object) -> str:
    """Accepts only the spelling that receipts have, which is also safe in a path."""
    wanted = "text such as '1:7'"
    text = of_type("account", value, str, wanted)
    numbers = re.fullmatch("(0|[1-9][0-9]{0,9}):(0|[1-9][0-9]{0,19})", text)
    if numbers is None or int(numbers[1]) >= 2**32 or int(numbers[2]) >= 2**64:
        wanted += ", of numbers below 2^32 and 2^64 with no leading zero"
        raise ValueError(must_be("account", wanted, repr(text)))
    return text


def text(name: str, value: object) -> str:
    """None stands for no text."""
    checked = "" if value is None else of_type(name, value, str, "text")
    if re.search("[\ud800-\udfff]", checked):
        raise ValueError(must_be(name, "valid Unicode", ascii(checked)))
    return checked


def transfer(
    debits: object,
    credits: object,
    reference: object,
    full_vote: object,
    end_to_end: object,
    purpose: object,
    payer_name: object = "",
    payee_name: object = "",
) -> Transfer:
    if purpose != Purpose():
        raise ValueError(must_be("purpose", "that of a payment", repr(purpose)))
    return Transfer(
        _legs("debits", debits),
        _legs("credits", credits),
        text("reference", reference),
        of_type("full_vote", full_vote, bool, "True or False"),
        text("end_to_end", end_to_end),
        payer_name=text("payer_name", payer_name),
        payee_name=text("payee_name", payee_name),
    )


def _legs(name: str, value: object) -> dict[str, int]:
    wanted = "accounts with their amounts, such as {'1:7': 1250} or [('1:7', 1250)]"
    # A pandas Series has items, but is no Mapping.
    pairs = value.items() if hasattr(value, "items") else value
    if not isinstance(pairs, Iterable):
        raise _wrong_type(name, wanted, value)
    legs: dict[str, int] = {}
    for pair in pairs:
        if not isinstance(pair, tuple | list) or len(pair) != 2:
            raise _wrong_type(name, wanted, value)
        if (named := account(pair[0])) in legs:
            raise ValueError(must_be(name, "of different accounts", f"of {named} twice"))
        legs[named] = integer("amount", pair[1], "whole minor units, such as 1250 for 12.50 euros")
    return legs
