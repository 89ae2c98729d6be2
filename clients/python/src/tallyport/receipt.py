"""Verifies a receipt offline, step by step as in "Verifying" in `docs/receipt.md`."""

import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from uuid import UUID

from . import _format
from ._format import QUORUM, Abort, Header, Leg, Proof, Request
from ._primitives import digest, is_signed
from .errors import InvalidReceipt
from .network import REPLICAS, Network
from .requests import AccountChange, Action, Reason, Transfer

_MAX_LEGS = 1000
_MAX_LIFETIME_MS = 60_000
_MAX_PATH = 64
_MAX_REFERENCE_BYTES = 140


@dataclass(frozen=True)
class Receipt:
    """What a valid receipt proves.

    It is proof of a payment only if it is `committed`, its `action` is the one that you expect, and
    you have not counted its `submitter` and `id` before.
    """

    submitter: int
    id: UUID
    action: Action
    reason: Reason | None
    """Why it was aborted, if it was."""
    leg: int | None
    """The leg at fault in an abort, counting the debits and then the credits from 0."""
    heights: Mapping[int, int]
    """The block that recorded the outcome, on each shard that certified it."""
    file: bytes = field(repr=False, compare=False)
    """The receipt itself, to keep or to pass on."""

    @property
    def committed(self) -> bool:
        return self.reason is None


def verify_receipt(file: bytes, network: Network) -> Receipt:
    """What `file` proves, which may be an abort. Raises `InvalidReceipt` if it proves nothing."""
    request, proofs = _format.decode(file)
    home = _check_request(request, network)
    _require(len(proofs) > 0, "shards", "it has no proof")
    abort = proofs[0].decision.abort
    shards = _involved(request, network) if abort is None else [home]
    _require(len(proofs) == len(shards), "shards", f"it needs a proof from each of shards {shards}")

    network_id = bytes.fromhex(network.id)
    request_digest = digest("tallyport request", network_id, request.encoded)
    for shard, proof in zip(shards, proofs, strict=True):
        _check_decision(proof, request, request_digest, abort, len(shards))
        _check_path(proof)
        _check_finality(proof, shard)
    for proof in proofs:
        _check_signatures(proof, network)

    reason, leg = abort or (None, None)
    heights = {shard: proof.block.height for shard, proof in zip(shards, proofs, strict=True)}
    action = _action(request)
    return Receipt(request.submitter, UUID(bytes=request.id), action, reason, leg, heights, file)


def _check_request(request: Request, network: Network) -> int:
    """Returns the submitter's shard."""
    latest_expiry_ms = int.from_bytes(request.id[:6], "big") + _MAX_LIFETIME_MS
    _require(request.version == 1, "request", "the request's version is not 1")
    _require(request.expires_ms <= latest_expiry_ms, "request", "the request lives too long")
    if isinstance(request.action, _format.Transfer):
        _check_transfer(request.action)
        own = request.action.debits[0].account
    else:
        own = request.action.account
    _require(own.cooperative == request.submitter, "request", f"{own} is not the submitter's")
    home = network.shard_of(request.submitter)
    if home is None:
        raise InvalidReceipt("request", f"there is no cooperative {request.submitter}")
    return home


def _check_transfer(transfer: _format.Transfer) -> None:
    debits, credits, reference = transfer
    legs = debits + credits
    debited, credited = (sum(leg.amount for leg in side) for side in (debits, credits))
    for holds, problem in [
        (len(debits) > 0 and len(credits) > 0, "lacks a debit or a credit"),
        (len(legs) <= _MAX_LEGS, "has too many legs"),
        (len(reference.encode()) <= _MAX_REFERENCE_BYTES, "has too long a reference"),
        (all(leg.amount > 0 for leg in legs), "has an amount of zero"),
        (len({leg.account for leg in legs}) == len(legs), "names an account twice"),
        (debited == credited < 2**64, "does not balance"),
    ]:
        _require(holds, "request", f"the transfer {problem}")


def _involved(request: Request, network: Network) -> list[int]:
    action = request.action
    legs = action.debits + action.credits if isinstance(action, _format.Transfer) else []
    cooperatives = {request.submitter, *(leg.account.cooperative for leg in legs)}
    return sorted({shard for shard in map(network.shard_of, cooperatives) if shard is not None})


def _check_decision(
    proof: Proof, request: Request, request_digest: bytes, abort: Abort | None, shards: int
) -> None:
    found = proof.decision
    _require(
        (found.submitter, found.id, found.request, found.abort, found.shards)
        == (request.submitter, request.id, request_digest, abort, shards),
        "decision",
        "a shard decided something else, or in another network",
    )


def _check_path(proof: Proof) -> None:
    fits = len(proof.path) <= _MAX_PATH and proof.position >> len(proof.path) == 0
    _require(fits, "path", "a position does not fit its path")
    node = digest("tallyport decision", proof.decision.encoded)
    for level, sibling in enumerate(proof.path):
        pair = (sibling, node) if proof.position >> level & 1 else (node, sibling)
        node = digest("tallyport node", *pair)
    _require(node == proof.block.decisions, "path", "a path does not lead to its header")


def _check_finality(proof: Proof, shard: int) -> None:
    for parent, child in pairwise([*proof.ancestors, proof.certified]):
        _require(child.parent == _name(parent), "chain", "a chain of headers does not link")
    _require(proof.certified.shard == shard, "shard", "a header is from another shard")
    _require(proof.certified.epoch == 0, "epoch", "a header is from an unknown epoch")
    is_quorum = proof.signers.bit_count() == QUORUM and proof.signers >> REPLICAS == 0
    _require(is_quorum, "signers", f"a certificate does not name {QUORUM} replicas of its shard")


def _check_signatures(proof: Proof, network: Network) -> None:
    header, finalize = proof.certified, 2
    vote = struct.pack(
        "<HQQBQ", header.shard, header.epoch, header.view, finalize, header.parent_view
    )
    voted = digest("tallyport vote", bytes.fromhex(network.id), vote, _name(header))
    signers = [index for index in range(REPLICAS) if proof.signers >> index & 1]
    for index, signature in zip(signers, proof.signatures, strict=True):
        key = network.replica_keys[REPLICAS * header.shard + index]
        is_valid = is_signed(key, b"\x09tallyport" + voted, signature)
        _require(is_valid, "signature", f"replica {header.shard}-{index}'s signature is wrong")


def _name(header: Header) -> bytes:
    return digest("tallyport header", header.encoded)


def _action(request: Request) -> Action:
    def amounts(legs: list[Leg]) -> dict[str, int]:
        return {str(account): amount for account, amount in legs}

    action = request.action
    if isinstance(action, _format.Transfer):
        return Transfer(amounts(action.debits), amounts(action.credits), action.reference)
    return AccountChange(str(action.account), action.change)


def _require(holds: bool, step: str, why: str) -> None:
    if not holds:
        raise InvalidReceipt(step, why)
