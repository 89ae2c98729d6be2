"""Plays one scenario, and leaves its record in a folder."""

import asyncio
import json
import os
import resource
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import amendments, parties, payrolls
from .clerk import Clerk
from .closing import close
from .cluster import ATTACKER, CannotRun, Cluster, faketime_library
from .forger import forge
from .nemesis import Nemesis, appoint_liars, audits
from .scenarios import SCENARIOS

RECOVERY = 60  # seconds for everything to be ready again


def play(name, seed, record, binaries, release, cores, port, isolated):
    scenario = SCENARIOS[name]
    if scenario.upgraded and not (release and (release / "tallyport").exists()):
        raise CannotRun("it needs --release, with the binaries of release 0.1.0")
    if "firewall" in scenario.needs and not (isolated and shutil.which("nft")):
        raise CannotRun("it needs root, for a network namespace, and the package nftables")
    if "disks" in scenario.needs and not (isolated and Path("/dev/loop-control").exists()):
        raise CannotRun("it needs root, and loop devices")
    if "faketime" in scenario.needs and not faketime_library():
        raise CannotRun("it needs the package faketime")
    if scenario.round_trip_ms and not shutil.which("iptables"):
        raise CannotRun("it needs the package iptables")
    if scenario.attack and not (binaries / ATTACKER).exists():
        raise CannotRun(f"it needs {ATTACKER}: build with `--bins --example dishonest`")
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    # The recorder has cores of its own, so that it keeps time while the product starves.
    own = max(1, len(cores) // 4)
    os.sched_setaffinity(0, cores[:own])
    with tempfile.TemporaryDirectory(prefix="network-", dir=record) as work:
        cluster = Cluster(
            binaries, release, Path(work), record, scenario, port, cores[own:] or cores
        )
        try:
            cluster.create(four_sites=seed % 2 == 0)
            appoint_liars(cluster, scenario.liars, scenario.liars_per_shard, seed)
            start_everything(cluster)
            if scenario.attack:
                cluster.prepare_attacker()
            conduct(cluster, write_plan(cluster, name, seed))
            if cluster.wire and cluster.wire.poll() is not None:
                raise CannotRun("the wire between the sites failed")
        finally:
            cluster.stop()


def start_everything(cluster, gateway_disks="kept"):
    for node in cluster.nodes:
        cluster.start(node, gateway_disks if node in cluster.gateways else "kept")
    if late := cluster.not_ready(RECOVERY):
        cluster.note("not ready", nodes=late)


def write_plan(cluster, name, seed):
    scenario, start = cluster.scenario, time.monotonic() + 1.5
    plan = {
        field: getattr(scenario, field)
        for field in (
            "shards",
            "cooperatives",
            "members",
            "opening",
            "rate",
            "mix",
            "burst_every",
            "surge",
            "overloaded",
            "crowd",
            "shared_date",
            "shows",
            "undated",
            "moving",
        )
    } | {
        "scenario": name,
        "seed": seed,
        "start": start,
        "end": start + scenario.seconds,
        "surge_during": (start + 10, start + 25),
        "wall_clock": time.time() - time.monotonic(),
        "cores": len(cluster.cores),
        "feeds": not scenario.surge,
        "gateways": {name: node.port for node in cluster.gateways for name in node.names},
        "tokens": cluster.tokens,
        "proxy_port": cluster.first_port + 91,
    }
    (cluster.record / "plan.json").write_text(json.dumps(plan))
    return plan


def conduct(cluster, plan):
    def spawn(module, *words):
        return cluster.spawn(module, cluster.record, *words)

    def finish(processes):
        codes = [process.wait() for process in processes]
        if any(codes):
            raise CannotRun("the recorder failed")

    feeds = [spawn("feeds")] if plan["feeds"] else []
    names = ["everyday", *(name for name in ("surge", "crowd") if plan[name])]
    callers = [spawn("callers", name) for name in names]
    library = [spawn("library")] if cluster.scenario.python_client else []
    clerk = Clerk(cluster)
    faults = [audits, *cluster.scenario.faults] + [clerk.work] * cluster.scenario.payroll_files
    time.sleep(plan["start"] - time.monotonic())
    with ThreadPoolExecutor(len(faults)) as threads:
        try:
            list(
                threads.map(
                    lambda number: faults[number](Nemesis(cluster, plan, number)),
                    range(len(faults)),
                )
            )
        finally:
            cluster.interrupted.set()
    cluster.note("faults end", load=os.getloadavg()[0])
    start_everything(cluster)
    finish(callers)
    clerk.finish()
    payrolls.finish(cluster.families)
    while (
        any(it.poll() is None for it in library) and not (cluster.record / "python.paid").exists()
    ):
        time.sleep(0.1)
    cluster.audit(final=True)

    cluster.note("closing")
    cluster.kill(*cluster.nodes, power_cut="disks" in cluster.scenario.needs)
    start_everything(cluster, gateway_disks="empty")
    asyncio.run(close(cluster.record, plan))
    finish(feeds + library)
    cluster.audit(final=True)
    cluster.verify_archive()
    if "pay_with_names" in plan["mix"]:
        parties.search_disks(cluster)
    if cluster.scenario.amended or cluster.scenario.upgraded:
        amendments.update_manifest(cluster)
    forge(cluster, plan["seed"])
