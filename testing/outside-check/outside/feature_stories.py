"""The callers' stories about ISO 20022, names, searches, caps and blocked accounts."""

import asyncio
import time
import uuid
from time import monotonic as now
from urllib.parse import quote

from . import iso
from .recorder import outcome_in

SURNAME = "Quillfeather"  # which no disk of a replica or a store may have


class FeatureStories:
    """A part of `Callers`."""

    def uuid4(self) -> str:
        return str(uuid.UUID(int=self.random.getrandbits(128), version=4))

    async def send_iso(self, cooperative: int, transactions: list[dict], kind: str) -> None:
        """Repeats a message until nothing in it is pending. `PDNG` may stand for a refusal, so
        under overload each call is a wait of its own."""
        is_question = kind == "iso question"
        message = iso.question(*transactions) if is_question else iso.payments(transactions)
        accounts = [{"account": it[side]} for it in transactions for side in ("payer", "payee")]
        deadline = now() + (5 if is_question else 1e9)
        while now() < deadline:
            call = await self.ask(
                kind,
                self.gateway(cooperative),
                "/v1/iso20022",
                method="POST",
                body={"xml": message},
                shards=self.shards({"debits": accounts, "credits": []}),
                transactions=transactions,
                until=lambda call: call["status"] in (200, 400),
                patience=0 if self.plan["overloaded"] else deadline - now(),
            )
            if call["status"] in (200, 400):
                return
            await asyncio.sleep(0.5)

    async def pay_by_iso(self) -> None:
        """Copies race the first transaction: with a new time, another amount or another id. One
        more comes much later."""
        cooperative = self.random.choice(self.cooperatives)

        def transaction() -> dict:
            name, payer = f"{self.name}-{next(self.numbers)}", self.member(cooperative)
            return {
                "id": name,
                "uetr": self.uuid4(),
                "time": time.time(),
                "payer": payer,
                "payee": self.members(1, [payer])[0],
                "amount": self.random.randint(1, 200) + 10**8 * (self.random.random() < 0.1),
                "reference": name,
            }

        first, *others = (transaction() for _ in range(self.random.randint(1, 4)))
        changes = self.random.sample(
            ({}, {"amount": self.random.randint(201, 250)}, {"id": f"{first['id']}-b"}),
            self.random.randint(0, 2),
        )
        copies = [[first | it | {"time": first["time"] + 0.1 * n}] for n, it in enumerate(changes)]
        messages = [[first, *others], *copies]
        await asyncio.gather(*(self.send_iso(cooperative, it, "iso") for it in messages))
        if not any(changes):
            await self.send_iso(cooperative, [first], "iso question")
        await asyncio.sleep(self.random.uniform(0, max(0, self.plan["end"] - now())))
        await self.send_iso(cooperative, [first | {"time": time.time()}], "iso")

    async def pay_with_names(self) -> None:
        payer, number = self.member(), next(self.numbers)
        names = {"payer_name": f"Åse {SURNAME} {number}", "payee_name": f"Bo {SURNAME} {number}"}
        await self.send(self.body([payer], self.members(1, [payer])) | names)

    async def search(self, cooperative: int, field: str, value: str) -> None:
        """It shows the gateway nothing that it has seen, since a search needs no such help."""
        about = {"field": field, "value": value, "search": self.recorder.new_ask()}
        about |= {"newest": self.random.random() < 0.3, "shards": [self.home(cooperative)]}
        path = f"/v1/statement?{field}={quote(value)}&limit={self.random.choice((1, 100))}"
        path += "&order=newest" * about["newest"]
        while path:
            page = (await self.ask("search", self.gateway(cooperative), path, **about))["answer"]
            path = page.get("has_more") and page["next_page"]

    async def pay_and_search(self, payee: str | None = None, change: str | None = None) -> None:
        """Both parties look for a payment while it is made, and after a part of it is returned.
        The payee's account may have a `change` before that return."""
        payer = self.member()
        payee = payee or self.members(1, [payer])[0]
        parties = [int(account.partition(":")[0]) for account in (payer, payee)]
        payment = self.body([payer], [payee]) | {"end_to_end": self.uuid4()}

        def searches(field: str, value: str) -> list:
            return [self.search(party, field, value) for party in parties]

        id = payment["end_to_end"]
        call, _ = await asyncio.gather(
            self.send(payment), self.search(parties[1], "end_to_end", id)
        )
        await asyncio.gather(*searches("end_to_end", id))
        if outcome_in(call).get("status") != "committed":
            return
        if change:
            await self.change(payee, change)
        name = f"{parties[0]}.{outcome_in(call)['id']}"
        back = {"full_vote": False, "end_to_end": id, "purpose": "return", "of": name}
        await self.send(self.body([payee], [payer], 1) | back)
        await asyncio.gather(*searches("end_to_end", id), *searches("return_of", name))

    async def return_from_a_stopped_account(self) -> None:
        account = f"{self.random.choice(self.cooperatives)}:{70_000 + next(self.numbers)}"
        if await self.change(account, "open"):
            await self.pay_and_search(account, self.random.choice(("block", "freeze")))

    async def read_caps(self) -> None:
        await self.ask_home("caps", self.random.choice(self.cooperatives), "/v1/caps")
