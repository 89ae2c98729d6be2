#!/usr/bin/env bash
# Prints the answers to odd XML, and judges races at two gateways that are killed and wiped.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
import random, threading
def main():
    network("--currency", "EUR"); g = Gateway(1)
    print([l for l in open("net/network.toml") if "open" in l][:3])
    timed("brand new", g, pay(tx())); timed("100", g, pay(*(tx(payer=f"1:{n}", uetr=uuid.uuid4()) for n in range(100))))
    for n, m in [("deep", "<a>"*87000), ("deep2", "<Document>"+"<a>"*37000+"</a>"*37000+"</Document>"), ("cdata", pay(tx(e2e="a<![CDATA[b]]>"*18000))), ("ns", pay(tx(more="<a xmlns:p='x'/>"*15000))), ("bom", "\ufeff<?xml version='1.0' encoding='utf-8'?>\r\n"+pay(tx())+"\r\n"),
       ("ns on each", re.sub(r"<(?!Document)(\w+)", r"<\1 xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08' xmlns:a='a:a' xmlns:b='a:b'", pay(*(tx() for _ in range(100)))))]:
        timed(n, g, m)
    o = old_gateway(1); t1 = now()
    timed("old ns", o, m)
    print("old", send(o, pay(tx("X", t1, payer="1:200", amount="10000.01")))); ok(o.post("/v1/transfers", legs("1:201", "1:200", 5)))
    print("old retry", send(o, pay(tx("X", payer="1:200", amount="10000.01"))), "ask first", send(g, ask("X", t1)), "resend", send(g, pay(tx("X", payer="1:200", amount="10000.01"))))
    for n, more in enumerate(["", "<XchgRate>1</XchgRate>", "<CdtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></CdtrAgt>", "<RmtInf><Ustrd>again</Ustrd></RmtInf>"]):
        print("old paid", send(o, pay(tx(f"Y{n}"))), more, send(g, pay(tx(f"Y{n}", more=more))))
    list(ThreadPoolExecutor(12).map(lambda k: timed("12x100", g, pay(*(tx(payer=f"1:{n}", uetr=uuid.uuid4(), e2e=f"e{k}") for n in range(100)))), range(12)))
    gs = [g, Gateway(1)]; stop = time.time() + 70; said = collections.defaultdict(list); us = [uuid.uuid4() for _ in range(1000)]; t0 = time.time()
    def work(_):
        while time.time() < stop:
            n = 300 + int((time.time() - t0) * 8) + random.randrange(4)
            try: said[n] += send(random.choice(gs), pay(tx(random.choice("AAAB") + str(n), payer=f"1:{n}", uetr=us[n], more=random.choice(["", "", "<X/>"]))))
            except Exception: time.sleep(.1)
    ts = [threading.Thread(target=work, args=[n]) for n in range(12)]; [t.start() for t in ts]
    while time.time() < stop:
        time.sleep(3); v = random.choice(gs); v.process.kill(); v.process.wait(); shutil.rmtree(v.own + "/data"); v.start()
    [t.join() for t in ts]; bad = 0
    for n, s in said.items():
        paid = 1000000 - balance(g, f"1:{n}")
        if paid > 1 or paid and any("RJCT" in x and "AM05" not in x for x in s) or not paid and any("ACSC" in x or "AM05" in x for x in s): bad += 1; print(n, paid, s)
    (wrong if bad else right)(f"{bad} bad of {len(said)} {collections.Counter(x for s in said.values() for x in s)}")
run(main)
PY
