"""The changes that copy and move a cooperative, by "Epochs" in `docs/receipt.md`."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Literal

from ._directory import Directory
from ._tables import U16, U32, Table, uint
from .errors import InvalidManifest

_MAX_MOVED = 64


class CopyCooperative(Table):
    kind: Literal["copy"]
    cooperative: U32
    to: U16

    def encode(self) -> bytes:
        return uint(32, self.cooperative) + uint(16, self.to)

    def apply(self, to: Directory) -> Directory:
        member = to.member(self.cooperative)
        if self.to >= to.shards:
            raise InvalidManifest(f"there is no shard {self.to}")
        destination = None if self.to == member.shard else self.to
        return to.with_member(self.cooperative, replace(member, destination=destination))


class MoveCooperative(Table):
    kind: Literal["move"]
    cooperative: U32

    def encode(self) -> bytes:
        return uint(32, self.cooperative)

    def apply(self, to: Directory) -> Directory:
        member = to.member(self.cooperative)
        if member.destination is None:
            raise InvalidManifest(f"cooperative {self.cooperative} has no copy")
        earlier = (*member.earlier_shards, member.shard)
        moved = replace(member, shard=member.destination, destination=None, earlier_shards=earlier)
        return to.with_member(self.cooperative, moved)


def check_moves(last: Directory, changes: Sequence[object]) -> None:
    if last.format < 3 and any(isinstance(it, CopyCooperative) for it in changes):
        raise InvalidManifest("a copy needs format 3 to be in force")
    moves = [it for it in changes if isinstance(it, MoveCooperative)]
    if moves and len(moves) < len(changes):
        raise InvalidManifest("an amendment that moves a cooperative can do nothing else")
    if len(moves) > _MAX_MOVED or len({last.member(it.cooperative).shard for it in moves}) > 1:
        raise InvalidManifest(f"an amendment moves at most {_MAX_MOVED}, all from one shard")
