#!/usr/bin/env bash
# make-network.sh NAME: deploys the brief's network into KIT/NAME.tgz. Each run needs one of its own.
# REPLICA_HOSTS are the machines, site by site, in SITES sites that are ROUND_TRIP_MS apart.
# SHARDS is 40 unless it is set. SETTINGS may be lines such as `block_interval_ms = 60`, for the plan, the manifest or each replica.
# COOPERATIVES and ACCOUNTS, of each, may be set too. With GIANT_SHARD, that shard has the first machine of each site to itself.
# TIMING names the switches under [timing] that are to be on. The players' folder has the key of a council of one.
set -euo pipefail
read -ra hosts <<<"$REPLICA_HOSTS"
GIANT_SHARD=${GIANT_SHARD:-} shards=${SHARDS:-40} scratch=$(mktemp -d) && cd "$scratch"
cooperatives=${COOPERATIVES:-$((10 * shards))} each=$((${#hosts[@]} / SITES))
apply() { while read -r line; do [[ -z $line ]] || sed -i "s/^${line%% *} = .*/$line/" "$@"; done <<<"${SETTINGS:-}"; }
for n in "${!hosts[@]}"; do [[ $GIANT_SHARD && $((n % each)) == 0 ]] || echo "${hosts[n]},site$((n / each))"; done | sed 1ihost,site >machines.csv
tallyport deploy plan --machines machines.csv --shards "$shards" --cooperatives "$cooperatives" --accounts-per-cooperative "${ACCOUNTS:-50000}" --opening-balance 1000000 --council 1
apply plan.toml
for ((site = 0; site < SITES && ${#GIANT_SHARD}; site++)); do
    sed -Ezi "s/(id = \"$GIANT_SHARD-.\"\naddress = \")[^\"]*(\"\nsite = \"site$site\")/\1${hosts[site * each]}:7400\2/" plan.toml
done
tallyport deploy keygen --dir players --cooperative 0-$((cooperatives - 1)) --auditor --council-member 0
for host in "${hosts[@]}"; do tallyport deploy keygen --dir "$host" --host "$host"; done
tallyport deploy assemble --round-trip-ms "$ROUND_TRIP_MS" ./*/part.toml
apply network.toml
for switch in ${TIMING:-}; do sed -i "/^\[timing\]/a $switch = true" network.toml; done
for folder in players "${hosts[@]}"; do tallyport deploy join --dir "$folder"; done
apply ./*/replicas/*/replica.toml
tar czf "$KIT/$1.tgz" players "${hosts[@]}"
rm -r "$scratch"
