# A leader's vote is passed on only when peers disagree, which catches equivocation for free

**Topic.** Consensus and the pacemaker.

**Decision.** A replica that hears a vote for another block than the one that the leader showed it sends that voter the leader's
signed vote. The voter then holds two conflicting votes of the leader, which prove equivocation.

**Status.** In force.

**Key numbers.** An honest view costs no message and no signature check. Passing on every leader's vote would cost 36 more
messages in every view.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

The engine reports a replica that sends it two conflicting votes. That catches only a careless
liar. A leader who shows three peers one block and three another gives no replica two votes, and
neither block gets a certificate that could give it away. The engine also ignores a peer for a
while once it has caught it at anything.

## Options

1. **Use the engine's reports.** Free, and blind to the attack that matters most.
2. **Pass on every leader's vote.** Catches it, for 36 more messages in every view of every shard.
3. **Pass it on only on dissent.** In a view that stalls, everyone hears every vote. One that hears a vote
   for another block than the leader showed it sends that voter the leader's signed vote, and the
   voter then holds both. An honest view costs no message and no signature check, only a map of the
   latest votes. If one of the blocks becomes final, whoever was shown the other tells everyone.

The third was chosen, and is in `crates/replica/src/consensus/equivocation.rs`. It looks at votes before the engine does, so it also
catches all that the engine would, and the engine's reports are not used.

Notarizing one block and finalizing another is not a conflict: a correct replica does that when an
equivocating leader showed it the block that lost.

A replica keeps one proof against each peer, in memory. `tallyport status --proofs FOLDER` saves
them. `tallyport verify` exits 1 on a valid one, as it does on the receipt of an abort, so that no
script can take it for proof of payment.
