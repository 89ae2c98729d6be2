# An idempotency key with no date is a once-key

**Topic.** Format 3.

**Decision.** Any [key](../../docs/gateway.md#undated-keys) that is not dated names a [once-key](once-keys.md). Every call makes an attempt with a fresh id, follows the key's holder, and makes one more attempt if that holder was aborted for a passing cause.
[One function of the Rust client](../../crates/client/src/undated.rs) does that for the gateway and the command. The gateway keeps nothing of the key.

**Status.** In force.

## The problem

An independent test, by a language model that played a payment scheme's engineer, ranked this first among the gaps. An outbox has only its own id for a payment, and may first send it hours after its creation. None of the three keys that it could derive paid exactly once.
The bare id got a 400. With the time of creation, a key that was 100 s or three hours late was refused for good. With each attempt's time, **it paid twice**. The safe way was a table of attempts and keys, written before each call.

## The options

| Option | For | Against |
|---|---|---|
| A table of keys at each gateway | It needs nothing of the ledger. | A rival gateway or a new disk pays again. |
| A once-key that any abort spends, as in ISO 20022 | A key has one outcome. | A short outage of a payee's shard spends the bank's only id. |
| Read the key's record, and send only if it is free or retryable | A repeat needs no block. | A repeat would not prolong the key, and every new payment would wait for a read. |
| The dispatcher pursues a key, and not an id | A 202 would go on until it had an outcome. | It needs a second index and a second kind of record on disk, and the command would need the logic again. |
| **An attempt for each call, through the ordinary dispatcher** | A new payment takes one request, and the dispatcher is unchanged. | A repeat takes a block and a lookup. Repeats during an outage of home each stay open, and become void afterwards. |

Only the last was built. A dated key takes the path that it took before, after one `match`. We did not benchmark that.

## The rules, and the wrong guesses behind them

**A key belongs to its first body, even after a passing abort.** We first took it for unsafe to let a corrected body take the key over, but that twin of the model did not break. It is unsafe only beside calls that answer such a body with a 409, which is a final "no", and the twin now mixes the two.
So either rule would do. We kept the 409, since an id that is used for two payments by mistake should not have an outage choose between them.

**A 202 promises no date.** The first design put the attempt's `until` in every answer. A key that has paid on day 0, and whose repeat on day 6 is lost with its gateway, would then be promised until day 13 and forgotten on day 7. So only a decided attempt gives a date.

**All of a call's attempts have one `until`,** an hour beyond the seven days. The ledger never commits two such requests, whatever the clocks do. So a command that sleeps for a week between its two attempts cannot pay twice.
Each `POST` has a new `until`, so the Python client stops by itself after a day, by whichever of its two clocks has run further.

**`wait=0` waits 3 s.** Each repeat is a new request, and is pending at first. A caller that polled with no wait would never have heard an outcome. Deriving the id from a window of time was rejected, since it fails for anyone who polls more slowly than the window.

**The key is on line 1.** A passing abort must not look final anywhere, including `lookup`, `verify` and a `GET` by the attempt's id, which have only the receipt. A name is a hash, and cannot show that it is an idempotency key's. ISO 20022 uses line 0, so the line does, and the two can never collide.

**The problem's code is `attempt_aborted`, and the status is `retryable`.** Programs match on `expired` and `shard_unavailable` today, and then make a new key.

**Format 2's refusal is not final.** The old 400 said `never`. But a gateway that has not heard of the switch may stand beside one that has paid the key.

**What counts as a malformed time.** A key such as `1811754000/rent`, with seconds, was meant to be remembered for ever, and its author should hear that it is not. So a Unix time or a date before the first slash stays a 400. The price is that `2027-05-31/42` needs a prefix. `2027/42` and `20270531/0001` do not.

**A UUID's case is ignored,** as a UUIDv7's is. Two libraries that print one UUID differently would otherwise pay twice.

**A successor network** has its predecessor's records and no receipts. An inherited commit or decline is therefore `unknown`, another tag is a 409, and a passing abort is tried again. Until it has seven days of keys it takes none, by the same date as ISO 20022 goes by.

## How it was checked

[The model](../../crates/protocol/tests/models/undated_keys.rs) has three calls with two bodies, which may be killed at any step. Attempts arrive at any later time, and the record is dropped when it is due. The key pays at most once, and no body pays after a final "no".
Four twins break: one calls a passing abort final, one retries a decline, one replaces another body, and one promises a date while it is pending.

[Tests on real processes](../../crates/cli/tests/end_to_end/gateway/undated.rs) have rival gateways that are killed and wiped, a paused payee's shard, attempts that wait in a killed gateway's journal, clocks that are 30 days off, the switch from format 2, and a full table.
[Another](../../clients/python/tests/test_undated_successor.py) repeats a key at a successor. They found that `verify` still exited 1 for a passing abort, and that `--kye ID` exited 2, which is a final "no".

## What is left

- The outside check and the simulator's gateways send only dated keys. No test of the suite sends an undated key across a resume, or lets a real one lapse.
- A return whose credit has been pruned is a 404 when it is repeated with an undated key. `GET /v1/transfers?key=KEY` still finds it.
- A repeat of an undated key is not spared a 429, since a gateway cannot tell it from a new key without asking.
- `tallyport lookup` and the console take no undated key.
