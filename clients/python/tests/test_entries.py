"""Statements and the feed have every entry, once and in order."""

from contextlib import closing
from itertools import islice
from uuid import UUID

import pytest
from harness import Gateway, fresh

from tallyport import Client, Committed


def pay(client: Client, payer: str, payee: str, amount: int) -> UUID:
    key = f"{payee}-{amount}"
    outcome = client.transfer({payer: amount}, {payee: amount}, idempotency_key=key)
    assert isinstance(outcome, Committed)
    return outcome.id


@pytest.mark.parametrize("page_size", [2, 5, 100])
def test_a_statement_is_the_same_in_pages_of_any_size(client: Client, page_size: int) -> None:
    payer, payee = fresh(1), fresh(1)
    ids = [pay(client, payer, payee, amount) for amount in range(1, 6)]
    entries = list(client.statement(payee, page_size=page_size))
    assert [(entry.amount, entry.transfer) for entry in entries] == list(enumerate(ids, 1))
    assert {(entry.account, entry.side) for entry in entries} == {(payee, "credit")}
    assert list(client.statement(payee, after=entries[2].cursor)) == entries[3:]


def test_the_feed_goes_on_across_a_restart_and_resumes_from_a_cursor(
    gateway: Gateway, client: Client, other: Client
) -> None:
    payer, payee = fresh(2), fresh(1)
    pay(other, payer, payee, 1)
    with closing(client.feed()) as feed:
        seen = [next(feed)]
        while seen[-1].account != payee:
            seen.append(next(feed))
        gateway.kill()
        pay(other, payer, payee, 2)
        gateway.start()
        seen.append(next(feed))
        pay(other, payer, payee, 3)
        seen.append(next(feed))
    assert [entry.amount for entry in seen if entry.account == payee] == [1, 2, 3]
    assert [entry.cursor for entry in seen] == list(range(1, len(seen) + 1))
    with closing(client.feed(after=seen[-3].cursor)) as resumed:
        assert list(islice(resumed, 2)) == seen[-2:]
