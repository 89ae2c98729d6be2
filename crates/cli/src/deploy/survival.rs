//! How much of a network can be lost at once, with every shard still serving.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use tallyport_protocol::{FAULTS, REPLICAS};

use super::{Machine, Seat, spread::folded};

/// How many of each can be lost, whichever they are. The figures are alternatives, and do not add up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Survival {
    /// Machines.
    pub machines: usize,
    /// Sites.
    pub sites: usize,
    /// Regions, if they are known.
    pub regions: Option<usize>,
}

impl Survival {
    /// Of these seats, in order. Only the list of machines has regions, and it may be left empty.
    pub fn of(seats: &[Seat], machines: &[Machine]) -> Self {
        let regions = machines.iter().filter_map(|it| Some((&*it.host, it.region.as_deref()?)));
        let regions = BTreeMap::from_iter(regions);
        Self {
            machines: losable(seats, Seat::host),
            sites: losable(seats, |seat| &seat.site),
            regions: (!regions.is_empty()).then(|| losable(seats, |seat| regions[seat.host()])),
        }
    }
}

/// How many of its fullest places the worst placed shard can do without.
fn losable<'a>(seats: &'a [Seat], place_of: impl Fn(&'a Seat) -> &'a str) -> usize {
    let of_shard = |shard: &'a [Seat]| {
        let mut counts = BTreeMap::<_, usize>::new();
        shard.iter().for_each(|seat| *counts.entry(folded(place_of(seat))).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable_by(|a, b| b.cmp(a));
        (1..=FAULTS).filter(|&lost| counts.iter().take(lost).sum::<usize>() <= FAULTS).count()
    };
    seats.chunks(REPLICAS).map(of_shard).min().unwrap_or(0)
}

impl fmt::Display for Survival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = [("machine", Some(self.machines)), ("site", Some(self.sites))];
        let (mut survived, mut fatal) = (Vec::new(), Vec::new());
        for (kind, number) in kinds.into_iter().chain([("region", self.regions)]) {
            match number {
                None => {}
                Some(0) => fatal.push(format!("one {kind}")),
                Some(1) => survived.push(format!("any 1 {kind}")),
                Some(number) => survived.push(format!("any {number} {kind}s")),
            }
        }
        write!(f, "It survives the loss of {}.", survived.join(", or "))?;
        if !fatal.is_empty() {
            write!(f, " Losing {} can stop a shard.", fatal.join(" or "))?;
        }
        Ok(())
    }
}
