#!/usr/bin/env bash
# A machine that runs already takes one more seat, by the runbook. Its `systemctl enable --now` does nothing. CONTROL=1 restarts the supervisor.
. "$(dirname "$0")/lib.sh"
network 2; replace
second=$(basename m1/replicas/1-*)
must "$T" amend --dir m8 new-replica $second
must "$T" deploy archive --dir m8 "$W/store/8"; sed -i "1i monitor = \"127.0.2.8:$((PORT + 1))\"" m8/replicas/$second/replica.toml
must "$T" amend --dir net nominate $second --key "$(cat m8/replicas/$second/key.pub)" --address 127.0.1.8:$((PORT + 1))
cp net/network.toml m8
[[ $CONTROL ]] && { down 8; up 8; }
"$T" amend --dir net seat $second --timeout 40 >out 2>&1 && right "it is seated" || wrong "$(cat out)"
