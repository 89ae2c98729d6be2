"""One cooperative's gateway, as `docs/gateway.md` describes it."""

import re
import ssl
from collections.abc import Callable, Generator, Iterator, Mapping
from dataclasses import asdict, replace
from datetime import date
from functools import partial
from typing import Any, Literal, Self, TypeVar, get_args
from uuid import UUID

import httpx
from pydantic import TypeAdapter, ValidationError

from . import _arguments, _batch, _cursors, _feed, _wire
from ._arguments import Legs, must_be, natural, of_type
from ._connections import Connections
from ._http import Patience, call
from ._submission import Submission, fetch_receipt, has_co_payers, verify_following
from ._undated import UndatedSubmission
from .books import Account, Caps, Entry, Found, Progress
from .credit import Credit, verify_credit
from .errors import InvalidReceipt, Refused, Unavailable
from .ibans import iban
from .keys import may_be_dated, once_name, request_id, spelled, spellings, unquoted
from .network import Network, checked_network
from .outcomes import (
    Aborted,
    AwaitingSignatures,
    Committed,
    Consent,
    Outcome,
    Proposal,
    Released,
    Reserved,
    Unknown,
)
from .periods import AccountList, DatedBalance, PeriodStatement, Positions
from .receipt import Receipt
from .requests import (
    RETURN_REASON,
    AccountChange,
    Action,
    Change,
    Purpose,
    Transfer,
    flaw,
    flaw_of_names,
)
from .reservations import Notice, Reservation, Terms
from .webhooks import WebhookStatus

T = TypeVar("T")
Query = dict[str, int | str]

_ACCOUNT, _CONSENT, _PAGE = TypeAdapter(Account), TypeAdapter(Consent), TypeAdapter(_wire.Page)
_WEBHOOK = TypeAdapter(WebhookStatus)
_PROGRESS = TypeAdapter(Progress)
_ACCOUNTS, _BALANCE = TypeAdapter(_wire.Accounts), TypeAdapter(DatedBalance)
_POSITIONS = TypeAdapter(Positions)
_CAPS = TypeAdapter(Caps)
_NOTICES, _RESERVATION = TypeAdapter(_wire.Notices), TypeAdapter(Reservation)


class Client:
    """A connection to a gateway. Threads may share it, and forked processes inherit it.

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
        proxy: str | None = None,
        seen: int = 0,
    ) -> None:
        """Receipts are held against `network`. `tls` replaces the usual trust in certificates.

        A proxy can read the token of an http:// call, so such a call uses none but `proxy`. An
        https:// call is tunnelled through that, or else through the environment's.

        To read your own writes after moving to another gateway, pass the last client's `seen`.
        """
        if (address := _arguments.address("url", url)).userinfo:
            raise ValueError("`url` must be without a password, which would replace the token")
        self.network = checked_network(network)
        self.timeout = _arguments.seconds("timeout", timeout)
        token = _arguments.visible("token", of_type("token", token, str, "text").strip())
        seen = natural("seen", seen)
        make = partial(
            httpx.Client,
            base_url=address,
            headers={"Authorization": f"Bearer {token}"},
            verify=tls is None or of_type("tls", tls, ssl.SSLContext, "an ssl.SSLContext"),
            proxy=None if proxy is None else _arguments.address("proxy", proxy),
            trust_env=address.scheme == "https",
            follow_redirects=False,
        )
        self._connections = Connections(make, seen)

    @property
    def _http(self) -> httpx.Client:
        return self._connections.pool()

    @property
    def seen(self) -> int:
        """The highest block behind any answer so far. No later balance or statement is older."""
        return self._connections.seen

    def close(self) -> None:
        self._connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def transfer(
        self,
        debits: Legs,
        credits: Legs,
        *,
        idempotency_key: str | UUID,
        reference: str | None = "",
        full_vote: bool = False,
        end_to_end: str | None = "",
        payer_name: str | None = "",
        payee_name: str | None = "",
    ) -> Outcome:
        """Moves money, and waits for the outcome. The first debit is the cooperative's own.

        Store the key first: after a crash, only the same key makes it safe to call again, here or
        at any other gateway. It is your own id for the payment, which is remembered for seven days,
        or else a `new_key()` or a `dated_key()`, which is for ever. An exception means that this
        call moved no money. A refusal of its token or its account is `Unknown`, with a `refusal`.

        `end_to_end` is your own id for the payment: a UUID, or up to 35 characters. Both entries
        show it, and `find` finds them by it.

        The names are sent only if both cooperatives have opted in, which the receipt's `has_names`
        shows. A repeat has the outcome and the names of the copy that was decided.

        With `full_vote` every shard is asked first, even one that has said yes in advance. That is
        slower, and less likely to be left in flight by a shard's outage.
        """
        transfer = _arguments.transfer(
            debits, credits, reference, full_vote, end_to_end, Purpose(), payer_name, payee_name
        )
        body = _wire.transfer(transfer)
        return self._submission(transfer, idempotency_key).post("/v1/transfers", body)

    def transfer_batch(
        self, transfers: Mapping[str, Transfer] | Mapping[UUID, Transfer]
    ) -> dict[str, Outcome | Refused]:
        """Makes many transfers, each under its idempotency key, and returns what each key got.

        Each is what `transfer` would return, with its receipt verified, or the `Refused` that it
        would raise. They apply in any order, and one that fails spoils no other. An exception means
        that this call sent nothing. After a crash, call again with the same keys.
        """
        if not isinstance(transfers, Mapping):
            raise TypeError(must_be("transfers", "a mapping of keys to Transfers", "another type"))
        results: dict[str, Outcome | Refused] = {}
        submissions: dict[str, Submission] = {}
        for key, given in transfers.items():
            given = of_type("transfers", given, Transfer, "a mapping of keys to Transfers")
            if str(key) in submissions or str(key) in results:
                raise ValueError(must_be("transfers", "under different keys", f"under {key} twice"))
            try:
                submissions[str(key)] = self._submission(_arguments.transfer(**vars(given)), key)
            except Refused as refusal:
                results[str(key)] = refusal
        results |= _batch.settle(self._connections, self.timeout, submissions)
        return {str(key): results[str(key)] for key in transfers}

    def return_credit(
        self, entry: Entry, reason: str, *, idempotency_key: str | UUID, amount: int | None = None
    ) -> Outcome:
        """Pays a credit back, or `amount` of it, in the manner of `transfer`.

        `reason` is a code of ISO 20022, such as "AC04". Any other text becomes the reference.
        It is `Aborted` as `not_returnable` if the credit's returns would add up to more than the
        credit, or if that is over 30 days old.
        """
        entry = of_type("entry", entry, Entry, "an Entry")
        if entry.payer is None:
            raise ValueError(must_be("entry", "a credit with a payer", f"entry {entry.cursor}"))
        reason = _arguments.text("reason", reason)
        amount = entry.amount if amount is None else _arguments.integer("amount", amount)
        code, words = (reason, "") if re.fullmatch(RETURN_REASON, reason) else ("NARR", reason)
        transfer = Transfer(
            {entry.account: amount},
            {entry.payer: amount},
            words,
            end_to_end=entry.end_to_end,
            purpose=Purpose("return", entry.name, _cursors.number(entry.cursor), code),
        )
        body = {
            "transfer": entry.name,
            "account": entry.account,
            "amount": amount,
            "reason": reason,
        }
        return self._submission(transfer, idempotency_key).post("/v1/returns", body)

    def change_account(
        self, account: str, change: Change, *, idempotency_key: str | UUID
    ) -> Outcome:
        """Opens, blocks, freezes, unfreezes or closes an account, in the manner of `transfer`."""
        if change not in get_args(Change):
            raise ValueError(must_be("change", f"one of {get_args(Change)}", repr(change)))
        path = f"/v1/accounts/{_arguments.account(account)}/{change}"
        return self._submission(AccountChange(account, change), idempotency_key).post(path, None)

    def sign(self, proposal: Proposal) -> Consent:
        """Consents, as a co-payer, to this cooperative's debits in another's transfer."""
        proposal = _checked_proposal(proposal)
        terms = {"id": str(proposal.id), "expires_ms": proposal.expires_ms}
        body = terms | _wire.transfer(proposal.transfer)
        return self._ask(_CONSENT, "POST", "/v1/signatures", json=body)

    def add_signature(self, proposal: Proposal, consent: Consent) -> Outcome:
        """Hands in a co-payer's consent to an own transfer. The last one sends it."""
        proposal, consent = _checked_proposal(proposal), _checked_consent(consent)
        # This gateway may never have heard of the transfer. Its id is a key for it.
        submission = self._submission(proposal.transfer, str(proposal.id))
        outcome = submission.post("/v1/transfers", _wire.transfer(proposal.transfer))
        if not isinstance(outcome, AwaitingSignatures):
            return outcome
        return submission.post(f"/v1/transfers/{proposal.id}/signatures", asdict(consent))

    def reserve(
        self,
        payer: str,
        payee: str,
        amount: int,
        *,
        expires_in_s: int,
        idempotency_key: str | UUID,
        reference: str | None = "",
        end_to_end: str | None = "",
    ) -> Reserved | Aborted | Unknown:
        """Holds an own account's money for up to 30 days, in the manner of `transfer`."""
        seconds = _arguments.integer("expires_in_s", expires_in_s)
        legs = [(payer, amount)], [(payee, amount)]
        payment = _arguments.transfer(*legs, reference, False, end_to_end, Purpose())
        transfer = replace(payment, purpose=Purpose("reserve", seconds=seconds))
        body = _wire.transfer(payment) | {"expires_in_s": seconds}
        submission = self._submission(transfer, idempotency_key)
        return _unpaid(Reserved, submission.post("/v1/reservations", body))

    def accept(
        self,
        reservation: Reservation | Notice,
        *,
        idempotency_key: str | UUID,
        amount: int | None = None,
    ) -> Outcome:
        """Takes a reservation, or `amount` of it, in the manner of `transfer`.

        The rest is released. One that has ended is `Aborted` as `no_such_reservation`.
        """
        terms = _checked_terms(reservation)
        amount = terms.amount if amount is None else _arguments.integer("amount", amount)
        submission = self._submission(_answer("accept", terms, amount), idempotency_key)
        return submission.post(f"/v1/reservations/{terms.name}/accept", {"amount": amount})

    def reject(
        self, reservation: Reservation | Notice, *, idempotency_key: str | UUID
    ) -> Released | Aborted | Unknown:
        """Gives a reservation up, in the manner of `accept`."""
        terms = _checked_terms(reservation)
        submission = self._submission(_answer("reject", terms, terms.amount), idempotency_key)
        return _unpaid(Released, submission.post(f"/v1/reservations/{terms.name}/reject", None))

    def reservation(self, id: UUID | str) -> Reservation:
        """Whether a reservation by or for the cooperative is open, or how it ended."""
        name = _arguments.request_name("id", id)
        found = self._ask(_RESERVATION, "GET", f"/v1/reservations/{name}")
        _check_subject(name, found.name, *spellings(found.name))
        return found

    def notices(self, *, after: int = 0) -> Iterator[Notice]:
        """The cooperative's notices after a cursor, and then each new one, with no gap."""
        return self._await_notices(natural("after", after))

    def _await_notices(self, after: int) -> Iterator[Notice]:
        while True:
            page = self._ask(_NOTICES, "GET", "/v1/notices", waits=True, params={"after": after})
            for notice in page.data:
                if not _cursors.follows(notice.cursor, after):
                    raise Unavailable(f"the gateway sent notice {notice.cursor} after {after}")
                after = notice.cursor
                yield notice

    def send_iso20022(self, message: bytes) -> bytes:
        """Sends a pacs.008, a pacs.004 or a pacs.028, and returns the gateway's pacs.002.

        Send it again while any status is `PDNG`. The statuses are the gateway's word: to verify
        one, pass its `AcctSvcrRef` to `receipt`. No exception is an outcome.
        """
        return call(
            self._http,
            Patience(self.timeout),
            "POST",
            "/v1/iso20022",
            waits=True,
            headers={"Content-Type": "application/xml"},
            content=of_type("message", message, bytes, "the bytes of an XML file"),
        ).content

    def camt053(
        self, account: str, *, since: date | str | None = None, before: date | str | None = None
    ) -> bytes:
        """An account's `statement` as a camt.053, with its opening and closing balances."""
        path = f"/v1/accounts/{_arguments.account(account)}/statement.xml"
        period = _dates(since, before)
        file = call(self._http, Patience(self.timeout), "GET", path, params=period).content
        owner = re.search(rb"<Acct>\s*<Id>\s*<IBAN>(\w+)<", file)
        _check_subject(iban(account), owner and owner[1].decode())
        return file

    def receipt(self, id: UUID | str) -> Receipt:
        """Downloads and verifies the receipt of a request that has been decided.

        For one that came too late this raises `InvalidReceipt`. Its `Aborted` has an `absence`.
        For another cooperative's transfer it raises `Refused`, as `foreign_request`.
        """
        return fetch_receipt(self._http, self.network, Patience(self.timeout), id)

    def credit(self, entry: Entry) -> Credit:
        """Downloads and verifies the proof of a credit, whose `file` its payee can show to anyone.

        For a debit, or an entry from before format 2, this raises `Refused`, as `not_found`.
        """
        entry = _arguments.of_type("entry", entry, Entry, "an Entry")
        path = f"/v1/entries/{natural('entry.cursor', entry.cursor)}/proof"
        file = call(self._http, Patience(self.timeout), "GET", path).content
        credit = verify_following(
            verify_credit, file, self._http, self.network, Patience(self.timeout)
        )
        if (credit.account, credit.cursor) != (entry.account, entry.cursor):
            raise InvalidReceipt("line", f"it is of entry {credit.cursor}, to {credit.account}")
        return credit

    def account(self, account: str) -> Account:
        """Its balance and status, which reflect every outcome that this client has been shown."""
        found = self._ask(_ACCOUNT, "GET", f"/v1/accounts/{_arguments.account(account)}")
        _check_subject(account, found.account)
        return found

    def caps(self) -> Caps:
        """The cooperative's caps, and how much it may still pay to others."""
        return self._ask(_CAPS, "GET", "/v1/caps")

    def statement(
        self,
        account: str | None = None,
        *,
        since: date | str | None = None,
        before: date | str | None = None,
        after: int | None = None,
        page_size: int = 100,
        newest_first: bool = False,
    ) -> Iterator[Entry]:
        """An account's entries, or else the cooperative's, fetched page by page.

        `since` and `before` are days in UTC, or datetimes that have a zone, or their ISO text.
        `after` is a cursor. The statement is whole if the iterator ends. Otherwise it raises.
        """
        query: Query = {"limit": natural("page_size", page_size), **_dates(since, before)}
        after = _cursor(after)
        if of_type("newest_first", newest_first, bool, "True or False"):
            # Without a cursor, the gateway would pass over what has been pruned.
            query["order"], after = "newest", after or 0
        pages = self._pages(_owner(account), query, after)
        return (entry for page in pages for entry in page.data)

    def find(
        self, end_to_end: str, account: str | None = None, *, since: date | str | None = None
    ) -> Found:
        """The entries with an end-to-end id, paid or received: a payment's, and its returns'.

        If there are none, no such payment was committed before this call, and since the answer's
        `known_since_ms`. A UUID is found with or without its hyphens.
        """
        query: Query = {"end_to_end": _arguments.text("end_to_end", end_to_end)}
        return self._search(_owner(account), query | _dates(since, None), None)

    def returns_of(self, entry: Entry) -> list[Entry]:
        """The entries of an entry's account that pay its transfer back."""
        entry = of_type("entry", entry, Entry, "an Entry")
        return self._search(entry.account, {"return_of": str(entry.transfer)}, entry.cursor).entries

    def _search(self, account: str | None, query: Query, after: int | None) -> Found:
        pages = list(self._pages(account, query | {"limit": 1000}, after))
        horizons = [page.known_since_ms for page in pages if page.known_since_ms is not None]
        return Found([entry for page in pages for entry in page.data], max(horizons, default=None))

    def period_statement(
        self,
        account: str | None = None,
        *,
        since: date | str | None = None,
        before: date | str | None = None,
    ) -> PeriodStatement:
        """A whole `statement` between the account's balances, or else the cooperative's totals."""
        query: Query = {"limit": 1000, "balances": True, **_dates(since, before)}
        pages = list(self._pages(_owner(account), query, None, is_report=True))
        opening, closing = pages[0].opening_balance, pages[-1].closing_balance
        entries = [entry for page in pages for entry in page.data]
        if opening is None or closing is None:
            raise Unavailable("the gateway's statement lacks a balance")
        return PeriodStatement(opening, entries, closing, pages[-1].is_final)

    def _pages(
        self, account: str | None, query: Query, after: int | None, is_report: bool = False
    ) -> Iterator[_wire.Page]:
        path = "/v1/statement" if account is None else f"/v1/accounts/{account}/statement"
        end: Query = {}
        is_newest_first, until = query.get("order") == "newest", None
        while True:
            params = _wire.entries(after) | query | end
            page = self._ask(_PAGE, "GET", path, params=params, is_report=is_report)
            for entry in page.data:
                _check_subject(account or entry.account, entry.account)
                if entry.cursor <= (after or 0):
                    raise Unavailable(f"the gateway sent entry {entry.cursor} after entry {after}")
                if until is not None and entry.cursor > until:
                    raise Unavailable(f"the gateway sent entry {entry.cursor} out of order")
                after, until = (
                    (after, entry.cursor - 1) if is_newest_first else (entry.cursor, None)
                )
            yield page
            if not page.has_more:
                return
            # Only these parameters are taken from that address, so the token goes nowhere else.
            given = httpx.URL(page.next_page).params
            end = {name: given[name] for name in ("until", "skip_pruned") if name in given}
            after = after if is_newest_first else page.next

    def positions(
        self, *, since: date | str | None = None, before: date | str | None = None
    ) -> Positions:
        """What the cooperative paid each other one in a period, and received from it."""
        return self._report(_POSITIONS, "/v1/positions", _dates(since, before))

    def balance_at(self, account: str, *, before: date | str) -> DatedBalance:
        """Its balance at a moment, or at the start of a day in UTC."""
        path = f"/v1/accounts/{_arguments.account(account)}/balance"
        found = self._report(_BALANCE, path, _dates(None, before))
        _check_subject(account, found.account)
        return found

    def accounts(
        self, *, before: date | str | None = None, page_size: int = 100_000
    ) -> AccountList:
        """All of the cooperative's accounts and their total, at one moment: `before`, or now."""
        limit = {"limit": natural("page_size", page_size)}
        first = page = self._report(_ACCOUNTS, "/v1/accounts", limit | _dates(None, before))
        accounts = list(page.data)
        while page.has_more:
            place: dict[str, int | str] = {"after": accounts[-1].account, "cursor": first.cursor}
            page = self._report(_ACCOUNTS, "/v1/accounts", limit | place)
            _check_subject(first.cursor, page.cursor)
            accounts += page.data
        return AccountList(accounts, first.total, first.cursor, first.is_final)

    def feed(self, *, after: int | None = None) -> Generator[Entry, None, None]:
        """The cooperative's entries after a cursor, or from the first, and then each new one.

        It reconnects by itself, and raises `Unavailable` only if that fails for `timeout` seconds.
        Store each entry's `cursor` together with its effect, and pass the last one to resume.
        To begin from now, pass `progress().latest`.

        If a resume of the shard has undone entries that it gave, it raises `Refused`, as
        `cursor_undone`. Reverse those after its `resume_after`, and follow the feed from there.
        """
        return _feed.follow(self._connections, _cursor(after), self.timeout)

    def progress(self) -> Progress:
        """The latest cursor, and how far the gateway has got with its copy of the entries."""
        return self._ask(_PROGRESS, "GET", "/v1/entries/progress")

    def webhook(self) -> WebhookStatus:
        """How far the gateway has delivered its webhook. It raises `Refused` if it has none."""
        return self._ask(_WEBHOOK, "GET", "/v1/webhook")

    def _submission(self, action: Action, key: str | UUID) -> Submission:
        key = str(key) if isinstance(key, UUID) else key
        bare = unquoted(_arguments.of_type("idempotency_key", key, str, "text"))
        headers = {"Idempotency-Key": spelled(_arguments.visible("idempotency_key", bare))}
        id, name = request_id(key), once_name(key)
        needs_date = not isinstance(action, Transfer) or has_co_payers(action)
        is_malformed = name is None and id is None and not may_be_dated(bare)
        if is_malformed or (name is not None and needs_date):
            detail = (
                "only a transfer with one paying cooperative takes a key with no date"
                if name
                else "a key that begins like TIME/NAME needs RFC 3339 or Unix milliseconds"
            )
            advice = "Make keys with new_key() or dated_key()."
            raise Refused(400, "idempotency_key_undated", detail, advice, None)
        if isinstance(action, Transfer) and (
            why := flaw(
                action.debits.items(),
                action.credits.items(),
                action.reference,
                action.end_to_end,
                action.purpose,
            )
            or flaw_of_names(action)
        ):
            raise Refused(400, "invalid_request", why, "Correct it, and keep the key.", None)
        parts = self._http, self.network, Patience(self.timeout), action, id, headers
        return Submission(*parts) if name is None else UndatedSubmission(*parts, once_name=name)

    def _report(self, answer: TypeAdapter[T], path: str, params: Mapping[str, int | str]) -> T:
        return self._ask(answer, "GET", path, params=params, is_report=True)

    def _ask(self, answer: TypeAdapter[T], method: str, path: str, **arguments: Any) -> T:
        response = call(self._http, Patience(self.timeout), method, path, **arguments)
        try:
            return answer.validate_json(response.content)
        except ValidationError as error:
            raise Unavailable(f"the answer to {path} cannot be read") from error


def _owner(account: str | None) -> str | None:
    return None if account is None else _arguments.account(account)


def _check_subject(asked: object, answered: object, *also_called: str) -> None:
    if asked != answered and asked not in also_called:
        raise Unavailable(f"the answer is about {answered}, and not {asked}")


def _dates(since: object, before: object) -> dict[str, int]:
    given = ("from_ms", "since", since), ("before_ms", "before", before)
    return {
        parameter: _wire.first_ms(_arguments.day_or_moment(name, value))
        for parameter, name, value in given
        if value is not None
    }


def _cursor(after: object) -> int | None:
    return None if after is None else natural("after", after)


def _unpaid(kind: Callable[..., T], outcome: Outcome) -> T | Aborted | Unknown:
    """A commit that moves no money has a type of its own, so that it cannot pass for a payment."""
    if isinstance(outcome, AwaitingSignatures):
        return Unknown(outcome.id, "the gateway asked for signatures, and it needs none")
    if not isinstance(outcome, Committed):
        return outcome
    return kind(outcome.id, outcome.receipt, remembered_until_ms=outcome.remembered_until_ms)


def _checked_terms(value: object) -> Terms:
    wanted = "a Reservation, or the Notice that it was `reserved`"
    terms = of_type("reservation", value, Terms, wanted)
    if isinstance(terms, Notice) and terms.kind != "reserved":
        raise ValueError(must_be("reservation", wanted, f"that it was `{terms.kind}`"))
    return replace(terms, name=_arguments.request_name("name", terms.name))


def _answer(kind: Literal["accept", "reject"], terms: Terms, amount: int) -> Transfer:
    legs = {terms.payer: amount}, {terms.payee: amount}
    return Transfer(*legs, terms.reference, False, terms.end_to_end, Purpose(kind, terms.name))


def _checked_proposal(value: object) -> Proposal:
    """It has been carried between cooperatives, and may have been put together again."""
    proposal = of_type("proposal", value, Proposal, "the `proposal` of an AwaitingSignatures")
    transfer = of_type("transfer", proposal.transfer, Transfer, "a Transfer")
    return Proposal(
        _arguments.uuid("id", proposal.id),
        natural("expires_ms", proposal.expires_ms),
        _arguments.transfer(**vars(transfer)),
    )


def _checked_consent(value: object) -> Consent:
    consent = of_type("consent", value, Consent, "a Consent, as from a co-payer's sign()")
    signature = of_type("signature", consent.signature, str, "text")
    return Consent(natural("cooperative", consent.cooperative), signature)
