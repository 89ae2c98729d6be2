"""A gateway of several shows a payee its credit, and then the payer, on another shard, a balance without the debit.

The transfers go through another gateway. CONTROL=1 puts both on one shard. See ../lib/dev.py.
"""

import random, threading
from several import *


def main():
    end(network())
    nodes, trust = [replicas(0), replicas(1)], certify()
    several()
    other, payee, stop = Gateway(1), 3 if CONTROL else 2, threading.Event()
    http = {it: httpx.Client(base_url=URL, verify=trust, timeout=30, trust_env=False, headers={"Authorization": f"Bearer {token(it)}"}) for it in (1, payee)}

    def pay():
        while not stop.is_set():
            other.post("/v1/transfers", legs("1:7", f"{payee}:7", 1))

    def pause():
        while not stop.wait(0.3):
            for node in (two := random.sample(nodes[1], 2)):
                node.send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.2, 1.5))
            for node in two:
                node.send_signal(signal.SIGCONT)

    for work in (pay, pause):
        threading.Thread(target=work, daemon=True).start()
    ends, stale, reads = time.time() + setting("SECONDS", 70), [], 0
    while time.time() < ends:
        credited = ok(http[payee].get(f"/v1/accounts/{payee}:7"))["balance"] - 1_000_000
        payer, reads = ok(http[1].get("/v1/accounts/1:7")), reads + 1
        if 1_000_000 - payer["balance"] < credited:
            stale.append((credited, payer))
    stop.set()
    wrong(f"{len(stale)} of {reads} reads lack a debit: {stale[:3]}") if stale else right(f"{reads} reads, {credited} transfers")


run(main)
