//! While there are quorums and room, no transfer is refused as overload or aborted as `shard_unavailable`.
//!
//! A history cannot show that the machines had room, so this holds only where the evidence
//! [says so](crate::evidence::Evidence::has_room). A cooperative that floods has no room.

use super::{Kind, Verdict, deadline::Quorums, fates::Case};
use crate::{RECOVERY_US, history::Reason};

pub fn check(case: &Case, quorums: &Quorums, verdict: &mut Verdict) {
    for record in case.records().filter(|record| case.flood_by(record.op).is_none()) {
        let Some((first, transfer)) = case.trace.transfer(record.op) else { continue };
        // A retry is told of an abort that may be much older.
        let first_sent_us = || case.fate(first).map_or(record.sent_us, |fate| fate.sent_us);
        let (reason, from_us) = match record.reason {
            Some(reason @ Reason::Overloaded) => (reason, record.sent_us),
            Some(reason @ Reason::ShardUnavailable) => {
                (reason, first_sent_us().saturating_sub(RECOVERY_US))
            }
            _ => continue,
        };
        if quorums.held(&transfer.shards(case.size), from_us..=record.done_us) {
            let (op, sent_ms) = (record.op, record.sent_us / 1000);
            verdict
                .add(Kind::TurnedAway, format_args!("op {op}, sent at {sent_ms} ms, was {reason}"));
        }
    }
}
