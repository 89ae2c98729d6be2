"""A careless office. It edits, sorts and copies a payroll file, and runs each version on any
machine, while earlier runs may be in doubt. A *family* is one file and all
its versions, which share a reference. docs/payroll.md allows no payee of it to be paid twice."""

import itertools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

EDITS = ("sorted", "line added") * 2 + ("line removed", "amount changed", "other mode")
COPIES = ("copy", "copy in the other mode")
PATIENCE = 150  # seconds for a run
NUMBERS = itertools.count()
DATE = time.strftime("%F", time.gmtime(time.time() + 86_400))  # No network opens after it.


def total_of(file: Path | str, less: int = 0) -> str:
    total = sum(int(row.split(",")[2]) for row in Path(file).read_text().splitlines()[1:])
    total = max(total - less, 0)
    return f"{total // 100}.{total % 100:02}"


def describe(file: Path | str, employer: str, name: str, currency: str) -> list[str]:
    """The flags that every payroll needs."""
    flags = {"--employer": employer, "--name": name, "--date": DATE}
    return [
        *itertools.chain(*flags.items()),
        "--expect-total",
        f"{total_of(file)} {currency}".strip(),
    ]


class Version:
    def __init__(self, family, change, lines, line_by_line, file="pay.csv"):
        self.family, self.lines, self.line_by_line = family, lines, line_by_line
        self.number, self.unpaid = len(family.versions), None
        if line_by_line:  # The employer's cooperative must pay every line.
            own = family.employer.split(":")[0]
            self.lines = lines = [(f"{own}:{it[0].split(':')[1]}", *it[1:]) for it in lines]
        self.path = family.folder / str(self.number) / file
        self.path.parent.mkdir()
        rows = [f"{payer},{payee},{amount},{family.reference}" for payer, payee, amount in lines]
        if change == "unclosed quote":
            rows[-2] = rows[-2].replace(family.reference, f'"{family.reference}')
        self.path.write_text("\n".join(["from,to,amount,reference", *rows, ""]))
        family.versions.append(self)
        family.cluster.note(
            "version",
            family=family.reference,
            version=self.number,
            change=change,
            lines=lines,
            line_by_line=line_by_line,
        )


class Family:
    def __init__(self, cluster, chance, kind, payers=None, payees=None):
        """`kind` is `edits`, `copies`, `reruns` or `malformed`."""
        self.cluster, self.chance, self.kind = cluster, chance, kind
        self.reference, self.versions = f"pay-{next(NUMBERS)}", []
        self.folder = cluster.work / self.reference
        self.folder.mkdir()
        cooperatives, members = range(cluster.scenario.cooperatives), cluster.scenario.members
        self.payers = payers or chance.sample(cooperatives, chance.choice((1, 2, 2)))
        payees = [f"{c}:{member}" for c in payees or cooperatives for member in range(20, members)]
        self.payees = chance.sample(payees, 40)
        accounts = [f"{cooperative}:{chance.randrange(10, 20)}" for cooperative in self.payers]
        lines = [
            (payer, self.payees.pop(), chance.randint(1, 99))
            for payer in accounts
            for _ in range(chance.choice((2, 12)))
        ]
        self.employer = accounts[0]
        change = "unclosed quote" if kind == "malformed" else "original"
        line_by_line = kind == "malformed" or (kind != "reruns" and chance.random() < 0.5)
        self.original = Version(self, change, lines, line_by_line, f"{self.reference}.csv")

    def new_version(self):
        lines, mode = list(self.original.lines), self.original.line_by_line
        change = self.chance.choice(COPIES if self.kind == "copies" else EDITS)
        place = self.chance.choice((0, self.chance.randrange(len(lines))))
        match change:
            case "sorted":
                lines.reverse()
            case "line added":
                lines.insert(place, (lines[place][0], self.payees.pop(), 7))
            case "line removed":
                del lines[place]
            case "amount changed":
                lines[place] = (*lines[place][:2], lines[place][2] + 100)
        file = self.original.path.name
        if change in COPIES:
            file = f"copy-{len(self.versions)}-of-{file}"
        return Version(self, change, lines, mode != change.endswith("other mode"), file)

    def new_machine(self):
        return self.cluster.new_machine(*self.payers)

    def paid(self) -> int | None:
        """What the payers' statements show under its reference, if they can all be read."""
        cluster, paid = self.cluster, 0
        for payer in {line[0] for version in self.versions for line in version.lines}:
            words = ["statement", payer, "--limit", 10**6, "--dir", cluster.net]
            words = cluster.pinned(cluster.binaries / "tallyport", *words, "--json")
            try:
                done = subprocess.run(words, capture_output=True, check=True, timeout=PATIENCE)
            except subprocess.SubprocessError:
                return None
            paid += sum(
                entry["amount"]
                for entry in json.loads(done.stdout)["entries"]
                if (entry["side"], entry["reference"]) == ("debit", self.reference)
            )
        return paid


class Run:
    def __init__(self, version, machine, *flags):
        self.version, self.machine, self.began = version, machine, time.monotonic()
        cluster = version.family.cluster
        words = [cluster.binaries / "tallyport", "payroll", version.path, "--dir", machine, *flags]
        family, currency = version.family, cluster.scenario.currency
        words += describe(version.path, family.employer, family.reference, currency)
        if "--correction" in flags:  # A careless clerk tries the total, and then reads the books.
            unpaid = version.unpaid or total_of(version.path)
            words += ["--expect-unpaid", f"{unpaid} {currency}".strip()]
        self.process = subprocess.Popen(
            cluster.pinned(*words, *["--line-by-line"] * version.line_by_line),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.helpers.append(self.process)

    def end(self, patience):
        """Kills it if it takes longer. Returns its exit code."""
        try:
            output = self.process.communicate(timeout=patience)[0]
        except subprocess.TimeoutExpired:
            self.process.kill()
            output = self.process.communicate()[0]
        self.version.family.cluster.note(
            "version run",
            family=self.version.family.reference,
            version=self.version.number,
            machine=self.machine.name,
            began=self.began,
            code=self.process.returncode,
            output=output[-400:],
        )
        if "than --expect-unpaid" in output and (paid := self.version.family.paid()) is not None:
            self.version.unpaid = total_of(self.version.path, less=paid)
        return self.process.returncode


def meddle(nemesis):
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(0.5, 2):
        kind = chance.choices(("edits", "copies", "malformed"), (12, 7, 1))[0]
        family = Family(cluster, chance, kind)
        cluster.families.append(family)
        machines, version, runs = [family.new_machine()], family.original, []
        for _ in range(1 if kind == "malformed" else chance.randint(2, 5)):
            is_correction = len(family.versions) > 1 and chance.random() < 0.5
            if is_correction:  # This one is refused, unless all is unpaid.
                Run(version, machines[-1], "--correction").end(chance.choice((0.5, 2)))
            runs.append(Run(version, machines[-1], *["--correction"] * is_correction))
            if kind != "malformed" and chance.random() < 0.25:
                nemesis.wait(0.02, 0.5)
            else:
                runs.pop().end(chance.choice((0.15, 0.5, 2, 6)))
            version = family.original if chance.random() < 0.3 else None
            version = version or (kind != "malformed" and family.new_version())
            machines.append(
                chance.choice(machines) if chance.random() < 0.3 else family.new_machine()
            )
        for run in runs:
            run.end(2)


def change_while_in_doubt(nemesis):
    """Home, or the payees' shard, stalls. A payroll is sent and killed, and another machine runs
    another version before anything is decided."""
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(8):
        payer, payee = chance.sample(range(len(cluster.shards)), 2)
        stalled = cluster.shards[chance.choice((payer, payer, payee))][:3]
        families = [
            Family(cluster, chance, kind, [payer], [payee])
            for kind in ["edits"] * 7 + ["copies"] * 2
        ]
        cluster.families += families
        for replica in stalled:
            cluster.pause(replica)
        runs = [Run(family.original, family.new_machine()) for family in families]
        time.sleep(chance.choice((1, 1, 4)))
        for run in runs:
            run.end(0.01)
        runs = [Run(family.new_version(), family.new_machine()) for family in families]
        time.sleep(chance.choice((1, 1, 4)))
        for replica in stalled:
            cluster.resume(replica)
        for run in runs:
            run.end(2)


def rerun_across_a_minute(nemesis):
    """Home stops while a payroll's attempt waits for a vote. It is back for a block or two after
    that attempt has expired, and another machine runs the same command just then."""
    cluster, chance = nemesis.cluster, nemesis.random
    # Shards that have been idle have no standing votes, so home must ask.
    while nemesis.wait(12) and nemesis.wait((52 - time.time()) % 60):
        payer, payee = chance.sample(range(len(cluster.shards)), 2)
        home, abroad = cluster.shards[payer], cluster.shards[payee][:3]
        fifth, expiry = home[4], (time.time() // 60 + 1) * 60
        families = [Family(cluster, chance, "reruns", [payer], [payee]) for _ in range(6)]
        cluster.families += families
        for replica in abroad:
            cluster.pause(replica)
        runs = [Run(family.original, family.new_machine()) for family in families]
        accounts, deadline = [it.original.lines[0][0] for it in families], time.monotonic() + 3
        while not read(cluster, accounts[-1]).get("held") and time.monotonic() < deadline:
            pass
        for replica in home[4:]:
            cluster.pause(replica)
        for run in runs:
            run.end(0.5)
        nemesis.wait(expiry + 6 - time.time())
        before = read(cluster, accounts[0]).get("height", 0)
        for _ in range(100):
            if read(cluster, accounts[0]).get("height", 0) > before + 1:
                break
            cluster.resume(fifth)
            time.sleep(0.004)
            cluster.pause(fifth)
            time.sleep(0.03)
        cluster.note("home stirred", before=before, payers=[read(cluster, it) for it in accounts])
        for replica in abroad:
            cluster.resume(replica)
        runs = [Run(family.original, family.new_machine(), "--timeout", 30) for family in families]
        time.sleep(12)  # Long enough for them to give up on a pulse, and to send.
        for replica in home[4:]:
            cluster.resume(replica)
        for run in runs:
            run.end(10)


def read(cluster, account):
    """Its balance, from a shard that need not be deciding, or {}."""
    answer = cluster.command("balance", account, "--timeout", 1)
    return {} if answer["code"] else json.loads(answer["output"])


def finish(families):
    """Once the faults are over, every version is run again on a new machine, and one of them must
    finish what was begun."""

    def see_through(family):
        again = ["--retry-declined"] * family.cluster.scenario.amended  # for the caps
        for pause in (0, 2, 4, 8):
            time.sleep(pause)
            codes = [
                Run(it, family.new_machine(), *flags, *again).end(PATIENCE)
                for flags in ([], ["--correction"], ["--correction"])
                for it in family.versions
            ]
            if 0 in codes or family.kind == "malformed":
                return

    with ThreadPoolExecutor(32) as threads:
        list(threads.map(see_through, families))
