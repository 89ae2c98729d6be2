#!/usr/bin/env bash
# A payroll has payers at two cooperatives, and one runs short. The other's clerk, who has only that one's key, moves
# every line to its account and gives --correction. The first payer's paid line is paid again, with exit 0.
# CONTROL=1: that clerk has both keys.
. "$(dirname "$0")/lib.sh"
network
control || rm b/cooperatives/[012].key
"$T" transfer --dir a --from 1:7=8000.00 --to 1:9=8000.00 >/dev/null || cannot "a single transfer failed"
sheet july.csv 1:7,2:1,50000,July 3:7,2:2,60000,July 1:7,2:3,300000,July
must 1 a july.csv --line-by-line --name july
sed -i s/^1:7,/3:7,/ july.csv
pay b july.csv --line-by-line --name july
grep -q -e "add --correction" out && pay b july.csv --line-by-line --name july --correction
[[ $code == 3 ]] && cannot "exit 3"
gain got 2:1; ((got > 50000)) && wrong "the correction exited $code, and 2:1 got $got where 50000 is due"
right "it exited $code, and 2:1 got $got"
