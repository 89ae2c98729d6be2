#!/usr/bin/env bash
# A payroll is paid as one transfer. A copy with some of the same lines must be refused. It is paid, in two cases:
#  1. Each person has two lines, wages and overtime. The copy corrects the overtime.
#  2. Two cooperatives' accounts pay. The copy has only the second one's lines, one of them corrected.
# CONTROL=1: overtime goes to other accounts, and both payers are of one cooperative.
. "$(dirname "$0")/lib.sh"
network
# again FILE NAME: with no name, and with the original's on both machines, as a correction too.
again() { pay a "$1"; for machine in a b; do for flag in "" --correction; do pay $machine "$1" --name "$2" $flag; done; done; }
control && extra=3 second=1:8 || extra=2 second=2:8

sheet july.csv 1:7,2:{11,12,13},100000,July 1:7,$extra:{11,12,13},5000,July
sheet 'july (1).csv' 1:7,2:{11,12,13},100000,July 1:7,$extra:{11,12,13},7500,July
must 0 a july.csv
again 'july (1).csv' july.csv
gain got 2:11
((got >= 200000)) && fault "Two lines each: the copy exited $code, and 2:11 got $got where at most 107500 is due."

sheet group.csv 1:9,3:21,90000,Group $second,3:22,80000,Group $second,3:23,70000,Group
sheet branch.csv $second,3:22,80000,Group $second,3:23,71000,Group
must 0 a group.csv
again branch.csv group.csv
pay b branch.csv --name group.csv --as ${second%:*}
gain got 3:22
((got > 80000)) && fault "Two payers: the copy exited $code, and 3:22 got $got where 80000 is due."
verdict "neither copy paid a line again"
