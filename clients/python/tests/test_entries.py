"""Statements and the feed have every entry, once and in order."""

import json
from contextlib import closing
from dataclasses import replace
from datetime import date, datetime, timedelta, timezone
from itertools import islice
from uuid import UUID

import pytest
from harness import OPENING, Gateway, Meddler, eventually, fresh
from httpx import Response

from tallyport import Client, Committed, InvalidReceipt, Refused, Unavailable, new_key


def pay(client: Client, payer: str, payee: str, amount: int) -> UUID:
    outcome = client.transfer({payer: amount}, {payee: amount}, idempotency_key=new_key())
    assert isinstance(outcome, Committed)
    return outcome.id


@pytest.mark.parametrize("page_size", [2, 5, 100])
def test_a_statement_is_the_same_in_pages_of_any_size(client: Client, page_size: int) -> None:
    payer, payee = fresh(1), fresh(1)
    ids = [pay(client, payer, payee, amount) for amount in range(1, 6)]
    entries = list(client.statement(payee, page_size=page_size))
    assert [(entry.amount, entry.transfer) for entry in entries] == list(enumerate(ids, 1))
    assert {(entry.account, entry.side) for entry in entries} == {(payee, "credit")}
    assert entries[-1].balance == OPENING + 15
    assert list(client.statement(payee, after=entries[2].cursor)) == entries[3:]


def test_entries_name_the_other_party_and_a_credit_has_a_proof(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    id = pay(client, payer, payee, 7)
    [debit], [entry] = client.statement(payer), client.statement(payee)
    assert (debit.payer, debit.payee, entry.payer, entry.payee) == (None, payee, payer, None)
    credit = client.credit(entry)
    assert (credit.account, credit.amount, credit.payer, credit.id) == (payee, 7, payer, id)
    assert (credit.height, credit.time_ms) == (entry.height, entry.time_ms)
    with pytest.raises(Refused, match="it is a debit"):
        client.credit(debit)
    with pytest.raises(InvalidReceipt, match=f"to {payee}"):
        client.credit(replace(entry, account=payer))


def test_a_statement_of_some_dates_has_only_their_entries(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    for amount in range(1, 4):
        pay(client, payer, payee, amount)
    entries = list(client.statement(payee))
    zone = timezone(timedelta(hours=-5))
    epoch = datetime.fromtimestamp(0, zone)
    second, third = (epoch + timedelta(milliseconds=entry.time_ms) for entry in entries[1:])

    assert list(client.statement(payee, since=second, page_size=1)) == entries[1:]
    assert list(client.statement(payee, since=date(2020, 1, 1), before=third)) == entries[:2]
    assert list(client.statement(payee, before=date(2020, 1, 1))) == []
    both = client.statement(since=second, before=third)
    assert [(entry.account, entry.amount) for entry in both] == [(payer, 2), (payee, 2)]
    with pytest.raises(ValueError, match="no time zone"):
        next(client.statement(payee, since=second.replace(tzinfo=None)))


def test_a_feed_from_now_begins_with_the_next_payment(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    pay(client, payer, payee, 1)
    [earlier] = client.statement(payee)
    eventually("the gateway has it", lambda: client.progress().latest == earlier.cursor)
    with closing(client.feed(after=client.progress().latest)) as feed:
        later = pay(client, payer, payee, 2)
        assert next(feed).transfer == later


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


# The gateway answers a cursor from the future at once, so the meddler has something to replace.
FUTURE = 10**9


@pytest.mark.parametrize("wrong", [FUTURE + 1, FUTURE + 3], ids=["a repeat", "a gap"])
def test_an_entry_out_of_turn_is_never_delivered(meddler: Meddler, wrong: int) -> None:
    payee = fresh(1)
    pay(meddler.client, fresh(1), payee, 1)
    [entry] = meddler.client.statement(payee)
    entries = [json.dumps(vars(entry) | {"cursor": n}, default=str) for n in (FUTURE + 1, wrong)]
    events = "".join(f"event: entry\ndata: {entry}\n\n" for entry in entries)
    meddler.next_answers(Response(200, headers={"content-type": "text/event-stream"}, text=events))
    feed = meddler.client.feed(after=FUTURE)
    assert next(feed).cursor == FUTURE + 1
    with pytest.raises(Unavailable, match=f"sent entry {wrong}"):
        next(feed)


def test_lost_entries_are_not_passed_over_in_silence(meddler: Meddler) -> None:
    problem = {"code": "cursor_too_old", "detail": "", "next": "", "resume_after": FUTURE + 5}
    meddler.next_answers(Response(410, json=problem))
    with pytest.raises(Refused) as refusal:
        next(meddler.client.feed(after=FUTURE))
    assert refusal.value.resume_after == FUTURE + 5
