# Shared by the scripts here. Each exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try.
# CONTROL=1 leaves the trigger out. KEEP=1 keeps the scratch folder. Everything listens on the loopback,
# on ports 18000 to 18199, so give each script a network namespace of its own to run several at once.
set -u
T=$(realpath "${TALLYPORT_BIN:?the folder of the binaries}")/tallyport
HERE=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
W=$(mktemp -d); cd "$W"
PIDS=() MACHINES=() CONTROL=${CONTROL:-} PORT=18000
finish() { ((${#PIDS[@]})) && kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; [[ ${MOUNTED:-} ]] && umount "$MOUNTED"; [[ ${KEEP:-} ]] || rm -rf "$W"; }
trap finish EXIT
cannot() { echo "COULD NOT TRY: $*"; exit 2; }
wrong() { echo "WRONG: $*"; exit 1; }
right() { echo "RIGHT: $*"; exit 0; }
must() { "$@" >last.out 2>&1 || cannot "${*:2}: $(tail -4 last.out)"; }

# prepare SHARDS [FLAGS OF deploy plan]: makes machines m1 to m7, each with its own store in store/N, and the
# folder `net` with the keys of four cooperatives, the auditor and a council of one. OPENING names imported balances.
prepare() {
  local shards=$1 n d opening=(--opening-balance 1000000 --accounts-per-cooperative "${ACCOUNTS:-20}") given=(); shift
  [[ ${OPENING:-} ]] && opening=(--opening-csv "$OPENING") given=(--opening-csv "$OPENING")
  { echo host,site; for n in 1 2 3 4 5 6 7; do echo "127.0.1.$n,site$n"; done; } >machines.csv
  must ${PLANNER:-} "$T" deploy plan --machines machines.csv --port $PORT --shards "$shards" --cooperatives 4 --council 1 "${opening[@]}" "$@"
  must "$T" deploy keygen --dir net --cooperative 0-3 --auditor --council-member 0
  for n in 1 2 3 4 5 6 7; do must "$T" deploy keygen --dir m$n --host 127.0.1.$n; done
  must "$T" deploy assemble --round-trip-ms 10 ./*/part.toml
  for d in net m?; do must "$T" deploy join --dir $d --network network.toml "${given[@]}"; done
  for n in 1 2 3 4 5 6 7; do mkdir -p store/$n; must "$T" deploy archive --dir m$n "$PWD/store/$n"; monitor $n; done
}
# Each replica needs a metrics address of its own.
monitor() { local r; for r in m$1/replicas/*; do sed -i "1i monitor = \"127.0.2.$1:$((PORT + $(basename "$r" | cut -d- -f1)))\"" "$r/replica.toml"; done; }
metric() { curl -s -m 3 "127.0.2.$1:$((PORT + $2))/metrics" | awk -v m="tallyport_replica_$3" '$1 == m || index($1, m "{") == 1 { print $2 }'; } # MACHINE SHARD NAME
up() { "$T" supervise --dir m$1 >>m$1.log 2>&1 & MACHINES[$1]=$!; PIDS+=($!); }
down() { kill "${MACHINES[$1]}"; wait "${MACHINES[$1]}" 2>/dev/null; }
serving() { for _ in $(seq "${1:-20}"); do "$T" status --dir net --timeout 5 >status.log 2>&1 && return; sleep 0.5; done; return 1; }
start() { local n; for n in 1 2 3 4 5 6 7; do up $n; done; serving || cannot "the network did not start: $(cat status.log)"; }
stop() { kill "${MACHINES[@]}"; wait "${MACHINES[@]}" 2>/dev/null; }
network() { prepare "$@"; start; }
balance() { "$T" balance --dir "${2:-net}" --timeout 40 --json "$1" | jq -r .balance; }

gateway() { # COOP [FOLDER]
  "$T" gateway --dir "${2:-net}" --as $1 --listen 127.0.0.1:$((PORT + 10 + $1)) >>gateway$1.log 2>&1 & GATEWAY=$!; PIDS+=($!)
  for _ in $(seq 100); do curl -sf 127.0.0.1:$((PORT + 10 + $1))/readyz >/dev/null && { TOKENS[$1]=$(head -1 "${2:-net}/gateways/$1/spend.token"); return; }; sleep 0.3; done
  cannot "gateway $1 did not start: $(tail -2 gateway$1.log)"
}
call() { # COOP PATH [CURL'S FLAGS]; sets $status and $body
  : >body; status=$(curl -s -m 80 -o body -w '%{http_code}' "127.0.0.1:$((PORT + 10 + $1))$2" --oauth2-bearer "${TOKENS[$1]}" "${@:3}"); body=$(cat body)
}
pay() { # COOP KEY FROM TO AMOUNT
  call $1 /v1/transfers -H "Idempotency-Key: $2" -d "{\"debits\":[{\"account\":\"$3\",\"amount\":$5}],\"credits\":[{\"account\":\"$4\",\"amount\":$5}]}"
}
now() { date -u -d "${1:-now}" +%FT%TZ; }

# The runbook's "A shard that lost all seven disks", for shard 1.
stores_down() { mv store store.away; : >store; }
stores_back() { [[ -f store ]] && rm store && mv store.away store; }
lose_shard() { local n; stop; rm -rf m?/replicas/1-*/data; stores_back; for n in 1 2 3 4 5 6 7; do up $n; done; sleep 2; }
halt() { must "$T" amend --dir net halt 1 --timeout 40; }
resume() {
  local n height keys=()
  must "$T" archive rebuild --dir net --shard 1 $(for n in 1 2 3 4 5 6 7; do echo --archive store/$n; done) --out rebuilt --json $("$T" archive rebuild --help | grep -om1 -- --accept-loss)
  height=$(grep '^{' last.out | jq '.shards[0].height' 2>/dev/null || jq '.shards[0].height' last.out)
  for n in 1 2 3 4 5 6 7; do
    down $n; rm -rf m$n/replicas/1-*/data
    must "$T" archive resume --dir m$n rebuilt/1.backup --accept-loss-after "$height"
    keys+=("$(cat m$n/replicas/1-*/resume.pub)")
    [[ ${AFTER_STEP_5:-} ]] && $AFTER_STEP_5 $n
    up $n
  done
  must "$T" amend --dir net resume rebuilt/1.backup --timeout 60 --key "${keys[@]}"
  rm -f net/client/heights.json
  serving || cannot "the shard did not resume: $(cat status.log)"
}

# A network of one shard, with a retention of 37 days and 42 days of history. libfaketime moves all clocks on together, 518 minutes
# at a time. Two limits are small, and a payroll follows, so that old history leaves the replicas' logs and disks, as it does after 256 MiB by default.
aged_network() {
  local i preload; preload=$(faketime -m -f +0 printenv LD_PRELOAD) || cannot "no faketime"
  echo +0 >clock
  cat >tallyport <<END
#!/bin/sh
LD_PRELOAD='$preload' FAKETIME_TIMESTAMP_FILE=$W/clock FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 FAKETIME_DISABLE_SHM=1 exec "$T" "\$@"
END
  chmod +x tallyport; T=$W/tallyport
  prepare 1 --retention-days 37; sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml; start
  for i in $(seq 118); do
    echo "+$((i * 14 * 37))m" >clock.new; mv clock.new clock; sleep 0.1
    for _ in 1 2 3 4 5; do "$T" transfer --dir net --from 1:1=1.00 --to 2:1=1.00 >pay$i.out 2>&1 && continue 2; sleep 0.5; done
    cannot "step $i: $(cat pay$i.out)"
  done
  { echo from,to,amount,reference; seq 40000 | awk '{ printf "0:%d,3:%d,1,%0130d\n", $1 % 20, $1 % 19, $1 }'; } >filler.csv
  must "$T" transfer --dir net --csv filler.csv --name once --line-by-line --timeout 60
  sleep 12
}
prune_all() { local n; for n in 1 2 3 4 5 6 7; do must "$T" archive prune --dir m$n "$@"; done; head -1 last.out; ! grep -q '^Kept' last.out || cannot "nothing is old enough"; }
