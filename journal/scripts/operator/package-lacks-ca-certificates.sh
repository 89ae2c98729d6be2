#!/usr/bin/env bash
# The package does not depend on ca-certificates. Without those, a replica with an S3 store does not start at all: "builder error".
# It hides them in a mount namespace of its own, and the control does not. The store is down in both, which a replica must survive.
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --mount bash "$0"
. "$(dirname "$0")/lib.sh"
prepare 1
printf 'url = "s3://b/p"\nendpoint = "http://127.0.0.1:18099"\nallow_http = true\nregion = "x"\naccess_key_id = "a"\nsecret_access_key = "b"\n' >m1/archive.toml
sed -i 's|^archive = .*|archive = "../../archive.toml"|' m1/replicas/*/replica.toml
[[ $CONTROL ]] || must mount -t tmpfs none /etc/ssl
env -i timeout 8 "$T" replica m1/replicas/0-* >replica.out 2>&1
grep -q '"recovered"' replica.out && right "the replica starts"
grep -qi 'certificate' replica.out && right "it says what it lacks"
grep 'builder error' replica.out && wrong "the replica does not start, and does not say why"
cannot "$(tail -2 replica.out)"
