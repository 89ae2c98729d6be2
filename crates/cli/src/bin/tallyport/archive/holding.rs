//! Whether a block that retired keys have certified is truly in its shard's history.
//!
//! Five retired keys can certify anything in their own epoch. But a state that the present keys have certified has
//! the catalog, which leads to each segment's chain over its blocks.

use std::{pin::pin, slice::from_ref, sync::Arc};

use anyhow::{Context, Result};
use futures::StreamExt;
use tallyport_archive::Archive;
use tallyport_protocol::{Header, Network, catalog::Summary, term};
use tallyport_replica::backup::Findings;

use super::{source::open_location, walk};

/// Whether the history has this block, which has decisions. It fails if the store at `location` proves neither.
pub async fn has_block(location: &str, network: &Network, header: &Header) -> Result<bool> {
    let shard = header.shard;
    let archive = Archive::new(open_location(location)?, Arc::new(network.clone()), shard);
    let state =
        Findings::of(from_ref(&archive), &mut rand::rng()).await?.rebuilt.map(|it| it.ledger);
    let state = state.filter(|it| !term::is_over(it.header(), archive.network()));
    let state = state.with_context(|| {
        format!("the archive has no state of shard {shard} under its present keys")
    })?;
    let Some(last) = header.decided.checked_sub(1).filter(|&it| it < state.header().decided) else {
        return Ok(false);
    };
    let has_last = |summary: &Summary| summary.decisions.contains(&last);
    let mut stretches = pin!(walk::stretches(&archive, state.catalog(), &has_last));
    while let Some(stretch) = stretches.next().await {
        let stretch = stretch.map_err(|it| it.cause)?;
        if has_last(&stretch.summary) {
            let (proved, _) =
                walk::prove(&archive, stretch.summary.segments.start, Some(stretch)).await?;
            return Ok(proved.blocks.iter().any(|it| it.finality.header() == header));
        }
    }
    anyhow::bail!("shard {shard} has not archived that part of its history yet")
}
