#!/usr/bin/env bash
# A replica is down while it is replaced, and until its shard has been lost and resumed. CONTROL=1: no resume.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(2)
for i in range(1, 8): os.makedirs(f"store/{i}"); must(f"deploy archive --dir m{i} {W}/store/{i}")
start(*ADDRESS); all_vote(); pay(); kill("1-1"); nominate("1-1"); must("amend --dir aud seat 1-1 --timeout 100")
if not CONTROL:
    rest = [it for it in shard(1) if it != "1-1"]; sleep(20); kill("new", *rest); must("amend --dir aud halt 1 --timeout 60")
    height = must("archive rebuild --dir aud --shard 1 --out rebuilt --json" + "".join(f" --archive store/{machine(it)[1]}" for it in rest)).json["shards"][0]["height"]
    keys = []
    for it, path in [(it, folder(it)) for it in rest] + [("new", "new/replicas/1-1")]:
        shutil.rmtree(path + "/data"); must(f"archive resume --dir {path.split('/')[0]} rebuilt/1.backup --accept-loss-after {height}")
        keys.append(open(path + "/resume.pub").read().strip()); spawn(it, f"replica {path}")
    must("amend --dir aud resume rebuilt/1.backup --timeout 60 --key " + " ".join(keys)); pay()
m = machine("1-1"); kill(*[it for it in shard(0) if machine(it) == m]); spawn("sup", f"supervise --dir {m}")
told = until(lambda: glob.glob(folder("1-1") + "/**/retired", recursive=True), 30); print(subprocess.getoutput(f"tail -n4 sup.log {m}/logs/1-1*"))
print(run(f"deploy restart --dir {m} --timeout 20").text)
(right if told else wrong)(f"the replaced replica has stopped: {bool(told)}")
PY
