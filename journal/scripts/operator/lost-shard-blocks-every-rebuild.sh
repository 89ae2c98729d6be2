#!/usr/bin/env bash
# Shard 1 is lost for good, and halted. Idle shard 2, which never dealt with it, then loses its disks, and cannot be rebuilt. In the control shard 1 runs.
. "$(dirname "$0")/lib.sh"
lose() { local n; stop; rm -rf m?/replicas/$1-*/data "${@:2}"; for n in 1 2 3 4 5 6 7; do up $n; done; sleep 2; must "$T" amend --dir net halt $1 --timeout 40; }
network 3
[[ $CONTROL ]] || { sleep 8; lose 1 store/?/*/1; }
must "$T" transfer --dir net --from 2:1=1.00 --to 2:2=1.00; sleep 20
lose 2
rebuild() { "$T" archive rebuild --dir net "$@" $(printf -- '--archive store/%s ' 1 2 3 4 5 6 7) --out rebuilt >rebuild.out 2>&1; echo "$*: exit $?"; head -3 rebuild.out; }
rebuild --shard 2; [[ -e rebuilt/2.backup ]] || rebuild --shard 1 --shard 2
[[ -e rebuilt/2.backup ]] && right "shard 2 is rebuilt"
wrong "shard 2 cannot be rebuilt, although all seven stores have all of it"
