# H42. Two liars and a retired key stranded the replicas that had missed a change of seat

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Two replicas were down while a seat changed hands. Two liars and the retired key then ran from copies of their earlier folders, and reached those two first.
The five made blocks final in the old term. The two never followed the shard again, even after a restart, and it stopped when the liars fell silent.

**Cause.** A replica that has not heard of the change cannot tell that its term is over, so nothing can prevent those blocks. But it then held to them: a conflict was a fork, and a snapshot had to be higher than its tip.

## The fix

A later term's final block [supersedes](../../crates/replica/src/chain/terms.rs) a tip that a retired key has signed. The true chain always has the latest term: three correct holders began that term from the true last block, and a rival would need one of them.

| What was false | What happens to it |
|---|---|
| The state | The replica fetches a snapshot of the later term, even a lower one, when a peer's blocks do not go on from its tip |
| A halt for the fork | The proof moves to `fork-superseded`, before any snapshot is taken |
| The history | It is [held against the new catalog](../../crates/archive/src/history/review.rs) after every jump from such a tip, since a replica whose peers have pruned their logs never sees the conflict. Nothing goes until its replacement is proved |
| Blocks that a liar offers for a gap | A segment with a retired signer must add up to the catalog's summary. Certificates alone had been enough |
| The backup | A head that the chain has given up is passed over, so the next turn writes a snapshot |

Retired keys gain nothing. The later term's certificate passes the checks that any snapshot's does, so it needs a correct present signer. A tip of the latest term yields to nothing.

| Option, not built | Against |
|---|---|
| Empty the disk and start again | That gives amnesia, which ends only once the shard has moved on. With the liars silent it needs these two for that |
| Believe no certificate with a retired signer | The misled did not know of the retirement. And every ending has the leaving key's signature, if two liars want that |
| Drop all local history at the jump | A replica that was only behind may have the last copy of some |

**Test.** `replicas_that_two_liars_and_a_retired_key_have_misled_catch_up`, and three tests whose names begin `misled_replicas_give_up`. Those put payments on both chains, and keep the liars silent.
[The script](../scripts/core/abandoned-block-after-a-seat-change.sh) fails on 0.2.0, and passes now.

**Cost.** A replica that jumps over a change of seat may fetch one segment twice. Two new files can appear in `data`, `fork-superseded` and `history-in-doubt`, which 0.2.0 does not read.
If more than two replicas fail and a shard truly forks, and one branch then retires a key that signed the other's tip, the replicas of that other give it up. Clients already ignored such a proof.

**What is left.** Until it sees the later term, a misled replica answers from its false chain. Its false shipments stay in its store until later snapshots outdate them.

An independent test, by a language model, showed that both of those did harm, as [W100](w100-a-misled-voucher.md) and [L51](l51-a-false-backup.md), which are fixed. It also found [H74](h74-misled-before-the-next-term.md), which is open, and [W109](w109-a-fork-without-an-alarm.md), which is fixed. The planted bug `keep-a-false-history` failed its test.
