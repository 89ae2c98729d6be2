# The users' manual is written for a bank's engineer

**Topic.** The code.

**Status.** In force.

## The problem

A review of 0.2.0 found that a newcomer could not read the documents. They used private words without defining them, such as *withdrawal* for a cancellation, which a banker reads as taking money out.
Each fix had added a clause, so pages stated every corner case at the weight of the main rule. Many sentences were short because they lacked a subject.

## The options

| Option | Verdict |
|---|---|
| Shorten the sentences, and keep every fact | The old pages show where this leads: the reader has to guess. |
| Move the receipt's specification out of the manual | It would have saved 4,600 words in the count and nothing for a reader. Only the description of the test vectors moved, to [their folder](../../vectors/README.md). |
| Keep full sentences, and drop what another source states better | Chosen. `/openapi.json` has the fields, `--help` the flags, and module comments the mechanisms. |

By `wc -w`, the 17 pages for users went from 27,526 words at `61b9ab97` to about 18,200.

**A wrong guess.** The first draft was 17,700 words and looked complete. Reading it against the [promise list](../../testing/outside-check/promise-list.md) showed that it had dropped a number of promises
that tests check, such as "a batch that is refused sends nothing". They went back in. The independent test, by a language model, also found one sentence that promised too much: a payroll that 0.1.0 had only had declined leaves no trace, so it is paid, once.

No engineer from outside the project has read the new pages.

## Details that left the manual

These still hold. They are too rare or too internal for the manual, and no module comment has them all.

**The gateway**

- A 402 for a late dated key is a 503 while the shard cannot show its date. From 30 s of clock error on, a key that is late only by the gateway's clock gets `clock_wrong`.
- In format 2 a key that is early is held until it is 10 s early, and the limits for cancelling a future-dated request are 10 s. A joint transfer that is cancelled in its key's last 12 s ends as `unsigned`, and its receipt shows `expired`.
- A joint transfer is also `unsigned`, with an `account_at_fault`, if a co-payer's key is replaced after it has signed. A gateway that had all signatures in time keeps sending the transfer after its key has expired.
- A request that had a 202 ends as `too_late` if it is kept from its home shard for over a minute while that shard takes many others. A `GET` by id is then a 404.
- The outcome of a key that is over 60 s old may be only in the archive. If it has not come in 8 s, or in a `wait` of over 15 s, the answer is a 503. A pending request's receipt is awaited for 5 s.
- A repeat of an undated key needs a block, so it waits at least 3 s. No undated key equals an ISO 20022 id. A successor shows an inherited outcome as `unknown`, since it has no receipt.
- A batch is refused whole if the gateway is behind when it arrives, even if it is a repeat. Metrics count its lines under the route `batch_line`.
- A `Tallyport-Seen` of an undone block is accepted, and costs each read a liveness proof until the shard reaches that height.
- If a header cannot be written within 5 s, answers do not wait for it, and the gateway is a witness only while it runs.
- The cooperatives of one provider take turns to store the shard's header, so a folder that leaves its neighbours may lack the last few blocks. One whose key is replaced elsewhere does not hold up the others.
- A new network coalesces wake-ups if its sites are distant or its blocks are at least 30 ms apart. It then has `send_ahead_ms = 5` and `read_ahead_ms = 3`.

**ISO 20022**

- A reuse of an id that is still kept counts as its latest copy, and is `AM05` if the first use paid over five days earlier. A shard frees expired ids at 128 a block.
- A successor cannot check `OrgnlEndToEndId` for an inherited id, and answers `AM05` for a return that paid on the earlier network.
- The register of format 2 takes 320 ids at a time, and frees one 15 minutes after its five days. If 0.2.0's `archive prune` may have deleted a part of it, unknown ids are `PDNG` until that part is five days old.
- A camt.053 with `CLBD` has the same `Stmt/Id` at every download. A UUID loses its hyphens there, and a character that XML cannot hold is U+FFFD. A return's family is `ICDT` for the payer and `RCDT` for the payee.

**Others**

- A return weighs as much as 64 simple transfers, and one more for each header in its proof beyond 64. Each 128 bytes of encrypted names weigh one leg.
- A bare reservation id means the cooperative's own reservation, but an answer goes to one of which it is the payee. An id that several payers have used gets a 400 that lists their names.
- A cap of 0 counts as used up for `NetDebitCapNear`, unless the others owe the cooperative. Each payer of a joint transfer is checked by its own shard.
- A `--successor` whose file has lost its column `tallyport_network` needs `--exponent`, unless its currency has two decimals.
- A webhook's `--after-entry` from an earlier network does not count on a successor. A gateway that is killed repeats about the last second of events.
- `archive rebuild` and `deploy restart` draw conclusions from silence, so they give a shard at least 5 s whatever `--timeout` says.
- In format 2, the rules by which a wrong date changes a period are in [`calendar.rs`](../../crates/client/src/statements/calendar.rs).
