"""Judges a batch as a whole. Each line is also in the record as a call, under every other rule."""


def check(judge):
    for call in judge.record.calls:
        if call["kind"] != "batch":
            continue
        indices = sorted(line["index"] for _, line in call.get("lines", ()))
        due = set(range(len(call["body"]["transfers"])))
        judge.figures["lines of batches"] += len(indices)
        if call["status"] != 200:
            judge.figures["batches cut short"] += "lines" in call
            due &= set(indices)
        if indices != sorted(due):
            judge.broken(85, f"{len(indices)} lines answered {len(due)} transfers", [call])
        if call["status"] not in (None, 200, 429, 503):
            judge.broken(85, f"a well-formed batch got a {call['status']} as a whole", [call])
