#!/usr/bin/env bash
# `deploy restart` on a machine with a nominee exits 1, and calls its key wrong. The control seats the nominee first.
. "$(dirname "$0")/lib.sh"
network 1
if [[ $CONTROL ]]; then replace; else nominate; sleep 5; fi
before=$(cat m8/replicas/$SEAT/pid) || cannot "the nominee does not run"
"$T" deploy restart --dir m8 --timeout 40; code=$?
[[ $code == 0 && $(cat m8/replicas/$SEAT/pid) != "$before" ]] && right "it was restarted"
wrong "deploy restart exits $code, and has restarted nothing"
