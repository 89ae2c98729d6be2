"""Real processes, and a proxy that does to their traffic what a bad network or a liar might."""

import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from threading import Thread
from typing import Self

import httpx

from tallyport import Client, Network, new_key

ROOT = Path(__file__).resolve().parents[3]
BINARY = os.environ.get("TALLYPORT_BINARY", ROOT / "target/debug/tallyport")
OPENING = 1_000_000

PATIENCE_S = 120
"""Only a hang takes this long."""

_members = count(100)
_keys: dict[str, str] = {}


def fresh(cooperative: int) -> str:
    """An account that no other test has used."""
    return f"{cooperative}:{next(_members)}"


def eventually(claim: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"it never came true that {claim}"
        time.sleep(0.05)


def free_ports(number: int) -> int:
    """The first of some in a row, below those that the kernel hands out."""
    for first in random.sample(range(2_000, 7_000), 100):
        with suppress(OSError), ExitStack() as listeners:
            for port in range(first, first + number):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
    raise AssertionError("no ports are free")


def start(folder: Path, arguments: str) -> subprocess.Popen[bytes]:
    """Runs `tallyport ARGUMENTS`, and waits for the word "ready"."""
    log = folder / f"{arguments.split()[0]}.log"
    with log.open("w") as output:
        command = [BINARY, *arguments.split()]
        process = subprocess.Popen(command, cwd=folder, stdout=output, stderr=output)
    try:
        eventually("it is ready", lambda: "ready" in log.read_text() or process.poll() is not None)
        assert process.poll() is None, log.read_text()
    except BaseException:
        process.kill()
        raise
    return process


def key_of(name: str) -> str:
    """The same key whenever it is given the same name, even by two threads at once."""
    return _keys.setdefault(name, new_key())


class Dev:
    """`tallyport dev` with even cooperatives on shard 0, odd ones on 1, and the gateway of 2."""

    def __init__(self, folder: Path, flags: str | None = None) -> None:
        """With `flags`, it is whatever network they make or reopen."""
        self.folder = folder
        self.dir = folder / "tallyport-dev"
        if flags is None:
            flags = (
                f"--shards 2 --cooperatives 4 --currency EUR --gateways 2 --port {free_ports(14)}"
            )
        self._process = start(folder, f"dev {flags}")
        self.network = Network.load(self.dir / "network.toml")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.terminate()
        self._process.wait()

    def run(self, arguments: str, exits: int = 0) -> str:
        """Runs `tallyport ARGUMENTS` beside it, and returns all that it prints."""
        command = [BINARY, *arguments.split()]
        ran = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)
        assert ran.returncode == exits, ran
        return ran.stdout + ran.stderr

    def gateway_file(self, cooperative: int, name: str) -> str:
        return (self.dir / f"gateways/{cooperative}/{name}").read_text().strip()

    def client(self, cooperative: int, scope: str = "spend", url: str | None = None) -> Client:
        url = url or self.gateway_file(cooperative, "url")
        token = self.gateway_file(cooperative, f"{scope}.token")
        return Client(url, token, self.network, timeout=PATIENCE_S)

    @contextmanager
    def stalled(self, shard: int) -> Iterator[None]:
        """Pauses one replica more than a shard can spare."""
        pids = [int((self.dir / f"replicas/{shard}-{n}/pid").read_text()) for n in range(3)]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


class Gateway:
    """Cooperative 1's, which comes back on the same port."""

    def __init__(self, dev: Dev, port: int) -> None:
        self._folder = dev.folder
        self._arguments = f"gateway --as 1 --listen 127.0.0.1:{port}"
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        self._process = self._process or start(self._folder, self._arguments)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self._folder / "tallyport-dev/gateways/1/data")

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()
            self._process = None


Meddle = Callable[[httpx.Response], httpx.Response | None]
"""Makes of the gateway's answer what the client gets. `None` hangs up."""


class Meddler(ThreadingHTTPServer):
    """Stands between `client` and cooperative 1's gateway. Every request does reach the gateway."""

    def __init__(self, dev: Dev) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.meddle: Meddle = lambda answer: answer
        self.upstream = httpx.Client(base_url=dev.gateway_file(1, "url"), timeout=PATIENCE_S)
        self.client = dev.client(1, url=f"http://127.0.0.1:{self.server_port}")
        Thread(target=self.serve_forever, args=[0.02]).start()

    def next_answers(self, *answers: httpx.Response | None) -> None:
        """Replaces that many of the gateway's answers."""
        replacements = iter(answers)
        self.meddle = lambda answer: next(replacements, answer)

    def server_close(self) -> None:
        self.shutdown()
        self.client.close()
        self.upstream.close()
        super().server_close()


class _Relay(BaseHTTPRequestHandler):
    server: Meddler

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        forward = self.server.upstream.request
        answer = forward(self.command, self.path, headers=self.headers.items(), content=body)
        if (meddled := self.server.meddle(answer)) is not None:
            self.send_response(meddled.status_code)
            self.send_header("content-type", meddled.headers.get("content-type", "text/plain"))
            if mark := meddled.headers.get("tallyport-call"):
                self.send_header("tallyport-call", mark)
            self.end_headers()
            self.wfile.write(meddled.content)

    do_GET = do_POST = relay
