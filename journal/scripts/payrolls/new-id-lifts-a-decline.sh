#!/usr/bin/env bash
# A payroll is declined for want of funds, and its people are paid from another account. Funds arrive. The books
# export the same file again, with a new end-to-end id. It is paid, though nobody gave --retry-declined.
# CONTROL=1: the id stays the same.
. "$(dirname "$0")/lib.sh"
network
HEADING=from,to,amount,reference,end_to_end
sheet july.csv 1:7,2:1,600000,July,EXPORT-1 1:7,2:2,500000,July,EXPORT-1
must 1 a july.csv
{ "$T" transfer --dir a --from 1:8=6000.00 --to 2:1=6000.00 && "$T" transfer --dir a --from 1:9=5000.00 --to 2:2=5000.00 &&
  "$T" transfer --dir a --from 1:10=5000.00 --to 1:7=5000.00; } >/dev/null || cannot "a single transfer failed"
control || sed -i s/EXPORT-1/EXPORT-2/ july.csv
for flag in '' --correction; do for machine in a b; do pay $machine july.csv --name july.csv $flag; done; done
gain got 2:1
((got > 600000)) && wrong "the declined payroll was paid without --retry-declined: exit $code, and 2:1 got $got where 600000 is due"
right "the decline stood: exit $code, and 2:1 got $got"
