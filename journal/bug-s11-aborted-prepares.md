# S11: one cooperative filled a stream with the prepares of aborted payrolls

**How it showed.** While one shard was slow for 0.6 s, a cooperative sent it payrolls that a third shard refused. After four rounds the stream
was full, and a neighbour's transfer was aborted.

**Cause.** A cooperative's share counted only its undecided prepares. The prepare of an aborted payroll stayed in the stream, and counted for nobody.

**Fix.** Each stream counts every cooperative's unacknowledged prepares and draws (`Asked`, in `crates/ledger/src/commit/room.rs`). The share is the
greater of that and the undecided weight, plus the credits. A sum would have halved the share of a cooperative that does nothing wrong.

**Test.** `attacks::piles::one_cooperative_cannot_fill_a_stream_with_the_prepares_of_aborted_payrolls`.

**Failed attempts.** None.

**Cost.** The state and its snapshots have one more field for each stream.
