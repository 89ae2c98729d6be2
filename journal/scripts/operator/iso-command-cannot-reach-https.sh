#!/usr/bin/env bash
# `iso20022 statement` asks a gateway whose trusted certificate has a name, as nearly all have. CONTROL=1: it has the address too.
. "$(dirname "$0")/lib.sh"
must openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out chain.pem -days 2 -subj /CN=localhost \
  -addext "subjectAltName=DNS:localhost${CONTROL:+,IP:127.0.0.1}" -addext basicConstraints=critical,CA:FALSE
network 1 --currency EUR; url=https://localhost:$((PORT + 21))
"$T" gateway --dir net --as 1 --listen 127.0.0.1:$((PORT + 21)) --tls-cert chain.pem --tls-key key.pem >web.log 2>&1 & PIDS+=($!)
must curl -sf --retry 20 --retry-delay 1 --retry-all-errors --cacert chain.pem $url/readyz
flags=(); "$T" iso20022 statement --help | grep -q -- --url && flags=(--url $url)
SSL_CERT_FILE=chain.pem "$T" iso20022 statement --dir net 1:1 "${flags[@]}" >out 2>&1 && right "it has the statement"; wrong "$(cat out)"
