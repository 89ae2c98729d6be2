#!/usr/bin/env bash
# Two `amend rekey` run at once in one folder. One exits 0, and the folder is left without the key in force.
# CONTROL=1 runs them in turn.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1
renew() { # A recovery key has 16 uses.
  rm -f rec.key
  newkey rec.key; newkey first.key
  SHOW=0 amend replace-key 1 --key "$(cat first.key.pub)" --recovery-key "$(cat rec.key.pub)" || cannot "no recovery key"
  mv first.key coops/cooperatives/1.key; must amend --dir coops show
}
rekey() { SHOW=1 t amend --dir coops --timeout 6 rekey 1 --recovery-key rec.key; }
for round in $(seq 0 39); do
  ((round % 5)) || renew
  rekey & a=$!; [[ $CONTROL ]] && wait $a; sleep 0.00$((round % 9 + 1)); rekey; b=$?; wait $a; a=$?
  ((a && b)) && wrong "neither exits 0"
  SHOW=1 t transfer --dir coops --from 1:1=1.00 --to 2:1=1.00 || wrong "in round $round they exit $a and $b, and the cooperative cannot pay"
done
right "it can pay after each round"
