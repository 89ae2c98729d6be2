"""Takes the steps under "Certificates of absence" in `docs/receipt.md`."""

import struct
from dataclasses import dataclass, field
from uuid import UUID

from . import _arguments
from ._certificates import check_epoch, check_kept
from ._format import QUORUM
from ._primitives import MESSAGE_PREFIX, keyed_hash, signature_is_valid
from ._tables import REPLICAS_PER_SHARD
from .errors import InvalidReceipt
from .network import Network, checked_network

_MAGIC = b"tallyport absence 1\n"
_LAYOUT = struct.Struct("<I16sB" + "64s" * QUORUM)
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
    if not file.startswith(_MAGIC):
        raise InvalidReceipt("not_a_receipt", "it is not a certificate of absence")
    epoch = int.from_bytes(file[len(_MAGIC) + _LAYOUT.size :][:4], "little")
    if len(file) != len(_MAGIC) + _LAYOUT.size + (4 if epoch else 0):
        raise InvalidReceipt("encoding", "it is cut short, or too long")
    submitter, id, signers, *signatures = _LAYOUT.unpack_from(file, len(_MAGIC))
    home = network.shard_of(submitter)
    if home is None:
        raise InvalidReceipt("request", "its submitter is not in this network")
    check_epoch(epoch, network)
    check_kept(home, epoch, _LAST_VIEW, network)
    if signers.bit_count() != QUORUM or signers >> REPLICAS_PER_SHARD:
        raise InvalidReceipt("signers", f"its signers are not {QUORUM} of shard {home}'s replicas")
    named = struct.pack("<I16s", submitter, id)
    signing_id = network.signing_id(home, _LAST_VIEW)
    message = MESSAGE_PREFIX + keyed_hash("tallyport absence", signing_id, named)
    indexes = [index for index in range(REPLICAS_PER_SHARD) if signers >> index & 1]
    for index, signature in zip(indexes, signatures, strict=True):
        key = network.replica_key(home, index, epoch)
        if not signature_is_valid(signature, message, key):
            raise InvalidReceipt("signature", f"replica {home}-{index} did not sign it")
    return Absence(submitter, UUID(bytes=id), file)
