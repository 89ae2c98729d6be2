"""A payment is found by its payer's own id, on both sides, with its returns."""

from uuid import uuid4

import pytest
from harness import fresh
from iso_calls import statuses
from iso_messages import pacs004, read_camt053

from tallyport import Client, Committed, Found, Refused, new_key


def test_payer_and_payee_find_a_payment_and_its_returns(client: Client, other: Client) -> None:
    payer, payee, id = fresh(2), fresh(1), str(uuid4())
    for own in ("another", id, ""):
        paid = other.transfer({payer: 70}, {payee: 70}, idempotency_key=new_key(), end_to_end=own)
        assert isinstance(paid, Committed)
    [debit], [credit] = other.find(id).entries, client.find(id.upper().replace("-", "")).entries
    assert (debit.account, credit.account, credit.end_to_end) == (payer, payee, id)
    assert client.credit(credit).end_to_end == id
    assert other.returns_of(debit) == []

    assert isinstance(
        client.return_credit(credit, "AM09", amount=30, idempotency_key="r" + id), Committed
    )
    references = read_camt053(client.camt053(payee)).ntry[1].ntry_dtls[0].tx_dtls[0].refs
    assert references.end_to_end_id == id.replace("-", "")
    message = pacs004(
        payee, references.clr_sys_ref, "0.10", OrgnlEndToEndId=references.end_to_end_id
    )
    assert statuses(client, message) == ["ACSC"]
    list(other.statement(payer, before="2999-01-01"))
    for bank, entry in (other, debit), (client, credit):
        first, *returns = bank.find(id, entry.account).entries
        assert (first, [it.amount for it in returns]) == (entry, [30, 10])
        assert bank.returns_of(entry) == returns

    assert client.find(str(uuid4())) == client.find(id, fresh(1)) == Found([], None)
    with pytest.raises(Refused, match="35 characters"):
        client.find("x" * 36)


def test_a_statement_can_have_the_newest_entry_first(client: Client) -> None:
    payer, payee = fresh(1), fresh(1)
    for amount in range(1, 6):
        client.transfer({payer: amount}, {payee: amount}, idempotency_key=new_key())
    entries = list(client.statement(payer))
    assert len(entries) == 5
    assert list(client.statement(payer, newest_first=True, page_size=2)) == entries[::-1]
    newest = client.statement(after=entries[2].cursor, newest_first=True, page_size=2)
    assert list(newest) == list(client.statement(after=entries[2].cursor))[::-1]
