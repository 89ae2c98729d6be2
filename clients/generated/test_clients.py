"""Clients that openapi-generator makes, with no option and no edit, work against a gateway.

Each language's program in `programs/` takes the gateway's address, a token, a payer, a payee and
some keys. It makes a transfer that commits and one that aborts, and saves the receipt of each. It
then freezes the payer's account, and reads its statement, which begins with another's transfer.

So do the clients that were made from the document of 0.1.0, with that release's programs.
But its Java client throws at an entry's new fields, so that one reads no statement until the
changelog's step has been taken.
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
from harness import BINARY, OPENING, Dev, first_release, fresh
from tallyport import new_key
from tools import GENERATOR, HERE, NODE_MODULES, run

Command = list[object]

FIRST_DOCUMENT = HERE / "openapi-0.1.0.json"


def credited(dev: Dev) -> str:
    """An account of cooperative 2 that cooperative 1 has paid."""
    account = fresh(2)
    run(dev.folder, BINARY, "transfer", "--from", f"{fresh(1)}=0.05", "--to", f"{account}=0.05")
    return account


def edit(program: Path, pattern: str, replacement: str) -> None:
    """Changes a program in exactly one place."""
    text, count = re.subn(pattern, replacement, program.read_text())
    assert count == 1
    program.write_text(text)


def build_python(folder: Path, programs: Path) -> Command:
    return [sys.executable, shutil.copy(programs / "pay.py", folder)]


def build_java(folder: Path, programs: Path) -> Command:
    libraries = ["dependency:build-classpath", "-Dmdep.outputFile=libraries"]
    run(folder, "mvn", "--batch-mode", "--quiet", "compile", *libraries)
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


@pytest.fixture(scope="module", params=["today", "0.1.0"])
def release(request: pytest.FixtureRequest, dev: Dev) -> Path:
    """A folder for one release's clients."""
    folder = dev.folder / str(request.param)
    folder.mkdir()
    return folder


@pytest.fixture(scope="module")
def programs(release: Path, document: Path) -> Iterator[dict[str, Future[Command]]]:
    """How to run each language's program. All are generated and built at once."""
    sources = HERE
    if release.name == "0.1.0":
        document, sources = FIRST_DOCUMENT, first_release(release) / "generated"
        edit(sources / "programs/Pay.java", r".*getStatement.*\n.*getBalance.*\n", "")

    def make(language: str) -> Command:
        generate = ["generate", "-i", document, "-g", language, "-o", language]
        run(release, "java", "-jar", GENERATOR, *generate)
        return BUILDS[language](release / language, sources / "programs")

    with ThreadPoolExecutor(len(BUILDS)) as pool:
        yield {language: pool.submit(make, language) for language in BUILDS}


@pytest.mark.parametrize("language", BUILDS)
def test_a_generated_client_makes_a_transfer_an_abort_and_their_receipts(
    dev: Dev, release: Path, programs: dict[str, Future[Command]], language: str
) -> None:
    reads = (release.name, language) != ("0.1.0", "java")
    check_program(dev, programs[language].result(), release / language, reads_statement=reads)


@pytest.mark.parametrize("release", ["today"], indirect=True)
def test_the_first_releases_java_program_reads_a_statement_after_the_changelogs_step(
    dev: Dev, release: Path, programs: dict[str, Future[Command]], tmp_path: Path
) -> None:
    *java, _ = programs["java"].result()
    source = first_release(tmp_path) / "generated/programs/Pay.java"
    edit(source, r"(getStatement\(.*)\)", r"\1, null, null)")
    check_program(dev, [*java, source], release / "java", reads_statement=True)


def check_program(dev: Dev, program: Command, folder: Path, *, reads_statement: bool) -> None:
    """Runs it in the folder of its language's client."""
    gateway = [dev.gateway_file(2, name) for name in ("url", "spend.token")]
    keys = [new_key() for _ in range(4)]
    payer = credited(dev)
    said = run(folder, *program, *gateway, payer, fresh(1), *keys)

    expected = ["committed 1250", f"insufficient_funds {2**53 - 1}", "committed freeze"]
    rounded = ["invalid_request"] if folder.name == "typescript-fetch" else []
    balance = [str(OPENING + 5)] if reads_statement else []
    assert said.splitlines() == [*expected, *balance, *rounded]
    for outcome, code in [("committed", 0), ("aborted", 1)]:
        verify = ["verify", "--json", "--network", dev.dir / "network.toml", f"{outcome}.receipt"]
        verdict = json.loads(run(folder, BINARY, *verify, exits=code))
        assert (verdict["valid"], verdict["outcome"]) == (True, outcome)
        (folder / f"{outcome}.receipt").unlink()


def test_answers_have_only_the_fields_that_the_changelog_adds_and_may_have_more_by_todays(
    dev: Dev, document: Path
) -> None:
    first, today = (
        json.loads(it.read_text())["components"]["schemas"] for it in (FIRST_DOCUMENT, document)
    )
    headers = {"Authorization": f"Bearer {dev.gateway_file(2, 'spend.token')}"}
    with httpx.Client(base_url=dev.gateway_file(2, "url"), headers=headers, timeout=120) as gateway:
        leg = {"account": credited(dev), "amount": 1}
        body = {"debits": [leg], "credits": [leg | {"account": fresh(1)}]}
        paid = gateway.post("/v1/transfers", json=body, headers={"Idempotency-Key": new_key()})
        page = gateway.get(f"/v1/accounts/{leg['account']}/statement").json()
    credit, debit = page["data"]
    assert UUID(credit["transfer"]).version == 5
    for added in ["payer", "payee", "end_to_end", "return_of", "return_reason"]:
        del credit[added], debit[added]
    answers = [("Request", paid.json()), ("Statement", page), ("Entry", credit), ("Entry", debit)]
    for name, answer in answers:
        assert set(first[name]["required"]) <= answer.keys() <= first[name]["properties"].keys()
        assert today[name]["additionalProperties"] is True


def test_the_document_allows_the_greatest_member_number(document: Path) -> None:
    schemas = json.loads(document.read_text())["components"]["schemas"].values()
    patterns = [it["pattern"] for it in schemas if "1:7" in it.get("examples", [])]
    assert patterns
    assert all(re.search(pattern, f"1:{2**64 - 1}") for pattern in patterns)
