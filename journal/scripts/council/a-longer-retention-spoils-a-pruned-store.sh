#!/usr/bin/env bash
# A store is pruned by the rules, at a retention of 37 days. Then the council lengthens the retention.
# All clocks are moved together with libfaketime. CONTROL=1 amends another rule instead.
. "$(dirname "$(realpath "$0")")/lib.sh"
settable_clocks
prepare 1 --retention-days 37
for m in m?; do must deploy archive --dir $m "$W/store"; done
up $(seats); healthy || cannot "the network did not start"
the_retention_passes
t archive prune --dir aud --archive store --yes; [[ $rc == 0 && $out != *"No segment"* ]] || cannot "nothing was pruned"
t archive verify --dir aud --archive store || cannot "the pruned store is not whole"
if [[ $CONTROL ]]; then amend rules --silence-limit-ms 4000; else amend rules --retention-days 1110; fi || cannot "the amendment failed"
sleep 3
t archive verify --dir aud --archive store; verify=$rc
t archive export --dir aud --archive store --out export; export=$rc
((verify == 1 || export == 1)) && wrong "a store that was whole after its prune: verify now exits $verify, and export $export"
right "verify exits $verify, and export $export"
