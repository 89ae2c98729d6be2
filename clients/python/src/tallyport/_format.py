"""Decodes a receipt, and judges nothing: "Encoding" and "The file" in `docs/receipt.md`.

A value that is hashed keeps the bytes that it came from, so nothing is encoded again.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar, get_args

from .errors import InvalidReceipt
from .requests import Change, Reason

QUORUM = 5

_MAGIC = b"tallyport receipt 1\n"

T = TypeVar("T")


class Account(NamedTuple):
    cooperative: int
    member: int

    def __str__(self) -> str:
        return f"{self.cooperative}:{self.member}"


class Leg(NamedTuple):
    account: Account
    amount: int


class Transfer(NamedTuple):
    debits: list[Leg]
    credits: list[Leg]
    reference: str


class AccountChange(NamedTuple):
    account: Account
    change: Change


class Request(NamedTuple):
    version: int
    submitter: int
    id: bytes
    expires_ms: int
    action: Transfer | AccountChange
    encoded: bytes


class Header(NamedTuple):
    shard: int
    epoch: int
    height: int
    view: int
    parent_view: int
    parent: bytes
    decisions: bytes
    encoded: bytes


class Abort(NamedTuple):
    reason: Reason
    leg: int


class Decision(NamedTuple):
    submitter: int
    id: bytes
    request: bytes
    abort: Abort | None
    shards: int
    encoded: bytes


class Proof(NamedTuple):
    ancestors: list[Header]
    certified: Header
    signers: int
    signatures: list[bytes]
    decision: Decision
    position: int
    path: list[bytes]

    @property
    def block(self) -> Header:
        return self.ancestors[0] if self.ancestors else self.certified


def decode(file: bytes) -> tuple[Request, list[Proof]]:
    if not file.startswith(_MAGIC):
        raise InvalidReceipt("not_a_receipt", "it is not a Tallyport receipt")
    reader = _Reader(file, len(_MAGIC))
    request, proofs = reader.request(), reader.many(reader.proof)
    if reader.place != len(file):
        raise InvalidReceipt("encoding", "there are bytes after its end")
    return request, proofs


class _Reader:
    """Arguments are evaluated from left to right, so fields are read in the order written."""

    def __init__(self, file: bytes, place: int) -> None:
        self.file = file
        self.place = place

    def take(self, size: int) -> bytes:
        if size > len(self.file) - self.place:
            raise InvalidReceipt("encoding", "it ends too soon")
        self.place += size
        return self.file[self.place - size : self.place]

    def since(self, start: int) -> bytes:
        return self.file[start : self.place]

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def many(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.number(4))]

    def case(self, cases: Sequence[T]) -> T:
        tag = self.number(1)
        if tag >= len(cases):
            raise InvalidReceipt("encoding", f"byte {self.place - 1} is an unknown tag")
        return cases[tag]

    def text(self) -> str:
        try:
            return self.take(self.number(4)).decode()
        except UnicodeDecodeError:
            raise InvalidReceipt("encoding", "its reference is not UTF-8") from None

    def digest(self) -> bytes:
        return self.take(32)

    def account(self) -> Account:
        return Account(self.number(4), self.number(4))

    def leg(self) -> Leg:
        return Leg(self.account(), self.number(8))

    def action(self) -> Transfer | AccountChange:
        if self.case(["transfer", "account"]) == "transfer":
            return Transfer(self.many(self.leg), self.many(self.leg), self.text())
        return AccountChange(self.account(), self.case(get_args(Change)))

    def request(self) -> Request:
        start = self.place
        fields = self.number(1), self.number(4), self.take(16), self.number(8), self.action()
        return Request(*fields, self.since(start))

    def header(self) -> Header:
        start = self.place
        shard, epoch, height, view, parent_view = map(self.number, [2, 4, 8, 8, 8])
        _time_ms, _absent, _beat_ms, _decided = map(self.number, [8, 1, 2, 8])
        parent, _inputs, _accounts, _books, decisions, _streams = (self.digest() for _ in range(6))
        return Header(shard, epoch, height, view, parent_view, parent, decisions, self.since(start))

    def abort(self) -> Abort | None:
        if self.case(["committed", "aborted"]) == "committed":
            return None
        return Abort(self.case(get_args(Reason)), self.number(2))

    def decision(self) -> Decision:
        start = self.place
        fields = self.number(4), self.take(16), self.digest(), self.abort(), self.number(2)
        return Decision(*fields, self.since(start))

    def proof(self) -> Proof:
        return Proof(
            ancestors=self.many(self.header),
            certified=self.header(),
            signers=self.number(1),
            signatures=[self.take(64) for _ in range(QUORUM)],
            decision=self.decision(),
            position=self.number(4),
            path=self.many(self.digest),
        )
