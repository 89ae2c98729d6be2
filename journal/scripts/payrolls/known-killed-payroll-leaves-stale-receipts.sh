#!/usr/bin/env bash
# W20's rest. June's receipts are in a folder. July's payroll is given the same folder, and is killed before it
# has sent anything. June's commits stay under July's line numbers, and `verify` accepts them. Two cases:
#  1. It is killed after two seconds, while it waits for the rest of its file from a pipe.
#  2. It is killed while it sets June's 3,000 receipts aside, one by one.
# CONTROL=1: each is killed later, while it waits for a stalled shard.
. "$(dirname "$0")/lib.sh"
network
month() { echo from,to,amount,reference; for n in $(seq 0 2999); do echo "1:7,2:$((n % 1000)),$((100 + n / 1000)),$1"; done; }
month June >june.csv; month July >july.csv
must 0 a june.csv --line-by-line --name june --receipts piped
"$T" verify piped/2.receipt --network a/network.toml | grep -q June || cannot "June has no receipt"
cp -r piped filed
control && pause 1
judge() { # FOLDER WHEN
  control && sleep 8
  kill -KILL $run || cannot "July's run had ended"; wait $run 2>/dev/null
  local left=("$1"/*.receipt)
  [[ -e ${left[0]} ]] && "$T" verify "${left[0]}" --network a/network.toml | grep -q June &&
    fault "Killed $2: ${#left[@]} of June's 3000 commits stay, and verify accepts them."
}

mkfifo pipe; exec 3<>pipe
"$T" transfer --dir a --csv - --expect-count 999 --line-by-line --name july --receipts piped --timeout 60 <pipe >/dev/null 2>&1 3>&- & run=$!
head -1000 july.csv >&3
control && exec 3>&-
sleep 2; judge piped "while reading a pipe"

"$T" transfer --dir b --csv july.csv --line-by-line --name july --receipts filed --timeout 60 >/dev/null 2>&1 & run=$!
first=filed/$(ls -U filed | head -1) end=$((SECONDS + 20))
while [[ -e ${first%%.receipt*}.receipt ]] && ((SECONDS < end)); do :; done
judge filed "while setting receipts aside"
verdict "no receipt of June's was left in July's files"
