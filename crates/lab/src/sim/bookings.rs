//! Holds each final block to the rule for booked dates, in words of its own, and each payment to what that rule is for.

use std::collections::BTreeMap;

use tallyport_protocol::{Header, Network, ShardId};

use super::time::{DAY_MS, START_MS};

/// The date may get this far ahead in one block, and still be booked as it is.
const BELIEVED_MS: u64 = 2 * 86_400_000;

/// The most that a block of a later date is booked beyond its parent.
const CATCH_UP_MS: u64 = 601_000;

/// The last second that a header can name, in 2106. A first block reaches it if its clocks are wrong, in a network with no plan.
const LAST_SECOND_MS: u64 = 1_000 * u32::MAX as u64;

/// What a shard books so many seconds after this block, if its clocks show `date_ms` now.
pub fn soon_booked_ms(block: &Header, date_ms: u64, seconds: u64) -> u64 {
    match date_ms.saturating_sub(block.booked_ms()) {
        ..=BELIEVED_MS => block.booked_ms().max(date_ms) + 1_000 * seconds,
        _ => block.booked_ms() + 60_000 * seconds,
    }
}

#[derive(Default)]
pub struct Bookings {
    shards: BTreeMap<ShardId, Past>,
    /// Every period until then has been over for all cooperatives.
    closed_ms: u64,
}

#[derive(Default)]
struct Past {
    booked_ms: u64,
    /// Whether it has committed anything since it was last empty.
    is_in_use: bool,
    /// Whether any of its blocks was dated over a day from the launch.
    has_strayed: bool,
}

impl Bookings {
    /// Follows a final block. A cooperative that arrives in it has `brought` a booked date along.
    pub fn follow(
        &mut self,
        [parent, block]: [&Header; 2],
        network: &Network,
        brought_ms: u64,
        has_commit: bool,
    ) -> Result<(), String> {
        let (&Header { shard, height, time_ms, .. }, booked_ms) = (block, block.booked_ms());
        let past = self.shards.entry(shard).or_default();
        // No entry is moved by a shard that skips to its own date before it has any.
        let may_skip = block.has_format_4() && !past.is_in_use;
        if !may_skip || !(parent.booked_ms()..=time_ms).contains(&booked_ms) {
            check(parent, block, brought_ms)?;
        }
        past.is_in_use = (past.is_in_use || has_commit) && !network.residents(shard).is_empty();
        past.has_strayed |= time_ms.abs_diff(START_MS) > DAY_MS;
        past.booked_ms = booked_ms;
        let is_founder = network.addition_of(shard).is_none() && network.first().has_format_4();
        let early = if booked_ms < self.closed_ms.min(LAST_SECOND_MS) && block.has_format_4() {
            "in a period that is over"
        } else if is_founder && !past.has_strayed && booked_ms < START_MS.min(time_ms) {
            "before the launch"
        } else {
            return Ok(());
        };
        (!has_commit).then_some(()).ok_or(format!("shard {shard}'s block {height} pays {early}"))
    }

    /// Notes what an auditor who knows this epoch would call final.
    pub fn close(&mut self, network: &Network) {
        let in_use = network.shards().filter(|&it| !network.residents(it).is_empty());
        let booked = in_use.map(|it| self.shards.get(&it).map_or(0, |it| it.booked_ms));
        if network.has_format_4() {
            self.closed_ms = booked.min().unwrap_or(0).max(self.closed_ms);
        }
    }
}

/// What is wrong with a block's booked date, if anything.
fn check(parent: &Header, block: &Header, brought_ms: u64) -> Result<(), String> {
    let (before_ms, booked_ms) = (parent.booked_ms().max(brought_ms), block.booked_ms());
    let allowed = match block.time_ms.checked_sub(before_ms) {
        _ if parent.height == 0 || !block.has_format_3() => return Ok(()),
        _ if before_ms >= LAST_SECOND_MS => LAST_SECOND_MS..LAST_SECOND_MS + 1_000,
        None => before_ms..before_ms.next_multiple_of(1_000) + 1,
        Some(..=BELIEVED_MS) => block.time_ms..block.time_ms + 1,
        Some(_) => before_ms..before_ms + CATCH_UP_MS,
    };
    let Header { shard, height, .. } = block;
    let is_right = allowed.contains(&booked_ms);
    is_right.then_some(()).ok_or_else(|| {
        format!("shard {shard}'s final block {height} is booked at {booked_ms}, not in {allowed:?}")
    })
}
