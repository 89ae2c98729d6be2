#!/usr/bin/env bash
# Five replicas' stores are down until they have no room. Two leaders go on proposing requests. CONTROL=1 leaves the stores up.
. "$(dirname "$0")/lib.sh"
prepare 1; sed -i -E 's/^(unarchived_bytes) = .*/\1 = 1048576/' m?/replicas/*/replica.toml; start
[[ $CONTROL ]] || for n in 1 2 3 4 5; do mv store/$n store/$n.away; : >store/$n; done
{ echo from,to,amount,reference; seq 20000 | awk '{ printf "0:%d,2:%d,1,%0130d\n", $1 % 20, $1 % 19, $1 }'; } >filler.csv
"$T" transfer --dir net --csv filler.csv --name filler --line-by-line --timeout 10 >filler.out 2>&1
sleep 12; paid=
for _ in 1 2 3 4 5; do "$T" transfer --dir net --from 2:1=1.00 --to 2:2=1.00 >pay.out 2>&1; paid+=$?; done
"$T" status --dir net; said=$?
case "$paid $said" in
  "00000 "[03] | "33333 1") right "the transfers exit $paid, and status $said" ;;
  *) wrong "the transfers exit $paid, and status $said: $(cat pay.out)" ;;
esac
