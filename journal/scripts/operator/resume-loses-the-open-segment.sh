#!/usr/bin/env bash
# Shard 1 loses its disks one after another, each with its store, as with the default store. Each replica is started empty, and gets the state and all
# history from the others. The shard is resumed at its very last block, yet the history of its last seconds is gone. In the control it was idle for 15 s first.
. "$(dirname "$0")/lib.sh"
dead_disks() {
  local n; for n; do down $n; done; for n; do rm -rf m$n/replicas/1-*/data store/$n/*/1; up $n; done
  for n; do
    for _ in $(seq 60); do [[ $(metric $n 1 height) -gt 0 && $(metric $n 1 archive_missing_segments) == 0 && -e $(echo store/$n/*/1/backup/head) ]] && continue 2; sleep 0.5; done
    cannot "replica $n was not refilled"
  done
}
network 2; gateway 1; gateway 3
key=$(now)/rent; pay 1 $key 1:7 3:9 50000; [[ $status == 200 ]] || cannot "$body"
[[ $CONTROL ]] && sleep 15; sleep 1
dead_disks 1 2 3; dead_disks 4 5; dead_disks 6 7
halt; "$T" archive rebuild --dir net --shard 1 $(printf -- '--archive store/%s ' 1 2 3 4 5 6 7) --out seen | grep -E 'Rebuilt|No store'
resume
[[ $(balance 3:9) == 1050000 ]] || cannot "the resume undid the payment"
sleep ${LATER:-0}
pay 1 $(now)/new 1:2 3:2 100; echo "a new payment: $status"; id=$(jq -r .id body)
call 3 /v1/returns -H "Idempotency-Key: $(now)/back" -d "{\"transfer\":\"1.$id\",\"account\":\"3:2\",\"amount\":1,\"reason\":\"AM09\"}"; echo "its return: $status"
call 1 /v1/reservations -H "Idempotency-Key: $(now)/hold" -d '{"debits":[{"account":"1:3","amount":5}],"credits":[{"account":"3:3","amount":5}],"expires_in_s":600}'
echo "a new reservation: $status"
"$T" statement --dir net 3 --timeout 10 >/dev/null 2>&1; echo "the payee's statement: exit $?"
mkdir -p m8 store/8; cp net/network.toml m8; must "$T" amend --dir m8 new-replica 1-3
must "$T" amend --dir net nominate 1-3 --key "$(cat m8/replicas/1-3/key.pub)" --address 127.0.1.8:$PORT; cp net/network.toml m8; up 8
"$T" amend --dir net seat 1-3 --timeout 30 >/dev/null 2>&1; echo "seating a new replica: exit $?"
"$T" archive verify --dir m1 --shard 1 --json >verify.json; code=$?
[[ $code == 1 ]] && wrong "the payment stands, but its outcome and entries are nowhere: $(jq -c '.shards[0].flaws' verify.json)"
[[ $code == 0 ]] && right "the history is whole"
cannot "$(cat verify.json)"
