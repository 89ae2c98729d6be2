#!/usr/bin/env bash
# While shard 1 is down, `give-up --without 1` is passed twice. The shard comes back, and the council follows docs/amendments.md.
# CONTROL=1 gives up once.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 2
down 1-{0..6}
amend give-up --without 1 || cannot "the give-up failed"
[[ $CONTROL ]] || amend give-up --without 1 || cannot "the second failed"
up 1-{0..6}; healthy || cannot "shard 1 did not come back"
amend give-up
amend suspend 0 && right "the council goes on"
amend give-up --without 1; amend halt 1
wrong "every replica is well, and the council can pass nothing"
