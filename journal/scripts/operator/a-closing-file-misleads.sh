#!/usr/bin/env bash
# A successor is planned from closing.csv with --units major. WAY=held: a frozen account has a reservation.
# WAY=last: the last cooperative has no account. CONTROL=1 leaves out the flag, the freeze, or the emptiness.
. "$(dirname "$0")/lib.sh"
printf 'account,balance\n0:1,10000\n1:1,10000\n2:1,10000\n%s,10000\n' "$([[ $CONTROL ]] && echo 3:1 || echo 1:2)" >o.csv
OPENING=$W/o.csv network 1
if [[ ${WAY:-} == held ]]; then
  must "$T" reservation make --dir net --from 1:1 --to 2:1 --amount 5.00 --seconds 600
  [[ $CONTROL ]] || must "$T" account freeze 1:1 --dir net
fi
must "$T" archive export --dir net --balances-only --live --out closing; mkdir next; cd next
plan() { "$T" deploy plan --machines ../machines.csv --shards 1 --opening-csv ../closing/closing.csv "$@" >out 2>&1; }
case ${WAY:-units} in
  held) line=$(grep ^1:1, ../closing/closing.csv); [[ $line == *held* ]] && right "$line" || wrong "$line" ;;
  last) plan || cannot "$(cat out)"; line=$(grep ^cooperatives plan.toml)
    [[ $line == *,*,*,* ]] || grep -q '3 cooperatives' out && right "$line" || wrong "the plan has $line, and does not say so" ;;
  units) plan --units "$([[ $CONTROL ]] && echo minor || echo major)" && ! grep -q ' 400.00' out && wrong "$(grep opens out)"
    right "$(head -3 out)" ;;
esac
