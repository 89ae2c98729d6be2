"""A network of `tallyport dev`, for scripts about gateways and clients. Each exits 1 if its fault shows, 0 if the product is right, and 2 if it could not try.

TALLYPORT_BIN is the binaries' folder. CONTROL=1 leaves the trigger out. KEEP=1 keeps the scratch folder.
Everything listens on the loopback, on ports from TALLYPORT_PORT (18000) to 200 above.
Python needs the Tallyport client, aiohttp and httpx[http2].
"""

import asyncio, collections, glob, json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback

try:
    import aiohttp, httpx
    from tallyport import new_key

    T = os.path.join(os.path.realpath(os.environ["TALLYPORT_BIN"]), "tallyport")
except (ImportError, KeyError) as error:
    print(f"COULD NOT TRY: {error!r}")
    sys.exit(2)

CLIENTS = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../clients")
CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("TALLYPORT_PORT", 18000))
CHILDREN, CLEANUPS = [], []


class Verdict(BaseException):
    pass


def wrong(text):
    raise Verdict(1, "WRONG: " + text)


def right(text):
    raise Verdict(0, "right: " + text)


def cannot(text):
    raise Verdict(2, "COULD NOT TRY: " + text)


def setting(name, usual):
    return type(usual)(os.environ.get(name, usual))


def run(main):
    folder = tempfile.mkdtemp()
    os.chdir(folder)
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: cannot("it was stopped"))
    code, text = 2, "COULD NOT TRY: no verdict"
    try:
        main()
    except Verdict as verdict:
        code, text = verdict.args
    except Exception as error:
        traceback.print_exc()
        text = f"COULD NOT TRY: {error!r}"
    finally:
        for child in reversed(CHILDREN):
            end(child)
        for cleanup in CLEANUPS:
            cleanup()
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
    print(text)
    sys.exit(code)


def spawn(args, log, env=None):
    child = subprocess.Popen(args, stdin=subprocess.DEVNULL, stdout=open(log, "a"), stderr=subprocess.STDOUT, env=os.environ | (env or {}))
    CHILDREN.append(child)
    return child


def end(child):
    if child.poll() is None:
        child.send_signal(signal.SIGCONT)
        child.terminate()
        try:
            child.wait(15)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()


def until(test, seconds):
    deadline = time.time() + seconds
    while time.time() < deadline:
        if found := test():
            return found
        time.sleep(0.1)


def clock(offset_s):
    """The environment of a program whose date is off by this much."""
    if not offset_s:
        return {}
    prefix = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which("faketime") or cannot("faketime is not installed"))))
    found = [path for folder in ("lib*", "lib/*") for path in glob.glob(f"{prefix}/{folder}/faketime/libfaketimeMT.so.1")]
    library = (found or cannot("libfaketime was not found"))[0]
    return {"LD_PRELOAD": library, "FAKETIME": f"{offset_s:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def network(*flags, shards=2):
    """Runs `tallyport dev` in the folder `net`. Cooperative C is on shard C mod `shards`."""
    dev = spawn([T, "dev", "--dir", "net", "--port", str(PORT), "--shards", str(shards), "--cooperatives", "4", "--no-gateways", "--json", *flags], "dev.log")
    until(lambda: '"ready"' in open("dev.log").read(), 60) or cannot("the network did not start: " + open("dev.log").read()[-300:])
    return dev


def replicas(shard, offset_s=0):
    """Runs one shard's replicas, once `dev` has been ended."""
    return [spawn([T, "replica", f"net/replicas/{shard}-{n}"], f"replica{shard}-{n}.log", clock(offset_s)) for n in range(7)]


class Gateway:
    """A gateway with a folder of its own."""

    count = 0

    def __init__(self, coop, *flags, folder=None, offset_s=0, round_trip_ms=0, start=True):
        Gateway.count += 1
        self.coop, self.flags, self.env = coop, flags, clock(offset_s)
        self.port, self.folder = PORT + 50 + Gateway.count, folder or f"gateway{Gateway.count}"
        self.url, self.log = f"http://127.0.0.1:{self.port}", f"gateway{Gateway.count}.log"
        self.own = f"{self.folder}/gateways/{coop}"
        os.makedirs(f"{self.folder}/cooperatives", 0o700)
        shutil.copy(f"net/cooperatives/{coop}.key", f"{self.folder}/cooperatives")
        manifest = open("net/network.toml").read()
        if round_trip_ms:  # Its links to the replicas go through delay.py.
            ports = re.findall(r'address = "127.0.0.1:(\d+)"', manifest)
            spawn([sys.executable, f"{CLIENTS}/delay.py", str(round_trip_ms), *ports], "delay.log")
            manifest = re.sub(r'(address = "127.0.0.1:)(\d+)', lambda it: it[1] + str(int(it[2]) + 100), manifest)
        open(f"{self.folder}/network.toml", "w").write(manifest)
        if start:
            self.start() or cannot("a gateway did not start: " + open(self.log).read()[-300:])

    def start(self, probe="/readyz"):
        self.process = spawn(
            [T, "gateway", "--dir", self.folder, "--as", str(self.coop), "--listen", f"127.0.0.1:{self.port}", *self.flags], self.log, self.env
        )

        def is_up():
            try:
                return httpx.get(self.url + probe, trust_env=False).is_success
            except httpx.HTTPError:
                return self.process.poll() is not None

        if not until(is_up, 30) or self.process.poll() is not None:
            return False
        self.token = open(f"{self.own}/spend.token").read().split()[0]
        self.auth = {"Authorization": f"Bearer {self.token}"}
        self.http = httpx.Client(base_url=self.url, headers=self.auth, timeout=70, trust_env=False)
        return True

    def restart(self):
        end(self.process)
        self.start() or cannot("a gateway did not start again")

    def get(self, path, **more):
        return self.http.get(path, **more)

    def post(self, path, body=None, key=None, headers={}):
        return self.http.post(path, json=body, headers={"Idempotency-Key": key or new_key()} | headers)

    def client(self, **more):
        import tallyport

        return tallyport.Client(self.url, self.token, tallyport.Network.load("net/network.toml"), **more)

    def session(self):
        return aiohttp.ClientSession(self.url, headers=self.auth, connector=aiohttp.TCPConnector(limit=0))

    def notices(self):
        found = []
        while page := self.get(f"/v1/notices?after={len(found)}").json()["data"]:
            found += page
        return found


def legs(payer, payee, amount, **more):
    return {"debits": [{"account": payer, "amount": amount}], "credits": [{"account": payee, "amount": amount}]} | more


def key_at(offset_s, name):
    return f"{int((time.time() + offset_s) * 1000)}/{name}"


def ok(answer):
    return answer.json() if answer.status_code == 200 else cannot(f"{answer.request.url.path} got {answer.text[:300]}")


def brief(answer):
    body = answer.json()
    return f"{answer.status_code} {body.get('code') or body.get('status')}"


async def post(session, path, body=None, key=None):
    """One call: its status, its body and the seconds that it took."""
    began = time.time()
    async with session.post(path, json=body, headers={"Idempotency-Key": key or new_key()}) as answer:
        return answer.status, await answer.json(content_type=None), time.time() - began


def reserve_many(gateway, count, payee_coop=2, seconds=3600):
    async def make():
        todo = iter(range(count))

        async def worker(session):
            for n in todo:
                key, body = new_key(), legs(f"{gateway.coop}:{n % 1000}", f"{payee_coop}:{n % 1000}", 10, expires_in_s=seconds)
                while (answer := await post(session, "/v1/reservations", body, key))[0] in (202, 429, 503):
                    await asyncio.sleep(0.2)

        async with gateway.session() as session:
            await asyncio.gather(*(worker(session) for _ in range(setting("MAKERS", 128))))

    asyncio.run(make())


def cli(*words, folder="net"):
    done = subprocess.run([T, *map(str, words), "--dir", folder], capture_output=True, text=True, timeout=90)
    return done.returncode, done.stdout + done.stderr


def generate(gateway, language):
    """Makes a client in the folder `language`. GENERATOR is the jar that clients/generated/install fetches."""
    open("openapi.json", "wb").write(gateway.get("/openapi.json").content)
    jar = os.environ.get("GENERATOR") or cannot("set GENERATOR to openapi-generator-cli.jar")
    subprocess.run(["java", "-jar", jar, "generate", "-i", "openapi.json", "-g", language, "-o", language], check=True, capture_output=True)
