"""Reads the record of a run, and sorts its calls by the request that they are about."""

import json
import tomllib
from collections import defaultdict

from .recorder import cooperative_of, is_refusal, is_undated, outcome_in

SUBMITTING = ("send", "leave", "repeat", "old repeat", "trespass")


def lines(path):
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


class Record:
    """Only what was written down. The self-test doctors this."""

    def __init__(self, folder, pattern="calls-*.jsonl"):
        self.plan = json.loads((folder / "plan.json").read_text())
        self.manifest = tomllib.loads((folder / "network.toml").read_text())
        self.events = sorted(lines(folder / "events.jsonl"), key=lambda event: event["at"])
        everything = [line for path in sorted(folder.glob(pattern)) for line in lines(path)]
        self.calls = sorted(
            (line for line in everything if "ask" in line), key=lambda call: call["start"]
        )
        self.feeds = [line for line in everything if "feed" in line]
        self.stalls = [line for line in everything if "stall" in line]
        self.python = lines(folder / "python.jsonl") if (folder / "python.jsonl").exists() else []


class Key:
    """Everything that was said about one idempotency key of one cooperative."""

    def __init__(self, cooperative, name, calls):
        self.cooperative, self.name, self.calls = cooperative, name, calls
        self.posts = [
            call for call in calls if call["method"] == "POST" and call["kind"] in SUBMITTING
        ]
        self.bodies = {
            call["body"]["reference"]: call["body"]
            for call in self.posts
            if "reference" in (call["body"] or {})
        }
        self.body = next(iter(self.bodies.values()), {})  # Only a payment's key may have several.
        self.purpose = self.body.get("purpose", "payment")
        self.answers = sorted(
            (call for call in calls if outcome_in(call)), key=lambda call: call["end"]
        )
        self.outcome = outcome_in(self.answers[0]) if self.answers else {}
        self.committed = self.outcome.get("status") == "committed"
        self.first_call = calls[0]["start"]
        self.is_trespass = calls[0]["kind"] == "trespass"
        self.never_sent = all(map(is_refusal, self.posts))

    @property
    def id(self):
        """That of an undated key, or one of the form TIME/NAME, is known only from its outcome."""
        return self.outcome.get("id") if "/" in self.name or is_undated(self.name) else self.name

    @property
    def amount(self):
        return sum(leg["amount"] for leg in self.body["credits"])

    def __str__(self):
        return f"key {self.name} of cooperative {self.cooperative}"


def keys_of(calls):
    about = defaultdict(list)
    for call in calls:
        if call["key"]:
            about[cooperative_of(call["gateway"]), call["key"]].append(call)
    return [Key(*name, calls) for name, calls in about.items()]
