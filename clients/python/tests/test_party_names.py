"""Names reach the payee's cooperative and nobody else, and never decide a payment."""

import csv
import json
import re
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

import httpx
import pytest
from harness import OPENING, PATIENCE_S, Dev, Gateway, free_ports, fresh, start
from iso_calls import restamped, statuses
from iso_messages import pacs008, payment, read_camt053
from test_webhooks import Receiver

from tallyport import Client, Committed, Entry, Refused, Transfer, new_key

PAYER, PAYEE = "=Åsa <Quillfeather> & Co", "Bo Thistlewood"


@pytest.fixture
def dev(tmp_path: Path) -> Iterator[Dev]:
    """Each test has a network of its own, since it amends that."""
    with Dev(tmp_path) as dev:
        yield dev


@pytest.fixture
def gateway(dev: Dev) -> Iterator[Gateway]:
    gateway = Gateway(dev, free_ports(1))
    yield gateway
    gateway.kill()


def amend(dev: Dev, client: Client, *changes: str) -> None:
    """Returns once the client's gateway has heard of them."""
    for change in changes:
        dev.run(f"amend --timeout 100 {change}")
    client.progress()


def pay(client: Client, payer: str, payee: str, key: str, name: str = PAYER) -> Committed:
    legs = {payer: 100}, {payee: 100}
    paid = client.transfer(*legs, idempotency_key=key, payer_name=name, payee_name=PAYEE)
    assert isinstance(paid, Committed)
    return paid


def entries(client: Client, account: str) -> list[Entry]:
    return list(client.statement(account, before="2999-01-01"))


def names(client: Client, account: str) -> list[tuple[str, str, bool]]:
    return [(it.payer_name, it.payee_name, it.names_sealed) for it in entries(client, account)]


def test_names_reach_the_payee_by_every_route_and_no_disk(
    dev: Dev, gateway: Gateway, client: Client, other: Client
) -> None:
    payer, payee, longest = fresh(1), fresh(2), "𠮷" * 140
    amend(dev, client, "names 1", "names 2")
    with Receiver() as receiver:
        try:
            dev.run(f"webhook set {receiver.url} --as 2 --after-entry 0")
            assert pay(client, payer, payee, new_key()).receipt.has_names
            receiver.await_calls(1)
        finally:
            receiver.shutdown()
    assert json.loads(receiver.calls[0].body)["data"]["payer_name"] == PAYER
    line = Transfer(
        {payer: 100}, {payee: 100}, full_vote=True, payer_name=longest, payee_name=longest
    )
    assert isinstance(client.transfer_batch({"own-id": line})["own-id"], Committed)
    iso = payment(payer, payee, "1") | {"Dbtr": {"Nm": PAYER}, "Cdtr": {"Nm": PAYEE}}
    assert statuses(client, pacs008(iso)) == ["ACSC"]
    dev.run(
        f"transfer --timeout 100 --from {payer}=1.00 --to {payee}=1.00 --payer-name Quillfeather"
    )

    sent = [(PAYER, PAYEE), (longest, longest), (PAYER, PAYEE), ("Quillfeather", "")]
    assert names(other, payee) == [(*it, False) for it in sent]
    assert names(client, payer) == [("", "", False)] * 4
    credit = entries(other, payee)[0]
    assert next(other.feed()) == credit
    assert other.credit(credit).amount == 100
    parties = read_camt053(other.camt053(payee)).ntry[0].ntry_dtls[0].tx_dtls[0].rltd_pties
    assert (parties.dbtr.pty.nm, parties.cdtr.pty.nm) == (PAYER, PAYEE)

    def rows(query: str) -> list[dict[str, str]]:
        url = f"{dev.gateway_file(2, 'url')}/v1/accounts/{payee}/statement.csv?{query}"
        headers = {"Authorization": f"Bearer {dev.gateway_file(2, 'read.token')}"}
        file = httpx.get(url, headers=headers, timeout=PATIENCE_S, trust_env=False)
        return list(csv.DictReader(file.raise_for_status().text.splitlines()))

    opening, first, *_ = rows("party_names=true&balances=true")
    assert [first[it] for it in ("payer_name", "names_sealed")] == ["'" + PAYER, "false"]
    assert opening["names_sealed"] == ""
    assert list(rows("")[0].items())[-1] == ("return_reason", "")

    assert isinstance(other.return_credit(credit, "RR04", idempotency_key="back"), Committed)
    amend(dev, other, "move 2 --to 1")
    pay(client, payer, payee, new_key())
    shown = json.loads(dev.run(f"statement {payee} --json --timeout 100"))["entries"]
    assert [it.get("payer_name") for it in shown] == [*(it for it, _ in sent), None, PAYER]
    dev.run("audit --timeout 100")
    dev.run("archive verify --live --timeout 100")

    for file in filter(Path.is_file, dev.folder.rglob("*")):
        with suppress(FileNotFoundError):
            assert not re.search(b"Quillfeather|Thistlewood", file.read_bytes()), file


def test_a_resend_keeps_its_outcome_whoever_opts_in_or_out(
    dev: Dev, gateway: Gateway, client: Client, other: Client
) -> None:
    payer, payee = fresh(1), fresh(2)
    resends: list[Callable[[], bool]] = []

    def pay_by_each_route() -> None:
        for key in new_key(), uuid4().hex:
            paid = pay(client, payer, payee, key)
            resends.append(lambda k=key, id=paid.id: pay(client, payer, payee, k, "Cy").id == id)
        one = payment(payer, payee, "1") | {"Dbtr": {"Nm": PAYER}, "Cdtr": {"Nm": PAYEE}}
        assert statuses(client, pacs008(one)) == ["ACSC"]
        for copy in one, restamped(one):
            resends.append(lambda it=copy: statuses(client, pacs008(it)) == ["ACSC"])
        flags = f"--from {payer}=1.00 --to {payee}=1.00 --payer-name A --key {new_key()}"
        dev.run(f"transfer --timeout 100 {flags}")
        resends.append(lambda: "Committed" in dev.run(f"transfer --timeout 100 {flags}"))

    for change in "names 2", "names 1", "names 2", "names 2 --off":
        amend(dev, client, change)
        pay_by_each_route()
        assert all(resend() for resend in resends)
    gateway.wipe()
    gateway.start()
    assert all(resend() for resend in resends)
    assert client.account(payer).balance == OPENING - 1_600

    none, named = [("", "", False)] * 4, [*[(PAYER, PAYEE, False)] * 3, ("A", "", False)]
    assert names(other, payee) == none + named + named + none
    (dev.dir / "cooperatives/2.names/1.key").unlink()
    assert names(other, payee) == none + [("", "", True)] * 4 + named + none
    assert b"cannot open them" in other.camt053(payee)


def test_two_gateways_that_seal_one_payment_at_once_pay_it_once(
    dev: Dev, client: Client, other: Client, tmp_path_factory: pytest.TempPathFactory
) -> None:
    payer, payee, copy = fresh(1), fresh(2), tmp_path_factory.mktemp("second")
    amend(dev, client, "names 1", "names 2")
    shutil.copytree(dev.dir / "cooperatives", copy / "cooperatives")
    shutil.copy(dev.dir / "network.toml", copy)
    process = start(copy, "gateway --dir . --as 1 --listen 127.0.0.1:0")
    try:
        url, token = ((copy / "gateways/1" / it).read_text() for it in ("url", "spend.token"))
        with Client(url.strip(), token, dev.network, timeout=PATIENCE_S) as second:
            second.progress()
            keys = [it for _ in range(5) for it in (new_key(), uuid4().hex)]
            calls = [(bank, payer, payee, key) for key in keys for bank in (client, second)]
            with ThreadPoolExecutor(4) as threads:
                ids = [it.id for it in threads.map(lambda call: pay(*call), calls)]
    finally:
        process.kill()
        process.wait()
    assert ids[::2] == ids[1::2]
    assert names(other, payee) == [(PAYER, PAYEE, False)] * 10

    for legs, name in ({payee: 1, fresh(2): 1}, "A"), ({payee: 2}, "x" * 141):
        with pytest.raises(Refused, match="name"):
            client.transfer({payer: 2}, legs, idempotency_key=new_key(), payer_name=name)
