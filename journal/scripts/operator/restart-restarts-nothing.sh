#!/usr/bin/env bash
# `deploy restart` runs where it cannot see the replicas' processes, as in a second container with the same volume.
# CONTROL=1: it runs beside them.
. "$(dirname "$0")/lib.sh"
network 1; before=$(cat m1/replicas/*/pid); apart=(unshare --pid --fork --mount-proc); [[ $CONTROL ]] && apart=()
"${apart[@]}" true || cannot "no unshare"
"${apart[@]}" "$T" deploy restart --dir m1 --timeout 20 >out 2>&1 || { [[ $CONTROL ]] && cannot "$(cat out)"; right "$(cat out)"; }
[[ $(cat m1/replicas/*/pid) == "$before" ]] && wrong "the same process runs, after exit 0 and: $(cat out)"
right "it has restarted"
