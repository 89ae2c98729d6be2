# T23: a surge of payments to one merchant took over 4.72 s at a steady speed

**Status.** Fixed.

**How it showed.** `transfers_that_all_pay_one_merchant_are_decided_in_time` failed at `3b048bb` with a wait of 5,056 ms, against its bar of 4,720 ms.
The simulator is deterministic, and any change of timing makes a seed another run. Other seeds showed that the tail was older:

    tallyport-lab overload --shards 4 --cooperatives 40 --accounts-per-cooperative 1000 --opening-balance 1000000 \
        --workload one-merchant --rate 300 --surge 13500 --until 4 --seconds 9 --seed S

| Code | Seeds of 0 to 15 over the bar | Longest wait, ms |
|---|--:|--:|
| `a315713` | 0 | 4,647 |
| `136e28a` | 3 | 5,260 |
| `a89dbf2` | 4 | 5,260 |
| `c88790f` | 3 | 5,257 |
| `3b048bb` | 2 | 5,269 |
| The first half of the fix | 1 | 5,190 |
| Both halves | 0 | 4,158 |
| Both, with the fixes of T8 and T15 | 0 | 4,509 |

**Cause.** In seed 0 the slowest transfers stood 2 s in their client's line. The stream to the merchant's shard was by then over 2 s long, so its lease had lapsed. They took the full vote,
and so went through that stream twice. Two things had let the stream grow so long.

- What was earned at the merchant's shard grew threefold with *home's* spare room, until home called that shard behind. That came 1.2 s after its own headers had only a fifth to spare.
- A stream brings a cooperative's decisions in lumps. A lump was earned whole however long it had queued, so the client sent as much again, and the queue did not shrink.

Both were so at `a315713` too. The commits between were not bisected.

**Fix.** The other shard's own header comes with each of its decisions. Once that shard's blocks are half full, growth there falls with its spare room. Once they are three quarters full,
a decision that took over 1 s earns less in proportion. The allowance at home is as it was.

**Tests.** `deferring::another_shard_that_is_full_is_sent_no_more_than_it_has_decided_and_less_if_that_was_late`. The bar is back in `transfers_that_all_pay_one_merchant_…`, with its load and seed.
While the bar was in a marked test, the planted bug `no-allowance-abroad` survived that test: its longest wait was 6.7 s, and it had no abort, so only the bar could tell. It fails that test again.

**Failed attempts.** Seed 0 still took 4,933 to 5,132 ms with each of these turned off: the larger allowance for a shard that is behind (T10), leftovers and light streams (T8), and copies by the timer (T4).
To let growth fall from the first unused percent, and not from half, was no better: with both halves the longest of 16 seeds took 4,566 ms.

**Cost.** Less may be in flight to another shard whose blocks are over half full. The 16 seeds refused 19,062 to 25,278 of about 55,500, where seeds 0 to 4 had refused 20,400 to 24,752.
The full load on real processes was not run with this change.
