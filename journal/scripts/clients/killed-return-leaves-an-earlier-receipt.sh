#!/usr/bin/env bash
# A `return`, `reservation accept` or `reject` that is interrupted while its shard is stalled leaves an earlier payment in its --receipt file.
# CONTROL=1 does the same to a `transfer`.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *

def main():
    end(network())
    _, home = replicas(1), replicas(0)
    one = Gateway(1)
    paid, held = ok(one.post("/v1/transfers", legs("1:7", "2:9", 900))), ok(one.post("/v1/reservations", legs("1:7", "2:9", 500, expires_in_s=600)))
    commands = [["transfer", "--from", "2:9=9.00", "--to", "1:7=9.00"]] if CONTROL else [
        ["return", "2:9", f"1.{paid['id']}", "--reason", "AC04"], *(["reservation", it, "2", f"1.{held['id']}"] for it in ("accept", "reject"))]
    stale = []
    for words in commands:
        for stop in signal.SIGINT, signal.SIGKILL:
            cli("transfer", "--from", "2:1=0.01", "--to", "2:2=0.01", "--receipt", "out.receipt")[0] == 0 or cannot("no earlier payment")
            [it.send_signal(signal.SIGSTOP) for it in home]
            command = spawn([T, *words, "--dir", "net", "--key", new_key(), "--receipt", "out.receipt"], "command.log")
            time.sleep(3)
            command.poll() is None or cannot("it ended early: " + open("command.log").read())
            command.send_signal(stop)
            code = command.wait()
            [it.send_signal(signal.SIGCONT) for it in home]
            verified = subprocess.run([T, "verify", "--network", "net/network.toml", "out.receipt"], capture_output=True).returncode
            print(words[:2], stop.name, "exit", code, "- verify out.receipt exits", verified)
            stale += [words[:2]] * (verified == 0)
    wrong(f"{len(stale)} runs that sent nothing left a receipt that verifies as committed") if stale else right("no receipt was left")

run(main)
PY
