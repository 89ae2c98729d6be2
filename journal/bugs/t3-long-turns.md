# T3: a liar kept its view open for five to seven waits, or for as long as the last stall

**Status.** Fixed by [the pacemaker that followed](../decisions/a-view-ends-by-agreement.md), in which no wait follows a lag.

**How it showed.** Two liars led just as a quorum came back. With two plans and a header each, a transfer took 10.75 s. With proposals for views long past, it took 34 s.

**Cause.** A plan, a header and any proposal for an earlier view each started the wait again. The assertion counted three waits for each liar, and left out
the heartbeat, the longer eighth view, and the view that was under way.

**Fix.** A view ends at most a heartbeat and 1.3 s after it was entered. A parent's arrival counts only up to that moment. The assertions in
`pacemaker/pace.rs` count three such views, with and without a pile. A correct leader's second plan still earns its time, within the bound.

**Tests.** Both of `long_turns::`.

**Failed attempts.** None was built.

**Cost.** A view that needs between 1.5 and 2.45 s used to succeed once the waits had grown. It now needs late leaders, the replica's own lag, or [overtime](h9-slow-votes.md).

**Left.** The assertions are for one shard, and do not count liars at each later block of a transfer. Waits that grew because three leaders in a row were truly late
stay long until a leader is prompt, so liars who lead just then can spend them.

## What the first fix missed

**A lag that liars cause.** A replica's own lag lengthened the bound, up to about 5 s, and the assertions left that out as something that liars cannot fake. But a replica checks a leader's plans in its loop, and a liar may send two of the greatest weight.
With 20 µs charged for each leg, the lag reached 340 ms. The three lost views took 2.2, 5.0 and 3.5 s, and a transfer 10.8 s. That cost of a leg is presumed, from that of a signature, and the attack was not run on real processes.

Lag now lengthens a view to at most 2.8 s, and one on a pile not at all. A third assertion counts three such views. The test is `long_turns::nor_do_the_views_of_liars_whose_plans_make_every_replica_lag`.

## What the second fix missed

**Replicas that are starved with no liar.** They lost the views that took them over 2.8 s. Late leaders and overtime lengthened the views only for a while, so the shard stalled again and again.
The table has the seconds that ten transfers in a row took, when each replica waited 250 to 750 ms for a core whenever it was woken.

| What lag adds to a view | First transfer | The other nine | The same, with two replicas down |
|---|---:|---|---|
| Up to 5 s | 6 | 5 to 12 | 6 to 14 |
| Up to 2.8 s | 22 | 3 to 31 | 5 to 52 |
| Up to 2.8 s, and up to 5 s if it is steady | 20 | 6 to 8 | 5 to 14 |

A lag is **steady** as far as the latest views of five leaders have all had it. That is the rule now, and `long_turns::replicas_that_lag_in_every_view_do_not_stall_again_and_again` tests it.

**Left.** A lag that has just begun takes five views to become steady, and those may be lost. Two liars that do not lead in a row may be able to cause a lag in five views, and so have views of 5 s.
A correct leader then comes between theirs. No test plays that, and none of this was measured on real processes.

## What the third fix missed

**Liars can fake a steady lag.** An independent attempt had two liars in a row spread their plans over five views, while the two leaders after them were out. A plan is executed until one for a later view has come,
so their four plans reached four views, and the first for their next turn a fifth. The quorum came back in that view. The three lost views took 2.8, 3.4 and 4.4 s, and a transfer 10.8 s.
With much the same plans in only four views it took 8.6 s. `long_turns::nor_do_they_if_the_liars_spread_their_plans_over_five_views` shows it, with the same presumed 20 µs for a leg.

No fix was built. To execute no plan for a past view would not be enough, since its header has it executed too, and the test charges nothing for that. To drop the steady lag brings back the stalls above, which need no liar.
