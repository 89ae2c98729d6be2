#!/usr/bin/env bash
# One operator's line to its bucket sends 1 Mbit/s, and its bucket's file has timeout = "5m". One burst of payments makes a few
# whole segments. Are they archived within four minutes? The line needs about one. CONTROL=1: a line of 8 Mbit/s.
. "$(dirname "$0")/lib.sh"
# On a real line, what a sender gives up does not arrive later from a buffer of megabytes.
[[ $(ip -o link | grep -c 'state UP') == 0 ]] || cannot "this needs a network namespace of its own"
sysctl -qw net.ipv4.tcp_wmem='4096 16384 65536' net.ipv4.tcp_rmem='4096 65536 65536' || cannot "no sysctl"
prepare 1; bucket $((CONTROL ? 1000000 : 125000)); echo 'timeout = "5m"' >>bucket.toml
must "$T" deploy archive --dir m1 bucket.toml; start
{ echo from,to,amount,reference; head -c 1200000 /dev/urandom | base64 -w 130 | awk '{ printf "0:%d,3:%d,1,x%s\n", NR % 20, NR % 19, $1 }'; } >burst.csv
must "$T" transfer --dir net --csv burst.csv --name burst --line-by-line --timeout 60
began=$SECONDS; sleep 15
du -sh store/2/*/0/{segments,backup}
while ((SECONDS - began < 240)); do
  left=$(metric 1 0 unarchived_bytes)
  [[ $left ]] || cannot "no gauge: $(curl -s 127.0.2.1:$PORT/metrics | grep -i '^tally.*archiv')"
  [[ $left == 0 ]] && right "all is archived after $((SECONDS - began)) s"
  sleep 3
done
grep -h 'did not answer' m1/logs/*.log | tail -1
wrong "$left bytes still wait after four idle minutes"
