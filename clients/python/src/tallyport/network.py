"""Reads a manifest and works out its id, by "The network id" in `docs/receipt.md`.

Only what is hashed is looked at, with the replicas' ids and the file's own. Whether a replica could
run with the rest is no concern of a verifier's.
"""

import tomllib
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import BaseModel, ConfigDict, Field, ValidationError

from . import _arguments
from ._primitives import has_small_order, keyed_hash
from .errors import InvalidManifest

REPLICAS_PER_SHARD = 7
_MAX_SHARDS = 4_096


@dataclass(frozen=True)
class Network:
    """A manifest that has been checked. It is all that is trusted, so mind where it comes from."""

    id: str
    """In lower-case hexadecimal."""
    cooperative_shards: tuple[int, ...] = field(repr=False)
    """By the cooperative's number."""
    replica_keys: tuple[bytes, ...] = field(repr=False)
    """Replica `i` of shard `s` is number `7s + i`."""
    resumes: tuple[tuple[int, int, bytes], ...] = field(default=(), repr=False)
    """The shard, the view and the encoding of each, oldest first."""
    opened_ms: int | None = None
    """When it took its balances over from earlier books, if it did. It knows no earlier key."""

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads and checks a `network.toml`."""
        if not isinstance(path, PathLike):
            path = _arguments.of_type("path", path, str, "the path of a network.toml")
        try:
            text = Path(path).read_bytes().decode()
        except UnicodeDecodeError as error:
            raise InvalidManifest("the manifest is not UTF-8") from error
        return cls.from_toml(text)

    @classmethod
    def from_toml(cls, text: str) -> Self:
        """Checks the text of one, or raises `InvalidManifest`."""
        manifest = _parse(_arguments.of_type("text", text, str, "the text of a network.toml"))
        _check_shards(manifest)
        _check_keys(manifest)
        _check_money(manifest)
        network_id = keyed_hash("tallyport genesis", manifest.genesis())
        if network_id != bytes.fromhex(manifest.id):
            raise InvalidManifest("the manifest's id is not that of its contents")
        return cls(
            id=network_id.hex(),
            cooperative_shards=tuple(cooperative.shard for cooperative in manifest.cooperatives),
            replica_keys=tuple(bytes.fromhex(replica.key) for replica in manifest.replicas),
            resumes=tuple((it.shard, it.view, it.encode()) for it in manifest.resumes),
            opened_ms=manifest.opened_ms,
        )

    def signing_id(self, shard: int, view: int) -> bytes:
        """What a shard's votes in a view are signed under."""
        signing_id = bytes.fromhex(self.id)
        for resumed, last_view, encoded in self.resumes:
            if resumed == shard and last_view < view:
                signing_id = keyed_hash("tallyport resume", signing_id, encoded)
        return signing_id

    def shard_of(self, cooperative: int) -> int | None:
        """Where a cooperative's accounts are, if there is such a cooperative."""
        shards, cooperative = (
            self.cooperative_shards,
            _arguments.integer("cooperative", cooperative),
        )
        return shards[cooperative] if 0 <= cooperative < len(shards) else None


def checked_network(value: object) -> Network:
    return _arguments.of_type("network", value, Network, "a Network, as from Network.load(path)")


_U16 = Annotated[int, Field(ge=0, lt=2**16)]
_U32 = Annotated[int, Field(ge=0, lt=2**32)]
_U64 = Annotated[int, Field(ge=0, lt=2**64)]
_Hex = Annotated[str, Field(pattern="^[0-9a-fA-F]{64}$")]


class _Table(BaseModel):
    # Otherwise `true`, `1.0` and `"1"` would each pass for 1.
    model_config = ConfigDict(strict=True)


class _Generated(_Table):
    kind: Literal["generated"]
    accounts_per_cooperative: _U32
    balance: _U64

    def encode(self) -> bytes:
        return _uint(8, 0) + _uint(32, self.accounts_per_cooperative) + _uint(64, self.balance)


class _Imported(_Table):
    kind: Literal["imported"]
    digest: _Hex
    total: _U64

    def encode(self) -> bytes:
        return _uint(8, 1) + bytes.fromhex(self.digest) + _uint(64, self.total)


class _Rules(_Table):
    """The fields are in the order in which they are hashed."""

    member_limit: _U32
    block_weight: _U32
    stream_weight: _U32
    remembered_ids: _U32
    id_limit: _U32
    outage_grace_ms: _U32
    vote_deadline_ms: _U32
    silence_limit_ms: _U32
    id_lead_ms: _U32
    segment_bytes: _U32
    retention_days: _U32
    standing_vote_ms: _U32

    def encode(self) -> bytes:
        return b"".join(_uint(32, value) for value in self.model_dump().values())


class _Cooperative(_Table):
    shard: _U16
    key: _Hex

    def encode(self) -> bytes:
        return _uint(16, self.shard) + bytes.fromhex(self.key)


class _Replica(_Table):
    id: str
    key: _Hex


class _Resume(_Table):
    shard: _U16
    height: _U64
    view: _U64
    block: _Hex
    vouchers: list[_Hex]

    def encode(self) -> bytes:
        numbers = _uint(16, self.shard) + _uint(64, self.height) + _uint(64, self.view)
        vouchers = _uint(32, len(self.vouchers)) + bytes.fromhex("".join(self.vouchers))
        return numbers + bytes.fromhex(self.block) + vouchers


class _Manifest(_Table):
    id: _Hex
    version: int = Field(ge=1, le=1)
    plan: _Hex | None = None
    opened_ms: _U64 | None = None
    auditor: _Hex
    opening: _Generated | _Imported = Field(discriminator="kind")
    rules: _Rules
    cooperatives: list[_Cooperative] = Field(min_length=1)
    replicas: list[_Replica]
    resumes: list[_Resume] = []

    def genesis(self) -> bytes:
        return (
            _uint(8, self.version)
            + bytes.fromhex(self.auditor)
            + self.opening.encode()
            + self.rules.encode()
            + _list([cooperative.encode() for cooperative in self.cooperatives])
            + _list([bytes.fromhex(replica.key) for replica in self.replicas])
            + (b"" if self.plan is None else _uint(8, 1) + bytes.fromhex(self.plan))
        )


def _uint(bits: int, value: int) -> bytes:
    return value.to_bytes(bits // 8, "little")


def _list(items: list[bytes]) -> bytes:
    return _uint(32, len(items)) + b"".join(items)


def _parse(text: str) -> _Manifest:
    try:
        return _Manifest.model_validate(tomllib.loads(text))
    except ValidationError as error:
        first = error.errors()[0]
        place = ".".join(map(str, first["loc"]))
        raise InvalidManifest(f"the manifest's `{place}` is wrong: {first['msg']}") from error
    # Endless digits or brackets get past tomllib's own error, as these two.
    except (ValueError, RecursionError) as error:
        raise InvalidManifest(f"the manifest is not TOML: {error}") from error


def _check_shards(manifest: _Manifest) -> None:
    shards, spare = divmod(len(manifest.replicas), REPLICAS_PER_SHARD)
    if spare or not 1 <= shards <= _MAX_SHARDS:
        raise InvalidManifest(f"the replicas do not make 1 to {_MAX_SHARDS} whole shards")
    for number, replica in enumerate(manifest.replicas):
        shard, index = divmod(number, REPLICAS_PER_SHARD)
        if replica.id != f"{shard}-{index}":
            raise InvalidManifest(f"replica {replica.id!r} is in the place of {shard}-{index}")
    for number, cooperative in enumerate(manifest.cooperatives):
        if cooperative.shard >= shards:
            raise InvalidManifest(f"cooperative {number} is on a shard that does not exist")
    if any(resume.shard >= shards for resume in manifest.resumes):
        raise InvalidManifest("a resume is of a shard that does not exist")


def _check_money(manifest: _Manifest) -> None:
    opening = manifest.opening
    if isinstance(opening, _Imported):
        total = opening.total
    else:
        total = len(manifest.cooperatives) * opening.accounts_per_cooperative * opening.balance
    if total >= 2**53:
        raise InvalidManifest("the opening balances add up to more than 2^53 - 1")


def _check_keys(manifest: _Manifest) -> None:
    texts = [manifest.auditor]
    texts += [cooperative.key for cooperative in manifest.cooperatives]
    texts += [replica.key for replica in manifest.replicas]
    seen: set[bytes] = set()
    for key in map(bytes.fromhex, texts):
        if key in seen:
            raise InvalidManifest(f"the key {key.hex()} is used twice")
        if has_small_order(key):
            raise InvalidManifest(f"anyone can sign for the key {key.hex()}")
        seen.add(key)
