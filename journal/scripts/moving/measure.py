#!/usr/bin/env python3
"""Moves cooperatives under load, and prints the time, the waits and the memory.

`large`: cooperatives 0 and 2 live on shard 0, and cooperative 1 on shard 1. Cooperative 0 pays all
three, some accounts far more often than the rest, and moves to shard 1. The other two pay each other.

`growth`: four shards become sixteen by the moves that `amend plan` proposes, through gateways.

A wait counts from the due time. A transfer is "moving" if it names a cooperative of the command that
runs when it is due. Flags that are not listed here go to the lab.
"""

import argparse
import bisect
import json
import math
import random
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

OTHERS_RATE = 2_000
FAILURES = {"expired", "shard_unavailable"}


def large(folder, arguments):
    rng, at_us, rate, accounts = random.Random(arguments.seed), 0.0, arguments.rate, arguments.accounts
    size = {"shards": 2, "cooperatives": 3, "accounts_per_cooperative": accounts}
    with (folder / "trace.jsonl").open("w") as file:
        print(json.dumps(size | {"opening_balance": 1_000_000}), file=file)
        while (at_us := at_us + rng.expovariate((rate + OTHERS_RATE) / 1e6)) < arguments.seconds * 1e6:
            is_own = rng.random() * (rate + OTHERS_RATE) < rate
            parties = (0, rng.randrange(3)) if is_own else rng.sample((1, 2), 2)
            payer, payee = (f"{it}:{int(accounts * rng.random() ** 3)}" for it in parties)
            if payer != payee:
                line = {"at_us": int(at_us), "debits": [[payer, 1]], "credits": [[payee, 1]]}
                print(json.dumps(line), file=file)
    return ["--trace", folder / "trace.jsonl", "--amend", "move 0 --to 1"]


def growth(_, arguments):
    flags = f"--workload clearing --gateways --shards 4 --seed {arguments.seed}"
    flags += f" --rate {arguments.rate} --seconds {arguments.seconds} --follow-feeds"
    flags += f" --accounts-per-cooperative {arguments.accounts} --cooperatives {arguments.cooperatives}"
    return [*flags.split(), "--amend", "plan --shards 16 --seconds 3"]


def resident_mib(network):
    """The most that a replica of shard 0, and of shard 1, holds."""
    most = [0, 0]
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace")
            for shard in (0, 1):
                if f"{network}/replicas/{shard}-" in words:
                    pages = int((process / "statm").read_text().split()[1])
                    most[shard] = max(most[shard], pages // 256)
        except OSError:
            pass
    return most


def lines(path):
    return map(json.loads, path.open())


def movers(command):
    words = command.split(" --to")[0].split()
    return {it.split("=")[0] for it in words[2:]} if words[1] == "move" else set()


def waits_by_phase(out):
    acts = [it for it in lines(out / "amendments.jsonl") if "plan" not in it["command"]]
    starts = [it["from_us"] for it in acts]
    moving = [movers(it["command"]) for it in acts]
    operations, waits = list(lines(out / "trace.jsonl"))[1:], defaultdict(list)
    slowest = {}
    for record in lines(out / "history.jsonl"):
        operation = operations[record["op"]]
        if "debits" not in operation:
            continue
        at_us, legs = operation["at_us"], operation["debits"] + operation["credits"]
        if at_us < starts[0] or at_us > acts[-1]["until_us"]:
            phase = "before" if at_us < starts[0] else "after"
        else:
            named = {account.split(":")[0] for account, _ in legs}
            phase = "moving" if named & moving[bisect.bisect(starts, at_us) - 1] else "others"
        is_decided = record["outcome"] in ("committed", "aborted")
        has_failed = not is_decided or record.get("reason") in FAILURES
        waits[phase].append(math.inf if has_failed else (record["done_us"] - at_us) / 1e3)
        if phase in ("moving", "others"):
            act = acts[bisect.bisect(starts, at_us) - 1]
            parties = [[it.split(":")[0] for it, _ in operation[side][:3]] for side in ("debits", "credits")]
            since_ms = (at_us - act["from_us"]) // 1000
            words = f"{phase}, {since_ms} ms into `{act['command'][6:46]}`: {' to '.join(map(','.join, parties))}"
            slowest[act["from_us"]] = max(slowest.get(act["from_us"], (0, "")), (waits[phase][-1], words))
    return acts, waits, sorted(slowest.values(), reverse=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("case", choices=["large", "growth"])
    parser.add_argument("--lab", default="target/release/tallyport-lab")
    for name in ("accounts", "rate", "seconds", "seed"):
        parser.add_argument(f"--{name}", type=int, required=name != "seed", default=1)
    parser.add_argument("--cooperatives", type=int, default=48)
    arguments, more = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        flags = {"large": large, "growth": growth}[arguments.case](folder, arguments)
        command = [arguments.lab, "run", "--out", folder / "out", *flags, *more]
        run, memory = subprocess.Popen(command, stdout=subprocess.DEVNULL), []
        while run.poll() is None:
            memory.append(resident_mib(folder / "out/network"))
            time.sleep(1)
        report = json.loads((folder / "out/report.json").read_text())
        acts, waits, slowest = waits_by_phase(folder / "out")
    for wait_ms, words in slowest[:8]:
        print(f"{wait_ms:.0f} ms: {words}")
    print("violations", report["violations"], str(report["violation_examples"][:1])[:300])
    for phase, each in waits.items():
        each.sort()
        figures = (each[min(int(len(each) * it), len(each) - 1)] for it in (0.5, 0.99, 1))
        shown = "/".join(f"{it:.0f}" for it in figures)
        print(f"{phase}: p50/p99/max {shown} ms, {each.count(math.inf)} of {len(each)} failed")
    took = [(it["until_us"] - it["from_us"]) / 1e6 for it in acts if "move" in it["command"]]
    whole_s = (acts[-1]["until_us"] - acts[0]["from_us"]) / 1e6
    moved = sum(len(movers(it["command"])) for it in acts)
    print(f"{len(took)} commands moved {moved} cooperatives")
    print(f"all commands took {whole_s:.1f} s, and a move {min(took):.1f} to {max(took):.1f} s")
    memory = [it for it in memory if all(it)]
    print("MiB on shards 0/1:", " ".join(f"{a}/{b}" for a, b in memory[:: len(memory) // 12 + 1]))


if __name__ == "__main__":
    main()
