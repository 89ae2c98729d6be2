"""The charter, and who is in a network during one epoch, by "Epochs" in `docs/receipt.md`."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from ._primitives import has_small_order, keyed_hash
from ._tables import REPLICAS_PER_SHARD, U16, U64, Hex, Table, listed, optional, text, uint
from .errors import InvalidManifest

_MAX_MEMBERS = 64
_SHARD_ROOM = 58_720_256
_ONCE_KEYS = {"payments": (15_000_000, 30_000_000), "payrolls": (7_500_000, 10_000_000)}
"""By table, what a shard's cooperatives share unless a limit is stated, and the most in all."""


class Limits(Table):
    accounts: U64
    records: U64
    issued: U64

    def encode(self) -> bytes:
        return uint(64, self.accounts) + uint(64, self.records) + uint(64, self.issued)


class Council(Table):
    keys: list[Hex]
    threshold: U16

    def encode(self) -> bytes:
        return listed([bytes.fromhex(key) for key in self.keys]) + uint(16, self.threshold)


class _Founder(Table):
    recovery: Hex
    limits: Limits


class Charter(Table):
    plan: Hex | None = None
    council: Council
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
    key_limits: Mapping[str, int] = field(default_factory=dict)
    """Its stated limits of once-keys, by table."""
    destination: int | None = None
    """The shard to which it is being copied."""
    earlier_shards: tuple[int, ...] = ()
    """Those of its earlier stays, oldest first."""
    names_key: str | None = None

    def with_limits(self, limits: Limits) -> "Member":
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
    stream_weight: int
    learners: Mapping[int, str] = field(default_factory=dict)
    """By the place of their seat in `replica_keys`. All replicas' keys are in lower case."""
    retired: frozenset[str] = frozenset()
    halted: frozenset[int] = frozenset()
    resumed: Mapping[int, int] = field(default_factory=dict)
    """The shards that this epoch's amendment resumed, each with the view of its block."""
    council: Council | None = None
    agent: str | None = None
    currency: str | None = None
    format: int = 2

    @property
    def shards(self) -> int:
        return len(self.replica_keys) // REPLICAS_PER_SHARD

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
        keys = [self.auditor, self.agent, *self.replica_keys, *self.learners.values()]
        keys += self.council.keys if self.council else []
        keys += [key for member in self.members for key in (member.key, member.recovery)]
        keys += [member.names_key for member in self.members]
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
            if member.destination is not None:
                rooms[member.destination] += accounts + records
            money += issued
        if max(rooms) > _SHARD_ROOM:
            raise InvalidManifest("a shard's limits add up to more than it can hold")
        if money >= 2**53:
            raise InvalidManifest("the money could add up to more than 2^53 - 1")
        if any(member.key_limits for member in self.members):
            self._check_key_limits()

    def _check_key_limits(self) -> None:
        if self.format < 3:
            raise InvalidManifest("a limit of once-keys needs format 3")
        residents = Counter(member.shard for member in self.members)
        for table, (shared, most) in _ONCE_KEYS.items():
            sums: Counter[int] = Counter()
            for it in self.members:
                sums[it.shard] += it.key_limits.get(table, shared // residents[it.shard])
            if max(sums.values()) > most:
                raise InvalidManifest("a shard's limits of once-keys add up to more than it holds")
