#!/usr/bin/env bash
# Two employers of one cooperative both use `wages.csv`. The second one's is declined. The first one's next file
# has a newcomer, and must be refused as perhaps another week's. It pays only the newcomer, and exits 0.
# It waits for two claims to end, so it takes two to three minutes.
# CONTROL=1: the second employer has the funds.
. "$(dirname "$0")/lib.sh"
network
mkdir first second
sheet first/wages.csv 1:7,2:1,50000,Wages 1:7,2:2,60000,Wages 1:7,2:3,70000,Wages
must 0 a first/wages.csv --line-by-line
control && amount=200000 ends=0 || amount=2000000 ends=1
sheet second/wages.csv 1:500,3:9,$amount,Salary
must $ends b second/wages.csv
echo 1:7,2:4,40000,Wages >>first/wages.csv
pay a first/wages.csv --line-by-line --name wages.csv
spent all 1:7; week=$((all - 180000))
[[ $code == 0 && $week != 220000 ]] && wrong "the second week exited 0 with $(field committed) lines committed, and paid $week of 220000"
[[ $code == 3 ]] && cannot "the second week ended with exit 3"
[[ $code == 2 ]] && ! grep -q -e "add --correction" out err && cannot "it was refused for another reason"
right "the second week exited $code, and paid $week"
