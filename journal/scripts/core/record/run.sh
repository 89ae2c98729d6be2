#!/usr/bin/env bash
# run.sh [SEED]: loads a real network under faults, records every call, and checks the record.
# Exits 1 on a broken promise, 0 if all held, and 2 if it could not try. It takes about 3 minutes.
# Run it as root in a network namespace of its own: it uses fixed ports and nft.
# It needs $TALLYPORT_BIN, and a python3 with aiohttp, h2, requests, pyarrow and the Tallyport client.
#   FAULTS=replicas,gateways,outages,liars,seats   the default. Also: long, blackout, colluders, sick, clocks, rotation, council (with seats)
#                        And: rekeys, amendments, rolling, three_old, resumes, rot (with replicas or gateways), steps, machines, flapping, prunes, stores, edge, tail, upgrade (with OLD_BIN)
#   RTT=60               delays every packet of a replica, for that round trip in ms
#   CONTROL=1            no faults
#   SECONDS_OF_LOAD=100 SHARDS=4 CLIENTS=3 RATE=50 BATCH=120     RATE is jobs a second for each client
#   DAMAGE=1             then damage copies of the record, and show that the checker fails on each
#   KEEP=1               keep the folder. `python3 check.py FOLDER/record` checks it again
# An odd seed lowers the replicas' snapshot and history limits to 4 MiB. A seed fixes the choices, but not the timing.
set -u
HERE=$(cd "$(dirname "$0")" && pwd) W=$(mktemp -d)
: "${TALLYPORT_BIN:?the folder of the binaries}"
export PYTHONDONTWRITEBYTECODE=1
trap '[[ ${KEEP:-} ]] || rm -rf "$W"' EXIT
[[ ${KEEP:-} ]] && echo "folder: $W"
python3 "$HERE/play.py" "$W" "${1:-1}" 2>&1 | tee "$W/play.log"
((PIPESTATUS[0])) && { grep -q '^WRONG' "$W/play.log" && exit 1; echo "COULD NOT TRY"; exit 2; }
[[ ${DAMAGE:-} ]] && { python3 "$HERE/damage.py" "$W/record" || exit 2; }
python3 "$HERE/check.py" "$W/record"
