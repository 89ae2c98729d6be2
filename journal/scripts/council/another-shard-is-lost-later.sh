#!/usr/bin/env bash
# Shard 1 was left out of round 0, came back, and the council gave up again. Round 1 is half signed when shard 2 is lost.
# CONTROL=1 never leaves shard 1 out.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 3
if [[ ! $CONTROL ]]; then down 1-{0..6}; amend give-up --without 1 || cannot "the give-up failed"; up 1-{0..6}; healthy || cannot "not back"; fi
amend give-up || cannot "the plain give-up failed"
must amend --dir aud suspend 3 --propose p; for k in k0 k1; do must amend --dir $k sign p; done
down 2-{0..6}
WAIT=8 amend give-up --without 2
amend halt 2 && right "the lost shard is halted"
wrong "the lost shard can never be halted, nor any other amendment passed"
