#!/usr/bin/env bash
# `archive verify` runs on each machine just after an amendment. WAY=stop stops the network first. CONTROL=1 amends nothing.
. "$(dirname "$0")/lib.sh"
network 1; sleep 8
for round in $(seq 12); do
  [[ $CONTROL ]] || must "$T" amend --dir net limits 1 --accounts 10$round
  if [[ ${WAY:-} == stop ]]; then stop; else sleep 0.$((RANDOM % 10)); fi
  verifiers=(); for n in 1 2 3 4 5 6 7; do "$T" archive verify --dir m$n >out$n 2>&1 & verifiers[n]=$!; done
  for n in 1 2 3 4 5 6 7; do wait "${verifiers[n]}" || wrong "round $round: $(cat out$n)"; done
  [[ ${WAY:-} == stop ]] && start
done
right "every store is whole"
