#!/usr/bin/env bash
# One of a machine's two replicas is moved to another machine's address. After a restart its supervisor starts neither.
# In its own network that address leads nowhere. CONTROL=1 moves it to another port instead.
. "$(dirname "$(realpath "$0")")/lib.sh"
[[ $(ip -o link | wc -l) == 1 || $(ip -o link show up | wc -l) == 1 ]] || cannot "it needs a network of its own"
prepare 2
machine() { "$T" supervise --dir "$1" >>"$1.log" 2>&1 & PID[$1]=$!; }
for m in m?; do machine $m; done; healthy || cannot "the network did not start"
read -r moved other < <(ls m1/replicas | xargs)
to=192.0.2.8; [[ $CONTROL ]] && to=127.0.1.1
SHOW=1 amend address "$moved" --address $to:$((PORT + 50)) || cannot "the move failed"
sleep 3; down m1; machine m1; sleep 10; tail -4 m1.log
kill -0 "$(cat m1/replicas/$other/pid)" 2>/dev/null || wrong "replica $other, which was not moved, does not run"
right "replica $other runs"
