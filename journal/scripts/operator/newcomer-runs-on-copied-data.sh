#!/usr/bin/env bash
# In the folder of an operator whom the council has seated, `tallyport replica` starts on data that was copied back by hand. The control does it in a founder's.
. "$(dirname "$0")/lib.sh"
network 1; replace
n=8; [[ $CONTROL ]] && n=2
r=$(echo m$n/replicas/0-*)
down $n; cp -a $r/data old; up $n; sleep 2
must "$T" transfer --dir net --from 0:1=1.00 --to 2:1=1.00
down $n; rm -r $r/data; cp -a old $r/data
timeout 5 "$T" replica $r >replica.out 2>&1
grep 'is a copy' replica.out && right "it refuses the copy"
grep '"recovered"' replica.out && wrong "it starts on the copy"
cannot "$(tail -2 replica.out)"
