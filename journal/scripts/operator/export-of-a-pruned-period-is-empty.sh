#!/usr/bin/env bash
# The first hour is exported with --until after it has been pruned. CONTROL=1: nobody prunes.
. "$(dirname "$0")/lib.sh"
until=$(now '+1 hour'); aged_network; [[ $CONTROL ]] || prune_all --yes
"$T" archive export --dir m1 --until "$until" --out first --json >out || right "it refuses: $(cat out)"
(($(jq .entries out) > 0)) && right "it has the rows"
wrong "exit 0, with no row: $(jq -c . out)"
