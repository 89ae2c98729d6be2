"""Takes the steps under "Proofs of credit" in `docs/receipt.md`."""

from dataclasses import dataclass, field
from uuid import UUID

from . import _arguments, _cursors
from ._certificates import check_certificate, check_epoch, check_signatures
from ._format import parse_credit
from ._primitives import keyed_hash
from .errors import InvalidReceipt
from .network import Network, checked_network
from .receipt import check_chain, climb
from .requests import Purpose


@dataclass(frozen=True)
class Credit:
    """What a valid proof of a credit proves: `account` has been paid `amount`, for good.

    Check that it is the one that you expect, and that you have not counted its `account` and
    `cursor` before.
    """

    account: str
    cursor: int
    amount: int
    payer: str | None
    """The account that paid, if there was only one."""
    submitter: int
    id: UUID
    """The transfer's, as its submitter knows it."""
    leg: int
    reference: str
    end_to_end: str
    purpose: Purpose
    height: int
    time_ms: int
    booked_ms: int
    """The date at which it counts in a period."""
    file: bytes = field(repr=False)


def verify_credit(file: bytes, network: Network) -> Credit:
    """What `file` proves. Raises `InvalidReceipt` if it proves nothing."""
    file, network = _arguments.file(file), checked_network(network)
    proof = parse_credit(file)
    line, block = proof.line, proof.block
    check_epoch(block.epoch, network)
    shard = network.shard_of(line.account.cooperative, block.epoch)
    if shard is None or line.side != "credit":
        raise InvalidReceipt("line", "its line is not a credit to a cooperative of this network")
    entries = climb(keyed_hash("tallyport line", line.encoded), proof.position, proof.path)
    if keyed_hash("tallyport books 2", entries, proof.rest) != block.books:
        raise InvalidReceipt("path", "its line is not in its block")
    check_chain(proof)
    check_certificate(proof, shard, network)
    check_signatures(proof, network)
    return Credit(
        account=str(line.account),
        cursor=network.resumes_by(line.account.cooperative, block.epoch) * _cursors.STEP
        + line.number,
        amount=line.amount,
        payer=None if line.other is None else str(line.other),
        submitter=line.submitter,
        id=line.id,
        leg=line.leg,
        reference=line.reference,
        end_to_end=line.end_to_end,
        purpose=line.purpose,
        height=block.height,
        time_ms=block.time_ms,
        booked_ms=block.booked_ms,
        file=file,
    )
