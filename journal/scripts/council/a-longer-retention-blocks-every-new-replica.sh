#!/usr/bin/env bash
# A store is pruned by the rules. Then the council lengthens the retention. Now no nominee gets ready, and statements hang.
# All clocks are moved together with libfaketime. CONTROL=1 amends another rule instead.
. "$(dirname "$(realpath "$0")")/lib.sh"
settable_clocks
prepare 1 --retention-days 37
for m in m?; do must deploy archive --dir $m "$W/store"; done
keep_little
up $(seats); healthy || cannot "the network did not start"
the_retention_passes
t archive prune --dir aud --archive store --yes; [[ $rc == 0 && $out != *"No segment"* ]] || cannot "nothing was pruned"
SHOW=1
if [[ $CONTROL ]]; then amend rules --silence-limit-ms 4000; else amend rules --retention-days 1110; fi || cannot "the amendment failed"
mkdir m8; cp aud/network.toml m8; must amend --dir m8 new-replica 0-3; must deploy archive --dir m8 "$W/store"
amend nominate 0-3 --key "$(cat m8/replicas/0-3/key.pub)" --address 127.0.1.8:$((PORT + 70)) || cannot "the nomination failed"
cp aud/network.toml m8; "$T" supervise --dir m8 >m8.log 2>&1 & PID[m8]=$!
t statement 0 --dir coops --limit 1 --timeout 8; statement=$rc said=$(head -1 <<<"$out")
t amend --dir aud seat 0-3 --timeout 45 --propose seat.toml
missing=$(curl -s 127.0.0.2:$((PORT + 70))/metrics | awk '/^tallyport_replica_archive_missing_segments/ { print $2 }')
figures="\`seat\` exits $rc, and the nominee misses $missing segments. A statement exits $statement: $said"
((rc != 0 || statement == 3)) && wrong "$figures"
right "$figures"
