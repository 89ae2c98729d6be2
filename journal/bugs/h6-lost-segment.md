# H6: one lost segment kept a replica out for ever, in silence

**Status.** Fixed.

**How it showed.** A shared store lost one segment. A replica that had been killed under load, or had lost its snapshot, never jumped, and logged nothing.

**Cause.** A peer named only its latest stretch of history without a gap, and the asker wanted one that reached back to its own open segment.

**Fix.**

- A peer whose latest stretch does not cover the blocks at risk is asked about just those, with `WantCustody`. It reads up to four segments from its store for one answer.
- Only logged blocks that follow from the replica's tip are at risk. One without its snapshot can execute none of its log, and is a fault already.
- A peer also vouches for a segment that it once proved in its store, and that the store has lost. The store could as well have lost it just after the answer.
- A jump that is refused for 10 s is logged, and the runbook says what to do.

**Tests.** `custody::`. Asking about just the blocks at risk was not enough for `a_replica_comes_back_although_the_very_segment_of_its_last_block_is_lost`, which needs the third point.

**What the first fix missed.** Every sixteenth segment carries the index of those before it. If that one was lost, and the peers were restarted together, they could not tell which segment had the
blocks at risk, and never vouched for them. They now vouch for the whole run if each of its segments is held, or was until the store lost it.
`custody::a_replica_comes_back_although_the_lost_segment_had_the_index_of_its_last_block` shows it.

**What the second fix missed.** The segment of the replica's last logged block is lost for good, and four of its peers have had new disks since. They never held the segment, and look just like peers that
liars have led over it, so the replica waited until it was given an empty disk.

It now takes a *landmark* as a last resort, 2 s after its jump was first refused: a final block with work or a nonce in it, at least 64 blocks beyond its log. No correct replica votes for such a block
further than that from its final tip. Any two quorums share a correct replica, so one that had logged a block at risk had already gone past it. The first to do so either saw it final, or had three peers' word.
That is all that custody shows. A peer sends its latest landmark whenever its custody falls short.

Blocks with work were not enough, since an idle shard has none, and so nonces now obey the same depth. The replica that waits keeps sending its nonce, and so brings about its own landmarks.

`custody::it_does_so_even_if_its_peers_have_all_had_new_disks_since` failed before. `lost_history::only_a_true_landmark_beyond_the_working_depth_stands_in_for_custody` has the forgeries.
`comebacks::nonces_do_not_keep_a_deep_pile_from_becoming_final` fails if leaders put nonces in blocks that are too deep.

**What the third fix missed.** A landmark was only in memory, and a shard that needs the waiting replica's vote can make no new one. If it had been idle since its last snapshots, and came back from a power cut
with two peers down, it stayed halted. Each snapshot now writes the landmark into the log again. `custody::and_even_if_no_block_can_become_final_without_it` failed before.

**Cost.** Two new messages, and a record in the log that repeats one block for each snapshot. While 32 blocks or more are not final, a nonce waits for the first block after one is. A replica keeps one more block in memory. A liar can have a peer prove four segments for each question, which is charged to its share of that peer's time.
