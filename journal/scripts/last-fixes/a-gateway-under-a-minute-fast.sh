#!/usr/bin/env bash
# A gateway whose clock is FAST seconds fast (55) starts in a stall of STALL seconds (8), and is sent a fresh key.
# CONTROL=1: its clock is right.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(1)
FAST, STALL = 0 if CONTROL else int(os.environ.get("FAST", 55)), int(os.environ.get("STALL", 8))
three = shard(0, range(3)); pause(*three)
g = gateway(0, ready=False, env=clock(FAST))
(timer := threading.Timer(STALL, lambda: resume(*three))).start()
names, body = [key(f"fresh{n}") for n in range(4)], legs("0:1", "1:1", 100)
def post(g, name, query=""):
    code, answer = g.call("/v1/transfers" + query, body, name)
    return code, answer.get("reason") or answer.get("type") or answer.get("status")
with ThreadPoolExecutor(4) as pool: first = list(pool.map(lambda it: post(g, *it), zip(names, ["?wait=0", "?wait=0", "", ""])))
timer.join(); sleep(8); kill("gateway-c0")
g = gateway(0); then = [post(g, it) for it in names]
(right if all(it[0] == 200 for it in then) else wrong)(f"first {first}, and with a right clock {then}")
PY
