# S11: one cooperative filled a stream with the prepares of aborted payrolls

**Status.** Fixed.

**How it showed.** While one shard was slow for 0.6 s, a cooperative sent it payrolls that a third shard refused. After four rounds the stream
was full, and a neighbour's transfer was aborted.

**Cause.** A cooperative's share counted only its undecided prepares. The prepare of an aborted payroll stayed in the stream, and counted for nobody.

**Fix.** Each stream counts every cooperative's unacknowledged prepares and draws (`Asked`, in `crates/ledger/src/commit/room.rs`). The share is the
greater of that and the undecided weight, plus the credits. A sum would have halved the share of a cooperative that does nothing wrong.

**Test.** `attacks::piles::one_cooperative_cannot_fill_a_stream_with_the_prepares_of_aborted_payrolls`.

**What the first fix missed.** A prepare that a standing vote made needless took its room only once. If the vote no longer served when the other
shards had answered, the prepare was sent after all, and took that room again with no check. So 9,190 legs of one cooperative filled a stream of 16,384
to a healthy shard. Now the room for the message is taken when the transfer starts (`take_room`), and sending it adds nothing.
The test is `attacks::piles::one_cooperative_cannot_fill_a_stream_with_prepares_that_are_sent_late`.

**Failed attempts.** None.

**Cost.** The state and its snapshots have one more field for each stream. A transfer that waits for one shard takes twice the room it did
in the stream to another that gave a standing vote, which is what it takes on the full vote.

## The test of a flood of payrolls

`attack_22_a_cooperative_floods_a_stream_with_payrolls` failed 2 runs in 20 after these fixes. The test was wrong, and had been before them.

The other cooperatives were served in every run. What failed was the last assertion, that some payroll of the flooder's was aborted. No promise says so: it was
there to show that the flood had met a limit. But a payroll waits 2.5 s for room and the flood lasts 3 s, so only the tail of the queue is aborted, and sometimes none of it.
These runs were on four busy cores, with the old workload:

| Code | Runs | Payrolls aborted in a run, of about 270 decided | Median | Runs with none |
|---|---|---|---|---|
| a315713 | 31 | 0 to 94 | 19 | 1 |
| With the fixes | 15 | 5 to 51 | 19 | 0 |

The first repair put a payroll that was too old to wait into every volley. That changed the load under which the others are served, and one moment with a full window
was enough to pass, so it was undone. The flood is now what it was for as long as the others pay. Only afterwards, and only if nothing has been aborted, the flooder sends payrolls that cannot wait.
Every old assertion stands, and a new one shows the pressure directly: most of the flooder's commits must be in blocks whose headers call the other shard behind.

That share was at least 91% in 23 runs, three of them on two cores, and all passed. With the window and the cooperatives' shares taken out of the ledger, a neighbour's transfer failed in 3 runs of 3.
