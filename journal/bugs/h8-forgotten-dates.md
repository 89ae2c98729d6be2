# H8: clocks that were put right kept a cooperative from paying

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model). This bug is narrowed, and what is left of it [has no fix in format 2](#a-second-look-at-no-fix).

**How it showed.** A shard and a cooperative shared a date that was an hour ahead. Once the clocks were right, and that date truly came, every new id was "forgotten", and got no certified outcome.

**Cause.** All but a cooperative's latest 16,384 ids went straight into a span of dates, which also refuses every id that is yet to be made in those dates. At the average full load of 125 ids a second, 131 s of a wrong date were enough.

**Fix.** A forgotten id first leaves a trace: its time, and 16 bits of the rest (`crates/ledger/src/ids/traces.rs`). A queue keeps 262,144, and only the earliest go into the spans, so those that are ahead of a corrected date stay.
An error now costs nothing more if its size or its duration is under 278,528 ids, which is 37 minutes at that load, and a day at 3 ids a second. The exception is a new id that matches a trace: one in 500,000 at that load, while the date is passed for the second time. It is `too_late`, and a new key pays.
Spans now have whole milliseconds, so they refuse all that their traces did, and no id becomes fresh again. A late key that was never used also gets a certified `expired` for 17 times as long, where it got `too_late`.

**Tests.** `attacks::misdating::a_request_has_an_outcome_once_all_clocks_are_right_again` and `dates::a_wrong_date_refuses_no_new_id_when_that_date_truly_comes` failed before.
`ids::an_id_that_was_once_forgotten_stays_so_as_traces_give_way_to_spans` guards the ids. Tests that are about spans now set an `id_limit` that leaves no room for traces, and the simulator draws none, a few or all.

**What is left, and why.** `dates::nor_does_one_that_lasted_for_more_ids_than_leave_a_trace` shows a longer error, and is marked as expected to fail.

- Until the clocks are put right, a run in which they have been ahead for a day is the same, input for input, as a run in which they are right. So home must forget alike in both.
- Home must refuse every id that it has decided. To refuse n random ids, and only one in 2^k of the others, takes at least n × k bits. So with bounded memory and enough ids, home refuses nearly every id of some past dates. A step back can make any of those the present.
- Nor can a step back open them again. Home cannot tell the used ids from the rest, and replicas may have said "never" of any of the rest, which is final.

**Set aside without a trial.** A second id for a key, bound to the new era, would let a key pay that had been called `too_late`, or that had paid under its first id. Asking history in each block would have the same flaw for `too_late`, and would make votes wait for an object store.
Raising `remembered_ids` has the same effect as traces, at four times the memory.

**Cost.** Up to 2 MiB of memory and of snapshot for each cooperative, and as much again if it co-signs that many requests: 20 to 40 MiB for a shard of ten. Blocks file traces 128 at a time, which copies and hashes about 32 KB. Old snapshots do not load.

With ten cooperatives' own traces full, and 80 withdrawals in a block, the median block executed in 86 µs, against 82 µs with no room for traces, and the 95th percentile in 467 µs against 108 µs.
With hardly any accounts, the snapshot grew from 2.6 MB to 23.6 MB. Encoding it, which holds up a replica's loop, took 28 ms against 1.6 ms. That is one run of the ledger alone on a busy machine.
A network at full load takes 37 minutes to get there, so no shorter run shows this cost.

**A test that had become weaker.** With traces, `drafts_forget_each_others_ids_as_final_blocks_do` made no span, and so no longer had an id that is remembered inside one. It now runs with room for no traces, a few and all.

## A second look at "no fix"

This was reasoning, and nothing was built. The count of bits holds, but the argument has two premises that are choices of format 2.

- **That home must answer from its state.** History is unbounded, and the certified catalog commits to every decision. A request could bring proof that the segments of its date lack its id, as a return brings proof of its credit. No vote would wait for a store.
- **That "never" leaves no record.** Replicas sign it for any unused id in a span, also of a date that has yet to come. So such a proof is not enough: its id may have been promised never to pay.
  Replicas cannot just hold back for dates that are ahead, since they say it while the wrong date still seems right.

So a fix needs "never" to be a recorded decision, and a new kind of evidence in blocks. Each changes what a block executes to, which takes format 3. Within format 2 the span is under every header, and no replica can admit the id.
Nor can a client avoid the span: an id dated before it expires after 60 s, and one dated after it waits.
