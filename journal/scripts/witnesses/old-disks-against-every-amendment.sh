#!/usr/bin/env bash
# Three disks from before an amendment return beside two that missed it, and one witness knows of a later commit.
# CHANGE: none, admit, replace-key, rekey2, rekey-replace, seat2, seat-old, admit-seat, address, timing, rules, auditor, council, suspend.
# WITNESS: gateway, restarted (the gateway, too), store. MARKERS=1 leaves /dev/shm. Afterwards the true disks return, and a transfer is timed.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
CHANGE, WITNESS = os.environ.get("CHANGE", "none"), os.environ.get("WITNESS", "gateway")
deploy(shards=1)
OLD, BEHIND = shard(0, [0, 1, 2]), shard(0, [3, 4])
for i in range(1, 8) if WITNESS == "store" else []: must(f"deploy archive --dir m{i} {W}/store")
start(*ADDRESS); all_vote()
payer, C = gateway(2), 2
sleep(1); kill(*BEHIND); pause(*OLD)
for it in OLD: shutil.copytree(machine(it), f"image{it}", ignore=shutil.ignore_patterns("original*"))
resume(*OLD)
def fresh(name): must(f"amend keygen {name}"); return open(name + ".pub").read().strip()
def amend(words): must(f"amend --dir aud --timeout 60 {words}")
lines = {}
def replace(seat, n):
    os.makedirs(d := f"new{n}"); shutil.copy("aud/network.toml", d)
    must(f"amend --dir {d} new-replica {seat}"); must(f"deploy archive --dir {d} {W}/{'store' if WITNESS == 'store' else d + '/archive'}")
    amend(f"nominate {seat} --key {open(f'{d}/replicas/{seat}/key.pub').read().strip()} --address 127.0.2.{n}:18000")
    shutil.copy("aud/network.toml", d); lines[d] = f"replica {d}/replicas/{seat}"; spawn(d, lines[d]); sleep(2); amend(f"seat {seat}"); sleep(3)
for step in CHANGE.replace("replace-key", "replace").replace("seat-old", "seatold").split("-"):
    if step == "admit":
        amend(f"admit-cooperative --key {fresh('k')} --recovery-key {fresh('r')} --accounts 100 --records 100")
        os.makedirs("c4/cooperatives"); shutil.copy("aud/network.toml", "c4"); os.rename("k", "c4/cooperatives/4.key")
        for a in 7, 1: must(f"account open 4:{a} --dir c4")
        must("transfer --dir c2 --from 2:7=10000.00 --to 4:7=10000.00"); kill("gateway-c2"); payer, C = gateway(4), 4
    if step == "replace":
        amend(f"replace-key 2 --key {fresh('k')} --recovery-key {fresh('r')}"); os.rename("k", "c2/cooperatives/2.key"); os.rename("r", "c2/recovery/2.key")
    if step.startswith("rekey"):
        for _ in range(1 + (step == "rekey2")): must("amend --dir c2 rekey 2"); sleep(2)
    if step in ("seat", "seat2"): replace("0-6", 8)
    if step == "seat2": sleep(9); replace("0-5", 9)
    if step == "seatold": replace("0-3", 8)
    if step == "address": amend("address 0-3 --address 127.0.2.33:18000" if "--address" in run("amend address --help").text else "address 0-3 127.0.2.33:18000")
    if step == "timing": amend("timing --round-trip-ms 200")
    if step == "rules": amend("rules --block-weight 5000")
    if step == "auditor": shutil.copytree("c3/cooperatives", "aud/cooperatives", dirs_exist_ok=True); amend(f"auditor --key {fresh('k')}")
    if step == "suspend": amend("suspend 2"); amend("reinstate 2")
sleep(3)
status, paid = payer.call("/v1/transfers", legs(f"{C}:7", "1:9", 700), key("rent"))
if status != 200: cannot(f"the transfer got {status} {paid}")
sleep(13 if WITNESS == "store" else 0)
kill(*[it for it in PROCESSES if WITNESS != "gateway" or "gateway" not in it])
for it in OLD: os.rename(place := machine(it), f"true{it}"); os.rename(f"image{it}", place)
def reboot():
    for marker in glob.glob("/dev/shm/tallyport-*/*"): os.remove(marker)  # This /dev/shm is the script's own.
if not os.environ.get("MARKERS"): reboot()
if WITNESS == "restarted": payer = gateway(C, ready=False)
sleep(float(os.environ.get("DOWN", 2))); start(*OLD, *BEHIND); sleep(5)
if ended := [it for it in OLD + BEHIND if PROCESSES[it].poll() is not None and not (CHANGE == "seat-old" and it == "0-3")]: cannot(f"{ended} ended")
other = run("transfer --dir c3 --from 3:7=1.00 --to 3:1=1.00 --timeout 5 --json")
if other.returncode == 0: wrong(f"{CHANGE}, {WITNESS}: the five went on without the commit at {paid['heights']}: {other.json.get('heights')}")
if forks := [it for it in OLD + BEHIND if "has forked" in open(f"{it}.log").read()]: wrong(f"{CHANGE}, {WITNESS}: {forks} log a fork")
kill(*OLD); reboot()
for it in OLD: shutil.rmtree(place := machine(it)); os.rename(f"true{it}", place)
start(*OLD, "0-5", "0-6")
for name, line in lines.items(): spawn(name, line)
after = run(f"transfer --dir c{C} --from {C}:7=1.00 --to {C}:1=1.00 --timeout 25 --json")
left = run(f"balance {C}:7 --dir c{C} --json").json.get("balance")
if after.returncode or after.took > 10 or left != 999200: wrong(f"{CHANGE}, {WITNESS}: with the true disks back, exit {after.returncode} after {after.took:.1f} s, and {left} left")
right(f"{CHANGE}, {WITNESS}: stopped, and with the true disks decided in {after.took:.1f} s")
PY
