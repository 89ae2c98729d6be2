"""What a cooperative can ask for, and why that may be aborted."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Literal
from uuid import UUID

MAX_LEGS = 1_000
MAX_REFERENCE_BYTES = 140
MAX_END_TO_END_CHARACTERS = 35
MAX_NAME_CHARACTERS = 140
_UUID = r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
MAX_RESERVATION_S = 30 * 86_400
RETURN_REASON = "[A-Z0-9]{4}"
"""The form of ISO 20022's codes."""

# The order of each is that of their tags in a receipt.
Change = Literal["open", "freeze", "unfreeze", "close", "block"]
Reason = Literal[
    "insufficient_funds",
    "funds_held",
    "unknown_account",
    "account_frozen",
    "account_closed",
    "account_exists",
    "account_in_use",
    "expired",
    "shard_unavailable",
    "cooperative_suspended",
    "limit_reached",
    "not_returnable",
    "no_such_reservation",
    "not_signed",
    "account_blocked",
    "over_max_payment",
    "over_net_debit_cap",
]
Kind = Literal["payment", "return", "reserve", "accept", "reject", "issue", "redeem", "expire"]
OnceTable = Literal["payments", "payrolls"]
VoidReason = Literal["too_old", "too_far", "superseded", "held", "full"]


@dataclass(frozen=True)
class Purpose:
    """What a transfer does."""

    kind: Kind = "payment"
    of: str | None = None
    """The name of the transfer that it returns, or of the reservation that it ends."""
    entry: int | None = None
    """The certified number of the credit that it returns."""
    reason: str | None = None
    """A return's code, such as `AC04`."""
    seconds: int | None = None
    """How long a reservation lasts."""

    @property
    def is_payees(self) -> bool:
        """Whether the payee's cooperative submits it, and not the first payer's."""
        return self.kind in ("accept", "reject", "issue")

    @property
    def moves_money(self) -> bool:
        """Otherwise its legs only say what is reserved, or released."""
        return self.kind not in ("reserve", "reject", "expire")


@dataclass(frozen=True)
class Transfer:
    """The amount that each account pays or gets. The first payer's cooperative submits it."""

    debits: Mapping[str, int]
    credits: Mapping[str, int]
    reference: str = ""
    full_vote: bool = False
    end_to_end: str = ""
    """The payer's own id for the payment, which the payee gets unchanged."""
    purpose: Purpose = field(default_factory=Purpose)
    payer_name: str = field(default="", compare=False)
    """Only the payee's cooperative can read it. So no receipt shows it, and it is not compared."""
    payee_name: str = field(default="", compare=False)


@dataclass(frozen=True)
class AccountChange:
    """What a cooperative does to one of its accounts."""

    account: str
    change: Change


Action = Transfer | AccountChange


@dataclass(frozen=True)
class Once:
    """A transfer's once-key, which keeps it from being made again under another id."""

    table: OnceTable
    name: str
    """In hexadecimal, as `also` is."""
    line: int
    also: str | None
    """The name of a second key."""
    tag: int
    until_ms: int
    after: UUID | None
    """An aborted request whose key it takes over."""
    under: UUID | None
    """The request that had to hold line 0 of its name."""

    @property
    def is_undated_keys(self) -> bool:
        """Whether it stands for an idempotency key that has no date."""
        return (self.table, self.line) == ("payments", 1)


@dataclass(frozen=True)
class Void:
    """Why a request did not get its once-key. Another request may have made the payment."""

    reason: VoidReason
    holder: UUID | None = None
    """The request that held the key, if one did. Its receipt has the payment's outcome."""


def is_end_to_end(text: str) -> bool:
    """Whether a transfer may have this end-to-end id. A UUID with its hyphens needs format 3."""
    return len(text) <= MAX_END_TO_END_CHARACTERS or re.fullmatch(_UUID, text) is not None


def flaw_of_names(transfer: Transfer) -> str | None:
    """Why no gateway takes a transfer with its names, if none does."""
    longest = max(len(transfer.payer_name), len(transfer.payee_name))
    if longest and (len(transfer.debits), len(transfer.credits)) != (1, 1):
        return "only a payment with one debit and one credit can have names"
    return (
        f"a name has over {MAX_NAME_CHARACTERS} characters"
        if longest > MAX_NAME_CHARACTERS
        else None
    )


def flaw(
    debits: Collection[tuple[str, int]],
    credits: Collection[tuple[str, int]],
    reference: str,
    end_to_end: str,
    purpose: Purpose,
) -> str | None:
    """Why no replica takes a request with these accounts and amounts, if none does."""
    legs, kind, seconds = [*debits, *credits], purpose.kind, purpose.seconds
    is_payment, balances = kind == "payment", kind not in ("issue", "redeem")
    debited, credited = (sum(amount for _, amount in side) for side in (debits, credits))
    shape = len(debits), len(credits)
    flaws = {
        "its transfer lacks a debit or a credit": is_payment and 0 in shape,
        "its issue is not one credit": kind == "issue" and shape != (0, 1),
        "its redemption is not one debit": kind == "redeem" and shape != (1, 0),
        "it is not one debit and one credit": balances and not is_payment and shape != (1, 1),
        f"its reservation is not for 1 to {MAX_RESERVATION_S} seconds": (
            seconds is not None and not 1 <= seconds <= MAX_RESERVATION_S
        ),
        f"its end-to-end id has over {MAX_END_TO_END_CHARACTERS} characters, and is no UUID": (
            not is_end_to_end(end_to_end)
        ),
        f"its transfer has over {MAX_LEGS} legs": len(legs) > MAX_LEGS,
        f"its reference has over {MAX_REFERENCE_BYTES} bytes": (
            len(reference.encode()) > MAX_REFERENCE_BYTES
        ),
        "its transfer has an amount below 1": any(amount < 1 for _, amount in legs),
        "its transfer names an account twice": len(dict(legs)) != len(legs),
        "its debits and credits have different sums": balances and debited != credited,
        "its transfer's sum is too large": max(debited, credited) >= 2**53,
    }
    return next((why for why, is_so in flaws.items() if is_so), None)
