"""Clients that openapi-generator makes, with no option and no edit, work against a gateway.

Each language's program in `programs/` takes the gateway's address, a token, a payer, a payee and
some keys. It makes a transfer that commits and one that aborts, and saves the receipt of each. It
then freezes the payer's account, and reads its statement, which begins with another's transfer.
"""

import json
import re
import shutil
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from uuid import UUID

import httpx
import pytest
from harness import BINARY, OPENING, Dev, fresh
from tallyport import new_key
from tools import GENERATOR, HERE, NODE_MODULES, run

Command = list[object]


def credited(dev: Dev) -> str:
    """An account of cooperative 2 that cooperative 1 has paid."""
    account = fresh(2)
    run(dev.folder, BINARY, "transfer", "--from", f"{fresh(1)}=0.05", "--to", f"{account}=0.05")
    return account


def build_python(folder: Path, programs: Path) -> Command:
    return [sys.executable, shutil.copy(programs / "pay.py", folder)]


def build_java(folder: Path, programs: Path) -> Command:
    libraries = ["dependency:build-classpath", "-Dmdep.outputFile=libraries"]
    run(folder, "mvn", "--batch-mode", "--quiet", "--offline", "compile", *libraries)
    path = f"target/classes:{(folder / 'libraries').read_text()}"
    return ["java", "-cp", path, programs / "Pay.java"]


def build_typescript(folder: Path, programs: Path) -> Command:
    shutil.copy(programs / "pay.ts", folder)
    options = ["--strict", "--skipLibCheck", "--target", "es2022", "--module", "commonjs"]
    types = ["--typeRoots", NODE_MODULES / "@types"]
    run(folder, NODE_MODULES / ".bin/tsc", *options, *types, "pay.ts")
    return ["node", "pay.js"]


BUILDS: dict[str, Callable[[Path, Path], Command]] = {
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
        return BUILDS[language](dev.folder / language, HERE / "programs")

    with ThreadPoolExecutor(len(BUILDS)) as pool:
        yield {language: pool.submit(make, language) for language in BUILDS}


@pytest.mark.parametrize("language", BUILDS)
def test_a_generated_client_makes_a_transfer_an_abort_and_their_receipts(
    dev: Dev, programs: dict[str, Future[Command]], language: str
) -> None:
    program, folder = programs[language].result(), dev.folder / language
    gateway = [dev.gateway_file(2, name) for name in ("url", "spend.token")]
    keys = [new_key() for _ in range(4)]
    payer = credited(dev)
    said = run(folder, *program, *gateway, payer, fresh(1), *keys)

    expected = ["committed 1250", f"insufficient_funds {2**53 - 1}", "committed freeze"]
    rounded = ["invalid_request"] if folder.name == "typescript-fetch" else []
    assert said.splitlines() == [*expected, str(OPENING + 5), *rounded]
    for outcome, code in [("committed", 0), ("aborted", 1)]:
        verify = ["verify", "--json", "--network", dev.dir / "network.toml", f"{outcome}.receipt"]
        verdict = json.loads(run(folder, BINARY, *verify, exits=code))
        assert (verdict["valid"], verdict["outcome"]) == (True, outcome)


def test_answers_have_the_documents_fields_and_it_allows_more(dev: Dev, document: Path) -> None:
    schemas = json.loads(document.read_text())["components"]["schemas"]
    headers = {"Authorization": f"Bearer {dev.gateway_file(2, 'spend.token')}"}
    with httpx.Client(base_url=dev.gateway_file(2, "url"), headers=headers, timeout=120) as gateway:
        leg = {"account": credited(dev), "amount": 1}
        body = {"debits": [leg], "credits": [leg | {"account": fresh(1)}]}
        paid = gateway.post("/v1/transfers", json=body, headers={"Idempotency-Key": new_key()})
        page = gateway.get(f"/v1/accounts/{leg['account']}/statement").json()
    credit, debit = page["data"]
    assert UUID(credit["transfer"]).version == 5
    answers = [("Request", paid.json()), ("Statement", page), ("Entry", credit), ("Entry", debit)]
    for name, answer in answers:
        assert set(schemas[name]["required"]) <= answer.keys() <= schemas[name]["properties"].keys()
        assert schemas[name]["additionalProperties"] is True


def test_the_document_allows_the_greatest_member_number(document: Path) -> None:
    schemas = json.loads(document.read_text())["components"]["schemas"].values()
    patterns = [it["pattern"] for it in schemas if "1:7" in it.get("examples", [])]
    assert patterns
    assert all(re.search(pattern, f"1:{2**64 - 1}") for pattern in patterns)
