"""One cooperative's gateway, as `docs/gateway.md` describes it."""

import re
import ssl
from collections.abc import Generator, Iterator, Mapping
from contextlib import closing
from dataclasses import asdict
from datetime import date
from typing import Any, Self, TypeVar, get_args
from uuid import UUID

import httpx
from pydantic import TypeAdapter, ValidationError

from . import _feed, _wire
from ._http import Patience, Seen, call
from ._submission import Submission, fetch_receipt
from .books import Account, Entry, Progress
from .errors import Refused, Unavailable
from .keys import may_be_dated, request_id
from .network import Network
from .outcomes import AwaitingSignatures, Consent, Outcome, Proposal
from .receipt import Receipt
from .requests import AccountChange, Action, Change, Transfer, flaw

T = TypeVar("T")

_ACCOUNT, _CONSENT, _PAGE = TypeAdapter(Account), TypeAdapter(Consent), TypeAdapter(_wire.Page)
_PROGRESS = TypeAdapter(Progress)


class Client:
    """A connection to a gateway. Threads may share it.

    Each call is repeated, through lost answers and restarts of the gateway, for about `timeout`
    seconds. After that a question raises `Unavailable`, and a request returns `Unknown`.
    """

    def __init__(
        self,
        url: str,
        token: str,
        network: Network,
        *,
        timeout: float = 30.0,
        tls: ssl.SSLContext | None = None,
        seen: int = 0,
    ) -> None:
        """Receipts are held against `network`. `tls` replaces the usual trust in certificates.

        To read your own writes after moving to another gateway, pass the last client's `seen`.
        """
        if httpx.URL(url).scheme not in ("http", "https"):
            raise ValueError(f"{url!r} is not an address such as 'http://127.0.0.1:8401'")
        self.network = network
        self.timeout = timeout
        headers = {"Authorization": f"Bearer {_visible('a token', token)}"}
        self._http = httpx.Client(base_url=url, headers=headers, verify=tls or True)
        self._seen = Seen(self._http, seen)

    @property
    def seen(self) -> int:
        """The highest block behind any answer so far. No later balance or statement is older."""
        return self._seen.height

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def transfer(
        self,
        debits: Mapping[str, int],
        credits: Mapping[str, int],
        *,
        idempotency_key: str,
        reference: str = "",
        full_vote: bool = False,
    ) -> Outcome:
        """Moves money, and waits for the outcome. The first debit is the cooperative's own.

        Store the key first: after a crash, only the same key makes it safe to call again, here or
        at any other gateway. It is a `new_key()` or a `dated_key()`. An exception means that this
        call moved no money. A refusal of its token or its account is `Unknown`, with a `refusal`.

        With `full_vote` every shard is asked first, even one that has said yes in advance. That is
        slower, and less likely to be left in flight by a shard's outage.
        """
        transfer = Transfer(dict(debits), dict(credits), reference, full_vote)
        body = _wire.transfer(transfer)
        return self._submission(transfer, idempotency_key).post("/v1/transfers", body)

    def change_account(self, account: str, change: Change, *, idempotency_key: str) -> Outcome:
        """Opens, freezes, unfreezes or closes an account, in the manner of `transfer`."""
        if change not in get_args(Change):
            raise ValueError(f"{change!r} is not one of {get_args(Change)}")
        path = f"/v1/accounts/{_wire.account(account)}/{change}"
        return self._submission(AccountChange(account, change), idempotency_key).post(path, None)

    def sign(self, proposal: Proposal) -> Consent:
        """Consents, as a co-payer, to this cooperative's debits in another's transfer."""
        terms = {"id": str(proposal.id), "expires_ms": proposal.expires_ms}
        body = terms | _wire.transfer(proposal.transfer)
        return self._ask(_CONSENT, "POST", "/v1/signatures", json=body)

    def add_signature(self, proposal: Proposal, consent: Consent) -> Outcome:
        """Hands in a co-payer's consent to an own transfer. The last one sends it."""
        # This gateway may never have heard of the transfer. Its id is a key for it.
        submission = self._submission(proposal.transfer, str(proposal.id))
        outcome = submission.post("/v1/transfers", _wire.transfer(proposal.transfer))
        if not isinstance(outcome, AwaitingSignatures):
            return outcome
        return submission.post(f"/v1/transfers/{proposal.id}/signatures", asdict(consent))

    def receipt(self, id: UUID) -> Receipt:
        """Downloads and verifies the receipt of a request that has been decided.

        For one that came too late this raises `InvalidReceipt`. Its `Aborted` has an `absence`.
        """
        return fetch_receipt(self._http, self.network, Patience(self.timeout), id)

    def account(self, account: str) -> Account:
        """Its balance and status, which reflect every outcome that this client has been shown."""
        return self._ask(_ACCOUNT, "GET", f"/v1/accounts/{_wire.account(account)}")

    def statement(
        self,
        account: str | None = None,
        *,
        since: date | None = None,
        before: date | None = None,
        after: int | None = None,
        page_size: int = 100,
    ) -> Iterator[Entry]:
        """An account's entries, or else the cooperative's, fetched page by page.

        `since` and `before` are days in UTC, or datetimes that have a zone. `after` is a cursor.
        The statement is whole if the iterator ends. If it cannot be, the iterator raises.
        """
        owner = "/v1" if account is None else f"/v1/accounts/{_wire.account(account)}"
        path, query = f"{owner}/statement", _wire.period(since, before) | {"limit": page_size}
        while True:
            page = self._ask(_PAGE, "GET", path, params=_wire.start(after) | query)
            yield from page.data
            if not page.has_more:
                return
            after = page.next

    def feed(self, *, after: int | None = None) -> Generator[Entry, None, None]:
        """The cooperative's entries after a cursor, or from the first, and then each new one.

        It reconnects by itself, and raises `Unavailable` only if that fails for `timeout` seconds.
        Store each entry's `cursor` together with its effect, and pass the last one to resume.
        To begin from now, pass `progress().latest`.
        """
        with closing(_feed.follow(self._http, after, self.timeout)) as entries:
            for entry in entries:
                self._seen.note(entry.height)
                yield entry

    def progress(self) -> Progress:
        """The latest cursor, and how far the gateway has got with its copy of the entries."""
        return self._ask(_PROGRESS, "GET", "/v1/entries/progress")

    def _submission(self, action: Action, key: str) -> Submission:
        headers = {"Idempotency-Key": _visible("an idempotency key", key)}
        if (id := request_id(key)) is None and not may_be_dated(key):
            detail = "a key is a UUIDv7, or TIME/NAME with a TIME in RFC 3339 or Unix milliseconds"
            advice = "Make keys with new_key() or dated_key()."
            raise Refused(400, "idempotency_key_undated", detail, advice, None)
        if isinstance(action, Transfer) and (
            why := flaw(action.debits.items(), action.credits.items(), action.reference)
        ):
            raise Refused(400, "invalid_request", why, "Correct it, and keep the key.", None)
        return Submission(self._http, self.network, Patience(self.timeout), action, id, headers)

    def _ask(self, answer: TypeAdapter[T], method: str, path: str, **arguments: Any) -> T:
        response = call(self._http, Patience(self.timeout), method, path, **arguments)
        try:
            return answer.validate_json(response.content)
        except ValidationError as error:
            raise Unavailable(f"the answer to {path} cannot be read") from error


def _visible(what: str, text: str) -> str:
    if re.fullmatch("[!-~]{1,255}", text) is None:
        raise ValueError(f"{what} is 1 to 255 visible ASCII characters")
    return text
