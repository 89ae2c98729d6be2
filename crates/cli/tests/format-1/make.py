"""Makes network.tar.xz and expected.json: python3 make.py TALLYPORT FIRST_PORT

TALLYPORT must be the binary of commit 02298fda, and faketime must be installed. Every date is
seven years back, so that whoever opens the network finds it old. It is kept for a hundred.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
BINARY, PORT = Path(sys.argv[1]).resolve(), sys.argv[2]
BACK_S = 7 * 365 * 86_400
COOPERATIVES, MEMBERS, OPENING = 4, 20, 1_000_000
NETWORK = Path("tallyport-dev")
PRELOAD = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
CLOCK = os.environ | {
    "LD_PRELOAD": subprocess.check_output(PRELOAD, text=True).strip(),
    "FAKETIME": f"-{BACK_S}",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

balances = {f"{c}:{m}": OPENING for c in range(COOPERATIVES) for m in range(MEMBERS)}
calls: list[dict[str, Any]] = []
load_ends = threading.Event()


def run(arguments: str, code: int = 0) -> Any:
    ran = subprocess.run(
        [BINARY, *arguments.split(), "--json"],
        check=False,
        env=CLOCK,
        stdout=subprocess.PIPE,
    )
    assert ran.returncode == code, ran
    return json.loads(ran.stdout)


def start(flags: str) -> subprocess.Popen[str]:
    command = [str(BINARY), "dev", "--port", PORT, *flags.split()]
    dev = subprocess.Popen(command, env=CLOCK, stdout=subprocess.PIPE, text=True)
    assert dev.stdout and any("ready" in line for line in dev.stdout)
    return dev


def edit(path: Path, **settings: int) -> None:
    for name, value in settings.items():
        path.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", path.read_text()))


def move(payer: str, payee: str, amount: int) -> None:
    balances[payer] -= amount
    balances[payee] += amount


def call(cooperative: int, path: str, body: Any = None, key: str = "") -> Any:
    folder = NETWORK / f"gateways/{cooperative}"
    url, token = ((folder / name).read_text().strip() for name in ("url", "spend.token"))
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
    data = json.dumps(body).encode() if body else None
    try:
        return json.load(DIRECT.open(urllib.request.Request(url + path, data, headers)))
    except urllib.error.HTTPError as problem:
        return json.load(problem).get("request", {})
    except OSError:
        return {}


def pay(payer: str, payee: str, amount: int, wait: int = 15, full_vote: bool = False) -> str:
    """Notes the call and what it was told. One that is in flight has committed at its home."""
    key = f"{int((time.time() - BACK_S) * 1000)}/{payer}-{amount}"
    body = {
        "debits": [{"account": payer, "amount": amount}],
        "credits": [{"account": payee, "amount": amount}],
        "reference": f"Nº {amount}",
        "full_vote": full_vote,
    }
    cooperative = int(payer.split(":")[0])
    answer = call(cooperative, f"/v1/transfers?wait={wait}", body, key)
    told = "in_flight" if answer.get("in_flight_to") else answer.get("status", "pending")
    noted = {"cooperative": cooperative, "key": key, "body": body, "told": told}
    calls.append(noted | {"id": answer.get("id"), "reason": answer.get("reason")})
    return str(told)


def load(payer: str, payee: str, full_vote: bool) -> None:
    amount = 100
    while not load_ends.wait(0.1):
        amount += 1
        pay(payer, payee, amount, 1, full_vote)


def signal_all(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def live_and_die() -> dict[str, Any]:
    dev = start("")
    key = run("key")["key"]
    keyed = f"transfer --from 0:1=12.50 --to 3:1=12.50 --key {key}"
    transfer = {"command": keyed, "id": run(f"{keyed} --receipt commit.receipt")["id"]}
    move("0:1", "3:1", 1_250)
    run("account freeze 2:5")
    run("transfer --from 1:1=1.00 --to 2:5=1.00 --receipt abort.receipt", 1)
    run("account open 3:700")
    run("transfer --from 3:2=10000.00 --to 3:700=10000.00")
    balances["3:700"] = 0
    move("3:2", "3:700", OPENING)
    run("account close 3:2")
    wages = [("1:2", "2:2", 125_000), ("1:2", "3:3", 98_050), ("1:2", "2:5", 700)]
    for name, lines, flags, code in [
        ("wages", wages, "--line-by-line", 1),
        ("bonus", wages[:2], "", 0),
    ]:
        lines = [(a, b, amount + len(flags)) for a, b, amount in lines]
        text = "".join(f"{a},{b},{amount}\n" for a, b, amount in lines)
        Path(f"{name}.csv").write_text(f"from,to,amount\n{text}")
        run(f"transfer --csv {name}.csv {flags}", code)
        for line in lines[:2]:
            move(*line)
    assert pay("1:3", "2:3", 2 * OPENING) == "aborted"
    for amount in range(1, 11):
        assert pay("1:3", "2:3", amount) == pay("2:4", "1:4", amount + 50) == "committed"
        time.sleep(1)
    statement = call(2, "/v1/statement?limit=1000")["data"]

    routes = [("1:10", "2:10", False), ("2:11", "3:11", False), ("1:12", "0:12", True)]
    threads = [threading.Thread(target=load, args=route) for route in routes]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    pids = [int(path.read_text()) for path in sorted(NETWORK.glob("replicas/*/pid"))]
    children = Path(f"/proc/{dev.pid}/task").glob("*/children")
    everyone = [
        dev.pid,
        *(int(pid) for path in children for pid in path.read_text().split()),
    ]
    signal_all(pids[:7], signal.SIGSTOP)
    assert pay("1:13", "2:13", 4_242, wait=1) == "in_flight"
    time.sleep(0.5)
    load_ends.set()
    signal_all(everyone[::-1], signal.SIGKILL)
    dev.wait()
    for thread in threads:
        thread.join()
    for noted in calls:
        if noted["told"] in ("committed", "in_flight"):
            [debit], [credit] = noted["body"]["debits"], noted["body"]["credits"]
            move(debit["account"], credit["account"], debit["amount"])
    return {
        "transfer": transfer,
        "statement": statement,
        "calls": calls,
        "balances": balances,
    }


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    size = f"--shards 2 --cooperatives {COOPERATIVES} --accounts-per-cooperative {MEMBERS}"
    first = start(f"{size} --retention-days 36500 --no-gateways")
    first.terminate()
    first.wait()
    for settings in NETWORK.glob("replicas/*/replica.toml"):
        edit(settings, snapshot_interval_bytes=1 << 19, history_bytes=1 << 13)
    # Fewer blocks, since certificates do not compress.
    edit(
        NETWORK / "network.toml",
        block_interval_ms=150,
        heartbeat_ms=600,
        leader_timeout_ms=800,
    )
    expected = live_and_die()
    (HERE / "expected.json").write_text(json.dumps(expected, separators=(",", ":")) + "\n")
    left_out = ["--exclude=pid", "--exclude=logs", "--exclude=url"]
    tar = [
        "tar",
        "--sparse",
        "--sort=name",
        "--numeric-owner",
        *left_out,
        "-I",
        "xz -9e",
    ]
    subprocess.run([*tar, "-cf", HERE / "network.tar.xz", "."], check=True)
