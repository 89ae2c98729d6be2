#!/usr/bin/env bash
# An amendment is executed, and every disk is lost before a store has it. The resume overrules it.
# A gateway and a command that had followed it never reach the network again. CONTROL=1 leaves that amendment unsubmitted.
. "$(dirname "$(realpath "$0")")/lib.sh"
network 1; SHOW=2
must transfer --dir coops --from 0:1=1.00 --to 1:1=1.00
cp -r coops gw; "$T" gateway --dir gw --as 0 --listen 127.0.0.1:18900 >gw.log 2>&1 & PID[gw]=$!
must amend --dir coops currency EUR --propose old.toml; sign old.toml
sleep 18; for m in m?; do cp -a $m/archive $m.store; done # The stores take nothing from here on.
[[ $CONTROL ]] || must amend --dir coops submit old.toml
read_balance() { curl -s -m 5 -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $(head -1 $(find gw -name spend.token))" 127.0.0.1:18900/v1/accounts/0:1; }
[[ $(read_balance) == 200 ]] || cannot "the gateway does not serve"
sleep 1; down $(seats); rm -r m?/replicas/*/data
for m in m?; do rm -r $m/archive; mv $m.store $m/archive; done
must archive rebuild --dir aud --shard 0 $(printf -- "--archive %s " m?/archive) --out rebuilt --json; height=$(grep '^{' must.out | jq '.shards[0].height')
keys=()
for m in m?; do
  must archive resume --dir $m rebuilt/0.backup --accept-loss-after "$height"; keys+=("$(grep -o -m1 -E '0-[0-6]:[0-9]+:[0-9a-f]{64}' must.out)")
done
amend resume rebuilt/0.backup --key "${keys[@]}" || cannot "no resume"
for m in m?; do cp aud/network.toml $m; done; up $(seats); healthy || cannot "the shard did not resume"
[[ ${FURTHER:-} ]] && amend suspend 3
for _ in 1 2 3; do t balance --dir coops --timeout 5 0:1 && break; done; command=$rc
for _ in 1 2 3 4 5 6; do code=$(read_balance); [[ $code == 200 ]] && break; sleep 2; done
tail -3 gw.log | cut -c1-200
((command == 0 && code == 200)) || wrong "the third balance exits $command, and the gateway answers $code"
right "both follow the resume"
