#!/usr/bin/env python3
"""Asks the same questions about cooperative 1's past after each move, with its old shard stopped, and after a prune. See ../lib/dev.py.

An answer must stay the same. Only with a shard stopped, or after the prune, may it be a 410 or a 503. Nothing may pay again.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "clients"))
import aging
from aging import *

flaws, questions, payrolls = [], {}, []
now = lambda: int((time.time() + aging.offset_s) * 1000)


def must(*words):
    code, said = cli(*words)
    return said if code == 0 else cannot(f"{words}: {said}")


def live(name):
    """One period of cooperative 1's life, and the questions about it."""
    one, two, began = Gateway(1), Gateway(2), now()

    def request(gateway, path, body, key):
        answer = gateway.post(path, body, key)
        answer.status_code in (200, 402) or flaws.append(("a new request", name, path, answer.text))
        if gateway is one:
            id = (answer.json().get("request") or answer.json()).get("id")
            questions[f"repeat {key}"] = lambda it: it.post(path, body, key)
            questions[f"other body {key}"] = lambda it: it.post("/v1/transfers", legs("1:1", "1:2", 77), key)
            route = "account-changes" if "/accounts/" in path else "transfers"
            paths.extend([f"/v1/{route}/{id}", f"/v1/receipts/{id}"] + [f"/v1/transfers?key={key}"] * (route == "transfers"))
        return answer.json()

    paths, n = [], len(payrolls)
    request(one, "/v1/transfers", legs("1:1", "2:1", 100), key(name))
    request(one, "/v1/transfers", legs("1:1", "3:1", 100), f"CBS-{name}")
    request(one, "/v1/transfers", legs("1:1", "0:1", 10**9), f"CBS-short-{name}")
    request(one, f"/v1/accounts/1:{500 + n}/freeze", None, key(f"freeze-{name}"))
    request(one, f"/v1/accounts/1:{5000 + n}/open", None, key(f"open-{name}"))
    credit = request(two, "/v1/transfers", legs("2:1", "1:8", 1000), key(name))["id"]
    request(one, "/v1/returns", {"transfer": f"2.{credit}", "account": "1:8", "amount": 600, "reason": "x"}, key(f"return-{name}"))
    over = {"transfer": f"2.{credit}", "account": "1:8", "amount": 401, "reason": "x"}
    questions[f"return too much {name}"] = lambda it: brief(it.post("/v1/returns", over, key(f"over-{name}")))
    questions[f"frozen {name}"] = lambda it: brief(it.post("/v1/transfers", legs(f"1:{500 + n}", "2:1", 1), key("frozen")))
    own = request(one, "/v1/reservations", legs("1:3", "2:3", 50, expires_in_s=30 * 86400), key(f"reserve-{name}"))["id"]
    theirs = request(two, "/v1/reservations", legs("2:3", "1:4", 50, expires_in_s=30 * 86400), key(f"reserve-{name}"))["id"]
    paths += [f"/v1/reservations/{own}", f"/v1/reservations/2.{theirs}", f"/v1/transfers/{credit}"]
    iso = message(f"ISO-{name}", "1:5", "2:5")
    questions[f"iso {name}"] = lambda it: statuses(it.http.post("/v1/iso20022", content=iso).text)[:2]
    questions[f"iso {name}"](one)
    Path(f"{name}.csv").write_text(f"from,to,amount\n1:{20 + n},0:50,{100 + n}\n1:{20 + n},3:8,10\n")
    date = time.strftime("%F", time.gmtime(now() / 1000))
    payrolls.append(
        ["payroll", f"{name}.csv", "--employer", f"1:{20 + n}", "--date", date, "--name", name, "--expect-total", f"1.{10 + n} EUR", "--line-by-line"]
    )
    must(*payrolls[-1])
    latest = ok(one.get("/v1/entries/progress"))["latest"]
    end(one.process), end(two.process)
    for _ in range(6):
        move_on(600)
    ended = now() - 1000_000
    period = f"from_ms={began}&before_ms={ended}"
    paths += [f"/v1/{whose}statement{form}?{period}" for whose in ("", "accounts/1:8/") for form in ("", ".csv")]
    paths += [f"/v1/accounts/1:8/statement?{period}&balances=true", f"/v1/positions?{period}", f"/v1/accounts/1:8/balance?before_ms={ended}"]
    paths += [f"/v1/accounts?before_ms={ended}&limit=30"]
    paths += [f"/v1/entries/{it}/proof" for it in range(latest - 7, latest + 1)] + [f"/v1/notices?after={2 * n}&limit=2"]
    recent[:] = paths
    for path in paths:
        questions[path] = lambda it, path=path: it.get(path)
    ask(f"after {name}", may_refuse=name == "fourth")


first, recent = {}, []


def gist(answer):
    if not isinstance(answer, httpx.Response):
        return answer
    if "json" not in answer.headers["content-type"]:
        if "csv" in answer.headers["content-type"]:
            return answer.status_code, answer.text
        Path("it").write_bytes(answer.content)
        ran = subprocess.run([T, "verify", "it", "--network", "net/network.toml"], capture_output=True, text=True)
        return answer.status_code, ran.returncode, (ran.stdout + ran.stderr).split()[0]
    changing = ("height", "remembered_until_ms", "known_since_ms", "latest", "shard", "detail", "next_page", "next")
    lasting = lambda fields: {name: value for name, value in fields.items() if name not in changing}
    return answer.status_code, lasting(answer.json()) | {"request": lasting(answer.json().get("request", {}))}


def ask(when, may_refuse=False):
    def answer_to(question):
        try:
            return question(gateway)
        except httpx.HTTPError as error:
            return repr(error)

    gateway, counts = Gateway(1), collections.Counter()
    gateway.http.timeout = 200
    with ThreadPoolExecutor(40 if may_refuse else 4) as pool:
        answers = list(pool.map(answer_to, questions.values()))
    for name, answer in zip(questions, map(gist, answers)):
        is_refusal = re.search(r"^\(?(410|503|202)|PDNG|'pending'", str(answer)) or "foreign_request" in str(first.get(name))
        verdict = "same" if first.setdefault(name, answer) == answer else "refused" if may_refuse and is_refusal else "CHANGED"
        if name in recent and isinstance(answer, tuple) and answer[0] in (410, 503) and "stopped" not in when:
            flaws.append((when, "recent and refused", name, str(answer)[:200]))
        counts[verdict, answer[0] if isinstance(answer, tuple) else ""] += 1
        if verdict == "CHANGED":
            flaws.append((when, name))
            print(f"  {name}\n    was {str(first[name])[:300]}\n    now {str(answer)[:300]}")
    shutil.rmtree("net/client", ignore_errors=True)
    reruns = [cli(*it, "--json") for it in payrolls]
    flaws.extend((when, it) for it in reruns if re.search(r'"paid_now":[1-9]', it[1]) or it[0] and not may_refuse)
    print(when, dict(counts), "payrolls", [it[0] for it in reruns], "entries", ok(gateway.get("/v1/entries/progress"))["latest"])
    end(gateway.process)


def stop_the_old_home(old_home):
    list(map(end, old_home))
    ask("with shard 1 stopped", may_refuse=True)
    gateway = Gateway(1)
    print(
        "new payments", [brief(gateway.post("/v1/transfers", legs("1:1", "2:1", 1), it)) for it in (key("new"), key_at(aging.offset_s - 30, "aged"), "CBS-new")]
    )
    end(gateway.process)
    replicas(1)
    until(lambda: cli("status")[0] == 0, 60) or cannot("shard 1 did not start again")


def main():
    Path("clock").write_text("+0")
    os.environ.update(LD_PRELOAD=clock(1)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_NO_CACHE="1")
    os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--retention-days", "1", "--currency", "EUR"))
    for path in Path("net/replicas").glob("*/replica.toml"):
        path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", path.read_text()))
    shards = [replicas(it) for it in range(2)]
    until(lambda: cli("status")[0] == 0, 60) or cannot("the network did not start again")
    for name, to in (("first", 0), ("second", 1), ("third", 0)):
        live(name)
        must("amend", "move", 1, "--to", to, "--timeout", 60)
        ask(f"on shard {to}")
    if not os.environ.get("NO_OUTAGE"):
        stop_the_old_home(shards[1])
    for _ in range(118):
        move_on(8 * 3600)
        cli("transfer", "--from", "3:1=1.00", "--to", "3:2=1.00")
    Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(f"3:{n % 20},3:{20 + n % 19},1,r{n:0130}\n" for n in range(8000)))
    cli("transfer", "--csv", "filler.csv", "--name", "once", "--line-by-line", "--timeout", 60)
    aging.retention_days = 0
    age() or cannot("nothing is old enough")
    recent.clear()
    ask("after the prune", may_refuse=True)
    live("fourth")
    must("amend", "move", 1, "--to", 1, "--timeout", 60)
    ask("moved after the prune", may_refuse=True)
    print(cli("audit"), cli("archive", "verify"), cli("archive", "export", "--live", "--out", "export"), sep="\n")
    (wrong if flaws else right)(f"{len(questions)} questions. Flaws: {flaws}")


run(main)
