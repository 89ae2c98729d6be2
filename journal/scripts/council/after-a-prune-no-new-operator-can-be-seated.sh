#!/usr/bin/env bash
# Every operator prunes its own store, by the rules. A nominee with a store of its own then never gets ready.
# All clocks are moved together with libfaketime. CONTROL=1 does not prune.
. "$(dirname "$(realpath "$0")")/lib.sh"
settable_clocks
prepare 1 --retention-days 37
keep_little
up $(seats); healthy || cannot "the network did not start"
the_retention_passes
SHOW=1
[[ $CONTROL ]] || for m in m?; do t archive prune --dir $m --yes; [[ $rc == 0 && $out != *"No segment"* ]] || cannot "nothing was pruned"; done
mkdir m8; cp aud/network.toml m8; must amend --dir m8 new-replica 0-3; must deploy archive --dir m8 "$W/m8/archive"
amend nominate 0-3 --key "$(cat m8/replicas/0-3/key.pub)" --address 127.0.1.8:$((PORT + 70)) || cannot "the nomination failed"
cp aud/network.toml m8; "$T" supervise --dir m8 >m8.log 2>&1 & PID[m8]=$!
t amend --dir aud seat 0-3 --timeout "${PATIENCE:-60}" --propose seat.toml; seat=$rc
missing=$(curl -s 127.0.0.2:$((PORT + 70))/metrics | awk '/^tallyport_replica_archive_missing_segments/ { print $2 }')
figures="\`seat\` exits $seat, and the nominee misses $missing segments: $(head -1 <<<"$out")"
((seat != 0)) && wrong "$figures"
right "$figures"
