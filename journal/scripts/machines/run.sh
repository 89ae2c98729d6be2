#!/usr/bin/env bash
# run.sh NAME none|mishaps|two-sites SECONDS PLAY_FLAGS...: one run. Start it on every machine at once, as root.
# HOST is this machine, among REPLICA_HOSTS or PLAYER_HOSTS. It works in WORK, and leaves its figures in RESULTS.
# The first player merges. It sets the machines' clocks, and they pass files to each other on port 7180.
# The load starts after LEAD_SECONDS, 50 unless it is set. Each player's machine plays SHARES shares, or two.
lead=${LEAD_SECONDS:-50} shares=${SHARES:-2}
name=$1 faults=$2 seconds=$3 && shift 3
here=$(realpath "$(dirname "$0")") shelf=/var/tmp/tallyport-shelf result=$RESULTS/$name
read -ra replicas <<<"$REPLICA_HOSTS"
read -ra players <<<"$PLAYER_HOSTS"
ulimit -n "$(ulimit -Hn)"
rm -rf "$WORK/run" && mkdir -p "$WORK/run" && cd "$WORK/run" || exit
if mkdir "$shelf" 2>/dev/null; then
    setsid -f python3 -m http.server --directory "$shelf" 7180 &>/dev/null
    setsid -f python3 "$here/clock.py" serve &>/dev/null
    sleep 2
fi
put() { cp "$1" "$shelf/new" && mv "$shelf/new" "$shelf/$name-$1"; }
get() { curl -sf --retry 900 --retry-delay 1 --retry-all-errors -O "http://$1:7180/$name-$2" && mv "$name-$2" "$2"; }
at() { sleep "$(python3 -c "import time; print(max(0, $start + $1 - time.time()))")"; }
place_in() { local n=0 host; for host; do [[ $host == "$HOST" ]] && echo $n && return; ((n++)); done; }

python3 "$here/clock.py" set "${replicas[0]}" >"$result-clock.txt"
[[ $HOST != "${replicas[0]}" ]] || { echo $(($(date +%s) + lead)) >start && put start; }
get "${replicas[0]}" start && start=$(<start)
python3 "$here/cores.py" "$start" "$seconds" >"$result-cores.json" &

supervise() { RUST_LOG=warn,tallyport=info,tallyport_replica::pacemaker=debug,timeline=trace tallyport supervise --dir "$HOST" &>>supervisor.log & supervisor=$! && disown; }
signal() { kill "-$1" "$supervisor" $(cat "/proc/$supervisor"/task/*/children); }
pause() { at "$1" && signal STOP && at "$2" && signal CONT; }

if n=$(place_in "${replicas[@]}") && [[ $n ]]; then
    # The data was moved before it ever ran.
    tar xzf "$KIT/$name.tgz" "$HOST" && rm "$HOST"/replicas/*/data/original
    supervise
    tallyport-lab meter --dir "$HOST" --seconds "$seconds" --start-at "$start" >meter &
    if [[ $faults == mishaps ]]; then
        ((n == 1)) && at 6 && signal KILL && at 9 && supervise
        ((n == 5)) && pause 20 23
        ((n * SITES / ${#replicas[@]} == 2)) && pause 30 38
    elif [[ $faults == two-sites ]]; then
        ((n * SITES / ${#replicas[@]} == 5)) && at 2 && signal STOP
        ((n * SITES / ${#replicas[@]} == 2)) && at $((seconds / 3)) && signal STOP
    fi
    wait && at $((seconds + 3))
    mkdir -p "logs/$HOST" && cp "$HOST"/logs/*-*.log "logs/$HOST" && tar czf logs.tgz logs && put logs.tgz && put meter
    grep -ahv '"timeline"}' "logs/$HOST"/* | head -n 500 >"$result-replicas.log"
    get "${players[0]}" start.merged
    signal KILL
    exit
fi

n=$(place_in "${players[@]}") count=${#players[@]}
tar xzf "$KIT/$name.tgz" players && at $((18 - lead))
everyone=$(for ((share = 0; share < shares * count; share++)); do echo "${players[share % count]}"; done | paste -sd ,)
[[ " $* " != *" --gateways "* ]] || set -- "$@" --hosts "$everyone"
for ((share = n; share < shares * count; share += count)); do
    tallyport-lab play --dir players --out "part-$share" --share "$share/$((shares * count))" \
        --seconds "$seconds" --start-at "$start" "$@" &>"$result-player-$share.log" &
done
wait && for part in part-*; do gzip -1 "$part" & done
wait && for part in part-*; do put "$part"; done && touch played && put played
((n == 0)) || exit 0

mkdir "/var/tmp/$name" && cp -a players "/var/tmp/$name" && cd "/var/tmp/$name" || exit
for host in "${players[@]}"; do get "$host" played; done
for ((share = 0; share < shares * count; share++)); do
    mkfifo "part-$share" && { curl -sf "http://${players[share % count]}:7180/$name-part-$share.gz" | gunzip >"part-$share" & }
done
for host in "${replicas[@]}"; do get "$host" logs.tgz && tar xzf logs.tgz && get "$host" meter && cat meter >>meters.jsonl; done
tallyport-lab merge --dir players --out run --meters meters.jsonl part-* 2>&1 | tee "$result-merge.txt" | tail -n 12
rm part-* && touch start.merged && put start.merged
setsid -f "$here/../../../scripts/timeline" run logs/*/*.log --start-at "$start" --seconds "$seconds" --run-up 2 &>"$result-timeline.md"
