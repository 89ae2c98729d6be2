# L12: after `resume`, a slice kept from the lost blocks made money

**Status.** Fixed. Old images remain, as L10.

**State.** Fixed by [fresh keys](../decisions/a-resume-is-an-amendment.md), which replaced the vouchers and most of the tests below. No copy or image can resume twice. Five images of disks that have resumed still do the same harm, as L10: see [the proof](#what-no-rule-can-prevent). It leaves out [a gateway that is up](l10-the-client-is-a-witness.md).

**How it showed.** Shard 0 committed a transfer to shard 1, whose leader kept the slice back. Shard 0 lost its seven disks, and went on from a backup
without that block. Shard 1 then took the slice. The payee was credited and the payer was not debited: 6,030 in a network of 6,000.

**Cause.** Nothing told anyone that the shard had resumed, so the lost blocks' certificates stayed valid. `rebuild` asked the other shards
what they had taken, but nothing kept them from taking more afterwards. The same certificates could stop one of the shard's own
replicas, or make it look caught.

**Fix.** The manifest records each [resume](../../crates/protocol/src/signing_id.rs): the shard, and the block that it went on from. A vote in any later
view is signed under a *signing id* that covers that record. Certificates, tags and proofs of equivocation are all checked through
that one digest, by replicas, clients and both verifiers. What was certified up to that block stays valid, and the network id does not change.

- **The other shards come first.** `rebuild` writes the new manifest, and no backup. `rebuild --confirm` writes the backup once five replicas of every other shard
  say that they run with that manifest, and a state that each shard has made since then shows no trace. Three of the five are correct, so no quorum is left for an old slice.
- `resume` refuses a manifest that lacks the record. A disk names its shard's signing id, so one from before the resume does not start after it, nor the other way round.
- `deploy join` takes a change in the resumes only with `--accept-resumes SHARD`. A coordinator could otherwise void a running shard's blocks in a routine change of addresses.

**Tests.** `resuming::a_slice_from_before_a_resume_makes_no_money` has one more line, in which everyone is given the new manifest. Without it the test
showed shard 1 the same state and the same slice as an honest delivery does, so no fix could have passed it. Also
`resuming::a_resume_voids_what_was_certified_after_its_block_and_nothing_else`, six receipts among the vectors,
`deploying::a_party_takes_a_resume_or_gives_one_up_only_when_it_says_so`, and in `archive::way_back::`,
`a_disk_and_a_manifest_must_agree_on_whether_their_shard_has_resumed` and `a_shard_that_lost_all_seven_disks_comes_back_with_all_that_it_certified`, which resumes twice on real processes.

**What the first fix missed.** `--accept-resumes` named no shard, and the refusal without it named only the first change. So beside one true resume a coordinator could
void a running shard's blocks, or drop an earlier resume, and every party took that by following the runbook. The option now names each shard whose resumes may change:
`deploying::a_coordinator_cannot_void_a_running_shards_blocks_beside_a_true_resume`.

**A second loss could reuse the first resume.** If the shard lost its disks again before any store had a later block, `resume` took the old file, and `rebuild --confirm` wrote a new one, under the
same manifest. Nothing then voided the blocks that were certified in between, so a slice kept from them was as good as before the fix. Now `resume` first writes a mark for the replica and its signing id
to the replica's store, and refuses if the mark is there. The file names its signing id, so an old file cannot stand in for `--confirm` after a second resume from the same block.
`a_second_loss_needs_a_resume_of_its_own_though_the_store_has_nothing_later` shows the refusals, and does not replay the slice. It costs `resume` one read and one write, so the store must take writes.

**The mark was lost with the store.** With the stores gone too, the command saw just what it had seen the first time, and took the old file. No record that a resume leaves behind can help, since any can be lost.
So a resume now uses something up. Each replica draws a secret, whose digest is its *voucher*. `rebuild` puts five to seven vouchers in the manifest's record, and so in the signing id.
`resume` demands the secret, and deletes it before the replica gets a log. A replica that has lost more has less to resume with, and a new voucher gives a new signing id, even if the auditor has forgotten the first resume.
Tests: `so_does_one_in_which_the_store_is_lost_too`, `nothing_that_is_left_after_a_second_loss_…`, `a_voucher_that_a_copy_has_brought_back_…` and one more receipt among the vectors. None of them replays a slice, which `resuming::` does for any new signing id.

It costs each operator one command in the runbook's first step. A `resume` that is killed between spending the voucher and making the log cannot be repeated, and if that leaves fewer than five, all begin again.
The record has a new field, which both verifiers hash.

**A copy of the folder brought the voucher back.** With a copy from between drawing and resuming, and the store lost, a replica resumed twice: `nor_can_a_copy_from_between_drawing_and_resuming_…`.
The voucher now also covers the time at which the secret's file was created, which no copy reproduces. So a folder that moves to another file system after drawing loses its voucher.

A replica that joins without resuming keeps its voucher. But three correct replicas have spent theirs before a shard goes on, so at most four could vote again under that signing id.

**`--accept-resumes` also took a manifest that dropped an earlier resume** of the shard that it named. At a second, true resume a coordinator could so bring the first one's lost blocks back, and every party took that by following the runbook.
The option now takes only added resumes, none of which goes back before an earlier one. Giving up the last one takes `--withdraw-resume`, and nothing takes any other change:
`deploying::a_coordinator_cannot_drop_or_alter_an_earlier_resume_beside_a_true_one`.

**The runbook could not be followed on a deployed network.** It said to stop the seven replicas, and then to use the other shards. But a supervisor runs all of a machine's replicas or none.
The steps now leave the machines running, and stop one at a time to resume. They were followed by hand on eight supervised folders with two shards, each with its own store. No test does that.

**Options that were not built.** The resumed shard could announce a new epoch on its streams. But an old slice can arrive before the announcement, and a replica with an empty disk
or an offline verifier would never hear it. The header's `epoch` was left alone too: it is for a change of members, and the engine would have had to change epoch in mid-chain.
Asking the other shards whether they have seen a proof under the new signing id would miss the very case, in which a liar has kept every slice back.
A replica does ask them that [when it starts](l10-witnesses.md#a-witness-that-has-restarted-too).

**Cost.** The way back now needs every party to install a manifest, and every other shard's replicas and gateways to be restarted, one machine at a time.
A status has 32 more bytes, and the wire format is version 4. Nothing changes in what a network signs until a shard resumes.

**What is left.** Whoever keeps the old manifest still believes the lost blocks, and takes the new ones for forgeries. The manifest is all that a verifier has, so nothing else can tell it.
A receipt of a block that was kept is void if a lost descendant's certificate proves it, and must be looked up again.

## What no rule can prevent

An image of a replica's disk from between drawing and resuming has the voucher, as a copy has on a file system that keeps no time of creation. If five of those are put back, and the stores are lost, the five can resume twice.
Both runs then have one signing id, so the first run's commits are undone, and a slice that was kept from it is as good as before any of these fixes.
`images_of_a_shards_disks_do_not_resume_twice_though_the_store_is_lost_too` shows the second resume, and is expected to fail. It replays no slice.

**Rules that were weighed.** None was built.

| Rule | Why it fails |
|---|---|
| The voucher covers the machine's boot id, or a secret in memory | A volume can be put back without a boot, and an image of a machine has its memory. An honest restart between steps 1 and 6 would cost the voucher. |
| `resume` works only before a date, and replicas vote only after it | Clocks are not trusted for safety, and an image of a machine can bring its clock back. |
| Each resume is first recorded by the other shards | There may be none. And a record says only that the command has run, which it has in both histories below. |

Each of them would refuse some images, and would only move the moment at which a harmful one is made. Take any rule for `resume`, and let T be the moment at which it has succeeded for five replicas, before any has started.

- **A.** The five machines are off from T on. Later they are started. The other two stay off, here and in B.
- **B.** Images are made at T. The five start, and commit a payment. A liar keeps back any slice of it, and no write reaches a store that answers. The images are put back, and the five are started.

In both, each of the five has the same disk and the same manifest, and gets the same answers from its peers, its store and the other shards. The same time can have passed. So they act alike in both.
A is an honest resume, so they must go on. In B they then do the same, under the same signing id and without the payment, and the kept slice still verifies.

B never runs the command twice, so nothing that the command checks or uses up can stop it. It is [L10's history B](l10-witnesses.md#what-no-rule-can-tell) with five old disks, and it does all the harm that a second resume does.
So a stricter voucher might pass the test above, and would leave a shard whose disks are put back from images no safer in the worst case. The runbook forbids putting one back.

An independent attempt tried the proof against a record on other shards and a fresh id for each resume, and it holds for the harm. It does not show that the command's second run could never be refused, so the README no longer says so.
