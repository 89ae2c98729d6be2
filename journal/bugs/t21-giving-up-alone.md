# T21: one replica gave up on a view, and the others waited for it in vain

**Status.** Fixed.

**How it showed.** Two replicas were down, and poor links had left the other five with different overtimes. The one with the least gave up on a view just as the links healed.
The rest waited all of theirs. A transfer took 42 s after a long run of views, and 48 s if the two had lost power during the stall. Nobody lied.

**Cause.** A vote to nullify cannot be taken back, and it left the view with no quorum. [An earlier rule](h9-slow-votes.md) had the others guess that from who was silent.
It could not count a peer that might only be slow, and it did not apply to long runs. One of its guesses had already let liars stop a shard.

**Fix.** That rule is gone, and no replica guesses who is lost. A replica does not give up while three peers that have overtime hold out. It says in `Waiting` that it is out of time, and can still vote.
Three such words count as three votes to nullify do. So the view either stays able to succeed, or ends for everyone.

A fuzzer found two more ways to wait in vain. For 200 to 600 s it lost messages, or delayed them by up to 12 s, by link and by kind, with two replicas down. Then the links healed.

| What it found | Transfer | Fix |
|---|---|---|
| A leader with a pulse and no overtime neither repeated its vote nor kept its block, while its peers waited for that | 18 s | A replica is in plain mode while three peers have overtime |
| The copy of a lost block was overdue, since its leader had seen no long gap, or had less overtime than its peers | 26 and 64 s | A view has no overtime once its block is overdue. So that this cannot cost a slow shard every view, a leader that has lost its last turn starts no request that would expire within overtime |

Before these fixes a transfer took 15 and 20 s after the healing in 2 of that fuzzer's first 80 runs. With them, none of 200 runs took over 4.25 s, nor did 70 more in which a replica also restarted.
In 90 runs of an older fuzzer, which only cuts links, none took over 2.25 s.

**Tests.** The last three of `lost_blocks::`, of which two were marked. They now heal the links when the hasty replica says that it is out of time, since it no longer gives up alone.
`lost_blocks::nor_if_the_lost_block_has_become_overdue` took 39 s without its fix.

**Failed attempts.**

- To give up only when five replicas are out of time is simpler. But the liars of four tests never say so, and their stalls then had no views at all. To count those who hold out needs no word from a silent peer.
- A replica must not hold back its vote from peers that are stuck in the view before, since the engine sends the certificate along with it. At first a peer counted as stuck if it spoke of an earlier view.
  On slow links that was often untrue, and two replicas gave up alone. A replica now holds back whenever it has that certificate at hand, and sends it to such peers.
- To leave out more requests after a long gap did not help the leader that saw no gap.

**Cost.** `Waiting` has one more byte, and a replica with no overtime may send it. A view that is lost in overtime takes one more crossing, which the replica takes off its wait.
While overtime is longer than a request lives, a leader that has lost its last turn starts no request, so a transfer may wait for one more rotation.

**Left.** A replica that has heard of at most two peers' overtime since its last pulse still gives up alone. So does one that has just started, but its return cancels overtime.
A leader that loses power in its own view, or just before, is still waited for all of overtime. No run of the fuzzer met either, and no test plays them.
