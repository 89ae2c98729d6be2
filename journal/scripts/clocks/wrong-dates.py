"""Moves each shard's clocks at random, and holds every final figure and reservation to its promise.

    wrong-dates.py BINARIES SEED SECONDS [switch] [resume] [timed]

With `switch` the network begins in format 2. `switch timed` times single reservations instead.
 It needs faketime and duckdb, and ports of its own.
"""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from pathlib import Path

import duckdb

PROGRAM, SEED, SECONDS = Path(sys.argv[1]).resolve() / "tallyport", *map(int, sys.argv[2:4])
LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
HOUR, DAY, SHARDS, COOPERATIVES = 3600, 86400, 2, 4
STEPS = [90, HOUR, 30 * HOUR, 47 * HOUR, 49 * HOUR, 5 * DAY, 40 * DAY, 400 * DAY]
chance, began = random.Random(SEED), time.time()
errors, replicas, gateways = [0] * SHARDS, {}, []
finals, cuts, reservations, credits, counts, wrongs = {}, [], [], [], Counter(), []


def say(*words) -> None:
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def wrong(*words) -> None:
    wrongs.append(words)
    say("WRONG", *words)


def clock(shard: int | None) -> dict:
    return os.environ | (
        {}
        if shard is None
        else {
            "LD_PRELOAD": str(LIBRARY),
            "FAKETIME_TIMESTAMP_FILE": str(Path(f"clock{shard}").resolve()),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    )


def set_clocks(shard: int, error: int) -> None:
    errors[shard] = error
    Path("new").write_text(f"{error:+}\n")
    Path("new").rename(f"clock{shard}")


def run(line: str, shard: int | None = None) -> tuple[int, dict]:
    words = [PROGRAM, *line.split(), "--dir", "net", "--json"]
    done = subprocess.run(words, capture_output=True, text=True, env=clock(shard))
    counts["commands"] += 1
    try:
        return done.returncode, json.loads(done.stdout.splitlines()[0])
    except (ValueError, IndexError):
        return done.returncode, {"text": done.stdout + done.stderr}


def spawn(name: str, shard: int, *words) -> subprocess.Popen:
    log = open(f"{name}.log", "a")
    return subprocess.Popen([PROGRAM, *words], stdout=log, stderr=log, env=clock(shard))


def start(shard: int) -> None:
    names = [f"{shard}-{index}" for index in range(7)]
    replicas[shard] = [spawn(it, shard, "replica", f"net/replicas/{it}") for it in names]


def kill(shard: int) -> None:
    for process in replicas[shard]:
        if process.poll() is not None:
            wrong("a replica ended by itself", process.args)
        process.kill()
        process.wait()


def get(cooperative: int, path: str) -> tuple[int, str]:
    token = Path(f"net/gateways/{cooperative}/read.token").read_text().strip()
    url = f"http://127.0.0.1:{8400 + cooperative}/v1{path}"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    counts["calls"] += 1
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, None, 40)
    except urllib.error.HTTPError as problem:
        answer = problem
    return answer.status, answer.read().decode()


def date(ms: int) -> str:
    return datetime.fromtimestamp(ms // 1000, UTC).strftime(f"%Y-%m-%dT%H:%M:%S.{ms % 1000:03}Z")


def now_ms(shard: int) -> int:
    return int((time.time() + errors[shard]) * 1000)


def pay() -> None:
    payer, payee = chance.sample(range(COOPERATIVES), 2)
    amount, home = chance.randrange(1, 90), payer % SHARDS
    code, _ = run(f"transfer --from {payer}:1={amount} --to {payee}:1={amount} --timeout 12", home)
    counts[f"transfers with exit code {code}"] += 1
    cuts.append(now_ms(home) + chance.choice([-200, 0, 500, 600_000, 1000 * HOUR]))


def hold_final(question: tuple, answer: dict, figures: str) -> None:
    found = [answer[it] for it in figures.split()]
    if question in finals:
        counts["final figures read again"] += 1
        if not answer["is_final"] or finals[question] != found:
            wrong("a final figure changed", question, finals[question], found, answer["is_final"])
            del finals[question]
    elif answer["is_final"]:
        finals[question] = found


def read(cut: int, cooperative: int, clocks: Sequence = (None, 0, 1)) -> None:
    """Readers have the right clock, or either shard's."""
    code, matrix = run(f"positions --before {date(cut)}", chance.choice(clocks))
    if code:
        say("no matrix", code, matrix)
    else:
        hold_final(("matrix", cut), matrix, "data")
        rows = {(it["cooperative"], it["other"]): it["settlement"] for it in matrix["data"]}
        if any(it != -rows[other, one] for (one, other), it in rows.items()):
            wrong("settlements are not opposite", matrix)
    line = f"balance {cooperative}:1 --before {date(cut)}"
    code, answer = run(line, chance.choice(clocks))
    if code:
        say("no balance", code, answer)
    else:
        hold_final((cooperative, cut), answer, "balance")
    if cooperative < SHARDS:
        status, text = get(cooperative, f"/accounts/{cooperative}:1/balance?before_ms={cut}")
        if status == 200:
            hold_final((cooperative, cut), json.loads(text), "balance")
        else:
            say("no balance at the gateway", status, text)


def reserve(seconds: int) -> None:
    payer, payee = chance.sample(range(COOPERATIVES), 2)
    line = f"reservation make --from {payer}:2 --to {payee}:2 --amount 1 --seconds {seconds}"
    asked, (code, made) = time.time(), run(line, payer % SHARDS)
    if not code:
        reservations.append((payer, made["name"], seconds, asked, counts["jumps ahead"]))


def hold_reservations() -> None:
    """A jump ahead may take 10 s. That is 20 s here, since a shard's clocks change one by one."""
    for it in list(reservations):
        payer, name, seconds, asked, jumps = it
        code, shown = run(f"reservation show {payer} {name}", payer % SHARDS)
        if shown.get("status") == "expired":
            reservations.remove(it)
            age, allowed = time.time() - asked, 20 * (counts["jumps ahead"] - jumps)
            counts["expiries"] += 1
            if age + allowed < seconds:
                wrong("a reservation ended early", it, age)
        elif shown.get("status") not in ("open", "accepted"):
            say("no reservation", code, shown)


def disturb() -> None:
    shards = chance.choice([[0], [1], [0, 1], [0, 1]])
    step = chance.choice(STEPS) * chance.choice([1, 1, -1])
    error = chance.choice([0, errors[shards[0]] + step, errors[shards[0]] + step])
    is_outage = chance.random() < 0.35
    say("outage" if is_outage else "clocks", shards, f"{error / DAY:+.3f} days")
    counts["outages" if is_outage else "changes of clocks"] += 1
    for shard in shards:
        counts["jumps ahead"] += error > errors[shard] or is_outage
        if is_outage:
            kill(shard)
        set_clocks(shard, error)
        if is_outage:
            start(shard)
    time.sleep(chance.uniform(1, 4))


def put_right() -> None:
    for shard in range(SHARDS):
        counts["jumps ahead"] += errors[shard] < 0
        set_clocks(shard, 0)
    deadline = time.time() + 60
    while (status := run("status --timeout 5"))[0]:
        if time.time() > deadline:
            return wrong("the shards do not recover", status)


def resume(shard: int) -> None:
    """The shard is idle, so no entry is lost, but its last blocks may be."""
    time.sleep(18)
    kill(shard)
    for index in range(7):
        shutil.rmtree(f"net/replicas/{shard}-{index}/data")
    steps = [run(f"amend halt {shard}", 1 - shard)]
    steps.append(run(f"archive rebuild --shard {shard} --out rebuilt --accept-loss", 1 - shard))
    say("resume", str(steps)[:700])
    height, backup = steps[-1][1]["shards"][0]["height"], f"rebuilt/{shard}.backup"
    steps = [run(f"archive resume {backup} --accept-loss-after {height}", shard)]
    steps.append(run(f"amend resume {backup}", 1 - shard))
    say("resumed", [it[0] for it in steps])
    counts["resumes"] += 1
    start(shard)
    time.sleep(4)


def compare_reports() -> None:
    """Statements, balances, camt.053 and the export must agree with each entry's booked date."""
    for _ in range(10):
        code, answer = run("archive export --live --out export")
        if code != 3:
            break
        time.sleep(2)
    if code:
        say("no export", code, answer)
    for cooperative in range(SHARDS):
        account = f"{cooperative}:1"
        entries = json.loads(get(cooperative, f"/accounts/{account}/statement?limit=1000")[1])["data"]
        if not code:
            query = f"select balance, epoch_ms(booked) from 'export/entries.parquet' where account = '{account}' order by number"
            rows = duckdb.sql(query).fetchall()
            counts["exported entries"] += len(rows)
            due = [it for it in entries if it["time_ms"] < answer["whole_until_ms"]]
            if rows != [(it["balance"], it["booked_ms"]) for it in due]:
                wrong("the export differs", rows, entries)
        booked = [it["booked_ms"] for it in entries]
        if "switch" not in sys.argv and booked != sorted(booked):
            wrong("a booked date fell", booked)
        ends, closing, seen = [0, *sorted({*cuts, *booked, *(it + 1 for it in booked)})], 1000000, []
        for start_ms, end_ms in zip(ends, ends[1:]):
            dates = f"from_ms={start_ms}&before_ms={end_ms}"
            status, text = get(cooperative, f"/accounts/{account}/statement?balances=true&limit=1000&{dates}")
            if status != 200:
                wrong("no statement", dates, status, text)
                continue
            page, xml = json.loads(text), get(cooperative, f"/accounts/{account}/statement.xml?{dates}")[1]
            shown = [int(it.replace(".", "")) for it in re.findall(r"<Amt[^>]*>([\d.]+)<", xml)]
            stated = [page["opening_balance"], page["closing_balance"], *(it["amount"] for it in page["data"])]
            if shown != stated or ("CLBD" in xml) != page["is_final"] or page["opening_balance"] != closing:
                wrong("a period's reports differ", dates, closing, page, xml)
            if "switch" not in sys.argv and page["data"] != [it for it in entries if start_ms <= it["booked_ms"] < end_ms]:
                wrong("a period has other entries than those booked in it", dates, page)
            closing, seen = page["closing_balance"], seen + page["data"]
            hold_final((cooperative, end_ms), page | {"balance": closing}, "balance")
            counts["periods compared"] += 1
        if seen != entries[: len(seen)]:
            wrong("the periods do not have each entry once", seen, entries)


def rounds(seconds: float, are_read: bool) -> None:
    end = time.time() + seconds
    while time.time() < end:
        disturb()
        for _ in range(3):
            pay()
        if are_read:
            for cut in cuts[-2:] + chance.sample(cuts, 3):
                read(cut, cut % COOPERATIVES)
            reserve(chance.choice([20, 60, 100_000]))
            hold_reservations()


def time_one(what: str, due: range, disturbance: Callable) -> None:
    """A reservation of 40 s must end within `due` seconds, however the date moves after 5 s."""
    line = "reservation make --from 0:2 --to 1:2 --amount 1 --seconds 40"
    asked, name = time.time(), run(line, 0)[1]["name"]
    time.sleep(5)
    disturbance()
    while run(f"reservation show 0 {name}", 0)[1].get("status") != "expired":
        if time.time() - asked > due.stop:
            break
        time.sleep(1)
    age = int(time.time() - asked)
    (say if age in due else wrong)(f"{what}: the reservation ended after {age} s")


def outage(seconds: int, error: int) -> None:
    kill(0)
    time.sleep(seconds)
    set_clocks(0, error)
    start(0)


def time_each() -> None:
    time_one("the switch", range(40, 46), lambda: run("amend format 3 --without-counting"))
    time_one("an outage of 25 s", range(55, 66), lambda: outage(25, 0))
    time_one("the payee's leap", range(40, 46), lambda: set_clocks(1, 400 * DAY))
    set_clocks(1, 0)
    time_one("a fall of a year", range(40, 48), lambda: set_clocks(0, -400 * DAY))
    time_one("the way back", range(29, 38), lambda: set_clocks(0, 0))
    outage(0, 49 * HOUR + 1800)
    back, today = time.time(), date(now_ms(0) - 60_000)
    while not run(f"balance 0:1 --before {today}", 0)[1].get("is_final"):
        time.sleep(1)
    age = int(time.time() - back)
    (say if age in range(70, 100) else wrong)(f"an idle shard made up 90 minutes in {age} s")


def main() -> None:
    flags = f"--shards {SHARDS} --cooperatives {COOPERATIVES} --accounts-per-cooperative 5 --currency EUR"
    flags += " --gateways 0,1" + " --in-format 2" * ("switch" in sys.argv)
    words = [PROGRAM, "dev", "--dir", "net", "--json", *flags.split()]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as dev:
        assert any('"ready"' in line for line in dev.stdout)
        dev.terminate()
    for shard in range(SHARDS):
        set_clocks(shard, 0)
        start(shard)
        words = f"gateway --dir net --as {shard} --listen 127.0.0.1:{8400 + shard}".split()
        gateways.append(spawn(f"g{shard}", shard, *words))
    put_right()
    if "timed" in sys.argv:
        return time_each()
    for cooperative in range(COOPERATIVES):
        other = (cooperative + 1) % COOPERATIVES
        if not run(f"transfer --from {other}:3=1 --to {cooperative}:3=1")[0]:
            credits.append(cooperative)
    if "switch" in sys.argv:
        rounds(SECONDS / 2, are_read=False)
        put_right()
        reserve(100_000)
        for cut in cuts:
            read(cut, cut % COOPERATIVES, [None])
        say("switch", run("amend format 3 --without-counting"))
        credits.clear()  # In format 2 a wrong date does end the window.
    rounds(SECONDS, are_read=True)
    if "resume" in sys.argv:
        resume(0)
        rounds(SECONDS / 4, are_read=True)
    put_right()
    for cut in cuts:
        read(cut, cut % COOPERATIVES)
    for cooperative in credits:
        entry = run(f"statement {cooperative}:3")[1]["entries"]
        name = next(it["transfer"] for it in entry if it["side"] == "credit")
        code, answer = run(f"return {cooperative}:3 {name} --reason AC04 --amount 0.01")
        counts["returns"] += 1
        if code:
            wrong("a credit of minutes ago cannot be returned", code, answer)
    for cooperative in range(COOPERATIVES) if "switch" not in sys.argv else ():
        for entry in run(f"statement {cooperative}:1")[1]["entries"]:
            if entry["side"] == "credit" and not entry["return_of"]:
                code, answer = run(f"return {cooperative}:1 {entry['transfer']} --reason AC04 --amount 0.01")
                counts["returns"] += 1
                if code:
                    wrong("a credit of a wrong date cannot be returned", entry, code, answer)
    for payer, name, seconds, *_ in reservations:
        if seconds > 100:
            payee = run(f"reservation show {payer} {name}")[1]["notices"][0]["payee"].partition(":")[0]
            code, answer = run(f"reservation accept {payee} {name}")
            counts["acceptances"] += 1
            if code:
                wrong("a long reservation cannot be accepted", name, code, answer)
    time.sleep(max([0, *(it[2] + 5 for it in reservations if it[2] < 100)]))
    hold_reservations()
    for it in reservations:
        if it[2] < 100:
            wrong("a reservation does not end", it)
    compare_reports()
    for line in "audit", "archive verify --live":
        if (answer := run(line))[0]:
            wrong(line, answer)


os.chdir(tempfile.mkdtemp(prefix=f"wrong-dates-{SEED}-"))
try:
    main()
finally:
    for process in [*gateways, *(it for shard in replicas.values() for it in shard)]:
        process.kill()
    say(len(wrongs), "wrong;", len(finals), "final figures;", dict(counts), Path.cwd())
sys.exit(bool(wrongs))
