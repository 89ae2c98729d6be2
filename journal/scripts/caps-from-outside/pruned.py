#!/usr/bin/env python3
"""Searches for one end-to-end id that is used before and after moves and a prune, at a gateway that stays and at new ones. See ../lib/dev.py.

A search must have every entry since its `known_since_ms`, with its names, and all of them if it has no such field.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "clients"))
import aging
from aging import *

flaws, known = [], []


def must(*words):
    code, said = cli(*words)
    return said if code == 0 else cannot(f"{words}: {said}")


def gateway(who, *flags):
    it = Gateway(who, *flags)
    os.symlink(os.path.abspath(f"net/cooperatives/{who}.names"), f"{it.folder}/cooperatives/{who}.names")
    it.http.timeout = 60
    return it


def pages(it, path):
    entries, since = [], 0
    while path:
        if (answer := it.get(path)).status_code != 200:
            return None, f"{answer.status_code} at {path}: {answer.text[40:330]}"
        page = answer.json()
        entries, since, path = entries + page["data"], max(since, page.get("known_since_ms", 0)), page["has_more"] and page["next_page"]
    return entries, since


def live(name, to):
    payer, payee = gateway(2), gateway(1)
    for n in range(8):
        body = legs("2:1", "1:8", 100) | {"end_to_end": "SAME" if n % 2 else name, "payer_name": f"{name} {n}"}
        id = ok(payer.post("/v1/transfers", body, key(f"{name}{n}")))["id"]
    ok(payee.post("/v1/returns", {"transfer": f"2.{id}", "account": "1:8", "amount": 60, "reason": "x"}, key(f"return-{name}")))
    known.extend(pages(payee, f"/v1/statement?after={len(known)}")[0])
    end(payer.process), end(payee.process)
    must("amend", "move", 1, "--to", to, "--timeout", 60)
    ask(f"after {name}")


def ask(when):
    marks = [("end_to_end", it) for it in {it["end_to_end"] for it in known} | {"never"}] + [("return_of", it["return_of"]) for it in known if it["return_of"]]
    counts, fresh = collections.Counter(), [gateway(1), gateway(1, "--cached-entries", "1000")]
    for it in [old, *fresh]:
        for field, value in marks:
            for path, step in ((f"/v1/statement?{field}={value}", 1), (f"/v1/accounts/1:8/statement?{field}={value}&order=newest&limit=2", -1)):
                found, since = pages(it, path)
                wanted = [it for it in known if it[field] == value][::step]
                counts[f"status {since[:3]}" if found is None else "whole" if found == wanted else "part"] += 1
                if found is None or any(it not in wanted for it in found) or any(it not in found and it["time_ms"] >= since for it in wanted):
                    flaws.append((when, it is old, path, since, found and [it["cursor"] for it in found], [it["cursor"] for it in wanted]))
    paid = sum(it["amount"] * (1 if it["side"] == "debit" else -1) for it in known)
    ok(old.get("/v1/caps"))["paid"] == paid or flaws.append((when, "position"))
    print(when, dict(counts))
    [end(it.process) for it in fresh]


def main():
    global old
    Path("clock").write_text("+0")
    os.environ.update(LD_PRELOAD=clock(1)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_NO_CACHE="1")
    os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--retention-days", "1", "--currency", "EUR"))
    for path in Path("net/replicas").glob("*/replica.toml"):
        path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", path.read_text()))
    list(map(replicas, range(2)))
    until(lambda: cli("status")[0] == 0, 60) or cannot("the network did not start again")
    must("amend", "names", 1), must("amend", "names", 2)
    old = gateway(1)
    live("first", 0), live("second", 1)
    for _ in range(118):
        move_on(8 * 3600)
    live("third", 0)
    Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(f"3:{n % 20},3:{20 + n % 19},1,r{n:0130}\n" for n in range(8000)))
    cli("transfer", "--csv", "filler.csv", "--name", "once", "--line-by-line", "--timeout", 60)
    aging.retention_days = 0
    age() or cannot("nothing is old enough")
    ask("after the prune")
    live("fourth", 1)
    (wrong if flaws else right)(f"{len(known)} entries. {len(flaws)} flaws: {flaws[:3] + flaws[-3:]}")


run(main)
