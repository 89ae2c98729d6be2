#!/usr/bin/env bash
# Shard 1 was left out of round 0, came back, and the council gave up again, as documented. Round 1's proposal then reaches shard 1 alone.
# While shard 1 is down, another folder gives round 1 up, with no --without. CONTROL=1 never leaves a shard out.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 2
if [[ ! $CONTROL ]]; then down 1-{0..6}; amend give-up --without 1 || cannot "the give-up failed"; up 1-{0..6}; healthy || cannot "not back"; fi
amend give-up || cannot "the plain give-up failed"
must amend --dir aud suspend 3 --propose p; sign p || cannot signing
must amend --dir coops give-up --propose f; sign f || cannot signing
down 0-{0..6}; t amend --dir aud --timeout 6 submit p; grep -q Amended <<<"$out" || cannot "shard 1 did not take it"
down 1-{0..6}; up 0-{0..6}; sleep 4
t amend --dir coops --timeout 8 submit f
up 1-{0..6}; sleep 15
t transfer --dir coops --from 1:1=1.00 --to 0:1=1.00
t status --dir aud && right "both shards have the amendment"
grep -q "still in epoch" <<<"$out" || cannot "another trouble"
wrong "a give-up that left nobody out has split the network"
