#!/usr/bin/env bash
# N8. The payer's shard is slow for two seconds. One clerk has begun `july.csv`, and another begins a corrected
# copy. Both pay the lines that they share. It makes up to five tries. Both give one name, and each try waits for a claim to end.
# CONTROL=1: the copy is run after the original has ended.
. "$(dirname "$0")/lib.sh"
network
# clerk FOLDER FILE NAME: gives the name only if the command insists on one.
clerk() {
  local said code; said=$("$T" transfer --dir $1 --csv $2 --line-by-line 2>&1); code=$?
  [[ $code == 2 && $said == *"give --name or --key"* ]] || return $code
  "$T" transfer --dir $1 --csv $2 --line-by-line --name $3
}
for try in 1 2 3 4 5; do
  sheet july$try.csv 1:$try,2:${try}1,50000,July 1:$try,2:${try}2,60000,July 1:$try,2:${try}3,7000,July
  sed s/,7000,/,70000,/ july$try.csv >july$try-fixed.csv
  pause 1
  clerk a july$try.csv july$try >original 2>&1 & original=$!
  sleep 1
  control && { resume; wait $original; }
  clerk b july$try-fixed.csv july$try >copy 2>&1 & copy=$!
  sleep 1; resume
  wait $original; first=$?; wait $copy; second=$?
  gain got 2:${try}1
  ((got)) || cannot "neither run paid: $first, $second"
  [[ $first == 0 && $second == 0 ]] && wrong "try $try: both files exited 0"
  ((got > 50000)) && wrong "try $try: the runs exited $first and $second, and 2:${try}1 got $got where 50000 is due"
done
right "nobody was paid twice in five tries; the last runs exited $first and $second"
