//! What a replica is given.

use std::sync::Arc;

use tallyport_archive::Store;
use tallyport_net::{Clock, Events};
use tallyport_protocol::{Network, ReplicaId, TagKeys};
use tallyport_store::Disk;
use tokio::runtime::Handle;

use crate::{Limits, MarkerStore, OpeningFile, Probes, Proposer, Signer};

/// All that a replica knows of the world.
pub struct Parts<L> {
    /// The manifest.
    pub network: Arc<Network>,
    /// Which replica this is.
    pub id: ReplicaId,
    /// The opening balances, if the manifest's are imported.
    pub opening: Option<OpeningFile>,
    /// Its bounds.
    pub limits: Limits,
    /// What signs its votes.
    pub signer: Arc<dyn Signer>,
    /// What makes and checks its tags.
    pub tag_keys: TagKeys,
    /// What has the last word on its proposals.
    pub proposer: Box<dyn Proposer>,
    /// Its links, outward.
    pub links: L,
    /// Its links, inward.
    pub events: Events,
    /// Questions about its health.
    pub probes: Probes,
    /// Its disk.
    pub disk: Arc<dyn Disk>,
    /// Where its machine keeps its marker. Without this, it takes every start for a reboot.
    pub marker: Option<Arc<dyn MarkerStore>>,
    /// The object store that has its archive.
    pub store: Arc<dyn Store>,
    /// Where it keeps and reads its history. Without this, that too is part of its one future.
    pub background: Option<Handle>,
    /// Its clock.
    pub clock: Arc<dyn Clock>,
    /// Its only randomness. It must be secret, and new on every start.
    pub seed: [u8; 32],
}

impl<L> Parts<L> {
    /// The same parts, with what `wrap` makes of the links.
    pub fn map_links<M>(self, wrap: impl FnOnce(L) -> M) -> Parts<M> {
        let Self {
            network,
            id,
            opening,
            limits,
            signer,
            tag_keys,
            proposer,
            links,
            events,
            probes,
            disk,
            marker,
            store,
            background,
            clock,
            seed,
        } = self;
        let links = wrap(links);
        Parts {
            network,
            id,
            opening,
            limits,
            signer,
            tag_keys,
            proposer,
            links,
            events,
            probes,
            disk,
            marker,
            store,
            background,
            clock,
            seed,
        }
    }
}
