//! While there are quorums and room, no transfer is refused as overload, or aborted as `shard_unavailable` or,
//! while its key is new, as `expired`.
//!
//! A history cannot show that the machines had room, so this holds only where the evidence
//! [says so](crate::evidence::Evidence::has_room). A cooperative that floods has no room. Otherwise they are only counted.

use super::{
    Kind, Verdict,
    deadline::{LEAST_VOID_AGE_US, Quorums},
    fates::Case,
};
use crate::{RECOVERY_US, history::Reason};

pub fn check(case: &Case, quorums: &Quorums, has_room: bool, verdict: &mut Verdict) {
    for record in case.records() {
        let Some((first, transfer)) = case.trace.transfer(record.op) else { continue };
        // A retry is told of an abort that may be much older.
        let first_sent_us = || case.fate(first).map_or(record.sent_us, |fate| fate.sent_us);
        let (reason, from_us) = match record.reason {
            Some(reason @ Reason::Overloaded) => (reason, record.sent_us),
            Some(reason @ Reason::ShardUnavailable) => {
                (reason, first_sent_us().saturating_sub(RECOVERY_US))
            }
            Some(reason @ Reason::Expired)
                if record.is_decision()
                    && record.done_us < case.trace.due_us(first) + LEAST_VOID_AGE_US =>
            {
                (reason, first_sent_us())
            }
            _ => continue,
        };
        if !quorums.held(&case.homes.shards(transfer), from_us..=record.done_us) {
            continue;
        }
        match record.is_decision() {
            true => verdict.aborted_with_quorums += 1,
            false => verdict.refused_with_quorums += 1,
        }
        if has_room && case.flood_by(record.op).is_none() {
            let (op, sent_ms) = (record.op, record.sent_us / 1000);
            verdict
                .add(Kind::TurnedAway, format_args!("op {op}, sent at {sent_ms} ms, was {reason}"));
        }
    }
}
