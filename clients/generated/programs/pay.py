"""Uses the client that `openapi-generator generate -g python` makes. See `test_clients.py`."""

import sys
from pathlib import Path

from openapi_client import (
    AccountsApi,
    ApiClient,
    ApiException,
    Configuration,
    EntriesApi,
    Leg,
    NewTransfer,
    Problem,
    TransfersApi,
)

url, token, payer, payee, *keys = sys.argv[1:]
client = ApiClient(Configuration(host=url, access_token=token))
transfers = TransfersApi(client)


def pay(key, amount):
    debit, credit = Leg(account=payer, amount=amount), Leg(account=payee, amount=amount)
    transfer = NewTransfer(debits=[debit], credits=[credit])
    return transfers.create_transfer(idempotency_key=key, new_transfer=transfer, wait=60)


paid = pay(keys[0], 1250)
print(paid.status.value, transfers.get_transfer(paid.id).debits[0].amount)
Path("committed.receipt").write_bytes(transfers.get_receipt(paid.id))

try:
    pay(keys[1], 2**53 - 1)
except ApiException as refusal:
    problem = Problem.from_json(refusal.body)
    print(problem.code, problem.request.debits[0].amount)
    Path("aborted.receipt").write_bytes(transfers.get_receipt(problem.request.id))

frozen = AccountsApi(client).change_account(payer, "freeze", idempotency_key=keys[2], wait=60)
print(frozen.status.value, frozen.change.value)
print(EntriesApi(client).get_statement(payer).data[0].balance)
