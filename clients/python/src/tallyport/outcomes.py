"""How a request stands. Only `Aborted` means that it had no effect."""

from dataclasses import dataclass, field
from typing import Literal, NoReturn
from uuid import UUID

from .absence import Absence
from .errors import Refused
from .receipt import Receipt
from .requests import Reason, Transfer


@dataclass(frozen=True)
class _Outcome:
    remembered_until_ms: int | None = field(default=None, kw_only=True, compare=False, repr=False)
    """If the key has no date: a call with it after this time may pay again."""

    def __bool__(self) -> NoReturn:
        raise TypeError("an outcome is neither true nor false: match on its type")


@dataclass(frozen=True)
class Committed(_Outcome):
    """It applies on every shard. The receipt has been verified here, and is of this request."""

    id: UUID
    receipt: Receipt


@dataclass(frozen=True)
class Reserved(_Outcome):
    """The reservation was made, which paid nothing. It may have ended since."""

    id: UUID
    receipt: Receipt

    @property
    def name(self) -> str:
        """What to tell the payee."""
        return f"{self.receipt.submitter}.{self.id}"


@dataclass(frozen=True)
class Released(_Outcome):
    """The rejection has ended its reservation, and paid nothing."""

    id: UUID
    receipt: Receipt


@dataclass(frozen=True)
class Aborted(_Outcome):
    """It applies nowhere, and never will. To try again, use a new key."""

    id: UUID
    reason: Reason | Literal["unsigned", "too_late"]
    account: str | None
    """The account at fault, if one is."""
    receipt: Receipt | None
    """Verified here. A key that came `too_late` has none, since no block ever took it."""
    absence: Absence | None = None
    """What such a key has instead, also verified here."""


@dataclass(frozen=True)
class Unknown(_Outcome):
    """It may have committed, or may yet. Repeat the call with the same key, and never a new one."""

    id: UUID | None
    """If the gateway was heard from, and the key is dated."""
    why: str
    refusal: Refused | None = None
    """What to put right before the repeat, such as a token, if the call was turned down."""
    attempt: Receipt | None = None
    """The verified abort of an attempt, which has not spent the key. It is not the outcome."""


@dataclass(frozen=True)
class Proposal:
    """All that a co-payer consents to."""

    id: UUID
    expires_ms: int
    transfer: Transfer


@dataclass(frozen=True)
class Consent:
    """A co-payer's signature on a proposal."""

    cooperative: int
    signature: str


@dataclass(frozen=True)
class AwaitingSignatures(_Outcome):
    """It will be sent once these cooperatives have signed the proposal."""

    id: UUID
    missing: tuple[int, ...]
    proposal: Proposal


Outcome = Committed | Aborted | Unknown | AwaitingSignatures
