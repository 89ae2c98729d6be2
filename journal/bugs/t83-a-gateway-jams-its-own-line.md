# T83: one burst jams a gateway's line for over a minute

**Status.** Fixed, at the third attempt. A burst still costs its line about half as much again as it needs.

**Found by** an independent test, by a language model, at `61b9ab97`.

**How it showed.** A gateway sends 500 transfers a second over 10 Mbit/s, of which that needs 1.6. Its caller adds 15,000 transfers once, which cost 5.6 MB. The line then stayed full for over 75 s, half of the later transfers were refused, and one waited 30 s. A pause of three machines for 10 s did the same.

**Cause.** We counted each second's bytes by kind, and whether the client still wanted them. A transfer costs the line 65 bytes of home's decision, 140 of the other shard's proof and 107 of the feed. **A lookup's answer costs about 1,100.** Five things drew those, and fed each other.

| Cause | Fix |
|---|---|
| The window ended at home's decision, which a second replica brings on an empty link. So it never saw the queue in the relay's socket | A transfer counts in another shard's window until that shard's proof has come, unless that window has not moved for 1.2 s |
| Whoever had an empty link outdid the relay, and was then asked for every open call | Such lookups are [paced by what they cost](../../crates/client/src/core/copies.rs). While they are backed up, a replica that is only late is replaced at most every 3 s |
| Every late frame was answered like a lookup. So was a first frame that its own copies had overtaken on the way up | A busy client's first round goes as spare frames. So do late frames beyond a few, whose ids are then paced like other copies |
| Cancellations were answered like lookups, by three replicas | A replica answers 32 ids of one message of them |
| Each former relay went on with the feed's standing question, for 100 blocks | That question ends with the relay's term |

## What we tried

These are single runs on real processes, on a crowded machine. Runs of one build differ widely, since TCP stalls single links for seconds.

| Rule | Real line: how long it was full, and the longest wait |
|---|---|
| None | Over 90 s, 30 s |
| Ask nothing while more than f replicas that are not followed send needless copies | Over 90 s, 56 s |
| Wait 1 s before asking a replacement, and ask nothing for up to 4 s while a link brings awaited decisions in old blocks | About 55 s, 13.4 s |
| With 1.5 s and 6 s | About 35 s, 17.4 s |
| Batches of 64 or more between two pings, and a rest of ten times their cost for each link | About 15 s; 8.8 and 11.1 s |
| Rests that all links share, and the end of standing questions | 13 s, 11.6 s |
| First batches that they share too, and sizes by the proofs that came | 11 s; 8.9 and 6.7 s |
| Spare first rounds, and 3 s between replacements | Up to over 15 s; 4.2 to 15.7 s in six runs |
| **And the window, the cancellations and late first pongs** | 7 to 13 s; 4.4 to 9.6 s in five runs |

**Pacing alone was not enough, and we had expected it to be.** The time between two pongs measures a line's width, and not what is free of it, since a router keeps a batch together. After a lost packet both pongs even come at once.
Fourteen links each took their least batch, and together a third of the line. And the first step made a new trap: a change of followed replicas loses some blocks' decisions, paced lookups were too slow to bring those, and their cancellations drew unpaced copies.
The window is what keeps the queue short, and so the number of calls for which anything can be asked.

**The window's first version refused 5,054 of 48,565 transfers on slow disks,** where none had been. A transfer that home declines ends without the other shard, and its short delay passed for that shard's path. It now measures only home's window.

At `adb80d4a` the script passed after the burst and after the outage, with longest waits of 7.3 and 4.5 s. The line was back at 1.6 Mbit/s within 15 s.

**Cost.** More of a burst is refused: 5,000 to 9,700 of the 15,000 in those five runs, and none to 6,000 before the window's change. A client that loses its relay with over 96 calls open needs a few more round trips to ask for them.
A client of 0.3.0 whose decisions were lost gets only 32 from each message of cancellations, and the rest from the lookups that it sends its next followed replica.

**What is left.** A feed that is behind still asks another replica each second, and takes two to three copies of its entries. After an outage that was most of the waste.

**Tests.** `a_burst_is_over_once_the_line_has_carried_it`, in the client's `narrow_line.rs`, carried 4.0 bytes for each useful one, and now 1.3 to 1.4. Its pongs now queue on the line, as real ones do.
The shard's `cancellations_of_what_is_decided_draw_few_copies` and `a_former_relay_stops_sending_entries_unasked` test the replica's part.
