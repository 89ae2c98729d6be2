"""A client for a Tallyport gateway, and a verifier of receipts that needs only the manifest.

An account is `"COOP:MEMBER"`, amounts are whole minor units, and times are milliseconds since 1970.
"""

from .absence import Absence, verify_absence
from .books import Account, Caps, Entry, Found, Progress
from .client import Client
from .credit import Credit, verify_credit
from .errors import (
    InvalidManifest,
    InvalidReceipt,
    InvalidWebhook,
    Refused,
    TallyportError,
    Unavailable,
)
from .ibans import iban
from .keys import dated_key, new_key
from .lapse import Lapse, verify_lapse
from .network import Network
from .outcomes import (
    Aborted,
    AwaitingSignatures,
    Committed,
    Consent,
    Outcome,
    Proposal,
    Released,
    Reserved,
    Unknown,
)
from .periods import AccountList, DatedBalance, ListedAccount, PeriodStatement, Position, Positions
from .receipt import Receipt, verify_receipt
from .requests import AccountChange, Change, Once, Purpose, Reason, Transfer, Void
from .reservations import Notice, Reservation
from .webhooks import Delivery, Event, Undone, WebhookStatus, verify_webhook

__all__ = [
    "Aborted",
    "Absence",
    "Account",
    "AccountChange",
    "AccountList",
    "AwaitingSignatures",
    "Caps",
    "Change",
    "Client",
    "Committed",
    "Consent",
    "Credit",
    "DatedBalance",
    "Delivery",
    "Entry",
    "Event",
    "Found",
    "InvalidManifest",
    "InvalidReceipt",
    "InvalidWebhook",
    "Lapse",
    "ListedAccount",
    "Network",
    "Notice",
    "Once",
    "Outcome",
    "PeriodStatement",
    "Position",
    "Positions",
    "Progress",
    "Proposal",
    "Purpose",
    "Reason",
    "Receipt",
    "Refused",
    "Released",
    "Reservation",
    "Reserved",
    "TallyportError",
    "Transfer",
    "Unavailable",
    "Undone",
    "Unknown",
    "Void",
    "WebhookStatus",
    "dated_key",
    "iban",
    "new_key",
    "verify_absence",
    "verify_credit",
    "verify_lapse",
    "verify_receipt",
    "verify_webhook",
]
