//! The proofs against peers that have equivocated, which outlast a restart.

use std::sync::Arc;

use tallyport_protocol::{Equivocation, Network, decode, encode};
use tallyport_store::Disk;

use crate::Error;

const EQUIVOCATIONS: &str = "equivocations";

pub(crate) struct Accusations {
    disk: Arc<dyn Disk>,
    /// What the file has. `None` while it is being written.
    kept: Option<Vec<Equivocation>>,
}

impl Accusations {
    /// Also returns those of an earlier process that hold against a seat's present holder.
    pub async fn open(disk: Arc<dyn Disk>, network: &Network) -> (Self, Vec<Equivocation>) {
        let bytes = disk.read(EQUIVOCATIONS).await.ok().flatten();
        let mut proofs: Vec<Equivocation> =
            bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        proofs.retain(|it| it.is_of_holder(network) && it.verify(network).is_ok());
        (Self { disk, kept: Some(proofs.clone()) }, proofs)
    }

    /// Returns the write of these proofs, if one is due. What it gives is for [`Self::saved`].
    pub fn save(
        &mut self,
        proofs: Vec<Equivocation>,
    ) -> Option<impl Future<Output = Result<Vec<Equivocation>, Error>> + use<>> {
        self.kept.take_if(|kept| *kept != proofs)?;
        let write = self.disk.replace(EQUIVOCATIONS, encode(&proofs).into());
        Some(async move { Ok(write.await.map(|()| proofs)?) })
    }

    pub fn saved(&mut self, proofs: Vec<Equivocation>) {
        self.kept = Some(proofs);
    }
}
