//! The lies about amendments.

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use tallyport_protocol::{
    Amendment, Change, CooperativeId, Enactment, Frame, Inputs, Network, ReplicaId, Signed, Step,
};
use tallyport_replica::messages::PeerMessage;

use super::{Liar, Lie, remember};

/// How many amendments a liar keeps.
const RIVALS: usize = 16;

#[derive(Default)]
pub(super) struct Memory {
    /// The first amendment that it was given under each number. Its round may have been given up since.
    rivals: BTreeMap<u32, Arc<Signed<Amendment>>>,
    /// Each cooperative's latest frame.
    frames: BTreeMap<CooperativeId, Frame>,
    /// Those of them whose keys the latest amendment has replaced. Their tags were true.
    retired: Vec<Frame>,
}

impl Liar {
    /// Returns whether the replica may hear it.
    pub(super) fn hear_step(&mut self, step: &Step) -> bool {
        if let Step::Amendment { signed, .. } = step
            && !self.amender.rivals.contains_key(&signed.motion.number)
        {
            remember(&mut self.amender.rivals, signed.motion.number, signed.clone(), RIVALS);
            // It is kept back, so that it can be used once its round has been given up.
            if self.lies.contains(&Lie::Revive) {
                return false;
            }
        }
        !self.tells(Lie::HideAmendments)
    }

    pub(super) fn keep_frames(&mut self, frames: &[Frame]) {
        if self.lies.contains(&Lie::Revive) {
            self.amender.frames.extend(frames.iter().map(|it| (it.submitter, it.clone())));
        }
    }

    pub(super) fn note_epoch(&mut self, network: &Network) {
        let retired = self.amender.frames.extract_if(.., |&submitter, frame| {
            let key = network.signing_key(submitter).map(|(_, key)| key);
            key.is_some_and(|key| !key.signed(&frame.digest(network), &frame.signature))
        });
        self.amender.retired = retired.map(|(_, frame)| frame).collect();
    }

    /// Puts what the council has ended in a plan. Returns whether there was any.
    pub(super) fn revive(&self, inputs: &mut Inputs) -> bool {
        let number = inputs.amendment.as_deref().and_then(|step| match step {
            Step::Amendment { signed, .. } => Some(signed.motion.number),
            Step::Fence(signed) => Some(signed.motion.number),
            Step::Rekey(_) | Step::Order(_) => None,
        });
        let rival = number.and_then(|number| self.amender.rivals.get(&number));
        if let Some(signed) = rival.cloned() {
            inputs.amendment = Some(Step::Amendment { signed, executed_by: None }.into());
        }
        inputs.frames.extend(self.amender.retired.iter().cloned());
        rival.is_some() || !self.amender.retired.is_empty()
    }

    pub(super) fn send_news(&mut self, to: ReplicaId, mut message: PeerMessage) {
        match (self.pick(&[Lie::HideAmendments, Lie::ForgeAmendments]), &mut message) {
            (Some(Lie::HideAmendments), _) => return,
            (Some(_), PeerMessage::Amended(enactment)) => self.forge_enactment(enactment),
            (Some(_), PeerMessage::Epoch(epoch)) => *epoch = self.rng.random_range(0..*epoch + 3),
            (Some(_), PeerMessage::Step(step)) => strip(step),
            (Some(_), PeerMessage::Rekeys(news)) => {
                news.rekeys.iter_mut().for_each(|it| it.number += 1)
            }
            _ => {}
        }
        self.send(to, &message);
    }

    pub(super) fn forge_enactment(&mut self, Enactment { amendments, .. }: &mut Enactment) {
        let Some(mut last) = amendments.pop() else { return };
        match self.amender.rivals.get(&last.motion.number) {
            Some(rival) if rival.motion != last.motion => last = rival.clone(),
            _ => match self.rng.random_range(0..4) {
                0 => return,
                1 => amendments.clear(),
                2 => Arc::make_mut(&mut last).signatures.truncate(1),
                _ => {
                    let change = Change::Suspend { cooperative: CooperativeId(0) };
                    Arc::make_mut(&mut last).motion.changes.push(change);
                }
            },
        }
        amendments.push(last);
    }
}

/// Leaves a step too few signatures, which changes no root of its block.
pub(super) fn strip(step: &mut Step) {
    match step {
        Step::Amendment { signed, .. } => Arc::make_mut(signed).signatures.truncate(1),
        Step::Fence(signed) => signed.signatures.truncate(1),
        Step::Rekey(rekey) => rekey.number += 1,
        Step::Order(order) => order.number += 1,
    }
}
