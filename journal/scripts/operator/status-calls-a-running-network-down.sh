#!/usr/bin/env bash
# A cooperative replaces its key in one folder, and runs `status` in another. WAY=auditor has the council replace the auditor's.
. "$(dirname "$0")/lib.sh"
network 1; mkdir -p other/cooperatives; cp net/network.toml other
if [[ ${WAY:-} == auditor ]]; then cp net/auditor.key other; change=(auditor); else cp net/cooperatives/1.key other/cooperatives; change=(rekey 1); fi
[[ $CONTROL ]] || { must "$T" amend --dir net "${change[@]}"; sleep 2; }
serving || cannot "the network is not up"
"$T" status --dir other >out 2>&1; code=$?; cat out
((code != 1)) && right "status exits $code" || wrong "status calls a running network down"
