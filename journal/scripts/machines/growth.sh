#!/usr/bin/env bash
# The highest rate of four shards, and of the SHARDS that they become by `amend plan`. Each shard has one small machine to itself.
# SHARD_HOSTS are those machines, in the order of the shards, and one more with 8 cores plays the load. KIT is a folder that all have a copy of.
#
#   growth.sh kit           Anywhere, first: makes the network in KIT.
#   growth.sh shard NUMBER  On each shard's machine, in the background: runs its replicas in WORK, once it has been added.
#   growth.sh rates RATE... On the player: plays each rate in turn, until one fails or its p99 is over a second.
#   growth.sh grow          On the player: grows the network under a light load. Then run `rates` again.
#
# The clocks must agree, which clock.py sees to. LOAD has more flags for the players. With --gateways, raise LEAD_SECONDS to 35.
set -euo pipefail
read -ra hosts <<<"$SHARD_HOSTS"
read -ra load <<<"--workload clearing ${LOAD:-}"
port=${PORT:-7400}
ulimit -n "$(ulimit -Hn)"
unpack() { mkdir -p "$WORK" && cd "$WORK" && { [[ -d net ]] || tar xzf "$KIT/growth.tgz" --exclude 'net/replicas' net; }; }
amend() { tallyport amend --dir net --timeout 120 "$@"; }
field() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
prepare() { tallyport-lab survey --dir net --out opening >/dev/null && start=$(($(date +%s) + ${LEAD_SECONDS:-15})); }
play() {
    local share players=()
    for ((share = 0; share < ${PLAYERS:-4}; share++)); do
        tallyport-lab play --dir net --out "part-$share" --share "$share/${PLAYERS:-4}" --rate "$1" --seconds "$2" \
            --seed "${SEED:-1}" --start-at "$start" "${load[@]}" &>"player-$share.log" &
        players+=($!)
    done
    wait "${players[@]}" || tail -n 2 player-*.log
    tallyport-lab merge --json --dir net --out run --opening opening part-* >report.json 2>merge.log || true
    rm -f part-*
}

case $1 in
kit)
    cd "$(mktemp -d)"
    tallyport dev --dir net --port "$port" --shards 4 --cooperatives "${COOPERATIVES:-160}" --accounts-per-cooperative 5000 --no-gateways >said &
    until grep -q ready said; do sleep 1; done
    kill $! && wait $!
    for shard in "${!hosts[@]}"; do
        for index in {0..6}; do
            seat=$shard-$index && address=${hosts[shard]}:$((port + 7 * shard + index))
            if ((shard < 4)); then
                sed -i "s/\"127.0.0.1:${address#*:}\"/\"$address\"/" net/network.toml
            else
                amend new-replica "$seat" >/dev/null
                echo "--replica $(cat "net/replicas/$seat/key.pub"),$address,local" >>"net/$shard.seats"
            fi
        done
    done
    # No copy of these disks but the one that is unpacked will ever run.
    rm -f net/replicas/*/data/original
    tar czf "$KIT/growth.tgz" net && rm -r "$PWD"
    ;;
shard)
    unpack && tar xzf "$KIT/growth.tgz" --wildcards "net/replicas/$2-*"
    until (($2 < 4)) || { amend show >/dev/null && grep -q "$(cat "net/replicas/$2-0/key.pub")" net/network.toml; }; do sleep 1; done
    exec tallyport supervise --dir net
    ;;
rates)
    unpack && shift
    for rate; do
        prepare && play "$rate" "${SECONDS_EACH:-10}"
        field "$rate, *(f'{key}={it[key]}' for key in ('violations', 'failed_share', 'latency_ms'))" <report.json
        [[ $(field "it['violations'] == it['failed_share'] == 0 and it['latency_ms']['p99'] < 1000" <report.json) == True ]] || break
    done
    ;;
grow)
    unpack && prepare
    play "${LIGHT_RATE:-2000}" "${SECONDS_GROWING:-90}" &
    playing=$!
    sleep $((start + 2 - $(date +%s)))
    amend plan --shards ${#hosts[@]} --json >plan.json
    field "it['legs_per_s']" <plan.json
    for ((shard = 4; shard < ${#hosts[@]}; shard++)); do
        read -ra seats < <(tr '\n' ' ' <"net/$shard.seats" && echo)
        amend add-shard "${seats[@]}" | head -n 1
    done
    read -ra move < <(field "it['commands'][-1]" <plan.json)
    amend "${move[@]}"
    wait "$playing" && field "*(f'{key}={it[key]}' for key in ('violations', 'failed_share', 'latency_ms'))" <report.json
    ;;
esac
