#!/usr/bin/env bash
# Under load, each machine in turn is upgraded from OLD_BIN or taken back, killed, paused, cut off, restored, seeded or given a new store.
# After each step a random store continues a chain of exports. That chain must then have just what the callers were told.
. "$(dirname "$0")/lib.sh"
RANDOM=${SEED:-1}; OLD=$(realpath "${OLD_BIN:-$TALLYPORT_BIN}")/tallyport
up() { bin$1/tallyport supervise --dir m$1 >>m$1.log 2>&1 & MACHINES[$1]=$!; PIDS+=($!); }
whole() {
  for _ in $(seq 120); do
    [[ $(for s in 0 1; do metric $1 $s ready; metric $1 $s archive_missing_segments; done | xargs) == "1 0 1 0" ]] && return; sleep 1
  done; wrong "machine $1 is not whole: $(tail -qn2 m$1/logs/*.log)"
}
exported=0
go_on() {
  local after=; ((exported)) && after="--after exports/$exported"
  "$T" archive export --dir m$1 $after --out exports/$((exported + 1)) >out 2>&1
  case $? in 0) exported=$((exported + 1)) ;; 3) head -1 out ;; *) wrong "export from $1: $(cat out)" ;; esac
}
T=$OLD prepare 2; bucket; sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml
# With OWN_STORES=1 each store is lost with its disk, as by default.
[[ ${OWN_STORES:-} ]] && for n in 1 2 3 4 5 6 7; do must "$T" deploy archive --dir m$n m$n/archive; done
for n in 1 2 3 4 5 6 7; do mkdir bin$n; ln "$OLD" bin$n 2>/dev/null || cp "$OLD" bin$n; done
start; for c in 0 1 2 3; do gateway $c; done
python3 "$HERE/books.py" load >record.json & LOAD=$!; PIDS+=($!)
for step in $(seq "${STEPS:-40}"); do
  n=$((RANDOM % 7 + 1)) what=$((RANDOM % 9)); ((step <= 4)) && n=$step what=0
  echo "step $step: $what on $n"
  case $what in
    0 | 1 | 2) to=$T; ((what == 2)) && to=$OLD; rm bin$n/tallyport; ln "$to" bin$n 2>/dev/null || cp "$to" bin$n
      bin$n/tallyport deploy restart --dir m$n >out 2>&1 || wrong "$(cat out)" ;;
    3) kill -9 "${MACHINES[$n]}" $(cat m$n/replicas/*/pid); sleep 4; up $n ;;
    4) kill -STOP $(cat m$n/replicas/*/pid); sleep 8; kill -CONT $(cat m$n/replicas/*/pid) ;;
    5) nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in ip daddr 127.0.1.$n drop"
      sleep 8; nft delete table inet cut ;;
    6) cp -a m$n backup 2>/dev/null; down $n; rm -r m$n; must "$T" deploy restore --dir m$n --from backup; rm -r backup; up $n ;;
    7) down $n; for r in m$n/replicas/*; do "$T" archive seed --dir m$n "$(basename $r)" 2>&1 | head -1; done; up $n ;;
    8) sed "s|/one|/s$step|" bucket.toml >next.toml; must "$T" deploy archive --dir m$n next.toml; must "$T" deploy restart --dir m$n ;;
  esac
  whole $n; "$T" audit --dir net >out 2>&1 || wrong "audit: $(cat out)"
  go_on $(((n + RANDOM % 6) % 7 + 1))
done
touch enough; wait $LOAD; sleep 35; go_on 1
for n in 1 2 3 4 5 6 7; do "$T" archive verify --dir m$n >out 2>&1 || wrong "store $n: $(cat out)"; done
python3 "$HERE/books.py" check <record.json && right "$exported exports" || wrong "the exports depart from the record"
