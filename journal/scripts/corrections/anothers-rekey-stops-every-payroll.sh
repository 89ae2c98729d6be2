#!/usr/bin/env bash
# Cooperative 3 replaces its key on another machine. A folder that still has the old one can pay no payroll of
# cooperative 1, and is told no way on. CONTROL=1: no key is replaced.
. "$(dirname "$0")/lib.sh"
"$T" dev --dir a --shards 2 --cooperatives 4 --no-gateways >dev.log 2>&1 & PIDS+=($!)
for _ in $(seq 60); do "$T" status --dir a >/dev/null 2>&1 && break; sleep 0.5; done
mkdir b; cp -a a/network.toml a/cooperatives b || cannot "$(cat dev.log)"
control || "$T" amend --dir a rekey 3 >/dev/null || cannot "no rekey"
sheet july.csv 1:7,2:1,500,July 1:7,2:2,600,July
for _ in 1 2; do pay b july.csv --name july; done
[[ $code != 0 ]] && grep -q -e --as out && pay b july.csv --name july --as 1
[[ $code == 0 ]] || wrong "it exited $code: $(cat out)"
right "it was paid"
