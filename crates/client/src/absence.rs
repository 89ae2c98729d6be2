//! Collecting the certificate of an id that was [never decided](Error::NeverDecided).

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{Absence, Certificate, QUORUM, ReplicaId, RequestKey};

use crate::{Client, Error};

/// How often a replica that has not signed is asked. A search that takes longer answers the latest question.
const ROUND: Duration = Duration::from_secs(2);

impl Client {
    /// Has a quorum of its home sign that an id was never decided, and never will be. For any other id
    /// this is [`Error::Unavailable`] at the deadline.
    pub async fn absence(&self, key: RequestKey) -> Result<Absence, Error> {
        self.check_opened(key)?;
        let (home, clock) = (self.readable(key.submitter)?, &self.shared.clock);
        let digest = Absence::digest(&self.network, key);
        let deadline = clock.elapsed().saturating_add(self.deadline);
        let ask = |replica: ReplicaId| async move {
            let signer = || self.network.replica(replica).expect("it is of home").key;
            while clock.elapsed() < deadline {
                let asked = clock.elapsed();
                match self.start(|core, now| core.attest_absence(now, replica, key, ROUND)).await {
                    Ok(its) if signer().signed(&digest, &its) => return Some((replica.index, its)),
                    _ => clock.sleep_until(asked + ROUND).await,
                }
            }
            None
        };
        let answers = FuturesUnordered::from_iter(home.replicas().map(ask));
        let signed: BTreeMap<_, _> = answers.filter_map(ready).take(QUORUM).collect().await;
        let signers = signed.keys().map(|index| 1 << index).sum();
        let signatures = Vec::from_iter(signed.into_values()).try_into();
        let signatures = signatures.map_err(|_| Error::Unavailable(home))?;
        let (certificate, epoch) =
            (Certificate { signers, signatures }, self.network.term_epoch(home));
        // A seat may have changed between two answers.
        let is_seated = |(index, its)| {
            self.network.replica(home.replica(index)).is_some_and(|it| it.key.signed(&digest, its))
        };
        let are_seated = epoch == 0 || certificate.signed().all(is_seated);
        are_seated.then_some(Absence { key, certificate, epoch }).ok_or(Error::Unavailable(home))
    }
}
