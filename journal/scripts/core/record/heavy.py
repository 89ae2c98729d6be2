"""Faults under more load than Python can make: `heavy.py FOLDER SEED`. The lab plays RATE transfers a second, and checks them.

FAULTS, SHARDS and SECONDS_OF_LOAD are as for run.sh. Choose faults that leave every shard its quorum, and every cooperative its key.
"""

import os, subprocess, sys, time
from pathlib import Path
from cluster import LAB, Cluster
from faults import Faults

W, seed, env = Path(sys.argv[1]).resolve(), int(sys.argv[2]), os.environ.get
W.mkdir(parents=True)
c = Cluster(W, int(env("SHARDS", 3)), accounts=20_000, twins=(), small=seed % 2 == 1)
faults = Faults(c, seed, [] if env("CONTROL") else env("FAULTS", "amendments,seats").split(","))
try:
    c.up()
    start, seconds = int(time.time()) + 10, int(env("SECONDS_OF_LOAD", 60))
    load = f"--workload {env('WORKLOAD', 'clearing')} --rate {env('RATE', 10_000)} --seconds {seconds} --seed {seed} --start-at {start}"
    player = subprocess.Popen([LAB, *f"play --dir net --share 0/1 --out 0.part {load}".split()], cwd=W)
    time.sleep(start + 2 - time.time())
    faults.begin()
    time.sleep(seconds - 2)
    faults.end()
    sys.exit(2 if player.wait() else subprocess.run([LAB, *"merge --dir net --out run 0.part".split()], cwd=W).returncode)
finally:
    faults.over.set()
    c.close()
