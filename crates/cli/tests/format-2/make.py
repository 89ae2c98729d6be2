"""Makes network.tar.xz and expected.json: python3 make.py TALLYPORT FIRST_PORT

TALLYPORT must be the binary of commit 76339acc, and faketime must be installed. Every date is
seven years back, so that whoever opens the network finds it old. It is kept for a hundred.

The network runs three times: two days early, an hour ahead, and at the right date. So its blocks
include the passing of days, and a step back. The last run is killed under load.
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
DAY_S = 86_400
BACK_S = 7 * 365 * DAY_S
COOPERATIVES, MEMBERS, OPENING = 4, 20, 1_000_000
NETWORK = Path("tallyport-dev")
PRELOAD = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
CLOCK = os.environ | {
    "LD_PRELOAD": subprocess.check_output(PRELOAD, text=True).strip(),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Line = tuple[str, str, int]

balances = {f"{c}:{m}": OPENING for c in range(COOPERATIVES) for m in range(MEMBERS)}
calls: list[dict[str, Any]] = []
payrolls: list[dict[str, Any]] = []
load_ends = threading.Event()


def now_s() -> float:
    return time.time() + int(CLOCK["FAKETIME"])


def run(arguments: str, code: int = 0) -> Any:
    command = [str(BINARY), *arguments.split(), "--json"]
    ran = subprocess.run(command, check=False, env=CLOCK, stdout=subprocess.PIPE)
    assert ran.returncode == code, ran
    return json.loads(ran.stdout)


def start(error_s: int, flags: str = "") -> subprocess.Popen[str]:
    CLOCK["FAKETIME"] = str(error_s - BACK_S)
    command = [str(BINARY), "dev", "--port", PORT, *flags.split()]
    dev = subprocess.Popen(command, env=CLOCK, stdout=subprocess.PIPE, text=True)
    assert dev.stdout and any("ready" in line for line in dev.stdout)
    return dev


def stop(dev: subprocess.Popen[str]) -> None:
    dev.terminate()
    dev.wait()


def edit(path: Path, **settings: int) -> None:
    for name, value in settings.items():
        path.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", path.read_text()))


def move(payer: str, payee: str, amount: int) -> None:
    balances[payer] -= amount
    balances[payee] += amount


def transfer(payer: str, payee: str, amount: int, flags: str = "") -> Any:
    text = f"{amount / 100:.2f}"
    move(payer, payee, amount)
    return run(f"transfer --from {payer}={text} --to {payee}={text} {flags}")


def send(cooperative: int, path: str, data: bytes | None, headers: dict[str, str]) -> bytes:
    folder = NETWORK / f"gateways/{cooperative}"
    url, token = ((folder / name).read_text().strip() for name in ("url", "spend.token"))
    request = urllib.request.Request(
        url + path, data, headers | {"Authorization": f"Bearer {token}"}
    )
    answer: bytes = DIRECT.open(request).read()
    return answer


def call(cooperative: int, path: str, body: Any = None, key: str = "") -> Any:
    data = json.dumps(body).encode() if body else None
    try:
        return json.loads(send(cooperative, path, data, {"Idempotency-Key": key}))
    except urllib.error.HTTPError as problem:
        return json.load(problem).get("request", {})
    except OSError:
        return {}


def pay(payer: str, payee: str, amount: int, wait: int = 15, full_vote: bool = False) -> str:
    """Notes the call and what it was told. One that is in flight has committed at its home."""
    key = f"{int(now_s() * 1000)}/{payer}-{amount}"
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


def write_payroll(file: str, lines: list[Line]) -> None:
    text = "".join(f"{payer},{payee},{amount}\n" for payer, payee, amount in lines)
    Path(file).write_text(f"from,to,amount\n{text}")


def payroll(file: str, flags: str, lines: list[Line], paid: list[Line], code: int = 0) -> None:
    """Runs a payroll, of whose lines this run must pay those in `paid`."""
    write_payroll(file, lines)
    command = f"transfer --csv {file} {flags}"
    run(f"{command} --timeout 100", code)
    for line in paid:
        move(*line)
    payrolls.append({"command": command, "exit": code, "lines": lines, "paid": paid})


def pay_payrolls() -> None:
    wages = [("1:2", "2:2", 125_000), ("1:2", "3:3", 98_050), ("1:2", "2:5", 700)]
    payroll("wages.csv", "--name wages-01 --line-by-line --receipts wages", wages, wages[:2], 1)
    bonus = [("1:2", "2:2", 5_000), ("1:2", "3:3", 6_000)]
    payroll("bonus.csv", "--name bonus-01", bonus, bonus)
    fees = [("2:6", "1:6", 1_100), ("2:6", "3:6", 1_200)]
    payroll("fees.csv", f"--key {run('key')['key']} --line-by-line", fees, fees)
    payroll("refused.csv", "--name refused-01", [("1:5", "2:5", 900), ("1:5", "0:5", 800)], [], 1)
    first = [("3:7", "0:7", 2_100), ("3:7", "2:5", 2_200)]
    payroll("pensions.csv", "--name pensions-01 --line-by-line", first, first[:1], 1)
    second = [first[0], ("3:7", "2:7", 2_200)]
    payroll("corrected.csv", "--name pensions-01 --line-by-line --correction", second, second[1:])


def pay_by_iso20022() -> list[dict[str, Any]]:
    def account(name: str) -> str:
        return f"<Id><Othr><Id>{name}</Id></Othr></Id>"

    sent = []
    for number, (payee, amount, status) in enumerate(
        [("2:8", 1_250, "ACSC"), ("3:8", 1_350, "ACSC"), ("2:5", 1_450, "RJCT")], 1
    ):
        at = time.strftime("%FT%TZ", time.gmtime(now_s()))
        uetr = f"<UETR>8a562c67-ca16-48ba-b074-65581be6f00{number}</UETR>" * (number != 2)
        message = (
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>"
            f"<GrpHdr><MsgId>M-{number}</MsgId><CreDtTm>{at}</CreDtTm><NbOfTxs>1</NbOfTxs>"
            "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>"
            f"<PmtId><EndToEndId>E-{number}</EndToEndId><TxId>T-{number}</TxId>{uetr}</PmtId>"
            f"<IntrBkSttlmAmt Ccy='EUR'>{amount / 100:.2f}</IntrBkSttlmAmt>"
            f"<AccptncDtTm>{at}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>"
            f"<Dbtr/><DbtrAcct>{account('1:8')}</DbtrAcct>"
            "<DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt>"
            f"<Cdtr/><CdtrAcct>{account(payee)}</CdtrAcct>"
            "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
        )
        Path(f"iso-{number}.xml").write_text(message)
        answer = b"PDNG"
        while b"PDNG" in answer:
            answer = send(1, "/v1/iso20022", message.encode(), {"Content-Type": "application/xml"})
        assert f"<TxSts>{status}".encode() in answer, answer
        if status == "ACSC":
            move("1:8", payee, amount)
        sent.append({"file": f"iso-{number}.xml", "time": at, "status": status})
    return sent


def reserve() -> dict[str, str]:
    def make(member: int, seconds: int) -> str:
        flags = f"--from 1:{member} --to 2:{member} --amount 80.00 --seconds {seconds}"
        return str(run(f"reservation make {flags}")["name"])

    names = {
        "expired": make(16, 5),
        "accepted": make(17, 600),
        "rejected": make(18, 600),
        "open": make(19, 30 * DAY_S),
    }
    run(f"reservation accept 2 {names['accepted']} --amount 52.30")
    move("1:17", "2:17", 5_230)
    run(f"reservation reject 2 {names['rejected']}")
    return names


def amend() -> None:
    run("amend limits 1 --issued 1000.00")
    run("amend issue 1:9=500.00")
    balances["1:9"] += 50_000
    run("amend admit-cooperative --shard 0")
    run("account open 4:1")
    balances["4:1"] = 0
    transfer("1:9", "4:1", 2_000)


def signal_all(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def die_under_load(dev: subprocess.Popen[str]) -> None:
    """Shard 0 stops first. A payroll is under way too, whose outcome nobody is told."""
    routes = [("1:10", "2:10", False), ("2:11", "3:11", False), ("1:12", "0:12", True)]
    threads = [threading.Thread(target=load, args=route) for route in routes]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    pids = [int(path.read_text()) for path in sorted(NETWORK.glob("replicas/*/pid"))]
    children = Path(f"/proc/{dev.pid}/task").glob("*/children")
    everyone = [dev.pid, *(int(pid) for path in children for pid in path.read_text().split())]
    signal_all(pids[:7], signal.SIGSTOP)
    lines = [("1:14", "2:14", 3_100), ("1:14", "0:14", 3_200)]
    write_payroll("killed.csv", lines)
    command = "transfer --csv killed.csv --name killed-01 --line-by-line --as 1"
    payrolls.append({"command": command, "exit": None, "lines": lines, "paid": None})
    assert pay("1:13", "2:13", 4_242, wait=1) == "in_flight"
    running = subprocess.Popen([str(BINARY), *command.split()], env=CLOCK)
    time.sleep(1.2)
    load_ends.set()
    signal_all([running.pid, *everyone[::-1]], signal.SIGKILL)
    dev.wait()
    running.wait()
    for thread in threads:
        thread.join()
    for account in ("0:14", "1:14", "2:14"):
        del balances[account]


def live_and_die() -> dict[str, Any]:
    dev = start(3_600, "--no-gateways")
    transfer("0:2", "1:0", 300)
    stop(dev)

    dev = start(0)
    key = run("key")["key"]
    keyed = transfer("0:1", "3:1", 1_250, f"--key {key} --receipt commit.receipt")
    command = f"transfer --from 0:1=12.50 --to 3:1=12.50 --key {key}"
    entry = run("statement 3:1")["entries"][0]
    run(f"prove-credit 3 {entry['number']} --out it.credit")
    run(f"return 3:1 {entry['name']} --amount 2.50 --reason AC04")
    move("3:1", "0:1", 250)
    run("transfer --from 0:4=1.00 --from 1:4=2.00 --to 3:4=3.00")
    move("0:4", "3:4", 100)
    move("1:4", "3:4", 200)
    run("account freeze 2:5")
    run("transfer --from 1:1=1.00 --to 2:5=1.00 --receipt abort.receipt", 1)
    run("account open 3:700")
    balances["3:700"] = 0
    transfer("3:2", "3:700", OPENING)
    run("account close 3:2")
    reservations = reserve()
    amend()
    pay_payrolls()
    iso20022 = pay_by_iso20022()
    assert pay("1:3", "2:3", 2 * OPENING) == "aborted"
    for amount in range(1, 6):
        assert pay("1:3", "2:3", amount) == pay("2:4", "1:4", amount + 50) == "committed"
    for status, name in reservations.items():
        assert run(f"reservation show 1 {name}")["status"] in (status, "reserved")
    statement = call(2, "/v1/statement?limit=1000")["data"]
    die_under_load(dev)
    for noted in calls:
        if noted["told"] in ("committed", "in_flight"):
            [debit], [credit] = noted["body"]["debits"], noted["body"]["credits"]
            move(debit["account"], credit["account"], debit["amount"])
    return {
        "killed_ms": int(now_s() * 1000),
        "transfer": {"command": command, "id": keyed["id"]},
        "returned": entry["name"],
        "reservations": reservations,
        "payrolls": payrolls,
        "iso20022": iso20022,
        "statement": statement,
        "calls": calls,
        "balances": balances,
    }


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    size = f"--shards 2 --cooperatives {COOPERATIVES} --accounts-per-cooperative {MEMBERS}"
    first = start(-2 * DAY_S, f"{size} --currency EUR --retention-days 36500 --no-gateways")
    transfer("0:0", "1:0", 200)
    stop(first)
    for settings in NETWORK.glob("replicas/*/replica.toml"):
        edit(settings, snapshot_interval_bytes=1 << 19, history_bytes=1 << 13)
    # Fewer blocks, since certificates do not compress.
    edit(NETWORK / "network.toml", block_interval_ms=150, heartbeat_ms=600, leader_timeout_ms=800)
    expected = live_and_die()
    (HERE / "expected.json").write_text(json.dumps(expected, separators=(",", ":")) + "\n")
    left_out = ["--exclude=pid", "--exclude=logs", "--exclude=url"]
    tar = ["tar", "--sparse", "--sort=name", "--numeric-owner", *left_out, "-I", "xz -9e"]
    subprocess.run([*tar, "-cf", HERE / "network.tar.xz", "."], check=True)
