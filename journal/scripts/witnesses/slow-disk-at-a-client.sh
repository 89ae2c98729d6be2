#!/usr/bin/env bash
# Every sync of a gateway and of a command takes SYNC seconds. The shard is healthy. CONTROL=1: no delay. Needs strace.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(shards=1)
ms = 1 if CONTROL else int(float(os.environ.get("SYNC", 4)) * 1000)
slow = ["strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync", f"-einject=fsync,fdatasync:delay_enter={ms}ms"]
payer, other, seen = gateway(2), gateway(3), []
def busy():
    for n in range(10**6): other.call("/v1/transfers", legs("3:7", "2:9", 1), key(f"b{n}")); sleep(0.2)
def reader():
    while True: payer.call("/v1/accounts/2:9"); sleep(0.3)
for it in busy, reader: threading.Thread(target=it, daemon=True).start()
must("balance 1:7 --dir c1")
PROCESSES["strace"] = subprocess.Popen([*slow, f"-p{PROCESSES['gateway-c2'].pid}"]); sleep(2)
def timed(name, call):
    began = time.monotonic(); status = call(); seen.append((name, status, round(time.monotonic() - began, 1))); print(seen[-1])
def commands():
    for line in ["balance 1:7", "status"] * bool(os.environ.get("COMMANDS")):
        timed(line, lambda: subprocess.run([*slow, T, *line.split(), "--dir", "c1"], capture_output=True).returncode)
(thread := threading.Thread(target=commands)).start()
for n in range(3): timed("POST", lambda: payer.call("/v1/transfers", legs("2:7", "1:9", 1), key(f"p{n}"))[0])
for path in "/v1/accounts/2:7", "/v1/accounts", "/v1/statement", "/v1/positions", "/v1/notices?after=0", "/readyz":
    timed(path, lambda: payer.call(path)[0])
thread.join()
if bad := [it for it in seen if it[1] not in (0, 200) or it[2] > 10]: wrong(f"with syncs of {ms} ms: {bad}")
right("all answered within 10 s")
PY
