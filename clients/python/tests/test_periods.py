"""A day is closed: its positions, its balances and a statement agree."""

from datetime import UTC, datetime, timedelta

import pytest
from harness import OPENING, Meddler, eventually, fresh
from httpx import Response

from tallyport import Client, Committed, Position, Refused, new_key


def test_a_closed_day_has_its_own_transfers_and_no_later_one(client: Client) -> None:
    payer = fresh(1)

    def pay() -> datetime:
        credits = {fresh(2): 1250, fresh(3): 1750}
        paid = client.transfer({payer: 3000}, credits, idempotency_key=new_key())
        assert isinstance(paid, Committed)
        *_, debit = client.statement(payer)
        return datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=debit.time_ms)

    since = pay()
    before = since + timedelta(milliseconds=1)
    eventually("the day is over", lambda: client.positions(before=before).is_final)
    pay()

    day = client.positions(since=since, before=before)
    assert day.data == [Position(2, 1250, 0, -1250), Position(3, 1750, 0, -1750)]
    opened, closed = client.accounts(before=since), client.accounts(before=before, page_size=300)
    assert sum(it.balance for it in closed.data) == closed.total == opened.total + day.net
    assert (opened.cursor, closed.cursor, closed.is_final) == (day.after, day.cursor, True)
    assert not client.accounts(page_size=300).is_final
    assert client.balance_at(payer, before=before).balance == OPENING - 3000

    statement = client.period_statement(payer, since=since, before=before)
    assert (statement.opening_balance, statement.closing_balance) == (OPENING, OPENING - 3000)
    assert ([it.amount for it in statement.entries], statement.is_final) == ([3000], True)
    assert not client.period_statement(payer, since=since).is_final
    with pytest.raises(Refused, match="later than"):
        client.positions(since=before, before=since)


def test_a_statement_ends_although_entries_come_faster_than_its_pages(
    client: Client, meddler: Meddler
) -> None:
    payer, payee, payments = fresh(1), fresh(1), iter(range(40))

    def pay() -> None:
        if next(payments, None) is not None:
            paid = client.transfer({payer: 1}, {payee: 1}, idempotency_key=new_key())
            assert isinstance(paid, Committed)

    def outrun(answer: Response) -> Response:
        pay()
        return answer

    def cut(answer: Response) -> Response:
        """Cuts a page to one entry, as a slow archive would, and makes another."""
        page = answer.json()
        if len(page["data"]) < 2:
            return answer
        pay()
        first, address = page["data"][0], f"?until={page['next']}"
        short = {"data": [first], "next": first["cursor"], "has_more": True, "next_page": address}
        return Response(200, json=page | short | {"closing_balance": None})

    pay()
    pay()
    meddler.meddle = outrun
    assert len(list(meddler.client.statement(payee, page_size=1))) == 2
    meddler.meddle = cut
    day = meddler.client.period_statement(payer)
    assert (len(day.entries), day.closing_balance, day.is_final) == (4, OPENING - 4, False)


def test_a_search_goes_on_over_pruned_entries(meddler: Meddler) -> None:
    def leave_a_gap(answer: Response) -> Response:
        """The first page ends before pruned entries, which only `skip_pruned` gets over."""
        asked, page = answer.request.url.params, answer.json()
        if "after" not in asked:
            address = "?after=0&until=now&skip_pruned=true"
            return Response(200, json=page | {"next": 0, "has_more": True, "next_page": address})
        assert asked.get("skip_pruned") == "true"
        return Response(200, json=page | {"known_since_ms": 7})

    meddler.meddle = leave_a_gap
    assert meddler.client.find("NEVER-PAID").known_since_ms == 7
