#!/usr/bin/env bash
# A bureau moves a half-paid payroll to a payer of another cooperative, and finishes it. Then each cooperative's
# machine, with only its own key, runs its own file again. Both pay again. CONTROL=1: they have both keys.
. "$(dirname "$0")/lib.sh"
network; cp -a b c
control || rm b/cooperatives/[012].key c/cooperatives/[023].key
"$T" transfer --dir a --from 1:7=8000.00 --to 1:9=8000.00 >/dev/null || cannot "a single transfer failed"
sheet july.csv 1:7,2:1,50000,July 1:7,2:3,300000,July
must 1 a july.csv --line-by-line --name july
sed s/^1:7,/3:7,/ july.csv >moved.csv
must 0 a moved.csv --line-by-line --name july --correction
"$T" transfer --dir a --from 1:9=8000.00 --to 1:7=8000.00 >/dev/null || cannot "a single transfer failed"
pay b moved.csv --line-by-line --name july --correction; [[ $code == 3 ]] && cannot "exit 3"
gain got 2:1; ((got > 50000)) && fault "The same command exited $code, and 2:1 got $got where 50000 is due."
pay c july.csv --line-by-line --name july --retry-declined; [[ $code == 3 ]] && cannot "exit 3"
gain got 2:3; ((got > 300000)) && fault "The original exited $code, and 2:3 got $got where 300000 is due."
verdict "nobody was paid twice"
