# T88: a slow shard, or a stalled handover, got a healthy shard's own payments refused

**Status.** Fixed, with the limits below.

**Found by** an independent test, by a language model, at `61b9ab97`.

**How it showed.** One shard's syncs took 90 ms longer. A cooperative on another shard made 600 payments a second to it with `full_vote`, and 20 a second between its own accounts. Of those 20, 19 to 50% got a 429.
In a second case a handover was cut off after the move. A cooperative that paid the mover 150 times a second had 65 to 72% of its own local payments refused.

**Cause.** Home's window counted a request until home decided it, whatever it waited for. Its size came from the quick requests, and the slow ones filled it. Only a shard that had stopped altogether was excused, and a mover on home's own shard had no window.

**Fix.** [A request leaves home's window once others show that it waits for something else](../decisions/each-wait-counts-where-it-is-caused.md), and a moving cooperative has a window of its own.

**Cost.** Under overload of home itself, the longest wait is up to about a second longer in the simulator, for about 3% more commits.

**Limits.** A transfer that visits both a slow shard and a healthy one still counts in the healthy one's window. Payrolls take their turns in one queue, so one that rests holds up the next.

**Tests.** `a_slow_shard_holds_up_no_transfer_that_avoids_it` and `a_cooperative_that_is_moving_holds_up_no_transfer_to_its_neighbours`, in the client's `bystanders.rs`.
