#!/usr/bin/env bash
# make-network.sh NAME: deploys the brief's network into KIT/NAME.tgz. Each run needs one of its own.
# REPLICA_HOSTS are the machines, site by site, in SITES sites that are ROUND_TRIP_MS apart. STREAM_WEIGHT is optional.
set -euo pipefail
read -ra hosts <<<"$REPLICA_HOSTS"
scratch=$(mktemp -d) && cd "$scratch"
for n in "${!hosts[@]}"; do echo "${hosts[n]},site$((n * SITES / ${#hosts[@]}))"; done | sed 1ihost,site >machines.csv
tallyport deploy plan --machines machines.csv --shards 40 --cooperatives 400 --accounts-per-cooperative 50000 --opening-balance 1000000
[[ -z ${STREAM_WEIGHT:-} ]] || sed -i "s/^stream_weight = .*/stream_weight = $STREAM_WEIGHT/" plan.toml
tallyport deploy keygen --dir players --cooperative 0-399 --auditor
for host in "${hosts[@]}"; do tallyport deploy keygen --dir "$host" --host "$host"; done
tallyport deploy assemble --round-trip-ms "$ROUND_TRIP_MS" ./*/part.toml
for folder in players "${hosts[@]}"; do tallyport deploy join --dir "$folder"; done
tar czf "$KIT/$1.tgz" players "${hosts[@]}"
rm -r "$scratch"
