"""Reads a manifest and works out its id, by "The network id" in `docs/receipt.md`.

Only what is hashed is looked at, with the replicas' ids and the file's own. Whether a replica could
run with the rest is no concern of a verifier's.
"""

import tomllib
from dataclasses import dataclass, field, replace
from itertools import islice
from os import PathLike
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import AfterValidator, Field, ValidationError

from . import _arguments
from ._amendments import Amendment, directories
from ._certificates import check_certificate, check_signatures
from ._directory import Charter, Directory, Member
from ._format import parse_execution
from ._primitives import keyed_hash
from ._tables import REPLICAS_PER_SHARD, U16, U32, U64, Hex, Table, listed, uint
from .errors import InvalidManifest, InvalidReceipt

_MAX_SHARDS = 4_096
_DEFAULT_EXPONENT = 2


@dataclass(frozen=True)
class Network:
    """A manifest that has been checked. It is all that is trusted, so mind where it comes from."""

    id: str
    """In lower-case hexadecimal."""
    _epochs: list[Directory] = field(repr=False, compare=False)
    replica_keys: tuple[bytes, ...] = field(repr=False)
    """Those of genesis. Replica `i` of shard `s` is number `7s + i`."""
    resumes: tuple[tuple[int, int, bytes], ...] = field(default=(), repr=False)
    """The shard, the view and the encoding of each of format 1's, oldest first."""
    opened_ms: int | None = None
    """When it took its balances over from earlier books, if it did. It knows no earlier key."""
    exponent: int = _DEFAULT_EXPONENT
    """How many decimals its amounts have, for good: 1250 minor units are 12.50 if it is 2."""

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
        network_id = keyed_hash("tallyport genesis", manifest.genesis())
        if manifest.exponent != _DEFAULT_EXPONENT:
            network_id = keyed_hash("tallyport exponent", network_id + uint(8, manifest.exponent))
        if network_id != bytes.fromhex(manifest.id):
            raise InvalidManifest("the manifest's id is not that of its contents")
        network = cls(
            id=network_id.hex(),
            _epochs=[_first_directory(manifest)],
            replica_keys=tuple(bytes.fromhex(replica.key) for replica in manifest.replicas),
            resumes=tuple((it.shard, it.view, it.encode()) for it in manifest.resumes),
            opened_ms=manifest.opened_ms,
            exponent=manifest.exponent,
        )
        network._take_amendments(manifest)
        return network

    @property
    def epoch(self) -> int:
        """How many amendments it has."""
        return len(self._epochs) - 1

    @property
    def currency(self) -> str | None:
        """The currency's ISO 4217 code, once it has been named."""
        return self._epochs[-1].currency

    @property
    def cooperative_shards(self) -> tuple[int, ...]:
        """By the cooperative's number."""
        return tuple(member.shard for member in self._epochs[-1].members)

    def follow(self, text: str) -> None:
        """Takes the amendments of a later manifest, or raises `InvalidManifest`.

        The text may come from anyone: nothing is taken from it but what the council has signed,
        and a shard has executed.
        """
        manifest = _parse(_arguments.of_type("text", text, str, "the text of a network.toml"))
        self._take_amendments(manifest)

    def _take_amendments(self, manifest: "_Manifest") -> None:
        epochs = directories(self._epochs[0], manifest.amendments)
        if len(epochs) > len(self._epochs):
            _check_execution(manifest.executed, replace(self, _epochs=epochs), *epochs[-2:])
            self._epochs[: len(epochs)] = epochs

    def replica_key(self, shard: int, index: int, epoch: int = -1) -> bytes:
        """The key that counts for a seat in an epoch, or in the last."""
        return bytes.fromhex(self._epochs[epoch].replica_keys[REPLICAS_PER_SHARD * shard + index])

    def signing_id(self, shard: int, view: int) -> bytes:
        """What a shard's votes in a view are signed under."""
        signing_id = bytes.fromhex(self.id)
        for resumed, last_view, encoded in self.resumes:
            if resumed == shard and last_view < view:
                signing_id = keyed_hash("tallyport resume", signing_id, encoded)
        return signing_id

    def has_undone(self, shard: int, epoch: int, view: int) -> bool:
        """Whether a later amendment has resumed the shard from an earlier view."""
        return any(later.resumed.get(shard, view) < view for later in self._epochs[epoch + 1 :])

    def resumes_by(self, cooperative: int, epoch: int) -> int:
        """How many amendments up to this epoch have resumed the cooperative's shard of the time."""
        first = self.stays_of(cooperative)[0]
        homes = ((it, self.stays_of(cooperative, at)) for at, it in enumerate(self._epochs))
        return sum((first, *stays)[-1] in it.resumed for it, stays in islice(homes, epoch + 1))

    def format_in(self, epoch: int) -> int:
        """The format of an epoch's blocks."""
        return self._epochs[epoch].format

    def stays_of(self, cooperative: int, epoch: int = -1) -> tuple[int, ...]:
        """The shard of each of a cooperative's stays up to an epoch, oldest first."""
        members = self._epochs[epoch].members[cooperative : cooperative + 1]
        return tuple(shard for it in members for shard in (*it.earlier_shards, it.shard))

    def has_shard(self, shard: int, epoch: int) -> bool:
        """Whether a shard exists in an epoch."""
        return shard < self._epochs[epoch].shards

    def shard_of(self, cooperative: int, epoch: int = -1) -> int | None:
        """Where a cooperative's accounts are in an epoch, or in the last, if it is listed."""
        members, cooperative = (
            self._epochs[epoch].members,
            _arguments.integer("cooperative", cooperative),
        )
        return members[cooperative].shard if 0 <= cooperative < len(members) else None


def checked_network(value: object) -> Network:
    return _arguments.of_type("network", value, Network, "a Network, as from Network.load(path)")


class _Generated(Table):
    kind: Literal["generated"]
    accounts_per_cooperative: U32
    balance: U64

    def encode(self) -> bytes:
        return uint(8, 0) + uint(32, self.accounts_per_cooperative) + uint(64, self.balance)


class _Imported(Table):
    kind: Literal["imported"]
    digest: Hex
    total: U64

    def encode(self) -> bytes:
        return uint(8, 1) + bytes.fromhex(self.digest) + uint(64, self.total)


class _Inherited(Table):
    kind: Literal["inherited"]
    digest: Hex
    total: U64
    keys_since_ms: U64

    def encode(self) -> bytes:
        numbers = uint(64, self.total) + uint(64, self.keys_since_ms)
        return uint(8, 2) + bytes.fromhex(self.digest) + numbers


class _Rules(Table):
    """The fields are in the order in which they are hashed."""

    member_limit: U32
    block_weight: U32
    stream_weight: U32
    remembered_ids: U32
    id_limit: U32
    outage_grace_ms: U32
    vote_deadline_ms: U32
    silence_limit_ms: U32
    id_lead_ms: U32
    segment_bytes: U32
    retention_days: U32
    standing_vote_ms: U32

    def encode(self) -> bytes:
        return b"".join(uint(32, value) for value in self.model_dump().values())


class _Cooperative(Table):
    shard: U16
    key: Hex

    def encode(self) -> bytes:
        return uint(16, self.shard) + bytes.fromhex(self.key)


class _Replica(Table):
    id: str
    key: Hex


class _Resume(Table):
    shard: U16
    height: U64
    view: U64
    block: Hex
    vouchers: list[Hex]

    def encode(self) -> bytes:
        numbers = uint(16, self.shard) + uint(64, self.height) + uint(64, self.view)
        vouchers = uint(32, len(self.vouchers)) + bytes.fromhex("".join(self.vouchers))
        return numbers + bytes.fromhex(self.block) + vouchers


def _known_version(version: int) -> int:
    """Format 2 kept format 1's manifests. A later version is the format of its genesis."""
    if version not in (1, 3, 4):
        raise ValueError("this package reads only versions 1, 3 and 4")
    return version


class _Manifest(Table):
    id: Hex
    version: Annotated[int, AfterValidator(_known_version)]
    plan: Hex | None = None
    opened_ms: U64 | None = None
    planned_ms: U64 | None = None
    exponent: int = Field(default=_DEFAULT_EXPONENT, ge=0, le=4)
    auditor: Hex
    opening: _Generated | _Imported | _Inherited = Field(discriminator="kind")
    rules: _Rules
    cooperatives: list[_Cooperative] = Field(min_length=1)
    replicas: list[_Replica]
    resumes: list[_Resume] = Field(default_factory=list)
    charter: Charter | None = None
    executed: str = ""
    amendments: list[Amendment] = Field(default_factory=list)

    def genesis(self) -> bytes:
        return (
            uint(8, self.version)
            + bytes.fromhex(self.auditor)
            + self.opening.encode()
            + self.rules.encode()
            + listed([cooperative.encode() for cooperative in self.cooperatives])
            + listed([bytes.fromhex(replica.key) for replica in self.replicas])
            + (b"" if self.plan is None else uint(8, 1) + bytes.fromhex(self.plan))
        )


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


def _check_execution(executed: str, network: Network, before: Directory, last: Directory) -> None:
    """A signed amendment may have been given up, unless it resumes every shard."""
    if len(last.resumed) == last.shards:
        return
    unproved = "the manifest has no proof that a shard has executed its amendments"
    try:
        proof = parse_execution(bytes.fromhex(executed))
        check_certificate(proof, proof.certified.shard, network)
        check_signatures(proof, network)
    # The last is for a shard that does not exist.
    except (InvalidReceipt, ValueError, IndexError) as error:
        raise InvalidManifest(unproved) from error
    books = keyed_hash("tallyport books 2", proof.entries, keyed_hash("tallyport rest", proof.rest))
    has_no_word = proof.certified.shard in before.halted or proof.certified.shard >= before.shards
    if has_no_word or (proof.certified.books, proof.amendment) != (books, last.amendment):
        raise InvalidManifest(unproved)


def _check_shards(manifest: _Manifest) -> None:
    shards, spare = divmod(len(manifest.replicas), REPLICAS_PER_SHARD)
    if spare or not 1 <= shards <= _MAX_SHARDS:
        raise InvalidManifest(f"the replicas do not make 1 to {_MAX_SHARDS} whole shards")
    for number, replica in enumerate(manifest.replicas):
        shard, index = divmod(number, REPLICAS_PER_SHARD)
        if replica.id != f"{shard}-{index}":
            raise InvalidManifest(f"replica {replica.id!r} is in the place of {shard}-{index}")
    if any(resume.shard >= shards for resume in manifest.resumes):
        raise InvalidManifest("a resume is of a shard that does not exist")


def _first_directory(manifest: _Manifest) -> Directory:
    opening = manifest.opening
    if isinstance(opening, _Imported | _Inherited):
        total = opening.total
    else:
        total = len(manifest.cooperatives) * opening.accounts_per_cooperative * opening.balance
    directory = Directory(
        amendment=bytes.fromhex(manifest.id),
        total=total,
        replica_keys=tuple(replica.key.lower() for replica in manifest.replicas),
        stream_weight=manifest.rules.stream_weight,
        auditor=manifest.auditor,
        members=tuple(Member(it.shard, it.key) for it in manifest.cooperatives),
        format=max(manifest.version, 2),
    )
    if manifest.charter is not None:
        if manifest.charter.digest() != bytes.fromhex(manifest.plan or ""):
            raise InvalidManifest("the manifest's `plan` is not the digest of its charter")
        directory = directory.chartered(manifest.charter)
    directory.check()
    return directory
