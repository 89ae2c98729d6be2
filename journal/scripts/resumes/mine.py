"""Adds to ../lib/connectors.py: parties with folders of their own, of either release, and readers that follow the documents."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1]))
import lib.connectors as lib
from lib.connectors import *

NEW, OLD, STEP = lib.T, os.environ["OLD_BIN"] + "/tallyport", 10**13


def party(name):
    shutil.copytree(NET / "cooperatives", Path(name, "cooperatives"))
    shutil.copy(NET / "network.toml", name)
    return Path(name)


def using(binary, work):
    lib.T = binary
    try:
        return work()
    finally:
        lib.T = NEW


def start(folder, binary=NEW, coop=3):
    return using(binary, lambda: Gateway(coop, folder))


def stop(gateway):
    gateway.process.terminate()
    gateway.process.wait()


def aim(folder, receiver, binary=NEW, *more):
    using(binary, lambda: run("webhook", "set", receiver.url, "--as", 3, "--dir", folder, *more))


def story(receiver, stream="entry"):
    return [(it["data"]["cursor"], it["data"]["amount"]) if "cursor" in it["data"] else it["data"] for it in receiver.taken if it["type"].startswith(stream)]


def books(receiver, stream="entry", forgets=False):
    """The amounts that a receiver has booked by docs/webhooks.md."""
    ids, booked, gaps = set(), [], []
    undone = lambda it: any(gap["after"] < it["data"]["cursor"] < gap["before"] for gap in gaps)
    for it in receiver.taken:
        if it["id"] in ids or not it["type"].startswith(stream):
            continue
        if it["type"].endswith(".undone"):
            gaps.append(it["data"])
            ids.add(it["id"])
            if forgets:
                ids -= {it["id"] for it in booked if undone(it)}
            booked = [it for it in booked if not undone(it)]
        elif not undone(it):
            ids.add(it["id"])
            booked.append(it)
    return [it["data"]["amount"] for it in booked]
