"""A small HTTP client that writes down every call and its answer.

All times in a record are CLOCK_MONOTONIC, which every process of a machine shares."""

import asyncio
import itertools
import json
import random
from time import monotonic as now

from . import iso

CALL_TIMEOUT = 30
LINE_FIELDS = ("index", "http_status", "seen", "location", "retry_after_s", "replayed")
UNDATED = "CBS-"  # begins each idempotency key that has no date
BROKEN = (OSError, EOFError, asyncio.TimeoutError)


def request_in(call):
    """The transfer or account change that an answer shows, or {}."""
    answer = call.get("answer") or {}
    request = answer.get("request", answer)
    is_request = "status" in request and ("id" in request or "idempotency_key" in request)
    return request if is_request else {}


def outcome_in(call):
    request = request_in(call)
    return request if request.get("status") in ("committed", "aborted") else {}


def reason_in_receipt(outcome):
    reason = outcome.get("reason", "committed")
    if reason != "unsigned":
        return reason
    return "not_signed" if "account_at_fault" in outcome else "expired"


def is_undated(key: str) -> bool:
    return key.startswith(UNDATED)


def code_in(call):
    return (call.get("answer") or {}).get("code")


def is_lapse(call: dict) -> bool:
    """Whether an answer says that its request was sent, and has no outcome."""
    return "/v1/lapses/" in (call.get("answer") or {}).get("detail", "")


def is_refusal(call):
    """Whether this call will surely never pay: it sent nothing, or what it sent has lapsed."""
    return (
        call["status"] in (400, 429)
        or code_in(call) == "clock_wrong"
        or call.get("error") == "ConnectionRefusedError"
    )


def is_settled(call):
    """Whether the documents say to stop repeating."""
    if call["status"] is None or call["status"] == 429 or call["status"] >= 500:
        return False
    return (
        call["status"] != 202
        if "repeat" in call["kind"]
        else request_in(call).get("status") != "pending"
    )


def twin(gateway):
    """The other gateway of the same cooperative. They are named like g3a and g3b."""
    return gateway[:-1] + ("b" if gateway.endswith("a") else "a")


def cooperative_of(gateway):
    return int(gateway[1:-1])


def as_sent(path, body):
    """A record has every request as the transfer that it stands for, with its `purpose`. This is
    the route and the body with which the documents say to ask for it."""
    if "purpose" not in (body or {}):
        return path, body
    [debit], query = body["debits"], path.removeprefix("/v1/transfers")
    match body["purpose"]:
        case "return":
            return f"/v1/returns{query}", debit | {
                "transfer": body["of"],
                "reason": body["reference"],
            }
        case "reserve":
            return f"/v1/reservations{query}", {it: body[it] for it in body if it != "purpose"}
        case "accept":
            return f"/v1/reservations/{body['of']}/accept{query}", {"amount": debit["amount"]}
        case "reject":
            return f"/v1/reservations/{body['of']}/reject{query}", None


class Recorder:
    def __init__(self, plan, folder, name):
        self.plan, self.name, self.numbers = plan, name, itertools.count()
        self.file = (folder / f"calls-{name}.jsonl").open("w")
        self.idle = {port: [] for port in plan["gateways"].values()}
        self.watcher = asyncio.create_task(self.watch_for_stalls())

    def write(self, line):
        self.file.write(json.dumps(line, separators=(",", ":")) + "\n")

    def close(self):
        self.watcher.cancel()
        self.file.close()

    async def watch_for_stalls(self):
        """Time that this process loses is not held against the product."""
        while True:
            before = now()
            await asyncio.sleep(0.02)
            if now() - before > 0.12:
                self.write({"stall": self.name, "start": before + 0.02, "end": now()})

    def new_ask(self):
        """A name for the calls that try for one answer."""
        return f"{self.name}/{next(self.numbers)}"

    async def ask(
        self,
        kind,
        gateway,
        path,
        *,
        ask=None,
        until=is_settled,
        stay=False,
        patience=1e9,
        **details,
    ):
        """Repeats a call until it is settled, moving to the other gateway when one fails.
        Returns the last call."""
        ask, began = ask or self.new_ask(), now()
        while True:
            call = await self.call(kind, gateway, path, ask=ask, **details)
            if until(call) or now() - began > patience:
                return call
            if not stay and (call["status"] is None or random.random() < 0.3):
                gateway = twin(gateway)
            await asyncio.sleep(
                random.uniform(0.5, 1) if call["status"] == 429 else random.uniform(0.1, 0.3)
            )

    async def call(
        self,
        kind,
        gateway,
        path,
        *,
        shards,
        ask=None,
        method="GET",
        key=None,
        body=None,
        seen=None,
        token="spend",
        **notes,
    ):
        """One call. `shards` are those that its answer needs, and `key` is the request that it
        is about. Each line of a batch's answer is kept in `lines`, with the time that it came."""
        call = {
            "ask": ask or self.new_ask(),
            "kind": kind,
            "gateway": gateway,
            "method": method,
            "path": path,
            "shards": shards,
            "key": key,
            "body": body,
            "seen_sent": seen,
            "start": now(),
            "status": None,
            **notes,
        }
        headers = {
            "Idempotency-Key": key if method == "POST" and "signatures" not in path else None,
            "Tallyport-Seen": seen,
        }
        writer = None
        try:
            async with asyncio.timeout(CALL_TIMEOUT):
                reader, writer = await self.connect(gateway)
                status, fields = await self.send(
                    reader, writer, gateway, method, path, headers, body, token
                )
                if "ndjson" in fields.get("content-type", ""):
                    await read_lines(reader, fields, call.setdefault("lines", []))
                    content = b"{}"
                else:
                    content = b"".join([part async for part in parts(reader, fields)])
            call["status"] = status
            call["answer"] = parsed(content, fields.get("content-type", ""))
            call["seen"] = int(fields.get("tallyport-seen", 0))
            if fields.get("connection") != "close":
                self.idle[self.plan["gateways"][gateway]].append((reader, writer))
                writer = None
        except BROKEN as error:
            call["error"] = type(error).__name__
        finally:
            call["end"] = now()
            self.write(call)
            if writer:
                writer.close()
        return call

    async def batch(self, gateway, transfers):
        """Sends a batch, and writes each transfer down as the call that its line stands for.
        Each of `transfers` has a `kind`, a `key`, a `body` and `shards`."""
        body = {"transfers": [it["body"] | {"idempotency_key": it["key"]} for it in transfers]}
        whole = await self.call(
            "batch", gateway, "/v1/transfers/batch", method="POST", body=body, shards=[]
        )
        lines = {line["index"]: (at, line) for at, line in whole.pop("lines", ())}
        if whole["status"] == 200:  # That says nothing of a transfer without a line.
            whole["status"] = None
        calls = []
        for index, transfer in enumerate(transfers):
            call = whole | transfer | {"ask": self.new_ask(), "path": "/v1/transfers"}
            if index in lines:
                at, line = lines[index]
                answer = {name: value for name, value in line.items() if name not in LINE_FIELDS}
                call |= {"end": at, "status": line["http_status"], "answer": answer}
                call |= {"seen": line["seen"], "error": None}
            self.write(call)
            calls.append(call)
        return calls

    async def connect(self, gateway):
        """Cooperatives that share a gateway's process share its connections too."""
        port = self.plan["gateways"][gateway]
        while self.idle[port]:
            reader, writer = self.idle[port].pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)

    async def send(self, reader, writer, gateway, method, path, headers, body=None, token="spend"):
        """Sends a call, and returns the status and the headers of its answer."""
        path, body = as_sent(path, body)
        content = json.dumps(body, separators=(",", ":")).encode() if body else b""
        kind = body and "application/json"
        if "xml" in (body or {}):
            content, kind = body["xml"].encode(), "application/xml"
        headers = headers | {
            "Host": "127.0.0.1",
            "Content-Length": len(content),
            "Content-Type": kind,
            "Authorization": "Bearer "
            + self.plan["tokens"][cooperative_of(gateway)].get(token, token),
        }
        head = "".join(
            f"{name}: {value}\r\n" for name, value in headers.items() if value is not None
        )
        writer.write(f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + content)
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        return int(first.split()[1]), {
            name.lower(): value.strip()
            for name, _, value in (line.partition(":") for line in lines)
        }


def parsed(content: bytes, kind: str) -> dict:
    if "xml" in kind:
        return {"statuses": iso.statuses_in(content)}
    return json.loads(content) if "json" in kind else {"hex": content.hex()}


async def read_lines(reader, fields, lines):
    rest = b""
    async for part in parts(reader, fields):
        *whole, rest = (rest + part).split(b"\n")
        lines += [(now(), json.loads(line)) for line in whole]


async def parts(reader, fields):
    """The body of an answer, as it comes."""
    if fields.get("transfer-encoding") != "chunked":
        yield await reader.readexactly(int(fields.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
    await reader.readexactly(2)
