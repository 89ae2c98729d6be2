#!/usr/bin/env bash
# Two shards are pruned one at a time, each followed by an export into one folder. CONTROL=1: the second is not pruned.
. "$(dirname "$0")/lib.sh"
rows() { python3 -c 'import glob, pyarrow.parquet as p; print(len({(r["cooperative"], r["number"]) for f in glob.glob("books/entries*") for r in p.read_table(f, columns=["cooperative", "number"]).to_pylist()}))'; }
SHARDS=2 aged_network; sleep 20
must "$T" archive prune --dir m1 --json; read -r first second < <(jq -r '.shards | sort_by(-.latest_ms) | map(.shard) | @tsv' last.out)
must "$T" archive prune --dir m1 --shard $first --yes; must "$T" archive export --dir m1 --out books; before=$(rows)
[[ $CONTROL ]] || must "$T" archive prune --dir m1 --shard $second --yes
must "$T" archive export --dir m1 --out books; after=$(rows)
((after >= before)) && right "the folder still has all $before entries"
wrong "the folder had $before entries, and has $after: $(ls books | xargs)"
