#!/usr/bin/env bash
# A user made a machine's keys, and root runs 0.2.0 in that folder, as with sudo or a container. Then comes the upgrade.
# WAY=gateway does the same with a gateway, and WAY=command with payments. In the control the folder is root's.
. "$(dirname "$0")/lib.sh"
NEW=$T; T=${OLD_BIN:?the binaries of 0.2.0}/tallyport; chmod 755 .
prepare 1; [[ $CONTROL ]] || chown -R 1:1 m1 net
start
case ${WAY:-} in
gateway)
  gateway 1; pay 1 $(now)/a 1:7 3:9 5; kill $GATEWAY; wait $GATEWAY
  timeout 8 "$NEW" gateway --dir net --as 1 --listen 127.0.0.1:18011 >new.log 2>&1; [[ $? == 124 ]] || wrong "$(tail -2 new.log)";;
command)
  must "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00
  "$NEW" transfer --dir net --from 1:1=2.00 --to 2:1=2.00 >new.log 2>&1 || wrong "$(tail -2 new.log)";;
*)
  down 1; T=$NEW; : >m1.log; up 1; sleep 8
  [[ $(metric 1 0 height) ]] || wrong "$(tail -2 m1.log)";;
esac
right "it goes on"
