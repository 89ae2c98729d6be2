#!/usr/bin/env bash
# Installs the package of OLD_BIN in an overlay of this system, runs its units' command lines as their users, upgrades it to
# TALLYPORT_BIN's, restores the machine's folder as root, and removes the package. It needs root, and runs no systemd.
[[ ${IN_NAMESPACE:-} ]] || IN_NAMESPACE=1 exec unshare --mount bash "$0"
ROOT=$(cd "$(dirname "$0")/../../.." && pwd)
. "$ROOT/journal/scripts/operator/lib.sh"
chmod 755 .; OLD=$(realpath "${OLD_BIN:?}")/tallyport
must "$ROOT/scripts/package" "$OLD" old; must "$ROOT/scripts/package" "$T" new
mkdir layers; must mount -t tmpfs tmpfs layers; MOUNTED=$W/layers
for d in etc usr var; do mkdir layers/$d{,.work}; must mount -t overlay overlay -o "lowerdir=/$d,upperdir=$W/layers/$d,workdir=$W/layers/$d.work" /$d; done
must dpkg -i old/*.deb
ok() { "$@" >out 2>&1 || wrong "$*: $(tail -5 out)"; }
unit() { # NAME [OPTIONS]
  local file=/usr/lib/systemd/system/$1.service user; user=$(sed -n 's/^User=//p' "$file")
  (cd /; umask 077; OPTIONS=${2:-} exec setpriv --reuid "$user" --regid "$user" --clear-groups sh -c "exec $(sed -n 's/^ExecStart=//p' "$file" | sed s/%i/1/)") >>"$1.log" 2>&1 &
  PIDS+=($!)
}
ok systemd-analyze verify /usr/lib/systemd/system/tallyport{,-console,-gateway@}.service
M=/var/lib/tallyport G=/var/lib/tallyport-gateway C=/var/lib/tallyport-console P=/usr/bin/tallyport
{ echo host,site; for n in 1 2 3 4 5 6 7; do echo "127.0.1.$n,site$n"; done; } >machines.csv
ok $P deploy plan --machines machines.csv --port $PORT --shards 1 --cooperatives 2 --opening-balance 1000000
parties=("$M --host 127.0.1.1" "$G --cooperative 0-1" "$C --auditor"); for n in 2 3 4 5 6 7; do parties+=("m$n --host 127.0.1.$n"); done
for party in "${parties[@]}"; do ok $P deploy keygen --dir $party; done
ok $P deploy assemble --round-trip-ms 10 {$M,$G,$C,m?}/part.toml
for d in $M $G $C m?; do ok $P deploy join --dir $d --network network.toml; done
ok $P deploy archive --dir $M $M/archive
# Root's commands of 0.2.0 lock the services out (H41). This is the changelog's step.
[[ $OLD == "$T" ]] || for d in $M $G $C; do chown -R "${d##*/}:" $d; done
ln -s $M m1; for n in 1 2 3 4 5 6 7; do monitor $n; done; cp -a $M backup
for n in 2 3 4 5 6 7; do up $n; done
unit tallyport; MACHINES[1]=$!
serve() {
  unit tallyport-gateway@ "--listen 127.0.0.1:$((PORT + 11))"; SERVICES=($!); unit tallyport-console "--audit-every 86400"; SERVICES+=($!)
  ok curl -sf --retry 20 --retry-delay 1 --retry-all-errors 127.0.0.1:$((PORT + 11))/readyz
  ok curl -sf --retry 20 --retry-delay 1 --retry-all-errors 127.0.0.1:8300/metrics
  TOKENS[1]=$(cat $G/gateways/1/spend.token)
  pay 1 "${key:=$(now)/a}" 1:1 0:1 100; [[ $status == 200 ]] || wrong "$status $body"
}
serve
ok dpkg -i new/*.deb; ok $P deploy restart --dir $M
cmp -s "/proc/$(cat $M/replicas/*/pid)/exe" $P || wrong "the replica runs the old program"
kill "${SERVICES[@]}"; wait "${SERVICES[@]}"; serve
down 1; rm -r $M; install -d -m 700 -o tallyport -g tallyport $M; ok $P deploy restore --dir $M --from backup
unit tallyport; ok curl -sf --retry 20 --retry-delay 1 --retry-all-errors 127.0.2.1:$PORT/readyz
ok $P audit --dir $C; [[ $(balance 1:1 $G) == 999900 ]] || wrong "the balance"
for d in $M $G $C; do [[ -z $(find $d ! -user "${d##*/}") && $(stat -c %a $d) == 700 ]] || wrong "$d is not its user's alone"; done
ok dpkg --purge tallyport; ok ls $M/replicas/*/key $G/cooperatives/1.key
right "installed, upgraded, restored and removed"
