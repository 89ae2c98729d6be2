#!/usr/bin/env bash
# Two employers use the name `july`. The second has forgotten the cleaner, whom both pay the same, adds that line
# and gives --correction. It exits 0, and the cleaner gets nothing from it. CONTROL=1: the first has another name.
. "$(dirname "$0")/lib.sh"
network
control && name=other || name=july
sheet first.csv 1:7,2:1,50000,July 1:7,2:5,12000,July
must 0 a first.csv --line-by-line --name $name --as 1
sheet second.csv 3:7,2:2,60000,July 3:7,2:3,70000,July
must 0 b second.csv --line-by-line --name july --as 3
echo 3:7,2:5,12000,July >>second.csv
pay b second.csv --line-by-line --name july --correction
[[ $code == 3 ]] && cannot "exit 3"
spent all 3:7; [[ $code == 0 && $all != 142000 ]] && wrong "it exited 0, and paid $all of 142000"
right "it exited $code, and has paid $all"
