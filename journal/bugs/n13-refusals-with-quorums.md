# N13: transfers are refused while their shards have quorums

**Status.** Open.

**Found by** an independent listing of the promises, by a language model. A [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review) found that it had no marked test. **It is open.**

**How it showed.** The promise allows a refusal only before each shard has its quorum. A client that is offered ten times what a scripted, healthy shard starts refuses most of it.
It also refuses a little too much: 3,980 commit where the blocks have room for 4,000. `most_of_a_lasting_surge_is_refused_and_not_aborted` had been eased to allow that.

**The cause.** A client refuses by design under [overload](../decisions/overload.md). A certified abort takes a shard's time too, so no shard can decide an unbounded load in 10 s.
Why one block's room goes unused was not traced.

**No fix was tried.** A refused transfer was never sent, and can be sent again.

**The tests.** `nothing_is_refused_while_home_has_a_quorum` is marked. No block stays empty since [windows are measured](../decisions/bounding-the-debt.md), which `a_lasting_surge_leaves_no_block_empty_…` shows.
