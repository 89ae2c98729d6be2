#!/usr/bin/env bash
# A command whose clock is fast must pay, or send nothing. A key that it did not pay must then pay on a right clock.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
network(1)
def attempt(fast):
    line = f"transfer --dir c1 --from 1:{fast}=0.01 --to 2:1=0.01 --timeout 40"
    keyed = f"{line} --key {key(f'k{fast}', -fast)}"
    codes = [subprocess.run([T, *it.split()], env=clock(fast), capture_output=True).returncode for it in (keyed, line)]
    return fast, [*codes, run(keyed).returncode]
with ThreadPoolExecutor(12) as pool: found = dict(pool.map(attempt, [5, 10, 12, 13, 14, 15, 16, 20, 29, 31]))
(wrong if any(1 in it or it[2] for it in found.values()) else right)(f"exits with a key, without, and on a right clock: {found}")
PY
