#!/usr/bin/env bash
# rehearse.sh SUBJECT LAB: a small run of apart.sh, with a network namespace for each machine, a crash, a site's cut and a move.
# Run it as root, in new network, mount and process namespaces. It passes TIMING on to make-network.sh.
set -eu
here=$(realpath "$(dirname "$0")")
export SUBJECT=$1 LAB=$2 KIT=/dev/shm RESULTS=/dev/shm SITES=4 ROUND_TRIP_MS=20 SHARES=4 LEAD_SECONDS=30 JUDGE=10.0.0.30 MOVE=${MOVE-4 0=1}
REPLICA_HOSTS=$(echo 10.0.0.{1..8}) GATEWAY_HOSTS=$(echo 10.0.0.{11..14}) CALLER_HOSTS=$(echo 10.0.0.{21..24})
export REPLICA_HOSTS GATEWAY_HOSTS CALLER_HOSTS
PATH=$SUBJECT:$PATH SHARDS=2 COOPERATIVES=8 ACCOUNTS=1000 "$here/make-network.sh" small >/dev/null
mount -t tmpfs tmpfs /run && ip link add switch up type bridge
boot() { HOST=$1 WORK=/dev/shm/$1 SHELF=/dev/shm/shelf-$1 ip netns exec "$1" "$here/apart.sh" small 20 --workload clearing --rate 300 & }
for host in $REPLICA_HOSTS $GATEWAY_HOSTS $CALLER_HOSTS $JUDGE; do
    ip netns add "$host" && ip link add "to${host##*.}" master switch up type veth peer line netns "$host"
    printf '%s\n' "address add $host/24 dev line" 'link set line up' 'link set lo up' | ip -n "$host" -batch -
    boot "$host"
done
judge=$!
sleep $((LEAD_SECONDS + 7)) && kill -KILL $(ip netns pids 10.0.0.2) && sleep 2 && boot 10.0.0.2
sleep 4 && ip link set to5 nomaster && ip link set to6 nomaster && sleep 3 && ip link set to5 master switch && ip link set to6 master switch
wait $judge && cat /dev/shm/small.txt
