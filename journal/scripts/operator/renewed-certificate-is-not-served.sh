#!/usr/bin/env bash
# A gateway's and a console's certificate is renewed in place. CONTROL=1: they are then restarted.
. "$(dirname "$0")/lib.sh"
issue() { must openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out chain.pem -days 2 -subj /CN=$1; }
serve() {
  "$T" console --dir net --listen 127.0.0.1:$((PORT + 20)) --tls-cert chain.pem --tls-key key.pem >>web.log 2>&1 & WEB=($!)
  "$T" gateway --dir net --as 1 --listen 127.0.0.1:$((PORT + 21)) --tls-cert chain.pem --tls-key key.pem >>web.log 2>&1 & WEB+=($!); PIDS+=("${WEB[@]}")
}
shown() {
  for _ in $(seq 20); do
    [[ $(for p in 20 21; do openssl s_client -connect 127.0.0.1:$((PORT + p)) </dev/null 2>/dev/null; done | grep -c "^subject.*$1") == 2 ]] && return; sleep 1
  done; return 1
}
network 1; issue first; serve; shown first || cannot "$(cat web.log)"
issue second; [[ $CONTROL ]] && { kill "${WEB[@]}"; wait "${WEB[@]}"; serve; }
shown second && right "both serve the new one"; wrong "the old one is still served after 20 s"
