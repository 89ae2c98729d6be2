#!/usr/bin/env bash
# Probe: beside 0.2.0, with two down, and across changes of seat.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
def show(what):
    t = time.time(); f = figure(cut); t1 = time.time(); g = gw.call(f"/v1/accounts/1:1/balance?before_ms={ms}")
    print(what, f, round(t1 - t, 2), g[0], g[1].get("balance"), g[1].get("is_final"), round(time.time() - t1, 2), len(glob.glob("*/replicas/*/data/jumps")))
use(OLD); deploy(1); small_logs(); env = set_clocks(0); start(*shard(0, range(2, 7)), env=env); shutil.copytree("c1", "old1")
use(NEW); start("0-0", "0-1", env=env); all_vote(); gw = gateway(1); use(OLD); og = gateway(1, "old1", 18150); use(NEW); pay()
cut, ms = moment(1800), int(time.time() + 1800) * 1000; set_clocks(3600)
until(lambda: figure(cut) == (999900, True)); show("ahead"); put_right(); pay(); show("2 new, 5 old")
print("old gateway", og.call(f"/v1/accounts/1:1/balance?before_ms={ms}"), og.call("/v1/transfers", legs("1:5", "2:5", 1), key("x"))[0])
kill("0-5", "0-6"); show("2 old down"); use(OLD); start("0-5", "0-6"); use(NEW); all_vote()
fill("a"); sleep(3)
kill("0-0", "0-1"); show("both new down"); start("0-0", "0-1"); all_vote()
for r in shard(0, range(2, 7)): kill(r); start(r); all_vote()
show("all new"); pause("0-0", "0-1"); show("2 paused"); show("2 paused"); kill("0-0", "0-1"); show("2 down")
kill("0-2"); past = moment(-20); print("3 down", run(f"balance 1:1 --dir c1 --before {past} --timeout 5").text); use(OLD); print("old", run(f"balance 1:1 --dir old1 --before {past} --timeout 5").text); use(NEW)
start("0-0", "0-1", "0-2"); all_vote()
use(OLD); print("old verify", run("archive verify --dir m1").text[-300:]); use(NEW)
nominate("0-1"); print(run("amend --dir aud seat 0-1 --timeout 100").text); sleep(6); show("seated"); pay(); kill("0-0", "0-2"); show("seated, 2 down")
PY
