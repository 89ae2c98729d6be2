//! Holds each final block to the rule for booked dates, in words of its own, and each payment to what that rule is for.

use std::collections::BTreeMap;

use tallyport_protocol::{Header, Inputs, Message, Network, ShardId};

use super::time::{DAY_MS, START_MS};

/// The date may get this far ahead in one block, and still be booked as it is.
const BELIEVED_MS: u64 = 2 * 86_400_000;

/// The most that a block of a later date is booked beyond its parent.
const CATCH_UP_MS: u64 = 601_000;

/// How far beyond the date that a shard has been given its first payment can bear a leap out.
const LATEST_LAUNCH_MS: u64 = 366 * DAY_MS;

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
    /// Whether it has committed nothing since genesis or since it was empty. A launch from genesis also ends with a block that is booked at its own date.
    is_launching: bool,
    has_been_empty: bool,
    /// The booked dates that other shards have told it in this launch.
    told_ms: Vec<u64>,
    /// The latest of its plan's date, and of those that it has been told or brought.
    given_ms: u64,
    /// Whether any of its blocks was dated over a day from the launch.
    has_strayed: bool,
}

impl Past {
    /// Follows a shard's launch, and returns the dates to which this block may skip. No entry is moved by that, since there is none yet.
    fn skips(
        &mut self,
        [parent, block]: [&Header; 2],
        network: &Network,
        inputs: &Inputs,
        commits_ms: &[u64],
    ) -> Vec<u64> {
        let is_empty = network.residents(block.shard).is_empty();
        if parent.height == 0 {
            self.has_been_empty = network.addition_of(block.shard).is_some();
            self.is_launching = block.has_format_4();
            self.given_ms = network.first_booked_ms(block.shard).unwrap_or(0).max(self.given_ms);
        }
        self.has_been_empty |= is_empty;
        self.is_launching |= is_empty;
        let mut skips = Vec::new();
        if self.is_launching && block.has_format_4() {
            let batches = inputs.deliveries.iter().flat_map(|it| &it.batches);
            for message in batches.flat_map(|it| &it.messages) {
                if let Message::Booked { booked_ms, .. } = *message {
                    self.told_ms.push(booked_ms);
                }
            }
            let up_to_own = |&date_ms: &u64| date_ms.min(block.time_ms);
            skips.extend(self.told_ms.iter().map(up_to_own));
            self.given_ms = skips.iter().copied().fold(self.given_ms, u64::max);
            let latest_ms = self.given_ms.saturating_add(LATEST_LAUNCH_MS);
            skips.extend(commits_ms.iter().map(up_to_own).filter(|&it| it <= latest_ms));
        }
        let has_caught_up = !self.has_been_empty && block.booked_ms() == block.time_ms;
        if has_caught_up || (!is_empty && !commits_ms.is_empty()) {
            self.is_launching = false;
            self.told_ms.clear();
        }
        skips
    }
}

impl Bookings {
    /// Follows a final block, whose commits have ids of these dates. A cooperative that arrives in it has `brought` a booked date along.
    pub fn follow(
        &mut self,
        [parent, block]: [&Header; 2],
        network: &Network,
        inputs: &Inputs,
        brought_ms: u64,
        commits_ms: &[u64],
    ) -> Result<(), String> {
        let (&Header { shard, height, time_ms, .. }, booked_ms) = (block, block.booked_ms());
        let past = self.shards.entry(shard).or_default();
        past.given_ms = past.given_ms.max(brought_ms);
        let skips = past.skips([parent, block], network, inputs, commits_ms);
        if !skips.into_iter().any(|it| check(parent, block, it.max(brought_ms)).is_ok()) {
            check(parent, block, brought_ms)?;
        }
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
        commits_ms
            .is_empty()
            .then_some(())
            .ok_or(format!("shard {shard}'s block {height} pays {early}"))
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
