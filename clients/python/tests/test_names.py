"""A key has one meaning however it is quoted, and an entry never leads to another payment."""

from datetime import UTC, datetime

import pytest
from harness import OPENING, fresh

from tallyport import Client, Committed, Refused, dated_key


def test_a_credit_is_not_taken_for_an_own_transfer_of_its_id(client: Client, other: Client) -> None:
    payer, payee = fresh(1), fresh(2)
    key = dated_key("sweep", datetime.now(UTC))
    theirs = client.transfer({payer: 700}, {payee: 700}, idempotency_key=key)
    own = other.transfer({payee: 3}, {payer: 3}, idempotency_key=key)
    assert isinstance(theirs, Committed)
    assert isinstance(own, Committed)

    credit, debit = other.statement(payee)
    assert credit.transfer != debit.transfer == own.id
    assert (credit.name, debit.name) == (f"1.{own.id}", f"2.{own.id}")
    assert next(other.feed(after=credit.cursor - 1)) == credit
    for followed in (credit.transfer, credit.name):
        with pytest.raises(Refused) as refusal:
            other.receipt(followed)
        assert refusal.value.code == "foreign_request"
        assert client.receipt(followed).action == theirs.receipt.action
    assert other.receipt(debit.transfer).action == own.receipt.action


def test_a_key_in_quotes_is_the_same_key(client: Client) -> None:
    payer, payee, now = fresh(1), fresh(1), datetime.now(UTC)
    keys = dated_key('a"b\\', now), '"' + dated_key('a\\"b\\\\', now) + '"'
    for key in keys:
        assert isinstance(client.transfer({payer: 5}, {payee: 5}, idempotency_key=key), Committed)
    with pytest.raises(ValueError, match="quotes"):
        client.transfer({payer: 5}, {payee: 5}, idempotency_key=f'"{keys[0]}')
    assert client.account(payer).balance == OPENING - 5


def test_an_account_that_does_not_exist_has_no_statement(client: Client) -> None:
    with pytest.raises(Refused) as refusal:
        list(client.statement("1:50000"))
    assert refusal.value.code == "not_found"
