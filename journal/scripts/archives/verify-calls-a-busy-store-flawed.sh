#!/usr/bin/env bash
# While a payroll runs, and with no fault, `archive verify` and `archive export` exit 1: "segment N is missing". The control waits for the payroll's end.
. "$(dirname "$0")/lib.sh"
network 1
{ echo from,to,amount,reference; seq 50000 | awk '{ printf "0:%d,3:%d,1,%0130d\n", $1 % 20, $1 % 19, $1 }'; } >pay.csv
sleep 7; "$T" transfer --dir net --csv pay.csv --name once --line-by-line --timeout 60 >pay.out 2>&1 & payroll=$!; PIDS+=($!)
[[ $CONTROL ]] && { wait $payroll; sleep 15; }
flawed=0 runs=0
while ((runs < 14)) || kill -0 $payroll 2>/dev/null; do
  n=$((runs++ % 7 + 1)); "$T" archive verify --dir m$n --json >verify.json
  [[ $? == 1 ]] && { echo "store $n: $(jq -c '.shards[0].flaws' verify.json)"; ((++flawed)); }
  sleep 0.2
done
sleep 15
for n in 1 2 3 4 5 6 7; do must "$T" archive verify --dir m$n; [[ $(metric $n 0 archive_repairs_total) == 0 ]] || cannot "store $n was repaired"; done
((flawed)) && wrong "$flawed of $runs runs called a sound store flawed. All are whole now, with no repair"
right "none of $runs runs found a flaw"
