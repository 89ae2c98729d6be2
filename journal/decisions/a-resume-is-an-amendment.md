# A resume is an amendment with fresh keys

**Topic.** Format 2.

**Decision.** The council halts a lost shard, and then resumes it from one block under seven fresh keys. Each key is made in the same command as its replica's log.
Vouchers, the store's mark, `rebuild --confirm` and `join --accept-resumes` are deleted. [The protocol](../../docs/protocol.md#a-restore-from-backup) has the rules, and [the runbook](../../docs/runbook.md#a-shard-that-lost-all-seven-disks) the steps.

**Status.** In force, and [modelled](../../crates/protocol/tests/models/resumes.rs). The simulator has no resumes, and none was timed or run at full size.

**Key numbers.** The model has 5,400 states and nine broken twins. A resume used to restart every replica and gateway of the network. It now restarts the lost shard's seven machines.

## The problem

The old resume was an edit to the manifest. Every party had to join it and restart, a coordinator could abuse it, and the shard kept its keys.
So a replica had to be kept from resuming twice, and [four fixes](../bugs/l12-void-after-a-resume.md) in a row each found another copy that brought the means back.

## The model

It has two running shards, a lost one whose old keys never stop signing, kept slices, a hidden amendment that any of the three may execute, and a verifier. [The council's model](giving-up-a-proposal.md) has the members' signatures.
We wrote it beside the code, from the same rules, and it found no fault in them. It leaves out the resume of every shard, which rests on the argument below.

| Twin | Harm |
|---|---|
| Shards take slices until the resume. Or the backup is held against one shard, or against states from before the halt | A kept slice makes money |
| A fence yields to the shard that it leaves out. Or the backup has executed an amendment that was given up | Two histories of amendments |
| Every fence needs every shard | The shard can never be halted |
| The resumed shard's header proves its resume | A verifier follows a resume that was given up |
| Fresh keys are taken to void the lost blocks. Or a resume voids all that the old keys signed | An undone receipt verifies, or a kept one does not |

## The options

These were compared by reasoning, and only the chosen ones were built.

| When the fresh key is made | Against |
|---|---|
| Before the amendment, like a voucher, and the log after it | An image from in between resumes twice, which is L12 again. And an operator whose store has a later block finds that out when it is too late |
| **With the log and the backup, before the amendment** | The replica must wait for the amendment without a listed key, so it asks other shards for news once a second. An operator's key is also its consent |

| How the lost shard gets the amendments | Against |
|---|---|
| Its first block carries them | A new kind of step, up to 2 MB, that is checked under keys which it names itself |
| **The ledger skips to the epoch that names its block** | A ledger depends on the manifest that it was opened with. No manifest that lists a fresh key lacks the resume |

| When every shard is lost | Against |
|---|---|
| The resumed shard's first header proves the amendment | Its replicas cannot start until a proved manifest lists their keys. And a given-up amendment would prove itself |
| **Its signatures put it in force, and no member signs both it and its round's fence** | Any two thresholds share a correct member, so it is safe. But a council that splits over it was stuck, since no shard can fence. [The fresh keys now do](../bugs/h30-half-signed-when-all-is-lost.md) |

## Where it leaves the specification

| [Format 2](format-2.md) said | What was built, and why |
|---|---|
| A fence `without` a shard halts it, and the next round resumes it | The fence only stops heeding it, and the next round must halt it. So one rule refuses slices, and every resume follows a halt |
| A fence does not yield to a shard that the amendment resumes | No halted shard's header proves any amendment, to anyone. That also keeps verifiers from a given-up resume |
| The council signs when the other shards' headers account for the backup | The auditor's `rebuild` checks their states, and members compare the block with the auditor. A header hides the streams' heads, and the last view seen |
| The first block executes every amendment up to the resume | No block does. The ledger skips them |
| Nothing about losing every shard | See above |

The manifest's old `[[resumes]]` are still read, since votes are signed under them for good. `join` refuses any change to them.

## Wrong guesses

- We first meant to draw the keys before the amendment, as the vouchers were. Porting the test of an operator's own store showed that its refusal would have come too late.
- A backup of format 1 is replayed under the unamended network, so its ledger did not skip to the resume's epoch, though its replica began that term. It certified headers that were void at once. The term now comes from the ledger.
- We took a backup's file for proof that `rebuild` had passed. A review resumed from the file of an earlier loss, and no command refused, though another shard had been paid since. `amend resume` now asks the other shards too.

## What is left

- Five images of disks that have resumed can still undo commits if no witness is heard. That is L10, and [no rule prevents it](../bugs/l12-void-after-a-resume.md#what-no-rule-can-prevent). The shard's gateways now stay up, so more witnesses are there.
- A member cannot check offline that the backup accounts for all that was taken.
- A program that has followed an abandoned amendment [is put right](../bugs/h57-an-abandoned-amendment.md), unless that amendment replaced the council.
- A fenced shard ignores a left-out shard's proof. If the shards that did execute the amendment hold only that proof, the fenced one waits for the next amendment.
- Only a resume ends a halt. A halted shard that still runs goes on deciding, and what it sends waits.
- Clients believe a decision from before the resume only from three present replicas, since all its signers are retired.
- `client/heights.json` has no epochs, so a command that saw a lost block waits until the shard has passed its height.
