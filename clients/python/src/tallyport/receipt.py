"""Takes the steps under "Verifying" in `docs/receipt.md`, in their order and by their names."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Literal
from uuid import UUID

from . import _arguments
from ._certificates import check_certificate, check_epoch, check_signatures, header_digest
from ._format import (
    AccountAction,
    Finality,
    Outcome,
    Proof,
    Request,
    TransferAction,
    parse,
)
from ._primitives import keyed_hash
from ._tables import REPLICAS_PER_SHARD
from .errors import InvalidReceipt
from .network import Network, checked_network
from .requests import (
    MAX_END_TO_END_CHARACTERS,
    AccountChange,
    Action,
    Once,
    Reason,
    Transfer,
    Void,
    flaw,
)

_MAX_LIFETIME_MS = 60_000
_MAX_PATH_DIGESTS = 64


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
    """An abort's, counting the debits and then the credits. It is not checked to be one of them."""
    heights: Mapping[int, int]
    """By shard, that of the block which recorded the outcome."""
    file: bytes = field(repr=False)

    @property
    def outcome(self) -> Literal["committed", "reserved", "released", "aborted", "void"]:
        """A reservation's is `reserved`, and a rejection's `released`: neither has paid.

        `void` is no "no". This request has moved nothing, but another may have made the payment.
        """
        if self.void is not None:
            return "void"
        if self.reason is not None:
            return "aborted"
        if not isinstance(self.action, Transfer) or self.action.purpose.moves_money:
            return "committed"
        return "reserved" if self.action.purpose.kind == "reserve" else "released"

    has_retired_signers: bool = False
    """Whether a signer has been replaced since. `tallyport verify --archive` can confirm it."""
    once: Once | None = None
    """Its request's once-key, if it had one."""
    void: Void | None = None
    """Why its request did not get that key, if it did not."""
    has_names: bool = False
    """Whether its payment carries names, which only the payee's cooperative can open."""

    @property
    def committed(self) -> bool:
        return self.outcome == "committed"

    @property
    def is_retryable(self) -> bool:
        """Whether it is an abort that has not spent its undated key. Another attempt may pay."""
        is_transient = self.reason in ("expired", "shard_unavailable", "funds_held")
        return is_transient and self.once is not None and self.once.is_undated_keys


def verify_receipt(file: bytes, network: Network) -> Receipt:
    """What `file` proves, which may be an abort. Raises `InvalidReceipt` if it proves nothing."""
    file, network = _arguments.file(file), checked_network(network)
    request, proofs = parse(file)
    # No shard hears of a decision in an earlier epoch than home took it in.
    epoch = min((proof.block.epoch for proof in proofs), default=network.epoch)
    check_epoch(epoch, network)
    _check_request(request, network, epoch)
    outcome, by_shard = _pair_with_shards(request, proofs, network, epoch)
    digest = keyed_hash("tallyport request", bytes.fromhex(network.id), request.encoded)
    for shard, proof in by_shard.items():
        _check_decision(proof, request, digest, outcome, len(by_shard))
        _check_path(proof)
        check_chain(proof)
        check_certificate(proof, shard, network)
    for proof in proofs:
        check_signatures(proof, network)
    return Receipt(
        submitter=request.submitter,
        id=request.id,
        action=_public(request.action),
        reason=outcome.reason,
        leg=outcome.leg,
        heights={shard: proof.block.height for shard, proof in by_shard.items()},
        file=file,
        has_retired_signers=any(_has_retired_signer(proof, network) for proof in proofs),
        once=request.once,
        void=outcome.void,
        has_names=isinstance(request.action, TransferAction) and request.action.has_names,
    )


def _has_retired_signer(proof: Finality, network: Network) -> bool:
    shard, epoch = proof.certified.shard, proof.certified.epoch
    signers = (index for index in range(REPLICAS_PER_SHARD) if proof.signers >> index & 1)
    return any(
        network.replica_key(shard, it, epoch) != network.replica_key(shard, it) for it in signers
    )


def _check_request(request: Request, network: Network, epoch: int) -> None:
    if network.shard_of(request.submitter, epoch) is None:
        raise InvalidReceipt("request", "its submitter is not in this network")
    if request.expires_ms > int.from_bytes(request.id.bytes[:6], "big") + _MAX_LIFETIME_MS:
        raise InvalidReceipt("request", "its request expires too late")
    is_block = not isinstance(request.action, TransferAction) and request.action.change == "block"
    if is_block and network.format_in(epoch) < 3:
        raise InvalidReceipt("request", "it blocks an account before format 3")
    if (once := request.once) is not None:
        if network.format_in(epoch) < 3:
            raise InvalidReceipt("request", "it has a once-key from before format 3")
        if not isinstance(request.action, TransferAction) or once.also == once.name:
            raise InvalidReceipt("request", "its once-key is not a transfer's, or repeats a name")
    if isinstance(action := request.action, TransferAction):
        debits, credits = (
            [(str(leg.account), leg.amount) for leg in side]
            for side in (action.debits, action.credits)
        )
        if why := flaw(debits, credits, action.reference, action.end_to_end, action.purpose):
            raise InvalidReceipt("request", why)
        if len(action.end_to_end) > MAX_END_TO_END_CHARACTERS and network.format_in(epoch) < 3:
            raise InvalidReceipt("request", "its end-to-end id is too long for format 2")
        if action.has_names and (network.format_in(epoch) < 3 or len(debits + credits) != 2):
            raise InvalidReceipt("request", "it has names before format 3, or with over two legs")
        first = (action.credits if action.purpose.is_payees else action.debits)[0].account
    else:
        first = action.account
    if first.cooperative != request.submitter:
        raise InvalidReceipt("request", f"account {first} is not its submitter's")


def _pair_with_shards(
    request: Request, proofs: list[Proof], network: Network, epoch: int
) -> tuple[Outcome, dict[int, Proof]]:
    """The outcome that is claimed, and which proof has to be which shard's."""
    if not proofs:
        raise InvalidReceipt("shards", "it holds no proof")
    outcome = proofs[0].decision.outcome
    cooperatives = {request.submitter}
    if outcome == Outcome() and isinstance(request.action, TransferAction):
        legs = request.action.debits + request.action.credits
        cooperatives |= {leg.account.cooperative for leg in legs}
    shards = (network.shard_of(cooperative, epoch) for cooperative in cooperatives)
    required = sorted({shard for shard in shards if shard is not None})
    if len(proofs) != len(required):
        raise InvalidReceipt("shards", f"it does not hold one proof for each shard of {required}")
    return outcome, dict(zip(required, proofs, strict=True))


def _check_decision(
    proof: Proof, request: Request, digest: bytes, outcome: Outcome, shards: int
) -> None:
    decision = proof.decision
    if (decision.submitter, decision.id, decision.request) != (
        request.submitter,
        request.id,
        digest,
    ):
        raise InvalidReceipt("decision", "a decision is of another request, or another network")
    if decision.outcome != outcome:
        raise InvalidReceipt("decision", "its decisions have different outcomes")
    if decision.shards != shards:
        raise InvalidReceipt("decision", "a decision counts another number of shards")


def _check_path(proof: Proof) -> None:
    leaf = keyed_hash("tallyport decision", proof.decision.encoded)
    if climb(leaf, proof.position, proof.path) != proof.block.decisions:
        raise InvalidReceipt("path", "a decision is not in its block")


def climb(node: bytes, position: int, path: list[bytes]) -> bytes:
    """The root that a path reaches from a leaf."""
    if len(path) > _MAX_PATH_DIGESTS:
        raise InvalidReceipt("path", f"a path has over {_MAX_PATH_DIGESTS} digests")
    if position >= 2 ** len(path):
        raise InvalidReceipt("path", "a position is beyond its tree")
    for place, sibling in enumerate(path):
        left, right = (sibling, node) if position >> place & 1 else (node, sibling)
        node = keyed_hash("tallyport node", left, right)
    return node


def check_chain(proof: Finality) -> None:
    for parent, child in pairwise([*proof.ancestors, proof.certified]):
        if child.parent != header_digest(parent) or child.epoch < parent.epoch:
            raise InvalidReceipt("chain", "a block does not lead to the one that is certified")


def _public(action: TransferAction | AccountAction) -> Action:
    if isinstance(action, AccountAction):
        return AccountChange(str(action.account), action.change)
    return Transfer(
        debits={str(leg.account): leg.amount for leg in action.debits},
        credits={str(leg.account): leg.amount for leg in action.credits},
        reference=action.reference,
        full_vote=action.full_vote,
        end_to_end=action.end_to_end,
        purpose=action.purpose,
    )
