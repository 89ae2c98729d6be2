"""Whatever happens to an answer, money moves once, and doubt is never shown as failure."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest
from harness import OPENING, Dev, Gateway, Meddler, fresh, key_of
from httpx import Response, post

from tallyport import (
    Aborted,
    AwaitingSignatures,
    Client,
    Committed,
    Outcome,
    Refused,
    Unavailable,
    Unknown,
    dated_key,
    new_key,
)


def pay(client: Client, payer: str) -> Outcome:
    return client.transfer({payer: 5}, {"3:1": 5}, idempotency_key=key_of(payer))


def problem(status: int, code: str) -> Response:
    return Response(status, json={"code": code, "detail": "", "next": ""})


def assert_pays_once(client: Client, payer: str) -> None:
    assert isinstance(pay(client, payer), Committed)
    assert client.account(payer).balance == OPENING - 5


def test_lost_answers_are_asked_for_again(meddler: Meddler) -> None:
    html = partial(Response, html="<h1>Sorry</h1>")
    meddler.next_answers(None, html(502), html(408), problem(429, "overloaded"))
    assert_pays_once(meddler.client, fresh(1))


@pytest.mark.parametrize(
    "answers",
    [
        pytest.param([None, problem(401, "unauthorized")], id="a refusal after a lost answer"),
        pytest.param([problem(401, "unauthorized")], id="a proxy's refusal of its own second try"),
        pytest.param([problem(400, "invalid_request")], id="a sound body that is called malformed"),
        pytest.param([problem(400, "idempotency_key_undated")], id="a key that is called undated"),
        pytest.param(
            [problem(409, "idempotency_key_reused"), problem(404, "not_found")],
            id="a key that is called reused, with no receipt",
        ),
        pytest.param([Response(200, text="welcome")], id="a success that is not the gateway's"),
        pytest.param([Response(402, text="pay up")], id="an abort that is not the gateway's"),
    ],
)
def test_a_paid_transfer_never_raises(meddler: Meddler, answers: list[Response | None]) -> None:
    payer = fresh(1)
    meddler.next_answers(*answers)
    assert isinstance(pay(meddler.client, payer), Unknown)
    assert_pays_once(meddler.client, payer)


@pytest.mark.parametrize("lie", ["altered", "missing", "another's", "an earlier twin's"])
def test_no_commit_is_believed_without_its_own_receipt(meddler: Meddler, lie: str) -> None:
    payer = fresh(1)
    earlier = meddler.client.transfer(
        {payer: 5}, {"3:1": 5}, idempotency_key=key_of(f"twin-{payer}")
    )
    assert isinstance(earlier, Committed)

    def meddle(answer: Response) -> Response:
        if answer.request.method == "POST":
            same_id = answer.json() | {"id": str(earlier.id)}
            return Response(200, json=same_id) if lie == "another's" else answer
        if lie == "missing":
            return problem(404, "not_found")
        altered = answer.content[:-1] + bytes([answer.content[-1] ^ 1])
        return Response(200, content=altered if lie == "altered" else earlier.receipt.file)

    meddler.meddle = meddle
    assert isinstance(pay(meddler.client, fresh(1) if lie == "another's" else payer), Unknown)


@pytest.mark.parametrize("earlier", ["committed", "aborted", "too_late", "awaiting_signatures"])
def test_an_earlier_keys_answer_is_not_taken_for_this_keys(meddler: Meddler, earlier: str) -> None:
    payer, answers = fresh(1), list[Response]()

    def replay(answer: Response) -> Response:
        if answer.request.method == "GET":
            return answer
        answers.append(answer)
        claims = {"too_late": {"status": "aborted", "reason": "too_late"}}
        claims["awaiting_signatures"] = {"status": "awaiting_signatures"}
        if earlier in claims:
            return Response(200, json=answers[0].json() | claims[earlier])
        # With the earlier call's mark, it would be dropped before its id is looked at.
        return Response(answers[0].status_code, json=answers[0].json())

    rent = partial(meddler.client.transfer, {payer: 5}, {"3:1": 5})
    if earlier == "aborted":
        meddler.client.change_account(payer, "freeze", idempotency_key=new_key())
    meddler.meddle = replay
    rent(idempotency_key=new_key())
    assert isinstance(rent(idempotency_key=new_key()), Unknown)


def test_a_key_that_paid_is_not_too_late_on_the_gateways_word(meddler: Meddler) -> None:
    def deny(answer: Response) -> Response:
        if answer.request.method == "GET":
            return answer
        return Response(200, json=answer.json() | {"status": "aborted", "reason": "too_late"})

    meddler.meddle = deny
    assert isinstance(pay(meddler.client, fresh(1)), Unknown)


def test_a_co_payers_request_with_the_same_id_is_not_taken_for_ours(
    meddler: Meddler, client: Client, other: Client
) -> None:
    ours, theirs, key = fresh(1), fresh(2), new_key()
    waiting = other.transfer({theirs: 2, ours: 1}, {"3:1": 3}, idempotency_key=key)
    assert isinstance(waiting, AwaitingSignatures)
    paid = other.add_signature(waiting.proposal, client.sign(waiting.proposal))
    assert isinstance(paid, Committed)
    claim = {"id": key, "status": "committed", "expires_ms": 0}
    meddler.next_answers(Response(200, json=claim), Response(200, content=paid.receipt.file))
    outcome = meddler.client.transfer({ours: 1, theirs: 2}, {"3:1": 3}, idempotency_key=key)
    assert isinstance(outcome, Unknown)


@pytest.mark.parametrize(
    "time",
    [
        "2020-05-31T09:00:00Z",
        "2020-05-31t11:00:00.123456789+02:00",
        "2020-05-31T09:00:00.5-00:30",
        "2016-12-31T23:59:60z",
        "1590915600001",
    ],
)
def test_the_gateway_gives_a_key_the_id_that_the_client_expects(client: Client, time: str) -> None:
    late = client.transfer({fresh(1): 1}, {"3:1": 1}, idempotency_key=f"{time}/rent/42")
    assert isinstance(late, Aborted)


@pytest.mark.parametrize(
    "spelling", ["%Y-%m-%dT%H:%M:%S%z", "%Y%m%dT%H%M%SZ", "%Y-%m-%dT%H:%M:%S+00:00[UTC]"]
)
def test_a_key_that_has_paid_in_another_spelling_is_not_called_undated(
    dev: Dev, client: Client, spelling: str
) -> None:
    payer, created = fresh(1), datetime.now(UTC).replace(microsecond=0)
    key = f"{created:{spelling}}/{payer}"
    legs = [[{"account": account, "amount": 5}] for account in (payer, "3:1")]
    token = dev.gateway_file(1, "spend.token")
    paid = post(
        f"{dev.gateway_file(1, 'url')}/v1/transfers?wait=60",
        headers={"Authorization": f"Bearer {token}", "Idempotency-Key": key},
        json={"debits": legs[0], "credits": legs[1]},
        timeout=90,
    )
    assert paid.json()["status"] == "committed"

    repeat = partial(client.transfer, {payer: 5}, {"3:1": 5})
    assert isinstance(repeat(idempotency_key=key), Unknown)
    assert isinstance(repeat(idempotency_key=dated_key(payer, created)), Committed)
    assert client.account(payer).balance == OPENING - 5


def test_a_refusal_says_whether_it_is_an_outcome(dev: Dev, client: Client) -> None:
    payer = fresh(1)
    assert_pays_once(client, payer)
    with dev.client(1, "read") as reader:
        repeat = pay(reader, payer)
    assert isinstance(repeat, Unknown)
    assert repeat.refusal is not None
    assert (repeat.refusal.code, repeat.refusal.is_final) == ("read_only_token", False)
    with pytest.raises(Refused) as refusal:
        client.transfer({payer: 6}, {"3:1": 6}, idempotency_key=key_of(payer))
    assert refusal.value.is_final


def test_a_key_that_paid_is_not_reused_on_a_proxys_word(meddler: Meddler) -> None:
    meddler.next_answers(problem(409, "idempotency_key_reused"))
    assert_pays_once(meddler.client, fresh(1))


def test_a_repeat_with_the_same_legs_in_another_order_gets_their_outcome(client: Client) -> None:
    payer = fresh(1)
    wages = partial(client.transfer, {payer: 5}, idempotency_key=key_of(payer))
    paid = wages({"3:1": 2, "3:2": 3})
    assert isinstance(paid, Committed)
    assert wages({"3:2": 3, "3:1": 2}) == paid


def test_a_client_that_is_closed_in_mid_transfer_does_not_raise(
    meddler: Meddler, client: Client
) -> None:
    def close_first(answer: Response) -> Response:
        meddler.client.close()
        return answer

    payer, meddler.meddle = fresh(1), close_first
    assert isinstance(pay(meddler.client, payer), Unknown)
    assert_pays_once(client, payer)
    with pytest.raises(RuntimeError, match="closed"):
        pay(meddler.client, fresh(1))


def test_the_receipt_outweighs_a_claim_of_an_abort(meddler: Meddler) -> None:
    def meddle(answer: Response) -> Response:
        if answer.request.method == "GET":
            return answer
        request = answer.json() | {"status": "aborted", "reason": "insufficient_funds"}
        return Response(402, json={"request": request})

    meddler.meddle = meddle
    assert_pays_once(meddler.client, fresh(1))


def test_a_stalled_shard_leaves_a_transfer_unknown_until_it_is_back(
    dev: Dev, client: Client
) -> None:
    payer = fresh(1)
    with dev.stalled(1), dev.client(1) as hasty:
        hasty.timeout = 1.5
        assert isinstance(pay(hasty, payer), Unknown)
    assert_pays_once(client, payer)


def test_without_a_gateway_a_question_raises_and_a_transfer_does_not(
    gateway: Gateway, client: Client
) -> None:
    gateway.kill()
    client.timeout = 0.2
    assert isinstance(pay(client, fresh(1)), Unknown)
    with pytest.raises(Unavailable):
        client.account("1:1")
    with pytest.raises(Unavailable):
        next(client.feed())


def test_a_call_outlives_a_gateway_that_is_killed_in_mid_transfer(
    dev: Dev, gateway: Gateway, client: Client
) -> None:
    payer = fresh(1)
    with ThreadPoolExecutor() as threads:
        with dev.stalled(1), dev.client(1) as hasty:
            waiting = threads.submit(pay, client, payer)
            hasty.timeout = 0
            # Once it has an id, the gateway has taken it on.
            while (taken := pay(hasty, payer).id) is None:
                assert not waiting.done()
            gateway.kill()
        gateway.start()
        assert isinstance(waiting.result(), Committed)
        assert waiting.result().id == taken
    assert client.account(payer).balance == OPENING - 5


def test_a_repeat_at_a_gateway_with_a_new_disk_gets_the_same_outcome(
    gateway: Gateway, client: Client
) -> None:
    payer, created = fresh(1), datetime.now().astimezone()
    paid = client.transfer({payer: 5}, {"3:1": 5}, idempotency_key=dated_key("rent", created))
    assert isinstance(paid, Committed)
    gateway.wipe()
    gateway.start()
    key = dated_key("rent", created.astimezone(UTC))
    with pytest.raises(Refused, match="idempotency_key_reused"):
        client.transfer({payer: 6}, {"3:1": 6}, idempotency_key=key)
    again = client.transfer({payer: 5}, {"3:1": 5}, idempotency_key=key)
    assert isinstance(again, Committed)
    assert (again.id, again.receipt.heights) == (paid.id, paid.receipt.heights)
    assert client.account(payer).balance == OPENING - 5


def test_a_signature_is_handed_in_at_a_gateway_that_has_lost_the_transfer(
    gateway: Gateway, client: Client, other: Client
) -> None:
    waiting = client.transfer({fresh(1): 1, fresh(2): 2}, {"3:1": 3}, idempotency_key=new_key())
    assert isinstance(waiting, AwaitingSignatures)
    gateway.wipe()
    gateway.start()
    assert isinstance(
        client.add_signature(waiting.proposal, other.sign(waiting.proposal)), Committed
    )


def test_a_late_key_is_aborted_with_proof_and_a_misdated_one_is_refused(client: Client) -> None:
    payer, earlier = fresh(1), datetime.now(UTC) - timedelta(seconds=61)
    for debits, reason in [({payer: 2}, "expired"), ({payer: 1, fresh(2): 1}, "unsigned")]:
        late = client.transfer(debits, {"3:1": 2}, idempotency_key=dated_key(reason, earlier))
        assert isinstance(late, Aborted)
        assert (late.reason, late.receipt is None) == (reason, False)
    with pytest.raises(Refused, match="idempotency_key_undated"):
        client.transfer({payer: 2}, {"3:1": 2}, idempotency_key="2027-05-31/rent-01")
    assert client.account(payer).balance == OPENING


def test_a_client_asks_for_no_less_than_it_has_seen(dev: Dev, client: Client) -> None:
    paid = pay(client, fresh(1))
    assert isinstance(paid, Committed)
    assert client.seen >= paid.receipt.heights[1]
    url, token = dev.gateway_file(1, "url"), dev.gateway_file(1, "read.token")
    with (
        Client(url, token, dev.network, seen=client.seen + 10**9) as ahead,
        pytest.raises(Refused, match="has not reached"),
    ):
        ahead.account("1:1")
