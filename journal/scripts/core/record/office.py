"""The back office's load: `office.py FOLDER`. It issues and redeems, corrects payrolls, reads camt.053 and the auditor's matrix, exports, and uses a console."""

import asyncio, itertools, json, time
from datetime import UTC, datetime
from typing import Any
import aiohttp
from cluster import T
from commands import MACHINES, P, W, Json, command, member, r, write

GATEWAYS, serial, CONSOLE = json.loads((W / "gateways.json").read_text()), itertools.count(), "http://127.0.0.1:8300/api/"


def date(ms: int) -> str:
    return datetime.fromtimestamp(ms / 1000, UTC).isoformat()


def period() -> tuple[int, int]:
    before = (int(time.time()) // 2 * 2 - r.choice([-2, 0, 0, 4, 20])) * 1000
    return before - r.choice([2000, 10_000]), before


def is_patient() -> bool:
    return time.time() < P["until"] + 130


async def finish(is_: str, *words: Any, **more: Any) -> Json:
    while (last := await command(is_, r.choice(MACHINES), *words, **more))["code"] == 3 and is_patient():
        await asyncio.sleep(1)
    return last


async def supply() -> None:
    name, kind, account, amount = f"s{next(serial)}", r.choice(["issue", "issue", "redeem"]), member(r.randrange(3)), r.randint(1, 60)
    write(is_="supply", name=name, kind=kind, account=account, amount=100 * amount)
    words = ["amend", kind, f"{account}={amount}.00", "--reference", name, "--key", f"{int(time.time() * 1000)}/{name}"]
    await asyncio.gather(*[command("supply_run", it, *words, hurt=r.choice(["", "kill"]), name=name) for it in MACHINES])
    await asyncio.sleep(min(r.choice([0, 0, 65]), max(0, P["until"] - time.time())))
    if (last := await finish("supply_run", *words, name=name))["code"] == 0:
        await command("command_balance", last["machine"], "balance", account, account=account, reference=name)


async def correction() -> None:
    """Some lines pay nobody. Two rival corrections give them payees, and race with each other and with the original."""
    name, coops = f"x{next(serial)}", r.sample(range(P["coops"]), r.choice([1, 2]))
    occasion = ["--name", name] if r.random() < 0.3 and "prunes" not in P["faults"] else ["--key", f"{int(time.time() * 1000)}/{name}"]

    def line(i: int, least: int = 100) -> Json:
        return {"from": member(r.choice(coops)), "to": member(r.randrange(P["coops"]), least), "amount": r.randint(1, 99), "reference": f"{name}-{i}"}

    def corrected() -> list[Json]:
        lines = [line(0), line(1)] + [{**it, "from": member(r.choice(coops))} if r.random() < 0.2 else it for it in good]
        return r.sample(lines, len(lines))

    def words(n: int) -> list[Any]:
        return ["transfer", "--csv", W / f"corrections/{name}-{n}.csv", *occasion, "--line-by-line", *["--correction"] * (n > 0)]

    async def run(n: int, machine: str) -> None:
        await command("correction_run", machine, *words(n), hurt=r.choice(["", "", "kill", "pause"]), name=name, version=n)

    good = [line(i) for i in range(2, r.choice([4, 30]))]
    versions = [[line(0, 9_000_000), line(1, 9_000_000), *good], corrected(), corrected()]
    write(is_="correction", name=name, versions=versions)
    for n, lines in enumerate(versions):
        words(n)[2].write_text("from,to,amount,reference\n" + "".join(",".join(map(str, it.values())) + "\n" for it in lines))
    first = asyncio.create_task(run(0, r.choice(MACHINES)))
    await asyncio.wait([first], timeout=r.choice([0.1, 5, 5]))
    await asyncio.gather(first, *[run(r.choice([0, 1, 1, 2, 2]), it) for it in MACHINES])
    await finish("correction_run", *words(1), name=name, version=1)


async def call(is_: str, url: str, token: str, body: Json | None = None, **more: Any) -> Json:
    t0, status, ans = time.time(), 0, {}
    try:
        async with session.request("POST" if body else "GET", url, json=body, headers={"Authorization": "Bearer " + token}) as answer:
            ans = await (answer.json(content_type=None) if "json" in answer.content_type else answer.text())
            status = answer.status
    except (aiohttp.ClientError, OSError):
        pass
    return write(is_=is_, t0=t0, t1=time.time(), status=status, ans=ans, **more)


async def camt() -> None:
    coop, (since, before) = r.choice([1, 2, r.randrange(P["coops"])]), period()
    account = f"{coop}:{r.choice([1, 2, 7, 12, r.randrange(20, 100)])}"
    path, more = f"/v1/accounts/{account}/statement.xml?from_ms={since}&before_ms={before}", {"account": account, "since": since, "before": before}
    await asyncio.gather(*[call("camt", g["url"] + path, g["read"], gw=g["name"], **more) for g in GATEWAYS if g["coop"] == coop])


async def matrix() -> None:
    since, before = period()
    await command("matrix", r.choice(MACHINES), "positions", "--from", date(since), "--before", date(before), since=since, before=before)


async def use_console() -> None:
    if not (file := next(W.glob("office0/console*/**/spend.token"), None)):
        return
    token, name = file.read_text().split()[0], f"w{next(serial)}"
    line = {"from": member(r.randrange(P["coops"])), "to": member(r.randrange(P["coops"]), r.choice([100] * 9 + [9000])), "amount": 100, "reference": name}
    await call("picture", CONSOLE + "network", token)
    form = {"debits": [[line["from"], "1.00"]], "credits": [[line["to"], "1.00"]], "reference": name}
    if (signed := await call("console_sign", CONSOLE + "sign", token, form, line=line))["status"] != 200:
        return
    for pause in (0, r.choice([0, 3, 65])):
        await asyncio.sleep(min(pause, max(0, P["until"] - time.time())))
        while is_patient():
            sent = await call("console_send", CONSOLE + "send", token, signed["ans"], line=line)
            if sent["ans"].get("outcome") in ("committed", "aborted", "never_decided"):
                break
            await asyncio.sleep(1)
        account, seen = line[r.choice(["from", "to"])], sent["ans"].get("outcome")
        await call("console_balance", CONSOLE + f"accounts/{account}", token, account=account, line=line, seen=seen)
    if r.random() < 0.3:
        await call("console_follow", CONSOLE + "transfers/{submitter}/{id}".format(**signed["ans"]), token, line=line, seen=seen)


async def serve_console() -> None:
    while True:
        with open(W / "logs/console.log", "ab") as log:
            child = await asyncio.create_subprocess_exec(T, "console", "--dir", W / "office0", "--audit-every", "3", stdout=log, stderr=log)
        try:
            await asyncio.sleep(r.uniform(5, 40) if P["faults"] and time.time() < P["until"] else 1000)
        finally:
            child.kill() if child.returncode is None else write(is_="console_ended", code=child.returncode, t=time.time())
            await child.wait()


async def exports() -> None:
    """One chain, each link from any operator's store."""
    after: list[str] = []
    while not (W / "healed").exists():
        out, store = f"record/export-{next(serial)}", W / f"store/{r.randint(1, 7)}"
        words = ["archive", "export", "--archive", store, "--out", out, *after, *["--live"] * (r.random() < 0.3)]
        if r.random() < 0.3:
            await command("killed_export", r.choice(MACHINES), *words, hurt="kill")
        if (await command("export", r.choice(MACHINES), *words, out=out))["code"] == 0:
            after = ["--after", out]
        await asyncio.sleep(4)


async def main() -> None:
    global session
    (W / "corrections").mkdir()
    console, mix = asyncio.create_task(serve_console()), {supply: 1, correction: 0.4, camt: 4, matrix: 0.15, use_console: 4}
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=40)) as session:
        async with asyncio.TaskGroup() as jobs:
            jobs.create_task(exports())
            while time.time() < P["until"]:
                job = r.choices(list(mix), list(mix.values()))[0]
                if job is not correction or time.time() < P["until"] - 45:  # It may wait for a minute.
                    jobs.create_task(job())
                await asyncio.sleep(r.expovariate(sum(mix.values())))
    console.cancel()


asyncio.run(main())
