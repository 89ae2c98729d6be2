"""What the console says after it has been stopped, or has not been asked, for a while."""

import json
import signal
import time
from collections.abc import Iterator
from subprocess import Popen

import pytest
from conftest import Network, announcement, ask, running

PAUSE_S = 8


@pytest.fixture(scope="module")
def shards() -> int:
    return 1


def condition(url: str) -> str:
    return str(json.loads(ask(url, "/api/network")[1])["picture"]["shards"][0]["condition"])


@pytest.fixture
def console(network: Network) -> Iterator[tuple[Popen[str], str]]:
    """It has just begun to take the shard's pulse."""
    with running("console", "--dir", network.folder, "--listen", "127.0.0.1:0") as process:
        url = announcement(process)["url"]
        while condition(url) == "stalled":
            time.sleep(1)
        time.sleep(1.1)
        condition(url)
        yield process, url


def test_its_own_pause_is_no_stall_of_a_shard(console: tuple[Popen[str], str]) -> None:
    process, url = console
    process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    process.send_signal(signal.SIGCONT)
    for _ in range(4):
        assert condition(url) != "stalled"
        time.sleep(0.9)


def test_a_pulse_from_before_a_pause_does_not_count(
    network: Network, console: tuple[Popen[str], str]
) -> None:
    time.sleep(2)
    for index in range(3):
        network.kill(f"0-{index}")
    time.sleep(PAUSE_S)
    assert condition(console[1]) == "stalled"
