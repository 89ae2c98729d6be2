# L10: three old disks undid a confirmed commit

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model). It is fixed where a witness knows of the lost block. Where none does, no rule can help: see [the proof](#what-no-rule-can-tell). [Clients](l10-the-client-is-a-witness.md) have since become witnesses too.

**How it showed.** Replicas 3 and 4 were down while the other five committed a payment. Then 5 and 6 went down, 0 to 2 came back with disks from before the payment, and
3 and 4 came back. Those five went on without the commit. With real processes and `a315713` they did so although the store had the block, and although another shard had taken its credit.

**Cause.** A replica asked only its peers before it trusted its log, and four peers can be as forgetful as it is.

**Fix.** Once it is level with four peers, a replica asks [two more witnesses](../../crates/replica/src/sync/witnesses.rs), during the wait that it already had.

- **Its own store.** It reads the backup's head, any later snapshot or shipment, and the last segment. It votes only once it has the blocks that they certify. Its own signature in one, beyond its log, gives it amnesia.
- **Every other shard.** Each replica there says how many batches its shard has taken from this one, and how many of its own were acknowledged. A count that three of one shard state is true.
  The replica votes only once a final or [notarized](#what-the-first-fix-missed) block that it has accounts for those counts.
- `archive seed` marks amnesia if the state that it installs has the replica's signature beyond its log. The later state would otherwise hide that.
  A log that has never been used is not marked, so that seven new replicas can still be started from an archive.

Neither witness can keep an intact replica out. Each speaks of a block that is final, so three correct replicas have it in their logs. Each is heard once, so liars cannot move the target, and silence ends after 1.5 s.

**Trap.** The counts must not be held against the *final* state. A slice leaves before its certificate is synced, so after a crash of all seven another shard can know of a block that none of them knows to be final.
They would wait for ever. So a notarized block beyond the tip counts too.

**Tests.** `old_disks::` has each witness, a slow store, a store that hangs, fails or forges, two lying outsiders, and the trap. Also `archive::way_back::seeding_does_not_hide_that_a_log_has_lost_votes`.
On 14 real processes the shard stayed stopped with either witness alone.

`crashes::after_a_restart_no_balance_is_older_…` put all seven disks back to their beginning and left the store alone, so with this fix the shard rightly stayed stopped, and the test waited in vain for it.
It now empties the store too, which gives the gateway the same stale shard as before.

**Failed attempt.** At first the witnesses were asked at the start. A replica without peers then asked other shards for ever, and one that was merely behind read objects that its peers were about to give it.

**Cost.** A start makes four small requests to the store, one of them a listing of the backup, and sends a frame to each replica of the other shards, 70 every 100 ms at 40 shards.
That matters only if the shard needs the replica, since otherwise its nonce ends the wait. Then a store that hangs, or a shard of which fewer than five answer, lengthens the wait from about 0.6 s to 1.6 s, and four round trips.
At 40 shards the questions take 0.4 s. At first they took 0.8 s, which was part of [T25](t25-colluders-and-restarts.md). The other times are worked out, and were not measured at full size. Nothing changes for a replica that votes.

## What no rule can tell

Take two histories of a shard. Both are alike up to a moment T, at which 3 and 4 crash.

- **A.** The other five crash at T too. Later 0 to 4 start with their disks intact, and 5 and 6 stay down.
- **B.** The other five commit a payment inside the shard, and then crash. No write of it has reached a store that answers. Then 0 to 4 start with their disks as of T, and 5 and 6 stay down.

In both, each of the five has the same disk, and gets the same answers from its peers, its store and the other shards. The same time can have passed. So they act alike in both.
A has two faults, so they must decide new transfers within 10 s. In B they then do the same, without the payment.

To tell the two apart, every commit would have to leave a trace outside the shard *before* it is confirmed, and a restart would have to wait for that trace. A store that is down would then stop commits and
restarts, and it is promised to stop neither. Shipping sooner would shorten the 7 s and could not close them. A store or a shard that answers late looks, at the deadline, like one that never does.
The client has the certificate, but may never call again. `admitted::three_old_disks_do_not_undo_a_commit` is history B, and is expected to fail.

## What the first fix missed

The first fix took any logged block to account for another shard's counts, or else three peers' word for theirs. It did not look at notarizations. Each of these failed in `old_disks::`:

| Case | What happened | Test |
|---|---|---|
| Three disks still had the block, and had lost only their votes to finalize it | They gave up on its view, and went on without a batch that another shard had taken | `another_shard_is_a_witness_against_disks_that_have_lost_only…` |
| A peer had the notarization, and neither the block nor its certificate | The five went on without the commit | `a_peer_that_has_only_a_notarization…`, `so_is_one_that_has_it_only_in_its_log` |
| Three disks were lost, and only two of the other four had a block that another shard had seen | The runbook's steps no longer started the shard, since two peers' word was not enough. The first fix brought this halt | `another_shard_does_not_bar_the_way_out…` |

**Fix.** Only a notarized block counts. A replica logs its latest notarization in a record of its own, before any vote to finalize, and shows it to each peer that starts.
That peer [fetches the block](../../crates/replica/src/sync/leads.rs) if another shard has seen more than it has, or if the notarization has a vote that its log has lost. It votes only once it has the block, and its engine
starts with the notarization. A notarization gives no amnesia, which would return at every start and bar the runbook's way out.
The word of three peers is gone. So is the limit of 128 executed blocks, beyond which a log was taken to account for anything.

**Cost.** The log grows by about 400 bytes a block. Only a replica that repeats its vote to nullify, and has a later notarization, syncs for that record. A replica that lacks a block which another shard has seen fetches it before it votes, and not after.

**Counts name no block.** One replica alone learned that a block with one batch was notarized. The rest gave up on its view, and another shard took the one batch of a rival. Three disks from just before
the rival then came back, took the notarized block to account for the count, and sent a second, different first batch: `another_shard_is_a_witness_against_a_notarized_rival_with_as_many_batches`.
Now the other shard's replicas also name the view of the latest proof that they have verified, and the block must be of that view or a later one, so it descends from the proved block.
Three correct replicas have logged such a notarization, as for a count. `five_intact_disks_go_on_with_…` and `they_also_go_on_when_…` guard that side, with kills and power cuts. An answer grows by 8 bytes.

## A witness that has restarted too

**How it showed.** A replica kept that view only in memory, and only if it had checked the block that took the slice. Once the other shard had restarted, only its counts spoke, and the notarized rival satisfied them.

**Fix.** Each delivery names the view of its proof, and voters check that. The ledger keeps the latest for each stream. A replica answers with the latest view in its state, in any logged block beyond its tip, or in its memory.
The log matters because a crash of all seven can take the certificate of the block that took the slice. Three correct replicas still have that block.

**Traps.** A view that lasts could keep a shard out for good once it has [resumed](l12-void-after-a-resume.md) from an earlier block.

- `rebuild` takes a later view in another shard's state for a trace of a later block, as it does a later count. So no state has one when a shard resumes.
- The ledger keeps a view only if its delivery brings a batch or an acknowledgement. Any replica can fetch an empty slice of another shard's tip, so one lying leader could otherwise keep an idle shard's backup from ever being late enough.
- `rebuild --confirm` lets two replicas of each shard keep the old manifest. They could remember a lost block's proof, and with one liar they were three. The question now names the asker's signing id, and under another one a replica answers by its final state alone.

**Tests.** In `old_disks::`, `a_real_shard_names_that_view_after_a_restart_…` is the witness's side, `so_is_one_that_has_restarted_and_knows_only_its_state` the asker's, and `a_proof_that_it_has_not_acted_on_…` the third trap.
The second replaces `…_knows_only_its_counts`, whose witness was a script that always said view 0. It is now a real ledger, restored from a snapshot.
Also `audit::a_later_block_is_seen_if_its_proof_has_brought_news_and_only_then` and `attack_12_a_slice_names_another_view_than_its_proof`. No test has both shards real.

**Cost.** A delivery and each stream's state grow by 8 bytes, so by at most 312 bytes a block at 40 shards, with no new hash or signature. The wire format is version 5, and older logs and snapshots cannot be read.
`rebuild` also refuses if a block that the backup lacks has proved a repeated batch or a late acknowledgement to another shard. That block may have had no commit, and nothing can show it.

**What that missed.** A replica can log a delivery of a lost block, be down during the resume, and start with the new manifest. Until it had caught up, it named that void view under the new signing id.
Two liars made it three, and a resumed replica that heard them did not vote: `nor_is_one_that_it_had_logged_before_it_got_the_new_manifest`, which shows the witness's answer.
After a shard's resume, the log now counts only once the final state has a later proof of that shard. So for the first delivery after a resume, a witness that has restarted knows only what is final.

## Five answers were taken for a shard's

**How it showed.** A replica stopped asking a shard once five of its replicas had answered. If two of those were behind and two lied, the one that objected was not believed, and the two others that knew were
not waited for, although they would have answered within the 1.5 s. The shard forked: `a_shard_is_heard_out_while_its_silent_replicas_could_still_object`.

**Fix.** A shard has been heard once its silent replicas and its objectors together are fewer than three, or none is silent.

**Cost.** Two faulty replicas of a shard cannot make that three: `one_of_its_liars_that_objects_and_one_that_is_silent_cost_no_time`. If a correct one has seen more than the asker has, and others are silent, the asker waits as for any silent witness.

## What is left

A notarization reaches the disk with the next vote or its repeat, so a peer that restarts before that is no witness.
`forged_notarizations_keep_no_intact_replica_out` and `intact_disks_go_on_though…deep_in_a_pile` guard the other side.
