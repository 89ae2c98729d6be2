"""A client that is inherited over a fork, and answers that are to another question."""

import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import UTC, datetime
from functools import partial
from itertools import islice
from threading import Event

import pytest
from harness import OPENING, PATIENCE_S, Meddler, fresh
from httpx import Response

from tallyport import Client, Committed, Refused, Reserved, Unavailable, new_key

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork.*:DeprecationWarning")


@contextmanager
def forked(*works: Callable[[], object]) -> Iterator[None]:
    """Runs each in a process of its own, beside the block. None may raise or hang."""
    workers = [multiprocessing.get_context("fork").Process(target=it) for it in works]
    try:
        for worker in workers:
            worker.start()
        yield
        for worker in workers:
            worker.join(PATIENCE_S)
            assert worker.exitcode == 0
    finally:
        for worker in workers:
            worker.kill()


def pay(client: Client) -> None:
    paid = client.transfer({fresh(1): 1}, {fresh(1): 1}, idempotency_key=new_key())
    assert isinstance(paid, Committed)


def test_forked_workers_get_their_own_answers(client: Client) -> None:
    def ask(account: str) -> None:
        for _ in range(20):
            assert client.account(account).account == account
        client.close()

    own = fresh(1)
    client.account(own)
    with forked(*(partial(ask, fresh(1)) for _ in range(6))):
        for _ in range(20):
            assert client.account(own).account == own
    pay(client)


def test_a_worker_uses_no_socket_of_its_parents(client: Client) -> None:
    def own_port() -> int:
        stream = client._http.get("/v1/network").extensions["network_stream"]
        return int(stream.get_extra_info("client_addr")[1])

    def work() -> None:
        assert own_port() != port
        assert client.seen >= seen > 0

    pay(client)
    port, seen = own_port(), client.seen
    with forked(work):
        pass
    assert own_port() == port


def test_a_fork_amid_other_threads_calls_inherits_no_held_lock(client: Client) -> None:
    stop = Event()

    def ask() -> None:
        while not stop.is_set():
            client.account("1:0")

    with ThreadPoolExecutor() as threads:
        asking = [threads.submit(ask) for _ in range(4)]
        try:
            with forked(*[partial(client.account, "1:1")] * 30):
                pass
        finally:
            stop.set()
    assert [it.result() for it in asking] == [None] * 4


def test_an_inherited_feed_gives_every_entry_to_both_processes(client: Client) -> None:
    def follow() -> None:
        assert [it.cursor for it in islice(feed, 7)] == list(range(first + 1, first + 8))
        feed.close()

    with closing(client.feed(after=client.progress().latest)) as feed:
        pay(client)
        first = next(feed).cursor
        with forked(follow):
            for _ in range(3):
                pay(client)
        follow()


def test_a_closed_client_stays_closed_in_a_worker(client: Client) -> None:
    def work() -> None:
        for call in (partial(client.account, "1:0"), partial(next, client.feed())):
            with pytest.raises(RuntimeError, match="closed"):
                call()

    client.close()
    with forked(work):
        pass


def test_an_answer_to_an_earlier_call_is_passed_over(client: Client, meddler: Meddler) -> None:
    """Neither a refusal nor a cursor says what it is about."""
    earlier: list[Response] = []

    def keep(answer: Response) -> Response:
        earlier.append(answer)
        return answer

    meddler.meddle = keep
    before = meddler.client.progress().latest
    with pytest.raises(Refused):
        meddler.client.account("1:999999999")
    pay(client)
    meddler.next_answers(earlier[0])
    assert meddler.client.progress().latest == before + 2
    meddler.next_answers(earlier[1])
    assert meddler.client.account(fresh(1)).balance == OPENING


def test_an_answer_about_something_else_is_refused_even_without_its_mark(
    client: Client, meddler: Meddler
) -> None:
    def reserve(payer: str) -> str:
        made = client.reserve(payer, fresh(1), 1, expires_in_s=600, idempotency_key=new_key())
        assert isinstance(made, Reserved)
        return str(made.id)

    def first_of_all(answer: Response) -> Response:
        answers.append(Response(200, content=answer.content))
        return answers[0]

    accounts, asker = [fresh(1), fresh(1)], meddler.client
    paid = client.transfer({accounts[0]: 1}, {accounts[1]: 1}, idempotency_key=new_key())
    assert isinstance(paid, Committed)
    questions: list[tuple[Callable[[str], object], list[str]]] = [
        (asker.account, accounts),
        (partial(asker.balance_at, before=datetime.now(UTC)), accounts),
        (lambda account: list(asker.statement(account)), accounts),
        (asker.period_statement, accounts),
        (asker.camt053, accounts),
        (asker.reservation, [reserve(it) for it in accounts]),
    ]
    meddler.meddle = first_of_all
    for ask, (one, other) in questions:
        answers: list[Response] = []
        ask(one)
        with pytest.raises(Unavailable, match="the answer is about"):
            ask(other)
