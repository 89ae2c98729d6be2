#!/usr/bin/env bash
# N8. The money runs out before a payroll's last line. The clerk changes the paying account, in every line, to one
# at another cooperative, and runs the file under the same name. The paid lines are paid again.
# CONTROL=1: the new account is at the same cooperative.
. "$(dirname "$0")/lib.sh"
network
"$T" transfer --dir a --from 1:7=8000.00 --to 1:9=8000.00 >/dev/null || cannot "a single transfer failed"
sheet july.csv 1:7,2:1,50000,July 1:7,2:2,60000,July 1:7,2:3,300000,July
must 1 a july.csv --line-by-line --name july
control && payer=1:8 || payer=3:7
sed -i "s/^1:7,/$payer,/" july.csv
for flag in '' --correction; do for machine in b a; do pay $machine july.csv --line-by-line --name july $flag; done; done
gain got 2:1
((got > 50000)) && wrong "the same name on the same machine exited $code, and 2:1 got $got where 50000 is due"
gain last 2:3; ((last == 300000)) || wrong "the correction exited $code, and 2:3 got $last where 300000 is due"
right "the changed file exited $code, and 2:1 got $got"
