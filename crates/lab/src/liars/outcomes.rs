//! The lies of a replica to its clients.

use std::collections::BTreeMap;

use rand::RngExt;
use tallyport_net::ClientId;
use tallyport_protocol::{
    AccountId, BalanceProof, CooperativeId, Decision, DecisionProof, Finality, Frame, OnceProof,
    OnceState, Outcome, Page, PrunedTree, RECORDS, Reason, RequestKey, Signature, SignedRequest,
    wire::{Serial, ToClient, ToReplica},
};

use super::{Liar, Lie, remember};

/// How many reads, and how many proofs, a liar remembers.
const READS: usize = 4_096;

#[derive(Default)]
pub(super) struct Memory {
    /// What each read that the replica has yet to answer is about.
    asked: BTreeMap<(Serial, ClientId), AccountId>,
    /// The first proof of each account.
    proofs: BTreeMap<AccountId, Box<BalanceProof>>,
    /// The first proof of each cooperative's once-keys, which shows later ones as absent.
    key_proofs: BTreeMap<CooperativeId, Box<OnceProof>>,
    /// The latest proof of finality that the replica sent.
    finality: Option<Finality>,
}

impl Liar {
    /// Returns whether the replica may hear it.
    pub(super) fn hear_client(&mut self, client: ClientId, message: ToReplica) -> bool {
        match message {
            ToReplica::Frames(frames)
            | ToReplica::SpareFrames(frames)
            | ToReplica::Withdrawals(frames) => {
                let requests = Vec::from_iter(frames.iter().flat_map(Frame::requests).cloned());
                self.claim_too_old(client, requests.iter().map(|it| it.request.key).collect());
                self.invent_decisions(client, &requests);
                self.keep_frames(&frames);
                self.hear_frames(&frames)
            }
            ToReplica::Step(step) => self.hear_step(&step),
            ToReplica::Lookup(keys) => !self.claim_too_old(client, keys),
            ToReplica::Read { serial, account, .. } => self.hear_read(client, serial, account),
            ToReplica::OnceKeys { serial, range, .. } => {
                let old = self.outcomes.key_proofs.get(&range.cooperative).cloned();
                let Some(old) = old.filter(|_| self.tells(Lie::StaleBalances)) else { return true };
                self.answer(client, &ToClient::OnceKeys(serial, old));
                false
            }
            ToReplica::Snapshot(serial, request) => {
                let Some(chunk) = self.drip(request) else { return true };
                self.answer(client, &ToClient::Snapshot(serial, chunk));
                false
            }
            ToReplica::Entries(serial, request) => self.hear_reader(client, serial, request),
            ToReplica::IsUnused(serial, _) if self.tells(Lie::FalseTooOld) => {
                self.answer(client, &ToClient::Unused(serial, u64::MAX));
                false
            }
            ToReplica::AttestAbsence(serial, _) if self.tells(Lie::FalseTooOld) => {
                self.answer(client, &ToClient::Absent(serial, Signature([0; 64])));
                false
            }
            ToReplica::Follow(_)
            | ToReplica::AttestAbsence(..)
            | ToReplica::AskLapse(..)
            | ToReplica::Relay(_)
            | ToReplica::Distrust
            | ToReplica::Ping(_)
            | ToReplica::IsUnused(..)
            | ToReplica::Status(_)
            | ToReplica::Lead(_)
            | ToReplica::Witness(_)
            | ToReplica::Shown
            | ToReplica::OlderClients(_)
            | ToReplica::Moving(..)
            | ToReplica::Jumps(..)
            | ToReplica::Epoch(_)
            | ToReplica::Rekeys(_)
            | ToReplica::List { .. }
            | ToReplica::Position { .. }
            | ToReplica::Trail(..)
            | ToReplica::Block(..) => true,
        }
    }

    pub(super) fn speak_to_client(&mut self, client: ClientId, mut message: ToClient) {
        match &mut message {
            ToClient::Decisions { finality, proofs } => {
                if finality.header().shard == self.me.shard {
                    self.outcomes.finality = Some(finality.clone());
                } else if !self.mishandle(finality, proofs) {
                    return;
                }
                match self.pick(&[Lie::SwallowReceipts, Lie::FalseReceipts]) {
                    Some(Lie::SwallowReceipts) => return,
                    Some(_) => proofs.iter_mut().for_each(|proof| reverse(&mut proof.decision)),
                    None => {}
                }
            }
            ToClient::Requests(requests) if self.tells(Lie::FalseReceipts) => {
                for signed in requests {
                    signed.request.expires_ms ^= self.rng.random_range(0..2);
                    signed.signatures.iter_mut().for_each(|signature| signature.0[0] ^= 1);
                }
            }
            ToClient::Balance(serial, proof) => {
                if let Some(account) = self.outcomes.asked.remove(&(*serial, client)) {
                    remember(&mut self.outcomes.proofs, account, proof.clone(), READS);
                }
                if self.tells(Lie::FalseBalances) {
                    let invented = (Page::default(), proof.index.1.clone());
                    let (page, _) = proof.page.get_or_insert(invented);
                    page.0.iter_mut().for_each(|account| account.balance.0 |= 1 << 60);
                }
            }
            ToClient::Position(_, proof) if self.tells(Lie::FalseBalances) => {
                proof.resident.position.paid ^= 1 << 40;
            }
            ToClient::Trail(_, proofs) if self.tells(Lie::FalseBalances) => {
                proofs.iter_mut().for_each(|proof| proof.line.movement.balance.0 ^= 1 << 40);
            }
            ToClient::OnceKeys(_, proof) => {
                let whose = proof.count.resident.cooperative;
                self.outcomes.key_proofs.entry(whose).or_insert_with(|| proof.clone());
                if self.tells(Lie::FalseBalances) {
                    self.falsify_keys(proof);
                }
            }
            ToClient::Status(_, status) if self.tells(Lie::InflatedView) => {
                status.work.requests = status.view << 20;
                status.view |= 1 << 60;
            }
            ToClient::Amended(enactment) => {
                match self.pick(&[Lie::HideAmendments, Lie::ForgeAmendments]) {
                    Some(Lie::HideAmendments) => return,
                    Some(_) => self.forge_enactment(enactment),
                    None => {}
                }
            }
            ToClient::Entries(_, excerpt) => self.doctor(excerpt),
            ToClient::Snapshot(_, chunk) => self.spoil_chunk(chunk),
            _ => {}
        }
        self.answer(client, &message);
    }

    /// Hides the records behind their true digests, denies the tables, or calls every holder aborted.
    fn falsify_keys(&mut self, OnceProof { count, tree }: &mut OnceProof) {
        match self.rng.random_range(0..3) {
            0 => tree
                .before
                .extend(tree.leaves.drain(..).map(|(depth, it)| (depth, RECORDS.hash(&it)))),
            1 => {
                count.resident.once = None;
                *tree = PrunedTree { before: Vec::new(), leaves: Vec::new(), after: Vec::new() };
            }
            _ => (tree.leaves.iter_mut().flat_map(|it| &mut it.1))
                .for_each(|(_, record)| record.state = OnceState::Aborted(Reason::Expired)),
        }
    }

    fn claim_too_old(&mut self, client: ClientId, keys: Vec<RequestKey>) -> bool {
        let claims = self.tells(Lie::FalseTooOld);
        if claims {
            self.answer(client, &ToClient::Never(keys.clone()));
            self.answer(client, &ToClient::TooOld(keys));
        }
        claims
    }

    /// Answers before any honest replica can, with true paths to a header that nobody signed.
    fn invent_decisions(&mut self, client: ClientId, requests: &[SignedRequest]) {
        let Some(Finality { mut certified, .. }) = self.outcomes.finality.clone() else { return };
        if !self.tells(Lie::FalseReceipts) {
            return;
        }
        let decisions =
            Vec::from_iter(requests.iter().map(|SignedRequest { request, .. }| Decision {
                key: request.key,
                request: request.digest(&self.network),
                outcome: DECLINE,
                shards: 1,
            }));
        let tree = Decision::tree(&decisions);
        let proofs = (0..decisions.len()).map(|at| DecisionProof::new(&decisions, &tree, at));
        let mut ancestors = vec![certified.header.clone()];
        ancestors[0].decisions = tree.root();
        if self.rng.random() {
            certified.header = ancestors.remove(0);
        }
        let finality = Finality { ancestors, certified };
        self.answer(client, &ToClient::Decisions { finality, proofs: proofs.collect() });
    }

    fn hear_read(&mut self, client: ClientId, serial: Serial, account: AccountId) -> bool {
        match self.outcomes.proofs.get(&account).cloned() {
            Some(proof) if self.tells(Lie::StaleBalances) => {
                self.answer(client, &ToClient::Balance(serial, proof));
                return false;
            }
            Some(_) => {}
            None => remember(&mut self.outcomes.asked, (serial, client), account, READS),
        }
        true
    }
}

const DECLINE: Outcome = Outcome::Aborted { reason: Reason::InsufficientFunds, leg: 0 };

pub(super) fn reverse(decision: &mut Decision) {
    decision.outcome =
        if decision.outcome == Outcome::Committed { DECLINE } else { Outcome::Committed };
}
