"""Cooperatives that opt in to the names of payers and payees, as docs/names.md says, and the rules
for those names."""

import json
import shutil
import subprocess
import time
from typing import TYPE_CHECKING

from .amendments import amend
from .callers import owner
from .cluster import Cluster
from .feature_stories import SURNAME

if TYPE_CHECKING:
    from .judge import Judge

FIELDS = ("payer_name", "payee_name")


def opt_in(cluster: Cluster, cooperative: int) -> None:
    """Its gateways get the new key before the amendment is submitted."""
    file = cluster.work / f"{time.monotonic_ns()}.key"
    words = cluster.binaries / "tallyport", "amend", "keygen", file, "--json"
    made = subprocess.run(cluster.pinned(*words), capture_output=True, check=True)
    for gateway in cluster.gateways_of(cooperative):
        folder = gateway.folder / f"cooperatives/{cooperative}.names"
        folder.mkdir(0o700, exist_ok=True)
        shutil.copy(file, folder / "new")
        (folder / "new").rename(folder / file.name)
    amend(cluster, "names", cooperative, "--key", json.loads(made.stdout)["key"])


def search_disks(cluster: Cluster) -> None:
    folders = [cluster.work / "store", *(replica.data for replica in cluster.replicas)]
    found = subprocess.run(["grep", "-rlsF", SURNAME, *folders], capture_output=True, text=True)
    cluster.note("disks searched", files=found.stdout.splitlines())


# The judge


def check(judge: "Judge") -> None:
    for event in (it for it in judge.events("disks searched") if it["files"]):
        judge.broken(214, f"a name is in the clear in {event['files'][0]}", [event])
    opted_in = {
        event["of"][0]: event["began"]
        for event in reversed(judge.events("amended"))
        if event["change"] == "names"
    }
    for key in (key for key in judge.keys if key.committed and key.bodies):
        body, were_sent = key.bodies[key.outcome["reference"]], key.outcome.get("names_sent")
        judge.figures["payments with names"] += bool(were_sent)
        told = key.answers[0]["end"]
        both = key.cooperative, owner(body["credits"][0]["account"])
        if were_sent and any(opted_in.get(it, told) >= told for it in both):
            judge.broken(214, f"{key} carried names, though not both had opted in", key.calls)
        for entry in judge.entries_of(key, body["reference"]):
            due = body if were_sent and entry["side"] == "credit" else {}
            if entry.get("names_sealed") or any(entry.get(it) != due.get(it) for it in FIELDS):
                judge.broken(214, f"{key} has other names in {entry}", key.calls)
