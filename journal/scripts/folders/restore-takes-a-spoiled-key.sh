#!/usr/bin/env bash
# One replica's key in a backup is shredded, as the runbook has it for a replaced replica. The control deletes it.
. "$(dirname "$0")/lib.sh"
prepare 2; seat=$(basename m1/replicas/0-*); shred ${CONTROL:+-u} m1/replicas/$seat/key
"$T" deploy restore --dir new --from m1 >out 2>&1 || right "it refuses"
[[ -e new/replicas/$seat ]] && wrong "$(grep 'replicas here' out)"
grep -qx "  m1/replicas/$seat" out && right "it is named as left"; cannot "$(cat out)"
