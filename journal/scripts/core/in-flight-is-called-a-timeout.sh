#!/usr/bin/env bash
# A transfer commits at home just as its payee's shard stalls. The command's syncs then take 100 ms. CONTROL=1: none is made. Needs strace.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network()
must("transfer --dir c0 --from 0:1=1.00 --to 1:1=1.00"); must("transfer --dir c1 --from 1:3=1.00 --to 0:1=1.00")
line = "transfer --dir c0 --from 0:2=3.00 --to 1:1=3.00 --json --timeout 6"
command = subprocess.Popen([T, *line.split()], stdout=subprocess.PIPE)
pause("1-0", "1-3", "1-4"); sleep(2)
fault = "retval=0" + ("" if CONTROL else ":delay_enter=100ms")
subprocess.run(["strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync", f"-einject=fsync,fdatasync:{fault}", f"-p{command.pid}"], check=True)
answer = json.loads(command.communicate()[0])
if must("balance --dir c0 0:2 --json").json["balance"] != 1000000 - 300: cannot("home did not commit")
(right if answer.get("outcome") == "in_flight" else wrong)(f"the payer is debited, and the answer is {answer.get('doubt') or answer}")
PY
