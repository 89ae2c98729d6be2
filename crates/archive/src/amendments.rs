//! The network's amendments in a shard's part of a store, so that genesis alone can verify all the rest.
//!
//! `amendments/EPOCH` is an [`Enactment`] of all of them up to that epoch. Each epoch has a name of its
//! own, so a replica that lags replaces nothing newer.

use std::{collections::BTreeSet, future::ready, sync::atomic::Ordering};

use futures::{StreamExt, TryStreamExt};
use rand::CryptoRng;
use tallyport_protocol::{Enactment, MAX_AMENDED_BYTES, MAX_AMENDMENTS, Network, decode, encode};

use crate::{Archive, StoreFailure};

const FOLDER: &str = "amendments";

/// The amendments, and ample room for their proof.
const MAX_BYTES: u64 = MAX_AMENDED_BYTES as u64 + (4 << 10);

impl Archive {
    /// Moves its network on to the latest epoch that the store proves. Returns that epoch.
    pub async fn follow(&self, rng: &mut impl CryptoRng) -> Result<u32, StoreFailure> {
        let (mut listed, mut highest) = (self.listed_epochs().await?, 0);
        while let Some(epoch) = listed.pop_last() {
            if let Some(network) = self.stored_epoch(epoch, rng).await? {
                self.live_network().adopt(&network.into());
                return Ok(epoch);
            } else if epoch > highest {
                // A replica may just have put a later one in its place.
                highest = epoch;
                listed.extend(self.listed_epochs().await?.split_off(&(epoch + 1)));
            }
        }
        Ok(0)
    }

    /// The latest epoch that has been [kept](Self::keep_amendments).
    pub fn kept_epoch(&self) -> u32 {
        self.kept_epoch.load(Ordering::Relaxed)
    }

    /// Sees to it that the store proves the network's epoch, and then deletes what that makes needless.
    /// Unless it `doubts` the store, it looks only once for each epoch.
    pub async fn keep_amendments(
        &self,
        doubts: bool,
        rng: &mut impl CryptoRng,
    ) -> Result<(), StoreFailure> {
        let network = self.live_network().proved().clone();
        let epoch = network.epoch();
        let kept = if doubts { 0 } else { self.kept_epoch() };
        if epoch <= kept {
            return Ok(());
        }
        let found = self.follow(rng).await?;
        if found >= epoch {
            self.store().sync(&self.epoch_name(found)).await?;
        } else {
            let Some(enactment) = network.enactment(0) else { return Ok(()) };
            self.store().put(&self.epoch_name(epoch), encode(&enactment).into()).await?;
            if self.follow(rng).await? < epoch {
                let why = "the amendments did not read back as they were written";
                return Err(StoreFailure::Failed(why.to_owned()));
            }
            for &older in self.listed_epochs().await?.range(..epoch) {
                // One that stays does no harm.
                _ = self.store().delete(&self.epoch_name(older)).await;
            }
        }
        self.kept_epoch.fetch_max(epoch, Ordering::Relaxed);
        Ok(())
    }

    /// The network of this epoch, if its object proves all of it from genesis.
    async fn stored_epoch(
        &self,
        epoch: u32,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Network>, StoreFailure> {
        let bytes = match self.store().get(&self.epoch_name(epoch), MAX_BYTES).await {
            Err(StoreFailure::BrokenOff(_)) => None,
            bytes => bytes?,
        };
        let enactment = bytes.and_then(|bytes| decode::<Enactment>(&bytes).ok());
        let network = enactment.and_then(|it| self.network().first().enacted(&it, rng).ok());
        Ok(network.filter(|it| it.epoch() == epoch && !self.network().overrules(it)))
    }

    async fn listed_epochs(&self) -> Result<BTreeSet<u32>, StoreFailure> {
        let epochs = self.store().list(&self.name(FOLDER)).try_filter_map(|(name, _)| {
            let epoch = name.rsplit('/').next().and_then(|last| last.parse().ok());
            ready(Ok(epoch.filter(|&it| it <= MAX_AMENDMENTS && self.epoch_name(it) == name)))
        });
        epochs.take(MAX_AMENDMENTS as usize + 1).try_collect().await
    }

    fn epoch_name(&self, epoch: u32) -> String {
        self.name(&format!("{FOLDER}/{epoch:06}"))
    }
}
