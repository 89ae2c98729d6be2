"""A real network, for scripts about replicas: `deploy` makes it, and each replica is a process of its own."""

import atexit, glob, http.client, json, os, re, shlex, shutil, signal, subprocess, sys
import tempfile, threading, time, tomllib, traceback
from concurrent.futures import ThreadPoolExecutor
from time import sleep

T = os.path.realpath(os.environ["TALLYPORT_BIN"]) + "/tallyport"
CONTROL = os.environ.get("CONTROL") == "1"
W = tempfile.mkdtemp()
os.chdir(W)
PROCESSES, ADDRESS = {}, {}


@atexit.register
def _finish():
    for name in list(PROCESSES):
        kill(name)
    if not os.environ.get("KEEP"):
        shutil.rmtree(W, ignore_errors=True)


def _end(code, text):
    _finish()
    print(text, flush=True)
    os._exit(code)


def right(text):
    _end(0, "RIGHT: " + text)


def wrong(text):
    _end(1, "WRONG: " + text)


def cannot(text):
    _end(2, "COULD NOT TRY: " + text)


sys.excepthook = lambda *error: (traceback.print_exception(*error), cannot(repr(error[1])))


def run(line, limit=120):
    """Runs a command. The result has `returncode`, `text`, `json` and `took`."""
    began = time.monotonic()
    done = subprocess.run([T, *shlex.split(line)], capture_output=True, text=True, timeout=limit)
    done.took, done.text = time.monotonic() - began, (done.stdout + done.stderr).strip()
    try:
        done.json = json.loads(done.stdout)
    except ValueError:
        done.json = {}
    return done


def must(line):
    done = run(line)
    if done.returncode:
        cannot(f"`{line}` exits {done.returncode}: {done.text[-400:]}")
    return done


def until(test, seconds=30):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := test():
            return found
        sleep(0.2)


def deploy(shards=2, plan=""):
    """Makes the folders m1 to m7, c0 to c3 and aud. Cooperative C is on shard C % shards."""
    open("machines.csv", "w").write("host,site\n" + "".join(f"127.0.2.{i},site{i}\n" for i in range(1, 8)))
    must(f"deploy plan --machines machines.csv --port 18000 --shards {shards} --cooperatives 4 --opening-balance 1000000 --council 4 {plan}")
    for i in range(1, 8):
        must(f"deploy keygen --dir m{i} --host 127.0.2.{i}")
    for c in range(4):
        must(f"deploy keygen --dir c{c} --cooperative {c}")
    must("deploy keygen --dir aud --auditor" + "".join(f" --council-member {n}" for n in range(4)))
    must("deploy assemble --round-trip-ms 20 " + " ".join(glob.glob("*/part.toml")))
    for party in glob.glob("[mc]?") + ["aud"]:
        must(f"deploy join --dir {party}")
    addresses("network.toml")


def addresses(manifest):
    ADDRESS.update({it["id"]: it["address"].split(":") for it in tomllib.load(open(manifest, "rb"))["replicas"]})


def shard(number, indexes=range(7)):
    return [f"{number}-{i}" for i in indexes]


def folder(replica):
    return glob.glob(f"m?/replicas/{replica}")[0]


def machine(replica):
    return folder(replica).split("/")[0]


def group(replica):
    return 61000 + 10 * int(replica[0]) + int(replica[2])


def spawn(name, line, **how):
    log = open(f"{name}.log", "a")
    PROCESSES[name] = subprocess.Popen([T, *shlex.split(line)], stdout=log, stderr=log, stdin=subprocess.DEVNULL, **how)


def start(*replicas, env=None):
    """Each has a group id of its own, by which the firewall knows its packets."""
    for replica in replicas:
        spawn(replica, f"replica {folder(replica)}", group=group(replica), env=env)


def kill(*names):
    gone = [PROCESSES.pop(name) for name in names]
    for it in gone:
        it.kill()
    for it in gone:
        it.wait()


def pause(*names):
    for name in names:
        PROCESSES[name].send_signal(signal.SIGSTOP)


def resume(*names):
    for name in names:
        PROCESSES[name].send_signal(signal.SIGCONT)


def states():
    shards = run("status --dir aud --json --timeout 4").json.get("shards", [])
    return {it["replica"]: it for each in shards for it in each["replicas"]}


def all_vote():
    if not until(lambda: [it["state"] for it in states().values()] == ["voting"] * len(ADDRESS), 40):
        cannot(f"not all replicas vote: {[(k, it['state']) for k, it in states().items()]}")


def network(shards=2):
    deploy(shards)
    start(*ADDRESS)
    all_vote()


def clock(offset):
    """The environment of a process whose date is off by this many seconds."""
    found = subprocess.run(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True)
    return dict(os.environ, LD_PRELOAD=found.stdout.strip(), FAKETIME=f"{offset:+d}", FAKETIME_DONT_FAKE_MONOTONIC="1")


def firewall(rules):
    text = "flush ruleset\ntable ip t { chain out { type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def drop(gid, to):
    return f"meta skgid {gid} ip daddr {ADDRESS[to][0]} tcp dport {ADDRESS[to][1]} drop"


def cut_off(*replicas):
    """Exactly these replicas are cut off from all other replicas. Clients still reach them."""
    firewall([drop("61000-61999", it) for it in replicas] + [f"meta skgid {group(it)} tcp dport 18000-18099 drop" for it in replicas])


def gateway(c, party=None, port=None, ready=True, env=None):
    party, port = party or f"c{c}", port or 18100 + c
    spawn(f"gateway-{party}", f"gateway --dir {party} --as {c} --listen 127.0.0.1:{port}", env=env)
    it = Gateway(f"{party}/gateways/{c}/spend.token", port)
    if not until(lambda: it.call("/readyz" if ready else "/healthz")[0] == 200):
        cannot(f"gateway {c} did not start")
    return it


class Gateway:
    def __init__(self, token, port):
        self.token, self.port = token, port

    def open(self, path, body=None, key=None, limit=70, headers={}):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=limit)
        headers = {"Authorization": "Bearer " + open(self.token).readline().strip(), **headers}
        headers.update({"Idempotency-Key": key} if key else {})
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        return link.getresponse()

    def call(self, *args, **more):
        try:
            reply = self.open(*args, **more)
            body = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        try:
            return reply.status, json.loads(body)
        except ValueError:
            return reply.status, {"text": body}


def key(name, age=0):
    return f"{int((time.time() - age) * 1000)}/{name}"


def legs(payer, payee, amount, **more):
    return {"debits": [{"account": payer, "amount": amount}], "credits": [{"account": payee, "amount": amount}], **more}


def nominate(seat):
    """Starts the seat's next holder, as the process `new`, by the runbook."""
    os.makedirs("new")
    shutil.copy("aud/network.toml", "new")
    must(f"amend --dir new new-replica {seat}")
    must(f"deploy archive --dir new {W}/new/archive")
    public = open(f"new/replicas/{seat}/key.pub").read().strip()
    must(f"amend --dir aud nominate {seat} --key {public} --address 127.0.2.8:18000")
    shutil.copy("aud/network.toml", "new")
    spawn("new", f"replica new/replicas/{seat}", group=61999)


def reboot():
    for marker in glob.glob("/dev/shm/tallyport-*/*"):
        os.remove(marker)  # This /dev/shm is the script's own.


def image(replicas, name="image"):
    running = [it for it in replicas if it in PROCESSES]
    pause(*running)
    for it in replicas:
        shutil.copytree(folder(it), f"{name}{it}", ignore=shutil.ignore_patterns("original*"))
        shutil.copy(machine(it) + "/network.toml", f"{name}{it}.toml")
    resume(*running)


def put_back(replicas, name="image"):
    for it in replicas:
        shutil.copy(f"{name}{it}.toml", machine(it) + "/network.toml")
        shutil.rmtree(place := folder(it))
        shutil.copytree(f"{name}{it}", place)


def logged(text, names):
    return [it for it in names if text in open(f"{it}.log").read()]


# For dates.
NEW, OLD = T, os.environ.get("TALLYPORT_OLD", "")


def use(binary):
    global T
    T = binary


def set_clocks(seconds):
    """Returns the environment of the replicas, whose clocks are then off by so much."""
    open("clock.new", "w").write(f"{seconds:+d}\n")
    os.rename("clock.new", "clock")
    env = dict(clock(0), FAKETIME_TIMESTAMP_FILE=W + "/clock", NO_FAKE_STAT="1", FAKETIME_NO_CACHE="1", FAKETIME_DISABLE_SHM="1")
    del env["FAKETIME"]
    return env


def put_right():
    set_clocks(0)
    until(lambda: run("status --dir aud --timeout 4").returncode == 0, 60) or cannot("the date does not return")


def moment(seconds=0):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


def pay():
    must("transfer --dir c1 --from 1:1=1.00 --to 3:1=1.00 --timeout 60")


def figure(cut):
    it = run(f"balance 1:1 --dir c1 --before {cut} --json --timeout 30")
    return (it.json["balance"], it.json["is_final"]) if it.returncode == 0 else it.text


def small_logs():
    subprocess.run(r"sed -i -E 's/^(history_bytes|snapshot_interval_bytes) = .*/\1 = 262144/' m?/replicas/*/replica.toml", shell=True, check=True)


def fill(name, lines=12000):
    open("filler.csv", "w").write("from,to,amount,reference\n" + "".join(f"0:{n % 20},2:{n % 19},1,{name}{n:0130}\n" for n in range(lines)))
    must(f"transfer --dir c0 --csv filler.csv --key {key(name)} --line-by-line --timeout 60")
