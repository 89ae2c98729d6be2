"""A natural argument works, and a wrong one is named at once, before anything is sent."""

from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest
from harness import OPENING, Dev, fresh
from test_vectors import VALID, load

import tallyport
from tallyport import Client, Committed, Consent, Proposal, Transfer, new_key

# These are called as by a program that no type checker has seen.
api: Any = tallyport

FILE, NETWORK = load(VALID[0])
URL, KEY, NOW = "http://127.0.0.1:8401", new_key(), datetime.now(UTC)
PROPOSAL: Any = Proposal(UUID(KEY), 0, Transfer({"1:7": 1}, {"2:9": 1}))


def pay(client: Any, debits: object = None, credits: object = None, **options: object) -> Any:
    options = {"idempotency_key": KEY} | options
    return client.transfer(debits or {"1:7": 1}, credits or {"2:9": 1}, **options)


WRONG: list[tuple[str, Callable[[Any], object]]] = [
    ("url", lambda _: api.Client(None, "token", NETWORK)),
    ("url", lambda _: api.Client("127.0.0.1:8401", "token", NETWORK)),
    ("url", lambda _: api.Client("http://", "token", NETWORK)),
    ("url", lambda _: api.Client("http://127.0.0.1:port", "token", NETWORK)),
    ("url", lambda _: api.Client("http://127.0.0.1:84010", "token", NETWORK)),
    ("url", lambda _: api.Client("http://me:secret@127.0.0.1", "token", NETWORK)),
    ("token", lambda _: api.Client(URL, None, NETWORK)),
    ("token", lambda _: api.Client(URL, b"secret", NETWORK)),
    ("token", lambda _: api.Client(URL, "Bearer secret", NETWORK)),
    ("network", lambda _: api.Client(URL, "token", "network.toml")),
    ("timeout", lambda _: api.Client(URL, "token", NETWORK, timeout=None)),
    ("timeout", lambda _: api.Client(URL, "token", NETWORK, timeout="30")),
    ("timeout", lambda _: api.Client(URL, "token", NETWORK, timeout=float("nan"))),
    ("tls", lambda _: api.Client(URL, "token", NETWORK, tls=False)),
    ("seen", lambda _: api.Client(URL, "token", NETWORK, seen=None)),
    ("proxy", lambda _: api.Client(URL, "token", NETWORK, proxy=True)),
    ("proxy", lambda _: api.Client(URL, "token", NETWORK, proxy="me:secret@proxy:3128")),
    ("debits", lambda client: pay(client, "1:7")),
    ("debits", lambda client: pay(client, ("1:7", 1))),
    ("debits", lambda client: pay(client, [{"account": "1:7", "amount": 1}])),
    ("credits", lambda client: pay(client, None, [("2:9", 1), ("2:9", 1)])),
    ("account", lambda client: pay(client, {(1, 7): 1})),
    ("account", lambda client: pay(client, {f"1:{2**64}": 1})),
    ("amount", lambda client: pay(client, {"1:7": Decimal("12.50")})),
    ("amount", lambda client: pay(client, {"1:7": "1"})),
    ("amount", lambda client: pay(client, {"1:7": True})),
    ("reference", lambda client: pay(client, reference=42)),
    ("reference", lambda client: pay(client, reference="\udcff")),
    ("full_vote", lambda client: pay(client, full_vote="no")),
    ("idempotency_key", lambda client: pay(client, idempotency_key=None)),
    ("account", lambda client: client.change_account(7, "open", idempotency_key=KEY)),
    ("change", lambda client: client.change_account("1:7", "Open", idempotency_key=KEY)),
    ("proposal", lambda client: client.sign({"id": KEY})),
    ("transfer", lambda client: client.sign(replace(PROPOSAL, transfer={}))),
    ("expires_ms", lambda client: client.sign(replace(PROPOSAL, expires_ms=NOW))),
    ("proposal", lambda client: client.add_signature(Consent(2, ""), PROPOSAL)),
    ("consent", lambda client: client.add_signature(PROPOSAL, "signature")),
    ("signature", lambda client: client.add_signature(PROPOSAL, api.Consent(2, b""))),
    ("id", lambda client: client.receipt(None)),
    ("id", lambda client: client.receipt("../accounts/1:7")),
    ("account", lambda client: client.account(None)),
    ("account", lambda client: client.statement(7)),
    ("since", lambda client: client.statement(since="1 January")),
    ("since", lambda client: client.statement(since="2027-01-01T09:00")),
    ("before", lambda client: client.statement(before=20270101)),
    ("after", lambda client: client.statement(after=date(2027, 1, 1))),
    ("page_size", lambda client: client.statement(page_size=None)),
    ("after", lambda client: client.feed(after="5")),
    ("after", lambda client: client.feed(after=-1)),
    ("name", lambda _: api.dated_key(None, NOW)),
    ("name", lambda _: api.dated_key(NOW, "rent")),
    ("created", lambda _: api.dated_key("rent", NOW.date())),
    ("created", lambda _: api.dated_key("rent", "2027-01-01")),
    ("file", lambda _: api.verify_receipt("wages.receipt", NETWORK)),
    ("file", lambda _: api.verify_absence(Path("wages.receipt"), NETWORK)),
    ("network", lambda _: api.verify_receipt(FILE, "network.toml")),
    ("network", lambda _: api.verify_absence(FILE, None)),
    ("path", lambda _: api.Network.load(None)),
    ("text", lambda _: api.Network.from_toml(b"")),
    ("cooperative", lambda _: NETWORK.shard_of("1")),  # type: ignore[arg-type]
]


@pytest.mark.parametrize(("name", "call"), WRONG)
def test_a_wrong_argument_is_named(
    name: str, call: Callable[[Any], object], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("httpx.Client.send", lambda *_, **__: pytest.fail("it was sent"))
    with (
        Client(URL, "token", NETWORK) as client,
        pytest.raises((TypeError, ValueError), match=f"^`{name}` must be ") as error,
    ):
        call(client)
    assert "secret" not in str(error.value)


@pytest.mark.usefixtures("client")
def test_natural_arguments_work(dev: Dev) -> None:
    url, token = (f"{dev.gateway_file(1, name)}\n" for name in ("url", "spend.token"))
    payer, key = fresh(1), UUID(new_key())
    with api.Client(url, token, dev.network, timeout=float("inf")) as client:
        paid = pay(client, [(payer, 5)], zip(["2:9"], [5], strict=True), idempotency_key=key)
        assert isinstance(paid, Committed)
        assert pay(client, {payer: 5}, {"2:9": 5}, idempotency_key=key, reference=None) == paid
        assert client.receipt(str(key)) == paid.receipt
        assert api.verify_receipt(memoryview(paid.receipt.file), dev.network) == paid.receipt
        [entry] = client.statement(payer, since="2001-01-01", before="2999-01-01T00:00+01:00")
        assert entry.balance == OPENING - 5
        assert list(client.statement(payer, since="2999-01-01")) == []
    assert api.dated_key(42, NOW.isoformat()) == api.dated_key("42", NOW)
