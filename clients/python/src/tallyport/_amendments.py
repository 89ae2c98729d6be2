"""The amendments of a manifest, by "Epochs" in `docs/receipt.md`."""

from collections import Counter
from dataclasses import replace
from typing import Annotated, Literal, get_args

from pydantic import Field

from ._directory import Council, Directory, Limits, Member
from ._format import QUORUM
from ._moves import CopyCooperative, MoveCooperative, check_moves
from ._primitives import MESSAGE_PREFIX, keyed_hash, signature_is_valid
from ._replicas import (
    AddShard,
    Halt,
    Move,
    Nominate,
    Resume,
    Rules,
    Seat,
    Timing,
    check_additions,
    check_resumes,
    check_seating,
)
from ._tables import REPLICAS_PER_SHARD, U16, U32, U64, Hex, Table, listed, optional, text, uint
from .errors import InvalidManifest
from .requests import OnceTable

_MAX_FORMAT = 127


class _NameCouncil(Council):
    kind: Literal["council"]

    def apply(self, to: Directory) -> Directory:
        return replace(to, council=self)


class _NameKey(Table):
    kind: Literal["auditor", "agent"]
    key: Hex

    def encode(self) -> bytes:
        return bytes.fromhex(self.key)

    def apply(self, to: Directory) -> Directory:
        if self.kind == "auditor":
            return replace(to, auditor=self.key)
        return replace(to, agent=self.key)


class _NameCurrency(Table):
    kind: Literal["currency"]
    code: str

    def encode(self) -> bytes:
        return text(self.code)

    def apply(self, to: Directory) -> Directory:
        if to.currency is not None:
            raise InvalidManifest("the currency is named already")
        return replace(to, currency=self.code)


class _Admit(Table):
    kind: Literal["admit"]
    shard: U16
    key: Hex
    recovery: Hex
    limits: Limits

    def encode(self) -> bytes:
        return uint(16, self.shard) + bytes.fromhex(self.key + self.recovery) + self.limits.encode()

    def apply(self, to: Directory) -> Directory:
        member = Member(self.shard, self.key, self.recovery).with_limits(self.limits)
        return to.with_member(len(to.members), member)


class _Suspension(Table):
    kind: Literal["suspend", "reinstate"]
    cooperative: U32

    def encode(self) -> bytes:
        return uint(32, self.cooperative)

    def apply(self, to: Directory) -> Directory:
        """No receipt depends on it."""
        to.member(self.cooperative)
        return to


class _ReplaceKeys(Table):
    kind: Literal["keys"]
    cooperative: U32
    key: Hex
    recovery: Hex

    def encode(self) -> bytes:
        return uint(32, self.cooperative) + bytes.fromhex(self.key + self.recovery)

    def apply(self, to: Directory) -> Directory:
        member = replace(to.member(self.cooperative), key=self.key, recovery=self.recovery)
        return to.with_member(self.cooperative, member)


class _ReplaceLimits(Table):
    kind: Literal["limits"]
    cooperative: U32
    limits: Limits

    def encode(self) -> bytes:
        return uint(32, self.cooperative) + self.limits.encode()

    def apply(self, to: Directory) -> Directory:
        return to.with_member(
            self.cooperative, to.member(self.cooperative).with_limits(self.limits)
        )


class _KeyLimit(Table):
    kind: Literal["key_limit"]
    cooperative: U32
    table: OnceTable
    keys: U64

    def encode(self) -> bytes:
        table = get_args(OnceTable).index(self.table)
        return uint(32, self.cooperative) + uint(8, table) + uint(64, self.keys)

    def apply(self, to: Directory) -> Directory:
        member = to.member(self.cooperative)
        limits = {**member.key_limits, self.table: self.keys}
        return to.with_member(self.cooperative, replace(member, key_limits=limits))


class _Cap(Table):
    kind: Literal["cap"]
    cooperative: U32
    cap: Literal["max_payment", "net_debit_cap"]
    amount: U64

    def encode(self) -> bytes:
        which = uint(8, self.cap == "net_debit_cap")
        return uint(32, self.cooperative) + which + uint(64, self.amount)

    def apply(self, to: Directory) -> Directory:
        """No receipt depends on a cap, but an unsound one voids its amendment."""
        to.member(self.cooperative)
        if to.format < 3 or self.amount >= 2**53:
            raise InvalidManifest("a cap needs format 3, and is at most 2^53 - 1")
        return to


class _Names(Table):
    kind: Literal["names"]
    cooperative: U32
    key: Hex | None = None

    def encode(self) -> bytes:
        key = None if self.key is None else bytes.fromhex(self.key)
        return uint(32, self.cooperative) + optional(key)

    def apply(self, to: Directory) -> Directory:
        if to.format < 3:
            raise InvalidManifest("names need format 3")
        member = replace(to.member(self.cooperative), names_key=self.key)
        return to.with_member(self.cooperative, member)


class _SwitchFormat(Table):
    kind: Literal["format"]
    format: U32

    def encode(self) -> bytes:
        return uint(32, self.format)

    def apply(self, to: Directory) -> Directory:
        return replace(to, format=self.format)

    def follows(self, last: Directory) -> bool:
        return last.format + 1 == self.format <= _MAX_FORMAT


_Change = Annotated[
    _NameCouncil
    | _NameKey
    | _NameCurrency
    | _Admit
    | _Suspension
    | _ReplaceKeys
    | _ReplaceLimits
    | _KeyLimit
    | _Cap
    | _Names
    | Rules
    | Timing
    | Move
    | AddShard
    | CopyCooperative
    | MoveCooperative
    | Halt
    | Resume
    | Nominate
    | Seat
    | _SwitchFormat,
    Field(discriminator="kind"),
]
_TAGS = {
    "council": 0,
    "auditor": 1,
    "agent": 2,
    "currency": 3,
    "rules": 4,
    "timing": 5,
    "address": 6,
    "admit": 7,
    "suspend": 8,
    "reinstate": 9,
    "keys": 10,
    "limits": 11,
    "nominate": 12,
    "seat": 13,
    "halt": 14,
    "resume": 15,
    "format": 16,
    "key_limit": 17,
    "add_shard": 18,
    "copy": 19,
    "move": 20,
    "cap": 21,
    "names": 22,
}


class _Motion(Table):
    network_id: Hex
    number: U32
    round: U32
    previous: Hex
    changes: list[_Change]

    def digest(self) -> bytes:
        return keyed_hash(
            "tallyport amendment",
            bytes.fromhex(self.network_id),
            uint(32, self.number),
            uint(32, self.round),
            bytes.fromhex(self.previous),
            listed([uint(8, _TAGS[change.kind]) + change.encode() for change in self.changes]),
        )


class _Endorsement(Table):
    signer: U16
    signature: str = Field(pattern="^[0-9a-fA-F]{128}$")


class Amendment(Table):
    motion: _Motion
    signatures: list[_Endorsement]


def directories(first: Directory, amendments: list[Amendment]) -> list[Directory]:
    """The directory of each epoch, from 0."""
    epochs = [first]
    for number, amendment in enumerate(amendments, start=1):
        motion, last = amendment.motion, epochs[-1]
        place = bytes.fromhex(motion.network_id), motion.number, bytes.fromhex(motion.previous)
        if place != (first.amendment, number, last.amendment):
            raise InvalidManifest(f"amendment {number} is not the one that follows there")
        _check_signatures(amendment, last)
        epochs.append(replace(_changed(last, motion), amendment=motion.digest()))
    return epochs


def _check_signatures(amendment: Amendment, last: Directory) -> None:
    number, message = amendment.motion.number, MESSAGE_PREFIX + amendment.motion.digest()
    keys = last.council.keys if last.council else last.replica_keys
    signers = [endorsement.signer for endorsement in amendment.signatures]
    if signers != sorted(set(signers)) or any(signer >= len(keys) for signer in signers):
        raise InvalidManifest(f"amendment {number} has a signer twice, out of order or unknown")
    for endorsement in amendment.signatures:
        signature, key = map(bytes.fromhex, (endorsement.signature, keys[endorsement.signer]))
        if not signature_is_valid(signature, message, key):
            raise InvalidManifest(f"amendment {number} has a false signature")
    if last.council:
        are_enough = len(signers) >= last.council.threshold
    else:
        by_shard = Counter(signer // REPLICAS_PER_SHARD for signer in signers)
        are_enough = all(by_shard[it] >= QUORUM for it in range(len(keys) // REPLICAS_PER_SHARD))
    if not are_enough:
        raise InvalidManifest(f"amendment {number} has too few signatures")


def _changed(last: Directory, motion: _Motion) -> Directory:
    """An amendment that would break the directory changes nothing."""
    directory = last = replace(last, resumed={})
    if not all(it.follows(last) for it in motion.changes if isinstance(it, _SwitchFormat)):
        return last
    try:
        for change in motion.changes:
            directory = change.apply(directory)
        check_seating(last, [it for it in motion.changes if isinstance(it, Seat)])
        check_additions(last, motion.changes)
        check_moves(last, motion.changes)
        check_resumes(last, [it for it in motion.changes if isinstance(it, Resume)])
        directory.check(vetted=frozenset(last.all_keys()))
    except InvalidManifest:
        return last
    return directory if directory.council else last
