# T18: liars can spend waits that grew for a slow block or vote

**Status.** Open.

**How it shows.** Two liars lead just as five correct replicas are connected and quick again, and each of their views lasts all of [overtime](../docs/protocol.md#plain-mode).

| Before that | A transfer took | Test |
|---|---|---|
| One replica came back four times in one stall | 18 s | `overtime::liars_cannot_spend_waits_that_grew_while_a_replica_came_and_went` |
| Blocks took 4 s | 12.25 s | `thin_links::liars_cannot_spend_waits_that_grew_for_links_which_have_turned_quick` |

**Cause.** A view that has been given up on cannot become final. So a shard whose messages take long must wait long in some view, or stop for good as in [H9](bug-h9-slow-votes.md) and
[H21](bug-h21-slow-blocks.md). Until that view is over, a replica has heard the same from a slow correct leader as from a liar that sends no block. Whatever the rule for waiting, liars can lead the view in which it first waits long.

**Cures that were worked through.** None was built.

| Cure | Why not |
|---|---|
| Cap overtime at what the 10 s allow | That brings back H9 and H21, and a halt is worse. |
| Set overtime aside whenever a peer returns from a long absence | It would pass the first test. The same attack works with short absences, and the second test has no absence. |
| Limit how often each peer may cancel overtime, and let it cancel all | Two returns close together would then leave all of overtime, where they now leave one doubling. |
| Vote for a block after giving up on its view | The engine casts no such vote. It would not help where a liar sends no block, or one whose tags are true for only three replicas. |
| Give overtime to one view in eight | Liars would spend one view and not three, but that view has no bound either. |

A cure needs a consensus protocol in which a slow block can become final while later views go on.
