# S11: one cooperative filled a stream with the prepares of aborted payrolls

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
