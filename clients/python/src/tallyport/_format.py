"""The grammar under "The file" in `docs/receipt.md`, with a function for each of its rules.

It takes the first two steps of verifying. What it returns is well encoded, and may still be false.
A value has one encoding, so one that will be hashed keeps the bytes it came from as `encoded`.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from heapq import nlargest
from itertools import islice
from typing import TypeVar, get_args
from uuid import UUID

from .errors import InvalidReceipt
from .requests import (
    MAX_LEGS,
    MAX_REFERENCE_BYTES,
    RETURN_REASON,
    Change,
    Kind,
    Once,
    OnceTable,
    Purpose,
    Reason,
    Void,
    VoidReason,
    is_end_to_end,
)

QUORUM = 5

_MEMBER_BITS = {1: 32, 2: 64, 3: 64}
"""By the request's version."""
_NAMED_PAYMENT = bytes([128])
_MAX_NAMES_BYTES = 1200
_FIRST_LINE = b"tallyport receipt 1\n"
_CREDITS_FIRST_LINE = b"tallyport credit 1\n"
_CHANGES: Sequence[Change] = get_args(Change)
_REASONS: Sequence[Reason] = get_args(Reason)
_KINDS: Sequence[Kind] = get_args(Kind)
_TABLES: Sequence[OnceTable] = get_args(OnceTable)
_VOID_REASONS: Sequence[VoidReason] = get_args(VoidReason)

_T = TypeVar("_T")


@dataclass(frozen=True)
class Account:
    cooperative: int
    member: int

    def __str__(self) -> str:
        return f"{self.cooperative}:{self.member}"


@dataclass(frozen=True)
class Leg:
    account: Account
    amount: int


@dataclass(frozen=True)
class TransferAction:
    debits: list[Leg]
    credits: list[Leg]
    reference: str
    full_vote: bool
    end_to_end: str
    purpose: Purpose
    has_names: bool = False


@dataclass(frozen=True)
class AccountAction:
    account: Account
    change: Change


@dataclass(frozen=True)
class Request:
    submitter: int
    id: UUID
    expires_ms: int
    action: TransferAction | AccountAction
    once: Once | None
    encoded: bytes


@dataclass(frozen=True)
class Header:
    """The fields that are more than hashed."""

    shard: int
    zero: int
    epoch: int
    height: int
    view: int
    parent_view: int
    time_ms: int
    booked_ms: int
    parent: bytes
    books: bytes
    decisions: bytes
    encoded: bytes


@dataclass(frozen=True)
class Outcome:
    """A commit has none of these."""

    reason: Reason | None = None
    leg: int | None = None
    void: Void | None = None


@dataclass(frozen=True)
class Decision:
    submitter: int
    id: UUID
    request: bytes
    outcome: Outcome
    shards: int
    encoded: bytes


@dataclass(frozen=True)
class Finality:
    ancestors: list[Header]
    certified: Header
    signers: int
    signatures: list[bytes]

    @property
    def block(self) -> Header:
        """The one that is said to be final."""
        return self.ancestors[0] if self.ancestors else self.certified


@dataclass(frozen=True)
class Proof(Finality):
    decision: Decision
    position: int
    path: list[bytes]


@dataclass(frozen=True)
class Line:
    account: Account
    number: int
    submitter: int
    id: UUID
    leg: int
    side: str
    amount: int
    other: Account | None
    reference: str
    end_to_end: str
    purpose: Purpose
    encoded: bytes


@dataclass(frozen=True)
class CreditProof(Finality):
    line: Line
    position: int
    path: list[bytes]
    rest: bytes


def parse_credit(file: bytes) -> CreditProof:
    if not file.startswith(_CREDITS_FIRST_LINE):
        raise InvalidReceipt("not_a_receipt", "it is not the proof of a credit")
    cursor = _Cursor(file, len(_CREDITS_FIRST_LINE))
    proof = CreditProof(
        **vars(_finality(cursor)),
        line=_line(cursor),
        position=cursor.uint(32),
        path=cursor.list_of(_Cursor.digest),
        rest=cursor.digest(),
    )
    cursor.end()
    return proof


@dataclass(frozen=True)
class Execution(Finality):
    """A manifest's `executed`."""

    entries: bytes
    amendment: bytes
    rest: bytes
    """The encoding of all that is under the header's books, but for `entries`."""


def parse_execution(file: bytes) -> Execution:
    """It begins as a `Finality` does, without the list of ancestors."""
    cursor = _Cursor(bytes(4) + file, 0)
    finality, entries, start = _finality(cursor), cursor.digest(), cursor.offset
    _clocks, amendment = cursor.take(16), cursor.digest()
    _fence, _digests = cursor.take(cursor.case([0, 40])), cursor.take(3 * 32)
    cursor.end()
    return Execution(
        **vars(finality), entries=entries, amendment=amendment, rest=cursor.since(start)
    )


def parse(file: bytes) -> tuple[Request, list[Proof]]:
    if not file.startswith(_FIRST_LINE):
        raise InvalidReceipt("not_a_receipt", "it does not begin as a receipt does")
    cursor = _Cursor(file, len(_FIRST_LINE))
    request, proofs = _request(cursor), cursor.list_of(_proof)
    cursor.end()
    return request, proofs


@dataclass
class _Cursor:
    """The notation under "Encoding"."""

    file: bytes
    offset: int

    def take(self, count: int) -> bytes:
        start = self.offset
        if count > len(self.file) - start:
            raise InvalidReceipt("encoding", "it is cut short")
        self.offset += count
        return self.since(start)

    def end(self) -> None:
        if self.offset != len(self.file):
            raise InvalidReceipt("encoding", "there are bytes after its end")

    def since(self, start: int) -> bytes:
        return self.file[start : self.offset]

    def uint(self, bits: int) -> int:
        return int.from_bytes(self.take(bits // 8), "little")

    def digest(self) -> bytes:
        return self.take(32)

    def uuid(self) -> UUID:
        return UUID(bytes=self.take(16))

    def text(self) -> str:
        try:
            return self.take(self.uint(32)).decode()
        except UnicodeDecodeError as error:
            raise InvalidReceipt("encoding", "its text is not UTF-8") from error

    def list_of(self, item: Callable[["_Cursor"], _T]) -> list[_T]:
        """Every item takes bytes, so the file's length bounds the list, whatever its count says."""
        return [item(self) for _ in range(self.uint(32))]

    def optional(self, value: Callable[["_Cursor"], _T]) -> _T | None:
        return value(self) if self.case([False, True]) else None

    def case(self, cases: Sequence[_T]) -> _T:
        tag = self.uint(8)
        if tag >= len(cases):
            raise InvalidReceipt("encoding", f"byte {self.offset - 1} is an unknown tag")
        return cases[tag]


def _request(cursor: _Cursor) -> Request:
    start = cursor.offset
    version = cursor.uint(8)
    if version not in _MEMBER_BITS:
        raise InvalidReceipt("encoding", f"its request is of version {version}")
    request = Request(
        submitter=cursor.uint(32),
        id=cursor.uuid(),
        expires_ms=cursor.uint(64),
        action=_action(cursor, version),
        once=_once(cursor) if version == 3 else None,
        encoded=cursor.since(start),
    )
    if request.once is None and version != _oldest_version(request.action):
        raise InvalidReceipt("encoding", "a request that version 1 can express is in version 2")
    return request


def _oldest_version(action: TransferAction | AccountAction) -> int:
    if isinstance(action, AccountAction):
        accounts = [action.account]
    elif action.end_to_end or action.has_names or action.purpose.kind != "payment":
        return 2
    else:
        accounts = [leg.account for leg in action.debits + action.credits]
    return 2 if any(account.member >> _MEMBER_BITS[1] for account in accounts) else 1


def _action(cursor: _Cursor, version: int) -> TransferAction | AccountAction:
    if cursor.case(["transfer", "account"]) == "account":
        return AccountAction(_account(cursor, version), cursor.case(_CHANGES))
    debits, credits = _legs(cursor, version), _legs(cursor, version)
    reference, full_vote = cursor.text(), cursor.case([False, True])
    if version == 1:
        return TransferAction(debits, credits, reference, full_vote, "", Purpose())
    end_to_end, has_names, purpose = cursor.text(), _has_names(cursor), _purpose(cursor)
    return TransferAction(debits, credits, reference, full_vote, end_to_end, purpose, has_names)


def _once(cursor: _Cursor) -> Once:
    return Once(
        table=cursor.case(_TABLES),
        name=cursor.take(16).hex(),
        line=cursor.uint(64),
        also=cursor.optional(lambda it: it.take(16).hex()),
        tag=cursor.uint(64),
        until_ms=cursor.uint(64),
        after=cursor.optional(_Cursor.uuid),
        under=cursor.optional(_Cursor.uuid),
    )


def _has_names(cursor: _Cursor) -> bool:
    """Whether the next purpose is that of a payment with sealed names."""
    return cursor.file.startswith(_NAMED_PAYMENT, cursor.offset)


def _purpose(cursor: _Cursor) -> Purpose:
    if _has_names(cursor):
        cursor.take(len(_NAMED_PAYMENT))
        if not 1 <= len(cursor.take(cursor.uint(32))) <= _MAX_NAMES_BYTES:
            raise InvalidReceipt("encoding", "its sealed names are empty or too long")
        return Purpose()
    match kind := cursor.case(_KINDS):
        case "return":
            of, entry, reason = _name(cursor), cursor.uint(64), cursor.take(4).decode("latin-1")
            if re.fullmatch(RETURN_REASON, reason) is None:
                raise InvalidReceipt("encoding", "its return's reason is not a code")
            return Purpose(kind, of, entry, reason)
        case "reserve":
            return Purpose(kind, seconds=cursor.uint(32))
        case "accept" | "reject" | "expire":
            return Purpose(kind, _name(cursor))
        case _:
            return Purpose(kind)


def _name(cursor: _Cursor) -> str:
    return f"{cursor.uint(32)}.{cursor.uuid()}"


def _legs(cursor: _Cursor, version: int) -> list[Leg]:
    """A leg takes 13 times its bytes in memory. So of the legs that are too many, a list keeps only
    the one with the highest member number, which may decide the version."""
    every = (Leg(_account(cursor, version), cursor.uint(64)) for _ in range(cursor.uint(32)))
    return [*islice(every, MAX_LEGS), *nlargest(1, every, lambda leg: leg.account.member)]


def _account(cursor: _Cursor, version: int) -> Account:
    return Account(cooperative=cursor.uint(32), member=cursor.uint(_MEMBER_BITS[version]))


def _finality(cursor: _Cursor) -> Finality:
    return Finality(
        ancestors=cursor.list_of(_header),
        certified=_header(cursor),
        signers=cursor.uint(8),
        signatures=[cursor.take(64) for _ in range(QUORUM)],
    )


def _proof(cursor: _Cursor) -> Proof:
    return Proof(
        **vars(_finality(cursor)),
        decision=_decision(cursor),
        position=cursor.uint(32),
        path=cursor.list_of(_Cursor.digest),
    )


def _header(cursor: _Cursor) -> Header:
    start = cursor.offset
    shard, zero, height, view, parent_view = map(cursor.uint, (16, 32, 64, 64, 64))
    time_ms, _absent, _beat_ms, _decided = map(cursor.uint, (64, 8, 16, 64))
    stamp, epoch, booked_s = map(cursor.uint, (8, 32, 32))
    # Format 1 has a percentage there, and then other figures.
    epoch = epoch if stamp >= 128 else 0
    # From format 3 on, it is the millisecond of that second which is nearest to the block's date.
    nearest_ms = min(max(time_ms, 1000 * booked_s), 1000 * booked_s + 999)
    booked_ms = nearest_ms if stamp >= 131 else time_ms
    parent, _inputs, _accounts, books, decisions, _streams = (cursor.digest() for _ in range(6))
    return Header(
        shard,
        zero,
        epoch,
        height,
        view,
        parent_view,
        time_ms,
        booked_ms,
        parent,
        books,
        decisions,
        cursor.since(start),
    )


def _decision(cursor: _Cursor) -> Decision:
    start = cursor.offset
    return Decision(
        submitter=cursor.uint(32),
        id=cursor.uuid(),
        request=cursor.digest(),
        outcome=_outcome(cursor),
        shards=cursor.uint(16),
        encoded=cursor.since(start),
    )


def _outcome(cursor: _Cursor) -> Outcome:
    match cursor.case(["committed", "aborted", "void"]):
        case "committed":
            return Outcome()
        case "aborted":
            return Outcome(reason=cursor.case(_REASONS), leg=cursor.uint(16))
        case _:
            reason = cursor.case(_VOID_REASONS)
            return Outcome(void=Void(reason, cursor.uuid() if reason == "held" else None))


def _line(cursor: _Cursor) -> Line:
    start = cursor.offset
    cooperative, number, submitter = map(cursor.uint, (32, 64, 32))
    id, _request = cursor.uuid(), cursor.case([False, True]) and cursor.digest()
    line = Line(
        number=number,
        submitter=submitter,
        id=id,
        leg=cursor.uint(16),
        side=cursor.case(["debit", "credit"]),
        account=Account(cooperative, member=cursor.uint(64)),
        amount=cursor.uint(64),
        other=_account(cursor, version=2) if cursor.case([False, True]) else None,
        reference=cursor.text(),
        end_to_end=cursor.text(),
        purpose=_purpose(cursor),
        encoded=cursor.since(start),
    )
    if len(line.reference.encode()) > MAX_REFERENCE_BYTES or not is_end_to_end(line.end_to_end):
        raise InvalidReceipt("encoding", "a text of its line is too long")
    return line
