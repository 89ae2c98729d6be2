"""The token crosses a proxy in the clear only if the caller names that proxy."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import Any

import pytest
from test_vectors import VALID, load

from tallyport import Client, Unavailable, new_key

TOKEN = "the-spending-token"
NETWORK = load(VALID[0])[1]


class Listener(ThreadingHTTPServer):
    """Notes the head of each request, and answers with a redirect to `elsewhere`."""

    heard = ""
    elsewhere = "/"


class Noting(BaseHTTPRequestHandler):
    server: Listener

    def note(self) -> None:
        self.server.heard += f"{self.requestline}\n{self.headers}"
        self.send_response(307)
        self.send_header("location", self.server.elsewhere)
        self.end_headers()

    do_GET = do_POST = do_CONNECT = note


@contextmanager
def listening() -> Iterator[Listener]:
    with Listener(("127.0.0.1", 0), Noting) as listener:
        Thread(target=listener.serve_forever, args=[0.01]).start()
        try:
            yield listener
        finally:
            listener.shutdown()


def url(listener: Listener, host: str = "127.0.0.1", scheme: str = "http") -> str:
    return f"{scheme}://{host}:{listener.server_port}"


@pytest.fixture
def proxy(monkeypatch: pytest.MonkeyPatch) -> Iterator[Listener]:
    """Nothing names it yet. Meanwhile every host name is the loopback."""
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    resolve = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest: resolve("127.0.0.1", *rest))
    with listening() as proxy:
        yield proxy


@pytest.fixture
def stand_in() -> Iterator[Listener]:
    """In the gateway's place."""
    with listening() as stand_in:
        yield stand_in


def use(address: str, **options: Any) -> None:
    """Makes a request, asks a question and follows the feed."""
    with Client(address, TOKEN, NETWORK, timeout=0, **options) as client:
        client.transfer({"1:7": 1}, {"2:9": 1}, idempotency_key=new_key())
        with suppress(Unavailable):
            client.account("1:7")
        with suppress(Unavailable):
            next(client.feed())


@pytest.mark.parametrize("host", ["127.0.0.1", "gateway.test"])
@pytest.mark.parametrize("variable", ["HTTP_PROXY", "http_proxy", "ALL_PROXY", "all_proxy"])
def test_the_environments_proxy_gets_no_plain_call(
    proxy: Listener, stand_in: Listener, monkeypatch: pytest.MonkeyPatch, variable: str, host: str
) -> None:
    monkeypatch.setenv(variable, url(proxy))
    use(url(stand_in, host))
    assert (proxy.heard, stand_in.heard.count(TOKEN)) == ("", 3)


@pytest.mark.parametrize("variable", ["HTTPS_PROXY", "ALL_PROXY"])
def test_an_encrypted_call_is_tunnelled_through_it(
    proxy: Listener, stand_in: Listener, monkeypatch: pytest.MonkeyPatch, variable: str
) -> None:
    monkeypatch.setenv(variable, url(proxy))
    use(url(stand_in, "gateway.test", "https"))
    assert proxy.heard.count("CONNECT gateway.test") == 3
    assert TOKEN not in proxy.heard


def test_a_proxy_that_the_caller_names_is_used(proxy: Listener, stand_in: Listener) -> None:
    use(url(stand_in), proxy=url(proxy))
    assert (proxy.heard.count(TOKEN), stand_in.heard) == (3, "")


def test_no_redirect_is_followed(proxy: Listener, stand_in: Listener) -> None:
    stand_in.elsewhere = url(proxy)
    use(url(stand_in))
    assert (proxy.heard, stand_in.heard.count(TOKEN)) == ("", 3)


@pytest.mark.usefixtures("proxy")
def test_netrc_is_not_read(
    stand_in: Listener, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    (tmp_path / ".netrc").write_text("default login someone password secret\n")
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("NETRC", str(tmp_path / ".netrc"))
    use(url(stand_in))
    assert stand_in.heard.count(f"Bearer {TOKEN}") == 3
