#!/usr/bin/env bash
# The command is new, and OLD replicas of each shard (default 5) still run 0.2.0, from $OLD_BIN.
# Shard 1 stalls with two replicas behind, and the council submits three changes of its seats.
# Shard 0 must keep deciding meanwhile, and shard 1 must go on once it has five replicas.
# CONTROL=1: the command is 0.2.0's.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib
new, old, count = lib.T, os.environ["OLD_BIN"] + "/tallyport", int(os.environ.get("OLD", 5))
command = old if CONTROL else new
def begin(*replicas):
    for it in replicas:
        lib.T = old if int(it[2]) < count else new
        start(it)
    lib.T = command
lib.T = old
deploy()
begin(*ADDRESS)
all_vote()
SEATS = shard(1, [4, 5, 6])
for n, seat in enumerate(SEATS):
    os.makedirs(f"n{n}"); shutil.copy("aud/network.toml", f"n{n}")
    must(f"amend --dir n{n} new-replica {seat}")
    must(f"deploy archive --dir n{n} {W}/n{n}/archive")
    public = open(f"n{n}/replicas/{seat}/key.pub").read().strip()
    must(f"amend --dir aud nominate {seat} --key {public} --address 127.0.2.{8 + n}:18000 --site new{n}")
    shutil.copy("aud/network.toml", f"n{n}")
    spawn(f"n{n}", f"replica n{n}/replicas/{seat}", group=61999)
for seat in SEATS:
    must(f"amend --dir aud seat {seat} --timeout 60 --propose {seat}.toml")
kill("1-0", "1-1")
must("transfer --dir c1 --from 1:7=1.00 --to 2:9=1.00")
kill("1-2", "1-3")
for seat in SEATS:
    # `amend seat` waits for a ready nominee, so the change goes by hand into a proposal with the next number.
    if run(f"amend --dir aud rules --retention-days 400 --propose next-{seat}.toml --timeout 6").returncode:
        break
    head, mark, _ = open(f"next-{seat}.toml").read().partition("[[proposed.amendment.motion.changes]]")
    with open(f"next-{seat}.toml", "w") as file:
        file.write(head + mark + open(f"{seat}.toml").read().partition(mark)[2])
    if run(f"amend --dir aud sign next-{seat}.toml").returncode:
        break
    done = run(f"amend --dir aud submit next-{seat}.toml --timeout 6")
    print(seat, done.returncode, done.text)
pays = [run("transfer --dir c0 --from 0:7=1.00 --to 2:9=1.00 --timeout 15") for _ in range(8)]
print("shard 0:", [(it.returncode, round(it.took, 1)) for it in pays])
begin("1-0", "1-1")
last = run("transfer --dir c1 --from 1:7=1.00 --to 2:9=1.00 --timeout 40")
print(run("status --dir aud").text)
if last.returncode not in (0, 1):
    wrong(f"with five correct replicas connected for 40 s, a transfer exits {last.returncode}")
if any(it.returncode or it.took > 10 for it in pays):
    wrong("shard 0 missed the ten seconds")
right(f"both shards go on: exit {last.returncode} in {last.took:.1f} s")
PY
