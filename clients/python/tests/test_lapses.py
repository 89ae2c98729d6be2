"""A client takes the proof of a lapse only if a quorum signed it, and for the id that it asked."""

from collections.abc import Iterator
from uuid import uuid4

import pytest
from harness import Dev, Meddler, fresh
from httpx import Response
from test_vectors import LAPSES, load

from tallyport import Client, Committed, InvalidReceipt, Refused, new_key

CASE = next(case for case in LAPSES if case.get("proves", {}).get("ids"))
FILE, NETWORK = load(CASE)
SUBMITTER, IDS = CASE["proves"]["submitter"], CASE["proves"]["ids"]


@pytest.fixture
def asker(dev: Dev, meddler: Meddler) -> Iterator[Client]:
    """A client that trusts the vectors' network, and gets the meddler's answers."""
    url = f"http://127.0.0.1:{meddler.server_port}"
    with Client(url, dev.gateway_file(1, "spend.token"), NETWORK) as client:
        yield client


@pytest.mark.parametrize("id", [IDS[0], f"{SUBMITTER}.{IDS[0]}"])
def test_a_lapse_is_fetched_by_id_or_by_name(meddler: Meddler, asker: Client, id: str) -> None:
    def serve(answer: Response) -> Response:
        return Response(200, content=FILE) if answer.url.path == f"/v1/lapses/{id}" else answer

    meddler.meddle = serve
    lapse = asker.lapse(id)
    assert (lapse.submitter, [str(it) for it in lapse.ids], lapse.file) == (SUBMITTER, IDS, FILE)


@pytest.mark.parametrize(
    ("id", "file", "why"),
    [
        pytest.param(str(uuid4()), FILE, "does not show", id="another id's"),
        pytest.param(f"{SUBMITTER + 1}.{IDS[0]}", FILE, "does not show", id="another submitter's"),
        pytest.param(IDS[0], FILE[:-64] + bytes(64), "did not sign", id="a false signature"),
    ],
)
def test_no_other_proof_passes(
    meddler: Meddler, asker: Client, id: str, file: bytes, why: str
) -> None:
    meddler.next_answers(Response(200, content=file))
    with pytest.raises(InvalidReceipt, match=why):
        asker.lapse(id)


def test_a_request_that_committed_has_no_lapse(client: Client) -> None:
    paid = client.transfer({fresh(1): 5}, {fresh(3): 5}, idempotency_key=new_key())
    assert isinstance(paid, Committed)
    with pytest.raises(Refused) as refusal:
        client.lapse(paid.id)
    assert refusal.value.code == "not_found"
