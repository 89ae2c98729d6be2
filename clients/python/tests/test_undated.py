"""A key with no date pays once, and only a receipt with that key is believed."""

import time
from types import SimpleNamespace
from uuid import uuid4

import pytest
from harness import OPENING, Dev, Gateway, Meddler, fresh
from httpx import Response

from tallyport import Aborted, Client, Committed, Refused, Reserved, Transfer, Unknown, _undated
from tallyport.keys import once_name

WEEK_S = 7 * 86_400


def test_names_and_malformed_times_are_those_of_the_rust_client() -> None:
    assert (
        once_name("CBS-000123") == once_name('"CBS-000123"') == "b1ed36b60756f7343684fe2720368380"
    )
    assert all(map(once_name, ["2027/42", "20270531/0001", "2027-05-31", "1811754000", "a/b"]))
    times = ["1811754000/s", "1811754000.5/s", "2027-05-31/a", "20270531T0900/a", "1811754000000/"]
    assert not any(map(once_name, times))


def test_a_key_has_one_outcome_across_a_wiped_disk(client: Client, gateway: Gateway) -> None:
    payer, key, began = fresh(1), uuid4(), time.time()
    paid = client.transfer({payer: 5}, {"2:1": 5}, idempotency_key=key)
    assert isinstance(paid, Committed)
    assert (paid.remembered_until_ms or 0) >= (began + WEEK_S) * 1000
    gateway.wipe()
    gateway.start()
    again = client.transfer({payer: 5}, {"2:1": 5}, idempotency_key=str(key).upper())
    assert isinstance(again, Committed)
    assert again.id == paid.id
    with pytest.raises(Refused, match="idempotency_key_reused") as refusal:
        client.transfer({payer: 6}, {"2:1": 6}, idempotency_key=key)
    assert refusal.value.is_final
    assert client.account(payer).balance == OPENING - 5


def test_batches_returns_and_reservations_take_such_keys(client: Client, other: Client) -> None:
    payer, payee = fresh(1), fresh(2)
    batch = {f"{payer}/{it}": Transfer({payer: it}, {payee: it}) for it in (70, 2 * OPENING)}
    for _ in range(2):
        assert list(map(type, client.transfer_batch(batch).values())) == [Committed, Aborted]
        credit = next(other.statement(payee))
        back = other.return_credit(credit, "AM09", amount=30, idempotency_key=f"R-{payer}")
        held = client.reserve(payer, payee, 9, expires_in_s=600, idempotency_key=f"H-{payer}")
        assert isinstance(back, Committed)
        assert isinstance(held, Reserved)
        assert held.remembered_until_ms is not None
        taken = other.accept(other.reservation(held.name), idempotency_key=f"A-{payer}")
        assert isinstance(taken, Committed)
    assert client.account(payer).balance == OPENING - 49
    with pytest.raises(Refused, match="one paying cooperative"):
        client.change_account(payer, "freeze", idempotency_key="F-1")


def test_a_passing_abort_is_unknown_with_its_receipt_and_a_repeat_pays(
    dev: Dev, client: Client, meddler: Meddler
) -> None:
    payer = fresh(1)
    legs = {payer: 5}, {"2:1": 5}
    batch = {payer: Transfer(*legs, full_vote=True)}
    timeout, client.timeout = client.timeout, 12
    with dev.stalled(0):
        alone = client.transfer(*legs, idempotency_key=payer, full_vote=True)
        for outcome in (alone, client.transfer_batch(batch)[payer]):
            assert isinstance(outcome, Unknown)
            assert outcome.attempt is not None
            assert (outcome.id, outcome.attempt.reason) == (None, "shard_unavailable")
            assert outcome.remembered_until_ms is not None

        # A liar cannot pass that receipt off as a final "no".
        request = {"id": str(outcome.attempt.id), "status": "aborted", "expires_ms": 0}
        meddler.next_answers(Response(402, json={"request": request}))
        told = meddler.client.transfer(*legs, idempotency_key=payer, full_vote=True)
        assert isinstance(told, Unknown)
    client.timeout = timeout
    assert isinstance(client.transfer_batch(batch)[payer], Committed)
    assert client.account(payer).balance == OPENING - 5


def test_another_keys_receipt_is_not_believed(client: Client, meddler: Meddler) -> None:
    payer = fresh(1)
    for amount, status in [(5, "committed"), (2 * OPENING, "aborted")]:
        legs = {payer: amount}, {"2:1": amount}
        first = client.transfer(*legs, idempotency_key=f"{payer}-{status}")
        assert isinstance(first, Committed | Aborted)
        request = {"id": str(first.id), "status": status, "expires_ms": 0}
        meddler.next_answers(Response(200, json=request))
        told = meddler.client.transfer(*legs, idempotency_key=f"{payer}-{status}-2")
        assert isinstance(told, Unknown)
        assert "another key" in told.why

    # Nor is a 409 for the body that has paid.
    problem = {"code": "idempotency_key_reused", "detail": "", "next": ""}
    meddler.next_answers(Response(409, json=problem))
    told = meddler.client.transfer({payer: 5}, {"2:1": 5}, idempotency_key=f"{payer}-committed")
    assert isinstance(told, Committed)


@pytest.mark.parametrize("is_batch", [False, True])
def test_a_call_that_has_slept_for_a_week_sends_nothing_more(
    meddler: Meddler, monkeypatch: pytest.MonkeyPatch, is_batch: bool
) -> None:
    payer, calls = fresh(1), []

    def lose_and_sleep(answer: Response) -> None:
        calls.append(answer)
        later = SimpleNamespace(time=lambda: time.time() + WEEK_S, monotonic=time.monotonic)
        monkeypatch.setattr(_undated, "time", later)

    meddler.meddle = lose_and_sleep
    if is_batch:
        told = meddler.client.transfer_batch({payer: Transfer({payer: 5}, {"2:1": 5})})[payer]
    else:
        told = meddler.client.transfer({payer: 5}, {"2:1": 5}, idempotency_key=payer)
    assert isinstance(told, Unknown)
    assert (len(calls), "stopped repeating" in told.why) == (1, True)
