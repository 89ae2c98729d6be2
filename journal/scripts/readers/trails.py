"""trails.py SECONDS   Reads accounts' statements at a gateway that caches nothing, beside payments, while two replicas at a time are killed or paused.

Each statement, in either order, is compared with the cooperative's whole statement, which is read by number and follows no link. net.py has the variables.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from net import *

seconds, accounts = int(sys.argv[1]), 800
n = Net(1, 4, accounts, limits={"history_bytes": 4 << 20})
n.serve(range(4), "--cached-entries", 0)
print("filled", n.load("fill", range(4), "8000:20").end().sum()["committed"])
token = (n.dir / "gateways/0/read.token").read_text().strip()


def pages(path: str) -> list[dict] | None:
    entries = []
    while path:
        if (page := get("http://127.0.0.1:10000" + path, token, 40)) is None:
            return None
        entries += (page := json.loads(page))["data"]
        path = page.get("next_page")
    return entries


def read(_: int) -> list[str]:
    verdicts = []
    while time.time() < ends:
        account, order = f"0:{random.randrange(accounts)}", random.choice(["oldest", "newest"])
        found = pages(f"/v1/accounts/{account}/statement?order={order}&until={whole[-1]['cursor']}&limit={random.choice([30, 1000])}")
        due = [it for it in whole if it["account"] == account][:: 1 if order == "oldest" else -1]
        verdicts.append("refused" if found is None else "right" if found == due else "WRONG")
    return verdicts


whole = pages("/v1/statement?limit=1000") or cannot("no whole statement")
payments, ends, faults = n.load("payments", range(4), f"1000:{seconds}"), time.time() + seconds, 0
with ThreadPoolExecutor(8) as pool:
    readers = pool.map(read, range(8))
    while time.time() < ends:
        killed, paused = random.sample(n.names, 2)
        n.kill(killed)
        n.replicas[paused].send_signal(signal.SIGSTOP)
        time.sleep(5)
        n.replicas[paused].send_signal(signal.SIGCONT)
        n.start(killed)
        n.ready(killed, 60) or cannot("a replica did not come back")
        faults += 2
    verdicts = [it for some in readers for it in some]
print(len(whole), "entries,", faults, "faults,", {it: verdicts.count(it) for it in ("right", "refused", "WRONG")}, payments.end().sum())
sys.exit("WRONG" in verdicts)
