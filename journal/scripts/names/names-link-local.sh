#!/usr/bin/env bash
# Each machine's name has its IPv4 address and a link-local IPv6 one, as dynamic DNS and mDNS can give. 0.2.0 runs with that.
# CONTROL=1 leaves the link-local addresses out.
. "$(dirname "$0")"/lib.sh
names
[[ $CONTROL ]] || for n in {1..7}; do echo "$(host $n) fe80::$n" >>zone; done
prepare 1; for n in {1..7}; do machine $n; done
sleep 4; grep -i "invalid argument" m1.log && wrong "no replica starts"
is_up || cannot "$(tail -2 m1.log)"
right "the network is up"
