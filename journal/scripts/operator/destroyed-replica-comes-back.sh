#!/usr/bin/env bash
# A replica is replaced, and its folder is destroyed as the runbook says. At the next restart of the machine's other replica the supervisor
# makes the folder again, without a key. The machine's commands fail from then on, and so does `deploy restore` of its backups.
# WAY=backup destroys the key in an earlier backup instead, as the runbook also says. The control destroys nothing.
. "$(dirname "$0")/lib.sh"
network 2; down 1; cp -a m1 backup; up 1; replace
if [[ ${WAY:-} == backup ]]; then
  [[ $CONTROL ]] || rm backup/replicas/$SEAT/key
else
  [[ $CONTROL ]] || rm -r m1/replicas/$SEAT
  must "$T" deploy restart --dir m1; sleep 2
  "$T" deploy restart --dir m1 || failed+=" restart"
  "$T" archive verify --dir m1 >/dev/null; [[ $? == 2 ]] && failed+=" verify"
  down 1; rm -r backup; cp -a m1 backup
fi
"$T" deploy restore --dir restored --from backup || failed+=" restore"
[[ ${failed:-} ]] && wrong "these fail for the machine's other replica:$failed"
right "the machine's other replica can be restarted and restored"
