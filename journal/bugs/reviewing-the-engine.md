# A second reading of the engine and of tags on heads: an absent leader could be fooled in every turn

**Topic.** Bugs.

**Status.** Fixed.

[Our own Simplex](../decisions/the-fixed-cost.md) replaced a library, and followers began to take slices on [tags alone](../../crates/protocol/src/evidence.rs).
The model checks only `rules.rs`. So the rest was read against the library's specification, for what the model takes for granted:
the disk, signatures, memory and lost messages. The reading found no way to fork a shard, to forge a slice or to stop a shard for good.

## Found

| Problem | How we knew | Fix |
|---|---|---|
| A liar of another shard could waste every turn of a leader that had missed one. A leader doubted its tags only on hearing a vote to nullify, and the votes against an absent leader go only to its stand-in. Each wasted turn kept it absent | Four absent leaders were sent slices with true tags and false certificates. In 4 s they lost 8 views, and two of them lost all three turns. The promise is one view each | A leader also doubts when its view ends without a notarization. They now lose 4 views. A view that goes well costs no further check |
| All missing views shared one turn through the peers. With five views missing, each try for a view went to the same three peers | With two views missing, three tries made 10 of the 12 possible questions | Each view has its own turn, and three tries reach all six peers |
| The upgrade and a rejoining replica gave the engine their certificates in a peer's name. A liar in that seat could have itself muted, and the certificates would be dropped | By reading only. Peers repeat certificates, and no test shows a stall | They are given in the replica's own name |
| Since rekeys, the simulator excused `not_signed` for any payer that had replaced its key, however long before | By reading | Only keys that the payer has had since the request started excuse it |

The first test of the fooled leader passed without the fix. It had one absent leader, which heard no vote to nullify, but proposed
only once in the 4 s. The likely reason is the bench, which holds at most two leaders, so the test now has four.

A tag names its block's view, where it used to cover the vote. So the rule that a repeat brings no tags has become a rule of safety:
three correct replicas' tags from three nullified views would pass for a quorum. The rule was there, and now has a test.

## A vote that seemed to leave before its block was durable

On `6cdb3370`, `tallyport-lab sim --in-turn --seed 1` said so of a leader in view 212. A probe showed that the block was on its disk, but had
never been sent, so the simulator did not know what to look for. A slow disk had held that leader's vote for view 205 until it had built for 212. That vote
then cleared the note that block 212 was to leave with its own vote. With only the change to `ballots.rs` from `7fe888fa`, the seed reaches the same point and passes.

## Tests

[`scripts.rs`](../../crates/replica/src/consensus/engine/scripts.rs) runs one engine on a real log. Fourteen [planted bugs](../../testing/planted-bugs/README.md) were added, and each
was planted by itself and caught. `skip-a-live-view` survived at first: with two skipped views, none lies between the first and the last. The test now skips three.

## Left as it is

- A follower asks for whole proofs once in a view. If the question or its answer is lost, and the quorum needs that follower, the view runs out.
  That takes spoiled tags and a lost message together.
- Format 1's journal has a fixture only for a view that was finalized. The numbers for a vote to nullify and its certificate were compared with the library's source.
- If the later of two such blocks is heavy, the earlier vote can still leave without its block. Its view is long over, so only the simulator could mind. No seed has shown it.
