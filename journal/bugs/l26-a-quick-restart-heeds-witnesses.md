# L26: a quick restart asked no witness

**Status.** Fixed.

**Found by** reading, and admitted in SECURITY.md. An independent test, by a language model, carried it out on real processes of `390b6090`.

**How it showed.** One replica had an old disk, and two were put back with their markers. Two others had missed a commit, and restarted within 30 s. Their store had its block, yet all five voted, and the commit was undone. With three markers put back, a running gateway did not help either.

**Cause.** A replica that went on by its marker asked its witnesses only if three peers asked to rejoin. A peer with a marker never asks.

**Fix.** In [rejoin.rs](../../crates/replica/src/sync/rejoin.rs):

- It asks its store and the other shards at once, while it votes. Until it has signed a final block, it votes for no block while it lacks one that anybody has shown.
- A peer that says that it is back counts like one that asks to rejoin. So if four start together, they wait for their witnesses whatever their markers say.

Waiting for the witnesses before every quick restart was not built. A shard with two liars needs each restarted replica, so each restart would stall it for 0.6 s or more.

**Tests.** `witnesses::a_quick_restart_heeds_its_store_though_no_peer_doubts_its_disk` and `five_quick_restarts_at_once_wait_for_a_slow_store`.
Three of `markers::` expected a replica that is cut off to vote although its store had later blocks, which is this bug. They now give it an empty store.

**Cost.** A quick restart makes four small requests to its store, and sends a frame to each replica of the other shards. A shard whose processes all restart at once waits about 0.6 s, and [1.6 s](l10-silence-proves-nothing.md) if a witness is silent.

**What is left.** If liars hide that they have started, a replica can vote in the moment before its store answers. The answer then stops it, or proves the fork.
