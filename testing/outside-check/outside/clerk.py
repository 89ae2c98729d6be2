"""Pays payroll files with the command, kills it at any moment, and runs it again, often on a new
machine or on two at once."""

import re
import shutil
import subprocess
import time

from .payrolls import describe
from .upgrade import switch_format, upgrade_folder


class Clerk:
    def __init__(self, cluster):
        self.cluster, self.payrolls = cluster, []  # each is (name, cooperative, flags)
        self.kept = {}  # by name, a machine that is upgraded with its records and finishes it
        self.employers = {}
        self.rests = {}  # by name, the new name and the file of what an earlier release left unpaid

    def work(self, nemesis):
        chance = nemesis.random
        while nemesis.wait(1, 3):
            payroll = self.draw_up(chance)
            machine = self.new_machine(payroll)
            if self.cluster.scenario.upgraded and len(self.payrolls) % 2:
                self.kept[payroll[0]] = machine
            for _ in range(chance.randint(1, 4)):
                runs = [
                    self.run(payroll, folder)
                    for folder in (machine, self.new_machine(payroll))[: chance.randint(1, 2)]
                ]
                nemesis.wait(0.02, chance.choice((0.1, 0.4, 6)))
                for run in runs:
                    run.kill()
                    self.report(payroll, run)
                machine = chance.choice((machine, self.new_machine(payroll)))

    def finish(self):
        """Once the faults are over, running again must pay everyone. Liars can still cause
        aborts, so it may take several runs."""
        if self.cluster.scenario.upgraded:
            switch_format(self.cluster)
        unpaid = [(it, self.kept.get(it[0]) or self.new_machine(it)) for it in self.payrolls]
        for (_, cooperative, _), machine in unpaid:  # A kept machine's key may have been replaced.
            key = f"cooperatives/{cooperative}.key"
            shutil.copy(self.cluster.net / key, machine / key)
        flags = ["--retry-declined"] * self.cluster.scenario.amended  # for the suspensions
        for pause in (0,) * self.cluster.scenario.upgraded + (0, 2, 4, 8):
            time.sleep(pause if unpaid else 0)
            runs = [self.run(*job, *flags) for job in unpaid]
            unpaid = [
                job for job, run in zip(unpaid, runs, strict=False) if self.report(job[0], run)
            ]

    def draw_up(self, chance):
        scenario, name = self.cluster.scenario, f"wages-{len(self.payrolls)}"
        cooperative, line_by_line = chance.randrange(scenario.cooperatives), chance.random() < 0.7
        payer = f"{cooperative}:{chance.randrange(10, scenario.members)}"
        payees = [
            f"{c}:{member}"
            for c in range(scenario.cooperatives)
            for member in range(10, scenario.members)
            if f"{c}:{member}" != payer
        ]
        lines = [
            (payee, chance.randint(1, 99), f"{name}/{number * line_by_line}")
            for number, payee in enumerate(chance.sample(payees, 100))
        ]
        (self.cluster.work / f"{name}.csv").write_text(
            "from,to,amount,reference\n" + "".join(f"{payer},{a},{b},{c}\n" for a, b, c in lines)
        )
        self.cluster.note("payroll", name=name, lines=lines)
        self.employers[name] = payer
        self.payrolls.append((name, cooperative, ["--line-by-line"] * line_by_line))
        return self.payrolls[-1]

    def new_machine(self, payroll):
        return self.cluster.new_machine(payroll[1])

    def run(self, payroll, machine, *more_flags):
        (name, _, flags), binaries = payroll, self.cluster.binaries
        if self.cluster.scenario.upgraded and binaries == self.cluster.new_binaries:
            upgrade_folder(self.cluster, machine)
        file = self.cluster.work / f"{name}.csv"
        if binaries == self.cluster.new_binaries:
            occasion, file = self.rests.get(name, (f"{name}.csv", file))
            currency = self.cluster.scenario.currency
            words = ["payroll", file, *describe(file, self.employers[name], occasion, currency)]
        else:
            words = ["transfer", "--csv", file, "--name", f"{name}.csv"]
        words = [binaries / "tallyport", *words, "--dir", machine, *flags, *more_flags]
        return subprocess.Popen(
            self.cluster.pinned(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def report(self, payroll, run):
        try:
            output = run.communicate(timeout=90)[0]
        except subprocess.TimeoutExpired:
            run.kill()
            output = run.communicate()[0]
        name, code = payroll[0], run.returncode
        if rest := re.search(r"its unpaid lines are in (\S+),", output):
            self.rests[name] = f"rest-of-{name}", rest[1]
        elif code == 2 and "If this is that payroll, every line is paid" in output:
            code = 0  # The judge holds that to the statements, as it does an exit code of 0.
        self.cluster.note("payroll run", name=name, code=code, output=output[:400])
        return code
