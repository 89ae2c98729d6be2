#!/usr/bin/env bash
# With 0.2.0 two employers, of two cooperatives, ran `wages.csv` from one bureau. They have one payee in common, and the
# second had a decline. Now its unchanged file is told that it "was edited", and of no way on but a new name,
# which pays everyone again. CONTROL=1: no common payee.
. "$(dirname "$0")/lib.sh"
OLD=$(realpath "${OLD_BIN:?the binaries of 0.2.0}")/tallyport
T=$OLD network
control && payee=2:6 || payee=2:5
sheet wages.csv 1:7,2:1,50000,July 1:7,2:5,12000,July
T=$OLD must 0 a wages.csv --line-by-line
sheet wages.csv 3:7,$payee,9000,July 3:7,2:3,1200000,July
T=$OLD must 1 a wages.csv --line-by-line
"$T" transfer --dir a --from 3:8=8000.00 --to 3:7=8000.00 >/dev/null
pay a wages.csv --line-by-line --name wages.csv --retry-declined
[[ $code == 0 ]] || grep -q -i "take out" out || wrong "it exited $code: $(cat out)"
right "it exited $code, with a way on"
