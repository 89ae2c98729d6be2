#!/usr/bin/env bash
# A resume of every shard is signed, and two machines start with it. Five operators then make new keys, for another under that number.
# A folder that has heard of the first never reaches the network. CONTROL=1 leaves the first unsigned.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1; SHOW=2
must transfer --dir coops --from 0:1=1.00 --to 1:1=1.00; cp -r aud aud2
sleep 18; down $(seats); rm -r m?/replicas/*/data
must archive rebuild --dir aud --shard 0 $(printf -- "--archive %s " m?/archive) --out rebuilt --json; height=$(grep '^{' must.out | jq '.shards[0].height')
prep() { keys=(); for m; do rm -rf $m/replicas/*/data; must archive resume --dir $m rebuilt/0.backup --accept-loss-after "$height"; keys+=("$(grep -o -m1 -E '0-[0-6]:[0-9]+:[0-9a-f]{64}' must.out)"); done; }
prep m?; must amend --dir aud2 resume rebuilt/0.backup --key "${keys[@]}" --propose r1
[[ $CONTROL ]] || { sign r1; must amend --dir aud2 submit r1; }
prep m[1-5]; amend resume rebuilt/0.backup --key "${keys[@]}" || amend resume rebuilt/0.backup --round 1 --key "${keys[@]}" || right "it is refused"
for m in m[1-5]; do cp aud/network.toml $m; done; for m in m[67]; do cp aud2/network.toml $m; done; up $(seats); sleep 6
must audit --dir aud
for dir in coops aud2; do
  for _ in 1 2 3; do t balance --dir $dir --timeout 5 1:1 && break; done; ((rc == 0)) || wrong "$dir is cut off"
done
right "both follow the second resume"
