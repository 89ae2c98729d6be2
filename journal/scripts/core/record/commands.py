"""The load of commands: `commands.py FOLDER`. Two machines run payrolls and single transfers, and are killed and paused meanwhile.

Every payment has a reference of its own, by which the checker finds it in the books.
"""

import asyncio, itertools, json, random, shutil, signal, sys, time
from pathlib import Path
from typing import Any
from cluster import T

W = Path(sys.argv[1])
P = json.loads((W / "record/plan.json").read_text())
ME = Path(sys.argv[0]).stem  # office.py runs its commands by this module too.
r, out, serial = random.Random(f"{P['seed']}/{ME}"), open(W / f"record/calls-{ME}.jsonl", "w", buffering=1), itertools.count()
MACHINES, Json = ["office0", "office1"], dict[str, Any]


def write(**line: Any) -> Json:
    out.write(json.dumps(line) + "\n")
    return line


def member(coop: int, least: int = 20) -> str:
    return f"{coop}:{r.randrange(least, least + 80)}"


async def command(is_: str, machine: str, *words: Any, hurt: str = "", **more: Any) -> Json:
    t0, pipe = time.time(), asyncio.subprocess.PIPE
    child = await asyncio.create_subprocess_exec(T, *map(str, words), "--dir", machine, "--json", cwd=W, stdout=pipe, stderr=pipe)
    ended = asyncio.create_task(child.communicate())
    if hurt and not (await asyncio.wait([ended], timeout=r.uniform(0.02, 1.2)))[0]:
        try:
            child.send_signal(signal.SIGKILL if hurt == "kill" else signal.SIGSTOP)
            await asyncio.wait([ended], timeout=r.choice([1, 8, 25]))
            child.send_signal(signal.SIGCONT)
        except ProcessLookupError:
            pass
    said, error = await ended
    ans = json.loads(said) if said.endswith(b"}\n") else {}
    return write(is_=is_, machine=machine, t0=t0, t1=time.time(), code=child.returncode, ans=ans, error=error.decode()[-600:], hurt=hurt, **more)


async def read_back(run: Json, line: Json) -> None:
    account = line[r.choice(["from", "to"])]
    await command("command_balance", run["machine"], "balance", account, account=account, reference=line["reference"])


async def payroll() -> None:
    name, by_line, coops = f"p{next(serial)}", r.random() < 0.7, r.sample(range(P["coops"]), r.choice([1, 1, 2]))
    occasion = ["--name", name] if r.random() < 0.15 and "prunes" not in P["faults"] else ["--key", f"{int(time.time() * 1000)}/{name}"]

    def line(i: int) -> Json:
        payee = member(r.randrange(P["coops"]), 9_000_000 if r.random() < 0.02 else 100)  # Some are nobody.
        return {"from": member(r.choice(coops)), "to": payee, "amount": r.randint(1, 99), "reference": f"{name}-{i * by_line}"}

    lines = [line(i) for i in range(r.choice([2, 10, 60]))]
    write(is_="payroll", name=name, by_line=by_line, lines=lines)
    (file := W / f"payrolls/{name}.csv").write_text("from,to,amount,reference\n" + "".join(",".join(map(str, it.values())) + "\n" for it in lines))

    async def run(machine: str, hurt: str = "") -> Json:
        return await command("payroll_run", machine, "transfer", "--csv", file, *occasion, *["--line-by-line"] * by_line, hurt=hurt, name=name)

    await asyncio.gather(*[run(it, r.choice(["", "kill", "kill", "pause"])) for it in r.sample(MACHINES, r.choice([1, 2]))])
    await asyncio.sleep(min(r.choice([0, 0, 5, 70]), max(0, P["until"] - time.time())))
    while (last := await run(r.choice(MACHINES)))["code"] == 3 and time.time() < P["until"] + 100:
        await asyncio.sleep(1)
    if last["code"] == 0:
        await read_back(last, r.choice(lines))


async def single() -> None:
    line = {"from": member(r.randrange(P["coops"])), "to": member(r.randrange(P["coops"]), 100), "amount": 100, "reference": f"c{next(serial)}"}
    name = line["reference"]
    write(is_="payroll", name=name, by_line=False, lines=[line])
    words = ["transfer", "--from", f"{line['from']}=1.00", "--to", f"{line['to']}=1.00", "--reference", name, "--key", f"{int(time.time() * 1000)}/{name}"]
    await command("payroll_run", r.choice(MACHINES), *words, hurt=r.choice(["", "", "kill"]), name=name)
    while (last := await command("payroll_run", r.choice(MACHINES), *words, name=name))["code"] == 3 and time.time() < P["until"] + 100:
        await asyncio.sleep(1)
    if last["code"] == 0:
        await read_back(last, line)


async def main() -> None:
    (W / "payrolls").mkdir()
    async with asyncio.TaskGroup() as jobs:
        while time.time() < P["until"]:
            if len(asyncio.all_tasks()) < 120:
                jobs.create_task(r.choice([payroll, single])())
            await asyncio.sleep(r.expovariate(1.5))


if __name__ == "__main__":
    asyncio.run(main())
