# H17. A repeat of a transfer across many shards got its receipt late, or never

**Status.** Fixed.

**How it showed.** A gateway repeated a payroll whose commit had left the replicas' memory. With scripted replicas, in simulated time, the
receipt took 12 to 17 s across 10 or 40 shards. Across 142 shards with two silent replicas each, it never came.

**Cause.** Such a repeat must dial every other shard. A lookup could dial them all at once, but a submission queued for four links. A link that had not answered
in 1 s was closed, however long a dial takes, and at the deadline of 15 s all proofs were thrown away.

**Fix.** In [`wait.rs`](../../crates/client/src/core/wait.rs) and [`visits.rs`](../../crates/client/src/core/visits.rs):

- Whether a call queues depends on the commit, and not on the kind of call. It does not queue once a commit that is older than the call is 3 s old, or
  once a commit across more than four other shards is 3 s overdue. Its links then take none of the four places, and are not closed to make room.
- A link's stay, and the time between such dials, include four round trips.
- A call that ends in flight [leaves its proofs](../../crates/client/src/core/leftovers.rs) to the next call with that id.

The four cases that failed now take 0.5 to 2.4 s. With 142 shards 200 ms apart, two silent replicas in each and searches of 3 s, the receipt takes 8.4 s.

**Tests.** All of [`visits.rs`](../../crates/client/tests/client/visits.rs).

**An attempt that failed.** At first the second round of dials asked only one more replica of each shard. Two silent ones then cost three rounds, and the last case took 10.2 s.

**Cost.** A gateway that repeats old transfers can have a link to every replica of their shards, until 5 s after its last question. So a shard that has stalled for
over 15 s draws seven links from each gateway that waits for it, where it drew four. New transfers to a few shards still queue for four links, since a slow
network makes all of those overdue at once. A client keeps up to 8 MiB of proofs.
