#!/usr/bin/env bash
# A declined line is paid under another name. The mended file is then run under the first name, and its clerk
# does what the refusal says.
# CONTROL=1: nothing is paid under another name.
. "$(dirname "$0")/lib.sh"
network
sheet pay.csv 1:7,2:1,100,Wages 1:7,2:999999999,20,Wages
must 1 a pay.csv --line-by-line --name july
sheet rest.csv 1:7,2:2,20,Wages
control || must 0 a rest.csv --line-by-line --name rest
sheet pay.csv 1:7,2:1,100,Wages 1:7,2:2,20,Wages
must 2 a pay.csv --line-by-line --name july
grep -q "take out any line" out err && right "the refusal says to take out what was paid in another way"
grep -q -e "add --correction" out err || cannot "it was refused for another reason"
must 0 a pay.csv --line-by-line --name july --correction
gain got 2:2
((got == 20)) || wrong "2:2 was due 20, and got $got"
right "2:2 was paid once"
