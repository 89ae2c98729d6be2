#!/usr/bin/env bash
# Shard 0's machines get new addresses while they are down, and the council says so. Shard 1 runs on. CONTROL=1 moves only three.
. "$(dirname "$0")/lib.sh"
network 2; moved=$(seq $([[ $CONTROL ]] && echo 3 || echo 7))
move() { # NETWORK
  for n in $moved; do
    ip address add $1.$n/32 dev lo || cannot "it needs a network namespace of its own"
    must "$T" amend --dir net address "$(basename m1$n/replicas/*)" --address $1.$n:$PORT --propose $1.toml
  done
  must "$T" amend --dir net sign $1.toml; "$T" amend --dir net submit $1.toml --timeout 5 | grep -q ^Amended || cannot "no amendment"
}
for n in $moved; do
  down $n; must "$T" deploy restore --dir m1$n --from m$n; rm -r m1$n/replicas/*; mv m$n/replicas/0-* m1$n/replicas; up $n; sleep 2
done
move 192.0.2; for n in $moved; do cp net/network.toml m1$n; up 1$n; done
serving || cannot "the shard does not run on machines of its own"
for n in $moved; do down 1$n; ip address del 192.0.2.$n/32 dev lo; done
move 198.51.100; for n in $moved; do up 1$n; done
serving 40 && right "it serves" || wrong "$(head -5 status.log; tail -1 m11/logs/*.log)"
