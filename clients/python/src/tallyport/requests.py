"""What a cooperative can ask for, and why that may be aborted."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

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
