#!/usr/bin/env bash
# A payroll is paused, as by Ctrl-Z. `balance` in the same folder must still answer. CONTROL=1: it is not paused.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
open("pay.csv", "w").write("from,to,amount\n" + "".join(f"2:{n % 50},1:{n % 900},{1 + n // 900}\n" for n in range(30000)))
name = "--name march" if "--name" in run("transfer --help").text else ""
spawn("pay", f"transfer --csv pay.csv --dir c2 --line-by-line {name}"); sleep(2.5)
results = []
while len(results) < 15 and PROCESSES["pay"].poll() is None:
    if not CONTROL: pause("pay")
    done = run("balance 2:8 --dir c2 --timeout 8"); results.append((done.returncode, round(done.took, 1)))
    if done.returncode: said = done.text
    resume("pay"); sleep(0.13)
print(results)
if len(results) < 3: cannot("the payroll has ended: " + open("pay.log").read()[-400:])
if bad := [it for it in results if it[0]]: wrong(f"{len(bad)} of {len(results)} reads of a healthy shard failed: {said}")
right("every read was answered")
PY
