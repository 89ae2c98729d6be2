"""Faults beyond the two of a shard, and what the runbook has operators do about them."""

import contextlib
import json
import re
import shutil
import subprocess
import time
import urllib.error
import urllib.request

from .cluster import CannotRun, fetch


def comes_true(test, seconds):
    deadline = time.monotonic() + seconds
    while not (holds := test()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return bool(holds)


def gauge(replica, name):
    metrics = fetch(replica.monitor + "/metrics") or ""
    found = re.search(rf"(?m)^tallyport_replica_{name}(\{{.*\}})? (\d+)", metrics)
    return int(found[2]) if found else None


def three_old_disks(nemesis):
    """Two replicas stop, and five go on. Three of those come back with disks from before that, and
    meet only the two. So a quorum lacks final blocks, which stores and other shards know of."""
    cluster, chance = nemesis.cluster, nemesis.random
    for replicas in chance.sample(cluster.shards, len(cluster.shards)):
        if not nemesis.wait(4, 6):
            return
        replicas = chance.sample(replicas, 7)
        behind, old, witnesses = replicas[:2], replicas[2:5], replicas[5:]
        cluster.kill(*behind)
        for replica in old:
            cluster.copy_disk(replica)
        time.sleep(chance.uniform(3, 5))
        cluster.kill(*replicas)
        for replica in behind + old:
            cluster.start(replica, "old" if replica in old else "kept")
        time.sleep(8)
        for replica in witnesses:
            cluster.start(replica)
        if stalled := not comes_true(lambda old=old: any(it.ready.is_set() for it in old), 8):
            let_one_vote(cluster, old[0], behind + witnesses)
        cluster.note("three old disks", stalled=stalled)
        if late := cluster.not_ready(60):
            cluster.note("not ready", nodes=late)
            return


def let_one_vote(cluster, replica, intact):
    """The steps of docs/runbook.md, "Three disks lost at once"."""
    highest = max(gauge(peer, "height") or 0 for peer in intact)
    comes_true(lambda: (gauge(replica, "height") or 0) >= highest, 30)
    comes_true(lambda: gauge(replica, "log_backlog_bytes") == 0, 10)
    cluster.kill(replica)
    (replica.data / "amnesia").unlink(missing_ok=True)
    cluster.start(replica)


def lose_seven_disks(nemesis):
    """An idle shard decides one payment that no store hears of, loses every disk, and resumes. The
    payment is a bystander's, so that no caller has seen what is undone."""
    cluster, bystander = nemesis.cluster, nemesis.cluster.scenario.cooperatives
    shard = bystander % len(cluster.shards)
    lost, out, receipt = cluster.shards[shard], cluster.work / "rebuilt", cluster.work / "receipt"
    own_gateways = [it for it in cluster.gateways if int(it.name[1:-1]) % 3 == shard]
    steps = []

    def step(*words):
        steps.append({"words": list(map(str, words[:2])), **cluster.command(*words)})
        return steps[-1]

    nemesis.wait(35)
    cluster.kill(*own_gateways)
    cluster.set_store(away=True)
    legs = "--from", f"{bystander}:1=1.00", "--to", f"{bystander}:2=1.00"
    if step("transfer", *legs, "--receipt", receipt)["code"]:
        raise CannotRun(f"the payment that was to be lost failed: {steps[-1]}")
    cluster.kill(*lost)
    cluster.set_store(away=False)
    lost[0].data.rename(lost[0].old_disk)
    for replica in lost[1:]:
        shutil.rmtree(replica.data)

    rebuild = "archive", "rebuild", "--shard", shard, "--out", out
    told = cluster.command(*rebuild, "--receipt", receipt)["code"]
    before = (cluster.net / "network.toml").read_text()
    step("amend", "halt", shard)
    if step(*rebuild)["code"]:
        raise CannotRun(f"the shard was not idle: {steps[-1]}")
    backup, height = out / f"{shard}.backup", json.loads(steps[-1]["output"])["shards"][0]["height"]

    def resume(command):
        """The keys that the replicas have beside the backup: none, if the command refuses."""
        for replica in lost:
            shutil.rmtree(replica.data, ignore_errors=True)
        refused = command("archive", "resume", backup, "--accept-loss-after", height)["code"]
        return set() if refused else {(replica.folder / "key").read_text() for replica in lost}

    first, seated = resume(step), resume(step)
    step("amend", "resume", backup)
    shutil.copy(cluster.net / "network.toml", cluster.record)
    with folders_put_back(lost):
        later = resume(cluster.command)
        went_on_twice = bool(later) and goes_on(cluster, lost, height)
    reused = first & seated | later & (first | seated)

    lost[0].data.rename(lost[0].image)
    shutil.copytree(lost[0].old_disk, lost[0].data)
    try:
        words = cluster.pinned(cluster.binaries / "tallyport", *lost[0].words)
        old_disk = subprocess.run(words, capture_output=True, timeout=10).returncode
    except subprocess.TimeoutExpired:
        old_disk = 0
    shutil.rmtree(lost[0].data)
    lost[0].image.rename(lost[0].data)

    # The callers of the second burst are waiting when the shard comes back.
    nemesis.wait(
        max(0, nemesis.plan["start"] + cluster.scenario.burst_every + 2 - time.monotonic())
    )
    for replica in lost:
        cluster.start(replica)
    for gateway in own_gateways:
        cluster.start(gateway, "empty")
    verify = cluster.binaries / "tallyport", "verify", "--dir", cluster.net, receipt
    cluster.note(
        "resumed",
        steps=steps,
        manifest_before=before,
        lost_receipt=receipt.read_bytes().hex(),
        codes={
            "verify": subprocess.run(verify, capture_output=True).returncode,
            "rebuild with the receipt": told,
            "old disk": old_disk,
            "reused keys": len(reused),
            "went on twice": went_on_twice,
        },
    )


@contextlib.contextmanager
def folders_put_back(replicas):
    """The work is done on copies, since a replica refuses to start on one."""
    for replica in replicas:
        replica.folder.rename(replica.image)
        shutil.copytree(replica.image, replica.folder)
    yield
    for replica in replicas:
        shutil.rmtree(replica.folder)
        replica.image.rename(replica.folder)


def goes_on(cluster, replicas, height):
    """Whether these replicas, which must not, make a block after that height within 5 s."""
    program, quiet = cluster.binaries / "tallyport", subprocess.DEVNULL
    processes = [
        subprocess.Popen(cluster.pinned(program, *it.words), stdout=quiet, stderr=quiet)
        for it in replicas
    ]
    try:
        return comes_true(lambda: any((gauge(it, "height") or 0) > height for it in replicas), 5)
    finally:
        for process in processes:
            process.kill()
            process.wait()


def readiness(replica):
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(replica.monitor + "/readyz", timeout=2).read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()
    except OSError:
        return ""


def fill_disks_without_a_store(nemesis):
    """History piles up on a replica of each shard, its disk fills, and the store comes back."""
    cluster = nemesis.cluster
    victims = [nemesis.random.choice(replicas) for replicas in cluster.shards]
    cluster.set_store(away=True)
    nemesis.wait(15)
    for replica in victims:
        cluster.trouble_disk(replica, "full")
    said = [comes_true(lambda it=it: "disk is full" in readiness(it), 10) for it in victims]
    ready = [bool(fetch(replica.monitor + "/readyz")) for replica in victims]
    cluster.set_store(away=False)
    comes_true(lambda: not any(it.process for it in victims), 30)
    for replica, was_said, was_ready in zip(victims, said, ready, strict=True):
        cluster.note("filled", replica, said=was_said, ready=was_ready, ended=not replica.process)
        cluster.trouble_disk(replica, None)
        cluster.start(replica)


def delete_objects(nemesis):
    """Segments and indexes go from the store, while five replicas of each shard keep their own."""
    cluster, chance = nemesis.cluster, nemesis.random
    while nemesis.wait(3, 6):
        files = [
            file
            for kind in ("segments", "indexes")
            for file in sorted(cluster.work.glob(f"store/*/*/{kind}/*/*/*"))
            if file.name.isdigit()
        ]
        doomed = chance.sample(files, len(files) // 10)
        for file in doomed:
            file.unlink(missing_ok=True)
        cluster.note("attack ends", count=len(doomed))


def replace_the_same_two(nemesis, replicas):
    while nemesis.wait(4, 8):
        nemesis.harm([nemesis.random.choice(replicas[:2])], "empty", 0.1, 1)
