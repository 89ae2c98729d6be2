"""`cores.py START SECONDS` prints how many cores each state and program took, from 2 s after START."""

import json
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def seconds_so_far() -> Counter[str]:
    spent = Counter({name: int(ticks) / 100 for name, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:])})
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            program, command, *_ = (process / "cmdline").read_text().split("\0") + [""]
            if name := {"tallyport": command, "tallyport-lab": "lab"}.get(Path(program).name):
                user, system = (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
                queued = sum(int(it.read_text().split()[1]) for it in process.glob("task/*/schedstat"))
                spent.update({f"{name}_user": int(user) / 100, f"{name}_system": int(system) / 100, f"{name}_queued": queued / 1e9})
    return spent


start, seconds = map(int, sys.argv[1:])
time.sleep(max(0, start + 2 - time.time()))
before = seconds_so_far()
time.sleep(max(0, start + seconds - time.time()))
print(json.dumps({name: round((it - before[name]) / (seconds - 2), 3) for name, it in seconds_so_far().items()}))
