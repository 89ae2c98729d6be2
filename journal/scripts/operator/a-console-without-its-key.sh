#!/usr/bin/env bash
# A console's only key is replaced elsewhere. It must call no shard stalled until the replicas really hang. CONTROL=1 replaces no key.
. "$(dirname "$0")/lib.sh"
network 1; cp -a net stale
"$T" console --dir stale --as 1 >console.log 2>&1 & PIDS+=($!); sleep 2
[[ $CONTROL ]] || must "$T" amend --dir net rekey 1
stalled() { curl -s -m 10 127.0.0.1:8300/metrics | grep -q '^tallyport_shard_serving.* 0$'; }
for _ in $(seq 20); do stalled && wrong "it calls a running shard stalled"; sleep 1; done
replicas=$(ps -o pid= --ppid "${MACHINES[*]}"); kill -STOP $replicas; sleep 12
time stalled; said=$?; kill -CONT $replicas
((said == 0)) && right "it called only the hanging shard stalled" || wrong "it missed a true stall"
