"""What the clients owe, and their calls. A debt has rival versions, of which at most one may be paid. Each reference begins with its debt's name.

A call is recorded with what its answer claims of a version: `paid`, `never` (no version is ever paid), `other` (this one is not, and
for `duplicate` another has been), `aborted` (a payroll's line), or `nothing`.
"""

import itertools, json, re, subprocess, threading, time, uuid
from datetime import UTC, datetime
from pathlib import Path
from xml.etree import ElementTree

from network import COOPERATIVES, NEW, OLD, OPENING, PAYERS, WRONG_CLOCKS, dealt, http_call, token, with_clock

numbers, own_accounts, calls = itertools.count(), itertools.count(100), []


class World:
    """Where the clients are now. While `doomed`, a resume has yet to undo what the `near` debts were told."""

    network, phase, commands, doomed = None, "", [NEW], False


def stamp() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def post(gateway, path: str, body: str | None, kind: str = "json", key: str = "") -> tuple[int, str]:
    headers = {"Authorization": f"Bearer {token(gateway.cooperative)}", "Content-Type": f"application/{kind}"}
    return http_call(gateway.host, gateway.port, path, body, headers | ({"Idempotency-Key": key} if key else {}))


def transfer(payer: str, payee: str, amount: int, reference: str) -> dict:
    return {"debits": [{"account": payer, "amount": amount}], "credits": [{"account": payee, "amount": amount}], "reference": reference}


class Debt:
    machines, lock, is_contested = {}, threading.Lock(), False

    def __init__(self, chance, near: bool = False):
        """A fifth are declined for want of funds, and their payers then get the money. The payees of a `near` one are on shard 1, as its payer is."""
        self.name, self.cooperative = f"{self.kind}{next(numbers)}", 1 if near else chance.choice(PAYERS)
        self.is_short, self.is_funded, self.near = chance.random() < 0.2 and not near, False, near
        member = next(own_accounts) if self.is_short or self.kind == "payroll" else chance.randrange(5)
        self.payer, self.versions = f"{self.cooperative}:{member}", []
        self.amount = chance.randint(1, 90) + OPENING * self.is_short

    def payee(self, chance) -> str:
        return f"{3 if self.near else chance.choice(COOPERATIVES)}:{chance.randrange(10, 100)}"

    def gateway(self, chance):
        return chance.choice([it for it in World.network.gateways if it.cooperative == self.cooperative])

    def run(self, chance, binary: str, words: list[str], plain: bool) -> tuple[int, str, str, int]:
        """Runs a command on one of three machines, which may be new, may have a wrong clock, and may kill it."""
        place = World.network.number, self.cooperative, binary, chance.randrange(3)
        with self.lock:
            if place not in self.machines or chance.random() < 0.3:
                self.machines[place] = World.network.new_machine(self.cooperative)
        clock = 0 if plain or chance.random() < 0.8 else chance.choice(WRONG_CLOCKS)
        dealt["command clock"] += bool(clock)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        process = subprocess.Popen([binary, *words, "--dir", self.machines[place], "--json"], env=with_clock(FAKETIME=f"{clock:+}"), **pipes)
        try:
            out, errors = process.communicate(timeout=60 if plain else chance.uniform(0.05, 1) if chance.random() < 0.3 else 25)
        except subprocess.TimeoutExpired:
            dealt["command kill"] += 1
            process.kill()
            out, errors = "", process.communicate()[1]
        return process.returncode, out, errors, clock

    def call(self, chance, **options) -> dict:
        call = {"debt": self.name, "phase": World.phase, "network": World.network.number, "start": time.time()}
        call |= self.send(chance, **options) | {"end": time.time(), "doomed": self.near and World.doomed}
        calls.append(call)
        if self.is_short and not self.is_funded and call["says"] in ("never", "aborted"):
            self.is_funded = True
            for _ in range(2):
                body = transfer(f"{self.cooperative}:{next(own_accounts)}", self.payer, OPENING, "top-up")
                post(self.gateway(chance), "/v1/transfers", json.dumps(body), key=f"{stamp()}/top-up-{next(numbers)}")
        return call


class Dated(Debt):
    kind, routes = "dated", ["single"] * 9 + ["batch", "lookup"] * 2 + ["command"]

    def __init__(self, chance, near: bool = False):
        super().__init__(chance, near)
        payee, self.key = self.payee(chance), self.new_key(chance)
        self.versions = [[(payee, self.amount + it, f"{self.name}/")] for it in range(chance.choice([1, 1, 2]))]

    def new_key(self, chance) -> str:
        return f"{int(1000 * (time.time() + chance.choice([0] * 8 + [-58, -70, 25, 58])))}/{self.name}"

    def post(self, gateway, body: dict, wait: int, key: str) -> tuple[int, str]:
        return post(gateway, f"/v1/transfers?wait={wait}", json.dumps(body), key=key)

    def send(self, chance, plain: bool = False, key: str = "") -> dict:
        version, gateway, key = chance.randrange(len(self.versions)), self.gateway(chance), key or self.key
        body, wait = transfer(self.payer, *self.versions[version][0]), 10 if plain else chance.choice([0, 2, 8])
        route = "single" if plain else chance.choice(self.routes)
        if route == "command":
            (payee, amount, reference), binary = self.versions[version][0], chance.choice(World.commands)
            legs = ["--from", f"{self.payer}={amount / 100:.2f}", "--to", f"{payee}={amount / 100:.2f}", "--reference", reference]
            code, out, errors, clock = self.run(chance, binary, ["transfer", *legs, "--key", key, "--timeout", "6"], plain)
            sent, says = [route, key, binary, clock], {0: "paid", 1: "never"}.get(code, "nothing")
            return {"sent": sent, "version": version, "says": says, "id": json.loads(out or "{}").get("id"), "status": code, "answer": out + errors}
        if route == "batch":
            status, text = post(gateway, f"/v1/transfers/batch?wait={wait}", json.dumps({"transfers": [body | {"idempotency_key": key}] * 2}))
            text = chance.choice(text.splitlines() or ["{}"])
            status = json.loads(text).get("http_status", 0) if status == 200 else status
        elif route == "lookup":
            status, text = post(gateway, f"/v1/transfers?key={key}", None)
        else:
            status, text = self.post(gateway, body, wait, key)
        answer, says = json.loads(text) if status else {}, "nothing"
        if answer.get("status") == "committed":
            says, version = "paid", answer["credits"][0]["amount"] - self.amount if route == "lookup" else version
        elif status == 402 or answer.get("status") == "aborted":
            says = "never"
        elif status == 409:
            says = "other"
        return {"sent": [route, key, gateway.port], "version": version, "says": says, "id": answer.get("id"), "status": status, "answer": text}


class Undated(Dated):
    kind = "undated"

    def new_key(self, chance) -> str:
        return chance.choice([f"CBS-{self.name}", str(uuid.UUID(int=chance.getrandbits(128), version=4))])


class Returned(Undated):
    """It returns a small part of a credit, so only its key keeps it from doing so again."""

    kind, routes = "return", ["single"] * 4 + ["lookup"]

    def __init__(self, chance, near: bool = False):
        super().__init__(chance, near)
        self.is_short, self.amount, payee = False, chance.randint(1, 90), f"{3 - self.cooperative}:{chance.randrange(5, 10)}"
        self.versions = [[(payee, self.amount + it, f"{self.name}/")] for it in range(len(self.versions))]
        gateway = chance.choice([it for it in World.network.gateways if it.cooperative != self.cooperative])
        self.id = uuid.UUID(int=int(1000 * time.time()) << 80 | 7 << 76 | 2 << 62 | chance.getrandbits(62))
        post(gateway, "/v1/transfers?wait=0", json.dumps(transfer(payee, self.payer, 1000, "to return")), key=str(self.id))

    def post(self, gateway, body: dict, wait: int, key: str) -> tuple[int, str]:
        body = {"transfer": f"{3 - self.cooperative}.{self.id}", **body["debits"][0], "reason": body["reference"]}
        return post(gateway, f"/v1/returns?wait={wait}", json.dumps(body), key=key)


class Iso(Debt):
    """Its versions are the payment, another amount under its ids, and its UETR under another TxId. A faulty copy has another currency."""

    kind = "iso"

    def __init__(self, chance, near: bool = False):
        super().__init__(chance, near)
        payee, self.times = self.payee(chance), [stamp()]
        self.uetr = chance.random() < 0.7 and uuid.UUID(int=chance.getrandbits(128), version=4)
        self.versions = [[(payee, self.amount + it, f"{self.name}/")] for it in range(chance.choice([1, 2, 2 + bool(self.uetr)]))]

    def send(self, chance, plain: bool = False) -> dict:
        version, gateway = chance.randrange(len(self.versions)), self.gateway(chance)
        if chance.random() < 0.5:
            self.times.append(stamp())
            when = self.times[-1]
        else:
            when = chance.choice(self.times)
        route = "pay" if plain else chance.choice(["pay"] * 16 + ["ask"] * 3 + ["faulty"])
        (payee, amount, reference), tx = self.versions[version][0], self.name + "B" * (version == 2)
        head = f"<MsgId>M{next(numbers)}</MsgId><CreDtTm>{stamp()}</CreDtTm>"
        if route == "ask":
            original = "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
            kind, inner = "028.001.03", f"<FIToFIPmtStsReq><GrpHdr>{head}</GrpHdr><TxInf>{original}<OrgnlTxId>{tx}</OrgnlTxId>"
            inner += f"<AccptncDtTm>{when}</AccptncDtTm></TxInf></FIToFIPmtStsReq>"
        else:
            account = lambda it: f"<Id><Othr><Id>{it}</Id></Othr></Id>"
            kind, uetr = "008.001.08", f"<UETR>{self.uetr}</UETR>" if self.uetr else ""
            inner = f"""<FIToFICstmrCdtTrf><GrpHdr>{head}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>
                <PmtId><EndToEndId>{self.name}</EndToEndId><TxId>{tx}</TxId>{uetr}</PmtId>
                <IntrBkSttlmAmt Ccy='{"USD" if route == "faulty" else "EUR"}'>{amount / 100:.2f}</IntrBkSttlmAmt><AccptncDtTm>{when}</AccptncDtTm>
                <DbtrAcct>{account(self.payer)}</DbtrAcct><CdtrAcct>{account(payee)}</CdtrAcct><RmtInf><Ustrd>{reference}</Ustrd></RmtInf>
                </CdtTrfTxInf></FIToFICstmrCdtTrf>"""
        status, text = post(gateway, "/v1/iso20022", f"<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.{kind}'>{inner}</Document>", "xml")
        says, found = "nothing", lambda name: None
        if status in (200, 202):
            found = lambda name: ElementTree.fromstring(text).findtext(f".//{{*}}TxInfAndSts//{{*}}{name}")
            says = {"ACSC": "paid", "RJCT": "duplicate" if found("Cd") == "AM05" else "never", "PDNG": "nothing"}[found("TxSts")]
        # A question and a faulty copy state no version's body.
        version = version if route == "pay" else None
        answer = [found(it) for it in ("TxSts", "Cd", "AddtlInf")] if status in (200, 202) else text
        return {"sent": [route, tx, when, gateway.port], "version": version, "says": says, "id": found("AcctSvcrRef"), "status": status, "answer": answer}


class Payroll(Debt):
    """Its versions are edits of one file: other amounts, a line less, a line more. Two of its lines are equal.

    A third are contested: the first file pays nobody, and its corrections differ in every line, so they race for the name.
    """

    kind = "payroll"

    def __init__(self, chance, near: bool = False):
        super().__init__(chance, near)
        self.by_line, self.date, self.unpaid, self.may_retry = chance.random() < 0.7, stamp()[:10], {}, chance.random() < 0.3
        payees = {self.payee(chance) for _ in range(chance.choice([4, 12, 40]))}
        line = lambda at, payee: (payee, chance.randint(1, 90), f"{self.name}/{at if self.by_line else ''}")
        first = [line(*it) for it in enumerate(sorted(payees))]
        first[0] = (first[0][0], self.amount, first[0][2])
        first += first[-1:] * (self.by_line and len(first) > 1)
        self.versions = [first]
        for _ in range(chance.choice([0, 1, 2, 2])):
            edited, at = list(first), chance.randrange(len(first))
            edited[at] = (first[at][0], chance.randint(91, 999), first[at][2])
            self.versions.append(chance.choice([edited, edited, first[:-1] or edited, first + [(f"3:{len(self.versions)}", 7, first[0][2])]]))
        self.is_contested = chance.random() < 0.33 and not near
        if self.is_contested:
            rivals = [[(payee, 100 * it + amount % 90, reference) for payee, amount, reference in first] for it in (1, 2, 3)]
            self.versions, self.is_short = [[("3:99999", 1, first[0][2])], *rivals], False

    def send(self, chance, plain: bool = False) -> dict:
        version, binary = chance.randrange(len(self.versions)), chance.choice(World.commands)
        if self.is_contested:
            version = chance.randint(1, 3) if self.unpaid else 0
            self.unpaid = self.unpaid or dict.fromkeys((1, 2, 3), 0)
        lines = chance.sample(self.versions[version], len(self.versions[version]))
        total, end, file = sum(it[1] for it in lines), chance.choice(["\n", "\r\n"]), Path(f"file-{next(numbers)}.csv")
        file.write_text("".join(f"{it}{end}" for it in ["from,to,amount,reference", *(f"{self.payer},{a},{b},{c}" for a, b, c in lines)]), newline="")
        money = lambda it: f"{it / 100:.2f}" + " EUR" * (binary == NEW)
        words = ["transfer", "--csv", file] if binary == OLD else ["payroll", file, "--employer", self.payer, "--date", self.date]
        words += ["--name", self.name, "--expect-total", money(total), "--timeout", 15 if plain else 6] + ["--line-by-line"] * self.by_line
        if chance.random() < (0.8 if version in self.unpaid else 0.3 * (version > 0)):
            words += ["--correction"] + ["--expect-unpaid", money(self.unpaid.get(version) or total)] * (binary == NEW)
        words = list(map(str, words + ["--retry-declined"] * (self.may_retry and chance.random() < 0.5)))
        code, out, errors, clock = self.run(chance, binary, words, plain)
        file.unlink()
        # The clerk takes the refusal's word for what is owed, so that every correction that can go on does.
        if owed := re.search(r"add up to (\d+)\.(\d\d)", out + errors):
            self.unpaid[version] = int(owed[1] + owed[2])
        elif "--correction" in out + errors:
            self.unpaid.setdefault(version, 0)
        answer = json.loads(out or "{}")
        reported = answer.pop("lines", None) or [dict(zip(("to", "amount", "reference"), it)) | answer for it in lines]
        results = [[[it["to"], it["amount"], it["reference"]], it.get("outcome"), it.get("id"), it.get("reason")] for it in reported]
        return {
            "sent": ["old" if binary == OLD else "new", clock, *words],
            "version": version,
            "says": {0: "paid", 1: "aborted"}.get(code, "nothing"),
            "lines": [it for it in results if it[1] in ("committed", "aborted")],
            "paid_now": answer.get("paid_now", 0) * (binary == NEW),
            "status": code,
            "answer": json.dumps(answer)[:700] + errors[:700],
        }
