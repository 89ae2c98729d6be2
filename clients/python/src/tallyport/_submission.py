"""Sees one request through to an outcome.

Once an attempt may have reached the gateway, nothing is raised: whatever goes wrong from then on,
a later refusal included, leaves the outcome `Unknown`. A commit or an abort is reported only with a
valid receipt of this very request, except that a key which came too late can have none.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any
from uuid import UUID

import httpx
from pydantic import ValidationError

from . import _wire
from ._http import Patience, call
from .errors import InvalidReceipt, Refused, TallyportError
from .network import Network
from .outcomes import Aborted, AwaitingSignatures, Committed, Outcome, Proposal, Unknown
from .receipt import Receipt, verify_receipt
from .requests import Action, Transfer


@dataclass
class Submission:
    http: httpx.Client
    network: Network
    patience: Patience
    action: Action
    id: UUID | None = None
    """The request's, once that is known."""
    headers: Mapping[str, str] = field(default_factory=dict)

    def post(self, path: str, body: Any) -> Outcome:
        try:
            while (request := self._attempt(path, body)).status == "pending":
                self.patience.pause("the network has not decided it yet")
            return self._conclude(request)
        except Refused as refusal:
            if self.id is not None or self.patience.has_repeated:
                return Unknown(self.id, str(refusal))
            raise
        except (TallyportError, ValidationError) as error:
            return Unknown(self.id, str(error))

    def _attempt(self, path: str, body: Any) -> _wire.Request:
        response = call(
            self.http, self.patience, "POST", path, waits=True, headers=self.headers, json=body
        )
        if response.is_success:
            request = _wire.Request.model_validate_json(response.content)
        else:
            request = _wire.Abort.model_validate_json(response.content).request
        self.id = self.id or request.id
        return request

    def _conclude(self, request: _wire.Request) -> Outcome:
        if request.status == "unknown":
            return Unknown(request.id, "it is older than the network's retention")
        if request.status == "awaiting_signatures" and isinstance(self.action, Transfer):
            proposal = Proposal(request.id, request.expires_ms, self.action)
            return AwaitingSignatures(request.id, request.missing_signatures, proposal)
        if request.reason == "too_late":
            return Aborted(request.id, "too_late", None, None)
        receipt = fetch_receipt(self.http, self.network, self.patience, self.id or request.id)
        if receipt.action != self.action:
            return Unknown(request.id, "the gateway gave the receipt of another request")
        if receipt.reason is None:
            return Committed(receipt.id, receipt)
        if request.reason == "unsigned" and receipt.reason == "expired":
            return Aborted(receipt.id, "unsigned", None, receipt)
        return Aborted(receipt.id, receipt.reason, _at_fault(receipt), receipt)


def fetch_receipt(http: httpx.Client, network: Network, patience: Patience, id: UUID) -> Receipt:
    receipt = verify_receipt(call(http, patience, "GET", f"/v1/receipts/{id}").content, network)
    if receipt.id != id:
        raise InvalidReceipt("request", f"it is of request {receipt.id}, and not of {id}")
    return receipt


def _at_fault(receipt: Receipt) -> str | None:
    if receipt.reason == "expired" or receipt.leg is None:
        return None
    action = receipt.action
    accounts = (
        [*action.debits, *action.credits] if isinstance(action, Transfer) else [action.account]
    )
    return accounts[receipt.leg] if receipt.leg < len(accounts) else None
