#!/usr/bin/env bash
# An amendment is executed, and every disk is lost before a store has it. The resume overrules it.
# A webhook that posted a credit under it never says that this is undone, and skips the next. CONTROL=1 leaves that amendment unsubmitted.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1; SHOW=2
must transfer --dir coops --from 0:1=1.00 --to 1:1=1.00
cp -r coops gw; "$T" gateway --dir gw --as 0 --listen 127.0.0.1:18900 >gw.log 2>&1 & PID[gw]=$!
python3 -u -c '
from http.server import BaseHTTPRequestHandler, HTTPServer
class H(BaseHTTPRequestHandler):
    def do_POST(s): print(s.rfile.read(int(s.headers["content-length"])).decode()); s.send_response(204); s.end_headers()
HTTPServer(("127.0.0.1", 18901), H).serve_forever()' >posted 2>/dev/null & PID[hook]=$!
must amend --dir coops currency EUR --propose old.toml; sign old.toml
sleep 18; for m in m?; do cp -a $m/archive $m.store; done # The stores take nothing from here on.
[[ $CONTROL ]] || must amend --dir coops submit old.toml
read_balance() { curl -s -m 5 -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $(head -1 $(find gw -name spend.token))" 127.0.0.1:18900/v1/accounts/0:1; }
[[ $(read_balance) == 200 ]] || cannot "the gateway does not serve"
sleep 2; must webhook set http://127.0.0.1:18901/ --as 0 --dir gw
must transfer --dir coops --from 1:1=7.77 --to 0:1=7.77
sleep 4; grep -qE ":777[,}]" posted || cannot "nothing was posted"; down $(seats); rm -r m?/replicas/*/data
for m in m?; do rm -r $m/archive; mv $m.store $m/archive; done
must archive rebuild --dir aud --shard 0 $(printf -- "--archive %s " m?/archive) --out rebuilt --json; height=$(grep '^{' must.out | jq '.shards[0].height')
keys=()
for m in m?; do
  must archive resume --dir $m rebuilt/0.backup --accept-loss-after "$height"; keys+=("$(grep -o -m1 -E '0-[0-6]:[0-9]+:[0-9a-f]{64}' must.out)")
done
amend resume rebuilt/0.backup --key "${keys[@]}" || cannot "no resume"
for m in m?; do cp aud/network.toml $m; done; up $(seats); healthy || cannot "the shard did not resume"
cp aud/network.toml coops; must transfer --dir coops --from 1:1=8.88 --to 0:1=8.88; sleep 25; cut -c1-200 posted
undone=$(grep -c entry.undone posted) next=$(grep -cE ":888[,}]" posted)
((undone && next)) || wrong "$undone announcements, and $next posts of the new credit"
right "the receiver was told"
