#!/usr/bin/env bash
# Shards 1 and 2 go down just after a payment from 1 to 2, which no store has. Both are halted and rebuilt, and shard 1 is resumed.
# Shard 2's disks turn up, and its replicas run for a while, so they follow the amendments. Then shard 2 is rebuilt again and resumed.
# The control never starts those disks.
. "$(dirname "$0")/operator.sh"
stores=$(printf -- '--archive store/%s ' 1 2 3 4 5 6 7)
resume_from() { # SHARD FOLDER
  local n keys=() height=$(jq ".shards[] | select(.shard == $1).height" $2.json)
  stop; rm -rf m?/replicas/$1-*/data
  for n in 1 2 3 4 5 6 7; do
    must "$T" archive resume --dir m$n $2/$1.backup --accept-loss-after $height; keys+=("$(cat m$n/replicas/$1-*/resume.pub)")
  done
  for n in 1 2 3 4 5 6 7; do up $n; done; sleep 4
  "$T" amend --dir net resume $2/$1.backup --timeout 60 --key "${keys[@]}" >resume.out 2>&1 && rm -f net/client/heights.json
}
all_up() { for n in 1 2 3 4 5 6 7; do up $n; done; sleep 4; }
network 3
must "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00; sleep 22
for d in store/?/*/[12]; do mv $d $d.away; : >$d; done
must "$T" transfer --dir net --from 1:7=500.00 --to 2:9=500.00; sleep 2
stop; for d in store/?/*/?.away; do rm ${d%.away}; mv $d ${d%.away}; done
rm -rf m?/replicas/1-*/data; for n in 1 2 3 4 5 6 7; do mkdir disk$n; mv m$n/replicas/2-*/{data,lineage} disk$n; done; all_up
must "$T" amend --dir net halt 1 2 --timeout 40
"$T" archive rebuild --dir net --shard 1 --shard 2 $stores --out first --json $("$T" archive rebuild --help | grep -om1 -- --accept-loss) >first.json || cannot "$(cat first.json)"
resume_from 1 first || cannot "$(cat resume.out)"
if [[ ! $CONTROL ]]; then
  stop; for n in 1 2 3 4 5 6 7; do r=$(echo m$n/replicas/2-*); rm -rf $r/data; mv disk$n/* $r; done; all_up; sleep 5
  for _ in $(seq "${TRIES:-0}"); do "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00 >/dev/null 2>&1 & sleep 0.15; done
  "$T" transfer --dir net --from 2:1=1.00 --to 2:2=1.00 | head -2; sleep 20
  stop; rm -rf m?/replicas/2-*/data; all_up
fi
"$T" archive rebuild --dir net --shard 2 $stores --timeout 40 --out second --json >second.json; code=$?
[[ $code == 1 ]] && grep -q "make money" second.json && right "rebuild refuses: $(cat second.json)"
[[ $code == 0 ]] || cannot "$(cat second.json)"
resume_from 2 second || cannot "$(cat resume.out)"
serving; head -1 status.log; sleep 3
payer=$(balance 1:7) payee=$(balance 2:9); [[ $payer$payee =~ ^[0-9]+$ ]] || cannot "no balances"
"$T" audit --dir net | head -3
((payer + payee == 2000000)) && right "the payer has $payer, and the payee $payee"
wrong "every step exited 0, and $((payer + payee - 2000000)) was made: the payer has $payer, and the payee $payee"
