# Five bugs that the first review of the ledger found

**Topic.** Testing and measuring.

**Finding.** Reading the ledger found five bugs that its tests had missed. None moved money wrongly, but two let a lying leader
stop a replica.

**Status.** Record. All five are fixed. [Later bugs](bugs.md) have a list of their own.

**Key numbers.** Each of the five was confirmed by a test that failed before its fix. Scripts, random schedules, the model check
and the fuzzers found no more.

## The bugs

| Bug | Fix | Test |
|---|---|---|
| A ticket is unique on the final chain only. A lying leader could show a slow replica a branch that had lost, with a genuine yes for the winner's use of that ticket. With colluding payers the credit overflowed, and the replica stopped. | Credits saturate. Such a branch can never be final. | `a_vote_meant_for_a_rival_branch_does_not_stop_the_replica` |
| A block time near 2^64 overflowed the check of an id's date. | The sum saturates. | `a_leaders_absurd_time_does_not_stop_the_replica` |
| A snapshot padded with empty pages had the right root, so a liar could inflate a peer's memory and make its snapshots differ from the others'. | Refused. | `a_snapshot_padded_with_an_empty_page_is_refused` |
| Maps decoded in any order, so a snapshot had many encodings. | Borsh's `de_strict_order`. | `a_snapshot_with_its_undecided_transfers_out_of_order_is_refused` |
| A setting above the manifest's first table was silently ignored, because serde's `flatten` bypasses the inner type's `deny_unknown_fields`. | The outer type denies them too. | `an_edited_rule_or_an_unknown_setting_in_the_file_is_noticed` |

For the first bug, a vote could have named the request's digest instead. That would add 32 bytes to a vote
of 10, to protect a block that is thrown away in any case.

The scripts, the random schedules, the model check and the fuzzers found nothing further. The model's
first form, with every old acknowledgement among three shards, had not finished after 70 s. With
acknowledgements left to the drain it took under a second, so they are varied on two shards only
(`cargo test -p tallyport-ledger model:: -- --nocapture`).
