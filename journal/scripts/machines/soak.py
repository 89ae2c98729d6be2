"""`soak.py OUT FLAGS...` runs `tallyport-lab run --gateways` with those flags, and prints the largest replica and gateway once a minute."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


FOLDERS = {"replica": "network/replicas/*", "gateway": "gateways/*"}


def processes(command: str) -> Iterator[tuple[float, int]]:
    """The seconds of CPU and the megabytes of memory of each `tallyport COMMAND`."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program, second, *_ = (process / "cmdline").read_text().split("\0") + [""]
            if Path(program).name == "tallyport" and second == command:
                fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
                yield (int(fields[11]) + int(fields[12])) / 100, int(fields[21]) * os.sysconf("SC_PAGESIZE") >> 20


def largest_mb(pattern: str) -> int:
    sizes = subprocess.run(["du", "-sm", *out.glob(pattern)], capture_output=True, text=True, check=False).stdout
    return max((int(line.split()[0]) for line in sizes.splitlines()), default=0)


out = Path(sys.argv[1])
lab = subprocess.Popen(["tallyport-lab", "run", "--gateways", "--out", out, *sys.argv[2:]])
spent = {"replica": 0.0, "gateway": 0.0}
while lab.poll() is None:
    with suppress(subprocess.TimeoutExpired):
        lab.wait(60)
    for command, before in spent.items():
        if found := list(processes(command)):
            spent[command] = sum(cpu for cpu, _ in found)
            memory, disk = max(mb for _, mb in found), largest_mb(FOLDERS[command])
            print(f"{command}s: {(spent[command] - before) / 60:.2f} cores, {memory} MB, disk {disk} MB.", end=" ")
    print(flush=True)
