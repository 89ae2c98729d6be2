"""Takes the steps under "Proofs of expiry" in `docs/receipt.md`."""

import struct
from dataclasses import dataclass, field
from uuid import UUID

from . import _arguments
from ._certificates import check_kept
from ._format import QUORUM
from ._primitives import MESSAGE_PREFIX, keyed_hash, signature_is_valid
from ._tables import REPLICAS_PER_SHARD
from .errors import InvalidReceipt
from .network import Network, checked_network

_MAGIC = b"tallyport lapse 1\n"
_QUESTION = struct.Struct("<IHQI")
_ANSWERS = struct.Struct("<IB" + "32s64s" * QUORUM)
_MAX_IDS = 256
_LAST_VIEW = 2**64 - 1


@dataclass(frozen=True)
class Lapse:
    """No attempt on these ids with a deadline up to `until_ms` has started, or ever will.

    That is no outcome. A later attempt may commit, so keep the key.
    """

    submitter: int
    ids: tuple[UUID, ...]
    until_ms: int
    """By the shard's own count of elapsed time, which is no date."""
    file: bytes = field(repr=False)


def verify_lapse(file: bytes, network: Network) -> Lapse:
    """What `file` proves. Raises `InvalidReceipt` if it proves nothing."""
    file, network = _arguments.file(file), checked_network(network)
    if not file.startswith(_MAGIC):
        raise InvalidReceipt("not_a_receipt", "it is not the proof of a lapse")
    question = file[len(_MAGIC) : -_ANSWERS.size]
    if len(question) < _QUESTION.size:
        raise InvalidReceipt("encoding", "it is cut short")
    submitter, home, until_ms, count = _QUESTION.unpack_from(question)
    if len(question) != _QUESTION.size + 16 * count:
        raise InvalidReceipt("encoding", "it is cut short, or too long")
    epoch, signers, *answers = _ANSWERS.unpack(file[-_ANSWERS.size :])
    if epoch > network.epoch:
        raise InvalidReceipt("epoch", f"this manifest has no epoch {epoch}")
    if count > _MAX_IDS:
        raise InvalidReceipt("not_a_receipt", f"it has over {_MAX_IDS} ids")
    if network.shard_of(submitter, epoch) != home:
        raise InvalidReceipt("shard", f"shard {home} is not its submitter's home")
    check_kept(home, epoch, _LAST_VIEW, network)
    if signers.bit_count() != QUORUM or signers >> REPLICAS_PER_SHARD:
        raise InvalidReceipt("signers", f"its signers are not {QUORUM} of shard {home}'s replicas")
    signing_id, agreed = network.signing_id(home, _LAST_VIEW), -1
    indexes = [index for index in range(REPLICAS_PER_SHARD) if signers >> index & 1]
    for index, unused, signature in zip(indexes, answers[::2], answers[1::2], strict=True):
        message = MESSAGE_PREFIX + keyed_hash("tallyport lapse", signing_id, question, unused)
        key = network.replica_key(home, index, epoch)
        if not signature_is_valid(signature, message, key):
            raise InvalidReceipt("signature", f"replica {home}-{index} did not sign it")
        agreed &= int.from_bytes(unused, "little")
    asked = struct.iter_unpack("16s", question[_QUESTION.size :])
    ids = tuple(UUID(bytes=id) for place, (id,) in enumerate(asked) if agreed >> place & 1)
    return Lapse(submitter, ids, until_ms, file)
