"""Reservations and their notices. The gateway has verified them; this client takes its word."""

from dataclasses import dataclass
from typing import Literal
from uuid import UUID


@dataclass(frozen=True)
class Terms:
    """What an acceptance or a rejection needs to know of a reservation."""

    name: str
    """`SUBMITTER.ID`, with the id that the payer knows."""
    payer: str
    payee: str
    amount: int
    reference: str
    end_to_end: str


@dataclass(frozen=True)
class Reservation(Terms):
    """Money that is held for a payee, or was."""

    id: UUID
    """The id of an own reservation, or the alias of another cooperative's."""
    status: Literal["open", "accepted", "rejected", "expired"]
    paid: int
    """It is 0 unless the reservation was accepted."""
    time_ms: int
    expires_in_s: int
    """It counts from when the payer's shard recorded the reservation."""
    ended_ms: int | None = None
    transfer: UUID | None = None
    """If it was accepted, the `transfer` of the cooperative's entry."""


@dataclass(frozen=True)
class Notice(Terms):
    """One step in a reservation's life. For `accepted`, its `amount` is what was paid."""

    cursor: int
    """Its place among all of the cooperative's notices, from 1 and without gaps."""
    kind: str
    """`reserved`, `accepted`, `rejected` or `expired`. Pass over any other."""
    role: Literal["payer", "payee"]
    reservation: UUID
    """The reservation's `id`."""
    height: int
    time_ms: int
    expires_in_s: int | None = None
    transfer: UUID | None = None
    """For `accepted`, the `transfer` of the cooperative's entry."""
