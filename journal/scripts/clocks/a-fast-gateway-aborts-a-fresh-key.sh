#!/usr/bin/env bash
# A gateway whose clock is two minutes fast starts during a stall of 2 s, and is sent a fresh key with wait=0. CONTROL=1: wait=10.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(1)
three = shard(0, range(3)); pause(*three)
g = gateway(0, ready=False, env=clock(120))
threading.Timer(2, lambda: resume(*three)).start()
name, body = key("fresh"), legs("0:1", "1:1", 100)
first = g.call(f"/v1/transfers?wait={10 if CONTROL else 0}", body, name); sleep(5)
kill("gateway-c0")
then = gateway(0).call("/v1/transfers", body, name)
(right if then[0] == 200 else wrong)(f"first {first[0]} {first[1].get('type')}, and with a right clock {then[0]} {str(then[1])[:200]}")
PY
