#!/usr/bin/env python3
"""H94. Cooperative 1 is paid on shard 1, moves to shard 0, and is paid there. Only shard 0 is pruned. Today's payment is then searched for. See ../lib/dev.py."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "clients"))
import aging
from aging import *


def pay(id):
    cli("transfer", "--from", "2:1=1.00", "--to", "1:8=1.00", "--end-to-end", id)[0] == 0 or cannot("no payment")


def main():
    Path("clock").write_text("+0")
    os.environ.update(LD_PRELOAD=clock(1)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=os.path.abspath("clock"), FAKETIME_NO_CACHE="1")
    os.environ.update(FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1", FAKETIME_DISABLE_SHM="1")
    end(network("--retention-days", "1"))
    for path in Path("net/replicas").glob("*/replica.toml"):
        path.write_text(re.sub(r"(?m)^(history_bytes|snapshot_interval_bytes) = .*", r"\1 = 262144", path.read_text()))
    list(map(replicas, range(2)))
    until(lambda: cli("status")[0] == 0, 60) or cannot("the network did not start again")
    pay("kept")
    cli("amend", "move", 1, "--to", 0, "--timeout", 60)[0] == 0 or cannot("no move")
    pay("pruned")
    for _ in range(118):
        move_on(8 * 3600)
    aging.retention_days = 0
    age() or cannot("nothing is old enough")
    pay("today")
    gateway, path = Gateway(1), "/v1/statement?end_to_end=today"
    print("newest first:", gateway.get(path + "&order=newest").text[:600])
    while path:
        print(path, (answer := gateway.get(path)).text[:600])
        answer.status_code == 200 or wrong(f"the search got {brief(answer)}")
        path = answer.json().get("next_page")
    right("the search passed over what was pruned")


run(main)
