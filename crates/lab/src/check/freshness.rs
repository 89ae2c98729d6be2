//! A read is no older than any commit or read that its cooperative had seen on that shard. Nor is it from a shard which,
//! by such an answer, the account's cooperative had left.
//!
//! What a flood's own transfers came to does not count as seen, since the client never heard of them.

use std::collections::HashMap;

use super::{Kind, Verdict, chronology::Seen, fates::Case};
use crate::{
    history::{Outcome, Record},
    trace::Action,
};

/// What an answer dates.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    /// By its height.
    Shard(u16),
    /// One that moves, by its position.
    Cooperative(u32),
}

pub fn check(case: &Case, verdict: &mut Verdict) {
    // Each of a record's heights and positions, under the cooperative that saw it and its subject.
    let sightings = |record: &Record| {
        let reader = case.trace.cooperative(record.op);
        let read = match case.trace.operations()[record.op as usize].action {
            Action::Read { account, .. } => Some(account),
            _ => None,
        };
        let legs = case.trace.transfer(record.op).into_iter().flat_map(|it| it.1.legs());
        let named = legs.map(|leg| leg.0).chain(read).map(|it| it.cooperative);
        let positions = named
            .filter(|&it| case.homes.stays(it).len() > 1)
            .filter_map(|it| Some((Subject::Cooperative(it), case.homes.place(it, record)?.1)));
        let heights = record.heights.iter().map(|&(shard, height)| (Subject::Shard(shard), height));
        Vec::from_iter(heights.chain(positions).map(|(subject, at)| ((reader, subject), at)))
    };
    let readers = case.reads().flat_map(|(record, _)| sightings(record));
    let mut seen: HashMap<_, _> = readers.map(|(reader, _)| (reader, Vec::new())).collect();
    let is_seen = |r: &&Record| !r.flood && matches!(r.outcome, Outcome::Committed | Outcome::Read);
    for record in case.records().filter(is_seen) {
        for (reader, height) in sightings(record) {
            seen.entry(reader).and_modify(|seen| seen.push((record.done_us, height)));
        }
    }
    let seen: HashMap<_, _> = seen.into_iter().map(|(who, seen)| (who, Seen::new(seen))).collect();
    for (record, account) in case.reads() {
        for (reader, height) in sightings(record) {
            let known = seen[&reader].before(record.sent_us);
            if height < known {
                let op = record.op;
                let detail = format!("op {op} read {account} at height {height}, after {known}");
                verdict.add(Kind::StaleRead, detail);
            }
        }
    }
}
