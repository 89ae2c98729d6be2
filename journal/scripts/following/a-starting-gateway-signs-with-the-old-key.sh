#!/usr/bin/env bash
# T63. A gateway reads its key, and is held up in its start while that key is replaced.
# Two signatures of one proposal then differ, although both are made after the replacement.
set -u
PATH=$TALLYPORT_BIN:$PATH && cd "$(mktemp -d)" || exit 2
trap 'kill $(jobs -p)' EXIT
tallyport dev --dir net --shards 1 --gateways 1 >dev.log &
until grep -q "gateway of" dev.log; do sleep 0.2; done

# A pipe in place of a token file stands for a slow disk.
token=tp_spend_$(openssl rand -hex 20)
mkdir -m 700 net/gateways/2 && mkfifo -m 600 net/gateways/2/spend.token
tallyport gateway --dir net --as 2 --listen 127.0.0.1:8402 >gateway.log 2>&1 &
sleep 2
[[ ${CONTROL:-} == 1 ]] || tallyport amend rekey 2 --dir net >/dev/null || exit 2
sleep 3
legs='{"debits": [{"account": "1:1", "amount": 1}, {"account": "2:1", "amount": 1}], "credits": [{"account": "3:1", "amount": 2}]}'
proposal=$(curl -s --oauth2-bearer "$(cat net/gateways/1/spend.token)" "$(cat net/gateways/1/url)/v1/transfers" \
  -H "Idempotency-Key: $(tallyport key)" -d "$legs" | jq -c .proposal)
while :; do echo "$token" >net/gateways/2/spend.token; sleep 0.05; done &

sign() { curl -s --oauth2-bearer "$token" 127.0.0.1:8402/v1/signatures -d "$proposal" | jq -er .signature; }
until first=$(sign) && [[ $first ]]; do ((SECONDS < 40)) || exit 2; done
sleep 3
[[ $first == "$(sign)" ]] && echo "right: one key" || { echo "WRONG: the first signature is the old key's" && exit 1; }
