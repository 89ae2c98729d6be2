//! Every cooperative's positions against every other, as the auditor puts them together.
//!
//! A transfer that is in flight at either end of a period is in that period for only some of its cooperatives.
//! So their own nets do not add up to zero. For settlement a transfer has one date, which is its submitter's.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::CooperativeId;

use super::{Flow, Positions};

/// One cooperative's position against another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MatrixRow {
    /// Whose position it is.
    pub cooperative: CooperativeId,
    /// Against whom.
    pub other: CooperativeId,
    /// What the cooperative's own [`Positions`] have.
    pub flow: Flow,
    /// The net of the transfers that their submitters date in the period. The mirror row has the opposite.
    pub settlement: i64,
}

impl MatrixRow {
    /// The matrix, given the positions of every cooperative between the same two dates.
    pub fn all(positions: &BTreeMap<CooperativeId, Positions>) -> Vec<Self> {
        let pairs = positions.iter().flat_map(|(&one, its)| {
            its.against.keys().flat_map(move |&other| [(one, other), (other, one)])
        });
        let none = Positions::default();
        let of = |cooperative| positions.get(&cooperative).unwrap_or(&none);
        let submitted = |one, other| of(one).submitted.get(&other).map_or(0, |it| it.net());
        let row = |(cooperative, other)| Self {
            cooperative,
            other,
            flow: of(cooperative).against.get(&other).copied().unwrap_or_default(),
            settlement: submitted(cooperative, other) - submitted(other, cooperative),
        };
        BTreeSet::from_iter(pairs).into_iter().map(row).collect()
    }

    /// What the other's transfers had in flight to the cooperative at the period's end, less at its start.
    pub fn in_flight(&self) -> i64 {
        self.settlement - self.flow.net()
    }
}
