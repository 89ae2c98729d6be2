"""Accounts and their entries. The gateway has verified their proofs; this client takes its word."""

from dataclasses import dataclass
from typing import Literal
from uuid import UUID


@dataclass(frozen=True)
class Account:
    """An account, as of the block at `height`."""

    account: str
    status: Literal["open", "blocked", "frozen", "closed"]
    balance: int
    """Its money, including what is held."""
    held: int
    """What reservations and transfers under way may yet take."""
    shard: int
    height: int


@dataclass(frozen=True)
class Caps:
    """The cooperative's caps and the position that they bound, as of the block at `height`."""

    net_debit: int
    """`paid + held - settled`. It is negative if the other cooperatives owe this one."""
    paid: int
    """What it has paid to others, less the credits from them that its shard has applied."""
    held: int
    """What its reservations and its transfers under way hold for others."""
    settled: int
    """The sum of its settlements. What it has paid in is positive."""
    settlements: int
    height: int
    max_payment: int | None = None
    """The most that one transfer may pay to one account of another cooperative."""
    net_debit_cap: int | None = None
    headroom: int | None = None
    """`net_debit_cap - net_debit`, if there is such a cap."""


@dataclass(frozen=True)
class Entry:
    """One debit or credit of one of the cooperative's accounts."""

    cursor: int
    """Its place among all of the cooperative's entries, from 1. Only a resume leaves a gap."""
    account: str
    side: Literal["debit", "credit"]
    amount: int
    balance: int
    """The account's, after this."""
    transfer: UUID
    """The id of an own transfer, or the alias of another cooperative's, which is no id."""
    submitter: int
    reference: str
    height: int
    time_ms: int
    name: str = ""
    """`SUBMITTER.ID`, with the id that the submitter knows. A gateway always gives it."""
    payer: str | None = None
    """The account that paid a credit, unless there were several, or it is from before format 2."""
    payee: str | None = None
    """The account that a debit paid, likewise."""
    end_to_end: str = ""
    """The payer's own id for the payment."""
    return_of: UUID | None = None
    """If it is a return, the `transfer` of the entry that it pays back."""
    return_reason: str | None = None
    booked_ms: int | None = None
    """The date at which it counts in a period. A gateway always gives it."""
    payer_name: str = ""
    """In a credit, what the payer's cooperative has called the payer, if anything."""
    payee_name: str = ""
    names_sealed: bool = False
    """Whether it has names that the gateway cannot open."""


@dataclass(frozen=True)
class Found:
    """All the entries that a search has found, oldest first."""

    entries: list[Entry]
    known_since_ms: int | None
    """If it is set, earlier entries could not be searched, as when they have been pruned."""


@dataclass(frozen=True)
class Progress:
    """How far a gateway has got with its copy of the entries. It fetches the others when asked."""

    latest: int
    """The cursor of the latest entry that it knows of."""
    copied: int
    remaining: int
    caught_up: bool
