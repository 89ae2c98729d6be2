"""Takes the steps under "Certificates of absence" in `docs/receipt.md`."""

import struct
from dataclasses import dataclass, field
from typing import Any
from uuid import UUID

from . import _arguments
from ._certificates import check_epoch, check_kept
from ._format import QUORUM
from ._primitives import MESSAGE_PREFIX, keyed_hash, signature_is_valid
from ._tables import REPLICAS_PER_SHARD
from .errors import InvalidReceipt
from .network import Network, checked_network

_MAGIC = b"tallyport absence 1\n"
_MAGIC_AFTER_MOVE = b"tallyport absence 2\n"
_NAMED = struct.Struct("<I16s")
_QUORUM = struct.Struct("<B" + "64s" * QUORUM)
_LAST_VIEW = 2**64 - 1


@dataclass(frozen=True)
class Absence:
    """What a valid certificate of absence proves: `submitter`'s request `id` never applies."""

    submitter: int
    id: UUID
    file: bytes = field(repr=False)


def verify_absence(file: bytes, network: Network) -> Absence:
    """What `file` proves. Raises `InvalidReceipt` if it proves nothing."""
    file, network = _arguments.file(file), checked_network(network)
    named, epoch, quorums = _parse(file)
    submitter, id = _NAMED.unpack(named)
    stays = network.stays_of(submitter)
    if not stays:
        raise InvalidReceipt("request", "its submitter is not in this network")
    check_epoch(epoch, network)
    if file.startswith(_MAGIC):
        homes = [stays[0]]
        digest = keyed_hash("tallyport absence", network.signing_id(stays[0], _LAST_VIEW), named)
    else:
        stays = network.stays_of(submitter, epoch)
        homes = [*stays[-1:], *sorted(set(stays) - set(stays[-1:]))]
        if not 1 < len(homes) == len(quorums):
            raise InvalidReceipt("signers", "it needs a quorum of each of the submitter's homes")
        count = len(stays).to_bytes(4, "little")
        digest = keyed_hash("tallyport absence 2", bytes.fromhex(network.id), named, count)
    for home in homes:
        check_kept(home, epoch, _LAST_VIEW, network)
    for home, (signers, *_) in zip(homes, quorums, strict=True):
        is_quorum = signers.bit_count() == QUORUM and not signers >> REPLICAS_PER_SHARD
        if not (is_quorum and network.has_shard(home, epoch)):
            raise InvalidReceipt("signers", f"its signers are not {QUORUM} of shard {home}'s")
    for home, (signers, *signatures) in zip(homes, quorums, strict=True):
        indexes = [index for index in range(REPLICAS_PER_SHARD) if signers >> index & 1]
        for index, signature in zip(indexes, signatures, strict=True):
            key = network.replica_key(home, index, epoch)
            if not signature_is_valid(signature, MESSAGE_PREFIX + digest, key):
                raise InvalidReceipt("signature", f"replica {home}-{index} did not sign it")
    return Absence(submitter, UUID(bytes=id), file)


def _parse(file: bytes) -> tuple[bytes, int, list[tuple[Any, ...]]]:
    """The submitter with the id, the epoch, and each quorum's signers and signatures."""
    if not file.startswith((_MAGIC, _MAGIC_AFTER_MOVE)):
        raise InvalidReceipt("not_a_receipt", "it is not a certificate of absence")
    start = len(_MAGIC) + _NAMED.size
    end = start + _QUORUM.size
    epoch, former = (int.from_bytes(file[at : at + 4], "little") for at in (end, end + 4))
    rest = (4 if epoch else 0) if file.startswith(_MAGIC) else 8 + former * _QUORUM.size
    if len(file) != end + rest:
        raise InvalidReceipt("encoding", "it is cut short, or too long")
    quorums = list(_QUORUM.iter_unpack(file[start:end] + file[end + 8 :]))
    return file[len(_MAGIC) : start], epoch, quorums
