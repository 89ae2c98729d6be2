#!/usr/bin/env bash
# A shard that was left out comes back with four replicas of 0.2.0, and 0.2.0's command submits the given-up proposal.
# CONTROL=1 submits nothing. OLDS lists the replicas of 0.2.0.
. "$(dirname "$(realpath "$0")")/lib.sh"
NEW=$T OLD=${OLD_BIN:?the binaries of 0.2.0}/tallyport OLDS=${OLDS:-1-3 1-4 1-5 1-6}
T=$OLD; prepare 2; T=$NEW; up $(seats); healthy || cannot "no start"
must amend --dir aud suspend 3 --propose old; sign old
down 1-{0..6}; amend give-up --without 1 >/dev/null || cannot "the give-up failed"
for s in 1-{0..6}; do [[ $OLDS == *$s* ]] && T=$OLD || T=$NEW; up $s; done; T=$OLD; healthy || cannot "not back"
[[ $CONTROL ]] || SHOW=1 t amend --dir coops --timeout 4 submit old
T=$NEW; end=$((SECONDS + 15)) failed=0
while ((SECONDS < end)); do $T transfer --dir coops --timeout 10 --from 1:1=1.00 --to 0:1=1.00 >/dev/null 2>&1 || failed=$((failed + 1)); done
tail -n 3 1-0.log 1-6.log | cut -c1-220
down $OLDS; up $OLDS; began=$SECONDS; $T transfer --dir coops --timeout 25 --from 1:1=1.00 --to 1:2=1.00 >/dev/null 2>&1
echo "once the upgrade is finished, a transfer exits $? after $((SECONDS - began)) s"
((failed)) && wrong "$failed transfers had no commit in 10 s"; right "all were paid"
