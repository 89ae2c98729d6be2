#!/usr/bin/env bash
# A gateway fails once to save an amendment that changes a seat, and never tries again. It later confirms a payment and restarts.
# It cannot check its own data/height by the old manifest, and drops it. Three old disks, all from after the change, undo the payment.
# CONTROL=1: network.toml is not read-only while the seat changes.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
OLD, BEHIND = shard(0, [0, 1, 2]), shard(0, [3, 4])
payer = gateway(2)
nominate("0-6"); sleep(2)
if not CONTROL: os.chmod("c2/network.toml", 0o444)
must("amend --dir aud seat 0-6 --timeout 60"); sleep(4)
payer.call("/v1/accounts/2:7"); sleep(2)
os.chmod("c2/network.toml", 0o644); sleep(5)
kill(*BEHIND); pause(*OLD)
for it in OLD: shutil.copytree(machine(it), f"image{it}", ignore=shutil.ignore_patterns("original*"))
resume(*OLD)
status, paid = payer.call("/v1/transfers", legs("2:7", "1:9", 700), key("rent"))
if status != 200: cannot(f"the transfer got {status}")
sleep(1); kill(*OLD, "0-5", "0-6", "new", "gateway-c2")
print("amendments on file:", len(tomllib.load(open("c2/network.toml", "rb"))["amendments"]), "of 2")
for it in OLD: shutil.rmtree(place := machine(it)); os.rename(f"image{it}", place)
for marker in glob.glob("/dev/shm/tallyport-*/*"): os.remove(marker)  # As after a reboot. This /dev/shm is the script's own.
payer = gateway(2, ready=False); sleep(2)
start(*OLD, *BEHIND); sleep(8)
if any(it.poll() is not None for it in PROCESSES.values()): cannot("a program has ended")
status, again = payer.call("/v1/transfers", legs("2:7", "2:1", 1000000), key("all"))
if status == 200: wrong(f"one gateway, with its disk, confirmed 700 at {paid['heights']} and then 1000000 at {again['heights']}, from an account of 1000000")
if not any(" knows to be final" in open(f"{it}.log").read() for it in OLD + BEHIND): cannot(f"the transfer got {status}, but no replica says why")
right("the replicas hear the gateway, and do not vote")
PY
