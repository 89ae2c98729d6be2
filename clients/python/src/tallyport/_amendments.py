"""The charter and the amendments of a manifest, by "Epochs" in `docs/receipt.md`."""

from collections import Counter
from dataclasses import dataclass, replace
from typing import Annotated, Literal

from pydantic import Field

from ._format import QUORUM
from ._primitives import MESSAGE_PREFIX, has_small_order, keyed_hash, signature_is_valid
from ._tables import REPLICAS_PER_SHARD, U16, U32, U64, Hex, Table, listed, optional, text, uint
from .errors import InvalidManifest

_MAX_MEMBERS = 64
_SHARD_ROOM = 58_720_256


class _Limits(Table):
    accounts: U64
    records: U64
    issued: U64

    def encode(self) -> bytes:
        return uint(64, self.accounts) + uint(64, self.records) + uint(64, self.issued)


class _Council(Table):
    keys: list[Hex]
    threshold: U16

    def encode(self) -> bytes:
        return listed([bytes.fromhex(key) for key in self.keys]) + uint(16, self.threshold)


class _Founder(Table):
    recovery: Hex
    limits: _Limits


class Charter(Table):
    plan: Hex | None = None
    council: _Council
    agent: Hex | None = None
    currency: str | None = None
    cooperatives: list[_Founder]

    def digest(self) -> bytes:
        return keyed_hash(
            "tallyport charter",
            optional(None if self.plan is None else bytes.fromhex(self.plan)),
            self.council.encode(),
            optional(None if self.agent is None else bytes.fromhex(self.agent)),
            optional(None if self.currency is None else text(self.currency)),
            listed([bytes.fromhex(it.recovery) + it.limits.encode() for it in self.cooperatives]),
        )


@dataclass(frozen=True)
class Member:
    """A cooperative, in one epoch."""

    shard: int
    key: str
    recovery: str | None = None
    highest: tuple[int, ...] | None = None
    """The highest of each limit that it has had, if any were stated."""

    def with_limits(self, limits: _Limits) -> "Member":
        stated = limits.accounts, limits.records, limits.issued
        return replace(self, highest=tuple(map(max, stated, self.highest or stated)))


@dataclass(frozen=True)
class Directory:
    """Who is in a network during one epoch."""

    amendment: bytes
    """The digest of the amendment that began the epoch, or the network id."""
    total: int
    replica_keys: tuple[str, ...]
    auditor: str
    members: tuple[Member, ...]
    council: _Council | None = None
    agent: str | None = None
    currency: str | None = None

    def chartered(self, charter: Charter) -> "Directory":
        if len(charter.cooperatives) != len(self.members):
            raise InvalidManifest("the charter needs one entry for each cooperative")
        members = tuple(
            replace(member, recovery=founder.recovery).with_limits(founder.limits)
            for member, founder in zip(self.members, charter.cooperatives, strict=True)
        )
        council, agent, currency = charter.council, charter.agent, charter.currency
        return replace(self, members=members, council=council, agent=agent, currency=currency)

    def member(self, number: int) -> Member:
        if number >= len(self.members):
            raise InvalidManifest(f"there is no cooperative {number}")
        return self.members[number]

    def with_member(self, number: int, member: Member) -> "Directory":
        members = (*self.members[:number], member, *self.members[number + 1 :])
        return replace(self, members=members)

    def all_keys(self) -> list[bytes]:
        keys = [self.auditor, self.agent, *self.replica_keys]
        keys += self.council.keys if self.council else []
        keys += [key for member in self.members for key in (member.key, member.recovery)]
        return [bytes.fromhex(key) for key in keys if key is not None]

    def check(self, vetted: frozenset[bytes] = frozenset()) -> None:
        """The keys in `vetted` are known not to be of small order."""
        for key, count in Counter(self.all_keys()).items():
            if count > 1:
                raise InvalidManifest(f"the key {key.hex()} is used twice")
            if key not in vetted and has_small_order(key):
                raise InvalidManifest(f"anyone can sign for the key {key.hex()}")
        if self.council is not None:
            size, threshold = len(self.council.keys), self.council.threshold
            if not 2 * size // 3 < threshold <= size <= _MAX_MEMBERS:
                raise InvalidManifest("the council's size or threshold is not allowed")
            if any(member.highest is None for member in self.members):
                raise InvalidManifest("a network with a council needs every cooperative's limits")
        code = self.currency
        if code is not None and not (len(code) == 3 and all("A" <= it <= "Z" for it in code)):
            raise InvalidManifest("a currency is three capital letters")
        rooms, money = [0] * (len(self.replica_keys) // REPLICAS_PER_SHARD), self.total
        for number, member in enumerate(self.members):
            if member.shard >= len(rooms):
                raise InvalidManifest(f"cooperative {number} is on a shard that does not exist")
            accounts, records, issued = member.highest or (0, 0, 0)
            rooms[member.shard] += accounts + records
            money += issued
        if max(rooms) > _SHARD_ROOM:
            raise InvalidManifest("a shard's limits add up to more than it can hold")
        if money >= 2**53:
            raise InvalidManifest("the money could add up to more than 2^53 - 1")


class _NameCouncil(_Council):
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
    limits: _Limits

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
    limits: _Limits

    def encode(self) -> bytes:
        return uint(32, self.cooperative) + self.limits.encode()

    def apply(self, to: Directory) -> Directory:
        return to.with_member(
            self.cooperative, to.member(self.cooperative).with_limits(self.limits)
        )


_Change = Annotated[
    _NameCouncil | _NameKey | _NameCurrency | _Admit | _Suspension | _ReplaceKeys | _ReplaceLimits,
    Field(discriminator="kind"),
]
_TAGS = {
    "council": 0,
    "auditor": 1,
    "agent": 2,
    "currency": 3,
    "admit": 7,
    "suspend": 8,
    "reinstate": 9,
    "keys": 10,
    "limits": 11,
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
    directory = last
    try:
        for change in motion.changes:
            directory = change.apply(directory)
        directory.check(vetted=frozenset(last.all_keys()))
    except InvalidManifest:
        return last
    return directory if directory.council else last
