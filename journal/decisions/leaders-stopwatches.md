# Each leader counts the steady time by its own monotonic clock

**Topic.** Format 4.

**Status.** In force.

**Decision.** A block carries a reading of its leader's monotonic clock. A leader claims no more steady time than that clock has shown since its last turn, and a deadline passes on three leaders' claims, as before.
[The module](../../crates/ledger/src/stopwatches.rs) has the rules.

**The problem.** [W200](../bugs/w200-a-jump-took-time-from-a-reservation.md). Two fixes had worked on the dates alone, and the bug's entry concluded that a shard cannot tell a short jump from a slow block.
That is true of the dates, and false of the shard: every replica has a monotonic clock, which leases already use.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Make up more of a fall | It cannot bring back a reservation that has ended, and does nothing for a jump that is never taken back |
| The leader says how much of its step was a jump, and is believed | Two liars would strike out their own steps, which they can make the longest. That is a new fault inside the fault model, to mend one outside it |
| Voters check that figure | A new reason to refuse a block, just when the clocks disagree |
| Put the reading in `ahead_ms`, which is unused when the date moves | Liars can keep the date still in every correct leader's turn, so no reading would come. Sixteen bits also wrap in 65 s |
| **A field of its own, and a count for each leader** | 8 bytes a block, and up to 159 more bytes of state |

The field's presence is a bit in the tag of the inputs' first option, so older blocks keep their bytes. A block that has it before format 4 is refused.

Three details each answer a way in which the first sketch was wrong:

- A leader's lag is measured from its own date, and not the block's. Otherwise a liar that puts the date 2.5 s ahead, again and again, would stop the clock.
- An outage is taken off the stopwatches too. Otherwise it would be credit for a jump just after it, against a reservation that was made in between.
- The sum stands still only for a lag of over 1 s. Otherwise two liars and one correct leader's jitter would slow it for good.

## Numbers

Seven replicas in simulated time, 20 ms apart, and a reservation of 60 s. All clocks jump nine times, about 3 s apart. The command is `cargo test --workspace --test shard a_reservation_lasts -- --nocapture`.

| Each jump | It lasted, before | Now |
|---|---|---|
| None | 60.3 s | 60.3 s |
| 0.3 s | 57.5 s | 60.2 s |
| 2 s | 42.2 s | 60.2 s |
| 7 s | 20.2 s | 60.3 s |
| 9 s | 16.9 s | 60.3 s |
| 30 s | 60.7 s | 66.2 s |
| 7 s back | 123.3 s | 62.2 s |

**A regression, which an independent test by a language model found.** The first version cut a leader's stored count down to its claim. While the date stands still after a short fall, the claim is low, so the leader lost all that it had timed. With clocks that swung by 3 s each second, a reservation of 15 s lasted 91 s. Now only the claim is cut. In the test, such swings make a reservation of 60 s last 73 to 78 s, where it had not ended after 100 s.
The rest is time that a leader counts while the date stands still. Keeping that as credit would let a later jump end a newer reservation early, so it is dropped.

## Cost

- A leader cannot tell which part of a step of over 10 s was a jump, so it takes all of it off its stopwatch. It then loses the time since the latest witnessed one: 0.7 s a jump above.
- A fall loses the time between its two blocks.
- A restarted leader loses as much as at a long step. So an outage of under 10 s in which three replicas restart now extends a reservation too.
- A lag of up to 1 s stays, and deadlines pass that much later.

All of these put a deadline off. A leader's first reading in format 4 has nothing to be compared with, so a jump within a shard's first round of leaders in that format still counts, up to 10 s.
The rule trusts monotonic clocks, as leases do.

## Checks

No vote, certificate or message of the commit protocol changes, and no model was written. The ledger's `clocks` tests have two liars with five kinds of false reading, with and without jumps.
The lab's liars that misdate a block now also race or freeze their stopwatches, and 30 simulator seeds passed with `--reservations`, and 30 more with `--amendments --switch` too.
