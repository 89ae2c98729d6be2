"""What the callers do. Each story notes what it was told, and `wrong` takes what is false at once. verdict.py holds the notes against the statements.

Cooperative 3 has a net debit cap and never returns a credit, so it may never pass that cap. Cooperative 5 has a cap and returns. Cooperative 4 has
a maximum payment, which the agent sets to 0 now and then. Cooperatives 0 and 1 block and freeze. All but 0 opt in to names.
"""

import itertools, json, re, subprocess, time, uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import tallyport, watch
from debts import World, stamp
from network import NEW, http_call, say, token

MOST, CAP, MARK = 700, 6000, "Zqxname"
PASSING = ("expired", "shard_unavailable", "funds_held", "too_late")
numbers, notes, flaws, settlements = itertools.count(), defaultdict(list), [], defaultdict(list)


def wrong(what: str, *shown) -> None:
    flaws.append((what, World.phase, *shown))
    say("WRONG", what, str(shown)[:900])


def legs(payer: str, payee: str, amount: int, **more) -> dict:
    return {"debits": [{"account": payer, "amount": amount}], "credits": [{"account": payee, "amount": amount}], **more}


def call(chance, who: int, path: str, body=None, key: str = "", seen: int = 0) -> dict:
    """It is repeated at any gateway until it has an outcome. `body` may make each copy."""
    began = time.time()
    while True:
        it = watch.ask("", "", watch.gateway_of(who, chance), who, path, body() if callable(body) else body, key, seen)
        if it["status"] not in (0, 202, 429, 503) or time.time() > began + 150:
            request = it["answer"].get("request") or it["answer"]
            return it | {"start": began, "end": time.time(), "request": request, "code": it["answer"].get("code"), "paid": it["status"] == 200}
        time.sleep(0.4)


def dated() -> str:
    return f"{stamp()}/k{next(numbers)}"


def search(chance, who: int, query: str, whose: str = "") -> list[dict]:
    path, found = f"/v1/{whose}statement?{query}", []
    while path:
        page = call(chance, who, path)
        if page["status"] != 200:
            wrong("a search has no answer", path, page["status"], page["answer"])
            return found
        found, path = found + page["answer"]["data"], page["answer"]["has_more"] and page["answer"]["next_page"]
    return found


def gist(it: dict) -> tuple:
    return it["status"], it["code"], *map(it["request"].get, ("id", "heights", "names_sent"))


def pay(chance) -> None:
    """A payment with names, which is repeated with others, found by both sides, and perhaps returned."""
    payer, name, amount = chance.choice([0, 1, 3, 3, 3, 4, 4, 5, 5]), f"p{next(numbers)}", chance.choice([MOST, MOST + 1, *[chance.randint(2, 900)] * 6])
    payee = chance.choice([0, 0, 1, 2, 3, 4, 5])
    id, names = chance.choice([name, str(uuid.uuid4())]), []
    note = legs(f"{payer}:{chance.randrange(2000, 2020)}", f"{payee}:{chance.randrange(2020, 2040)}", amount, reference=name, end_to_end=id)
    key = chance.choice([dated(), f"CBS-{name}"])

    def body() -> dict:
        names.append(f"{MARK} {name} {len(names)} " + "é" * chance.choice([0, 30, 110]) + "." if chance.random() < 0.85 else None)
        return note | ({"payer_name": names[-1], "payee_name": names[-1][::-1]} if names[-1] else {}) | {"full_vote": amount % 7 == 0}

    with ThreadPoolExecutor() as pool:
        first, *rivals = pool.map(lambda _: call(chance, payer, "/v1/transfers", body, key), range(chance.choice([1, 1, 3])))
    first |= {"start": min(it["start"] for it in [first, *rivals]), "end": max(it["end"] for it in [first, *rivals])}
    any(gist(it) != gist(first) for it in rivals) and wrong("rival copies have other outcomes", first, rivals)
    notes["payments"].append(mine := {"name": name, "note": note, "key": key, "first": first, "names": list(names), "body": body})
    if first["status"] not in (200, 402):
        return wrong("a payment has no outcome", first)
    if chance.random() < 0.5:
        time.sleep(chance.choice([0, 1, 8]))
        repeat(chance, mine)
    asked = chance.choice([id, id.upper(), id.replace("-", "")]) if "-" in id else id
    found = {who: search(chance, who, f"end_to_end={asked}{chance.choice(['', '&order=newest'])}") for who in chance.sample([payer, payee], 2)}
    for who, entries in found.items():
        if [it["reference"] for it in entries] != [name] * (1 + (payer == payee)) * first["paid"]:
            wrong("a search differs from the outcome", who, asked, entries, first)
        notes["seen entries"] += [(who, it) for it in entries]
    if first["paid"] and payee != 3 and payee != payer and found[payee] and chance.random() < 0.4:
        credit, returns = found[payee][0], []
        for part in (amount // 2, amount - amount // 2, 1):
            back = {"transfer": credit["transfer"], "account": credit["account"], "amount": part, "reason": "AM09"}
            returns += [part] * (it := call(chance, payee, "/v1/returns", back, f"R-{name}-{next(numbers)}"))["paid"]
            if it["code"] != (None if sum(returns) <= amount and it["paid"] else "not_returnable" if sum(returns) + part > amount else "paid"):
                wrong("a return", it)
        notes["returns"] += returns
        for who, transfer in ((payee, credit["transfer"]), (payer, first["request"]["id"]), (payee, f"{payer}.{first['request']['id']}")):
            if (listed := [it["amount"] for it in search(chance, who, f"return_of={transfer}")]) != returns:
                wrong("the list of returns", who, transfer, listed, returns)


def repeat(chance, mine: dict) -> None:
    again, first = call(chance, int(mine["note"]["debits"][0]["account"][0]), "/v1/transfers", mine["body"], mine["key"]), mine["first"]
    notes["repeats"].append(again["status"])
    if gist(again) != gist(first):
        wrong("a repeat has another outcome", first, again)
    mine.setdefault("later", []).append(again["request"].get("names_sent"))


def pay_by_iso(chance) -> None:
    payer, payee, name, amount = chance.choice([3, 4, 5]), chance.choice([1, 2]), f"i{next(numbers)}", chance.randint(2, 900)
    uetr, said, began = uuid.uuid4(), [], time.time()
    note = legs(f"{payer}:2001", f"{payee}:2021", amount, reference=name, end_to_end=name)
    account = lambda it: f"<Id><Othr><Id>{note[it][0]['account']}</Id></Othr></Id>"
    agent, names = "<FinInstnId><BICFI>ABCDDEFFXXX</BICFI></FinInstnId>", []
    while len(said) < 2 and time.time() < began + 150:
        names.append(f"{MARK} {name} {len(names)}")
        text = f"""<Envelope><AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>M</BizMsgIdr><MsgDefIdr>pacs.008.001.08</MsgDefIdr>
            <CreDt>{stamp()}</CreDt></AppHdr><Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
            <GrpHdr><MsgId>M{next(numbers)}</MsgId><CreDtTm>{stamp()}</CreDtTm><NbOfTxs>1</NbOfTxs>
            <SttlmInf><SttlmMtd>CLRG</SttlmMtd><ClrSys><Prtry>X</Prtry></ClrSys></SttlmInf></GrpHdr><CdtTrfTxInf>
            <PmtId><EndToEndId>{name}</EndToEndId><TxId>{name}</TxId><UETR>{uetr}</UETR></PmtId><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>
            <IntrBkSttlmAmt Ccy='EUR'>{amount / 100:.2f}</IntrBkSttlmAmt><AccptncDtTm>{stamp()}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
            <Dbtr><Nm>{names[-1]}</Nm><PstlAdr><AdrLine>{MARK} Street</AdrLine></PstlAdr></Dbtr><DbtrAcct>{account("debits")}</DbtrAcct>
            <DbtrAgt>{agent}</DbtrAgt><CdtrAgt>{agent}</CdtrAgt><Cdtr><Nm>{names[-1][::-1]}</Nm></Cdtr><CdtrAcct>{account("credits")}</CdtrAcct>
            <Purp><Cd>GDDS</Cd></Purp><RmtInf><Ustrd>{name}</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document></Envelope>"""
        gateway, headers = watch.gateway_of(payer, chance), {"Authorization": f"Bearer {token(payer)}", "Content-Type": "application/xml"}
        status, answer = http_call(gateway.host, gateway.port, "/v1/iso20022", text, headers)
        found = lambda tag: (re.findall(f"<{tag}>([^<]*)", answer) or [None])[0]
        if status == 200:
            said.append((found("TxSts"), found("Cd"), time.time(), len(names)))
        time.sleep(chance.choice([0.3, 2]))
    if len(said) < 2 or said[0][:2] != said[1][:2] or said[0][1] not in (None, "AM02", "AM23", "AB08", "AB01", "AM07"):
        return wrong("a pacs.008 and its resend", said, answer)
    code = {"AM02": "over_max_payment", "AM23": "over_net_debit_cap", None: None}.get(said[0][1], "expired")
    first = {"paid": said[0][0] == "ACSC", "code": code, "start": began, "end": said[0][2], "request": None}
    notes["payments"].append({"name": name, "note": note, "first": first, "names": names[: said[0][3]]})


def pay_by_python(chance) -> None:
    """The library verifies each receipt by a gateway's manifest, and the amendments that it learns."""

    def insist(who: int, act):
        for _ in range(30):
            gateway = watch.gateway_of(who, chance)
            try:
                with tallyport.Client(f"http://{gateway.host}:{gateway.port}", token(who), network) as client:
                    if not isinstance(it := act(client), tallyport.Unknown):
                        return it
            except tallyport.TallyportError as error:
                notes["errors of Python"].append(repr(error)[:200])
                time.sleep(1)

    payer, name, began = chance.choice([3, 4, 5]), f"y{next(numbers)}", time.time()
    note, names = legs(f"{payer}:2006", "1:2026", amount := chance.randint(2, 900)), f"{MARK} {name}"
    network = tallyport.Network.load(World.network.gateways[0].words[2] / "network.toml")
    more = {"idempotency_key": f"PY-{name}", "reference": name, "end_to_end": name, "payer_name": names, "payee_name": names[::-1]}
    outcome = insist(payer, lambda it: it.transfer({f"{payer}:2006": amount}, {"1:2026": amount}, **more))
    is_paid = isinstance(outcome, tallyport.Committed)
    first = {"paid": is_paid, "code": None if is_paid else str(outcome.reason), "start": began, "end": time.time(), "request": None}
    notes["payments"].append({"name": name, "note": note, "first": first, "names": [names]})
    if (found := [it.payer_name for it in insist(1, lambda it: it.find(name)).entries]) != [names] * is_paid:
        wrong("a search in Python", outcome, found)


def reserve(chance, seconds: int = 0) -> None:
    payer, payee, name, amount = chance.choice([3, 3, 4, 5]), chance.choice([0, 1, 2, 3]), f"r{next(numbers)}", chance.randint(2, 900)
    body = legs(f"{payer}:2002", f"{payee}:2022", amount, reference=name, expires_in_s=seconds or chance.choice([2, 6, 12]))
    made = call(chance, payer, "/v1/reservations", body, dated())
    notes["reservations"].append({"note": body, "first": made, "lasts": bool(seconds)})
    time.sleep(chance.uniform(0, 4))
    if made["paid"] and not seconds and (step := chance.choice(["accept", "accept", "reject", None])):
        answer(chance, notes_of=body, made=made, step=step)


def answer(chance, notes_of: dict, made: dict, step: str) -> None:
    payer, (payee, amount) = notes_of["debits"][0]["account"][0], notes_of["credits"][0].values()
    part = {"amount": chance.randint(1, amount)} if step == "accept" else {}
    it = call(chance, int(payee[0]), f"/v1/reservations/{payer}.{made['request']['id']}/{step}", part, dated())
    notes["answers"].append((notes_of["reference"], part.get("amount", 0) * it["paid"], it["code"]))
    if not it["paid"] and it["code"] not in (*PASSING, "no_such_reservation"):
        wrong("an answer to a reservation was stopped", it)


def pay_jointly(chance) -> None:
    """Cooperative 3 is the co-payer, so its cap is checked as a vote."""
    name, amount, home = f"j{next(numbers)}", chance.randint(2, 900), chance.choice([0, 1])
    body = legs(f"{home}:2003", "2:2023", 5, reference=name)
    body["debits"].append({"account": "3:2003", "amount": amount})
    body["credits"][0]["amount"] += amount
    gateway, key = watch.gateway_of(home, chance), dated()
    first = watch.ask("", "", gateway, home, "/v1/transfers", body, key)["answer"]
    if "proposal" in first and (signed := call(chance, 3, "/v1/signatures", first["proposal"]))["paid"]:
        last = watch.ask("", "", gateway, home, f"/v1/transfers/{first['id']}/signatures", signed["answer"])
        notes["joint"].append((name, last["status"], last["answer"].get("code")))


def read_caps(chance) -> None:
    who = chance.choice([0, 1, 2, 3, 3, 3, 4, 5])
    it = call(chance, who, "/v1/caps")
    notes["positions"].append((who, it["answer"])) if it["paid"] else wrong("no position", it)


def block(chance) -> None:
    who, other = chance.choice([0, 1]), 2
    account = f"{who}:{2100 + next(own)}"

    def expect(code, who, path, body) -> dict:
        while (it := call(chance, who, path, body, dated()))["code"] in PASSING:
            time.sleep(0.5)
        notes["steps of blocks"].append(it["code"])
        it["code"] == code or wrong(f"a blocked account: not {code}", it)
        return it

    for change in chance.choice([["block"], ["block", "freeze"], ["freeze", "block"]]) + ["unfreeze"]:
        state = call(chance, who, f"/v1/accounts/{account}")["answer"].get("status")
        credit = state != "frozen" and expect(None, 1 - who, "/v1/transfers", legs(f"{1 - who}:2004", account, 10))
        expect(None, who, f"/v1/accounts/{account}/{change}", {})
        time.sleep(chance.uniform(0, 3))
        code = {"block": "account_blocked", "freeze": "account_frozen"}.get(change)
        expect(code, who, "/v1/transfers", legs(account, f"{other}:2024", 3))
        expect(code, who, "/v1/reservations", legs(account, f"{other}:2024", 3, expires_in_s=1))
        if change != "freeze":
            expect(None, 1 - who, "/v1/transfers", legs(f"{1 - who}:2004", account, 10))
        if credit:
            expect(None, who, "/v1/returns", {"transfer": f"{1 - who}.{credit['request']['id']}", "account": account, "reason": "FRAD"})


own = itertools.count()


def command(words: str, most_seconds: float = 60) -> tuple[int | None, dict]:
    try:
        ran = subprocess.run([NEW, *words.split(), "--dir", World.network.dir, "--json"], capture_output=True, text=True, timeout=most_seconds)
    except subprocess.TimeoutExpired:
        return None, {}
    return ran.returncode, json.loads(ran.stdout) if ran.returncode == 0 else {"said": ran.stdout + ran.stderr}


def until_done(chance, words: str) -> dict:
    """The first try may be killed."""
    for most_seconds in [chance.uniform(0.05, 1)] * (chance.random() < 0.4) + [60] * 12:
        code, said = command(words, most_seconds)
        notes["exits of the agent"].append(code)
        if code == 0:
            return said
        code in (None, 3) or wrong("the agent was refused", words, code, said)
    wrong("the agent got no answer", words, said)
    return {}


def settle(chance) -> None:
    who, amount = chance.choice([3, 3, 5, 2]), chance.randint(1, 2500)
    amount *= -1 if who != 3 and chance.random() < 0.3 else 1
    (earlier := settlements[who]).append(amount)
    words = f"caps settle {who} --number {len(earlier)} --paid-{'in' if amount > 0 else 'out'} {abs(amount) / 100:.2f}"
    for _ in range(chance.choice([1, 2])):
        if (said := until_done(chance, words)) and (said["settled"], said["settlements"]) != (sum(earlier), len(earlier)):
            wrong("a settlement", words, said, earlier)
    if chance.random() < 0.3 and (code := command(words.replace(".", ""))[0]) not in (1, 3):
        wrong("a number was taken for another amount", words, code)


def stop_and_lift(chance) -> None:
    if until_done(chance, "caps lower 4 --max-payment 0"):
        stopped = time.time()
        time.sleep(chance.uniform(1, 4))
        notes["stops"].append((stopped, time.time()))
    until_done(chance, "caps lower 4 --max-payment none")
    lifted = time.time()
    time.sleep(chance.uniform(3, 8))
    notes["lifts"].append((lifted, time.time()))
