#!/usr/bin/env bash
# The replicas are on a disk that is mounted at replicas/. It drops out, which ends the replica, and is mounted again. Run it under `alone`.
. "$(dirname "$0")/lib.sh"
prepare 1; mv m1/replicas disk; mkdir m1/replicas; mount --bind disk m1/replicas || cannot mount; MOUNTED=$W/m1/replicas
start; pid=$(cat /proc/${MACHINES[1]}/task/*/children)
[[ $CONTROL ]] || umount -l m1/replicas
kill -9 $pid; sleep 3
[[ $CONTROL ]] || mount --bind disk m1/replicas
for _ in $(seq 30); do [[ $(metric 1 0 height) ]] && right "it runs again"; sleep 1; done
wrong "the replica is never started again. The supervisor's last words: $(tail -1 m1.log)"
