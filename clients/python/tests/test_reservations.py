"""Reservations, between two cooperatives on two shards."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import islice

import httpx
import pytest
from harness import OPENING, fresh

from tallyport import (
    Aborted,
    Client,
    Committed,
    Refused,
    Released,
    Reserved,
    Unknown,
    dated_key,
    new_key,
)


def reserve(client: Client, expires_in_s: int = 600) -> Reserved:
    made = client.reserve(
        fresh(1), fresh(2), 500, expires_in_s=expires_in_s, idempotency_key=new_key(), reference="a"
    )
    assert isinstance(made, Reserved)
    return made


def test_the_payee_accepts_part_of_what_a_notice_announces(client: Client, other: Client) -> None:
    made, key = reserve(client), new_key()
    assert (made.receipt.outcome, made.receipt.committed) == ("reserved", False)
    notice = next(it for it in other.notices() if it.name == made.name)
    assert (client.account(notice.payer).held, client.reservation(made.id).status) == (500, "open")

    for terms in (notice, other.reservation(notice.reservation)):
        paid = other.accept(terms, idempotency_key=key, amount=300)
        assert isinstance(paid, Committed)
        assert paid.receipt.committed
    late = other.reject(notice, idempotency_key=new_key())
    assert isinstance(late, Aborted)
    assert late.reason == "no_such_reservation"
    assert any((it.name, it.kind) == (made.name, "accepted") for it in client.notices())
    payer, ended = client.account(notice.payer), client.reservation(made.name)
    assert (payer.balance, payer.held, ended.status, ended.paid) == (
        OPENING - 300,
        0,
        "accepted",
        300,
    )


def test_a_rejection_is_no_payment(client: Client, other: Client) -> None:
    reservation = other.reservation(reserve(client).name)
    released = other.reject(reservation, idempotency_key=new_key())
    assert isinstance(released, Released)
    assert (released.receipt.outcome, released.receipt.committed) == ("released", False)
    assert other.account(reservation.payee).balance == OPENING


def test_both_sides_hear_of_an_expiry(client: Client, other: Client) -> None:
    name = reserve(client, expires_in_s=1).name
    for side, role in ((client, "payer"), (other, "payee")):
        told = list(islice((it for it in side.notices() if it.name == name), 2))
        assert [(it.kind, it.role) for it in told] == [("reserved", role), ("expired", role)]
        with pytest.raises(ValueError, match="expired"):
            side.accept(told[1], idempotency_key=new_key())


def test_an_acceptance_on_other_terms_is_not_called_committed(
    client: Client, other: Client
) -> None:
    believed = replace(other.reservation(reserve(client).name), payee=fresh(2))
    assert isinstance(other.accept(believed, idempotency_key=new_key()), Unknown)


@pytest.mark.parametrize("seconds", [0, 30 * 86_400 + 1])
def test_a_reservation_for_no_time_or_too_long_is_refused(client: Client, seconds: int) -> None:
    with pytest.raises(Refused, match="seconds"):
        reserve(client, seconds)


def test_a_late_answer_is_expired_whatever_its_gateway_calls_it(
    client: Client, other: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    terms = other.reservation(reserve(client).name)
    read = httpx.Response.read

    def misname(response: httpx.Response) -> bytes:
        response._content = read(response).replace(b'"expired"', b'"unsigned"')
        return response.content

    monkeypatch.setattr(httpx.Response, "read", misname)
    key = dated_key("late-answer", datetime.now(UTC) - timedelta(seconds=61))
    late = other.accept(terms, idempotency_key=key)
    assert isinstance(late, Aborted)
    assert late.reason == "expired"
