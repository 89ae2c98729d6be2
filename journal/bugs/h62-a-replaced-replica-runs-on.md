# H62. A replaced replica ran for ever

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 3 of its first 144 seeds.

**How it showed.** The runbook says that a correct old replica stops once its shard has gone on. These were still running after 120 s, with their retired keys.

**Causes.** A leaving replica stops when it sees a final block of a later term, and its peers show it one only when it asks.

1. They kept a link for it only until *any* seat changed again. In the run that showed it, that was 2 s later.
2. On an empty disk it asked only the holders of the first term. After a resume none of those is left.

**Fix.** A seat's guest is its last former holder, whichever term retired it. One that is leaving also asks the holders' successors.

We first thought of stopping on the amendment alone. But another shard can execute that while this one is stalled, and still needs the old replica's vote.

**Tests.** The two `a_replaced_replica_stops_though_` tests of `runbook/finds.rs` both failed before.

**Cost.** Up to seven retired keys of a shard can open a link, where one could, or seven after a resume. They still read nothing but amendments and a certificate.

**Limits.** A seat has one guest. So a replica that is down until its seat has another nominee is never told, and neither is a nominee that a resume has dropped.
Neither has a vote. The runbook now says both, and has the operator destroy the one and stop the other.

An independent test, by a language model, brought a replaced replica back after another seat had changed: with its disk, with an empty one, and as 0.2.0. It also did so after a resume. Each stopped.
In the first three cases its folder was searched for a later payment, and had none. No altered program was tried.
