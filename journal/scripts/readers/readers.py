"""readers.py RATE SECONDS CASE...   Fills one shard's history, and then plays each CASE beside 2,000 payments a second.

A CASE is KIND:RATE[:MOST]: so many reads a second for LENGTH=10 s at cooperative 0's gateway, of which MOST are under way at once. The kinds are
those of load.go, and `none`. Replicas keep 16 MiB of history and gateways 1,000 entries, so nearly every read goes to the archive.
Each of the four cooperatives has ACCOUNTS=50000 accounts. net.py has the other variables.
"""

from net import *

length = int(env("LENGTH", 10))
n = Net(1, 4, int(env("ACCOUNTS", 50000)), limits={"history_bytes": 16 << 20})
n.serve(range(4), "--cached-entries", 1000)
print("filled", n.load("fill", range(4), f"{sys.argv[1]}:{sys.argv[2]}", "-ids", W / "ids").end().sum()["committed"])
time.sleep(int(env("REST", 3)))
for case in sys.argv[3:]:
    kind, reads, most = (case.split(":") + [""])[:3]
    gateway = [n.gateways[10000]]
    was = cpu(n.replicas.values()), cpu(gateway)
    loads = [n.load("own", [0], f"500:{length}"), n.load("others", [1, 2, 3], f"1500:{length}")]
    if kind != "none":
        loads.append(n.load("reads", [0], f"{reads}:{length}", "-read", kind, "-most", most or 256, "-ids", W / "ids", "-tick", 5))
    loads[-1].until(length)
    used = [round((b - a) / length, 2) for a, b in zip(was, (cpu(n.replicas.values()), cpu(gateway)))]
    own, _, *read = [it.end().sum(1, length) for it in loads]
    line = f"{case} cores {used[0]}+{used[1]} payers p99 {own['p99']} worst {own['worst_p99']} failed {own['offered'] - own['committed']}"
    for it in read:
        line += f" | reads/s {it['goodput']} p99 {it['p99']} wrong {it['aborted']} 5xx {it['unknown']}"
    print(line, *([str(loads[-1].notes)[:200]] if env("NOTES") else []))
