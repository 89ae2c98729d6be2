"""A real network with its console, and headless Chromium to look at it with."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[3] / "target"))
BINARY = TARGET / "debug/tallyport"

OPENING = 1_000_000

# Only a hang takes this long.
PATIENCE_MS = 120_000


@contextmanager
def running(*arguments: object, binary: Path = BINARY) -> Iterator[subprocess.Popen[str]]:
    """`tallyport ARGUMENTS --json`, until the block ends."""
    command = [str(word) for word in (binary, *arguments, "--json")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def announcement(process: subprocess.Popen[str]) -> Any:
    """Its line that says that it is ready, or its error."""
    assert process.stdout
    lines = (json.loads(line) for line in process.stdout)
    return next(line for line in lines if line.get("event") == "ready" or "error" in line)


def ask(url: str, path: str, body: object = None, **headers: str) -> tuple[int, str]:
    connection = HTTPConnection(url.removeprefix("http://"))
    method, sent = ("GET", None) if body is None else ("POST", json.dumps(body))
    connection.request(method, path, sent, {"Content-Type": "application/json", **headers})
    answer = connection.getresponse()
    return answer.status, answer.read().decode()


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def form(payer: str, payee: str) -> Any:
    return {"debits": [[payer, "1.00"]], "credits": [[payee, "1.00"]], "reference": ""}


def send(page: Page, payer: str, payee: str, amount: str, reference: str = "") -> None:
    for side, account in (("From", payer), ("To", payee)):
        page.get_by_label(f"{side} account").fill(account)
        page.get_by_label(f"{side} amount").fill(amount)
    page.get_by_placeholder("Reference").fill(reference)
    page.get_by_role("button", name="Send", exact=True).click()


def lose_the_answer(route: Route) -> None:
    """The transfer commits. No tab's own lookup ever comes, however slow the test is."""
    assert route.fetch().json() == {"outcome": "committed"}
    script = "{ const set = setTimeout; setTimeout = (act, ms) => ms < 5000 && set(act, ms); }"
    context = route.request.frame.page.context
    context.add_init_script(script)
    for tab in context.pages:
        tab.evaluate(f"() => {script}")
    route.abort()


@dataclass
class Network:
    """Three cooperatives, each with 50 accounts that open with 10,000.00."""

    folder: Path
    first_port: int
    url: str

    def token(self, scope: str) -> str:
        return (self.folder / f"console/{scope}.token").read_text().strip()

    def run(self, *arguments: object) -> Any:
        command = [str(word) for word in (BINARY, *arguments, "--json")]
        return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)

    def balance(self, account: str) -> int:
        return int(self.run("balance", "--dir", self.folder, account)["balance"])

    def kill(self, replica: str) -> None:
        """Returns once it is gone, and its port and its folder are free."""
        pid = int((self.folder / "replicas" / replica / "pid").read_text())
        os.kill(pid, signal.SIGKILL)
        while Path(f"/proc/{pid}").exists():
            time.sleep(0.01)


@pytest.fixture(scope="module")
def shards() -> int:
    """Cooperative C is on shard C."""
    return 3


@contextmanager
def started(parent: Path, flags: str) -> Iterator[Network]:
    size = f"{flags} --cooperatives 3 --accounts-per-cooperative 50 --gateways 1".split()
    for port in random.sample(range(2_048, 7_000, 32), 5):
        folder = parent / str(port)
        with running("dev", "--dir", folder, "--port", port, *size) as dev:
            said = announcement(dev)
            if "is in use" not in said.get("error", ""):
                yield Network(folder, port, said["console"]["url"])
                break
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory, shards: int) -> Iterator[Network]:
    with started(tmp_path_factory.mktemp("network"), f"--shards {shards}") as network:
        yield network


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    chromium = shutil.which(os.environ.get("CHROMIUM", "chromium"))
    assert chromium, "install Chromium, or set CHROMIUM to where it is"
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, args=["--disable-quic"])


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A tab whose uncaught errors, and breaches of the security policy, fail the test."""
    errors: list[str] = []
    page = browser.new_context().new_page()
    page.set_default_timeout(PATIENCE_MS)
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda said: errors.append(said.text) if "violates" in said.text else None)
    yield page
    page.context.close()
    assert errors == []
