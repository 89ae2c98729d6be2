# A member signs one thing in each round, even to give it up without a shard

**Topic.** Format 3.

**Decision.** A fence that leaves a shard out counts as a member's one signature of its round. It and an amendment both need over two thirds of the council,
so one correct member would be in both, and only one can exist. [The manual](../../docs/amendments.md#while-a-shard-is-down) has the steps.

**Status.** In force, and [modelled](../../crates/protocol/tests/models/council.rs).

**Key numbers.** The model has 2,586,708 states, and eight broken twins. The rule replaces four mechanisms, which are listed below.

## The problem

In [L27](../bugs/l27-a-given-up-proposal.md) the council gave a signed proposal up without a shard that was down. That shard came back alone, executed the proposal, and split the network.
Its entry proves that no rule prevents this while a dead shard stops no amendment and a lost shard stops no give-up. We had read that as "it cannot be fixed", and built defences that only made it rarer.
The proof assumes that a *fully signed* proposal may be given up without a shard. That is the promise to narrow.

## What the rule removes

A complete fence that leaves a shard out now proves that its round has no amendment. So these had nothing left to guard:

- Fenced shards told the left-out one of their fence every 300 ms, and a shard that had been away listened for 1.5 s before it amended. That wait also delayed changes of seat ([T48](../bugs/t48-a-seat-just-after-an-outage.md)), and needed its own rule in the pacemaker ([H54](../bugs/h54-a-half-upgraded-shard-stalls.md)).
- `submit` gave a fence to left-out shards first ([L43](../bugs/l43-a-plain-give-up-split-the-network.md)).
- The next round had to halt the left-out shard, or be given up again ([H37](../bugs/h37-stuck-after-a-give-up.md), [H48](../bugs/h48-stuck-after-two-give-ups.md)).
- A header has only a digest of the left-out shards, and the command guessed the list in up to 16,384 tries. Only whether it is empty matters now.

They are in commit `76339ac`. Three simulated tests of the first went with it.

## What the model found

- **A shard must forget the list in a later round.** In format 2 it keeps it, so a plain fence of round 1 shows as one that leaves a shard out. Members would take that header as proof that round 1 has no amendment. The twin `KeepsTheList` splits the network in ten steps. That is why `--without` needs format 3. The other reason is that older programs do not record such a fence.
- **The old model hid L27.** It let a resume "void" whatever the lost shard had executed. The new one demands that no two shards ever differ, and the twin `SignsBoth` is L27, in seven steps.
- **The price is exact.** With every shard, correct members can always go on. Without one they can too, unless they have signed rivals in the open round, or an amendment that every other shard has fenced. Only a resume of every shard is then left.

Two guards make that last case rare. `submit` starts no plain give-up while a shard is silent. A folder with several keys signs with none if any would refuse: before, two keys could sign a halt and the third then object, which is now the contested case.

## What an independent test found

It was [made by a language model](../runs/limits-signing-and-changed-tests.md).

- **L55: release 0.2.0 still signed both, in format 3.** Only the line `format = 3` of a proposal's file kept it out, and a lying proposer can delete that. With it gone, 0.2.0 signed a fence that left a shard out, with keys that had signed the round's amendment, and the shards executed it.
  From format 3 on, such a fence is signed under a domain of its own, which no earlier release knows. Refusing the file more firmly would not have helped, since nothing of a file but its motion is signed. In format 2 the shards must take what 0.2.0 signs, so L27 stays possible there for members who use it.
- **H91: the last resort has a condition.** It needs a backup of the lost shard that `rebuild` accepts. A shard that was lost while busy has none, and a split council can then not even halt it.
- **The model has no halted shard and no resume.** A halted shard takes no part in a give-up, so by reading, one that still runs can execute a proposal that the others have given up. Nobody takes its word for that, and `rebuild` refuses those blocks.

## Options that lost

They were compared by reasoning.

| Option | Against |
|---|---|
| Delete `--without`, since members who have signed nothing can sign the halt itself | It is the only way on when a shard is lost in the middle of a plain give-up that few had needed |
| Members sign every amendment in two phases, as in PBFT | It ends the contested case, but doubles the signing by people for every amendment |
| Members disclose what they have signed, and are released if their proposal cannot be complete | With four members and one liar, two signatures may already be a complete amendment. So it helps no even split |
| Most shards certify a yes before any executes | It is a second phase between shards, and a network of two could halt neither |
| The signed fence itself opens the next round, and no shard executes it | Other folders learn the round from the shards, and would not learn this one |
