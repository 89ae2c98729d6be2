"""The changes to replicas, rules and timing, by "Epochs" in `docs/receipt.md`.

A receipt depends only on the keys. But one flaw voids a whole amendment, so all are checked.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import Literal

from pydantic import Field

from ._directory import Directory
from ._tables import REPLICAS_PER_SHARD, U16, U32, U64, Hex, Table, text, uint
from .errors import InvalidManifest

_MAX_SHARDS = 4_096


def _require(holds: bool, flaw: str) -> None:
    if not holds:
        raise InvalidManifest(flaw)


def _check_place(address: str, site: str) -> None:
    are_plain = all(re.fullmatch("[ -~]{1,255}", it) for it in (address, site))
    _require(are_plain, "an address or a site is not 1 to 255 printable ASCII characters")
    port = re.fullmatch(r".*:\+?([0-9]+)", address)
    _require(port is not None and 0 < int(port[1]) < 2**16, "an address is not HOST:PORT")


class _Figures(Table):
    """The fields are in the order in which they are hashed."""

    def encode(self) -> bytes:
        return b"".join(uint(32, it) for it in self.model_dump(exclude={"kind"}).values())


class Rules(_Figures):
    kind: Literal["rules"]
    block_weight: U32
    stream_weight: U32
    silence_limit_ms: U32
    outage_grace_ms: U32
    retention_days: U32

    def apply(self, to: Directory) -> Directory:
        are_allowed = (
            2_000 <= self.block_weight <= 65_536
            and to.stream_weight <= self.stream_weight <= max(to.stream_weight, 2**20)
            and 2_000 <= self.silence_limit_ms <= 10_000
            and 10_000 <= self.outage_grace_ms <= 600_000
            and 1 <= self.retention_days <= 36_525
        )
        _require(are_allowed, "a rule is out of its bounds")
        return replace(to, stream_weight=self.stream_weight)


class Timing(_Figures):
    kind: Literal["timing"]
    block_interval_ms: U32
    heartbeat_ms: U32
    leader_timeout_ms: U32
    round_trip_ms: U32

    def apply(self, to: Directory) -> Directory:
        is_allowed = (
            5 <= self.block_interval_ms <= min(500, self.heartbeat_ms)
            and self.heartbeat_ms <= 1_000
            and self.round_trip_ms <= 400
            and self.heartbeat_ms + self.round_trip_ms + 20 <= self.leader_timeout_ms <= 2_000
        )
        _require(is_allowed, "the timing is out of its bounds")
        return to


class _OfSeat(Table):
    seat: str = Field(pattern="^(0|[1-9][0-9]{0,4})-[0-6]$")

    @property
    def place(self) -> int:
        shard, index = map(int, self.seat.split("-"))
        return REPLICAS_PER_SHARD * shard + index

    def encode_seat(self) -> bytes:
        shard, index = divmod(self.place, REPLICAS_PER_SHARD)
        _require(shard < 2**16, f"{self.seat} is no replica's name")
        return uint(16, shard) + uint(8, index)


class _Placed(_OfSeat):
    address: str
    site: str

    def check(self, within: Directory) -> None:
        _require(self.place < len(within.replica_keys), f"there is no replica {self.seat}")
        _check_place(self.address, self.site)


class Move(_Placed):
    kind: Literal["address"]

    def encode(self) -> bytes:
        return self.encode_seat() + text(self.address) + text(self.site)

    def apply(self, to: Directory) -> Directory:
        self.check(to)
        return to


class Nominate(_Placed):
    kind: Literal["nominate"]
    key: Hex

    def encode(self) -> bytes:
        return self.encode_seat() + bytes.fromhex(self.key) + text(self.address) + text(self.site)

    def apply(self, to: Directory) -> Directory:
        self.check(to)
        key = self.key.lower()
        _require(key not in to.replica_keys and key not in to.retired, "the key has had a seat")
        return replace(to, learners={**to.learners, self.place: key})


class Seat(_OfSeat):
    kind: Literal["seat"]
    key: Hex

    def encode(self) -> bytes:
        return self.encode_seat() + bytes.fromhex(self.key)

    def check(self, within: Directory) -> None:
        _require(within.learners.get(self.place) == self.key.lower(), "the key is no learner's")

    def apply(self, to: Directory) -> Directory:
        self.check(to)
        keys, learners = list(to.replica_keys), dict(to.learners)
        retired, keys[self.place] = to.retired | {keys[self.place]}, learners.pop(self.place)
        return replace(to, replica_keys=tuple(keys), learners=learners, retired=retired)


def check_seating(before: Directory, seats: list[Seat]) -> None:
    """Each was nominated by an earlier amendment, and no two are of one shard."""
    for seat in seats:
        seat.check(before)
    shards = {seat.place // REPLICAS_PER_SHARD for seat in seats}
    _require(len(shards) == len(seats), "it changes more than one seat of a shard")


class Halt(Table):
    kind: Literal["halt"]
    shard: U16

    def encode(self) -> bytes:
        return uint(16, self.shard)

    def apply(self, to: Directory) -> Directory:
        halted = to.halted | {self.shard}
        _require(halted < set(range(to.shards)), "it halts every shard, or an unknown one")
        return replace(to, halted=halted)


class Resume(Table):
    kind: Literal["resume"]
    shard: U16
    height: U64
    view: U64
    block: Hex
    keys: list[Hex] = Field(min_length=REPLICAS_PER_SHARD, max_length=REPLICAS_PER_SHARD)

    def encode(self) -> bytes:
        numbers = uint(16, self.shard) + uint(64, self.height) + uint(64, self.view)
        return numbers + bytes.fromhex(self.block + "".join(self.keys))

    def apply(self, to: Directory) -> Directory:
        _require(self.shard < to.shards, f"there is no shard {self.shard}")
        _require(self.shard not in to.resumed, "it resumes a shard twice")
        start, end = (REPLICAS_PER_SHARD * it for it in (self.shard, self.shard + 1))
        old = to.replica_keys
        return replace(
            to,
            replica_keys=(*old[:start], *map(str.lower, self.keys), *old[end:]),
            learners={at: key for at, key in to.learners.items() if not start <= at < end},
            retired=to.retired | set(old[start:end]),
            halted=to.halted - {self.shard},
            resumed={**to.resumed, self.shard: self.view},
        )


def check_resumes(before: Directory, resumes: list[Resume]) -> None:
    """Their keys are fresh. An earlier amendment has halted each shard, unless all are resumed."""
    keys = {key.lower() for resume in resumes for key in resume.keys}
    _require(keys.isdisjoint({*before.replica_keys, *before.retired}), "a key has had a seat")
    shards = {resume.shard for resume in resumes}
    _require(shards <= before.halted or len(shards) == before.shards, "a shard is not halted")


class _NewReplica(Table):
    key: Hex
    address: str
    site: str


class AddShard(Table):
    kind: Literal["add_shard"]
    planned_ms: U64
    replicas: list[_NewReplica] = Field(
        min_length=REPLICAS_PER_SHARD, max_length=REPLICAS_PER_SHARD
    )

    def encode(self) -> bytes:
        each = (bytes.fromhex(it.key) + text(it.address) + text(it.site) for it in self.replicas)
        return uint(64, self.planned_ms) + b"".join(each)

    def apply(self, to: Directory) -> Directory:
        _require(to.shards < _MAX_SHARDS, "there are too many shards")
        for replica in self.replicas:
            _check_place(replica.address, replica.site)
        keys = tuple(it.key.lower() for it in self.replicas)
        return replace(to, replica_keys=to.replica_keys + keys)


def check_additions(before: Directory, changes: Sequence[Table]) -> None:
    """Shards are added in format 3, with fresh keys, and beside no halt and no resume."""
    added = [it for it in changes if isinstance(it, AddShard)]
    if added:
        _require(before.format >= 3, "a shard is added before format 3")
        _require(not any(isinstance(it, Halt | Resume) for it in changes), "it halts or resumes")
        keys = {it.key.lower() for shard in added for it in shard.replicas}
        _require(keys.isdisjoint({*before.replica_keys, *before.retired}), "a key has had a seat")
