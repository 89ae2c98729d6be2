"""`watch.py START SECONDS` prints lines of JSON: this machine's cores in each second from START on, what it sent to each
address between the second and the sixth, and at the end its gateways' own histogram of their answers."""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen


def core_seconds() -> Counter[str]:
    user, nice, system, _, _, irq, softirq, steal = (int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9])
    return Counter(busy=user + nice + system + irq + softirq, stolen=steal)


def bytes_sent() -> Counter[tuple[str, str]]:
    sockets = subprocess.run(["ss", "-tinHO", "state", "established"], capture_output=True, text=True).stdout
    return Counter({(own, peer): int(sent) for own, peer, sent in re.findall(r"^\d+ +\d+ +(\S+) +(\S+) .*bytes_sent:(\d+)", sockets, re.M)})


def answers() -> Counter[str]:
    buckets = Counter()
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            for port in re.findall(r"^[^\0]*tallyport\0gateway\0.*--listen\0[^\0]*:(\d+)", command.read_text()):
                metrics = urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2).read().decode()
                for bound, count in re.findall(r'^tallyport_gateway_answer_seconds_bucket.*le="([^"]+)".* (\d+)$', metrics, re.M):
                    buckets[bound] += int(count)
    return buckets


start, seconds = map(int, sys.argv[1:])
before, sent = None, None
for second in range(max(0, int(time.time()) + 1 - start), seconds + 1):
    time.sleep(max(0, start + second - time.time()))
    then, before = before, (time.time(), core_seconds())
    if then:
        print(json.dumps({"second": second - 1} | {name: round((it - then[1][name]) / (before[0] - then[0]), 2) for name, it in before[1].items()}), flush=True)
    if second == 2:
        sent = bytes_sent()
    elif second == 6 and sent is not None:
        lines = Counter()
        for (_, peer), count in (bytes_sent() - sent).items():
            lines[re.search(r"(\d+\.\d+\.\d+\.\d+)|$", peer)[0]] += count * 8 / 4e6
        print(json.dumps({"mbit_s": lines}), flush=True)
time.sleep(2)
print(json.dumps({"answers": answers()}))
