#!/usr/bin/env bash
# A cooperative has entries from three minutes. A seat is changed, and two replicas hang. A payroll of two lines must still
# end within 10 s. CONTROL=1: no seat is changed.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
g, end = gateway(2), time.time() + 170
def trade(n):
    while time.time() < end: g.call("/v1/transfers", legs(f"2:{n}", "1:1", 1), key(f"t{n}"))
list(ThreadPoolExecutor(4).map(trade, range(4)))
open("pay.csv", "w").write("from,to,amount\n2:7,1:7,5\n2:7,1:8,5\n")
def payroll(name):
    done = run(f"transfer --csv pay.csv --dir c2 --name {name}", 200)
    print(f"{name}: exit {done.returncode} after {done.took:.1f} s")
    return done.returncode == 0 and done.took <= 10
print("height", states()["0-0"].get("height")); payroll("before") or cannot("the first payroll failed")
if not CONTROL:
    nominate("0-1"); must("amend --dir aud seat 0-1 --timeout 60"); sleep(10)
is_quick = payroll("with-all-seven")
pause("0-3", "0-5"); sleep(2)
(right if payroll("with-two-hanging") and is_quick else wrong)("those were the times of a payroll of two lines")
PY
