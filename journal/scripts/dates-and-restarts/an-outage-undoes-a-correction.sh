#!/usr/bin/env bash
# A new shard's clocks are three days ahead, and are put right. It pays, and is then off for 2.5 days. CONTROL=1: for 1.9 days.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(1); start(*ADDRESS, env=set_clocks(3 * 86400)); all_vote(); sleep(2)
put_right(); pay(); sleep(2); cut = moment(); sleep(1)
until(lambda: figure(cut) == (999900, True)) or cannot("not final")
kill(*ADDRESS); os.environ.update(set_clocks(int((1.9 if CONTROL else 2.5) * 86400))); start(*ADDRESS); all_vote()
until(lambda: run("status --dir aud --timeout 4").returncode == 0, 60) or cannot("no date"); sleep(2)
if (after := figure(cut)) != (999900, True): wrong(f"a final (999900, True) is {after} after an outage")
right("the figure stays")
PY
