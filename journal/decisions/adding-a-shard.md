# Adding a shard to a running network

**Topic.** Format 3

**Status.** In use.

## The problem

A network that outgrew its shards had to stop, and start anew without its history. Two assumptions stood in the way:
every list by shard had its length for good, and every shard's genesis was in epoch 0.

## The genesis

| Option | What it needs |
|---|---|
| A genesis in the amendment's own epoch, at the new term's first view | A third kind of start in `Chain`, beside epoch 0 and a change of term. Its first block could then have an amendment, against the rule that every term certifies a header before it ends |
| **A genesis that counts as the last block of the epoch before** | Nothing. The header is older than the shard's term, so `term::after` begins that term, as after a change of seat or a resume |

The first was the design on paper. The second came from reading `chain/terms.rs`, and no line of consensus, catching up or the backup had to change for it.
The state's `amending.next` is the amendment's digest, so the genesis is bound to that amendment.

## Who proves it

The amendment names the new keys. If the new shard's header could prove the amendment, a proposal that the council had signed and given up would prove itself.
The council's model already had that as the broken twin `HeedsANewShard`. `takes_the_word_of` refuses it, as it does for a resumed shard, and both verifiers have a vector for it.
So a new replica cannot start ahead of the amendment. It costs `dev` one poll, and an operator one `amend show`.

An amendment that adds a shard may not halt or resume one. "Resumes every shard" and "leaves one that is not halted" both count shards, and would have had two readings.

## The first date

A shard's booked date never falls, and follows a leap at 60 times the clock.

| Start of the new shard's booked date | Fault |
|---|---|
| The network's `planned_ms`, which the code would have used unchanged | A shard added after a year books its entries on wrong days for six days |
| Its first block's date | Seven machines that boot in 2090 close every period until then, for good |
| The date of the header that proves the amendment | Replicas have different proofs, so their genesis would differ |
| **A date in the amendment** | A proposal that took a week to sign leaves the booked date behind for under three hours |

Signers refuse a date that is still to come.

## Lists by shard

The ledger's lists grow in the first block of the new epoch. A state from before has empty streams with the new shard, so audits, rebuilds and witnesses compare any two heights as before.

A replica's and a client's lists could not simply grow "when the epoch is followed". They share a `LiveNetwork` that another thread may move on between two lines, and an index out of range
would stop a gateway. `ByShard` makes an item when it is first asked for, even through a shared reference.

A starting replica asks the new shard as a witness too. It learns of that shard only with the epoch, so its list of witnesses grows then.

## A shard that never starts

A shard whose keys were lost before its first block could be halted, and never resumed, since it had no backup. A move needs every shard, so it barred all moves for good.

| Option | What it needs |
|---|---|
| Moves pass over a halted shard that has had no cooperative | An exception in the pause, its model and the fence's proof. The shard would stay useless |
| A command of its own, which names seven new keys | A second way to give a shard fresh keys, with its own checks that the shard really never ran |
| **Its genesis counts as a backup** | A backup with an empty snapshot. The amendment already says what the genesis is |

So `archive rebuild` falls back on an added shard's genesis, and looks for a trace of a later block as it does for any backup. The ledger and the protocol did not change.

## How it was checked

`sim --amendments --add-shard` gives the new shard its own liars and faults, adds it in the storm, and most often admits the newcomer there. Its replicas get their manifest over the wire.
`end_to_end/growth.rs` adds a shard under load with `dev`, and to a deployment by the runbook, and then fences, halts and resumes one.

## What is left

- The block interval and `stream_weight` stay as they were planned for fewer shards.
