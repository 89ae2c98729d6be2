"""Clients that openapi-generator makes, with no option and no edit, work against a gateway.

Each language's program in `programs/` takes the gateway's address, a token, a payer, a payee and
some keys. It makes a transfer that commits and one that aborts, and saves the receipt of each. It
then freezes the payer's account, and reads its statement.
"""

import json
import shutil
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, OPENING, Dev, fresh
from tallyport import new_key
from tools import GENERATOR, HERE, NODE_MODULES, run

Command = list[object]


def build_python(folder: Path) -> Command:
    return [sys.executable, shutil.copy(HERE / "programs/pay.py", folder)]


def build_java(folder: Path) -> Command:
    libraries = ["dependency:build-classpath", "-Dmdep.outputFile=libraries"]
    run(folder, "mvn", "--batch-mode", "--quiet", "compile", *libraries)
    path = f"target/classes:{(folder / 'libraries').read_text()}"
    return ["java", "-cp", path, HERE / "programs/Pay.java"]


def build_typescript(folder: Path) -> Command:
    shutil.copy(HERE / "programs/pay.ts", folder)
    options = ["--strict", "--skipLibCheck", "--target", "es2022", "--module", "commonjs"]
    types = ["--typeRoots", NODE_MODULES / "@types"]
    run(folder, NODE_MODULES / ".bin/tsc", *options, *types, "pay.ts")
    return ["node", "pay.js"]


BUILDS: dict[str, Callable[[Path], Command]] = {
    "python": build_python,
    "typescript-fetch": build_typescript,
    "java": build_java,
}


@pytest.fixture(scope="module")
def programs(dev: Dev, document: Path) -> Iterator[dict[str, Future[Command]]]:
    """How to run each language's program. All are generated and built at once."""

    def make(language: str) -> Command:
        generate = ["generate", "-i", document, "-g", language, "-o", language]
        run(dev.folder, "java", "-jar", GENERATOR, *generate)
        return BUILDS[language](dev.folder / language)

    with ThreadPoolExecutor(len(BUILDS)) as pool:
        yield {language: pool.submit(make, language) for language in BUILDS}


@pytest.mark.parametrize("language", BUILDS)
def test_a_generated_client_makes_a_transfer_an_abort_and_their_receipts(
    dev: Dev, programs: dict[str, Future[Command]], language: str
) -> None:
    program, folder = programs[language].result(), dev.folder / language
    gateway = [dev.gateway_file(2, name) for name in ("url", "spend.token")]
    keys = [new_key() for _ in range(4)]
    said = run(folder, *program, *gateway, fresh(2), fresh(1), *keys)

    expected = ["committed 1250", f"insufficient_funds {2**53 - 1}", "committed freeze"]
    rounded = ["invalid_request"] if language == "typescript-fetch" else []
    assert said.splitlines() == [*expected, str(OPENING - 1250), *rounded]
    for outcome, code in [("committed", 0), ("aborted", 1)]:
        verify = ["verify", "--json", "--network", dev.dir / "network.toml", f"{outcome}.receipt"]
        verdict = json.loads(run(folder, BINARY, *verify, exits=code))
        assert (verdict["valid"], verdict["outcome"]) == (True, outcome)
