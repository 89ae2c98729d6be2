#!/usr/bin/env bash
# What OLD_BIN's command paid, declined or left unfinished, under a file's name, --name or --key, is not paid again.
. "$(dirname "$0")/lib.sh"
OLD=$(realpath "${OLD_BIN:?the binaries of 0.2.0}")/tallyport
T=$OLD network
n=0
for mode in '' --line-by-line; do for how in '' --name --key; do
  ((++n)); sheet f$n.csv 1:$n,2:${n}1,500,July 1:$n,2:${n}2,600,July
  case $how in --name) old=(--name n$n) ;; --key) old=(--key "$("$T" key)") ;; *) old=() ;; esac
  new=("${old[@]}"); [[ $how ]] || new=(--name f$n.csv)
  T=$OLD must 0 a f$n.csv $mode "${old[@]}"
  for machine in a b; do must 0 $machine f$n.csv $mode "${new[@]}"; done
  spent all 1:$n; ((all == 1100)) || fault "f$n paid $all."
done; done
sheet d.csv 1:20,2:1,500,D 1:20,2:2,1500000,D
T=$OLD must 1 a d.csv --line-by-line
"$T" transfer --dir a --from 1:21=9000.00 --to 1:20=9000.00 >/dev/null
for machine in b a; do must 1 $machine d.csv --line-by-line --name d.csv; done
{ echo from,to,amount; for n in $(seq 3000); do echo 1:30,2:$((n % 1000)),1; done; } >long.csv
"$OLD" transfer --dir a --csv long.csv --line-by-line >/dev/null & run=$!
must 0 b long.csv --line-by-line --name long.csv; wait $run || cannot "the old command failed"
spent all 1:30; ((all == 3000)) || fault "old and new at once paid $all."
verdict "nothing was paid again"
