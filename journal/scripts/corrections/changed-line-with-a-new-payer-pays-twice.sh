#!/usr/bin/env bash
# One line is declined. The books export the payroll again from another account, and meanwhile a person who was paid
# has a new account. The file lacks a paid line, so it must exit 2. That person is paid again, with exit 0.
# It is tried with a further paid line, and with only the declined one. CONTROL=1: the payer stays.
. "$(dirname "$0")/lib.sh"
network
for n in 1 2; do
  lines=(1:${n}7,2:${n}1,50000,July 1:${n}7,2:99999,70000,July); ((n == 1)) && lines+=(1:17,2:12,60000,July)
  ((n == 2)) && lines[1]=1:27,2:23,1100000,July
  sheet $n.csv "${lines[@]}"; must 1 a $n.csv --line-by-line --name july$n
done
for n in 1 2; do
  control || sed -i "s/^1:${n}7,/1:${n}8,/" $n.csv
  sed -i "s/,2:${n}1,/,3:${n}1,/; s/2:99999/2:13/; s/1100000/110000/" $n.csv
  pay a $n.csv --line-by-line --name july$n --correction
  [[ $code == 3 ]] && cannot "exit 3"
  gain got 3:${n}1; ((got)) && fault "Case $n exited $code, and paid July's wages to 2:${n}1 and to 3:${n}1."
done
verdict "both files were refused"
