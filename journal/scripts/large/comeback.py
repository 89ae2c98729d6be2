"""comeback.py MILLIONS RATE YOUNG OLD

One shard of four cooperatives with random opening balances takes RATE transfers a second through real gateways.
Replica 5 is down from the start. Replica 6 is killed at the worst moment, just before a snapshot replaces its last.
It is wiped YOUNG seconds into the load, when peers still have every block. After OLD seconds, when they have pruned
their logs, replica 5 returns with its old disk, and replica 6 is wiped again.

A replica is back when it is ready and within ten blocks of a peer. The variables are those of readers/net.py.
"""

import re
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "readers"))
from net import Net, W, cpu, du, mb

count, rate, young, old = int(float(sys.argv[1]) * 1e6) // 4, *map(int, sys.argv[2:5])
PATIENCE_S, STRETCH_S = 200, 10

with open(W / "opening.csv", "w") as file:
    lines = f'for (c = 0; c < 4; c++) for (m = 0; m < {count}; m++) printf "%d:%d,%d\\n", c, m, 1000 + rand() * rand() * 2000000'
    subprocess.run(["awk", f'BEGIN {{ srand(); print "account,balance"; {lines} }}'], stdout=file, check=True)
net = Net(1, 4, count, W / "opening.csv", {"history_bytes": 32 << 20})
(W / "opening.csv").unlink()
print("opened", net.opened, "peak MB", mb(net.replicas["0-0"], "VmHWM"))
# The peaks of the first start are the same as a wiped replica's, which is measured below.
for process in net.replicas.values():
    Path(f"/proc/{process.pid}/clear_refs").write_text("5")
net.serve(range(4), "--cached-entries", 100000)
loads, sizes, is_over, began, cpu_before = [], [], threading.Event(), time.time(), cpu([net.replicas["0-0"]])


def play():
    while not is_over.is_set():
        loads.append(net.load(f"load-{len(loads)}", range(4), f"{rate}:{STRETCH_S}"))
        while loads[-1].now() < STRETCH_S - 0.5:
            sizes.append(mb(net.replicas["0-0"]))
            time.sleep(0.4)
        loads[-1].until(STRETCH_S)


def until(second):
    time.sleep(max(0, began + second - time.time()))


def come_back(what, name):
    known, start = len(net.log(name)), time.time()
    net.start(name)
    while time.time() - start < PATIENCE_S:
        own, peer = net.metrics(name), net.metrics("0-0")
        if own.get("ready") and peer.get("height", 1e18) - own["height"] < 10:
            break
        time.sleep(0.1)
    took, said = time.time() - start, net.log(name)[known:]
    way = "a snapshot" if "installed a snapshot" in said else "replay"
    replayed = said.partition('"replayed_bytes":')[2].split(",")[0] or 0
    print(
        f"{what} at {start - began:.0f} s: {took:.1f} s by {way}, {int(replayed) >> 20} MiB of its own log,",
        f"peak {mb(net.replicas[name], 'VmHWM')} MB",
    )
    steps = re.findall(r':(\d\d\.\d)\d*Z"[^\n]*?"message":"(serving|recovered|installed|a snapshot came|voting)', said)
    print("  ", *(f"{second} {step}," for second, step in steps[:9]))


player = threading.Thread(target=play, daemon=True)
player.start()
data = net.dir / "replicas/0-6/data"
while not (net.dir / "replicas/0-5/data/snapshot").exists() or not (data / "snapshot").exists():
    time.sleep(0.1)
net.kill("0-5")
while not (data / "snapshot.partial").exists() and time.time() < began + young:
    time.sleep(0.005)
net.kill("0-6")
come_back("restart", "0-6")
for what, second in [("wiped young", young), ("wiped old", old)]:
    until(second)
    if second == old:
        come_back("long absence", "0-5")
    net.kill("0-6")
    net.wipe("0-6")
    come_back(what, "0-6")
is_over.set()
player.join()

sums = [load.end().sum(0, STRETCH_S) for load in loads]
totals = {key: sum(it[key] for it in sums) for key in ("offered", "committed", "late")}
print(totals, "p99 ms", statistics.median(it["p99"] for it in sums), "worst second", max(it["worst_p99"] for it in sums))
print("a peer: steady MB", statistics.median(sizes), "peaks", [mb(net.replicas[f"0-{it}"], "VmHWM") for it in range(5)], end=" ")
print("us a transfer", round((cpu([net.replicas["0-0"]]) - cpu_before) / totals["committed"] * 1e6, 1), end=" ")
print("snapshot MiB", (data / "snapshot").stat().st_size >> 20, "disk MiB", du(net.dir / "replicas/0-0"), "all", du(net.dir))
