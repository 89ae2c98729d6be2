"""Accounts and their entries. The gateway has verified their proofs; this client takes its word."""

from dataclasses import dataclass
from typing import Annotated, Literal
from uuid import UUID

from pydantic import Field


@dataclass(frozen=True)
class Account:
    """An account, as of the block at `height`."""

    account: str
    status: Literal["open", "frozen", "closed"]
    balance: int
    """Its money, including what is held."""
    held: int
    """What transfers under way may yet take."""
    shard: int
    height: int


@dataclass(frozen=True)
class Entry:
    """One debit or credit of one of the cooperative's accounts."""

    cursor: int
    """Its place among all of the cooperative's entries, from 1 and without gaps."""
    account: str
    side: Literal["debit", "credit"]
    amount: int
    balance: int
    """The account's, after this."""
    transfer: Annotated[UUID | str, Field(union_mode="left_to_right")]
    """The id of an own transfer, or the name of another cooperative's, which is `SUBMITTER.ID`."""
    submitter: int
    reference: str
    height: int
    time_ms: int


@dataclass(frozen=True)
class Progress:
    """How far a gateway has got with its copy of the entries. It fetches the others when asked."""

    latest: int
    """The cursor of the latest entry that it knows of."""
    copied: int
    remaining: int
    caught_up: bool
