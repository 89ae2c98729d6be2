"""The part of check.py that judges commands, ISO 20022 and webhooks. It finds their payments in the books by reference."""

from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]


class Connectors:
    def __init__(self, R: Json, must: Callable[..., bool], calm: Callable[..., float], remarks: dict[str, list], count: Counter) -> None:
        self.calls, self.books, self.must, self.calm, self.remarks, self.count = R["calls"], R["books"], must, calm, remarks, count
        self.plan, self.events, self.entries = R["plan"], R["events"], defaultdict(list)
        self.names: set[str] = set()  # Of the requests that are accounted for.
        for book in self.books.values():
            for e in book["entries"]:
                self.entries[e["reference"]].append(e)

    def check(self) -> set[str]:
        self.commands()
        self.iso()
        self.webhooks()
        return self.names

    def shards(self, lines: list[Json]) -> set[int]:
        return {int(it[side].split(":")[0]) % self.plan["shards"] for it in lines for side in ("from", "to")}

    def is_paid(self, lines: list[Json], promise: str) -> bool:
        """Whether the transfer of these lines is in the books. If so, it must be there once, and whole."""
        wanted, got, entries = Counter(), Counter(), self.entries[lines[0]["reference"]]
        for it in lines:
            wanted.update({(it["from"], "debit"): it["amount"], (it["to"], "credit"): it["amount"]})
        for e in entries:
            got[e["account"], e["side"]] += e["amount"]
            self.names.add(e["name"])
        self.must(not got or got == wanted, promise, lines[:2], entries[:4])
        return bool(got)

    def commands(self) -> None:
        must, runs = self.must, defaultdict(list)
        for run in self.calls["payroll_run"]:
            runs[run["name"]].append(run)
            self.count[f"command: exit {run['code']}"] += 1
        for p in self.calls["payroll"]:
            transfers, its = [[it] for it in p["lines"]] if p["by_line"] else [p["lines"]], runs[p["name"]]
            paid = [self.is_paid(lines, "PP1 a command pays nobody twice, and no transfer by half") for lines in transfers]
            self.count["payrolls" if p["name"][0] == "p" else "single commands"] += 1
            self.count["transfers paid by commands"] += sum(paid)
            must(its[-1]["code"] in (0, 1), "PP1 a rerun finishes", its[-1])
            for run in its:
                ans, brief = run["ans"], {**run, "ans": {k: v for k, v in run["ans"].items() if k != "lines"}}
                must(run["code"] in (0, 1, 3) or run["hurt"] == "kill", "PP1 a sound file is not refused", brief)
                must(run["code"] != 0 or all(paid), "PP2 exit 0 means that all is paid", brief)
                for line, is_paid in zip(ans.get("lines", [ans]), paid):
                    must(line.get("outcome") != "committed" or is_paid, "PB1 a committed line is in the books", brief, line)
                    # Another run may try again what was not declined.
                    may_retry = p["name"][0] == "p" and line.get("reason") in ("expired", "shard_unavailable", "funds_held") and run is not its[-1]
                    must(line.get("outcome") != "aborted" or may_retry or not is_paid, "PP3 an aborted line is not paid", brief, line)
                if any(it["code"] == 0 and it["t1"] < run["t0"] for it in its):
                    must(run["code"] != 1 and not ans.get("paid_now"), "PP6 a repeat pays nothing, and says so", brief)
                if run["code"] == 3 and not run["hurt"] and self.calm(run["t0"], run["t1"], *range(self.plan["shards"])) > 10:
                    self.remarks["a command exits 3, though all was well for 10 s"].append(brief)
        for read in self.calls["command_balance"]:
            if read["code"] == 0:
                got = next(iter(read["ans"].get("accounts", [])), read["ans"])
                own = [e for e in self.books[int(read["account"].split(":")[0])]["entries"] if e["account"] == read["account"] and e["height"] <= got["height"]]
                if must(any(e["reference"] == read["reference"] for e in own), "PB3 a command reads what its folder has seen", read):
                    must(got["balance"] == own[-1]["balance"], "PB3 a read is the balance at its height", read)

    def iso(self) -> None:
        must, calls, payers, sharing = self.must, defaultdict(list), defaultdict(list), defaultdict(list)
        for call in self.calls["iso_call"]:
            calls[call["reference"]].append(call)
            self.count[f"iso {call['kind']}: {call['ans'].get('TxSts', call['status'])} {call['ans'].get('Cd', '')}"] += 1
            must(call["status"] in (200, 202, 429, 503), "PG11 a sound call is not called wrong", call)
        for tx in self.calls["iso"]:
            tx["is_paid"] = self.is_paid([tx], "PP9 a transaction pays once")
            self.count["iso transactions"] += 1
            for id in (tx["id"], tx["uetr"]):
                payers[id] += [tx] * tx["is_paid"]
                sharing[id].append(tx)
        for id, txs in payers.items():
            must(len(txs) <= 1, "PP9 an id pays once", txs)
        for tx in self.calls["iso"]:
            its, rivals = calls[tx["reference"]], sharing[tx["id"]] + sharing[tx["uetr"]]
            for call in its:
                # A question names only the id.
                meant, ans = payers[tx["id"]] if call["kind"] == "ask" else [tx] * tx["is_paid"], call["ans"]
                if ans.get("TxSts") == "ACSC":
                    name = meant and self.entries[meant[0]["reference"]][0]["name"].replace("-", "")
                    must(name and name.endswith("." + ans["AcctSvcrRef"]), "PP10 ACSC means committed", tx, call)
                elif ans.get("TxSts") == "RJCT":
                    must(not meant, "PP10 RJCT means unpaid", tx, call)
                    must(ans["Cd"] != "AM05" or any(it["is_paid"] for it in rivals), "PP10 AM05 means that another has paid", tx, call)
            tries = sorted((it for it in its if it["kind"] != "ask"), key=lambda it: it["t0"])
            ends = [it["t1"] for it in tries if it["ans"].get("TxSts") in ("ACSC", "RJCT")]
            if must(ends, "PB4 every ISO transaction ends", tx, tries[-2:]):
                tries = [it for it in tries if it["t0"] < min(ends)]
                waited = self.calm(tries[0]["t0"], min(ends), *self.shards(rivals), *{it["gw"] for it in tries})
                story = [(it["gw"], *(round(it[t] - self.plan["began"], 1) for t in ("t0", "t1")), it["ans"]) for it in tries[-3:]]
                if waited > 10 and any(map(self.is_reading_history, tries)):
                    self.remarks["T46: ISO 20022 waits over 10 s at a gateway that has just started"].append((round(waited, 1), story))
                else:
                    must(waited <= 10, "PB4 an outcome comes within 10 s (ISO 20022)", round(waited, 1), story, tx)

    def is_reading_history(self, call: Json) -> bool:
        """Whether the call's gateway had given no outcome of ISO 20022 since its last start."""
        start = max((e["t"] for e in self.events if e.get("node") == call["gw"] and "down" in e.get("bad", []) and e["t"] < call["t1"]), default=0)
        return not any(it["gw"] == call["gw"] and start < it["t1"] < call["t0"] and it["status"] == 200 for it in self.calls["iso_call"])

    def webhooks(self) -> None:
        must, delivered, ids, places = self.must, Counter(), {}, {}
        for message in self.calls["webhook"]:
            gw, coop = message["gw"], message["coop"]
            must(message["is_signed"], "PF9 a message is signed", gw, message["t"])
            stream = {"entry": "entries", "notice": "notices"}[message["events"][0]["type"].split(".")[0]]
            last, book = delivered[gw, coop, stream], self.books[coop][stream]
            for i, event in enumerate(it for it in message["events"] if it["type"].endswith(".created")):
                cursor = event["data"]["cursor"]
                must(cursor == last + 1 or i == 0 and cursor <= last, "PF9 a webhook skips nothing", gw, stream, last, cursor)
                is_later = cursor > len(book) and message["t"] > self.books[coop]["t"] - 1
                must(book[cursor - 1 : cursor] == [event["data"]] or is_later, "PF9 an event is in the books", gw, event, book[cursor - 1 : cursor])
                place, last = (coop, stream, cursor), cursor
                is_same = ids.setdefault(place, event["id"]) == event["id"] or "resumes" in self.plan["faults"]
                must(is_same and places.setdefault(event["id"], place) == place, "PF10 an event has one id, of its own", gw, event)
                self.count["webhook events"] += 1
            if message["status"] == 204:
                delivered[gw, coop, stream] = max(last, delivered[gw, coop, stream])
        for gw, coop in self.plan.get("hooked", []):
            for stream in ("entries", "notices"):
                must(delivered[gw, coop, stream] >= len(self.books[coop][stream]), "PF9 a webhook delivers everything", gw, stream, delivered[gw, coop, stream])
