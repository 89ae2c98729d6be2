"""The manifest, as far as a verifier needs it: "The network id" in `docs/receipt.md`."""

import re
import tomllib
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Any, Self

from ._primitives import digest, is_weak
from .errors import InvalidManifest

REPLICAS = 7

_MAX_SHARDS = 4096
_RULES = (
    "member_limit",
    "block_weight",
    "stream_weight",
    "remembered_ids",
    "id_limit",
    "outage_grace_ms",
    "vote_deadline_ms",
    "silence_limit_ms",
    "id_lead_ms",
)


@dataclass(frozen=True)
class Network:
    """A manifest that has been checked. It is all that is trusted, so mind where it comes from."""

    id: str
    """In hexadecimal. It binds everything else."""
    cooperative_shards: tuple[int, ...] = field(repr=False)
    replica_keys: tuple[bytes, ...] = field(repr=False)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads and checks a `network.toml`."""
        return cls.from_toml(Path(path).read_text(encoding="utf-8"))

    @classmethod
    def from_toml(cls, text: str) -> Self:
        """Checks the text of one, or raises `InvalidManifest`."""
        try:
            manifest = tomllib.loads(text)
            _require(manifest["version"] == 1, "its version is not 1")
            network_id = digest("tallyport genesis", _genesis(manifest))
            _check_members(manifest)
            _require(_bytes(manifest["id"]) == network_id, "it does not hash to its id")
        except (KeyError, TypeError, ValueError, RecursionError) as error:
            raise InvalidManifest(f"the manifest cannot be read: {error!r}") from error
        return cls(
            network_id.hex(),
            tuple(cooperative["shard"] for cooperative in manifest["cooperatives"]),
            tuple(_bytes(replica["key"]) for replica in manifest["replicas"]),
        )

    def shard_of(self, cooperative: int) -> int | None:
        """Where a cooperative's accounts are, if there is such a cooperative."""
        shards = self.cooperative_shards
        return shards[cooperative] if 0 <= cooperative < len(shards) else None


def _genesis(manifest: dict[str, Any]) -> bytes:
    cooperatives, replicas = manifest["cooperatives"], manifest["replicas"]
    parts = [
        _number(manifest["version"], 1),
        _bytes(manifest["auditor"]),
        _opening(manifest["opening"]),
        *(_number(manifest["rules"][rule], 4) for rule in _RULES),
        _number(len(cooperatives), 4),
        *(_number(each["shard"], 2) + _bytes(each["key"]) for each in cooperatives),
        _number(len(replicas), 4),
        *(_bytes(each["key"]) for each in replicas),
    ]
    return b"".join(parts)


def _opening(opening: dict[str, Any]) -> bytes:
    if opening["kind"] == "generated":
        accounts, balance = opening["accounts_per_cooperative"], opening["balance"]
        return b"\x00" + _number(accounts, 4) + _number(balance, 8)
    _require(opening["kind"] == "imported", "its opening balances are of an unknown kind")
    return b"\x01" + _bytes(opening["digest"]) + _number(opening["total"], 8)


def _check_members(manifest: dict[str, Any]) -> None:
    cooperatives, replicas = manifest["cooperatives"], manifest["replicas"]
    shards = len(replicas) // REPLICAS
    ids = [f"{shard}-{index}" for shard in range(shards) for index in range(REPLICAS)]
    _require(1 <= shards <= _MAX_SHARDS, f"it needs between 1 and {_MAX_SHARDS} shards")
    _require([each["id"] for each in replicas] == ids, "each shard needs 7 replicas, in order")
    _require(len(cooperatives) > 0, "it needs a cooperative")
    _require(all(each["shard"] < shards for each in cooperatives), "a cooperative is on no shard")
    keys = [_bytes(manifest["auditor"]), *(_bytes(each["key"]) for each in cooperatives + replicas)]
    _require(len(set(keys)) == len(keys), "a key is listed twice")
    _require(not any(map(is_weak, keys)), "a key is one that anyone can sign with")


def _number(value: int, size: int) -> bytes:
    _require(type(value) is int and 0 <= value < 256**size, f"{value!r} is not a u{8 * size}")
    return value.to_bytes(size, "little")


def _bytes(text: str) -> bytes:
    _require(re.fullmatch("[0-9a-fA-F]{64}", text) is not None, f"{text!r} is not 32 bytes")
    return bytes.fromhex(text)


def _require(holds: bool, problem: str) -> None:
    if not holds:
        raise InvalidManifest(f"the manifest is broken: {problem}")
