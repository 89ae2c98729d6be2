"""Makes network.tar.xz and expected.json: python3 make.py TALLYPORT FIRST_PORT

TALLYPORT must be the binary of commit 61b9ab97, and faketime must be installed. Every date is
seven years back, so that whoever opens the network finds it old. It is kept for a hundred.

The network has caps, names, once-keys, payrolls and reservations. It then gains a shard, two of
its cooperatives move, and the copy of a third begins. It is killed under load.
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
    "FAKETIME": str(-BACK_S),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Line = tuple[str, str, int]

balances = {f"{c}:{m}": OPENING for c in range(COOPERATIVES) for m in range(MEMBERS)}
calls: list[dict[str, Any]] = []
commands: list[dict[str, Any]] = []
load_ends = threading.Event()


def now_s() -> float:
    return time.time() - BACK_S


def run(arguments: str, code: int = 0) -> Any:
    command = [str(BINARY), *arguments.split(), "--json", "--timeout", "100"]
    ran = subprocess.run(command, check=False, env=CLOCK, stdout=subprocess.PIPE)
    assert ran.returncode == code, ran
    return json.loads(ran.stdout)


def run_once(arguments: str, paid: list[Line], code: int = 0) -> None:
    """Runs a command that pays these lines now, and nothing when it is repeated."""
    answer = run(arguments, code)
    commands.append({"command": arguments, "exit": code, "id": answer.get("id")})
    for line in paid:
        move(*line)


def start(flags: str = "") -> subprocess.Popen[str]:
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
    headers = {"Idempotency-Key": key, "Authorization": f"Bearer {token}"}
    data = json.dumps(body).encode() if body else None
    try:
        return json.load(DIRECT.open(urllib.request.Request(url + path, data, headers)))
    except urllib.error.HTTPError as problem:
        return json.load(problem).get("request", {})
    except OSError:
        return {}


def pay(payer: str, payee: str, amount: int, is_dated: bool, wait: int = 15, **more: Any) -> str:
    """Notes the call and what it was told. One that is in flight has committed at its home."""
    key = f"{int(now_s() * 1000)}/" * is_dated + f"pay-{payer}-{amount}"
    body = {
        "debits": [{"account": payer, "amount": amount}],
        "credits": [{"account": payee, "amount": amount}],
        "reference": f"Nº {amount}",
        **more,
    }
    cooperative = int(payer.split(":")[0])
    answer = call(cooperative, f"/v1/transfers?wait={wait}", body, key)
    told = "in_flight" if answer.get("in_flight_to") else answer.get("status", "pending")
    # A pending call's id may be that of an attempt which never holds the key.
    its_id = answer.get("id") if told != "pending" else None
    noted = {"cooperative": cooperative, "key": key, "body": body, "told": told}
    calls.append(noted | {"id": its_id, "reason": answer.get("reason")})
    return str(told)


def payroll(file: str, flags: str, lines: list[Line], paid: list[Line], code: int = 0) -> None:
    text = "".join(f"{payer},{payee},{amount}\n" for payer, payee, amount in lines)
    Path(file).write_text(f"from,to,amount\n{text}")
    total = sum(amount for _, _, amount in lines) / 100
    today = time.strftime("%F", time.gmtime(now_s()))
    known = f"--employer {lines[0][0]} --date {today} --expect-total {total:.2f}EUR"
    run_once(f"payroll {file} {known} {flags}", paid, code)


def pay_by_iso20022(number: int, payee: str, amount: int) -> None:
    def account(name: str) -> str:
        return f"<Id><Othr><Id>{name}</Id></Othr></Id>"

    at = time.strftime("%FT%TZ", time.gmtime(now_s()))
    Path(f"iso-{number}.xml").write_text(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>"
        f"<GrpHdr><MsgId>M-{number}</MsgId><CreDtTm>{at}</CreDtTm><NbOfTxs>1</NbOfTxs>"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>"
        f"<PmtId><EndToEndId>E-{number}</EndToEndId><TxId>T-{number}</TxId>"
        f"<UETR>8a562c67-ca16-48ba-b074-65581be6f00{number}</UETR></PmtId>"
        f"<IntrBkSttlmAmt Ccy='EUR'>{amount / 100:.2f}</IntrBkSttlmAmt>"
        f"<AccptncDtTm>{at}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>"
        f"<Dbtr/><DbtrAcct>{account('1:8')}</DbtrAcct>"
        "<DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt>"
        f"<Cdtr/><CdtrAcct>{account(payee)}</CdtrAcct>"
        "</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
    )
    run_once(f"iso20022 send iso-{number}.xml --as 1", [("1:8", payee, amount)])


def pay_in_every_way(number: int) -> None:
    """Each round has keys and amounts of its own."""
    amount = 1_000 + number
    named = {"payer_name": "Ann Payer", "payee_name": f"Payee {number}"}
    for is_dated in (False, True):
        assert pay("1:3", "2:3", amount, is_dated, **named) == "committed"
        assert pay("2:4", "3:4", amount, is_dated, full_vote=True) == "committed"
        assert pay("1:3", "2:5", amount + 10, is_dated) == "aborted"
    legs = f"--from 1:1={amount / 100:.2f} --to 0:1={amount / 100:.2f}"
    flags = f"--key rent-{number} --receipt rent-{number}.receipt"
    run_once(f"transfer {legs} {flags}", [("1:1", "0:1", amount)])
    run_once(f"transfer --from 3:1=70.00 --to 2:1=70.00 --key over-{number}", [], 1)
    run_once(f"caps settle 3 --number {number} --paid-in 1.00", [])
    pay_by_iso20022(number, "2:8", amount)

    wages = [("1:2", "2:2", amount), ("1:2", "2:2", amount), ("1:2", "2:5", 700)]
    flags = f"--name wages-{number} --line-by-line"
    payroll(f"wages-{number}.csv", flags, wages, wages[:2], 1)
    commands.pop()
    corrected = [*wages[:2], ("1:2", "2:7", 700)]
    flags += " --correction --expect-unpaid 7.00EUR"
    payroll(f"corrected-{number}.csv", flags, corrected, corrected[2:])
    bonus = [("2:6", "1:6", amount), ("2:6", "3:6", 1_200)]
    payroll(f"bonus-{number}.csv", f"--name bonus-{number}", bonus, bonus)


def reserve() -> dict[str, str]:
    def make(member: int, seconds: int) -> str:
        flags = f"--from 1:{member} --to 2:{member} --amount 80.00 --seconds {seconds}"
        return str(run(f"reservation make {flags}")["name"])

    names = {"expired": make(16, 5), "accepted": make(17, 600), "open": make(19, 30 * DAY_S)}
    run(f"reservation accept 2 {names['accepted']} --amount 52.30")
    move("1:17", "2:17", 5_230)
    return names


def add_shard() -> None:
    """The council signs its addresses, so they stay. No test is given ports as low as these."""
    keys = [run(f"amend new-replica 2-{seat}")["key"] for seat in range(7)]
    seats = [f"--replica {key},127.0.0.3:{1930 + seat},s{seat}" for seat, key in enumerate(keys)]
    run(f"amend add-shard {' '.join(seats)}")


def load(payer: str, payee: str, is_dated: bool) -> None:
    amount = 100
    while not load_ends.wait(0.15):
        amount += 1
        pay(payer, payee, amount, is_dated, wait=1)


def die_under_load(dev: subprocess.Popen[str]) -> None:
    """Shard 0 stops first, so that a credit is in flight."""
    routes = [("1:10", "2:10", False), ("2:11", "3:11", True), ("1:12", "0:12", True)]
    threads = [threading.Thread(target=load, args=route) for route in routes]
    for thread in threads:
        thread.start()
    time.sleep(1.5)
    children = Path(f"/proc/{dev.pid}/task").glob("*/children")
    everyone = [dev.pid, *(int(pid) for path in children for pid in path.read_text().split())]
    for path in NETWORK.glob("replicas/0-*/pid"):
        os.kill(int(path.read_text()), signal.SIGSTOP)
    assert pay("1:13", "0:13", 4_242, is_dated=True, wait=1) == "in_flight"
    load_ends.set()
    for pid in everyone[::-1]:
        os.kill(pid, signal.SIGKILL)
    dev.wait()
    for thread in threads:
        thread.join()


def live_and_die() -> dict[str, Any]:
    dev = start()
    for change in ("names 1", "names 2", "limits 3 --max-payment 90.00 --net-debit-cap 500.00"):
        run(f"amend {change}")
    run("caps lower 3 --max-payment 60.00")
    run("account freeze 2:5")
    run("account block 2:15")
    reservations = reserve()
    pay_in_every_way(1)
    entry = run("statement 0:1")["entries"][0]
    run(f"prove-credit 0 {entry['number']} --out it.credit")
    run_once(f"return 0:1 {entry['name']} --amount 2.50 --reason AC04 --key back", [])
    move("0:1", "1:1", 250)

    add_shard()
    run("amend move 1=2 2=1")
    pay_in_every_way(2)
    for step in ("--propose copy.toml move 3=0", "sign copy.toml", "submit copy.toml"):
        run(f"amend {step}")
    caps = run("caps show 3")
    statement = call(2, "/v1/statement?limit=1000")["data"]
    die_under_load(dev)
    for noted in calls:
        if noted["told"] in ("committed", "in_flight"):
            [debit], [credit] = noted["body"]["debits"], noted["body"]["credits"]
            move(debit["account"], credit["account"], debit["amount"])
    return {
        "killed_ms": int(now_s() * 1000),
        "commands": commands,
        "returned": entry["name"],
        "reservations": reservations,
        "caps": caps,
        "statement": statement,
        "calls": calls,
        "balances": balances,
    }


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    size = f"--shards 2 --cooperatives {COOPERATIVES} --accounts-per-cooperative {MEMBERS}"
    first = start(f"{size} --currency EUR --retention-days 36500 --no-gateways")
    first.terminate()
    first.wait()
    for settings in NETWORK.glob("replicas/*/replica.toml"):
        edit(settings, snapshot_interval_bytes=1 << 19, history_bytes=1 << 13)
    # Fewer blocks, since certificates do not compress.
    edit(NETWORK / "network.toml", block_interval_ms=150, heartbeat_ms=600, leader_timeout_ms=800)
    expected = live_and_die()
    (HERE / "expected.json").write_text(json.dumps(expected, separators=(",", ":")) + "\n")
    left_out = ["--exclude=pid", "--exclude=logs", "--exclude=url"]
    tar = ["tar", "--sparse", "--sort=name", "--numeric-owner", *left_out, "-I", "xz -9e"]
    subprocess.run([*tar, "-cf", HERE / "network.tar.xz", "."], check=True)
