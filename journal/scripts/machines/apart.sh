#!/usr/bin/env bash
# apart.sh NAME SECONDS PLAY_FLAGS...: one run in which replicas, gateways and callers each have machines of their own.
# Start it on every machine at once, with the network that make-network.sh put in KIT. It ends on the JUDGE, which
# leaves RESULTS/NAME.txt. The other machines are left running, and are to be stopped before the next run.
# Faults come from outside. After a power cut, start it on that machine again.
#
# HOST is this machine: the JUDGE, or one of REPLICA_HOSTS, GATEWAY_HOSTS or CALLER_HOSTS. Each list goes site by site, in SITES sites.
# SUBJECT is the folder of the build under test, and LAB that of this build's lab. The clocks must agree, which clock.py sees to.
# Data goes in WORK, and the files that machines fetch from each other, on port 7180, in SHELF. Both must be empty at first.
# The load starts after LEAD_SECONDS, in SHARES shares. MOVE, such as `10 0=1`, moves cooperative 0 to shard 1 after 10 s.
# With TIMELINE set, replicas log each block's steps, and the judge also says where the time went.
name=$1 seconds=$2 && shift 2
here=$(realpath "$(dirname "$0")") lab=$LAB/tallyport-lab shares=${SHARES:-24}
ulimit -n "$(ulimit -Hn)"
mkdir -p "$WORK" "$SHELF" && cd "$WORK" || exit
python3 -m http.server --directory "$SHELF" 7180 &>/dev/null &
is_in() { [[ " $1 " == *" $HOST "* ]]; }
put() { cp "$1" "$SHELF/$1.new" && mv "$SHELF/$1.new" "$SHELF/$1"; }
get() { curl -sf --connect-timeout 2 --retry $((seconds + 150)) --retry-delay 1 --retry-all-errors -o "${3:-$2}" "http://$1:7180/$2"; }
at() { sleep "$(python3 -c "import time; print(max(0, $start + $1 - time.time()))")"; }
# The machine of a list that has a share. A share's callers and gateways are in one site.
host_of() { local hosts && read -ra hosts <<<"$1" && echo "${hosts[$2 % SITES * ${#hosts[@]} / SITES + $2 / SITES % (${#hosts[@]} / SITES)]}"; }

folder=players && ! is_in "$REPLICA_HOSTS" || folder=$HOST
# The data was moved before it ever ran.
[[ -d $folder ]] || { tar xzf "$KIT/$name.tgz" "$folder" && rm -f "$folder"/replicas/*/data/original && sync -f .; }
is_in "$REPLICA_HOSTS" && RUST_LOG=warn,tallyport=info${TIMELINE:+,timeline=trace} "$SUBJECT/tallyport" supervise --dir "$HOST" &>>supervisor.log &
[[ $HOST != "$JUDGE" ]] || { echo $(($(date +%s) + ${LEAD_SECONDS:-45})) >start && put start; }
get "$JUDGE" start && start=$(<start) || exit
python3 "$here/watch.py" "$start" "$seconds" >>"$SHELF/watch.jsonl" &
watching=$!

if is_in "$REPLICA_HOSTS"; then
    wait $watching
    grep -ahv '"timeline"}' supervisor.log "$HOST"/logs/*-*.log | tail -n 300 >"$RESULTS/$name-replicas.log"
    [[ -z $TIMELINE ]] || tar czf "$SHELF/logs.tgz" "$HOST"/logs/*-*.log
    touch "$SHELF/ended"
    exit
elif [[ $HOST != "$JUDGE" ]]; then
    half=callers hosts=$CALLER_HOSTS && ! is_in "$GATEWAY_HOSTS" || half=gateways hosts=$GATEWAY_HOSTS
    # Receipts are verified by this folder's manifest, which must know of the move by then.
    [[ -z $MOVE || $half == gateways ]] || for second in -3 {0..9}; do at $((seconds + second)) && "$SUBJECT/tallyport" amend --dir players show; done &>/dev/null &
    servers=$(for ((share = 0; share < shares; share++)); do host_of "$GATEWAY_HOSTS" $share; done | paste -sd ,) awaited=($watching)
    for ((share = 0; share < shares; share++)); do
        [[ $(host_of "$hosts" $share) == "$HOST" ]] || continue
        "$lab" play --dir players --out "part-$share" --share "$share/$shares" --seconds "$seconds" --start-at "$start" \
            --gateways --build "$SUBJECT" --hosts "$servers" --only $half "$@" &>"$RESULTS/$name-$half-$share.log" && gzip -1 "part-$share" && put "part-$share.gz" &
        [[ $half == gateways ]] || awaited+=($!)
    done
    wait "${awaited[@]}"
    [[ $half == callers ]] || grep -ahv '"INFO"' gateways-of-*/*.log | tail -n 300 >"$RESULTS/$name-gateways.log"
    grep -ai error "$RESULTS/$name-$half"-*.log >ended
    put ended
    exit
fi

if [[ $MOVE ]]; then
    at "${MOVE%% *}"
    { time "$SUBJECT/tallyport" amend --dir players --timeout 120 move ${MOVE#* }; } &>move.txt
fi
at "$seconds"
for host in $REPLICA_HOSTS $GATEWAY_HOSTS $CALLER_HOSTS; do get "$host" ended "ended-$host" && get "$host" watch.jsonl "watch-$host.jsonl"; done
for ((share = 0; share < shares; share++)); do
    mkfifo "part-$share" && { curl -sf "http://$(host_of "$CALLER_HOSTS" $share):7180/part-$share.gz" | gunzip >"part-$share" & }
done
"$lab" merge --dir players --out run part-* &>merge.txt
{ cat ended-* merge.txt ${MOVE:+move.txt} && echo "The load began at $start." && python3 "$here/report.py"; } &>report.txt
tar czf "$RESULTS/$name.tgz" run/report.json watch-*.jsonl
if [[ $TIMELINE ]]; then
    for host in $REPLICA_HOSTS; do get "$host" logs.tgz && tar xzf logs.tgz; done
    "$here/../../../scripts/timeline" run ./*/logs/*.log --start-at "$start" --seconds "$seconds" --run-up 2 &>"$RESULTS/$name-timeline.md"
fi
mv report.txt "$RESULTS/$name.txt"
