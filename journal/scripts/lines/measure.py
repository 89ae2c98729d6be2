#!/usr/bin/env python3
"""Measures each bulk path on lines of a given width, while payments go on: measure.py MBIT_S[,MBIT_S...] PATH[,PATH...]

The paths are blocks, snapshot, statement, audit, move and payrolls. Each prints one row of a table.
What a path carries is what its line received, less what that line received in as long a time of the payments alone.
"""

from lib import *

WIDTHS, PATHS = [int(it) for it in sys.argv[1].split(",")], sys.argv[2].split(",")
ACCOUNTS, RATE = int(env("ACCOUNTS", 200_000)), int(env("RATE", 300))
deploy(shards=2, cooperatives=6, accounts=ACCOUNTS)
if "snapshot" in PATHS:
    for settings in map(Path, glob.glob("m?/replicas/*/replica.toml")):
        settings.write_text(re.sub(r"(snapshot_interval_bytes|log_segment_bytes) = \d+", r"\1 = 1048576", settings.read_text()))
up()
shell("cp -a net far")
others = [2, 3, 4, 5]
gateway, far = Gateway(*range(6)), None
reference = '"reference":"Invoice 2027-000123 of 5 January",'
received = lambda machines: sum(line_bytes()[n][0] for n in machines)


def p99(load, began):
    waits = sorted((b - a, count) for a, b, _, count in load.calls if b >= began)
    left = 0.99 * sum(it[1] for it in waits)
    return next(wait for wait, count in waits if (left := left - count) <= 0) + 0.1


def measure(name, width, machines, load, useful, work, prepare=lambda: None):
    """`prepare` runs on wide lines. `useful` is asked afterwards."""
    set_line(width, *range(1, 9))
    sleep(1)
    began, before = now(), received(machines)
    sleep(4)
    usual_rate, usual_p99 = (received(machines) - before) / (now() - began), p99(load, began)
    set_line(10_000, *range(1, 9))
    prepare()
    set_line(width, *range(1, 9))
    began, before = now(), received(machines)
    print(f"{name} begins at {time.time():.0f}", file=sys.stderr)
    note = work() or ""
    took = now() - began
    carried, wanted = received(machines) - before - usual_rate * took, useful()
    sleep(1)
    kinds, longest = load.since(began)
    least = wanted / (len(machines) * width * 1e6 / 8 - usual_rate)
    print(
        f"| {name} | {width} | {usual_rate * 8e-6 / len(machines):.1f} | {wanted / 1e6:.1f} | {carried / wanted:.2f} | {took:.1f} | {least:.1f} "
        f"| {sum(kinds.values()) - kinds.get('200', 0)} of {sum(kinds.values())} | {usual_p99:.1f} | {p99(load, began):.1f} | {longest} | {note}"
    )
    load.stop()
    set_line(10_000, *range(1, 9))


def payments():
    return Load(gateway, RATE, others, cross=0.45, payers=others)


def come_back():
    start(*on(7))
    is_level = lambda own, peer: metrics(own).get("ready") and metrics(peer)["height"] - metrics(own).get("height", 0) < 8
    return None if until(lambda: all(map(is_level, on(7), on(1))), 150) else "never level"


def blocks(width):
    missed = []

    def miss():
        kill(*on(7))
        missed.append(Load(gateway, 8000, seconds=6, extra=reference, payers=[0, 1]))
        missed[0].process.wait()

    # A block has 59 bytes for each transfer, and its reference.
    measure("Blocks", width, [7], payments(), lambda: 91 * missed[0].since(0)[0]["200"], come_back, miss)


def snapshot(width):
    """Peers offer one only if their logs are long."""
    if width == WIDTHS[0]:
        Load(gateway, 8000, seconds=16, extra='"reference":"%s",' % ("x" * 130), payers=[0, 1]).process.wait()

    def wipe():
        kill(*on(7))
        for it in on(7):
            shutil.rmtree(f"{folder(it)}/data")

    measure("Snapshot", width, [7], payments(), state_bytes, come_back, wipe)


def run_audit():
    code, text, _ = command("audit", "--dir", "net", machine=8, limit=150)
    return code and text[-100:]


def state_bytes():
    """What an audit receives when nothing is late."""
    set_line(10_000, 8)
    before = received([8])
    run_audit()
    return received([8]) - before


def audit(width):
    measure("Audit", width, [8], payments(), state_bytes, run_audit)


def statement(width):
    """A new gateway copies a cooperative's past and makes a statement of it, while another on its machine pays."""
    global far
    if not far:
        Load(gateway, 5000, seconds=8, extra=reference, payers=[0]).process.wait()
        far = Gateway(2, machine=8, dir="far")

    def read():
        shutil.rmtree("far/gateways/0", ignore_errors=True)
        reader = Gateway(0, machine=8, dir="far")
        status, _ = reader.call("/v1/statement.csv", kind="read", timeout=150)
        kill(reader.name)
        return status != 200 and f"status {status}"

    def unhindered():
        load.stop()
        PROCESSES[load.name] = load.process
        set_line(10_000, *range(1, 9))
        before = received([8])
        read()
        return received([8]) - before

    load = Load(far, RATE)
    measure("Statement", width, [8], load, unhindered, read)


def move(width, homes=[0]):
    def work():
        homes[0] ^= 1
        for _ in range(5):
            code, text, _ = command("amend", "--dir", "net", "move", 0, "--to", homes[0], limit=300)
            if code != 3:
                break
        return code and text[-100:]

    measure("Move", width, range(1, 8), payments(), lambda: 7 * 28 * ACCOUNTS, work)


def payrolls(width):
    """For 15 s, payrolls of 999 lines to the other shard ask for about a third of a leader's line."""
    rate, sent = min(width / float(env("PAYROLL_MBIT", 4)), 25), []

    def work():
        sent.append(Load(gateway, rate, [1], cross=1, legs=999, seconds=15, payers=[0]))
        sent[0].process.wait()
        sleep(0.2)
        return str(sent[0].since(0))

    # Each replica of the two shards gets each line once: 20 bytes of it.
    measure("Payrolls", width, range(1, 8), payments(), lambda: 14 * 20_000 * max(1, sent[0].since(0)[0].get("200", 0)), work)


print("| Path | Mbit/s | Payments, Mbit/s | Useful MB | Carried, times that | Took, s | Least, s | Failed | Usual p99, s | p99, s | Longest, s |")
for path in PATHS:
    for width in WIDTHS:
        globals()[path](width)
right("measured")
