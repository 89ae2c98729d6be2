#!/usr/bin/env bash
# Two exports of different cooperatives go into one folder at once. Each that exits 0 must find its tables there, if only set aside.
# CONTROL=1 runs them in turn.
. "$(dirname "$0")/lib.sh"
network 1; must "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00; sleep 15; stop
one() { "$T" archive export --dir m1 --cooperative $1 --out $2 >$2.$1.log 2>&1; }
sums() { find "$@" -type f ! -name '.tmp*' -exec md5sum {} + | cut -c-32 | sort -u; }
for c in 1 2; do one $c alone$c || cannot "$(cat alone$c.$c.log)"; done
for i in $(seq 40); do
  one 1 out$i & first=$!; [[ $CONTROL ]] && wait $first
  one 2 out$i; codes[2]=$?; wait $first; codes[1]=$?
  for c in 1 2; do
    [[ ${codes[c]} == 0 && $(comm -23 <(sums alone$c) <(sums out$i)) ]] && wrong "round $i: export $c exits 0, and a file of it is gone: $(ls out$i)"
  done
  ((codes[1] == 0 || codes[2] == 0)) || wrong "both failed: $(cat out$i.?.log)"
done
right "no file was lost"
