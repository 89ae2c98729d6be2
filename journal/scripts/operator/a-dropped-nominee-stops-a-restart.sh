#!/usr/bin/env bash
# A machine has a seat, and the folder of a nominee that the council has dropped for another. WAY=unnominated: that has yet to be
# nominated. `deploy restart` must restart the seated replica. WAY=reboot restarts the supervisor first. CONTROL=1: it stays the nominee.
. "$(dirname "$0")/lib.sh"
network 2; seat=$(basename m1/replicas/0-*); own=$(basename m1/replicas/1-*)
make() { mkdir -p $1 store/$1; cp net/network.toml $1; must "$T" amend --dir $1 new-replica $2; must "$T" deploy archive --dir $1 "$W/store/$1"; }
name() { must "$T" amend --dir net nominate $2 --key "$(cat $1/replicas/$2/key.pub)" --address $3; cp net/network.toml $1; }
make m8 $own; name m8 $own 127.0.1.8:$PORT; up 8; must "$T" amend --dir net seat $own --timeout 60
make m8 $seat
if [[ ${WAY:-} != unnominated ]]; then
  name m8 $seat 127.0.1.8:$((PORT + 1)); sleep 4
  [[ $CONTROL ]] || { make m9 $seat; name m9 $seat 127.0.1.9:$PORT; sleep 4; }
fi
[[ ${WAY:-} == reboot ]] && { down 8; up 8; sleep 3; }
"$T" deploy restart --dir m8 --timeout 40 >out 2>&1 && grep -q "$own votes again" out && right "$(cat out)"
wrong "$(cat out; tail -n 3 m8.log m8/logs/$seat.log)"
