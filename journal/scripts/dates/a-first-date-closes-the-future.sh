#!/usr/bin/env bash
# A new shard's clocks are a year ahead, and are put right before it is used. CONTROL=1: they are right from the start.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(1); start(*ADDRESS, env=set_clocks(0 if CONTROL else 365 * 86400)); all_vote(); sleep(2)
put_right(); pay(); sleep(2)
past, future = moment(), moment(30 * 86400); sleep(1)
seen = figure(past), figure(future)
print(run(f"positions 1 --dir c1 --from {moment(-3600)} --before {moment(3600)}").text)
if seen != ((999900, True), (999900, False)): wrong(f"after paying 1.00 of 10000.00, (balance, is_final) of now and of next month: {seen}")
right("the payment counts today, and next month is open")
PY
