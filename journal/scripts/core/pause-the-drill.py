"""Pauses one party of the drill `lost-gateway`, and prints the violations that the lab then finds.

    pause-the-drill.py gateway|replicas|lab|all playing|killing|starting DELAY_S PAUSE_S [FAULTS]

The pause begins DELAY_S after the lab has said that it is playing, killing the gateway, or starting
a new one. It exits 1 if a violation is of another kind than `late`.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path


def started_in(folder: str, role: str) -> list[int]:
    """The processes of this run that have that role."""
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            words = path.read_text().split("\0")
            if words[1:2] == [role] and any(word.startswith(folder) for word in words):
                found.append(int(path.parent.name))
    return found


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def main(who: str, moment: str, delay_s: str, pause_s: str, faults: str = "amnesia") -> int:
    with tempfile.TemporaryDirectory() as folder:
        command = (
            f"{os.environ['TALLYPORT_BIN']}/tallyport-lab run --json --out {folder}/out "
            f"--drill lost-gateway --faults {faults} --history-mib 0.03125 --segment-kib 4 "
            "--workload clearing --rate 200 --seconds 60 --shards 2 --cooperatives 8"
        )
        pipe = subprocess.PIPE
        lab = subprocess.Popen(command.split(), stdout=pipe, stderr=pipe, text=True)
        if not any(line.startswith(moment) for line in lab.stderr or []):
            return 2
        time.sleep(float(delay_s))
        gateway, replicas = started_in(folder, "gateway"), started_in(folder, "replica")
        everyone = [*gateway, *replicas, lab.pid]
        pids = {"gateway": gateway, "replicas": replicas, "lab": [lab.pid], "all": everyone}[who]
        send(pids, signal.SIGSTOP)
        time.sleep(float(pause_s))
        send(pids, signal.SIGCONT)
        printed, said = lab.communicate()
    print(f"paused {len(pids)} processes")
    if not pids or not printed:
        print(said)
        return 2
    report = json.loads(printed)
    print(report["violations_by_kind"], report["drill"], *report["violation_examples"], sep="\n")
    return int(bool(set(report["violations_by_kind"]) - {"late"}))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
