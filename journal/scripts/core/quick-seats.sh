#!/usr/bin/env bash
# No find: five changes of seat in a row under transfers across shards, with OLD replicas of 0.2.0 in each shard.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
import lib.deployed as lib
new, old, count = lib.T, os.environ["OLD_BIN"] + "/tallyport", int(os.environ.get("OLD", 0))
lib.T = old
deploy()
for it in list(ADDRESS):
    lib.T = old if int(it[2]) < count else new
    start(it)
lib.T = new
all_vote()
SEATS = ["1-4", "1-5", "0-6", "1-6", "0-5"]
for n, seat in enumerate(SEATS):
    os.makedirs(f"n{n}"); shutil.copy("aud/network.toml", f"n{n}")
    must(f"amend --dir n{n} new-replica {seat}")
    must(f"deploy archive --dir n{n} {W}/n{n}/archive")
    public = open(f"n{n}/replicas/{seat}/key.pub").read().strip()
    must(f"amend --dir aud nominate {seat} --key {public} --address 127.0.2.{8 + n}:18000 --site new{n}")
    shutil.copy("aud/network.toml", f"n{n}")
    spawn(f"n{n}", f"replica n{n}/replicas/{seat}", group=61999)
first = must("transfer --dir c3 --from 3:7=1.00 --to 0:9=1.00 --json").json["name"]
gates, seen, stop = {c: gateway(c) for c in (1, 2)}, [], threading.Event()
def load(n):
    c, i = 1 + n % 2, 0
    while not stop.is_set():
        began, i = time.time(), i + 1
        code, body = gates[c].call("/v1/transfers", legs(f"{c}:7", f"{3 - c}:9", 1), key(f"{n}-{i}"))
        seen.append((c, code, time.time() - began))
        sleep(0.02)
threads = [threading.Thread(target=load, args=(n,)) for n in range(24)]
[it.start() for it in threads]
sleep(3); began = time.time()
for seat in SEATS:
    must(f"amend --dir aud seat {seat} --timeout 60")
took = time.time() - began
sleep(3); stop.set(); [it.join() for it in threads]
look = must(f"lookup --dir c3 {first}")
paid = [sum(it[:2] == (c, 200) for it in seen) for c in (1, 2)]
got = [must(f"balance --dir c{c} {c}:9 --json").json["balance"] - 1000000 for c in (2, 1)]
text = f"seats in {took:.1f} s, {len(seen)} calls, {set(it[1] for it in seen)}, slowest {max(it[2] for it in seen):.1f} s, {paid} {got}, old lookup {look.took:.2f} s"
must("audit --dir aud")
(right if paid == got and all(it[1] == 200 and it[2] < 10 for it in seen) else wrong)(text)
PY
