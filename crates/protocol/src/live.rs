//! The network as far as one program has followed it.

use std::{
    ops::Deref,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use rand::CryptoRng;

use crate::{AmendmentError, Enactment, Motion, Network, Rekey, RekeyError};

/// A handle that dereferences to the latest [`Network`] that any of its clones has been given.
///
/// It is for whoever routes, admits or checks proofs. A ledger must go by what it has executed, and
/// so holds a plain [`Network`].
#[derive(Clone, Debug)]
pub struct LiveNetwork(Arc<Adopted>);

#[derive(Debug)]
struct Adopted {
    /// Oldest first. None is ever dropped, so a reader needs no lock.
    networks: boxcar::Vec<Arc<Network>>,
    writer: Mutex<()>,
    is_disputed: AtomicBool,
}

impl LiveNetwork {
    /// The network as it is now.
    pub fn latest(&self) -> &Arc<Network> {
        &self.0.networks[self.0.networks.count() - 1]
    }

    /// The latest that can be proved to others. A replica enters a term before any header of its epoch exists.
    pub fn proved(&self) -> &Arc<Network> {
        let mut newest_first = (0..self.0.networks.count()).rev().map(|at| &self.0.networks[at]);
        newest_first.find(|it| it.is_proved()).unwrap_or(self.latest())
    }

    /// Moves on to `network`, if that continues the latest or adds its proof.
    pub fn adopt(&self, network: &Arc<Network>) {
        let _alone = self.0.writer.lock().expect("no holder panics");
        if self.is_behind(network.epoch(), network.is_proved()) && network.continues(self) {
            self.0
                .networks
                .push(network.with_rekeys(self.rekeys().beyond(network.rekeys())).into());
        }
    }

    /// Adds anyone's rekeys, unless one of them does not hold. Those that it has are not checked.
    pub fn learn_rekeys(&self, rekeys: &[Rekey]) -> Result<(), RekeyError> {
        let _alone = self.0.writer.lock().expect("no holder panics");
        let network = self.having_heard(rekeys)?;
        if network.rekeys().count() > self.rekeys().count() {
            self.0.networks.push(network.into());
        }
        Ok(())
    }

    /// Adds those of a network that this program has made.
    pub fn adopt_rekeys(&self, network: &Network) {
        let _alone = self.0.writer.lock().expect("no holder panics");
        let new = Vec::from_iter(network.rekeys().beyond(self.rekeys()));
        if !new.is_empty() {
            self.0.networks.push(self.with_rekeys(new).into());
        }
    }

    /// Moves on as far as anyone's enactment proves. One that says nothing new is not checked.
    pub fn learn(
        &self,
        enactment: &Enactment,
        rng: &mut impl CryptoRng,
    ) -> Result<(), AmendmentError> {
        if self.is_behind(enactment.epoch(), true) {
            let enacted = self.enacted(enactment, rng);
            if matches!(enacted, Err(AmendmentError::OtherPredecessor)) {
                self.0.is_disputed.store(true, Ordering::Relaxed);
            }
            self.adopt(&Arc::new(enacted?));
        } else if let Some(last) = enactment.amendments.last().map(|it| &it.motion)
            && self.at(last.number).is_ok_and(|own| own.amendment_digest() != last.digest())
        {
            self.0.is_disputed.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether anyone has claimed, since the last call, that another amendment is in force than its last.
    /// That proves nothing, but is a reason to ask whether it has been [overruled](Network::overrules).
    pub fn take_dispute(&self) -> bool {
        self.0.is_disputed.swap(false, Ordering::Relaxed)
    }

    fn is_behind(&self, epoch: u32, is_proved: bool) -> bool {
        let latest = self.latest();
        (latest.epoch(), latest.is_proved()) < (epoch, is_proved)
    }
}

impl From<Arc<Network>> for LiveNetwork {
    fn from(network: Arc<Network>) -> Self {
        let (writer, is_disputed) = Default::default();
        Self(Arc::new(Adopted { networks: boxcar::vec![network], writer, is_disputed }))
    }
}

impl Deref for LiveNetwork {
    type Target = Network;

    fn deref(&self) -> &Network {
        self.latest()
    }
}
