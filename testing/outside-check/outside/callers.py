"""The cooperatives' banking systems. Each *story* starts when it is due, whatever is outstanding.

python -m outside.callers RECORD NAME
"""

import asyncio
import gc
import itertools
import json
import random
import sys
import time
import uuid
from pathlib import Path
from time import monotonic as now
from typing import ClassVar
from urllib.parse import quote

from .feature_stories import FeatureStories
from .recorder import (
    UNDATED,
    Recorder,
    cooperative_of,
    is_refusal,
    is_settled,
    outcome_in,
    request_in,
    twin,
)

MERCHANT, HOT_PAYER = "0:0", "1:1"
RACERS = range(2, 6)  # members whose money is spent in races. The ordinary ones follow them.
NOBODY = 60_000  # a member that is never opened
WINDING_DOWN = 75  # seconds after the load, for stories to end
LONG_RESERVATION = 3600  # seconds, which no run lasts
VOLLEY_EVERY = 6  # seconds between the payrolls of a crowd


def owner(account):
    return int(account.split(":")[0])


def own_account(body):
    """The account whose cooperative sends this."""
    side = "credits" if body.get("purpose") in ("accept", "reject") else "debits"
    return body[side][0]["account"]


class Callers(FeatureStories):
    def __init__(self, plan, recorder, name):
        self.plan, self.recorder, self.name = plan, recorder, name
        self.random, self.numbers = random.Random(f"{plan['seed']}/{name}"), itertools.count()
        self.cooperatives = range(plan["cooperatives"])
        self.seen = [0 for _ in self.cooperatives]
        self.noticed = [0 for _ in self.cooperatives]  # the cursor of the last notice that was read
        self.changing = []  # accounts that are being opened, frozen and closed
        self.decided = []  # calls that had outcomes, to repeat much later
        self.staffs = [
            self.members(251, []) for _ in range(200)
        ]  # drawn beforehand, since a surge leaves no time

    # What to send

    def home(self, cooperative):
        return cooperative % self.plan["shards"]

    def shards(self, *bodies):
        return sorted(
            {
                self.home(owner(leg["account"]))
                for body in bodies
                for leg in body["debits"] + body["credits"]
            }
        )

    def member(self, cooperative=None):
        cooperative = self.random.choice(self.cooperatives) if cooperative is None else cooperative
        return f"{cooperative}:{self.random.randrange(RACERS.stop, self.plan['members'])}"

    def members(self, count, but, cooperatives=None):
        chosen = {}
        while len(chosen) < count:
            account = self.member(self.random.choice(cooperatives or self.cooperatives))
            if account not in but:
                chosen[account] = True
        return list(chosen)

    def gateway(self, cooperative):
        return f"g{cooperative}{self.random.choice('ab')}"

    def key(self, age=None, is_id=False):
        if age is None:
            age = self.random.uniform(-2, 40) if self.random.random() < 0.15 else 0
        start, end, ahead = self.plan["shared_date"] or (0, 0, 0)
        if start < now() - self.plan["start"] < end:
            age -= ahead
        ms = int((time.time() - age) * 1000)
        if self.random.random() < 0.25 and not is_id:
            return f"{ms}/{self.name}-{next(self.numbers)}"
        return str(uuid.UUID(int=ms << 80 | 7 << 76 | 2 << 62 | self.random.getrandbits(62)))

    def any_key(self, is_id: bool = False) -> str:
        """For a transfer, a return or a reservation that one cooperative pays."""
        if self.plan["undated"] and self.random.random() < self.plan["undated"]:
            return f"{UNDATED}{self.name}-{next(self.numbers)}"
        return self.key(is_id=is_id)

    def height_in(self, outcome: dict, cooperative: int) -> int:
        """A caller cannot tell that height where cooperatives move."""
        heights = {} if self.plan["moving"] else outcome.get("heights", {})
        return heights.get(str(self.home(cooperative)), 0)

    def body(self, payers, payees, amount=None):
        """Each body has a reference of its own, by which the judge knows its entries."""
        amount = amount or self.random.randint(1, 200)
        body = {
            "debits": [{"account": payer, "amount": amount * len(payees)} for payer in payers],
            "credits": [{"account": payee, "amount": amount * len(payers)} for payee in payees],
            "reference": f"{self.name}-{next(self.numbers)}",
        }
        return body | ({"full_vote": True} if self.random.random() < 0.1 else {})

    def any_body(self, payer=None):
        payer = payer or self.member()
        if self.random.random() < 0.5:
            neighbours = [c for c in self.cooperatives if self.home(c) == self.home(owner(payer))]
            return self.body([payer], self.members(1, [payer], neighbours))
        return self.body([payer], self.members(self.random.randint(1, 4), [payer]))

    # How to send it

    async def ask(self, kind, gateway, path, **details):
        call = await self.recorder.ask(kind, gateway, path, **details)
        cooperative = cooperative_of(gateway)
        self.seen[cooperative] = max(self.seen[cooperative], call.get("seen", 0))
        return call

    async def send(self, body, key=None, gateway=None, shards=None, give_up=0.5, **notes):
        """Sends a transfer until it has an outcome. Some callers give up if the first call is
        refused."""
        calls, gives_up = itertools.count(), self.random.random() < give_up
        call = await self.ask(
            "send",
            gateway or self.gateway(owner(own_account(body))),
            "/v1/transfers",
            method="POST",
            key=key or self.any_key(),
            body=body,
            shards=shards or self.shards(body),
            **notes,
            until=lambda call: (
                is_settled(call) or (next(calls) == 0 and gives_up and is_refusal(call))
            ),
        )
        await self.follow_up(call, body)
        return call

    async def follow_up(self, call, body):
        """Straight after an outcome, asks the other gateway about it, and reads what it changed."""
        outcome = outcome_in(call)
        if not outcome:
            return
        cooperative, other, draw = (
            cooperative_of(call["gateway"]),
            twin(call["gateway"]),
            self.random.random(),
        )
        about = {"key": call["key"], "shards": call["shards"]}
        seen = max(call["seen"], self.height_in(outcome, cooperative))
        if (draw < 0.10 or outcome.get("reason") == "too_late") and "receipt" in outcome:
            await self.ask("receipt", other, outcome["receipt"], seen=seen, **about)
        elif draw < 0.18:
            await self.ask("repeat", other, "/v1/transfers", method="POST", body=body, **about)
        elif draw < 0.26:
            await self.ask("lookup", other, f"/v1/transfers/{outcome['id']}", seen=seen, **about)
        elif draw < 0.32:
            await self.read(own_account(body), call["gateway"])
        elif draw < 0.44:
            account = self.random.choice(body["debits"] + body["credits"])["account"]
            await self.read(account, seen=self.height_in(outcome, owner(account)) or None)
        elif draw < 0.54 and self.plan["undated"] and outcome.get("reason") != "too_late":
            path = f"/v1/transfers?key={quote(call['key'], safe='')}"
            await self.ask("key lookup", other, path, seen=seen, **about)
        if self.random.random() < (0.5 if len(body["debits"]) > 1 else 0.05):
            self.decided.append((call, body))

    async def read(self, account, gateway=None, seen=None):
        return await self.ask(
            "read",
            gateway or self.gateway(owner(account)),
            f"/v1/accounts/{account}",
            shards=[self.home(owner(account))],
            seen=seen,
            account=account,
        )

    async def balance(self, account):
        call = await self.read(account, seen=self.seen[owner(account)])
        return call["answer"].get("balance", 0)

    async def change(self, account, change):
        gateway, about = (
            self.gateway(owner(account)),
            {"key": self.key(0), "account": account, "change": change},
        )
        shards = (
            list(range(self.plan["shards"])) if change == "close" else [self.home(owner(account))]
        )
        call = await self.ask(
            "send",
            gateway,
            f"/v1/accounts/{account}/{change}",
            method="POST",
            shards=shards,
            **about,
        )
        outcome = outcome_in(call)
        if "receipt" in outcome:
            await self.read(account, twin(call["gateway"]), call["seen"])
            await self.ask(
                "receipt",
                twin(call["gateway"]),
                outcome["receipt"],
                key=about["key"],
                shards=shards,
                seen=call["seen"],
            )
        return outcome.get("status") == "committed"

    # The stories

    async def pay(self):
        await self.send(self.any_body())

    async def pay_the_merchant(self):
        await self.send(self.body([self.member()], [MERCHANT]))

    async def draw_on_the_hot_payer(self):
        await self.send(self.body([HOT_PAYER], [self.member()], amount=self.random.randint(1, 9)))

    async def pay_nobody(self):
        payer = self.member()
        await self.send(
            self.body(
                [payer],
                [*self.members(1, [payer]), f"{self.random.choice(self.cooperatives)}:{NOBODY}"],
            )
        )

    async def payroll(self):
        payer = self.member()
        await self.send(self.body([payer], self.members(100, [payer]), amount=3))

    async def large_payroll(self):
        payer, *payees = self.random.choice(self.staffs)
        await self.send(self.body([payer], payees, amount=1), self.key(0), give_up=1)

    async def batch(self, size=None):
        """Has a transfer twice, another body for its key, and transfers that must fail. Whatever
        is not settled by its line is repeated alone, or given up if it was refused."""
        cooperative = self.random.choice(self.cooperatives)

        def transfer(kind="send", key=None, payer=None):
            body = self.any_body(payer or self.member(cooperative))
            key = key or self.any_key()
            return {"kind": kind, "key": key, "body": body, "shards": self.shards(body)}

        async def see_through(call):
            if is_settled(call):
                await self.follow_up(call, call["body"])
            elif not is_refusal(call) or self.random.random() < 0.1:
                about = {name: call[name] for name in ("key", "shards", "ask")}
                await self.send(call["body"], give_up=0, **about)

        transfers = [transfer() for _ in range(size or self.random.randint(1, 30))]
        rival, unbalanced = transfer(key=transfers[0]["key"]), transfer("trespass")
        rival["shards"] = transfers[0]["shards"] = self.shards(rival["body"], transfers[0]["body"])
        unbalanced["body"]["debits"][0]["amount"] += 1
        oddities = [
            transfers[-1],
            rival,
            unbalanced | {"codes": ["invalid_request"]},
            transfer("trespass", key=f"2027-05-31/{next(self.numbers)}"),
            transfer("trespass", payer=self.member((cooperative + 1) % len(self.cooperatives))),
        ]
        transfers += self.random.sample(oddities, self.random.randint(0, 2))
        self.random.shuffle(transfers)
        calls = await self.recorder.batch(self.gateway(cooperative), transfers)
        await asyncio.gather(*(see_through(call) for call in calls if call["kind"] == "send"))

    async def large_batch(self):
        await self.batch(998)

    async def one_key_for_two_cooperatives(self):
        key, cooperatives = self.key(), self.random.sample(self.cooperatives, 2)
        bodies = [self.any_body(self.member(cooperative)) for cooperative in cooperatives]
        await asyncio.gather(*(self.send(body, key, common_key=True) for body in bodies))

    async def ask_about_anothers_transfer(self):
        for call, _ in self.random.sample(self.decided, min(1, len(self.decided))):
            other = (cooperative_of(call["gateway"]) + 1) % len(self.cooperatives)
            path, codes = (
                f"/v1/transfers/{outcome_in(call)['id']}",
                ["not_found", "foreign_request"],
            )
            if not call.get("common_key"):
                await self.recorder.call(
                    "trespass", self.gateway(other), path, shards=[], codes=codes
                )

    async def volleys(self):
        """Every gateway of the crowd is sent a payroll of 400 payees at the same moment."""
        crowd = list(self.plan["gateways"])[-self.plan["crowd"] :]

        async def pay_at(due, gateway):
            payer = self.member(0)
            body = self.body([payer], self.members(400, [payer]), amount=1)
            await asyncio.sleep(due - now())
            async with asyncio.timeout(self.plan["end"] + WINDING_DOWN - now()):
                await self.send(body, self.key(0), gateway)

        offsets = range(0, int(self.plan["end"] - self.plan["start"]), VOLLEY_EVERY)
        payrolls = (pay_at(self.plan["start"] + at, it) for at in offsets for it in crowd)
        for failure in await asyncio.gather(*payrolls, return_exceptions=True):
            if failure and not isinstance(failure, TimeoutError):  # The judge finds those.
                raise failure

    async def race(self):
        """Three transfers at once, each for over half of one balance. One may come by way of
        another cooperative."""
        racers = [
            f"{cooperative}:{member}" for cooperative in self.cooperatives for member in RACERS
        ]
        payer, *payees = self.random.sample(racers, 4)
        amount = await self.balance(payer) * 3 // 5 + 1
        first, second, third = (self.body([payer], [payee], amount) for payee in payees)
        partner = self.member((owner(payer) + 1) % len(self.cooperatives))
        third["debits"].insert(0, {"account": partner, "amount": 1})
        third["credits"][0]["amount"] += 1
        await asyncio.gather(self.send(first), self.send(second), self.co_pay(third))

    async def one_key_at_both_gateways(self):
        body, key = self.any_body(), self.any_key()
        cooperative = owner(body["debits"][0]["account"])
        await asyncio.gather(*(self.send(body, key, f"g{cooperative}{side}") for side in "ab"))

    async def two_bodies_for_one_key(self):
        payer, key = self.member(), self.any_key()
        bodies = self.any_body(payer), self.any_body(payer)
        await asyncio.gather(
            *(self.send(body, key, shards=self.shards(*bodies)) for body in bodies)
        )

    async def late_key(self):
        await self.send(self.any_body(), self.key(self.random.uniform(62, 200)), late=True)

    async def ask_about_an_old_key(self):
        if not self.decided:
            return
        call, body = self.random.choice(self.decided)
        cooperative, outcome, draw = (
            cooperative_of(call["gateway"]),
            outcome_in(call),
            self.random.random(),
        )
        gateway, about = self.gateway(cooperative), {"key": call["key"], "shards": call["shards"]}
        if draw < 0.5 or "receipt" not in outcome:
            await self.ask(
                "old repeat", gateway, "/v1/transfers", method="POST", body=body, **about
            )
        elif draw < 0.75:
            await self.ask(
                "old lookup",
                gateway,
                f"/v1/transfers/{outcome['id']}",
                seen=self.seen[cooperative],
                **about,
            )
        else:
            await self.ask(
                "old receipt", gateway, outcome["receipt"], seen=self.seen[cooperative], **about
            )

    async def walk_away_from_a_payroll(self):
        """Its request is longer than a disk's sector."""
        payer = self.member()
        await self.walk_away(self.body([payer], self.members(60, [payer]), amount=1))

    async def walk_away(self, body=None):
        """Takes a 202 and does not repeat it. After the load, the other gateway must know the
        outcome."""
        body, key = body or self.any_body(), self.key(0)
        gateway, about = (
            self.gateway(owner(body["debits"][0]["account"])),
            {"key": key, "shards": self.shards(body)},
        )
        call = await self.recorder.call(
            "leave", gateway, "/v1/transfers?wait=0", method="POST", body=body, **about
        )
        if call["status"] == 202:
            await asyncio.sleep(self.plan["end"] - now() + self.random.uniform(0, 2))
            await self.ask(
                "come back",
                twin(gateway),
                f"/v1/transfers/{call['answer']['id']}",
                stay=True,
                patience=13,
                until=outcome_in,
                **about,
            )
        await self.send(body, key, give_up=0)

    async def co_pay(self, body=None):
        if body is None:
            payers = [
                self.member(c)
                for c in self.random.sample(self.cooperatives, self.random.randint(2, 3))
            ]
            body = self.body(payers, self.members(self.random.randint(1, 2), payers))
        gateway, signatures = self.gateway(owner(body["debits"][0]["account"])), {}
        about = {
            "key": self.key(),
            "shards": self.shards(body),
            "method": "POST",
            "ask": self.recorder.new_ask(),
        }
        if (
            self.random.random() < 0.3
        ):  # The other gateway is left with a proposal that gets no signature.
            await self.recorder.call("send", twin(gateway), "/v1/transfers", body=body, **about)
        while True:  # It starts again if its gateway fails, or has forgotten the proposal.
            call = await self.ask("send", gateway, "/v1/transfers", body=body, **about)
            request, gateway = request_in(call), call["gateway"]
            if request.get("status") != "awaiting_signatures":
                return await self.follow_up(call, body)
            for payer in request["missing_signatures"]:
                if payer not in signatures:
                    signed = await self.ask(
                        "sign",
                        self.gateway(payer),
                        "/v1/signatures",
                        method="POST",
                        body=request["proposal"],
                        shards=[self.home(payer)],
                    )
                    if signed["status"] != 200:
                        break
                    signatures[payer] = signed["answer"]
                call = await self.recorder.call(
                    "send",
                    gateway,
                    f"/v1/transfers/{request['id']}/signatures",
                    body=signatures[payer],
                    **about,
                )
                if call["status"] == 400:  # The co-payer's key may have been replaced.
                    del signatures[payer]
            if outcome_in(call):
                return await self.follow_up(call, body)
            await asyncio.sleep(0.2)

    async def co_payer_never_signs(self):
        payers = [self.member(c) for c in self.random.sample(self.cooperatives, 2)]
        body, key = self.body(payers, self.members(1, payers)), self.key(55)
        while (
            request_in(await self.send(body, key, give_up=0)).get("status") == "awaiting_signatures"
        ):
            await asyncio.sleep(3)

    async def life_of_a_long_number(self):
        await self.life_of_an_account(self.random.randrange(2**32, 2**64))

    async def life_of_a_suspect_account(self):
        await self.life_of_an_account(changes=("block", "freeze", "block", "unfreeze"))

    async def life_of_an_account(self, member=None, changes=("freeze", "unfreeze")):
        """Opens, freezes, unfreezes, empties and closes an account, while others pay it and draw
        on it."""
        cooperative = self.random.choice(self.cooperatives)
        member = member or self.plan["members"] + next(self.numbers) % 50_000
        account = f"{cooperative}:{member}"
        self.changing.append(account)
        if await self.change(account, "open"):
            await self.send(self.body([self.member()], [account], 5000))
            for change in changes:
                await asyncio.sleep(self.random.uniform(0.5, 4))
                await self.change(account, change)
            for _ in range(4):
                if balance := await self.balance(account):
                    await self.send(self.body([account], [self.member()], balance))
                if await self.change(account, "close"):
                    break
        await asyncio.sleep(3)
        self.changing.remove(account)

    async def use_a_changing_account(self):
        if self.changing:
            pair = [self.member()], [self.random.choice(self.changing)]
            await self.send(self.body(*(pair if self.random.random() < 0.7 else pair[::-1])))

    def traced(self, body):
        return body | {
            "end_to_end": f"Nº {next(self.numbers)}".ljust(self.random.randint(1, 35), "é")
        }

    async def pay_and_return(self):
        """Both of a payee's gateways return one credit at once, and then do so again. First the
        payer's cooperative, if it is another, tries to return that credit to itself."""
        payment = self.traced(self.any_body())
        outcome = outcome_in(await self.send(payment))
        if outcome.get("status") != "committed":
            return
        payer, credit = own_account(payment), self.random.choice(payment["credits"])

        def a_return():
            amount = max(1, credit["amount"] * self.random.choice((1, 2, 2, 3, 4)) // 4)
            return self.body([credit["account"]], [payer], amount) | {
                "full_vote": False,
                "end_to_end": payment["end_to_end"],
                "purpose": "return",
                "of": f"{owner(payer)}.{outcome['id']}",
            }

        async def return_at(side):
            await self.send(a_return(), gateway=f"g{owner(credit['account'])}{side}")

        if owner(payer) != owner(credit["account"]):
            post = {"method": "POST", "key": self.key(0), "body": a_return(), "shards": []}
            await self.recorder.call(
                "trespass", self.gateway(owner(payer)), "/v1/transfers", **post
            )
        for _ in range(2):
            await asyncio.gather(*map(return_at, "ab"))
            await asyncio.sleep(self.random.uniform(0, 3))

    async def reserve(self, payer=None, payee=None, amount=None):
        """Answers race each other, at once or at about the deadline. A long reservation is
        answered until it has ended, so that nothing is held when the run closes."""
        payer = payer or self.member()
        body = self.traced(
            self.body([payer], [payee] if payee else self.members(1, [payer]), amount)
        )
        seconds = self.random.choice((1, 1, 2, 5, LONG_RESERVATION))
        body |= {"purpose": "reserve", "expires_in_s": seconds}
        outcome = outcome_in(await self.send(body, self.any_key(is_id=True)))
        if outcome.get("status") != "committed":
            return
        for side in ("debits", "credits"):
            party = owner(body[side][0]["account"])
            self.seen[party] = max(self.seen[party], self.height_in(outcome, party))
        name, is_long = f"{owner(payer)}.{outcome['id']}", seconds == LONG_RESERVATION
        delay = self.random.choice(
            (0, seconds + self.random.uniform(-0.4, 0.3), 6 * (seconds == 1))
        )
        await asyncio.gather(self.balance(payer), asyncio.sleep(0 if is_long else delay))
        purposes = self.random.sample(("accept", "accept", "reject"), self.random.randint(0, 3))
        await asyncio.gather(*(self.answer(body, name, purpose) for purpose in purposes))
        while await self.is_open(body, name):
            await asyncio.sleep(self.random.uniform(0.2, 1))
            if is_long:
                await self.answer(body, name, self.random.choice(("accept", "reject")))

    async def answer(self, reservation, name, purpose):
        [debit], [credit] = reservation["debits"], reservation["credits"]
        amount = debit["amount"]
        if purpose == "accept":
            amount = self.random.choice((amount, amount, amount // 2 + 1, 1, amount + 1))
        body = {
            "debits": [debit | {"amount": amount}],
            "credits": [credit | {"amount": amount}],
            "reference": reservation["reference"],
            "end_to_end": reservation["end_to_end"],
            "purpose": purpose,
            "of": name,
        }
        await self.send(body, self.key(is_id=True))

    async def is_open(self, reservation, name):
        role, side = self.random.choice((("payer", "debits"), ("payee", "credits")))
        cooperative = owner(reservation[side][0]["account"])
        path = f"/v1/reservations/{name}"
        call = await self.ask_home("reservation", cooperative, path, of=name, role=role)
        return call["answer"].get("status") == "open"

    async def ask_home(self, kind, cooperative, path, **notes):
        about = {"shards": [self.home(cooperative)], "seen": self.seen[cooperative]}
        return await self.ask(kind, self.gateway(cooperative), path, **about, **notes)

    async def reserve_a_racers_money(self):
        payer = f"{self.random.choice(self.cooperatives)}:{self.random.choice(RACERS)}"
        amount = await self.balance(payer) * 3 // 5 + 1
        payee = f"{(owner(payer) + 1) % len(self.cooperatives)}:{self.random.choice(RACERS)}"
        await self.reserve(payer, payee, amount)

    async def reserve_with_a_changing_account(self):
        if self.changing:
            await self.reserve(
                **{self.random.choice(("payer", "payee")): self.random.choice(self.changing)}
            )

    async def read_notices(self):
        cooperative = self.random.choice(self.cooperatives)
        after = self.noticed[cooperative]
        call = await self.ask_home(
            "notices", cooperative, f"/v1/notices?after={after}", after=after
        )
        self.noticed[cooperative] = call["answer"].get("next", after)

    async def read_a_balance(self):
        await self.read(self.random.choice((MERCHANT, HOT_PAYER, self.member())))

    async def read_a_statement(self):
        account, after, more = self.random.choice((MERCHANT, *self.members(9, []))), 0, True
        while more:
            call = await self.ask(
                "statement",
                self.gateway(owner(account)),
                f"/v1/accounts/{account}/statement?after={after}&limit=200",
                shards=[self.home(owner(account))],
                seen=self.seen[owner(account)],
                account=account,
                after=after,
            )
            after, more = call["answer"].get("next"), call["answer"].get("has_more")

    async def trespass(self):
        """Calls that must fail."""
        mine, theirs = (self.member(c) for c in self.random.sample(self.cooperatives, 2))
        post = {
            "path": "/v1/transfers",
            "method": "POST",
            "key": self.key(0),
            "body": self.body([mine], [theirs]),
        }
        details = self.random.choice(
            (
                post | {"token": "read"},
                post | {"token": "0" * 64},
                post | {"key": f"2027-05-31/{next(self.numbers)}"},
                post | {"body": self.body([theirs], [mine])},
                {"path": f"/v1/accounts/{theirs}"},
                {"path": f"/v1/accounts/{theirs}/statement"},
            )
        )
        await self.recorder.call("trespass", self.gateway(owner(mine)), shards=[], **details)

    EVERYDAY: ClassVar = {
        pay: 700,
        pay_the_merchant: 50,
        draw_on_the_hot_payer: 50,
        co_pay: 50,
        use_a_changing_account: 40,
        read_a_balance: 30,
        one_key_at_both_gateways: 20,
        ask_about_an_old_key: 30,
        walk_away: 10,
        two_bodies_for_one_key: 10,
        race: 10,
        pay_nobody: 5,
        payroll: 2,
        late_key: 2,
        read_a_statement: 2,
        co_payer_never_signs: 1,
        life_of_an_account: 2,
        trespass: 1,
    }

    async def play(self, mix, rate, start, end):
        stories, due = set(), start
        failures = []

        def ended(story):
            stories.discard(story)
            if not story.cancelled() and story.exception():
                failures.append(story.exception())

        schedule = random.Random(f"{self.plan['seed']}/{self.name}/schedule")
        while (due := due + schedule.expovariate(rate)) < end:
            if (due - start) % self.plan["burst_every"] > 1:
                continue
            if due > now():
                await asyncio.sleep(due - now())
            story = asyncio.create_task(schedule.choices(list(mix), mix.values())[0](self))
            stories.add(story)
            story.add_done_callback(ended)
        while stories and now() < self.plan["end"] + WINDING_DOWN:
            await asyncio.sleep(0.1)
        for story in list(stories):
            story.cancel()
        await asyncio.gather(*stories, return_exceptions=True)
        if failures:
            raise failures[0]


async def main(folder, name):
    plan = json.loads((folder / "plan.json").read_text())
    recorder = Recorder(plan, folder, name)
    callers = Callers(plan, recorder, name)
    try:
        if name == "surge":
            await callers.play({Callers.large_payroll: 1}, plan["surge"], *plan["surge_during"])
        elif name == "crowd":
            await callers.volleys()
        else:
            mix = Callers.EVERYDAY | {
                getattr(Callers, story): weight for story, weight in plan["mix"].items()
            }
            await callers.play(mix, plan["rate"], plan["start"], plan["end"])
    finally:
        recorder.close()


if __name__ == "__main__":
    gc.set_threshold(50_000, 50, 1000)  # A full collection would stall the recorder.
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
