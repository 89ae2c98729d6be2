"""Networks with small blocks, and programs of two releases. OLD_BIN has those of 0.2.0."""

import collections, json, os, re, shlex, shutil, subprocess, threading, time, uuid

import lib.deployed as lib
from lib.deployed import ADDRESS, PROCESSES, Gateway, all_vote, cannot, deploy, folder, until

NEW = lib.T
OLD = os.environ.get("OLD_BIN", "") + "/tallyport"


def launch(name: str, program: str, line: str) -> None:
    log = open(f"{name}.log", "a")
    PROCESSES[name] = subprocess.Popen([program, *shlex.split(line)], stdout=log, stderr=log, stdin=subprocess.DEVNULL)


def small_network(shards: int = 2, old: int = 0, rules: dict = {}, **limits: int) -> None:
    """The first `old` replicas of each shard run 0.2.0."""
    if rules:
        sets = "".join(f" --set {name}={value}" for name, value in rules.items())
        line = f"run --out lab --idle --seconds 1 --keep --shards {shards} --cooperatives 4 --accounts-per-cooperative 1000{sets}"
        subprocess.run([NEW + "-lab", *line.split()], stdout=subprocess.DEVNULL, check=True)
        os.rename("lab/network", "m1")
        lib.addresses(shutil.copy("m1/network.toml", "."))
        for party in "c0", "c1", "aud":
            shutil.copytree("m1", party, ignore=shutil.ignore_patterns("replicas"))
    else:
        deploy(shards, "--currency EUR")
    for replica in ADDRESS:
        text = open(path := folder(replica) + "/replica.toml").read()
        for name, value in limits.items():
            text, count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", text)
            count or cannot(f"{path} has no {name}")
        open(path, "w").write(text)
        launch(replica, OLD if int(replica[2]) < old else NEW, f"replica {folder(replica)}")
    all_vote()


def twin(c: int, name: str, port: int, program: str = NEW) -> Gateway:
    if not os.path.exists(name):
        shutil.copytree(f"c{c}", name, ignore=shutil.ignore_patterns("data", "client"))
    launch(name, program, f"gateway --dir {name} --as {c} --listen 127.0.0.1:{port}")
    it = Gateway(f"{name}/gateways/{c}/spend.token", port)
    until(lambda: it.call("/readyz")[0] == 200) or cannot(f"gateway {name} did not start")
    return it


def command(line: str, program: str = NEW, env: dict | None = None) -> tuple[int, dict]:
    done = subprocess.run([program, *shlex.split(line), "--json"], capture_output=True, text=True, env=env)
    try:
        return done.returncode, json.loads(done.stdout)
    except ValueError:
        return done.returncode, {"error": done.stdout + done.stderr}


def uuid7(age: float = 0) -> str:
    rest = uuid.uuid4().int & (2**76 - 1)
    return str(uuid.UUID(int=int((time.time() - age) * 1000) << 80 | 7 << 76 | rest))


def beside(work, *args) -> threading.Thread:
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread


def wide(payer: str, to: int, count: int) -> dict:
    return {"debits": [{"account": payer, "amount": count}], "credits": [{"account": f"{to}:{n}", "amount": 1} for n in range(500, 500 + count)]}


def word(status: int, body: dict) -> str:
    return str(body.get("code") or body.get("status") or status)
