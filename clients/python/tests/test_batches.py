"""Many transfers in one call, each of them proved."""

import json
import re
import subprocess
import sys
from typing import Any
from uuid import UUID

import httpx
import pytest
from harness import OPENING, ROOT, Dev, Meddler, fresh

from tallyport import Aborted, Client, Committed, Refused, Transfer, Unknown, new_key


def test_the_example_prints_what_it_shows(dev: Dev, client: Client) -> None:
    readme = (ROOT / "clients/python/README.md").read_text()
    [example] = re.findall("```python\n(.*?)```", readme, re.DOTALL)
    printed = subprocess.check_output([sys.executable, "-c", example], cwd=dev.folder)
    assert printed.decode().splitlines() == re.findall("print.*# (.*)", example)


def test_each_key_gets_what_its_own_call_would(client: Client) -> None:
    payer, payee, used = fresh(1), fresh(2), new_key()
    client.transfer({payer: 5}, {payee: 5}, idempotency_key=used)
    batch = {
        new_key(): Transfer({payer: 7}, {payee: 7}, "two\u2028lines\n"),
        new_key(): Transfer({payer: OPENING + 1}, {payee: OPENING + 1}),
        used: Transfer({payer: 6}, {payee: 6}),
        new_key(): Transfer({payer: 1}, {payee: 2}),
        new_key(): Transfer({payee: 1}, {payer: 1}),
    }
    for _ in range(2):
        outcomes = client.transfer_batch(batch)
        assert list(outcomes) == list(batch)
        paid, declined, reused, unbalanced, foreign = outcomes.values()
        assert isinstance(paid, Committed)
        assert paid.receipt.action == next(iter(batch.values()))
        assert isinstance(declined, Aborted)
        assert (declined.reason, declined.account) == ("insufficient_funds", payer)
        assert isinstance(reused, Refused)
        assert reused.code == "idempotency_key_reused"
        assert isinstance(unbalanced, Refused)
        assert unbalanced.code == "invalid_request"
        assert isinstance(foreign, Unknown)
        assert foreign.refusal is not None
        assert foreign.refusal.code == "foreign_account"
    assert client.account(payer).balance == OPENING - 12


def test_a_wrong_argument_sends_nothing(client: Client) -> None:
    payer, payee = fresh(1), fresh(2)
    good = {new_key(): Transfer({payer: 1}, {payee: 1})}
    with pytest.raises(ValueError, match="account"):
        client.transfer_batch(good | {new_key(): Transfer({"payer": 1}, {payee: 1})})
    twice: dict[Any, Transfer] = {UUID(key): Transfer({payer: 2}, {payee: 2}) for key in good}
    with pytest.raises(ValueError, match="twice"):
        client.transfer_batch(good | twice)
    assert client.transfer_batch({}) == {}
    assert client.account(payer).balance == OPENING


def test_a_refused_token_is_no_outcome(dev: Dev, client: Client) -> None:
    with dev.client(1, "read") as reader:
        [outcome] = reader.transfer_batch({new_key(): Transfer({"1:1": 1}, {"2:1": 1})}).values()
    assert isinstance(outcome, Unknown)
    assert outcome.refusal is not None
    assert outcome.refusal.code == "read_only_token"


def test_more_than_one_batch_pays_once_through_an_answer_that_is_cut(meddler: Meddler) -> None:
    payer, payee = fresh(1), fresh(2)
    sizes: list[int] = []

    def cut_the_first(answer: httpx.Response) -> httpx.Response:
        if answer.url.path == "/v1/transfers/batch":
            sizes.append(len(json.loads(answer.request.content)["transfers"]))
            if len(sizes) == 1:
                return httpx.Response(200, content=answer.content[:5_000])
        return answer

    meddler.meddle = cut_the_first
    batch = {new_key(): Transfer({payer: 1}, {payee: 1}) for _ in range(1_001)}
    for key, outcome in meddler.client.transfer_batch(batch).items():
        assert isinstance(outcome, Committed)
        assert outcome.receipt.id == UUID(key)
    assert sizes[:2] == [1_000, 1]
    assert 900 < sizes[2] <= 1_000
    assert meddler.client.account(payer).balance == OPENING - 1_001


@pytest.mark.parametrize("lie", ["status", "index"])
def test_a_line_is_not_believed_without_its_receipt(meddler: Meddler, lie: str) -> None:
    def forge(answer: httpx.Response) -> httpx.Response:
        if answer.url.path != "/v1/transfers/batch":
            return answer
        lines = [json.loads(text) for text in answer.content.splitlines()]
        for line in lines:
            if lie == "index":
                line["index"] = 1 - line["index"]
            elif line["http_status"] == 402:
                line |= line["request"] | {"http_status": 200, "status": "committed"}
        return httpx.Response(200, text="".join(f"{json.dumps(line)}\n" for line in lines))

    meddler.meddle = forge
    payer, payee = fresh(1), fresh(2)
    batch = {new_key(): Transfer({payer: it}, {payee: it}) for it in [1, OPENING + 1]}
    kinds = [type(outcome) for outcome in meddler.client.transfer_batch(batch).values()]
    assert kinds == ([Unknown, Unknown] if lie == "index" else [Committed, Aborted])


def test_batches_share_one_wait_so_that_the_last_keys_do_not_expire(meddler: Meddler) -> None:
    """A batch with one undecided transfer takes its whole wait, and the next is sent only then."""
    waits_s: list[int] = []

    def note_wait(answer: httpx.Response) -> httpx.Response:
        waits_s.append(int(answer.request.url.params["wait"]))
        return answer

    meddler.meddle = note_wait
    foreign = Transfer({fresh(2): 1}, {fresh(1): 1})
    meddler.client.transfer_batch({new_key(): foreign for _ in range(4_001)})
    assert sum(waits_s[:5]) <= 15
