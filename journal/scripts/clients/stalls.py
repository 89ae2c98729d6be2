"""stalls.py LAB WHO STOP_MS RUN_MS [LAB'S FLAGS]: a run through gateways, in which processes stall.

WHO is `none`, `gateways`, `replicas` (all of them) or a count of replicas of each shard. Each such
process stops for up to STOP_MS and then runs for up to RUN_MS, again and again. It prints what failed,
and the time from the last shard's finality to the caller's answer.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

lab, who, stop_ms, run_ms, *flags = sys.argv[1:]
over = threading.Event()


def stall(pid, rng):
    while not over.wait(rng.uniform(0, int(run_ms) / 1000)):
        try:
            os.kill(pid, signal.SIGSTOP)
            over.wait(rng.uniform(0, int(stop_ms) / 1000))
            os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            return


def victims(parent):
    for listed in Path(f"/proc/{parent}/task").glob("*/children"):
        for pid in listed.read_text().split():
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "gateway" in words and who == "gateways":
                yield int(pid)
            elif "replica" in words:
                name = next(it for it in words if "/replicas/" in it).split("/replicas/")[1]
                shard, index = map(int, name.split("/")[0].split("-"))
                if who == "replicas" or (who.isdigit() and (index - shard) % 7 < int(who)):
                    yield int(pid)


def quantiles(values):
    values = sorted(values)
    shares = (0.5, 0.9, 0.99, 0.999, 0.999999)
    return "/".join(f"{values[int(len(values) * it)]:.0f}" for it in shares if values)


def finals(out):
    """When the fourth replica had each block as final, in ms."""
    times = defaultdict(list)
    for path in out.glob("**/logs/*-*.log"):
        for line in path.open():
            if '"Final(' in line and line.endswith("}\n"):
                it = json.loads(line)
                at = datetime.fromisoformat(it["timestamp"]).timestamp() * 1000
                times[path.name.split("-")[0], int(it["step"][6:-1])].append(at)
    return {block: sorted(at)[min(3, len(at) - 1)] for block, at in times.items()}


with tempfile.TemporaryDirectory() as folder:
    out = Path(folder)
    run = subprocess.Popen(
        [lab, "run", "--out", out, "--gateways", "--keep", "--receipts", "20", *flags],
        env=os.environ | {"RUST_LOG": os.environ.get("RUST_LOG", "warn") + ",timeline=trace"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    said = []
    for line in run.stdout:
        said.append(line.strip())
        if line.startswith("playing"):
            for n, pid in enumerate(victims(run.pid)):
                threading.Thread(target=stall, args=(pid, random.Random(n))).start()
        elif any(it.startswith("playing") for it in said):
            over.set()
    over.set()
    if not (out / "report.json").exists():
        sys.exit("\n".join(said[-5:]))
    report, final = json.loads((out / "report.json").read_text()), finals(out)
    answers, outcomes = {True: [], False: []}, Counter()
    for it in map(json.loads, (out / "history.jsonl").open()):
        outcomes[it.get("reason") or it["outcome"]] += 1
        blocks = [final.get(block) for block in it.get("heights", {}).items()]
        if it["outcome"] == "committed" and all(blocks) and it["sent_us"] > 2e6:
            answers[len(blocks) > 1].append(it["done_us"] / 1000 - max(blocks))
    # The two clocks start apart. The quickest answers take no time.
    zero = sorted(answers[False])[len(answers[False]) // 50]
    failed = {it: outcomes[it] for it in ("refused", "overloaded", "expired", "shard_unavailable")}
    latency = report["latency_ms"]
    print(
        f"{who} {stop_ms}/{run_ms}: violations {report['violations']}, of {outcomes.total()}",
        {name: count for name, count in failed.items() if count},
        "ms " + "/".join(f"{latency[it] or -1:.0f}" for it in ("p50", "p99", "max")),
        "local " + quantiles(it - zero for it in answers[False]),
        "crossing " + quantiles(it - zero for it in answers[True]),
        f"us {report['replica_cpu_us_per_transfer']:.0f}/{report['gateway_cpu_us_per_transfer']:.0f}",
        flush=True,
    )
    if keep := os.environ.get("KEEP_LOGS"):
        subprocess.run(f"cat {out}/network/logs/*.log {out}/*/*.log > {keep}", shell=True)
