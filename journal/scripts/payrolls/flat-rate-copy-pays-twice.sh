#!/usr/bin/env bash
# 300 people get 35.00 each. The money runs out near the end of the file. The clerk adds funds, and runs the
# file's last 44 lines as `july (1).csv`. Some of those were paid, so it must be refused. They are paid again.
# CONTROL=1: the amounts differ from line to line.
. "$(dirname "$0")/lib.sh"
network
lines=(); for n in $(seq 300); do control && amount=$((3350 + n)) || amount=3500; lines+=("1:7,2:$n,$amount,July allowance"); done
sheet july.csv "${lines[@]}"
must 1 a july.csv --line-by-line
mapfile -t paid < <(jq -r '.lines[256:][] | select(.outcome == "committed") | "\(.to) \(.amount)"' out)
((${#paid[@]})) || cannot "none of the last 44 lines was paid"
"$T" transfer --dir a --from 1:8=5000.00 --to 1:7=5000.00 >/dev/null || cannot "no funds were added"
sheet 'july (1).csv' "${lines[@]:256}"
pay a 'july (1).csv' --line-by-line
for machine in a b; do for flag in '' --correction; do
  pay $machine 'july (1).csv' --line-by-line --name july.csv $flag
  [[ $code == 3 ]] && unknown=1
done; done
twice=0; for it in "${paid[@]}"; do gain got "${it% *}"; ((got > ${it#* })) && ((++twice)); done
((twice)) && wrong "the copy exited $code, and paid $twice of its ${#paid[@]} paid lines a second time"
[[ ${unknown:-} ]] && cannot "the copy ended with exit 3"
right "the copy exited $code, and paid none of its ${#paid[@]} paid lines again"
