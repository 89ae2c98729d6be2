#!/usr/bin/env bash
# Callers with waits of 0 to 1 s pay, look up, return, reserve, accept and send ISO 20022 at three gateways of each of two cooperatives,
# while gateways are killed, wiped and paused, and shards stall or lose replicas. No answer that a deadline cuts short may be a "no",
# and the statements must have just what the callers were told. CONTROL=1 leaves the faults out.
# Exits 1 if a fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from iso import *
import random

def main():
    end(network("--currency", "EUR"))
    nodes = [replicas(0), replicas(1)]
    gateways = {c: [Gateway(c, round_trip_ms=it) for it in (0, 0, 60)] for c in (1, 2)}
    ends, faults, late = time.time() + setting("SECONDS_", 110), [], []
    counts, told = collections.Counter(), collections.defaultdict(list)

    def caller(n):
        seen, payer, payee = {1: 0, 2: 0}, f"1:{n}", f"2:{n}"

        def call(c, path, body=None, key=None, content=None, is_paid=False):
            while time.time() < ends + 90:
                gateway, wait, began = random.choice(gateways[c]), random.choice([0, 0.01, 0.1, 1]), time.time()
                headers = {"Tallyport-Seen": str(seen[c])} | ({"Idempotency-Key": key} if key else {})
                params = {"wait": wait} if key or content or "transfers" in path else {}
                try:
                    it = gateway.http.request("POST" if key or content else "GET", path, params=params, json=body, content=content and content(), headers=headers)
                except httpx.HTTPError:
                    continue
                seen[c] = max(seen[c], int(it.headers.get("tallyport-seen", 0)))
                counts[it.request.method, path.split("/")[2], it.status_code] += 1
                if time.time() - began > (4 if key or content or params.get("wait") else 9) and getattr(gateway, "woken", 0) < began:
                    late.append((it.request.method, path, wait, it.status_code, round(time.time() - began, 1)))
                if it.status_code not in (202, 429, 503) and '"status":"pending"' not in it.text:
                    return it
                time.sleep(0.05)
            wrong(f"{path} has no outcome")

        def post(c, path, body, amount):
            key = new_key()
            first, again = (call(c, path, body, key) for _ in "12")
            if first.status_code not in (200, 402) or brief(first) != brief(again):
                faults.append(f"{path}: {first.text[:200]}, and then {brief(again)}")
            if first.status_code == 200:
                amount and told[n].append(amount)
                return first.json()["id"]

        while time.time() < ends:
            kind = random.randrange(3)
            if kind == 0 and (id := post(1, "/v1/transfers", legs(payer, payee, 9), 9)):
                post(2, "/v1/returns", {"transfer": f"1.{id}", "account": payee, "amount": 4, "reason": "AM09"}, -4)
                (said := brief(call(1, f"/v1/transfers/{id}"))) == "200 committed" or faults.append(f"a lookup of a commit: {said}")
            elif kind == 1 and (id := post(1, "/v1/reservations", legs(payer, payee, 7, expires_in_s=3600), 0)):
                is_accepted = post(2, f"/v1/reservations/1.{id}/accept", {"amount": 3}, 3)
                said = call(2, f"/v1/reservations/1.{id}")
                said.status_code == 200 and ('"accepted"' in said.text) == bool(is_accepted) or faults.append(f"accepted by {is_accepted}: {said.text}")
            elif kind == 2:
                id = uuid.uuid4().hex
                first, again = (re.search("<TxSts>(\\w+)", call(1, "/v1/iso20022", content=lambda: pay(tx(id, now(3), payer, payee, e2e=id))).text)[1] for _ in "12")
                first == again or faults.append(f"{id} is {first}, and then {again}")
                first == "ACSC" and told[n].append(1)

    def trouble():
        while not CONTROL and (time.sleep(random.uniform(1, 4)) or time.time() < ends):
            kind, gateway, shard = random.randrange(6), random.choice(gateways[1] + gateways[2]), random.randrange(2)
            some = random.sample(range(7), random.choice([2, 3, 7]))
            if kind < 2:
                gateway.process.kill(), gateway.process.wait()
                kind or shutil.rmtree(f"{gateway.own}/data")
                gateway.start("/healthz")
            elif kind < 5:
                gateway.woken = time.time() + 6 if kind == 2 else getattr(gateway, "woken", 0)
                paused = [gateway.process] if kind == 2 else [nodes[shard][it] for it in some]
                [it.send_signal(signal.SIGSTOP) for it in paused], time.sleep(random.uniform(2.5, 5)), [it.send_signal(signal.SIGCONT) for it in paused]
            else:
                [(nodes[shard][it].kill(), nodes[shard][it].wait()) for it in some], time.sleep(2)
                for it in some:
                    nodes[shard][it] = spawn([T, "replica", f"net/replicas/{shard}-{it}"], "again.log")

    with ThreadPoolExecutor(33) as threads:
        failing = threads.submit(trouble)
        list(threads.map(caller, range(32))), failing.result()
    print(sorted(counts.items()), f"\n{len(late)} calls outlasted their time: {late[:8]}")
    for c, side in (1, "debit"), (2, "credit"):
        booked = collections.defaultdict(list)
        for it in Gateway(c).client().statement(before="2100-01-01", page_size=1000):
            booked[int(str(it.account).split(":")[1])].append(it.amount if it.side == side else -it.amount)
        faults += [f"{c}:{n} has other entries than it was told" for n in range(32) if booked[n] != told[n]]
    wrong(f"{len(faults)}: {faults[:5]}") if faults else right(f"{sum(map(len, told.values()))} payments, each booked as it was told")

run(main)
PY
