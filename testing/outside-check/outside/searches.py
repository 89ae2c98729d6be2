"""Judges the searches of a statement, by `end_to_end` and by `return_of`. Each has all that its
gateway had shown. One that finds nothing has also ruled out all that was committed before it."""

from collections import defaultdict
from typing import TYPE_CHECKING

from .names import name_in, parts_of
from .recorder import cooperative_of

if TYPE_CHECKING:
    from .judge import Judge


def check(judge: "Judge") -> None:
    searches, matches = defaultdict(list), defaultdict(list)
    for call in judge.answered("search"):
        searches[call["search"]].append(call)
    for cooperative, entries in judge.statements.items() if searches else ():
        for entry in entries:
            for field in ("end_to_end", "return_of"):
                matches[cooperative, field, entry[field]].append(entry)
    seen_before = searches and judge.what_gateways_showed()
    for pages in searches.values():
        first, cooperative = pages[0], cooperative_of(pages[0]["gateway"])
        if pages[-1]["answer"]["has_more"] or cooperative not in judge.complete:
            continue
        field, value = first["field"], first["value"]
        if field == "return_of":
            value = name_in({"account": f"{cooperative}:0"}, *parts_of(value))
        found = [entry for page in pages for entry in page["answer"]["data"]]
        judge.figures["searches that found" if found else "searches in vain"] += 1
        due = [
            entry
            for entry in matches[cooperative, field, value]
            if entry in found
            or entry["height"] <= seen_before(first)
            or (not found and was_told_before(judge, entry, first["start"]))
        ]
        if found != (due[::-1] if first["newest"] else due):
            text = f"found {len(found)} entries, where {len(due)} were due, or in another order"
            judge.broken(213, f"the search {first['path']} {text}", pages)


def was_told_before(judge: "Judge", entry: dict, time: float) -> bool:
    key = judge.key_of.get(entry["reference"])
    return bool(key and key.committed and key.answers[0]["end"] < time)
