"""A credit is paid back once, and both statements say so."""

import pytest
from harness import OPENING, fresh

from tallyport import Aborted, Client, Committed, Purpose, Refused, new_key


def test_a_credit_is_returned_in_parts_and_no_further(client: Client, other: Client) -> None:
    payer, payee, key = fresh(2), fresh(1), new_key()
    paid = other.transfer({payer: 70}, {payee: 70}, idempotency_key=new_key(), end_to_end="E-1")
    [credit] = client.statement(payee)
    for _ in range(2):
        part = client.return_credit(credit, "AM09", amount=30, idempotency_key=key)
        assert isinstance(part, Committed)
    with pytest.raises(Refused, match="something else"):
        client.return_credit(credit, "AC04", amount=30, idempotency_key=key)
    whole = client.return_credit(credit, "AC04", idempotency_key=new_key())
    assert isinstance(whole, Aborted)
    assert whole.reason == "not_returnable"
    rest = client.return_credit(credit, "sold out", amount=40, idempotency_key=new_key())
    assert isinstance(rest, Committed)

    debit, *back = other.statement(payer)
    assert [(it.return_of, it.return_reason, it.reference, it.end_to_end) for it in back] == [
        (paid.id, "AM09", "", "E-1"),
        (paid.id, "NARR", "sold out", "E-1"),
    ]
    assert back[-1].balance == OPENING
    assert other.credit(back[0]).purpose == Purpose("return", credit.name, credit.cursor, "AM09")
    with pytest.raises(ValueError, match="a credit with a payer"):
        other.return_credit(debit, "AC04", idempotency_key=new_key())
