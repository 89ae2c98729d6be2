#!/usr/bin/env bash
# Shards 1 and 2 lose all disks just after a payment from 1 to 2, which only operator 7's store of shard 2 has. That store is away at first.
# Shard 1 is resumed. Then the store turns up, and shard 2 is rebuilt again with it. Nothing holds shard 2's backup against shard 1's resume.
# The control resumes shard 2 from the first rebuild. WAY=audit judges the audit that follows instead.
. "$(dirname "$0")/lib.sh"
stores() { printf -- '--archive store/%s ' "$@"; }
resume_from() { # SHARD FOLDER
  local n keys=() height=$(jq ".shards[] | select(.shard == $1).height" $2.json)
  for n in 1 2 3 4 5 6 7; do
    down $n; rm -rf m$n/replicas/$1-*/data
    "$T" archive resume --dir m$n $2/$1.backup --accept-loss-after $height >last.out 2>&1 && keys+=("$(cat m$n/replicas/$1-*/resume.pub)")
    up $n
  done
  "$T" amend --dir net resume $2/$1.backup --timeout 60 --key "${keys[@]}" >resume.out 2>&1 && rm -f net/client/heights.json
}
network 3
must "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00; sleep 22
for d in store/?/*/1 store/[1-6]/*/2; do mv $d $d.away; : >$d; done
must "$T" transfer --dir net --from 1:7=500.00 --to 2:9=500.00; sleep 9
stop; for d in store/?/*/?.away; do rm ${d%.away}; mv $d ${d%.away}; done
rm -rf m?/replicas/[12]-*/data; for n in 1 2 3 4 5 6 7; do up $n; done; sleep 2
must "$T" amend --dir net halt 1 2 --timeout 40
"$T" archive rebuild --dir net --shard 1 --shard 2 $(stores 1 2 3 4 5 6) --out first --json $("$T" archive rebuild --help | grep -om1 -- --accept-loss) >first.json || cannot "$(cat first.json)"
resume_from 1 first || cannot "$(cat resume.out)"
from=first
if [[ ! $CONTROL ]]; then
  "$T" archive rebuild --dir net --shard 2 $(stores 1 2 3 4 5 6 7) --timeout 40 --out second --json $("$T" archive rebuild --help | grep -om1 -- --accept-loss) >second.json; code=$?
  [[ $code == 1 ]] && right "rebuild refuses: $(cat second.json)"
  [[ $code == 0 ]] || cannot "$(cat second.json)"
  from=second
fi
resume_from 2 $from || { [[ $? == 2 && ! $CONTROL ]] && right "amend resume refuses: $(cat resume.out)"; cannot "$(cat resume.out)"; }
serving; head -1 status.log; sleep 3
payer=$(balance 1:7) payee=$(balance 2:9); [[ $payer$payee =~ ^[0-9]+$ ]] || cannot "no balances"
if [[ ${WAY:-} == audit ]]; then
  sleep 10; "$T" audit --dir net --json >audit.json; code=$?
  [[ $code == 0 && $(jq .balances audit.json) != 80000000 ]] && wrong "an idle network's audit exits 0 with $(jq -c '{balanced, total, balances, in_flight}' audit.json)"
  right "audit exits $code"
fi
for way in "1:2=1.00 --to 2:2=1.00" "2:3=1.00 --to 1:3=1.00" "2:9=10500.00 --to 0:9=10500.00"; do echo "$way: $("$T" transfer --dir net --from $way --timeout 15 2>&1 | sed -n 2p)"; done
((payer + payee == 2000000)) && right "the payer has $payer, and the payee $payee"
wrong "every step exited 0, and $((payer + payee - 2000000)) was made: the payer has $payer, and the payee $payee"
