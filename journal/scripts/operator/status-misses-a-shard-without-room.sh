#!/usr/bin/env bash
# The stores are down until every replica has `unarchived_bytes` of history, so shard 0 starts nothing. CONTROL=1 leaves the stores up.
. "$(dirname "$0")/lib.sh"
prepare 2; sed -i -E 's/^(unarchived_bytes) = .*/\1 = 1048576/' m?/replicas/*/replica.toml; start
"$T" console --dir net >console.log 2>&1 & PIDS+=($!)
[[ $CONTROL ]] || stores_down
{ echo from,to,amount,reference; seq 20000 | awk '{ printf "0:%d,2:%d,1,%0130d\n", $1 % 20, $1 % 19, $1 }'; } >filler.csv
"$T" transfer --dir net --csv filler.csv --name filler --line-by-line --timeout 10 >filler.out 2>&1
sleep 12
"$T" transfer --dir net --from 2:1=1.00 --to 2:2=1.00 >pay.out 2>&1; paid=$?
"$T" status --dir net; said=$?
gauge=$(curl -s 127.0.0.1:8300/metrics | awk '$1 == "tallyport_shard_serving{shard=\"0\"}" { print $2 }')
[[ $CONTROL || $paid == 3 ]] || cannot "the shard still has room: $(cat pay.out)"
case "$paid $said $gauge" in
  "0 0 1" | "3 1 0") right "the transfer exits $paid, status $said, and shard_serving is $gauge" ;;
  *) wrong "the transfer exits $paid, status $said, and shard_serving is $gauge" ;;
esac
