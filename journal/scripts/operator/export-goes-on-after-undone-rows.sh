#!/usr/bin/env bash
# Six stores are down. The seventh is exported, and then lost with the shard's disks. After the resume, the chain goes on.
# CONTROL=1: that store is not lost, so nothing is undone.
. "$(dirname "$0")/lib.sh"
paid() { must "$T" transfer --dir net --from 1:1=$1 --to 3:1=$1; }
exported() { # ROWS FLAGS
  for _ in $(seq 30); do serving; "$T" archive export --json "${@:2}" >out 2>err; code=$?
    ((code == 1 || code == 2)) && return 1; [[ $(jq .entries out) == "$1" ]] && return; sleep 2; done; cannot "$(cat out err)"
}
network 2; paid 1.00; sleep 25
for n in 2 3 4 5 6 7; do mv store/$n store/$n.away; : >store/$n; done
paid 7.00; exported 4 --dir m1 --out first || cannot "$(cat out)"; sleep 10
stop; for n in 2 3 4 5 6 7; do rm store/$n; mv store/$n.away store/$n; done
rm -rf m?/replicas/1-*/data net/client; [[ $CONTROL ]] || { rm -r store/1; cp -a store/2 store/1; }
for n in 1 2 3 4 5 6 7; do up $n; done; sleep 3; halt; resume
paid 2.00; exported 2 --dir m2 --after first --out second || { [[ $CONTROL ]] && wrong "$(cat out)"; right "it refuses: $(cat out)"; }
debits=$(python3 -c 'import pyarrow.parquet as p; print([(r["number"], r["amount"]) for f in ("first", "second") for r in p.read_table(f + "/entries.parquet").to_pylist() if r["cooperative"] == 1])')
[[ $debits == "[(1, 100), (2, 700), (3, 200)]" ]] && right "$debits"
wrong "exit 0. The chain's debits, by number, are $debits, and the account has $(balance 1:1)"
