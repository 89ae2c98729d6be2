"""The last questions of a run, which go to gateways with empty disks after every process has
been killed."""

import asyncio
import contextlib
import json
import random

from .callers import owner
from .names import name_of
from .record import Record, keys_of
from .recorder import Recorder, cooperative_of, is_undated

PATIENCE = 30  # seconds for one question
STAGE_LIMIT = 90  # seconds for all questions of one kind


async def close(folder, plan):
    calls = Record(folder, "calls-[!f]*.jsonl").calls
    keys = [key for key in keys_of(calls) if not key.is_trespass]
    recorder, chance = Recorder(plan, folder, "closing"), random.Random(plan["seed"])
    ends, heights, credits = [0] * plan["cooperatives"], {}, []

    def ask(kind, cooperative, path, **details):
        details.setdefault("shards", [cooperative % plan["shards"]])
        return recorder.ask(
            kind, f"g{cooperative}{chance.choice('ab')}", path, patience=PATIENCE, **details
        )

    async def repeat(key):
        """A key that has no outcome yet is asked about with each body, since any may have won."""
        firsts = {}
        for call in key.posts:
            reference = (call["body"] or {}).get("reference")
            if not call["body"] or (
                reference and key.outcome.get("reference") in (None, reference)
            ):
                firsts.setdefault(reference, call)
        for first in firsts.values():
            details = {name: first[name] for name in ("key", "body", "shards")}
            path = first["path"].partition("?")[0]
            await ask("old repeat", key.cooperative, path, method="POST", **details)

    async def fetch_receipt(key):
        await ask(
            "old receipt",
            key.cooperative,
            key.outcome["receipt"],
            key=key.name,
            shards=key.calls[0]["shards"],
        )

    async def look_up(key):
        path = f"/v1/transfers{'?key=' if is_undated(key.name) else '/'}{key.name}"
        await ask("refused lookup", key.cooperative, path, key=key.name)

    async def resend(call):
        details = {name: call[name] for name in ("method", "body", "shards", "transactions")}
        cooperative, until = cooperative_of(call["gateway"]), lambda it: it["status"] == 200
        await ask("iso", cooperative, call["path"], until=until, **details)

    async def read_caps(cooperative):
        await ask("caps", cooperative, "/v1/caps", is_last=True)

    async def read_statement(cooperative):
        more = True
        while more:
            call = await ask(
                "final statement",
                cooperative,
                f"/v1/statement?limit=1000&after={ends[cooperative]}",
            )
            if call["status"] != 200:
                return
            ends[cooperative], more = call["answer"]["next"], call["answer"]["has_more"]
            heights[cooperative] = call["answer"]["height"]
            credits.extend(it for it in call["answer"]["data"] if it["side"] == "credit")

    async def prove(entry):
        path = f"/v1/entries/{entry['cursor']}/proof"
        await ask("proof of credit", owner(entry["account"]), path, entry=entry)

    async def read_notices(cooperative):
        page = {"next": 0, "latest": 1}
        while page["next"] < page["latest"]:
            path = f"/v1/notices?after={page['next']}"
            call = await ask("final notices", cooperative, path, seen=heights.get(cooperative))
            if call["status"] != 200:
                return
            page = call["answer"]

    async def read_reservation(key):
        role, side = chance.choice((("payer", "debits"), ("payee", "credits")))
        cooperative, name = owner(key.body[side][0]["account"]), name_of(key)
        about = {"of": name, "role": role, "seen": heights.get(cooperative)}
        await ask("reservation", cooperative, f"/v1/reservations/{name}", **about)

    async def read_balance(account):
        await ask("final balance", owner(account), f"/v1/accounts/{account}", account=account)

    def sample(population, count):
        return chance.sample(population, min(count, len(population)))

    accounts = {
        f"{cooperative}:{member}"
        for cooperative in range(plan["cooperatives"])
        for member in range(plan["members"])
    }
    # An opening whose caller never heard of it may have been committed too.
    accounts |= {key.calls[0]["account"] for key in keys if "change" in key.calls[0]}
    try:
        await for_each(repeat, [key for key in keys if not key.outcome and not key.never_sent])
        messages = [it for it in calls if it["kind"] == "iso" and it["status"] == 200]
        await for_each(resend, sample(messages, 200))
        await for_each(read_statement, range(plan["cooperatives"]))
        (folder / "ends.tmp").write_text(json.dumps(ends))
        (folder / "ends.tmp").rename(folder / "ends.json")
        await for_each(read_balance, sorted(accounts))
        await for_each(read_caps, range(plan["cooperatives"] * ("read_caps" in plan["mix"])))
        await for_each(prove, sample(credits, 100))
        await for_each(read_notices, range(plan["cooperatives"]))
        await for_each(
            read_reservation,
            sample([k for k in keys if k.purpose == "reserve" and k.committed], 100),
        )
        await for_each(repeat, sample([key for key in keys if key.outcome], 600))
        await for_each(
            fetch_receipt, sample([key for key in keys if "receipt" in key.outcome], 600)
        )
        await for_each(
            fetch_receipt,
            [k for k in keys if k.outcome.get("reason") == "too_late" and "receipt" in k.outcome],
        )
        await for_each(
            look_up, sample([key for key in keys if key.never_sent and "/" not in key.name], 100)
        )
    finally:
        recorder.close()


async def for_each(action, things):
    remaining = iter(things)

    async def work():
        for thing in remaining:
            await action(thing)

    with contextlib.suppress(TimeoutError):  # The judge finds what is missing.
        await asyncio.wait_for(asyncio.gather(*(work() for _ in range(48))), STAGE_LIMIT)
