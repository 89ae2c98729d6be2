#!/usr/bin/env bash
# A commit reaches no store, and its shard loses all disks. A running gateway shows the empty replicas its certificate, and they raise FinalBlockMissing.
# `rebuild` asks those replicas, and still finds "no trace". With WAY=nominee the witness is a running nominee, which has the block itself.
# The control gives `rebuild` the receipt.
. "$(dirname "$0")/lib.sh"
network 2
if [[ ${WAY:-} == nominee ]]; then
  mkdir -p m8 store/8; cp net/network.toml m8; must "$T" amend --dir m8 new-replica 1-3; must "$T" deploy archive --dir m8 "$W/m8/archive"; monitor 8
  must "$T" amend --dir net nominate 1-3 --key "$(cat m8/replicas/1-3/key.pub)" --address 127.0.1.8:$PORT; cp net/network.toml m8; up 8; unset 'MACHINES[8]'
fi
gateway 1; sleep 9; stores_down
pay 1 $(now)/rent 1:7 3:9 50000; [[ $status == 200 ]] || cannot "$body"
curl -sf -o paid.receipt "127.0.0.1:$((PORT + 11))$(jq -r .receipt body)" --oauth2-bearer "${TOKENS[1]}" || cannot "no receipt"
height=$(jq '.heights["1"]' body); sleep 2
[[ ${WAY:-} == nominee ]] && kill $GATEWAY
lose_shard; halt
if [[ ${WAY:-} == nominee ]]; then
  (($(metric 8 1 height) >= height)) || cannot "the nominee lacks the block"; witness="the running nominee has block $(metric 8 1 height)"
else
  told=$(for n in 1 2 3 4 5 6 7; do metric $n 1 lacks_shown_block; done | grep -c 1) || cannot "no replica was shown the block"
  witness="$told replicas report lacks_shown_block"
fi
"$T" archive rebuild --dir net --shard 1 $(printf -- '--archive store/%s ' 1 2 3 4 5 6 7) ${CONTROL:+--receipt paid.receipt} --out rebuilt >rebuild.out 2>&1; code=$?
head -3 rebuild.out
[[ $code == 0 ]] && wrong "rebuild exits 0 without the commit of block $height, while $witness"
[[ $code == 1 ]] && right "rebuild refuses"
cannot "exit $code"
