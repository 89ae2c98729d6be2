#!/usr/bin/env bash
# A console has several keys, and one cooperative replaces its own elsewhere. CONTROL=1 does that in the console's folder.
. "$(dirname "$0")/lib.sh"
network 1; cp -a net other
"$T" console --dir net --audit-every 2 >console.log 2>&1 & PIDS+=($!); sleep 2
must "$T" amend --dir "$([[ $CONTROL ]] && echo net || echo other)" rekey 1; sleep 3; since=$(date +%s)
for _ in $(seq 40); do
  curl -s 127.0.0.1:8300/metrics | grep -E '^tallyport_(shard_serving|audit)' >gauges
  grep -q 'serving.* 1$' gauges && (($(awk '/timestamp/ { print $2 }' gauges) > since)) && right "the console sees the shard, and audits"
  sleep 1
done
serving || cannot "the network is not up"
wrong "$(cat gauges)"
