"""The figures of a period, as `docs/end-of-day.md` describes them.

Each has `is_final`, which is false if its period is not over. It then reaches to the present.
"""

from dataclasses import dataclass
from typing import Literal

from .books import Entry


@dataclass(frozen=True)
class Position:
    """Gross amounts against one other cooperative."""

    cooperative: int
    paid: int
    received: int
    net: int
    """`received - paid`."""


@dataclass(frozen=True)
class Positions:
    """A period's positions. `credits - debits` equals `net + issued - redeemed`."""

    data: list[Position]
    net: int
    issued: int
    redeemed: int
    debits: int
    credits: int
    after: int
    """The period has the entries after this cursor."""
    cursor: int
    """The cursor of its last entry."""
    is_final: bool


@dataclass(frozen=True)
class DatedBalance:
    """An account's money after the cooperative's entry `cursor`, including what was held."""

    account: str
    balance: int
    cursor: int
    is_final: bool


@dataclass(frozen=True)
class ListedAccount:
    """An account in a list."""

    account: str
    status: Literal["open", "blocked", "frozen", "closed"]
    """Its status now, whatever the date of the list."""
    balance: int


@dataclass(frozen=True)
class AccountList:
    """All of the cooperative's accounts, after its entry `cursor`."""

    data: list[ListedAccount]
    total: int
    cursor: int
    is_final: bool


@dataclass(frozen=True)
class PeriodStatement:
    """All of a period's entries, between the balances at its ends."""

    opening_balance: int
    entries: list[Entry]
    closing_balance: int
    is_final: bool
