# T18: liars can spend waits that grew for a slow block or vote

**Status.** Fixed. Its three tests pass with [the pacemaker that followed](../decisions/a-view-ends-by-agreement.md). Liars can still spend one wait each when slow links turn quick, which is now part of [T26](t26-slow-links.md).

**How it shows.** Two liars lead just as five correct replicas are connected and quick again, and each of their views lasts all of overtime.

| Before that | A transfer took | Test |
|---|---|---|
| One replica came back four times in one stall | 18 s | `overtime::liars_cannot_spend_waits_that_grew_while_a_replica_came_and_went` |
| It came back five times, the last time sooner | 36 s | `overtime::nor_if_its_last_absence_was_shorter_than_the_others` |
| Blocks took 4 s | 12.25 s | `thin_links::liars_cannot_spend_waits_that_grew_for_links_which_have_turned_quick` |

**Cause.** A view that has been given up on cannot become final. So a shard whose messages take long must wait long in some view, or stop for good as in [H9](h9-slow-votes.md) and
[H21](h21-slow-blocks.md). Until that view is over, a replica has heard the same from a slow correct leader as from a liar that sends no block. Whatever the rule for waiting, liars can lead the view in which it first waits long.

**Returns.** Each return of one peer leaves one more doubling in place. Two other rules were built and tried. The table has the seconds that a transfer took after the last return.

| Absences, in views | That rule | A return sets overtime aside for three views, once in 14 | A return cancels all of it, if it has doubled once more than at the last |
|---|---:|---:|---:|
| Four of 28 | 18.25 | 4.75 | 4.75 |
| Six of 28 | 72 | 4.75 | 4.75 |
| Four of 28, and one of under 7 | 25.25 | 25.5 | 7.5 |
| Five of 28, and one of under 7 | 49.5 | 49.75 | 7.5 |
| Sixteen of under 7 | Over 600 | Over 600 | 19.5 |

**Why the last rule was undone.** Under it a liar could take one replica back to no overtime whenever that had grown again, and one such replica and two liars end a view.
So two liars can come back to each replica in turn, just before a slow vote would be in time. They also draw out their own views, in which the other replicas' overtime doubles.
The table has the seconds without a final block, in a shard that needs one replica's slow votes.

| A peer's return leaves | Votes of 4 s | Votes of 5 s | Votes of 8 s |
|---|---:|---:|---:|
| One more doubling than its last, which is in force | 241 | 249 | 2,066 |
| The same, but its first two leave none | | 522 | |
| The same, but its first three leave none | | 822 | |
| The same, but its first four leave none | | 3,533 | |
| None, which was undone | No block in 15,000 | No block in 6,000 | |

That is [H9](h9-slow-votes.md) in all but name, and worse than a transfer of 18 s. `overtime::nor_do_liars_that_come_back_just_before_the_slow_vote_does` plays it with votes of 4 s. The stalls under the rule in force are [T26](t26-slow-links.md).
To double overtime only after three leaders' views have each used half of it did not mend the rule: with votes of 5 s the first block came after 9,806 s. With the rule in force it cut the 2,066 s to 1,477 s, and was not kept.

**No rule for returns cures all.** A liar can close its link and come back in every view, while the other gives up on each. A shard that needs a slow vote must then at some time wait in spite of a return.
A correct replica whose link comes and goes looks the same, until it votes for a correct leader's block. Liars can lead the two views before that.

**Other cures that were worked through.** None was built.

| Cure | Why not |
|---|---|
| Cap overtime at what the 10 s allow | That brings back H9 and H21, and a halt is worse. |
| Vote for a block after giving up on its view | The engine casts no such vote. It would not help where a liar sends no block, or one whose tags are true for only three replicas. |
| Give overtime to one view in eight | Liars would spend one view and not three, but that view has no bound either. |

**How far the argument goes.** It holds for every rule that goes by the messages which replicas now send, since in the second test none of those differs between the two cases. It does not show that no cure exists.
During a long wait replicas could send each other messages as long as blocks, and so learn that their links have turned quick. They would also have to pass a block on to those who lack it, and prove a leader's false tags, since a liar can show its block to too few.
That is a new protocol, and it was not built. So is one in which a slow block can become final while later views go on.

**Tests and cost.** The three tests of the first table are marked. No fix is in force, so there is no cost.
