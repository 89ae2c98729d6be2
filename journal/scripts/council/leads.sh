#!/usr/bin/env bash
# A first council and further amendments, under load from the Python library, while replicas are killed. Then a
# join of the first manifest, and the restore of a nominee's backup from before any amendment.
. "$(dirname "$(realpath "$0")")/lib.sh"
eval "$(declare -f prepare | sed 's/ --council 4 --agent//; /--council-member/s/must .*/:/; /--dir agent --agent/d; s/ k? coops aud agent/ coops aud/')"
network 2
mkdir nominee; cp network.toml nominee; must amend --dir nominee new-replica 0-3; cp -a nominee backup
for k in k0 k1 k2 k3; do mkdir -p $k/council; cp network.toml $k; newkey $k/council/key.key; done
mkdir bank; cp -r coops/cooperatives network.toml bank
"$T" gateway --dir bank --as 1 >gateway.log 2>&1 & PID[gateway]=$!
until [[ -s bank/gateways/1/url ]]; do sleep 0.2; done
python3 - >load.out 2>&1 <<'PYTHON' &
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tallyport import Client, Committed, Network, Unknown, new_key

url, token = (Path("bank/gateways/1", it).read_text().strip() for it in ("url", "spend.token"))

def pay(_: int) -> int:
    paid = 0
    with Client(url, token, Network.load("network.toml")) as client:
        while not Path("stop").exists():
            key, outcome = new_key(), None
            while outcome is None or isinstance(outcome, Unknown):
                outcome = client.transfer({"1:1": 1}, {"0:1": 1}, idempotency_key=key)
            paid += isinstance(outcome, Committed)
    return paid

print(sum(ThreadPoolExecutor(32).map(pay, range(32))))
PYTHON
PID[load]=$! SHOW=1 WAIT=60
must amend --dir aud council $(sed 's/^/--key /' k?/council/*.pub) --propose first
for m in m?; do must amend --dir $m sign first; done
t amend --dir aud submit first || wrong "the first council failed"
for n in 0 1 2 3 4 5; do
  (sleep 0.$((RANDOM % 9)); kill -9 "${PID[0-$n]}" "${PID[1-$n]}" "${PID[1-6]}") & killer=$!
  amend limits 2 --accounts $((1000 + n)) >amend.out || wrong "amendment $((n + 2)) failed: $(cat amend.out)"
  wait $killer; down 0-$n 1-$n 1-6 2>/dev/null; up 0-$n 1-$n 1-6; healthy || wrong "they did not come back"
done
touch stop; wait "${PID[load]}" || wrong "the library failed: $(tail -1 load.out)"
paid=$(cat load.out) got=$(($(balance 0:1) - $(balance 0:2)))
((paid == got)) || wrong "$paid were confirmed, and $got arrived"
t audit --dir aud || wrong "the audit failed"
t deploy join --dir aud --network network.toml
(($(grep -c '^\[\[amendments\]\]' aud/network.toml) == 7)) || wrong "the join dropped amendments"
t deploy restore --dir restored --from backup && cmp {nominee,restored}/replicas/0-3/key || wrong "the nominee was not restored"
right "7 amendments, 18 kills and $paid transfers, each paid once"
