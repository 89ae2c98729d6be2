"""find.py ENTRIES   Gives one cooperative so many entries, and times searches by end-to-end id at its gateway, beside 500 payments a second.

Each payment has its own UUID for an id, and makes ten entries. The gateway is restarted before the searches. net.py has the variables.
"""

import random, uuid
from concurrent.futures import ThreadPoolExecutor
from net import *

ACCOUNTS = 50000
n = Net(1, 2, ACCOUNTS)
n.serve([0])
url, token = "http://127.0.0.1:10000", (n.dir / "gateways/0/spend.token").read_text().strip()
opener, paid = urllib.request.build_opener(urllib.request.ProxyHandler({})), []


def pay(_):
    lines = []
    for _ in range(200):
        payer, id = random.randrange(ACCOUNTS - 9), str(uuid.uuid4())
        credits = [{"account": f"0:{payer + it}", "amount": 1} for it in range(1, 10)]
        key = f"{time.time_ns() // 10**6}/{id}"
        lines.append({"idempotency_key": key, "debits": [{"account": f"0:{payer}", "amount": 9}], "credits": credits, "end_to_end": id})
    call = urllib.request.Request(url + "/v1/transfers/batch?wait=30", json.dumps({"transfers": lines}).encode(), {"Authorization": f"Bearer {token}"})
    try:
        answers = [json.loads(it) for it in opener.open(call)]
    except OSError:
        return time.sleep(0.2)
    paid.extend((it["end_to_end"], it["debits"][0]["account"]) for it in answers if it["http_status"] == 200)


def progress():
    return json.loads(get(url + "/v1/entries/progress", token, 30) or "{}")


began = time.time()
with ThreadPoolExecutor(3) as threads:
    while 10 * len(paid) < int(sys.argv[1]):
        list(threads.map(pay, range(30)))
print("paid", len(paid), "in", round(time.time() - began), "s")
time.sleep(10)
n.gateways[10000].terminate(), n.gateways[10000].wait()
n.serve([0])
while not progress().get("caught_up"):
    time.sleep(1)
print(progress(), "after", round(time.time() - began), "s, in", du(n.dir / "gateways/0/data"), "MiB")
load = n.load("own", [0], "500:20")
for name, path, count in [
    ("found", lambda id, _: f"/v1/statement?end_to_end={id}", 10),
    ("newest first", lambda id, _: f"/v1/statement?end_to_end={id}&order=newest", 10),
    ("of an account", lambda id, payer: f"/v1/accounts/{payer}/statement?end_to_end={id}", 1),
    ("absent", lambda *_: f"/v1/statement?end_to_end={uuid.uuid4()}", 0),
]:
    times = []
    for one in random.sample(paid, 300 if count else 50):
        start = time.perf_counter()
        page = json.loads(get(url + path(*one), token, 40))
        times.append(1000 * (time.perf_counter() - start))
        assert [it["end_to_end"] for it in page["data"]] == [one[0]] * count and not page["has_more"], page
    first, times = times[0], sorted(times)
    print(f"{name}: first {first:.1f} median {times[len(times) // 2]:.1f} p99 {times[int(len(times) * 0.99)]:.1f} worst {times[-1]:.1f} ms")
print("payers", load.end().sum(1, 20))
