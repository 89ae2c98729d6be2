#!/usr/bin/env bash
# resolv.conf lists two name servers, and the first falls silent. `status` must keep to its timeout, and not call the network down.
# CONTROL=1 silences the second one.
. "$(dirname "$0")"/lib.sh
names 127.0.0.53 127.0.0.54; prepare 1; start
if [[ $CONTROL ]]; then echo 127.0.0.54; else echo 127.0.0.53; fi >silent
began=$(date +%s%3N); "$T" status --dir net --timeout 3 >short.log 2>&1; short=$?; took=$(($(date +%s%3N) - began))
"$T" status --dir net >usual.log 2>&1; usual=$?
figures="with --timeout 3 it exits $short after $took ms: $(head -1 short.log) With none it exits $usual: $(head -1 usual.log)"
[[ $short != 1 && $usual == 0 ]] && ((took < 4000)) && right "$figures"
wrong "$figures"
