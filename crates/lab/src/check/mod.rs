//! The checker: did the network keep its promises?
//!
//! It judges by the [`Evidence`] alone. It is sound: whatever it reports, no correct network could
//! have done, in any order of the events that clients cannot see.
//!
//! | Promise | Checked in |
//! |---|---|
//! | A commit is certified by every shard involved, and one id has one outcome | `fates` |
//! | A transfer applies on all of its shards or on none, once, and money is conserved | `totals` |
//! | No money is spent twice: no balance is negative at any height | `accounts` |
//! | A read shows the balance at its height, and no decline is false | `accounts` |
//! | A read reflects all that its cooperative has seen | `freshness` |
//! | A feed has every committed leg of its cooperative, once, and no other | `feeds` |
//! | With quorums, a certified outcome comes within 10 s | `deadline` |
//! | With quorums and room, nothing is refused, cancelled, or aborted as unavailable | `refusals` |
//!
//! Each of those follows a cooperative from shard to shard, by `homes`.

mod accounts;
mod chronology;
mod deadline;
mod fates;
mod feeds;
mod freshness;
mod homes;
mod refusals;
mod statement;
mod totals;
mod unknowns;
mod verdict;

pub use self::verdict::{Kind, Verdict, Violation};
use self::{chronology::Chronology, deadline::Quorums, fates::Case};
use crate::evidence::Evidence;

/// Judges a run.
pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let case = Case::new(evidence, &mut verdict);
    let quorums = Quorums::new(&evidence.absences);
    deadline::check(&case, &quorums, evidence.has_room, &mut verdict);
    refusals::check(&case, &quorums, evidence.has_room, &mut verdict);
    freshness::check(&case, &mut verdict);
    let changes = accounts::check(
        &case,
        &Chronology::new(&case, evidence.clock_error_us),
        &quorums,
        &mut verdict,
    );
    totals::check(&case, &changes, &evidence.balances, &mut verdict);
    if let Some(entries) = &evidence.entries {
        feeds::check(&case, entries, evidence.only_feed, &evidence.balances, &mut verdict);
    }
    verdict
}
