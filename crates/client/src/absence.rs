//! Collecting the certificate of an id that was [never decided](Error::NeverDecided).

use std::{collections::BTreeMap, time::Duration};

use futures::{
    StreamExt,
    future::{ready, try_join_all},
    stream::FuturesUnordered,
};
use tallyport_protocol::{Absence, Certificate, Digest, QUORUM, ReplicaId, RequestKey, ShardId};

use crate::{Client, Error};

/// How often a replica that has not signed is asked. A search that takes longer answers the latest question.
const ROUND: Duration = Duration::from_secs(2);

impl Client {
    /// Has a quorum of each of its cooperative's homes sign that an id was never decided, and never will be. For any other id
    /// this is [`Error::Unavailable`] at the deadline.
    pub async fn absence(&self, key: RequestKey) -> Result<Absence, Error> {
        self.check_opened(key)?;
        let (home, placed) = (self.readable(key.submitter)?, self.network());
        let homes = Vec::from_iter([home].into_iter().chain(placed.former_homes(key.submitter)));
        let digest = Absence::digest(placed, key);
        let quorums =
            try_join_all(homes.iter().map(|&it| self.quorum_on_absence(it, key, digest))).await?;

        let network = self.network();
        let moved_in = network.stays(key.submitter).iter().skip(1).map(|stay| stay.epoch);
        let epoch =
            homes.iter().map(|&it| network.term_epoch(it)).chain(moved_in).fold(0, u32::max);
        // A seat may have changed between two answers, or the cooperative moved.
        let are_seated = |(&shard, quorum): (&ShardId, &Certificate)| {
            quorum.signed().all(|(index, its)| {
                network.replica(shard.replica(index)).is_some_and(|it| it.key.signed(&digest, its))
            })
        };
        let holds = epoch == 0
            || (digest == Absence::digest(network, key)
                && homes.iter().zip(&quorums).all(are_seated));
        let mut former = quorums;
        let certificate = former.remove(0);
        holds.then_some(Absence { key, certificate, epoch, former }).ok_or(Error::Unavailable(home))
    }

    async fn quorum_on_absence(
        &self,
        shard: ShardId,
        key: RequestKey,
        digest: Digest,
    ) -> Result<Certificate, Error> {
        let clock = &self.shared.clock;
        let deadline = clock.elapsed().saturating_add(self.deadline);
        let ask = |replica: ReplicaId| async move {
            let signer = || self.network.replica(replica).expect("it is of a home").key;
            while clock.elapsed() < deadline {
                let asked = clock.elapsed();
                match self.start(|core, now| core.attest_absence(now, replica, key, ROUND)).await {
                    Ok(its) if signer().signed(&digest, &its) => return Some((replica.index, its)),
                    _ => clock.sleep_until(asked + ROUND).await,
                }
            }
            None
        };
        let answers = FuturesUnordered::from_iter(shard.replicas().map(ask));
        let signed: BTreeMap<_, _> = answers.filter_map(ready).take(QUORUM).collect().await;
        let signers = signed.keys().map(|index| 1 << index).sum();
        let signatures = Vec::from_iter(signed.into_values()).try_into();
        Ok(Certificate { signers, signatures: signatures.map_err(|_| Error::Unavailable(shard))? })
    }
}
