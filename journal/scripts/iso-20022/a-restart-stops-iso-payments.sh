#!/usr/bin/env bash
# A restarted gateway reads its register again before it pays. CONTROL=1 does not restart it.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
def main():
    network("--currency", "EUR", shards=1); g = Gateway(1); stop = time.time() + setting("LOAD_S", 480); stop += (55 - stop) % 60; sent = []
    def work(n):
        got = collections.Counter()
        while time.time() < stop:
            time.sleep(n % 7 / 100); one = dict(id=uuid.uuid4().hex, payer=f"1:{n}", e2e=uuid.uuid4().hex); sent.append(one); got.update(send(g, pay(tx(**one))))
        return got
    print(sum(ThreadPoolExecutor(6).map(work, range(6)), collections.Counter()))
    CONTROL or g.restart()
    began, message = time.time(), pay(tx())
    while "PDNG" in timed("after", g, message)[0] and time.time() < began + 100: pass
    took = time.time() - began
    total = lambda: sum(balance(g, f"1:{n}") for n in range(6))
    before = total()
    print("resent:", collections.Counter(s for n in range(0, len(sent), 100) for s in send(g, pay(*(tx(**it) for it in sent[n:n + 100])))))
    before == total() or wrong("a resend paid again")
    (wrong if took > 10 else right)(f"the outcome took {took:.1f} s")
run(main)
PY
