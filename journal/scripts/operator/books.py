"""`load`: pays through four gateways until the file `enough` is there, and records each outcome. `check`: holds the chain of exports to that."""

import glob
import json
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

import pyarrow.parquet
import requests


def pay(caller: int) -> list[dict[str, Any]]:
    own, record = caller % 4, []
    with open(f"net/gateways/{own}/spend.token") as file:
        token = file.readline().strip()
    session = requests.Session()
    session.trust_env = False
    while not os.path.exists("enough"):
        name, amount = f"{caller}-{len(record)}", random.randint(1, 99)
        payer = f"{own}:{random.randrange(10)}"
        payees = [f"{it}:{random.randrange(10, 21)}" for it in random.sample(range(4), 2)]
        body = {
            "debits": [{"account": payer, "amount": 2 * amount}],
            "credits": [{"account": it, "amount": amount} for it in payees],
            "reference": name,
        }
        key, began = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%f}Z/{name}", time.time()
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
        url, status = f"http://127.0.0.1:{18010 + own}/v1/transfers", 0
        while status not in (200, 402):
            status = session.post(url, json=body, headers=headers).status_code
            time.sleep(0.05)
        legs = [[payer, -2 * amount]] + [[it, amount] for it in payees]
        record.append({"name": name, "paid": status == 200, "legs": legs, "s": time.time() - began})
    return record


def table(name: str) -> list[dict[str, Any]]:
    files = glob.glob(f"exports/*/{name}.parquet")
    return [row for file in files for row in pyarrow.parquet.read_table(file).to_pylist()]


def check(record: list[dict[str, Any]]) -> None:
    outcomes = Counter((it["reference"], it["outcome"] == "committed") for it in table("outcomes"))
    assert outcomes == Counter((it["name"], it["paid"]) for it in record), "outcomes differ"
    legs: Counter[tuple[Any, ...]] = Counter()
    moved: Counter[str] = Counter()
    counts: Counter[int] = Counter()
    for it in sorted(table("entries"), key=lambda it: it["number"]):
        change = it["amount"] if it["side"] == "credit" else -it["amount"]
        legs[it["reference"], it["account"], change] += 1
        moved[it["account"]] += change
        counts[it["cooperative"]] += 1
        assert it["number"] == counts[it["cooperative"]], it
        assert it["balance"] == 1_000_000 + moved[it["account"]], it
    assert legs == Counter((it["name"], *leg) for it in record if it["paid"] for leg in it["legs"])
    print(f"{len(record)} outcomes match. The slowest took {max(it['s'] for it in record):.1f} s.")


if sys.argv[1] == "load":
    json.dump([it for part in ThreadPoolExecutor(12).map(pay, range(12)) for it in part], sys.stdout)
else:
    check(json.load(sys.stdin))
