"""A key whose text has quotes of its own is one key for every caller, and pays once."""

from uuid import uuid4

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, fresh

from tallyport import Client, Committed, Transfer, Unknown, new_key


def post(dev: Dev, key: str, payer: str) -> httpx.Response:
    debits, credits = ([{"account": it, "amount": 5}] for it in (payer, "3:9"))
    token = dev.gateway_file(1, "spend.token")
    return httpx.post(
        f"{dev.gateway_file(1, 'url')}/v1/transfers?wait=60",
        headers={"Authorization": f"Bearer {token}", "Idempotency-Key": key},
        json={"debits": debits, "credits": credits},
        timeout=PATIENCE_S,
        trust_env=False,
    )


@pytest.mark.parametrize("spelling", [r'"\"{}\""', r'"\"{}\\"'])
def test_python_and_http_agree(dev: Dev, client: Client, spelling: str) -> None:
    payer, key = fresh(1), spelling.format(uuid4().hex)
    paid = client.transfer({payer: 5}, {"3:9": 5}, idempotency_key=key)
    assert isinstance(paid, Committed)
    again = post(dev, key, payer).json()
    assert (again["id"], again["idempotency_key"]) == (str(paid.id), key)
    [line] = client.transfer_batch({key: Transfer({payer: 5}, {"3:9": 5})}).values()
    assert isinstance(line, Committed)
    assert client.account(payer).balance == OPENING - 5


@pytest.mark.parametrize("is_dated", [False, True])
def test_what_an_earlier_client_has_paid_does_not_pay_again(
    dev: Dev, client: Client, is_dated: bool
) -> None:
    payer, inner = fresh(1), new_key() if is_dated else uuid4().hex
    # It took one pair of quotes off before it sent the key.
    key, as_sent = rf'"\"{inner}\""', f'"{inner}"'
    assert post(dev, as_sent, payer).status_code == 200
    refusal = post(dev, key, payer)
    assert (refusal.status_code, refusal.json().get("retry")) == (400, "when_corrected")
    outcome = client.transfer({payer: 5}, {"3:9": 5}, idempotency_key=key)
    assert isinstance(outcome, Unknown)
    assert "sent nothing" in outcome.why
    assert client.account(payer).balance == OPENING - 5
