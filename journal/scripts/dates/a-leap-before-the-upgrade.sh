#!/usr/bin/env bash
# On 0.2.0 (TALLYPORT_OLD) the clocks are a year ahead for a while. Two replicas are upgraded, and then the clocks are put right. CONTROL=1: no leap.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
use(OLD); deploy(1); small_logs(); start(*ADDRESS, env=set_clocks(0)); all_vote(); pay()
saved = dict(os.environ); ahead = 0 if CONTROL else 365 * 86400; os.environ.update(set_clocks(ahead)); sleep(5)
open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"0:{n % 20},2:{n % 19},1,r{n:0130}\n" for n in range(6000)))
must("transfer --dir c0 --csv filler.csv --line-by-line --timeout 60"); sleep(5)
os.environ.clear(); os.environ.update(saved); use(NEW)
for it in shard(0, [0, 1]): kill(it); start(it, env=set_clocks(ahead)); all_vote()
use(OLD); put_right(); pay(); sleep(2)
past, future = moment(), moment(30 * 86400); sleep(1)
before = figure(past), figure(future)
use(NEW)
after = figure(past), figure(future)
if before != after: wrong(f"(balance, is_final) of a moment ago and of next month were {before}, and are {after}")
right(f"the upgrade leaves {after}")
PY
