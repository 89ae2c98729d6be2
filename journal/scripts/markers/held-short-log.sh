#!/usr/bin/env bash
# L46 on real processes: logs of 1 MiB under a burst. Does a rebuild have all history without the unended copies?
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(shards=2)
subprocess.run(r"sed -i -E 's/^(log_segment_bytes|snapshot_interval_bytes) = .*/\1 = 1048576/' m?/replicas/*/replica.toml", shell=True, check=True)
start(*ADDRESS); all_vote(); sleep(8)
for name in "abc":
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"1:{n % 20},1:{20 + n % 19},1,{name}{n:0130}\n" for n in range(30000)))
    must(f"transfer --dir c1 --csv filler.csv --key {key(name)} --line-by-line --timeout 60")
kill(*shard(1, [0, 1, 2])); sleep(9); kill(*shard(1, [3, 4, 5, 6]))
must("amend --dir aud halt 1 --timeout 60")
missing = lambda: must(f"archive rebuild --dir aud --shard 1 --out rebuilt --json --archive {machine('1-4')}/archive").json["shards"][0]["missing_segments"]
with_copies = missing(); os.system("rm m?/archive/*/1/unended/*"); print("without the copies:", missing())
wrong("a segment is missing") if with_copies else right("none is missing")
PY
