"""The part of check.py that judges what office.py has recorded."""

import csv, json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from itertools import accumulate
from pathlib import Path
from xml.etree import ElementTree
from pyarrow.parquet import read_table
from check_connectors import Connectors, Json


def cents(text: str) -> int:
    return int(text.replace(".", ""))


def change(entry: Json) -> int:
    return entry["amount"] if entry["side"] == "credit" else -entry["amount"]


def brief(run: Json) -> Json:
    return {**run, "ans": {k: v for k, v in run["ans"].items() if k not in ("lines", "data")}}


class Office(Connectors):
    def check_all(self, folder: Path) -> None:
        self.dates = {coop: list(accumulate((e["time_ms"] for e in book["entries"]), max)) for coop, book in self.books.items()}
        self.history, self.supplies = defaultdict(list), []
        for book in self.books.values():
            for e in book["entries"]:
                self.history[e["account"]].append(e)
        self.check()
        self.supply()
        self.corrections()
        self.camt()
        self.matrix()
        self.console()
        self.exports(folder)

    def balance(self, account: str, field: str, upto: int) -> int:
        own, (coop, member) = self.history[account], map(int, account.split(":"))
        i = bisect_right(own, upto, key=lambda e: e[field])
        return own[i - 1]["balance"] if i else self.plan["opening"] * (member < self.plan["accounts"] and coop in self.books)

    def cursors(self, coop: int, call: Json) -> list[int]:
        return [bisect_left(self.dates[coop], call[it]) for it in ("since", "before")]

    def issued(self, states: list[Json] | None = None) -> int:
        """At those shards' heights, or else in the end."""
        heights = {it["shard"]: it["height"] for it in states or []}
        return sum(change(e) for e in self.supplies if not states or e["height"] <= heights[e["submitter"] % self.plan["shards"]])

    def supply(self) -> None:
        must = self.must
        for s in self.calls["supply"]:
            got = self.entries[s["name"]]
            wanted = [(s["account"], s["amount"] if s["kind"] == "issue" else -s["amount"])]
            must([(e["account"], change(e)) for e in got] in ([], wanted), "PA8 an issue or a redemption makes one entry", s, got)
            self.supplies += got
            self.names.update(e["name"] for e in got)
            self.count[f"{s['kind']} {'committed' if got else 'not committed'}"] += 1
        for run in self.calls["supply_run"]:
            must(run["code"] in (3, -9, 0 if self.entries[run["name"]] else 1), "PA8 an issue's exit code is true", run)
        for coop in self.books:
            must(max(accumulate(change(e) for e in self.supplies if e["submitter"] == coop), default=0) <= 10_000, "PA8 issues stay within the limit", coop)
        for audit in (json.loads(e["out"]) for e in self.events if e["what"] == "audit" and e["code"] == 0 and e["out"].endswith("}\n")):
            must(audit["issued"] == self.issued(audit["positions"]), "PC12 the audit counts what was issued", audit)
            self.count["audits held to the issues"] += 1

    def corrections(self) -> None:
        must, payment = self.must, lambda line: (line["reference"], line["to"], line["amount"])
        for p in self.calls["correction"]:
            entries = [e for line in p["versions"][0] for e in self.entries[line["reference"]]]
            paid = [(e["reference"], e["account"], e["amount"]) for e in entries if e["side"] == "credit"]
            files = [set(map(payment, lines)) for lines in p["versions"]]
            self.names.update(e["name"] for e in entries)
            must(len(set(paid)) == len(paid) and not sum(map(change, entries)), "PP4 a correction pays no line again", p["name"], paid)
            must(any(file >= set(paid) for file in files), "PP4 only one of two rival corrections pays", p["name"], paid)
            for run in (it for it in self.calls["correction_run"] if it["name"] == p["name"]):
                self.count[f"correction: exit {run['code']}"] += 1
                must(run["code"] != 0 or files[run["version"]] == set(paid), "PP2 exit 0 means that all is paid", brief(run))
                for line in run["ans"].get("lines", []):
                    must(line["outcome"] != "committed" or payment(line) in paid, "PB1 a committed line is in the books", brief(run), line)

    def camt(self) -> None:
        ids: dict[tuple, str] = {}
        for call in self.calls["camt"]:
            self.must(call["status"] in (0, 200, 429, 503), "PG11 a sound call is not called wrong", call)
            if call["status"] != 200:
                continue
            account, told = call["account"], {**call, "ans": None}
            statement = ElementTree.fromstring(call["ans"].replace(" xmlns=", " of=", 1)).find("*/Stmt")
            after, until = self.cursors(int(account.split(":")[0]), call)
            got = [(int(it.findtext("NtryRef")[-13:]), cents(it.findtext("Amt")), it.findtext("CdtDbtInd") == "CRDT") for it in statement.iter("Ntry")]
            own = [e for e in self.history[account] if after < e["cursor"] <= until]
            self.count["read: camt.053"] += 1
            if "CLBD" in call["ans"]:
                is_same = ids.setdefault((account, call["since"], call["before"]), id := statement.findtext("Id")) == id
                self.must(is_same, "PF6 a final camt.053 has one id", told)
            else:
                as_of = round(datetime.fromisoformat(statement.findtext("FrToDt/ToDtTm")).timestamp() * 1000)
                own = own[: max(len(got), sum(e["time_ms"] < as_of for e in own) * ("steps" not in self.plan["faults"]))]
                if as_of < call["since"]:
                    continue
            self.must(got == [(e["cursor"], e["amount"], e["side"] == "credit") for e in own], "PP12 a camt.053 has every entry", told, got, own)
            opening, balances = self.balance(account, "cursor", after), [cents(it.findtext("Amt")) for it in statement.iter("Bal")]
            self.must(balances == [opening, opening + sum(map(change, own))], "PP12 a camt.053 has both balances", told, balances, opening)

    def matrix(self) -> None:
        dated = {e["name"]: e["cursor"] for coop, book in self.books.items() for e in book["entries"] if e["submitter"] == coop}
        for run in (it for it in self.calls["matrix"] if it["ans"].get("is_final")):
            wanted, periods = Counter(), {coop: self.cursors(coop, run) for coop in self.books}
            for coop, book in self.books.items():
                for e in (e for e in book["entries"] if e["submitter"] != coop):
                    if periods[coop][0] < e["cursor"] <= periods[coop][1]:
                        wanted[coop, e["submitter"], "net"] += change(e)
                    if periods[other := e["submitter"]][0] < dated.get(e["name"], 0) <= periods[other][1]:
                        wanted.update({(coop, other, "settlement"): change(e), (other, coop, "settlement"): -change(e), (other, coop, "net"): -change(e)})
            got = Counter({(it["cooperative"], it["other"], field): it[field] for it in run["ans"]["data"] for field in ("net", "settlement")})
            self.must(got == wanted, "PF8 the auditor's matrix is true", brief(run), got, wanted)
            self.count["read: matrix"] += 1

    def console(self) -> None:
        must, calls = self.must, self.calls
        must(not calls["console_ended"], "PS9 a correct program ended by itself", calls["console_ended"])
        for call in calls["console_send"] + calls["console_follow"]:
            outcome, is_paid = call["ans"].get("outcome"), self.is_paid([call["line"]], "PM2 a console pays once")
            self.count[f"{call['is_']}: {outcome or call['status']}"] += 1
            must(outcome not in (("aborted", "never_decided") if is_paid else ("committed", "in_flight")), "PM2 a console's outcome is true", call)
            must(call["status"] in (0, 200, 503) or call.get("seen") == "never_decided", "PM2 a console finds what it has sent", call)
        for call in (it for it in calls["console_balance"] if it["status"] == 200):
            height, own = call["ans"]["height"], [e for e in self.entries[call["line"]["reference"]] if e["account"] == call["account"]]
            must(cents(call["ans"]["balance"]) == self.balance(call["account"], "height", height), "PB3 a read is the balance at its height", call)
            must(call["seen"] != "committed" or own and own[0]["height"] <= height, "PB3 a console reads what it has confirmed", call)
            self.count["read: console"] += 1
        for call in (it for it in calls["picture"] if it["status"] == 200):
            audit = call["ans"]["audit"]["latest"]
            if audit and must(audit["balanced"], "PC12 the console's audit balances", audit):
                total, balances, in_flight = (cents(audit["details"][it]) for it in ("total", "balances", "in_flight"))
                must(total == balances + in_flight, "PC12 the console's audit balances", audit)
            for shard in call["ans"]["picture"]["shards"]:
                well, told = (
                    self.calm(call["t0"] - 15, call["t0"], shard["shard"]),
                    (round(call["t0"] - self.plan["began"], 1), shard["shard"], shard["condition"]),
                )
                is_alive = well >= 0 or self.has_moved(shard["shard"], call["t0"] - 15, call["t0"])
                must(is_alive or shard["condition"] in ("stalled", "halted"), "PM3 the console shows a stalled shard", told)
                must(well < 14.99 or shard["condition"] != "stalled", "PM3 the console calls no working shard stalled", told)
                for replica in shard["replicas"]:
                    must(replica["caught_in"] is None or self.is_liar(replica["id"]), "PC8 no correct replica votes twice", replica)

    def has_moved(self, shard: int, t0: float, t1: float) -> bool:
        """Whether the books have two of its final heights from that time. A liar counts as out, but it may still vote."""
        own = (e for coop, book in self.books.items() if coop % self.plan["shards"] == shard for e in book["entries"])
        return "steps" not in self.plan["faults"] and len({e["height"] for e in own if t0 < e["time_ms"] / 1000 < t1}) > 1

    def is_liar(self, node: str) -> bool:
        return any(e.get("kind") == "liar" and e["node"] == node for e in self.events)

    def exports(self, folder: Path) -> None:
        must, numbers, outcomes = self.must, defaultdict(list), Counter()
        applied = {e["name"] for book in self.books.values() for e in book["entries"]}
        for run in self.calls["export"]:
            self.count[f"export: exit {run['code']}"] += 1
            if run["code"] in (1, 2):
                self.remarks[f"an export exits {run['code']}"].append((round(run["t0"] - self.plan["began"], 1), run["ans"]))
            if run["code"]:
                continue
            rows = lambda table: read_table(folder.parent / run["out"] / f"{table}.parquet", use_threads=False).drop_columns("time").to_pylist()
            for row in rows("entries"):
                e = self.books[row["cooperative"]]["entries"][row["number"] - 1]
                must(all(row[it] == e[it] for it in ("account", "side", "amount", "balance", "name", "height")), "PK5 an exported row is in the books", row, e)
                numbers[row["cooperative"]].append(row["number"])
                self.count["exported entries"] += 1
            for coop, dates in self.dates.items():
                first = min(numbers[coop], default=len(dates) + 1) if "prunes" in self.plan["faults"] else 1
                is_whole = set(numbers[coop]) == set(range(first, bisect_left(dates, run["ans"]["whole_until_ms"]) + 1)) or "steps" in self.plan["faults"]
                must(is_whole and len(set(numbers[coop])) == len(numbers[coop]), "PK5 a chain of exports has each entry once", coop, run)
            for row in rows("outcomes"):
                outcomes[row["name"]] += 1
                is_true = row["outcome"] == "committed" if row["name"] in applied else row["outcome"] != "committed" or row["action"] != "transfer"
                must(is_true and outcomes[row["name"]] == 1, "PK5 an exported outcome is true, and there once", row)
            closing = run["ans"]["closing"]
            for row in rows("balances"):
                must(row["balance"] == self.balance(row["account"], "height", row["height"]), "PK6 an exported balance is that of its height", row)
            total = self.plan["coops"] * self.plan["accounts"] * self.plan["opening"] + self.issued(closing["states"])
            must(closing["total"] + closing["in_flight"] * (not closing["file"]) == total, "PK6 closing balances sum to the network's money", closing, total)
