"""A pacs.028 is never told `ACSC` of a transaction that only shares an id with a paid one."""

from collections.abc import Iterator
from uuid import uuid4

import pytest
from harness import OPENING, Dev, fresh
from iso_calls import first_status, in_minutes, one_shard, restamped, send, statuses
from iso_messages import euros, pacs004, pacs008, pacs028, payment

from tallyport import Client


@pytest.fixture(scope="module", params=[2, 3])
def in_format(request: pytest.FixtureRequest) -> int:
    return int(request.param)


@pytest.fixture(scope="module")
def client(in_format: int, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Client]:
    flags = f"--gateways 1 {one_shard(in_format)}"
    with Dev(tmp_path_factory.mktemp("network"), flags) as dev, dev.client(1) as client:
        yield client


@pytest.mark.parametrize("minutes", [0, -2])
def test_a_second_payment_under_a_paid_id(client: Client, in_format: int, minutes: int) -> None:
    payer, uetr = fresh(1), str(uuid4())
    first = payment(payer, "0:9", "1")
    assert statuses(client, pacs008(first)) == ["ACSC"]
    second = restamped(first, UETR=uetr) | {
        "IntrBkSttlmAmt": euros("900"),
        "AccptncDtTm": in_minutes(minutes),
    }
    questions = [pacs028(second), pacs028(second, OrgnlUETR=uetr)]
    assert [first_status(client, it) for it in questions] == ["PDNG"] * 2
    assert statuses(client, pacs008(second)) == ["RJCT AM05"]
    if (in_format, minutes) == (3, 0):
        # The ledger has its request, and so its amount.
        assert [statuses(client, it) for it in questions] == [["RJCT AM05"]] * 2
    assert "ACSC" not in [first_status(client, it) for it in questions]
    assert first_status(client, pacs028(first, OrgnlUETR=uetr)) == "PDNG"
    for question in pacs028(first), pacs028(first, OrgnlUETR=first["PmtId"]["UETR"]):
        assert statuses(client, question) == ["ACSC"]
    assert client.account(payer).balance == OPENING - 100


def test_a_second_return_under_a_paid_id(client: Client) -> None:
    payer, payee, id = fresh(1), fresh(1), uuid4().hex
    [paid] = send(client, pacs008(payment(payer, payee, "12"))).tx_inf_and_sts
    for amount, expected in [("2", "ACSC"), ("10", "RJCT AM05")]:
        time = in_minutes(0)
        back = pacs004(payee, paid.clr_sys_ref, amount, RtrId=id, SttlmTmIndctn={"DbtDtTm": time})
        assert statuses(client, back) == [expected]
        question = pacs028({"PmtId": {"TxId": id}, "AccptncDtTm": time})
        told = first_status(client, question.replace(b">pacs.008", b">pacs.004"))
        assert (told == "ACSC") == (expected == "ACSC")


def test_a_rejected_id_with_a_paid_uetr_is_a_duplicate(client: Client, in_format: int) -> None:
    paid, rejected = payment(fresh(1), "0:9", "1"), payment(fresh(1), "0:9", "10001")
    assert statuses(client, pacs008(paid, rejected)) == ["ACSC", "RJCT AM04"]
    both = restamped(paid, TxId=rejected["PmtId"]["TxId"])
    assert statuses(client, pacs008(both)) == ["RJCT AM05"]
    assert statuses(client, pacs028(both, OrgnlUETR=paid["PmtId"]["UETR"])) == ["RJCT AM05"]
    if in_format == 3:
        assert statuses(client, pacs028(both)) == ["RJCT AM05"]


def test_a_second_payment_with_a_paid_id_and_uetr(client: Client, in_format: int) -> None:
    first = payment(fresh(1), "0:9", "1")
    assert statuses(client, pacs008(first)) == ["ACSC"]
    second = restamped(first) | {"IntrBkSttlmAmt": euros("2")}
    if in_format == 3:
        # Without a fault the ledger would have its request, and so its amount.
        second |= {"XchgRate": "1"}
    assert statuses(client, pacs008(second)) == ["RJCT AM05"]
    uetr = first["PmtId"]["UETR"]
    assert first_status(client, pacs028(second, OrgnlUETR=uetr)) == "PDNG"
    assert statuses(client, pacs028(first, OrgnlUETR=uetr)) == ["ACSC"]
    copy = restamped(first)
    assert statuses(client, pacs008(copy)) == ["ACSC"]
    # Only format 3 keeps a copy's request, which shows that it is one.
    told = first_status(client, pacs028(copy, OrgnlUETR=uetr))
    assert told == {2: "PDNG", 3: "ACSC"}[in_format]
