#!/usr/bin/env bash
# A command whose clock is 7 s fast is given a key that is 20 s ahead. It must pay when the key is due, as 0.2.0 did.
# CONTROL=1: its clock is right.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from crowd import *
small_network(1)
code, it = command(f"transfer --from 0:1=0.01 --to 1:1=0.01 --dir c0 --timeout 30 --key {uuid7(-20)}", env=clock(0 if CONTROL else 7))
{0: right, 1: wrong}.get(code, cannot)(f"an idle shard: exit code {code}, {it.get('reason') or it.get('outcome')}")
PY
