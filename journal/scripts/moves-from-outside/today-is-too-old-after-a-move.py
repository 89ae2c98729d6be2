#!/usr/bin/env python3
"""Cooperatives 1 and 2 are paid once, 1 moves, and both are quiet until that is pruned. Both must then get today's reports. See ../lib/dev.py."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "clients"))
import aging
from aging import *


def main():
    Path("clock").write_text("+0")
    os.environ.update(LD_PRELOAD=clock(1)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_NO_CACHE="1")
    os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--retention-days", "1", "--currency", "EUR"))
    for path in Path("net/replicas").glob("*/replica.toml"):
        path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", path.read_text()))
    replicas(0), replicas(1)
    until(lambda: cli("status")[0] == 0, 60) or cannot("the network did not start again")
    pay = lambda payer, payee: json.loads(cli("transfer", "--from", f"{payer}=1.00", "--to", f"{payee}=1.00", "--json")[1].splitlines()[0])["id"]
    credits = {it: pay("0:1", f"{it}:1") for it in (1, 2)}
    cli("amend", "move", 1, "--to", 0)[0] == 0 or cannot("no move")
    for _ in range(118):
        aging.offset_s += 8 * 3600
        Path("clock.new").write_text(f"+{aging.offset_s}"), os.rename("clock.new", "clock")
        until(lambda: cli("transfer", "--from", "0:1=1.00", "--to", "3:2=1.00", "--full-vote")[0] == 0, 40) or cannot("no payment")
    Path("filler.csv").write_text("from,to,amount,reference\n" + "".join(f"0:{n % 20},3:{n % 19},1,r{n:0130}\n" for n in range(12000)))
    cli("transfer", "--csv", "filler.csv", "--name", "once", "--line-by-line", "--timeout", 60)
    time.sleep(10)
    "Deleted" in cli("archive", "prune", "--yes")[1] or cannot("nothing was pruned")
    today, got = f"from_ms={int((time.time() + aging.offset_s - 3600) * 1000)}", {}
    for it in (1, 2):
        pay("0:1", f"{it}:1")
        gateway = Gateway(it)
        paths = [f"/v1/{route}{today}" for route in ("statement?", "statement.csv?", "positions?", f"accounts/{it}:1/statement?balances=true&")]
        back = {"transfer": f"0.{credits[it]}", "account": f"{it}:1", "amount": 1, "reason": "x"}
        got[it] = [gateway.get(path).status_code for path in paths] + [gateway.post("/v1/returns", back, key("back")).status_code]
    (right if got[1] == got[2] else wrong)(f"the one that has moved gets {got[1]}, and the other {got[2]}")


run(main)
