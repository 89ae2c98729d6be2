//! A read is no older than any commit or read that its cooperative had seen on that shard.
//!
//! What a flood's own transfers came to does not count as seen, since the client never heard of them.

use std::collections::HashMap;

use super::{Kind, Verdict, chronology::Seen, fates::Case};
use crate::history::{Outcome, Record};

pub fn check(case: &Case, verdict: &mut Verdict) {
    // Each of a record's heights, under the cooperative that saw it and its shard.
    let sightings = |record: &Record| {
        let cooperative = case.trace.cooperative(record.op);
        Vec::from_iter(record.heights.iter().map(|&(shard, height)| ((cooperative, shard), height)))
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
