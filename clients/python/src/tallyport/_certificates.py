"""The steps under "Verifying" in `docs/receipt.md` that every certified header takes."""

import struct
from typing import Protocol

from ._format import QUORUM, Finality, Header
from ._primitives import MESSAGE_PREFIX, keyed_hash, signature_is_valid
from ._tables import REPLICAS_PER_SHARD
from .errors import InvalidReceipt

_FINALIZE = 2


class Keys(Protocol):
    """What these steps need of a network."""

    @property
    def epoch(self) -> int: ...

    def signing_id(self, shard: int, view: int) -> bytes: ...

    def has_undone(self, shard: int, epoch: int, view: int) -> bool: ...

    def replica_key(self, shard: int, index: int, epoch: int) -> bytes: ...


def check_epoch(epoch: int, network: Keys) -> None:
    if epoch > network.epoch:
        raise InvalidReceipt("epoch", f"it needs a manifest that has amendment {epoch}")


def check_kept(shard: int, epoch: int, view: int, network: Keys) -> None:
    if network.has_undone(shard, epoch, view):
        raise InvalidReceipt("undone", f"shard {shard} has since resumed from an earlier block")


def check_certificate(proof: Finality, shard: int, network: Keys) -> None:
    """All but its signatures, which cost the most and so come last."""
    if proof.certified.shard != shard:
        raise InvalidReceipt("shard", f"shard {shard}'s proof is by shard {proof.certified.shard}")
    if proof.certified.zero != 0:
        raise InvalidReceipt("epoch", f"shard {shard}'s header has a `zero` that is not 0")
    check_epoch(proof.certified.epoch, network)
    check_kept(shard, proof.certified.epoch, proof.certified.view, network)
    if proof.signers.bit_count() != QUORUM or proof.signers >> REPLICAS_PER_SHARD:
        raise InvalidReceipt("signers", f"shard {shard}'s signers are not {QUORUM} of its replicas")


def check_signatures(proof: Finality, network: Keys) -> None:
    header = proof.certified
    vote = struct.pack(
        "<HQQBQ", header.shard, header.zero, header.view, _FINALIZE, header.parent_view
    )
    signing_id = network.signing_id(header.shard, header.view)
    digest = keyed_hash("tallyport vote", signing_id, vote, header_digest(header))
    signers = [index for index in range(REPLICAS_PER_SHARD) if proof.signers >> index & 1]
    for index, signature in zip(signers, proof.signatures, strict=True):
        key = network.replica_key(header.shard, index, header.epoch)
        if not signature_is_valid(signature, MESSAGE_PREFIX + digest, key):
            raise InvalidReceipt("signature", f"replica {header.shard}-{index} did not sign it")


def header_digest(header: Header) -> bytes:
    return keyed_hash("tallyport header", header.encoded)
