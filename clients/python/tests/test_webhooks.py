"""Webhooks from a gateway of cooperatives 0 and 3, checked by the standard's own library."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from threading import Thread
from typing import Any, NamedTuple

import httpx
import pytest
from harness import BINARY, PATIENCE_S, ROOT, Dev, eventually, free_ports, fresh, start
from standardwebhooks.webhooks import Webhook

from tallyport import (
    Client,
    Committed,
    Delivery,
    Entry,
    Event,
    InvalidWebhook,
    Refused,
    Reserved,
    Undone,
    Unknown,
    new_key,
    verify_webhook,
)


class Call(NamedTuple):
    path: str
    headers: dict[str, str]
    body: bytes


Reply = Callable[[BaseHTTPRequestHandler], object]


def status(code: int, **headers: str) -> Reply:
    def reply(call: BaseHTTPRequestHandler) -> None:
        call.send_response(code)
        for name, value in headers.items():
            call.send_header(name.replace("_", "-"), value)
        call.end_headers()

    return reply


def hang(call: BaseHTTPRequestHandler) -> None:
    """Until the gateway hangs up."""
    call.rfile.read(1)


class Receiver(ThreadingHTTPServer):
    """Notes each whole call. It gives its `replies` in turn, and then 204s."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.calls: list[Call] = []
        self.replies: Iterator[Reply] = iter([])
        self.tls: ssl.SSLContext | None = None
        Thread(target=self.serve_forever, args=[0.02]).start()

    def finish_request(self, request: Any, client_address: Any) -> None:
        tls = self.tls
        with (
            suppress(OSError),
            tls.wrap_socket(request, server_side=True) if tls else request as it,
        ):
            super().finish_request(it, client_address)

    def await_calls(self, number: int) -> None:
        eventually(f"{number} calls have come", lambda: len(self.calls) >= number)


class _Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        body = self.rfile.read(length := int(self.headers.get("content-length", 1)))
        if len(body) == length:
            reply = next(self.server.replies, status(204))
            self.server.calls.append(Call(self.path, dict(self.headers), body))
            reply(self)


class Bank:
    """The gateway, and its operator's commands."""

    def __init__(self, dev: Dev) -> None:
        self.dev, self.before = dev, 0
        self.start()

    def start(self) -> None:
        self._process = start(self.dev.dir, "gateway --dir . --as 0,3 --listen 127.0.0.1:0")
        self.client: Client = self.dev.client(3)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        self.client.close()

    def webhook(self, arguments: str, cooperative: int = 3, exits: int = 0) -> Any:
        command = [BINARY, "--json", "webhook", *arguments.split(), "--as", str(cooperative)]
        ran = subprocess.run(command, cwd=self.dev.folder, capture_output=True, check=False)
        assert ran.returncode == exits, ran
        return json.loads(ran.stdout)

    def get(self, route: str) -> httpx.Response:
        url, token = (self.dev.gateway_file(3, name) for name in ("url", "read.token"))
        headers = {"Authorization": f"Bearer {token}"}
        return httpx.get(url + route, headers=headers, timeout=PATIENCE_S, trust_env=False)

    def aim(self, arguments: str) -> str:
        """Leaves the past out, and returns the secret."""
        self.before = self.client.progress().latest
        return str(self.webhook(f"set {arguments} --after-entry {self.before}")["secret"])

    def make_entries(self, number: int, cooperative: int = 3) -> None:
        debits = {fresh(cooperative): number - 1}
        credits = {f"{cooperative}:{member}": 1 for member in range(1, number)}
        with self.dev.client(cooperative) as client:
            paid = decided(lambda key: client.transfer(debits, credits, idempotency_key=key))
        assert isinstance(paid, Committed)

    def await_entries(self, holds: Callable[[Delivery], object]) -> None:
        def is_so() -> bool:
            answer = self.get("/v1/webhook")
            return answer.is_success and bool(holds(self.client.webhook().entries))

        eventually("the webhook stands as expected", is_so)

    def await_delivery(self, number: int) -> None:
        latest = self.before + number
        self.await_entries(lambda it: it == Delivery(latest, latest, 0))


def decided(send: Callable[[str], object]) -> object:
    key, outcomes = new_key(), []

    def is_decided() -> bool:
        outcomes.append(send(key))
        return not isinstance(outcomes[-1], Unknown)

    eventually("the request is decided", is_decided)
    return outcomes[-1]


@pytest.fixture
def receiver() -> Iterator[Receiver]:
    with Receiver() as receiver:
        yield receiver
        receiver.shutdown()


@pytest.fixture
def bank(dev: Dev, receiver: Receiver) -> Iterator[Bank]:
    """It ends before the receiver does."""
    bank = Bank(dev)
    yield bank
    bank.kill()
    for cooperative in (0, 3):
        shutil.rmtree(dev.dir / f"gateways/{cooperative}")


def booked(calls: list[Call], secret: str) -> list[Event]:
    """The events in the order of their first coming. A repeat must be the same in all."""
    events: dict[str, Event] = {}
    for _, headers, body in list(calls):
        assert Webhook(secret).verify(body, headers)["id"] == headers["webhook-id"]
        for event in verify_webhook(body, headers, secret):
            assert events.setdefault(event.id, event) == event
    return list(events.values())


def assert_whole(bank: Bank, calls: list[Call], secret: str) -> None:
    statement = list(bank.client.statement(after=bank.before))
    assert statement
    assert [event.data for event in booked(calls, secret)] == statement


@contextmanager
def running(dev: Dev, program: str, output: Path) -> Iterator[None]:
    """Runs a Python program, and then kills it."""
    with output.open("a") as file:
        command = [sys.executable, "-u", "-c", program]
        process = subprocess.Popen(command, cwd=dev.folder, stdout=file)
    try:
        yield
    finally:
        process.kill()
        process.wait()


@pytest.fixture
def port() -> Iterator[int]:
    """One that the kernel gives to nobody else, and that a server can still listen on."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield holder.getsockname()[1]


def test_the_example_does_what_the_document_shows(dev: Dev, port: int, tmp_path: Path) -> None:
    document = (ROOT / "docs/webhooks.md").read_text().replace("9002", str(port))
    [session, program] = re.findall("```(?:shell-session|python)\n(.*?)```", document, re.DOTALL)
    [line], printed = re.findall("print.*# (.*)", program), tmp_path / "printed"
    for command, shown in re.findall(r"\$ tallyport (.*)\n([^$]*)", session):
        said = subprocess.check_output([BINARY, *command.split()], cwd=dev.folder, text=True)
        assert re.fullmatch(".*".join(map(re.escape, shown.split("..."))), said, re.DOTALL)
    with running(dev, program, printed):
        eventually("it prints the credit", lambda: line in printed.read_text().splitlines())
        subprocess.check_call([BINARY, "webhook", "remove", "--as", "2"], cwd=dev.folder)
        with dev.client(2) as client:
            eventually("it is removed", lambda: has_no_webhook(client))


def test_the_example_reverses_what_is_undone_and_loses_nothing_else(
    bank: Bank, receiver: Receiver, port: int, tmp_path: Path
) -> None:
    """A gateway of 0.2.0 posts an entry from after a resume under a cursor that was undone."""
    secret = bank.aim(receiver.url)
    bank.make_entries(2)
    bank.await_delivery(2)
    bodies = (json.loads(call.body) for call in receiver.calls)
    first = next(it for it in bodies if it["type"] == "entry.created")

    def is_taken(id: str, type: str, data: object) -> bool:
        body, now = json.dumps(first | {"id": id, "type": type, "data": data}), datetime.now(UTC)
        headers = {
            "webhook-id": id,
            "webhook-timestamp": str(int(now.timestamp())),
            "webhook-signature": Webhook(secret).sign(id, now, body),
        }
        with suppress(httpx.TransportError):
            url = f"http://127.0.0.1:{port}/"
            return httpx.post(url, content=body, headers=headers, trust_env=False).is_success
        return False

    def entry(id: str, cursor: int, amount: int) -> tuple[str, str, object]:
        return id, "entry.created", first["data"] | {"cursor": cursor, "amount": amount}

    document = (ROOT / "docs/webhooks.md").read_text().replace("9002", str(port))
    [program] = re.findall("```python\n(.*?)```", document, re.DOTALL)
    with running(bank.dev, program.replace("gateways/2", "gateways/3"), tmp_path / "printed"):
        early = [entry("kept", 1, 100), entry("lost", 2, 500), entry("new", 2, 7)]
        news = ("news", "entry.undone", {"after": 1, "before": 10**13})
        for event in [*early, news, *early, entry("new", 10**13 + 2, 7), news]:
            eventually("it is taken", partial(is_taken, *event))
    lines = (tmp_path / "printed").read_text().splitlines()
    assert [int(line.split()[2]) for line in lines] == [100, 500, 7, -500, -7, 7]


def has_no_webhook(client: Client) -> bool:
    try:
        client.webhook()
    except Refused as refusal:
        return refusal.code == "not_found"
    return False


def test_each_cooperative_gets_its_own_entries_and_notices(bank: Bank, receiver: Receiver) -> None:
    assert has_no_webhook(bank.client)
    secret, other_secret = bank.aim(receiver.url), bank.webhook(f"set {receiver.url}0", 0)["secret"]
    bank.make_entries(2)
    bank.make_entries(2, cooperative=0)
    with bank.dev.client(0) as other:
        terms = fresh(0), fresh(0), 5
        made = decided(lambda key: other.reserve(*terms, expires_in_s=1, idempotency_key=key))
        assert isinstance(made, Reserved)
        notices, entries = list(islice(other.notices(), 4)), list(other.statement())
    assert [it.kind for it in notices] == ["reserved", "reserved", "expired", "expired"]

    def others(kind: str) -> list[object]:
        events = booked([it for it in receiver.calls if it.path == "/0"], other_secret)
        return [it.data for it in events if it.type == kind]

    eventually("all notices have come", lambda: others("notice.created") == notices)
    eventually("all entries have come", lambda: others("entry.created") == entries)
    bank.await_delivery(2)
    assert secret != other_secret
    assert_whole(bank, [it for it in receiver.calls if it.path == "/"], secret)


@pytest.mark.parametrize("options", ["", "--batch 7"])
def test_none_is_lost_or_out_of_order_when_the_gateway_is_killed_or_wiped(
    bank: Bank, receiver: Receiver, options: str
) -> None:
    # The gateway dies with the 4th, the 8th and the 12th call unanswered. Those do not count.
    receiver.replies = iter(([status(200)] * 3 + [hang]) * 3)
    secret, data = bank.aim(f"{receiver.url} {options}"), bank.dev.dir / "gateways/3/data"
    bank.make_entries(90)
    for deaths in (1, 2, 3):
        receiver.await_calls(4 * deaths)
        eventually("a cursor is saved", (data / "webhook-entries").exists)
        bank.kill()
        if deaths == 2:
            assert receiver.calls[4].body != receiver.calls[0].body, "it did not keep its cursor"
            shutil.rmtree(data)
        bank.start()
    bank.await_delivery(90)
    answered = [it for place, it in enumerate(receiver.calls, 1) if place not in (4, 8, 12)]
    assert_whole(bank, answered, secret)
    assert max(len(booked([it], secret)) for it in answered) == (7 if options else 1)


def pile_up(bank: Bank, receiver: Receiver, transfers: int, **texts: Any) -> str:
    """Makes 80 entries with each transfer, and only then sets the webhook. Returns its secret."""
    bank.before, credits = bank.client.progress().latest, {f"3:{it}": 1 for it in range(1, 80)}
    pay = partial(bank.client.transfer, {"3:0": 79}, credits, **texts)
    for _ in range(transfers):
        assert isinstance(decided(lambda key: pay(idempotency_key=key)), Committed)
    options = f"--batch 1000 --after-entry {bank.before}"
    return str(bank.webhook(f"set {receiver.url} {options}")["secret"])


def hang_up(_: BaseHTTPRequestHandler) -> None:
    """With no answer."""


@pytest.mark.parametrize("refuse", [status(413), hang_up], ids=["413", "hang-up"])
def test_a_batch_is_cut_down_until_the_receiver_takes_it(
    bank: Bank, receiver: Receiver, refuse: Reply
) -> None:
    def fits(call: Call) -> bool:
        return len(call.body) <= 20_000

    def judge(handler: BaseHTTPRequestHandler) -> None:
        (status(204) if fits(receiver.calls[-1]) else refuse)(handler)

    receiver.replies = iter(lambda: judge, None)
    secret = pile_up(bank, receiver, 5)
    bank.await_delivery(400)
    taken = [it for it in receiver.calls if fits(it)]
    assert_whole(bank, taken, secret)
    assert not fits(receiver.calls[0])
    assert len(taken) <= 25
    if refuse is not hang_up:
        assert receiver.calls[-len(taken) :] == taken, "it did not remember the limit"


def test_no_batch_has_over_a_million_bytes(bank: Bank, receiver: Receiver) -> None:
    # JSON has six bytes for each of these characters.
    secret = pile_up(bank, receiver, 12, reference="\x01" * 140, end_to_end="\x01" * 35)
    bank.await_delivery(960)
    assert_whole(bank, receiver.calls, secret)
    assert 900_000 < max(len(it.body) for it in receiver.calls) <= 1_000_000


# It keeps five messages, and is killed in the middle of the next.
_DYING_RECEIVER = """
import json, os, signal, socket
from http.server import BaseHTTPRequestHandler

class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        if number == 5:
            os.kill(os.getpid(), signal.SIGKILL)
        print(json.dumps([dict(self.headers), body.decode()]), flush=True)
        self.send_response(204)
        self.end_headers()

listener = socket.socket(fileno=0)
for number in range(6):
    Receiver(*listener.accept(), None)
"""


def test_none_is_lost_or_out_of_order_when_the_receiver_is_killed(
    bank: Bank, receiver: Receiver
) -> None:
    # Three processes in turn get the receiver's socket, so no stranger can take its port.
    receiver.shutdown()
    secret, calls = bank.aim(receiver.url), []
    bank.make_entries(30)
    for _ in range(3):
        command = [sys.executable, "-c", _DYING_RECEIVER]
        ran = subprocess.run(
            command, stdin=receiver.fileno(), capture_output=True, timeout=PATIENCE_S, check=False
        )
        assert ran.returncode == -9, ran
        lines = map(json.loads, ran.stdout.splitlines())
        calls += [Call("/", headers, body.encode()) for headers, body in lines]
    Thread(target=receiver.serve_forever, args=[0.02]).start()
    bank.await_delivery(30)
    assert_whole(bank, calls + receiver.calls, secret)


def test_only_a_2xx_moves_it_on_and_no_answer_holds_it_for_ever(
    bank: Bank, receiver: Receiver
) -> None:
    def flood(call: BaseHTTPRequestHandler) -> None:
        status(200)(call)
        while True:
            call.wfile.write(bytes(65_536))

    def stall(call: BaseHTTPRequestHandler) -> None:
        status(200, content_length="9")(call)
        hang(call)

    elsewhere = status(307, location=f"{receiver.url}elsewhere")
    failures = [status(500), elsewhere, status(410), lambda _: None, hang]
    receiver.replies = iter([*failures, flood, stall])
    secret = bank.aim(receiver.url)
    bank.make_entries(3)
    bank.await_delivery(3)
    assert {it.path for it in receiver.calls} == {"/"}
    assert len(booked(receiver.calls[: len(failures) + 1], secret)) == 1
    assert_whole(bank, receiver.calls[len(failures) :], secret)


def test_a_refusal_shows_as_lag_and_its_retry_after_is_kept(bank: Bank, receiver: Receiver) -> None:
    times: list[float] = []

    def refuse(call: BaseHTTPRequestHandler) -> None:
        times.append(time.monotonic())
        status(503, retry_after="2")(call)

    receiver.replies = iter(lambda: refuse, None)
    bank.aim(receiver.url)
    bank.make_entries(2)
    eventually("it has tried twice", lambda: len(times) >= 2)
    assert times[1] - times[0] >= 2
    bank.await_entries(lambda it: "503" in (it.error or "") and it.lag_ms >= 1_000)
    pattern = r'tallyport_gateway_webhook_(\w+){stream="entries"} (\d+)'
    metrics = {name: int(it) for name, it in re.findall(pattern, bank.get("/metrics").text)}
    assert metrics["cursor"] == bank.before
    assert min(metrics["lag_seconds"], metrics["failures_total"]) >= 1
    receiver.replies = iter([])
    bank.await_delivery(2)


def test_a_secret_is_replaced_and_the_past_replayed_without_a_restart(
    bank: Bank, receiver: Receiver
) -> None:
    def replay(signatures: int) -> list[Call]:
        def calls() -> list[Call]:
            own = [it for it in receiver.calls if it.path == f"/{signatures}"]
            return [it for it in own if len(it.headers["webhook-signature"].split()) == signatures]

        bank.webhook(f"set {receiver.url}{signatures} --after-entry {bank.before}")
        eventually("both come again", lambda: len({it.body for it in calls()}) == 2)
        return calls()

    old = bank.aim(receiver.url)
    bank.make_entries(2)
    bank.await_delivery(2)
    new = bank.webhook("rotate")["secret"]
    assert old != new == bank.webhook("rotate")["secret"]
    calls = replay(2)
    assert booked(calls, old) == booked(calls, new)
    bank.webhook("rotate --finish")
    assert_whole(bank, calls := replay(1), new)
    with pytest.raises(InvalidWebhook):
        verify_webhook(calls[0].body, calls[0].headers, old)


def test_a_webhook_that_is_removed_and_set_again_keeps_its_place(
    bank: Bank, receiver: Receiver
) -> None:
    bank.webhook(f"set {receiver.url} --batch 1000")
    bank.make_entries(4)
    latest = bank.client.progress().latest
    bank.await_entries(lambda it: it.delivered == it.latest >= max(latest, 4))
    bank.before = bank.client.webhook().entries.delivered - 2
    receiver.replies = iter(lambda: status(503), None)
    secret = bank.webhook(f"set {receiver.url} --after-entry {bank.before}")["secret"]
    bank.await_entries(lambda it: it.delivered == bank.before and it.error)
    assert [bank.webhook("remove")["removed"] for _ in range(2)] == [True, False]
    eventually("it is removed", lambda: has_no_webhook(bank.client))
    receiver.replies = iter([])
    bank.webhook(f"set {receiver.url}again")
    bank.await_delivery(2)
    assert_whole(bank, [it for it in receiver.calls if it.path == "/again"], secret)

    settings = bank.dev.dir / "gateways/3/webhook.toml"
    settings.write_text("url = ")
    assert "is not known" in bank.webhook(f"set {receiver.url}", exits=2)["error"]
    settings.unlink()
    assert "is not known" in bank.webhook(f"set {receiver.url}", exits=2)["error"]
    bank.webhook(f"set {receiver.url} --after-entry 0 --after-notice 0")


def test_only_a_receiver_with_a_trusted_certificate_gets_anything(
    bank: Bank, receiver: Receiver, tmp_path: Path
) -> None:
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=receiver -days 2"
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for name in ("own", "other"):
        command = f"{make} {extensions} -out {name}.pem -keyout {name}.key"
        subprocess.run(command.split(), cwd=tmp_path, capture_output=True, check=True)
    receiver.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    receiver.tls.load_cert_chain(tmp_path / "own.pem", tmp_path / "own.key")
    url = receiver.url.replace("http", "https") + "?password"
    secret = bank.aim(f"{url} --ca {tmp_path}/other.pem")
    bank.make_entries(2)
    bank.await_entries(lambda it: "certificate" in (it.error or ""))
    assert receiver.calls == []
    assert "password" not in bank.get("/v1/webhook").text
    bank.webhook(f"set {url} --ca {tmp_path}/own.pem")
    bank.await_delivery(2)
    assert_whole(bank, receiver.calls, secret)


def test_mistakes_are_named_and_stop_no_payment(bank: Bank, receiver: Receiver) -> None:
    for arguments, error in {
        "rotate": "no secret yet",
        "set nonsense": "needs a URL",
        f"set {receiver.url} --batch 1001": "1 to 1000",
        f"set {receiver.url} --ca {os.devnull}": "no certificate",
    }.items():
        assert error in bank.webhook(arguments, exits=2)["error"]
    bank.webhook(f"set {receiver.url}", cooperative=9, exits=2)
    assert list(bank.dev.dir.glob("gateways/[39]/webhook*")) == []

    bank.webhook(f"set {receiver.url} --after-entry 1000000")
    bank.await_entries(lambda it: "but the latest is" in (it.error or ""))
    (bank.dev.dir / "gateways/3/webhook.secret").write_text("whsec_c2hvcnQ=")
    bank.await_entries(lambda it: "24 to 64 bytes" in (it.error or ""))
    bank.make_entries(2)
    assert receiver.calls == []


def test_the_verifier_takes_only_what_the_secret_has_just_signed() -> None:
    secret, body = "whsec_" + "A" * 32, '{"id": "a", "type": "later", "timestamp": 0, "data": {}}'

    def headers(age_s: int = 0, of: str = body) -> dict[str, str]:
        sent = datetime.now(UTC) - timedelta(seconds=age_s)
        return {
            "Webhook-Id": "a",
            "Webhook-Timestamp": str(int(sent.timestamp())),
            "Webhook-Signature": Webhook(secret).sign("a", sent, of),
        }

    assert verify_webhook(body.encode(), headers(), secret) == []
    altered = [headers() | {name: "é"} for name in headers()]
    for wrong in [{}, headers(900), headers(-900), headers(of=body + " "), *altered]:
        with pytest.raises(InvalidWebhook):
            verify_webhook(body.encode(), wrong, secret)
    with pytest.raises(InvalidWebhook, match="no message"):
        verify_webhook(b"[]", headers(of="[]"), secret)
    with pytest.raises(ValueError, match="`secret`"):
        verify_webhook(body.encode(), headers(), "whsec_")


def test_readers_are_told_what_a_resume_has_undone_and_miss_nothing_new(
    receiver: Receiver, tmp_path: Path
) -> None:
    def run(arguments: str, *, check: bool = True) -> Any:
        command = [BINARY, "--json", *arguments.split()]
        ran = subprocess.run(command, cwd=tmp_path, capture_output=True, check=False)
        assert ran.returncode == 0 or not check, ran
        return json.loads(ran.stdout)

    @contextmanager
    def network(flags: str = "") -> Iterator[Bank]:
        with Dev(tmp_path, flags) as dev, ExitStack() as stack:
            stack.callback((bank := Bank(dev)).kill)
            yield bank

    def is_backed_up() -> bool:
        return any(
            it["last_entries"]["3"] == 3 for it in run(rebuild, check=False).get("shards", [])
        )

    rebuild, folder = "archive rebuild --shard 0 --out rebuilt", tmp_path / "tallyport-dev"
    with network(f"--shards 1 --cooperatives 4 --port {free_ports(7)}") as bank:
        secret = bank.aim(receiver.url)
        bank.make_entries(3)
        # A rebuild refuses while a replica is ahead of the archive.
        with bank.dev.stalled(0):
            eventually("the archive has those", is_backed_up)
    [rebuilt] = run(rebuild)["shards"]
    shutil.copytree(folder / "archive", tmp_path / "kept")
    with network() as bank:
        bank.make_entries(4)
        bank.await_delivery(7)
        undone = list(bank.client.statement(after=3))
        cursor = folder / "gateways/3/data/webhook-entries"
        eventually("the cursor is saved", lambda: cursor.exists() and cursor.read_bytes()[0] == 7)

    for lost in [folder / "archive", *folder.glob("replicas/*/data")]:
        shutil.rmtree(lost)
    (tmp_path / "kept").rename(folder / "archive")
    run(f"archive resume rebuilt/0.backup --accept-loss-after {rebuilt['height']}")
    run("amend resume rebuilt/0.backup")
    with network() as bank:
        bank.make_entries(5)
        bank.await_delivery(10**13 + 8)
        entries = list(bank.client.statement())
        events = [it.data for it in booked(receiver.calls, secret) if it.type.startswith("entry.")]
        assert_readers_are_told(bank, undone[-1], entries)
    assert events == [*entries[:3], *undone, Undone(3, 10**13), *entries[3:]]


def assert_readers_are_told(bank: Bank, undone: Entry, entries: list[Entry]) -> None:
    """A client has seen a lost block, which the shard is far from reaching again."""
    url, token = (bank.dev.gateway_file(3, name) for name in ("url", "spend.token"))
    with Client(url, token, bank.client.network, timeout=PATIENCE_S, seen=10**6) as client:
        with pytest.raises(Refused, match="cursor_undone") as refusal:
            next(client.feed(after=undone.cursor))
        assert refusal.value.resume_after == 3
        with closing(client.feed(after=2)) as feed:
            assert list(islice(feed, 6)) == entries[2:]
        assert client.credit(entries[-1]).cursor == entries[-1].cursor
        back = decided(lambda key: client.return_credit(entries[-1], "AC04", idempotency_key=key))
        assert isinstance(back, Committed)
