#!/usr/bin/env bash
# A shard is resumed from a backup that is behind what its gateway has seen. The gateway keeps running, as the runbook says,
# and confirms a new payment, but no longer writes data/height. So after a restart it is no witness, and three old disks undo the payment.
# CONTROL=1: the gateway is restarted once just after the resume.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote()
payer, LOST, OLD, BEHIND = gateway(1), shard(1), shard(1, [0, 1, 2]), shard(1, [3, 4])
payer.call("/v1/transfers", legs("1:1", "1:2", 1), key("first")); sleep(16)
os.rename("store", "away"); open("store", "w")
n = 0
while payer.call("/v1/transfers", legs("1:1", "1:2", 1), key(f"lost{n}"))[0] == 200 and n < 200: n += 1
kill(*LOST); os.remove("store"); os.rename("away", "store")
on_file = lambda: int.from_bytes(open("c1/gateways/1/data/height", "rb").read(8), "little")
must("amend --dir aud halt 1 --timeout 60")
out = must("archive rebuild --dir aud --shard 1 --out rebuilt --json " + "--accept-loss " * (b"--accept-loss" in os.popen(os.environ["TALLYPORT_BIN"] + "/tallyport archive rebuild --help").buffer.read()) + " ".join(f"--archive store/{i}" for i in range(1, 8)))
height = out.json["shards"][0]["height"]
def step_5(it):
    shutil.rmtree(folder(it) + "/data"); must(f"archive resume --dir {machine(it)} rebuilt/1.backup --accept-loss-after {height}")
    return open(folder(it) + "/resume.pub").read().strip()
keys = list(ThreadPoolExecutor(7).map(step_5, LOST)); start(*LOST)
must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys))
until(lambda: payer.call("/v1/transfers", legs("1:1", "1:2", 1), key("back"))[0] == 200) or cannot("the shard did not resume")
sleep(2)
if CONTROL: kill("gateway-c1"); payer = gateway(1)
kill(*BEHIND); pause(*OLD)
for it in OLD: shutil.copytree(folder(it) + "/data", f"image{it}", ignore=shutil.ignore_patterns("original*"))
os.rename("store", "away"); open("store", "w")  # The gateway is to be the only witness.
resume(*OLD)
status, paid = payer.call("/v1/transfers", legs("1:7", "3:9", 700), key("rent"))
if status != 200: cannot(f"the transfer got {status}")
sleep(1); payer.call("/v1/accounts/1:7")
print(f"resumed from {height}, paid at {paid['heights']}, and data/height has {on_file()}")
kill(*OLD, "1-5", "1-6", "gateway-c1")
for it in OLD:
    for name in os.listdir(data := folder(it) + "/data"):
        if name != "original": subprocess.run(["rm", "-r", f"{data}/{name}"])
    shutil.copytree(f"image{it}", data, dirs_exist_ok=True)
for marker in glob.glob("/dev/shm/tallyport-*/*"): os.remove(marker)  # As after a reboot. This /dev/shm is the script's own.
payer = gateway(1, ready=False); sleep(2)
start(*OLD, *BEHIND); sleep(8)
if any(it.poll() is not None for it in PROCESSES.values()): cannot("a program has ended")
status, again = payer.call("/v1/transfers", legs("1:7", "1:3", 1000000), key("all"))
if status == 200: wrong(f"one gateway, with its disk, confirmed 700 at {paid['heights']} and then 1000000 at {again['heights']}, from an account of 1000000")
if not any(" knows to be final" in open(f"{it}.log").read() for it in OLD + BEHIND): cannot(f"the transfer got {status}, but no replica says why")
right("the replicas hear the gateway, and do not vote")
PY
