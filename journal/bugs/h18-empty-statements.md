# H18. A busy account's statement stayed empty for minutes

**Status.** Fixed.

**How it showed.** The first of an account's 1,000 entries came after 4.6 s when a read took 130 ms, and after 215 s when it took 200 ms.

**Cause.** Each page began with 32 links backward. If those used up its 5 s, it ended before its read forward, so the reader walked the whole history from its end.

**Fix.** In [`account.rs`](../../crates/client/src/statements/account.rs), one step now has a turn of both ways, so no page ends between them. The links' turn also ends
after 250 ms, since at a distance a small read takes as long as a large one. What a read forward finds stays at hand for the next page.

A liar had a way to the same effect. It could be first with one extract at a time, and whoever is first is asked again. A read now goes on, and asks another replica every 250 ms, until it has
128 entries or all that it wanted, or for 2 s ([`sources.rs`](../../crates/client/src/statements/sources.rs)).

**Tests.** In [`statements.rs`](../../crates/client/tests/client/statements.rs): `a_busy_accounts_statement_begins_soon_at_a_round_trip_of_200_ms`,
`statements_arrive_at_a_distance_though_two_replicas_are_silent` and `liars_who_are_first_with_one_extract_at_a_time_do_not_slow_a_statement_much`.

**An attempt that failed.** Without keeping what a read forward had found, each page read some of it again, and the second test's statement took 30 s, against its limit of 25.

**Cost.** At a distance, a quiet account's statement reads forward more often: once for every two links at 200 ms.

## What the first fix missed

A statement that begins beyond the retention has no way forward, and only a quorum's answers show that. With a read forward after every two links, it asked for those again and again:
an account with some 70 entries took 61 s at 200 ms. A page now asks once. Such a statement's pages are still empty until the links have reached its first entry.
Test: `a_statement_does_not_ask_again_and_again_for_entries_beyond_the_retention`.

A liar that was first with 128 entries ended each read, and so kept its place. With blocks of 16 entries and a round trip of 200 ms, 16,000 entries took 25 s, where correct replicas need 2 s.
A read now goes on until it has all that it wants, or the entries of 128 blocks, which is what a full answer has. The same statement takes under 6 s. Test: `nor_do_liars_who_are_first_with_128_entries…`.
A correct replica's answer that ends early, as at 16 segments, is now followed by more questions in the same read, for 2 s at most.
