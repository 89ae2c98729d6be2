#!/usr/bin/env bash
# Step 5 of the runbook's resume stands between two `systemctl` calls, and names no user. Run as root, `archive resume` exits 0, and
# leaves root's files in the service's folder, so that none of the machine's replicas starts. It needs root, and uses the user id 65534.
# The control runs the command as the folder's owner.
. "$(dirname "$0")/lib.sh"
[[ $EUID == 0 ]] || cannot "it needs root"
chmod 755 "$W"; cp "$T" tallyport; T=$W/tallyport
owner=(setpriv --reuid 65534 --regid 65534 --clear-groups)
"${owner[@]}" "$T" --version >/dev/null || cannot "another user cannot reach the scratch folder"
prepare 2; chown -R 65534:65534 m1 store/1
up() { $([[ $1 == 1 ]] && echo "${owner[@]}") "$T" supervise --dir m$1 >>m$1.log 2>&1 & MACHINES[$1]=$!; PIDS+=($!); }
start
must "$T" transfer --dir net --from 1:1=1.00 --to 3:1=1.00; sleep 16
lose_shard; halt
# Stricter than the first version: the backup is readable, and a refusal does not pass.
must() { [[ "$*" == *"resume --dir m1 "* ]] && { chmod -R a+rX rebuilt; [[ $CONTROL ]] && set -- "${owner[@]}" "$@"; }
  "$@" >last.out 2>&1 || cannot "$(tail -3 last.out)"; }
resume
for _ in $(seq 20); do [[ $(metric 1 0 ready)$(metric 1 1 ready) == 11 ]] && right "both of the machine's replicas are ready"; sleep 1; done
tail -2 m1.log; find m1 -uid 0 | xargs
wrong "archive resume exits 0, and leaves $(find m1 -uid 0 | wc -l) files of root's; ready on that machine: shard 0 '$(metric 1 0 ready)', shard 1 '$(metric 1 1 ready)'"
