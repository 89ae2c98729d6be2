#!/usr/bin/env bash
# Someone looks up the network's first payment, and every operator then prunes. A replica still has that one segment in memory, and gives it
# to a later nominee. A store with its oldest segment never notes a prune, so the nominee waits for good for the segments in between.
# CONTROL=1: nobody looks the payment up.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
def aged_network(at_first=lambda: None):
    """One shard with a retention of 100 days. After `at_first`, all programs' clocks step through 115 days, up to the true time."""
    def set_clock(steps):
        open("clock.new", "w").write(f"-{steps * 84000}\n")
        os.rename("clock.new", "clock")
    set_clock(118)
    os.environ.update(LD_PRELOAD=clock(0)["LD_PRELOAD"], FAKETIME_TIMESTAMP_FILE=W + "/clock", NO_FAKE_STAT="1")
    os.environ.update(FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
    deploy(1, "--retention-days 100")
    subprocess.run(r"sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml", shell=True, check=True)
    start(*ADDRESS)
    all_vote()
    first = at_first()
    for steps in reversed(range(118)):
        set_clock(steps)
        sleep(0.1)
        until(lambda: run("transfer --dir c1 --from 1:1=1.00 --to 2:1=1.00").returncode == 0) or cannot(f"no payment at step {steps}")
    # So much more history that the replicas' disks drop the oldest.
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"0:{n % 20},3:{n % 19},1,r{n:0130}\n" for n in range(20000)))
    must(f"transfer --dir c0 --csv filler.csv --key {key('filler')} --line-by-line --timeout 60")
    sleep(12)
    return first
def prune_all():
    for n in range(1, 8):
        if must(f"archive prune --dir m{n} --yes").text.startswith("Kept"):
            cannot("nothing is old enough")
first = aged_network(lambda: must("transfer --dir c1 --from 1:7=1.00 --to 2:7=1.00 --json").json["id"])
for _ in range(0 if CONTROL else 8): must(f"lookup 1.{first} --dir aud")
prune_all(); sleep(5)
nominate("0-1")
seat = run("amend --dir aud seat 0-1 --timeout 100")
if seat.returncode == 0: right(f"the nominee is seated after {seat.took:.0f} s")
if PROCESSES["new"].poll() is not None: cannot("the nominee has ended")
has = {int(it[-3:]) for it in glob.glob("new/archive/*/0/segments/*/*/???")}
wrong(f"amend seat exits {seat.returncode} after 100 s. The nominee waits for segments {sorted(set(range(max(has))) - has)}, which every store has pruned")
PY
