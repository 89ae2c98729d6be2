"""Changes receipts that callers were given, and has the project's own verifiers check them."""

import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from tallyport import InvalidReceipt, Network, verify_absence, verify_receipt

from .record import Record, keys_of


def changes_of(file):
    """Every change of one bit, every cut, and one byte too many."""
    return [
        *(("bit", place) for place in range(8 * len(file))),
        *(("cut", place) for place in range(len(file))),
        ("added", len(file)),
    ]


def changed(file, kind, place):
    if kind != "bit":
        return (file + b"\0")[: place + (kind == "added")]
    return file[: place // 8] + bytes([file[place // 8] ^ 1 << place % 8]) + file[place // 8 + 1 :]


def specimens(folder):
    """The shortest receipt of each sort, as (whether `verify` must exit 0, its bytes)."""
    sorts = {}
    for key in keys_of(Record(folder, "calls-[!f]*.jsonl").calls):
        for call in key.calls:
            if "receipt" in call["kind"] and call["status"] == 200:
                paid = key.committed and key.purpose not in ("reserve", "reject")
                sort = (
                    paid,
                    key.committed and not paid,
                    "change" in key.outcome,
                    paid and len(key.outcome["heights"]),
                )
                sorts.setdefault(sort, []).append(bytes.fromhex(call["answer"]["hex"]))
    return [(sort[0], min(files, key=len)) for sort, files in sorted(sorts.items())]


def forge(cluster, seed):
    """The command is given a sample of the changes, and the Python verifier ten times as many."""
    manifest, chance = cluster.record / "network.toml", random.Random(f"{seed}/forger")
    network = Network.load(manifest)

    def command(file):
        with tempfile.NamedTemporaryFile(dir=cluster.work) as receipt:
            receipt.write(file)
            receipt.flush()
            words = cluster.binaries / "tallyport", "verify", "--network", manifest, receipt.name
            return subprocess.run(cluster.pinned(*words), capture_output=True).returncode

    def python(file):
        """As the command's exit code, but an abort's receipt is valid too."""
        try:
            is_absence = file.startswith(b"tallyport absence")
            (verify_absence if is_absence else verify_receipt)(file, network)
        except InvalidReceipt:
            return 1
        except Exception:  # A verifier that crashes has not said that the file is invalid.
            return -1
        return 0

    with ThreadPoolExecutor(min(len(cluster.cores), 8)) as threads:
        for committed, file in specimens(cluster.record):
            for verify, count in ((command, 1), (python, 10)):
                changes = changes_of(file)
                count = min(len(changes), count * cluster.scenario.forgeries)
                changes = chance.sample(changes, count)
                codes = threads.map(verify, [changed(file, *change) for change in changes])
                cluster.note(
                    "forgeries",
                    verifier=verify.__name__,
                    hex=file.hex(),
                    committed=committed,
                    code=verify(file),
                    tried=count,
                    not_refused=[
                        (*change, code)
                        for change, code in zip(changes, codes, strict=True)
                        if code not in (1, 2)
                    ],
                )
