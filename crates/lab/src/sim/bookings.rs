//! Holds each final block to the rule for booked dates, in words of its own.

use tallyport_protocol::Header;

/// The date may get this far ahead in one block, and still be booked as it is.
const BELIEVED_MS: u64 = 2 * 86_400_000;

/// The most that a block of a later date is booked beyond its parent.
const CATCH_UP_MS: u64 = 601_000;

/// The last second that a header can name, in 2106. A first block reaches it if its clocks are wrong, since no plan has a date here.
const LAST_SECOND_MS: u64 = 1_000 * u32::MAX as u64;

/// What a shard books so many seconds after this block, if its clocks show `date_ms` now.
pub fn soon_booked_ms(block: &Header, date_ms: u64, seconds: u64) -> u64 {
    match date_ms.saturating_sub(block.booked_ms()) {
        ..=BELIEVED_MS => block.booked_ms().max(date_ms) + 1_000 * seconds,
        _ => block.booked_ms() + 60_000 * seconds,
    }
}

/// What is wrong with a block's booked date, if anything. A cooperative that arrives in it has `brought` one along.
pub fn check(parent: &Header, block: &Header, brought_ms: u64) -> Result<(), String> {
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
