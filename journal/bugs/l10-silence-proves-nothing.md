# L10 and L12: what the proof did not cover

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model) where no witness is heard within 1.5 s. [Not all of that](#what-the-proof-leaves-out) is covered by the two proofs, [L10's](l10-witnesses.md#what-no-rule-can-tell) and [L12's](l12-void-after-a-resume.md#what-no-rule-can-prevent).

**Problem.** The proof says that five replicas must go on within 10 s if nothing that they can hear tells old disks from intact ones. The product took more from that than it says.

| The product | The proof | Now |
|---|---|---|
| Gave gateways and the last two peers only 0.5 s | Allows any wait that leaves time for a transfer | If three or more start together, the wait is 1.5 s unless all six peers, the store and every shard have answered |
| Did not wait for a store that had failed | Says nothing of a store that works a second later | It counts as silent in that wait |
| Never asked again once it voted | Covers the first vote, and not going on for ever | It asks each second until it has every answer. A late header stops it or proves the fork, and a shard's lasting objection makes it rejoin |
| Took a header that it could not check for none | Assumes that no witness is heard | [L23](l23-witnesses-bring-their-amendments.md), [L24](l24-a-grant-without-its-rekey.md) |
| Asked nobody at a quick restart, or in the upgrade | The same | [L26](l26-a-quick-restart-heeds-witnesses.md), [L35](l35-the-upgrade-asks-its-witnesses.md) |

With three old disks, two signers are always down. So that case always gets the whole wait, and gateways get it too.

**Why not wait until the store and every shard have answered.** A shard with five correct replicas must decide its own transfers within 10 s, whatever else is down. That rule would break the promise after one power cut and one outage elsewhere, to guard against five faults.
It would not end the bug either: a commit inside the shard, from the last 7 s, has left no trace at those witnesses. It was not built.

**Failed attempt: 4 s.** That wait was built first, on the guess that 6 s were enough for the rest. The simulator then broke the 10 s within two faults: in 1 of 24 seeds with amendments, and 1 of 8 between distant sites.
In one more, a transfer was aborted as unavailable although its shards had quorums. That measures this design's margin, and does not prove that 1.5 s is the most. No value between 1.5 s and 4 s was tried.

**Tests.** In `witnesses::`, `five_that_start_together_give_a_gateway_the_whole_wait`, `a_store_that_answers_after_they_have_voted_proves_the_fork`, `another_shard_that_objects_after_they_have_voted_stops_them` and `and_images_from_the_moment_of_a_resume`.
`admitted::three_old_disks_do_not_undo_a_commit` is still the case without a witness.

**Cost.** Three or more replicas that start together while a peer or their store is down vote after 1.6 s. It was 0.6 s. Two liars can bring that wait on one correct replica that has rebooted, by saying that they have started too.
Two tests showed on five such replicas that another shard's liar, or a failing store, costs no time. They now show it on seven, and on one, with the same limits.

**What is left.** A late shard's counts name no block, so a fork that has since sent it as many batches goes unnoticed by that witness.

## What the proof leaves out

An independent review of the proof, by a language model, found it sound. It shows that two promises conflict if all that five machines hold goes back, memory too. Keeping the 10 s there is a choice. By reading, the review found that it does not cover these cases:

| Case | A rule that helps | State |
|---|---|---|
| The lost blocks are too young for the store, and the replicas were told to stop | A [last turn of the backup](../../crates/replica/src/node/backups.rs), after the last vote and answer | Built. A stop takes up to 2 s longer |
| A store turns up with the lost head after the fork | Each turn holds the head against the chain, proves the fork, and leaves the head | Built. The fork used to write over it |
| The lost blocks are too young for the store, and all five signers crash | Write the header to the store before each answer while two peers are absent | Not built. With a store that is down the answer must leave anyway, or the 10 s break. With one that works, each block of a weakened shard would wait for an upload |
| A kept slice makes money on a shard that can be reached | That shard bars the earlier branch before the five vote | Not built. It changes what a block executes to, so it takes a new format |
| A witness returns after the logs have moved on | Compare its header with the archive | Not built. It would only show the loss. The archive has no empty blocks, and a header does not count its own decisions, so the two headers often make no proof of a fork |
| An image is put back, with a reboot | A counter outside the image | Not built. It takes hardware, or a second disk and a second sync for each vote |

The tests of the first two are `the_store_knows_of_a_commit_that_came_just_before_an_orderly_stop` and `a_lost_head_that_turns_up_later_proves_the_fork_and_is_not_written_over`. Each failed without its rule.

The review's last case, a disk that is put back without a reboot, showed on real processes and is fixed as [L44](l44-the-marker-knew.md).
Waiting for all seven whenever three start together would also stop three old disks. That does break the 10 s, after a power cut with one dead machine, so the proof covers it.

An independent test, by a language model, tried the two built rules on real processes, and both held. Three images did not go on after their supervisors had been told to stop. A head that turned up proved the fork and outlasted restarts, and a resume then backed up as usual.
With a store that hung, `deploy restart` worked, and a stop took 2.0 s and gave up its backup. So the first rule helps only if the store takes the blocks within that time, which SECURITY.md had not said.
