#!/usr/bin/env bash
# Probe: 0-1 is down while it is replaced, and then SECOND (0-2, or 0-1 again). What does it learn on its return, and does it stop?
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
def replace(seat, n):
    d = f"new{n}"; os.makedirs(d); shutil.copy("aud/network.toml", d)
    must(f"amend --dir {d} new-replica {seat}"); must(f"deploy archive --dir {d} {W}/{d}/archive")
    must(f"amend --dir aud nominate {seat} --key {open(f'{d}/replicas/{seat}/key.pub').read().strip()} --address 127.0.2.{n}:18000")
    shutil.copy("aud/network.toml", d); spawn(d, f"replica {d}/replicas/{seat}"); must(f"amend --dir aud seat {seat} --timeout 100")
network(1); pay(); kill("0-1"); m = machine("0-1")
replace("0-1", 8); sleep(11); replace(os.environ.get("SECOND", "0-2"), 9)
must("transfer --dir c1 --from 1:1=1.00 --to 3:1=1.00 --reference SECRETWORD --timeout 60"); shutil.copytree(m, "kept")
for binary, empty, told in ((NEW, 0, 0), (NEW, 1, 0), (OLD, 1, 0), (NEW, 1, 1)):
    if empty: shutil.rmtree(m); shutil.copytree("kept", m)
    if empty: shutil.rmtree(folder("0-1") + "/data")
    if told: shutil.copy("aud/network.toml", m)
    use(binary); start("0-1"); use(NEW); ended = until(lambda: PROCESSES["0-1"].poll() is not None, 20); kill("0-1")
    print(binary == NEW, empty, told, "ended", ended, subprocess.getoutput(f"grep -rl SECRETWORD {m}; tail -n2 0-1.log | cut -c1-250"))
print(subprocess.getoutput("grep -rl SECRETWORD m? | wc -l; tail -n5 0-3.log | cut -c1-250")); pay()
PY
