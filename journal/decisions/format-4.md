# Format 4 is a few rules in the same state machine, and one optional piece of state

**Topic.** Format 4.

**Status.** In force.

**Decision.** Format 4 is a superset of format 3. A rule that differs asks `has_format_4`, and its state is a field of one struct, `Books::format_4`, which is `None` before the switch.
It then takes no bytes and is not hashed, so format 3 keeps every bit. The switch converts nothing. A network in format 2 takes two amendments.

**The problem.** Three families of bugs were in what a block executes to, which no command can mend: [where a booked date begins](where-a-booked-date-begins.md),
[which refusals are final](which-refusals-are-final.md), and [what a jump of the date costs a reservation](../bugs/w200-a-jump-took-time-from-a-reservation.md).

## Options

| Option | Against |
|---|---|
| A format for each rule | Three switches, each of which ends a term on every shard |
| New fields in format 3's additions, skipped while they have their defaults | A decoder could not tell where a snapshot ends without trying both |
| Let an amendment skip from format 2 to 4 | Replicas of the last release call that amendment void, so the rule for a flaw would depend on the program |
| **One optional struct after format 3's additions** | One more arm where a snapshot is decoded |

## Clients

No reason, outcome, header or proof has changed. The first plan was to turn clients of wire 9 away in format 4, as format 3 does with wire 8. Nothing needs that, so it was dropped, and
[a gateway of the last release paid through the switch](../runs/the-switch-to-format-4.md). Old verifiers need an upgrade only for a network that *begins* in format 4, whose manifest has a new version.

The question for a trail had been added within wire 9, and was sent to any network in format 3. Replicas of 61b9ab97 do not know it. It is now of wire 10, and only a network in format 4 is asked, since all its replicas are new.
Asking each replica for its wire would have given trails to format 3 too, for a round trip and a cache that a downgrade makes stale. Until the switch, statements are as fast as in the last release.

## What it did to the tests

A manifest's version is part of the network id, so every seeded run became another run. The stored digests of formats 2 and 3 did not change.
Two runs of `slow_disks` among liars then had a late transfer: 10.2 s with syncs of 250 ms, and 10.5 s in one of 16 seeds with 200 ms. Format 4 is not the cause. Over seeds 19 to 42 at 200 ms, the longest wait was 6.6 to 9.3 s in format 3, and 6.4 to 8.9 s in format 4.
Those two tests keep their old runs, in format 3, and the first new run is marked as [T57](../bugs/t57-slower-disks-under-churn.md). One seed with moves showed [H123](../bugs/h123-moves-in-a-row-let-transfers-lapse.md), which became the fourth rule. [T93](../bugs/t93-put-off-notices-kept-money-held.md) brought a fifth.
