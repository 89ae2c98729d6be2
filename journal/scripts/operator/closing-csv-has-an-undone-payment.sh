#!/usr/bin/env bash
# A shard is resumed without operator 7, whose store has a snapshot of a lost block. `export --balances-only` of that store, under the manifest
# with the resume, writes a closing.csv with the payment that was undone. In the control that store has the lost blocks, but no snapshot of one.
. "$(dirname "$0")/lib.sh"
network 2
must "$T" transfer --dir net --from 1:1=1.00 --to 3:1=1.00; sleep 16
for n in 1 2 3 4 5 6; do mv store/$n store/$n.away; : >store/$n; done
must "$T" transfer --dir net --from 1:7=500.00 --to 3:9=500.00
# The runbook's way to a new snapshot. Otherwise one comes after every 8 MiB of blocks.
[[ $CONTROL ]] || rm store/7/*/1/backup/head; sleep 16
stop; for n in 1 2 3 4 5 6; do rm store/$n; mv store/$n.away store/$n; done
rm -rf m?/replicas/1-*/data; for n in 1 2 3 4 5 6; do up $n; done; sleep 2; halt
must "$T" archive rebuild --dir net --shard 1 $(printf -- '--archive store/%s ' 1 2 3 4 5 6) --out rebuilt --json $("$T" archive rebuild --help | grep -om1 -- --accept-loss)
height=$(grep '^{' last.out | jq '.shards[0].height') keys=()
for n in 1 2 3 4 5 6; do
  down $n; rm -rf m$n/replicas/1-*/data; must "$T" archive resume --dir m$n rebuilt/1.backup --accept-loss-after "$height"
  keys+=("$(cat m$n/replicas/1-*/resume.pub)"); up $n
done
must "$T" amend --dir net resume rebuilt/1.backup --timeout 60 --key "${keys[@]}"
rm -f net/client/heights.json; serving || cannot "no resume"
[[ $(balance 3:9) == 1000000 ]] || cannot "the resume did not undo the payment"
"$T" archive export --dir net --archive store/7 --balances-only --out closing; code=$?
"$T" archive verify --dir net --archive store/7 --shard 1 --json | jq -c "{resumed_at: $height, anchor: .shards[0].anchor}"
grep '^3:9,1050000,' closing/closing.csv && wrong "export exits $code, and closing.csv has a payment that the manifest's resume has undone"
right "no closing.csv has the undone payment"
