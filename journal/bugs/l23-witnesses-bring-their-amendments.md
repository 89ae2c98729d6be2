# L23: after a change of seat, old disks ignored their witnesses

**Status.** Fixed.

**Found by** an independent test, by a language model, on real processes of `390b6090`.

**How it showed.** A seat changed hands, and a gateway confirmed a payment. Three replicas came back with disks from before the change, beside two that had missed it. They voted although the gateway, the store or the seat's new holder was up, and the same money paid twice.

**Cause.** They lacked the new term's keys, so its certificates counted as forgeries. A replica even told the gateway that it had seen the header, which ended the gateway's showing. The new holder spoke only once a second, and the wait was 0.6 s.

**Fix.** One rule: a header that cannot be checked is not an answer, and its witness is asked for the amendments. [One file](../../crates/replica/src/node/witnesses.rs) takes every header, whoever shows it.

- **A client** is told the replica's epoch, in place of an acknowledgement. It replies with the later amendments and the header. A header below one that the replica is already seeking is not checked, so that is not acknowledged either.
- **The store** gets an object `backup/term-EPOCH` as soon as a term has a block. A look that finds a header of an unknown term, and no such object, has failed and is tried again.
- **A peer or a nominee** is told the starting replica's epoch, and answers with the amendments and its latest finalization.
- **A newcomer that the old disks have never heard of** offers them news once its dial has gone unwelcomed for 250 ms, and not after the dial's 3 s. No test times that.
- **The proof of an amendment is a header too.** If it is of the replica's own shard it counts, whoever brought it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a replica ask a client? | With an enactment that has no amendments, which 0.2.0 ignores. The reply is a step that 0.2.0 already follows | A new message: a gateway of 0.2.0 shuns a replica whose frame it cannot decode |
| Should a client send its amendments unasked? | No | Up to 2 MB on every link |
| Should an unchecked header stop a replica? | No | Any cooperative, or a spoiled store, could then stop a shard with a made-up view |
| Where does a store have amendments? | In one object for each term | Its snapshots have them, but a later change is only in shipped blocks, and its proof would take executing those. One object for all terms could be overwritten by a replica that is behind |

None of the rejected ones was built.

**Tests.** In the shard's `witnesses::`, `each_witness_stops_disks_from_before_a_change_of_seat` has five witnesses. The next three have a rekey, replaced keys, an admission, an address, an auditor, a suspension, a council, and disks from before and after a resume.
Also `a_header_that_cannot_be_checked_is_not_acknowledged_…`, and the client's `a_replica_that_names_an_earlier_epoch_…`. An amendment of the format is not among them, since this release makes no block after one.

**Cost.** One object in the store for each change of seat, written again each minute. No message and no stored encoding has changed.

**What is left.** A gateway of 0.2.0 brings no amendments, and a store has the object only once this release has run on it. A client cannot bring over 1 MiB of amendments, which is one frame.

**An independent test, by a language model,** put old disks back on real processes after an admission, `replace-key`, two rekeys, two changes of seat, an address, a timing, rules and a resume. A gateway or a store stopped them each time.
In 88 random restarts, reboots and outages, half of them beside 0.2.0, no transfer took over 2.6 s. It found [L44](l44-the-marker-knew.md) and [H50](h50-a-store-kept-a-fork-alive.md).
It also ran the 21 new tests of L10, L23, L24, L26, L35, L36 and N29 on the code from before those fixes, and 19 failed. One of the others is L36's known issue, and `and_images_from_the_moment_of_a_resume` guards what already held.
