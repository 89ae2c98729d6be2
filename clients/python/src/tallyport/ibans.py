"""What messages of ISO 20022 call an account."""

from . import _arguments


def iban(account: str) -> str:
    """`XT`, two check digits, the cooperative in 10 digits and the member in 20."""
    cooperative, member = _arguments.account(account).split(":")
    digits = cooperative.zfill(10) + member.zfill(20)
    # X counts as 33, and T as 29.
    check = 98 - int(f"{digits}332900") % 97
    return f"XT{check:02}{digits}"
