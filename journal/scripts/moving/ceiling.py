#!/usr/bin/env python3
"""Prints the highest rate that a network of four shards carries, as it is or after it has grown by `amend plan`.

Each shard's seven replicas share one core, and the gateways and the load have the cores from 16 on. So it needs Linux and 32 cores.
The load is light while the network grows, and then climbs in steps. A step is carried if none of its transfers fails and its p99 is under a second.
Flags that are not listed here go to the lab.
"""

import argparse
import bisect
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

from measure import FAILURES, lines

SHARD_CORES = 16
LIGHT_RATE = 1_000
STEP_S = 3
STEP_FACTOR = 1.15


def write_trace(path, arguments, phases):
    """Generates the workload at one transfer a millisecond, and squeezes its times into these (rate, seconds)."""
    counts = [0, *accumulate(rate * seconds for rate, seconds in phases)]
    starts = [0, *accumulate(seconds for _, seconds in phases)]
    flags = f"--workload {arguments.workload} --seed {arguments.seed} --shards 4 --cooperatives {arguments.cooperatives}"
    flags += f" --accounts-per-cooperative 5000 --rate 1000 --seconds {counts[-1] / 1000}"
    subprocess.run([arguments.lab, "trace", "--out", path, *flags.split()], check=True, stdout=subprocess.DEVNULL)
    size, *operations = lines(path)
    for it in operations:
        at = min(bisect.bisect(counts, it["at_us"] / 1000), len(phases)) - 1
        it["at_us"] = int(1e6 * (starts[at] + (it["at_us"] / 1000 - counts[at]) / phases[at][0]))
    path.write_text("".join(json.dumps(it) + "\n" for it in [size, *operations]))
    return starts, operations


def pin_replicas(network):
    """Returns the CPU seconds so far of each shard, and of each other process of the run."""
    spent = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace")
            if found := re.search(re.escape(f"{network}/replicas/") + r"(\d+)-", words):
                for thread in (process / "task").iterdir():
                    os.sched_setaffinity(int(thread.name), {int(found[1])})
            if str(network.parent) in words:
                ticks = (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
                spent[("shard", found[1]) if found else ("other", process.name)] += sum(map(int, ticks)) / 100
    return spent


def busy_cores(samples, start_s):
    """How many cores the shards and the others took in a step: all together, and the busiest."""
    during = [it for it in samples if start_s <= it[0] <= start_s + STEP_S]
    if len(during) < 2:
        return ""
    (began, before), (ended, after) = during[0], during[-1]
    spent = after - before
    kinds = {kind: [it / (ended - began) for key, it in spent.items() if key[0] == kind] for kind in ("shard", "other")}
    return ", ".join(f"{kind}s {sum(each):.1f}/{max(each, default=0):.2f}" for kind, each in kinds.items())


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--lab", default="target/release/tallyport-lab")
    parser.add_argument("--workload", default="clearing")
    defaults = {"shards": 4, "cooperatives": 160, "seed": 1, "first-rate": 3_000, "steps": 10, "light-seconds": 5}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments, more = parser.parse_known_args()
    rates = [round(arguments.first_rate * STEP_FACTOR**it) for it in range(arguments.steps)]
    phases = [(LIGHT_RATE, arguments.light_seconds), *((it, STEP_S) for it in rates)]
    if arguments.shards > 4:
        more += ["--amend", f"plan --shards {arguments.shards} --seconds 5"]
    os.sched_setaffinity(0, range(SHARD_CORES, os.cpu_count()))
    with tempfile.TemporaryDirectory() as name:
        trace, out = Path(name, "trace.jsonl"), Path(name, "out")
        starts, operations = write_trace(trace, arguments, phases)
        command = [arguments.lab, "run", "--out", out, "--trace", trace, *more]
        said, began, samples = Path(name, "said"), math.inf, []
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=said.open("w"))
        while run.poll() is None:
            began = min(began, time.monotonic() if "playing" in said.read_text() else math.inf)
            samples.append((time.monotonic() - began, pin_replicas(out / "network")))
            time.sleep(0.5)
        if not (out / "report.json").exists():
            sys.exit(said.read_text())
        waits = [[] for _ in phases]
        for record in lines(out / "history.jsonl"):
            if "debits" in (operation := operations[record["op"]]):
                has_failed = record["outcome"] not in ("committed", "aborted") or record.get("reason") in FAILURES
                wait_ms = math.inf if has_failed else (record["done_us"] - operation["at_us"]) / 1e3
                waits[min(bisect.bisect(starts, operation["at_us"] / 1e6), len(phases)) - 1].append(wait_ms)
        print("violations", json.loads((out / "report.json").read_text())["violations"])
        if arguments.shards > 4:
            grown_s = list(lines(out / "amendments.jsonl"))[-1]["until_us"] / 1e6
            print(f"it had grown at {grown_s:.0f} s, and the steps began at {starts[1]} s")
    highest, is_carried = 0, True
    for rate, start_s, each in zip(rates, starts[1:], map(sorted, waits[1:]), strict=False):
        p50, p99 = (each[int(len(each) * it)] for it in (0.5, 0.99))
        print(f"{rate}/s: p50/p99 {p50:.0f}/{p99:.0f} ms, {each.count(math.inf)} failed, {busy_cores(samples, start_s)}")
        is_carried = is_carried and p99 < 1_000 and each[-1] < math.inf
        highest = rate if is_carried else highest
    print(f"highest rate {highest}")


main()
