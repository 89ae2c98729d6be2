//! What `status` says of shards whose [booked date](tallyport_protocol::booked) is not their blocks' own.

use std::time::Duration;

use indicatif::HumanDuration;
use tallyport_client::Pulse;
use tallyport_protocol::{Jump, MAX_LIFETIME_MS, Network, ShardId, booked::CATCH_UP};

use crate::layout::table;

/// A paragraph, which is empty if every shard with a cooperative books payments when they are made.
pub fn report(network: &Network, pulses: &[Option<Pulse>]) -> String {
    let about = |time_ms| HumanDuration(Duration::from_millis(time_ms));
    let row = |(shard, pulse): (ShardId, &Option<Pulse>)| {
        let ahead_ms = pulse.as_ref()?.booked_ahead_ms(network, shard)?;
        let by_ms = Some(ahead_ms.unsigned_abs()).filter(|&it| it > MAX_LIFETIME_MS)?;
        let left_ms = by_ms.saturating_sub(Jump::LEAP_MS) / (CATCH_UP - 1);
        let words = match ahead_ms {
            1.. => format!("about {} ahead, and stands still until then", about(by_ms)),
            _ => format!("about {} behind, and catches up in {}", about(by_ms), about(left_ms)),
        };
        Some([format!("shard {shard}"), words])
    };
    let rows = Vec::from_iter(network.shards().zip(pulses).filter_map(row));
    if rows.is_empty() {
        return String::new();
    }
    format!("Payments count by the booked date, which is not today's here:\n{}", table("ll", &rows))
}
