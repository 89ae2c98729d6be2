#!/usr/bin/env bash
# `archive verify` calls a store whole although its object in indexes/ is junk. The control spoils a segment instead.
. "$(dirname "$0")/lib.sh"
network 1
for i in $(seq 200); do
  compgen -G "store/1/*/0/segments/000000/000/015" >/dev/null && break
  "$T" transfer --dir net --from 0:1=0.01 --to 1:1=0.01 >/dev/null 2>&1; sleep 1
done
sleep 20; stop; must "$T" archive verify --dir m1
object=$(echo store/1/*/0/$([[ $CONTROL ]] && echo segments || echo indexes)/000000/000/015); [[ -s $object ]] || cannot "there is no $object"
echo junk >$object
"$T" archive verify --dir m1 | head -1; [[ ${PIPESTATUS[0]} == 0 ]] && wrong "verify exits 0 with $object spoiled"
right "verify finds it"
