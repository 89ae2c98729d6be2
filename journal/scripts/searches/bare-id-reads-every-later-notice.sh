#!/usr/bin/env bash
# `reservation accept` by the id that the payer got reads every notice since, and so never ends in time at a busy cooperative.
# CONTROL=1 leaves the later reservations out. OLD=FOLDER also times the command of 390b6090.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
SECONDS, TRIP, TIMEOUT = setting("SECONDS_OF_LOAD", 15), setting("ROUND_TRIP_MS", 150), setting("TIMEOUT", "10")

def main():
    network()
    payer, payee, far = Gateway(1), Gateway(2), Gateway(2, round_trip_ms=TRIP, start=False)
    ids = [ok(payer.post("/v1/reservations", legs("1:7", "2:9", 80, expires_in_s=3600), key_at(-55, f"r{n}")))["id"] for n in range(4)]

    async def load():
        ends = time.time() + (0 if CONTROL else SECONDS)
        async def worker(session, n):
            while time.time() < ends:
                await post(session, "/v1/reservations", legs(f"2:{10 + n}", f"2:{500 + n}", 1, expires_in_s=1))
        async with payee.session() as session:
            await asyncio.gather(*(worker(session, n) for n in range(128)))
    time.sleep(16)  # The rest come over 70 s after the date of these ids.
    asyncio.run(load())
    time.sleep(3)
    print("notices:", {k: v for k, v in payee.get("/v1/notices").json().items() if k != "data"})

    def command(*args, program=T, timeout=TIMEOUT):
        began = time.time()
        done = subprocess.run([program, "reservation", *args, "--dir", far.folder, "--timeout", timeout], capture_output=True, text=True)
        took = time.time() - began
        print(program, *args, f"exit {done.returncode} in {took:.1f} s:", (done.stdout + done.stderr)[:110].split("\n")[0])
        return done.returncode, took
    if old := os.environ.get("OLD"):
        command("accept", "2", ids[2], program=old + "/tallyport"), command("show", "2", ids[2], program=old + "/tallyport")
    command("accept", "2", "1." + ids[0])[0] == 0 or cannot("not even the name was accepted")
    command("show", "2", ids[0])
    code, took = command("accept", "2", ids[1])
    (wrong if code else right)(f"accept by the payer's id exits {code} after {took:.1f} s")

run(main)
PY
