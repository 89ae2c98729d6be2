#!/usr/bin/env bash
# Every kind of caller under real overload, with kills and pauses. Each key's answers are held against each other
# and against the statements. OLD=n: so many replicas of each shard run 0.2.0. CONTROL=1: no overload.
# SILENT=1: a silent shard takes the place of the load. LIBRARIES: the src folders of Python clients to use too.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
from crowd import *
import random
E = lambda name, usual: float(os.environ.get(name, usual))
small_network(rules={"silence_limit_ms": 1500, "vote_deadline_ms": 120000} if E("SILENT", 0) else {}, old=int(E("OLD", 0)), queue_weight=int(E("QUEUE", 256)), proposal_weight=int(E("BLOCK", 32)))
for name in "p", "q", "o", "k": shutil.copytree("c0", name)
PLACES = {"a": (18110, NEW), "b": (18111, NEW), "old": (18112, OLD)}
G = {name: twin(0, name, *it) for name, it in PLACES.items()}
flooder, other = twin(0, "f", 18113), twin(1, "g1", 18114)
said, waits, bodies, payrolls, faults = collections.defaultdict(list), [], {}, [], []
threading.excepthook = lambda it: faults.append(f"harness: {it.exc_value!r}")
def post(name, path, body, k, ref):
    began = time.time(); status, answer = G[name].call(path, body, k)
    said[ref].append((name, word(status, answer))); waits.append((round(time.time() - began, 1), name, ref[:4], word(status, answer)))
    return answer
def everywhere(path, body, k, ref):
    bodies[ref] = path, body, k
    def one(name): sleep(random.choice([0, 0, 2.5, 3, 5]) * random.uniform(.9, 1.1)); post(name, path + random.choice(["", "", "?wait=0"]), body, k, ref)
    [it.join() for it in [beside(one, name) for name in random.sample(list(G), 2)]]
me = lambda: f"0:{random.randrange(100)}"
def plain(ref): everywhere("/v1/transfers", wide(me(), random.choice([1, 2]), random.choice([1, 20])) | {"reference": ref}, uuid7(), ref)
def shell(ref):
    k, payer = uuid7(), me()
    also = beside(everywhere, "/v1/transfers", legs(payer, "1:1", 1, reference=ref), k, ref) if random.random() < .5 else beside(int)
    program, where = random.choice([(NEW, "k"), (NEW, "k"), (OLD, "o")])
    for line in f"transfer --from {payer}=0.01 --to 1:1=0.01 --reference {ref} --key {k}", f"retry {k}":
        code, it = command(f"{line} --dir {where}", program)
        said[ref].append((where, {0: "committed", 1: it.get("reason")}.get(code, f"exit {code} {it.get('doubt') or it}")))
    also.join()
def joint(ref):
    k, body = uuid7(), {"debits": [{"account": me(), "amount": 1}, {"account": "1:7", "amount": 1}], "credits": [{"account": "2:1", "amount": 2}], "reference": ref}
    bodies[ref] = "/v1/transfers", body, k
    for name in random.sample(list(G), 2):
        if proposal := post(name, "/v1/transfers", body, k, ref).get("proposal"):
            post(name, f"/v1/transfers/{k}/signatures", other.call("/v1/signatures", proposal)[1], None, ref)
LIBRARY = """
import json, sys, tallyport as t
port, keys = sys.argv[1], json.loads(sys.argv[2])
client = t.Client(f"http://127.0.0.1:{port}", open(sys.argv[3]).readline().strip(), t.Network.load("network.toml"))
got = client.transfer_batch({k: t.Transfer({"0:5": 1}, {"1:1": 1}, reference=ref) for k, ref in keys.items()})
print(json.dumps({keys[k]: "committed" if isinstance(it, t.Committed) else it.reason if isinstance(it, t.Aborted) else "pending" if isinstance(it, t.Unknown) else repr(it) for k, it in got.items()}))
"""
def library(ref):
    keys = {uuid7(): f"{ref}-{n}" for n in range(30)}
    bodies.update({it: ("/v1/transfers", legs("0:5", "1:1", 1, reference=it), k) for k, it in keys.items()})
    def one(source, name):
        done = subprocess.run([sys.executable, "-c", LIBRARY, str(G[name].port), json.dumps(keys), G[name].token], env=dict(os.environ, PYTHONPATH=source), stdout=subprocess.PIPE)
        for it, outcome in json.loads(done.stdout).items(): said[it].append((name, outcome))
    [it.join() for it in [beside(one, source, random.choice(list(G))) for source in os.environ.get("LIBRARIES", "").split()]]
returned, reserved = {}, {}
def giveback(ref):
    if other.call("/v1/transfers", legs("1:8", "0:200", 5), k := uuid7())[0] == 200:
        returned[ref] = mine = uuid7(); everywhere("/v1/returns", {"transfer": f"1.{k}", "account": "0:200", "reason": "AM09"}, mine, ref)
def accept(ref):
    if other.call("/v1/reservations", legs("1:9", "0:201", 5, expires_in_s=900), k := uuid7())[0] == 200:
        reserved[k] = ref
        for n in "12":
            returned[ref + n] = mine = uuid7(); everywhere(f"/v1/reservations/1.{k}/accept", {"amount": 3}, mine, ref + n)
messages = {}
def send_iso(name, ref):
    try:
        call = http.client.HTTPConnection("127.0.0.1", G[name].port, timeout=60); began = time.time()
        call.request("POST", "/v1/iso20022", messages[ref], {"Authorization": "Bearer " + open(G[name].token).readline().strip()})
        text = call.getresponse().read().decode()
    except (OSError, http.client.HTTPException): return
    said[ref].append((name, it := "committed" if "ACSC" in text else "expired" if "AB01" in text else text if "RJCT" in text else "pending"))
    waits.append((round(time.time() - began, 1), name, "iso", it))
def iso(ref):
    now = time.strftime("%FT%TZ", time.gmtime())
    messages[ref] = f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
      <GrpHdr><MsgId>M</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
      <CdtTrfTxInf><PmtId><EndToEndId>{ref}</EndToEndId><TxId>{ref}</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>0.01</IntrBkSttlmAmt><AccptncDtTm>{now}</AccptncDtTm>
      <DbtrAcct><Id><Othr><Id>0:{300 + len(messages) % 200}</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>1:1</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
    def one(name): sleep(random.uniform(0, 5)); send_iso(name, ref)
    [it.join() for it in [beside(one, name) for name in G]]
def pay(ref, how, where):
    code, it = command(f"transfer --csv {ref}.csv {how} --as 0 --dir {where}", OLD if where == "o" else NEW)
    payrolls.append((ref, how, where, code, str({k: v for k, v in it.items() if k in ("error", "doubt", "outcome", "reason")})[:300] if code else ""))
wages = {}
def payroll(ref):
    wages[ref] = wage = len(wages) + 1
    open(f"{ref}.csv", "w").write("from,to,amount,reference\n" + "".join(f"0:150,{1 + n % 2}:{n},{wage},{ref}\n" for n in range(200)))
    how = random.choice(["", "--line-by-line"]) + random.choice([f" --key {uuid7()}", f" --name {ref}"])
    [it.join() for it in [beside(pay, ref, how, where) for where in "pqo"]]
end, threads, flood = time.time() + E("SECONDS_", 70), [], collections.Counter()
def heavy():
    began = time.time(); it = word(*flooder.call("/v1/transfers", wide(f"0:{random.randrange(100, 140)}", random.choice([1, 2]), 20), uuid7()))
    flood[it] += 1; waits.append((round(time.time() - began, 1), "f", "flood", it))
def flooding():
    while time.time() < end and not CONTROL:
        threads.extend(beside(heavy) for _ in range(int(E("BURST", 100)))); sleep(E("EVERY", 3))
def old_flood():
    while time.time() < end and not CONTROL:
        beside(G["old"].call, "/v1/transfers/batch", {"transfers": [wide(f"0:{random.randrange(100, 140)}", 2, 20) | {"idempotency_key": uuid7()} for _ in range(500)]}); sleep(500 / E("RATE", 1500))
def nemesis():
    while time.time() < end:
        sleep(random.uniform(3, 6)); pause("b"); sleep(random.uniform(0, 3))
        if random.random() < .5: kill("b"); twin(0, "b", 18111)
        else: resume("b")
def silence():
    while time.time() < end and not CONTROL: sleep(2); pause(*shard(1)); sleep(random.uniform(7, 11)); resume(*shard(1))
threads += [beside(it) for it in ([silence] if E("SILENT", 0) else [flooding, old_flood]) + [nemesis]]
while time.time() < end:
    story, = random.choices([plain, shell, joint, giveback, accept, iso, payroll, library], [20, 3, 8, 6, 6, 8, .7, .7])
    threads.append(beside(story, story.__name__[:4] + uuid.uuid4().hex[:12])); sleep(.1)
for it in threads: it.join()
print("flood", dict(flood)); print("first answers", sorted(collections.Counter((ref[:3], it[:60]) for ref in said for _, it in said[ref]).items()))
print("longest", sorted(it for it in waits if it[1] in "af")[-6:], "over 10 s:", collections.Counter(it[1:3] for it in waits if it[0] > 10))
print("payrolls", collections.Counter(it[2:] for it in payrolls)); sleep(12)
with ThreadPoolExecutor(12) as pool:
    for ref, how in {it[:2] for it in payrolls}: pool.submit(pay, ref, how, "p")
    for name in G:
        for ref, it in bodies.items(): pool.submit(post, name, *it, ref)
        for ref in messages: pool.submit(send_iso, name, ref)
import csv, io
def rows(g, account): return list(csv.DictReader(io.StringIO(g.open(f"/v1/accounts/{account}/statement.csv").read().decode("utf-8-sig"))))
paid, sums = collections.Counter(), collections.Counter()
with ThreadPoolExecutor(12) as pool:
    for row in (row for some in pool.map(lambda n: rows(G["a"], f"0:{n}"), [*range(100), 150, 200, 201, *range(300, 500)]) for row in some):
        for value in set(row.values()): paid[value] += 1; sums[value] += abs(round(float(row["amount"]) * (100 if "." in row["amount"] else 1)))
OPEN, kinds = ("overloaded", "pending", "0", "unavailable", "awaiting_signatures", "exit 3"), collections.Counter()
for ref, answers in said.items():
    if ref[:4] in ("acce", "join"): answers = [(by, "expired" if (by, it) == ("old", "unsigned") else it) for by, it in answers]  # 0.2.0 has one word for both.
    finals, count = {it for _, it in answers if not it.startswith(OPEN)}, paid[returned.get(ref, ref)]
    kinds[ref[:3], *sorted(finals)] += 1
    if len(finals) > 1 or count > 1 or (finals and count != ("committed" in finals)): faults.append(f"{ref} paid {count} times: {answers}")
faults += [f"{ref} paid {sums[ref]} of {200 * wages[ref]}" for ref in {it[0] for it in payrolls} if sums[ref] != 200 * wages[ref]]
still = sum(5 for ref in reserved.values() if not paid[returned[ref + "1"]] + paid[returned[ref + "2"]])
held = [other.call(f"/v1/accounts/{it}")[1]["held"] for it in ("1:7", "1:9")]
if held != [0, still]: faults.append(f"held {held}, not 0 and {still}")
print("ends", sorted(kinds.items())); print(collections.Counter(it[:4] for it in faults))
(wrong if faults else right)("\n".join({it[:4]: it for it in faults}.values()) or "each key has one outcome, as the statements say")
PY
