#!/usr/bin/env bash
# A network pays, and is moved to a new one. That is asked for a balance and positions of a time before the payment.
# CONTROL=1: the old network is asked.
. "$(dirname "$0")/lib.sh"
network 1; sleep 1; before=$(now); sleep 1
must "$T" transfer --dir net --from 1:1=500.00 --to 2:1=500.00; sleep 2; after=$(now)
if [[ ! $CONTROL ]]; then
  must "$T" archive export --dir net --balances-only --live --out closing; stop
  mkdir next; cd next; OPENING=$W/closing/closing.csv network 1
fi
faults=
"$T" balance --dir net 1:1 --before "$before" >out 2>&1 && ! grep -q 10000.00 out && faults+=" $(cat out) It had 10000.00."
"$T" positions --dir net 1 --from "$before" --before "$after" >out 2>&1 && ! grep -q -- -500.00 out && faults+=" $(tail -2 out) The net was -500.00."
[[ $faults ]] && wrong "$faults"; right "$(cat out)"
