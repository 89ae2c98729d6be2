#!/usr/bin/env bash
# Payrolls with an unquoted 1,250.755, and with HUF under CcyCode, on a network of euros. CONTROL=1 has 1,250.75, and Ccy.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1 --currency EUR
[[ $CONTROL ]] && last= column=Ccy || last=5 column=CcyCode
printf 'from,to,amount,note\n0:1,1:1,1,250.75%s\n' "$last" >a.csv
printf 'from,to,amount,%s\n0:1,1:2,5.00,EUR\n0:1,1:3,9.00,HUF\n' $column >b.csv
paid=; for f in a b; do t transfer --dir coops --csv $f.csv --name $f --units major && paid+=" $f.csv"; done
[[ $paid ]] && wrong "paid:$paid"; right "both are refused"
