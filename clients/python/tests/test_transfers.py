"""Requests, when nothing goes wrong but what the caller asked for."""

import re
import subprocess
import sys
import time
from typing import Any
from uuid import UUID

import pytest
from harness import BINARY, OPENING, PATIENCE_S, ROOT, Dev, fresh, key_of

from tallyport import (
    Aborted,
    AwaitingSignatures,
    Change,
    Client,
    Committed,
    Refused,
    Transfer,
    Unknown,
    new_key,
    verify_receipt,
)


def test_the_readmes_example_prints_what_it_shows(dev: Dev, client: Client) -> None:
    readme = (ROOT / "README.md").read_text()
    [example] = re.findall("```python\n(.*?)```", readme, re.DOTALL)
    shown = re.findall("print.*# (.*)", example)
    assert shown
    for _ in range(2):
        printed = subprocess.check_output([sys.executable, "-c", example], cwd=dev.folder)
        assert printed.decode().splitlines() == shown
    subprocess.run([BINARY, "verify", "wages.receipt"], cwd=dev.folder, check=True)


def test_a_key_pays_once_and_for_one_transfer(client: Client, other: Client) -> None:
    payer, payee = fresh(1), fresh(2)
    paid = client.transfer(
        {payer: 70}, {payee: 70}, idempotency_key=key_of(payer), reference="Löhne"
    )
    assert isinstance(paid, Committed)
    assert paid.receipt.action == Transfer({payer: 70}, {payee: 70}, "Löhne")
    assert paid.receipt.heights.keys() == {0, 1}
    assert client.receipt(paid.id) == verify_receipt(paid.receipt.file, other.network)

    assert paid == client.transfer(
        {payer: 70}, {payee: 70}, idempotency_key=key_of(payer), reference="Löhne"
    )
    with pytest.raises(Refused, match="idempotency_key_reused"):
        client.transfer({payer: 71}, {payee: 71}, idempotency_key=key_of(payer))
    assert client.account(payer).balance == OPENING - 70
    assert other.account(payee).balance == OPENING + 70


def test_a_new_key_tells_the_gateway_its_age() -> None:
    key = UUID(new_key())
    assert key.version == 7
    assert int.from_bytes(key.bytes[:6]) / 1000 == pytest.approx(time.time(), abs=PATIENCE_S)


def test_an_abort_is_returned_with_its_proof(client: Client) -> None:
    payer = fresh(1)
    outcome = client.transfer({payer: 3}, {fresh(3): 1, "2:5000": 2}, idempotency_key=key_of(payer))
    assert isinstance(outcome, Aborted)
    assert (outcome.reason, outcome.account) == ("unknown_account", "2:5000")
    assert outcome.receipt is not None
    assert not outcome.receipt.committed
    assert client.account(payer).balance == OPENING
    with pytest.raises(TypeError, match="neither true nor false"):
        bool(outcome)


def test_a_co_payer_is_debited_only_with_its_consent(client: Client, other: Client) -> None:
    payer, co_payer = fresh(1), fresh(2)
    waiting = client.transfer({payer: 1, co_payer: 2}, {fresh(3): 3}, idempotency_key=key_of(payer))
    assert isinstance(waiting, AwaitingSignatures)
    assert waiting.missing == (2,)
    assert other.account(co_payer).balance == OPENING

    outcome = client.add_signature(waiting.proposal, other.sign(waiting.proposal))
    assert isinstance(outcome, Committed)
    assert other.account(co_payer).balance == OPENING - 2


def test_an_account_is_opened_frozen_unfrozen_and_closed(client: Client) -> None:
    with pytest.raises(Refused, match="not_found"):
        client.account("1:5000")
    life: dict[Change, str] = {
        "open": "open",
        "block": "blocked",
        "freeze": "frozen",
        "unfreeze": "open",
        "close": "closed",
    }
    for change, status in life.items():
        outcome = client.change_account("1:5000", change, idempotency_key=key_of(change))
        assert isinstance(outcome, Committed)
        assert client.account("1:5000").status == status
    again = client.change_account("1:5000", "open", idempotency_key=key_of("again"))
    assert isinstance(again, Aborted)
    assert (again.reason, again.account) == ("account_closed", "1:5000")


def test_a_wrong_token_and_anothers_account_are_refused(dev: Dev, client: Client) -> None:
    payer = fresh(1)
    with (
        dev.client(1, "read") as reader,
        dev.client(2, url=dev.gateway_file(1, "url")) as stranger,
    ):
        for caller, account, code in [
            (stranger, payer, "unauthorized"),
            (reader, payer, "read_only_token"),
            (client, fresh(2), "foreign_account"),
        ]:
            outcome = caller.transfer({account: 1}, {fresh(3): 1}, idempotency_key=key_of(payer))
            assert isinstance(outcome, Unknown)
            assert outcome.refusal is not None
            assert outcome.refusal.code == code
        assert reader.account(payer).balance == OPENING


@pytest.mark.parametrize(
    ("debits", "key", "error"),
    [
        ({"1:1": 5.0}, "bad", TypeError),
        ({"01:1": 5}, "bad", ValueError),
        ({"1:1": 5}, "line\nbreak", ValueError),
        ({"1:1": 6}, "2027-01-01T00:00:00Z/bad", Refused),
    ],
)
def test_a_malformed_transfer_is_an_error(
    client: Client, debits: dict[str, Any], key: str, error: type[Exception]
) -> None:
    with pytest.raises(error):
        client.transfer(debits, {"2:1": 5}, idempotency_key=key)
