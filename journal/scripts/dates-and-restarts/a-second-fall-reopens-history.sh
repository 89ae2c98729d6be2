#!/usr/bin/env bash
# A new shard's clocks are a year behind, and are put right before it is used. Later they fall back for a moment.
# The reader's clock is always right. CONTROL=1: the first date is right, and the fall is the same.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
YEAR, FALL = 365 * 86400, int(os.environ.get("FALL", 3 * 86400))
deploy(1); start(*ADDRESS, env=set_clocks(0 if CONTROL else -YEAR)); all_vote(); sleep(2)
put_right(); pay(); sleep(2); cut = moment(); sleep(2); pay()
until(lambda: figure(cut) == (999900, True)) or cannot("not final")
sleep(45); set_clocks(-FALL); until(lambda: run("status --dir aud --timeout 4").returncode, 60); sleep(8)
subprocess.run([T, *"transfer --dir c3 --from 3:1=5.00 --to 1:1=5.00 --timeout 30".split()], env=clock(-FALL), capture_output=True, check=True)
during = figure(cut); put_right(); sleep(3); after = figure(cut)
if {during, after} != {(999900, True)}: wrong(f"a final (999900, True) is {during} during the fall, and {after} after it")
right("the figure stays")
PY
