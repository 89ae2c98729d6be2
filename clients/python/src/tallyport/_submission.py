"""Sees one request through to an outcome.

Nothing that ends a request is believed without its proof, since a proxy can say whatever a gateway
can, and an earlier call with the key may have paid. A commit or an abort needs a valid receipt of
this very request or, if its key came too late, a certificate of absence. The one refusal that is
raised needs the receipt of another body under its id. Whatever else goes wrong leaves the outcome
`Unknown`. The request is known by its submitter, its body, and the id that is worked out here from
its key. `_undated.py` has what differs for a key with no date.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar
from urllib.parse import quote
from uuid import UUID

import httpx

from . import _wire
from ._arguments import request_name
from ._http import Patience, call, endure, is_answer
from .absence import verify_absence
from .errors import InvalidManifest, InvalidReceipt, Refused, Unavailable
from .keys import spellings
from .network import Network
from .outcomes import Aborted, AwaitingSignatures, Committed, Outcome, Proposal, Unknown
from .receipt import Receipt, verify_receipt
from .requests import Action, Transfer

Proved = TypeVar("Proved")


@dataclass
class Submission:
    http: httpx.Client
    network: Network
    patience: Patience
    action: Action
    id: UUID | None
    """Without one no answer could be believed, so nothing is sent."""
    headers: Mapping[str, str]
    is_acknowledged: bool = False
    """Whether the gateway has answered about this request."""
    answer: httpx.Response | None = None
    """What a batch's line has said already. It stands for the first attempt."""

    def unsendable(self) -> Unknown | None:
        """The outcome, if the key must not be sent."""
        if self.id is None:
            return Unknown(
                None,
                "this call sent nothing, since the key's time is not in RFC 3339. Repeat it with "
                "the same instant and name, as dated_key() spells them: that is the same key",
            )
        if int.from_bytes(self.id.bytes[:6]) < (self.network.opened_ms or 0):
            return Unknown(
                self.id,
                "the key is from before this network opened, so this call sent nothing. It may "
                "have committed on an earlier network, whose records alone can tell",
            )
        return None

    def post(self, path: str, body: Any) -> Outcome:
        if not self.is_acknowledged and self.answer is None:
            self.check_sendable(path, body)
        if (unsent := self.unsendable()) is not None:
            return unsent
        try:
            ended = self._pursue(path, body)
        except Refused as refusal:
            return self._unknown(f"{refusal} This is not an outcome, so keep the key.", refusal)
        except Exception as error:
            return self._unknown(str(error))
        if isinstance(ended, Refused):
            raise ended
        return ended

    def hear(self, response: httpx.Response) -> None:
        """Is shown each answer that is no outcome, such as a 503."""

    def left_open(self, outcome: Unknown, patience: Patience) -> Unknown:
        """Adds what is known of a request that has no outcome."""
        return outcome

    def _check_time(self) -> None:
        """Raises if it is too late to send the key again."""

    def _holder(self) -> UUID:
        """The id of the request that has used the key."""
        assert self.id is not None
        return self.id

    def _acknowledge(self, request: _wire.Request) -> None:
        if request.id != self.id:
            raise Unavailable(f"the answer is about request {request.id}, and not {self.id}")
        self.is_acknowledged = True

    def _pursue(self, path: str, body: Any) -> Outcome | Refused:
        """A refusal is returned if it has been proved, and otherwise raised."""
        try:
            while (request := self._attempt(path, body)).status == "pending":
                self.patience.pause("the network has not decided it yet")
        except Refused as refusal:
            if refusal.code != "idempotency_key_reused":
                raise
            receipt = self._receipt(self._holder())
            # The gateway tells bodies apart by the order of their legs too, and a mapping has none.
            return outcome_of(receipt) if receipt.action == self.action else refusal
        return self._conclude(request)

    def check_sendable(self, path: str, body: Any) -> None:
        """Raises the caller's own mistakes, while it is certain that nothing has left."""
        if self.http.is_closed:
            raise RuntimeError("the client has been closed")
        self.http.build_request("POST", path, json=body)

    def _unknown(self, why: str, refusal: Refused | None = None) -> Unknown:
        is_unproved = refusal is not None and refusal.is_final
        return Unknown(
            self.id if self.is_acknowledged else None, why, None if is_unproved else refusal
        )

    def _receipt(self, id: UUID) -> Receipt:
        receipt = fetch_receipt(self.http, self.network, self.patience, id)
        if receipt.submitter != _submitter(self.action):
            raise Unavailable("the gateway gave the receipt of another cooperative's request")
        return receipt

    def _attempt(self, path: str, body: Any) -> _wire.Request:
        response, self.answer = self.answer, None
        if response is not None and not is_answer(response):
            endure(response, self.patience)
        if response is None or not is_answer(response):
            response = call(
                self.http,
                self.patience,
                "POST",
                path,
                waits=True,
                headers=self.headers,
                json=body,
                before=self._check_time,
                heard=self.hear,
            )
        if response.is_success:
            request = _wire.Request.model_validate_json(response.content)
        else:
            request = _wire.Abort.model_validate_json(response.content).request
        self._acknowledge(request)
        return request

    def _conclude(self, request: _wire.Request) -> Outcome:
        if request.status == "unknown" or request.id is None:
            return Unknown(request.id, "it is older than the network's retention")
        if request.status == "awaiting_signatures" and isinstance(self.action, Transfer):
            proposal = Proposal(request.id, request.expires_ms, self.action)
            return AwaitingSignatures(request.id, request.missing_signatures, proposal)
        if request.reason == "too_late":
            path = f"/v1/receipts/{_submitter(self.action)}.{request.id}"
            file = call(self.http, self.patience, "GET", path).content
            absence = verify_following(verify_absence, file, self.http, self.network, self.patience)
            if (absence.submitter, absence.id) != (_submitter(self.action), request.id):
                return Unknown(request.id, "the gateway gave the certificate of another request")
            return Aborted(request.id, "too_late", None, None, absence)
        receipt = self._receipt(request.id)
        if receipt.action != self.action:
            return Unknown(request.id, "the gateway gave the receipt of another request")
        is_unsigned = request.reason == "unsigned" and has_co_payers(self.action)
        # The submitter's own leg is never the unsigned one, so 0 stands for a cancellation.
        is_cancelled = receipt.reason == "not_signed" and receipt.leg == 0
        if is_unsigned and (is_cancelled or receipt.reason == "expired"):
            return Aborted(receipt.id, "unsigned", None, receipt)
        return outcome_of(receipt)


def verify_following(
    verify: Callable[[bytes, Network], Proved],
    file: bytes,
    http: httpx.Client,
    network: Network,
    patience: Patience,
) -> Proved:
    """Verifies a file, with the gateway's amendments if `network` lacks its epoch or submitter."""
    try:
        return verify(file, network)
    except InvalidReceipt as invalid:
        if invalid.step not in ("epoch", "request"):
            raise
        answer = call(http, patience, "GET", "/v1/network").content
        try:
            network.follow(_wire.Network.model_validate_json(answer).manifest)
        except (InvalidManifest, ValueError) as error:
            raise invalid from error
    return verify(file, network)


def fetch_receipt(
    http: httpx.Client, network: Network, patience: Patience, id: UUID | str
) -> Receipt:
    # The gateway gets it as it was spelled, since that text may be an undated key.
    name = request_name("id", id)
    file = call(http, patience, "GET", f"/v1/receipts/{quote(str(id), safe='')}").content
    receipt = verify_following(verify_receipt, file, http, network, patience)
    if name not in spellings(f"{receipt.submitter}.{receipt.id}"):
        raise InvalidReceipt("request", f"it is of request {receipt.id}, and not of {id}")
    return receipt


def outcome_of(receipt: Receipt) -> Committed | Aborted | Unknown:
    if receipt.void is not None:
        return Unknown(receipt.id, f"it is void ({receipt.void.reason}), and another may have paid")
    if receipt.is_retryable:
        return Unknown(None, f"an attempt was aborted as {receipt.reason}", attempt=receipt)
    if receipt.reason is None:
        return Committed(receipt.id, receipt)
    return Aborted(receipt.id, receipt.reason, _at_fault(receipt), receipt)


def _submitter(action: Action) -> int:
    if isinstance(action, Transfer):
        first = next(iter(action.credits if action.purpose.is_payees else action.debits))
    else:
        first = action.account
    return int(first.partition(":")[0])


def has_co_payers(action: Action) -> bool:
    if not isinstance(action, Transfer):
        return False
    return len({account.partition(":")[0] for account in action.debits}) > 1


def _at_fault(receipt: Receipt) -> str | None:
    if receipt.reason == "expired" or receipt.leg is None:
        return None
    action = receipt.action
    accounts = (
        [*action.debits, *action.credits] if isinstance(action, Transfer) else [action.account]
    )
    return accounts[receipt.leg] if receipt.leg < len(accounts) else None
