#!/usr/bin/env bash
# Every shard is lost after an amendment. The resume is proposed from a folder that lacks that amendment, though the backup has executed it.
# Members sign it under the used number, and the shard never runs. CONTROL=1 proposes from the folder that rebuilt.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1; SHOW=3
must transfer --dir coops --from 0:1=1.00 --to 1:1=1.00; cp -r aud aud2; cp -r coops c2
amend suspend 3; must transfer --dir c2 --from 0:1=1.00 --to 1:1=1.00
sleep 18; down $(seats); rm -r m?/replicas/*/data
must archive rebuild --dir aud --shard 0 $(printf -- "--archive %s " m?/archive) --out rebuilt --json; height=$(grep '^{' must.out | jq '.shards[0].height')
keys=()
for m in m?; do
  must archive resume --dir $m rebuilt/0.backup --accept-loss-after "$height"; keys+=("$(grep -o -m1 -E '0-[0-6]:[0-9]+:[0-9a-f]{64}' must.out)")
done
[[ $CONTROL ]] || { rm -r aud; mv aud2 aud; }
amend resume rebuilt/0.backup --key "${keys[@]}" || right "refused"
cat sign.out | head -3
for m in m?; do cp aud/network.toml $m; done; up $(seats); healthy || { tail -3 0-0.log; wrong "the shard did not resume"; }
t amend --dir aud show; t transfer --dir coops --from 0:1=1.00 --to 1:1=1.00
((rc == 0)) || wrong "it cannot pay"; right "it is resumed"
