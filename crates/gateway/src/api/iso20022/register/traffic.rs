//! How many once-keys a cooperative's ISO 20022 traffic will need in format 3.

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use tallyport_client::{Client, Error};
use tallyport_protocol::{CooperativeId, RequestKey};

use super::{
    KEPT_MINUTES, LOOKUPS,
    pages::{MINUTE_MS, Page, Place},
};

/// The names that a cooperative has filed in the last five days, each of which would have been a once-key.
///
/// Of a minute's pages the first eight are counted, and then ever fewer, each for those up to the next. So a busy minute
/// takes about 30 lookups, and may count a quarter too much. The void copies that rival gateways leave count too.
pub async fn count_iso_keys(client: &Client, cooperative: CooperativeId) -> Result<u64, Error> {
    let block = client.statement(cooperative, u64::MAX).await?;
    // It has never paid.
    if block.latest == 0 {
        return Ok(0);
    }
    let count = |minute| async move {
        let (mut place, mut names) = (Place::first_of(minute), 0);
        loop {
            let page =
                match client.find(RequestKey { submitter: cooperative, id: place.id() }).await {
                    Ok(Some(found)) => Page::of(found.request()),
                    Ok(None)
                    | Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => {
                        return Ok(names);
                    }
                    Err(error) => return Err(error),
                };
            let stride = (place.number / 4).max(1);
            names += u64::from(stride) * page.map_or(0, |it| it.lines.len() as u64);
            place.number += stride;
        }
    };
    let present = block.time_ms / MINUTE_MS;
    let minutes = stream::iter(present.saturating_sub(KEPT_MINUTES)..=present);
    minutes.map(count).buffer_unordered(LOOKUPS).try_fold(0, |sum, it| ready(Ok(sum + it))).await
}
