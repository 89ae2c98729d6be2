"""Prints each second of a run of apart.sh beside its machines' steal time. It runs in the judge's folder, with that script's variables."""

import json
import os
import socket
from collections import Counter
from pathlib import Path

roles = {role: os.environ[f"{role}_HOSTS"].split() for role in ("REPLICA", "GATEWAY", "CALLER")}
watched = {host: list(map(json.loads, open(f"watch-{host}.jsonl"))) for hosts in roles.values() for host in hosts}
site = {host: n * int(os.environ["SITES"]) // len(hosts) for hosts in roles.values() for n, host in enumerate(hosts)}
site |= {socket.gethostbyname(host): it for host, it in site.items()}


def cores(host: str, state: str, second: int | None = None) -> float:
    figures = [it[state] for it in watched[host] if state in it and second in (None, it["second"])]
    return sum(figures) / max(1, len(figures))


for role, hosts in roles.items():
    busy, stolen = ([cores(host, state) for host in hosts] for state in ("busy", "stolen"))
    print(f"{role.lower()}s' machines: {sum(busy):.1f} cores busy, and {sum(stolen):.1f} stolen:", *(f"{it:.1f}" for it in stolen))

lines, answers = Counter(), Counter()
for host, records in watched.items():
    for record in records:
        answers.update(record.get("answers", {}))
        for peer, mbit_s in record.get("mbit_s", {}).items():
            lines[site[host], site.get(peer, site[host])] += mbit_s
print("Mbit/s between sites, the busier way:", *(f"{a}-{b} {max(it, lines[b, a]):.0f}" for (a, b), it in sorted(lines.items()) if a < b), sep="  ")
bounds = [min((float(le) for le, count in answers.items() if count >= share * answers["+Inf"]), default=0) for share in (0.5, 0.99, 1)]
print("By the gateways' own histograms, in s: p50 is under {}, p99 under {}, and the longest under {}".format(*bounds))

if (path := Path("run/report.json")).exists():
    print("second  p50   p99 refused | cores stolen, in all/from the worst machine: replicas, gateways, callers")
    for second, it in enumerate(json.loads(path.read_text())["per_second"]):
        if it["offered"]:
            stolen = ([cores(host, "stolen", second) for host in hosts] for hosts in roles.values())
            waits = (f"{it[key]:5.0f}" if it[key] else "never" for key in ("p50_ms", "p99_ms"))
            print(f"{second:5}", *waits, f"{it['refused']:7} |", *(f"{sum(each):5.1f}/{max(each):.1f}" for each in stolen))
