"""What a cooperative can ask for, and why that may be aborted."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Literal

MAX_LEGS = 1_000
MAX_REFERENCE_BYTES = 140
MAX_END_TO_END_CHARACTERS = 35

# The order of both is that of their tags in a receipt.
Change = Literal["open", "freeze", "unfreeze", "close"]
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
    "not_signed",
]


@dataclass(frozen=True)
class Transfer:
    """The amount that each account pays or gets. The first payer's cooperative submits it."""

    debits: Mapping[str, int]
    credits: Mapping[str, int]
    reference: str = ""
    full_vote: bool = False


@dataclass(frozen=True)
class AccountChange:
    """What a cooperative does to one of its accounts."""

    account: str
    change: Change


Action = Transfer | AccountChange


def flaw(
    debits: Collection[tuple[str, int]],
    credits: Collection[tuple[str, int]],
    reference: str,
    purpose: str = "payment",
) -> str | None:
    """Why no replica takes a request with these accounts and amounts, if none does."""
    legs, is_payment = [*debits, *credits], purpose == "payment"
    debited, credited = (sum(amount for _, amount in side) for side in (debits, credits))
    shape = len(debits), len(credits)
    flaws = {
        "its transfer lacks a debit or a credit": is_payment and 0 in shape,
        "its issue is not one credit": purpose == "issue" and shape != (0, 1),
        "its redemption is not one debit": purpose == "redeem" and shape != (1, 0),
        f"its transfer has over {MAX_LEGS} legs": len(legs) > MAX_LEGS,
        f"its reference has over {MAX_REFERENCE_BYTES} bytes": (
            len(reference.encode()) > MAX_REFERENCE_BYTES
        ),
        "its transfer has an amount below 1": any(amount < 1 for _, amount in legs),
        "its transfer names an account twice": len(dict(legs)) != len(legs),
        "its debits and credits have different sums": is_payment and debited != credited,
        "its transfer's sum is too large": max(debited, credited) >= 2**53,
    }
    return next((why for why, is_so in flaws.items() if is_so), None)
