//! Making blocks final, and remembering where the log has them.
//!
//! A certificate makes its block final, with all that block's ancestors. It may come before they
//! do, and then it waits.

use std::{mem, sync::Arc};

use tallyport_ledger::{Checked, Decisions};
use tallyport_protocol::{
    Block, Certificate, Certified, Digest, Finality, Header, Jump, catalog::Filing, term::Rank,
};
use tallyport_store::{Log, Position};

use super::{Candidate, Chain, Finalization, Gap, Proved, needs_finality, prove};
use crate::records::Record;

/// How many certificates may wait for their blocks. The newest implies the rest.
const WAITING_CERTIFICATES: usize = 4_096;

/// A block that has just become final.
pub(crate) struct Finalized {
    pub block: Arc<Block>,
    /// The weight of its requests and deliveries.
    pub weight: u32,
    /// Its decisions and their proof, if it has any.
    pub decided: Option<(Decisions, Finality)>,
    pub filing: Filing,
    /// The last blocks of the term before, if this is the first of its own.
    earlier: Vec<Proved>,
}

impl Finalized {
    /// What history keeps of it, after any blocks that had to wait for its proof.
    pub fn into_proved(self) -> impl Iterator<Item = Proved> {
        let decided = self.decided.map(|(decisions, finality)| decisions.with_finality(finality));
        self.earlier.into_iter().chain([(self.filing, decided)])
    }
}

/// A final block that peers can fetch.
#[derive(Clone)]
pub(crate) struct Logged {
    pub digest: Digest,
    pub position: Position,
    pub bytes: usize,
    pub certificate: Option<Certificate>,
}

impl Chain {
    /// Notes that a block is final. The certificate must have been verified.
    pub fn add_certificate(&mut self, view: u64, block: Digest, certificate: Certificate) {
        self.wait_for(view, block, certificate, None);
    }

    /// The same, for a certificate that may be a repeat's.
    pub fn add_finalization(
        &mut self,
        Finalization { view, parent_view, block, certificate }: Finalization,
    ) {
        self.wait_for(view, block, certificate, Some(parent_view));
    }

    fn wait_for(
        &mut self,
        view: u64,
        block: Digest,
        certificate: Certificate,
        parent_view: Option<u64>,
    ) {
        if view > self.tip().view {
            self.waiting.insert(view, (block, certificate, parent_view));
        }
        if self.waiting.len() > WAITING_CERTIFICATES {
            self.waiting.pop_first();
        }
    }

    /// Whether a block beyond the tip is known to be final.
    pub fn is_behind(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The view of the latest block that is known to be final, whether or not it is here.
    pub fn latest_final_view(&self) -> u64 {
        self.waiting.last_key_value().map_or(0, |(&view, _)| view).max(self.floor_view())
    }

    /// Applies the oldest waiting certificate, and returns the blocks that it made final: none, if
    /// no certificate waits. The error names a block that is needed first.
    pub fn finalize(&mut self, log: Option<&Log>) -> Result<Vec<Finalized>, Digest> {
        let Some((_, &(digest, ..))) = self.waiting.first_key_value() else {
            return Ok(Vec::new());
        };
        let lineage = self.execute(digest, log).map_err(|gap| match gap {
            Gap::Missing(digest) => digest,
            Gap::Forked => panic!("two blocks are final at one height: more than f replicas lied"),
        })?;
        let (view, (_, certificate, parent_view)) =
            self.waiting.pop_first().expect("it was there just now");
        if let Some(parent_view) = parent_view.filter(|_| self.is_repeat(digest, view)) {
            self.end_term(Finalization { view, parent_view, block: digest, certificate }, log);
            self.waiting.retain(|_, (block, ..)| *block != digest);
            return self.finalize(log);
        }
        let candidates = Vec::from_iter(lineage.iter().filter_map(|d| self.candidates.remove(d)));
        let headers = Vec::from_iter(candidates.iter().map(|c| c.block.header.clone()));
        let (header, ancestors) = headers.split_last().expect("it is beyond the tip");
        let certified = Certified { header: header.clone(), certificate: certificate.clone() };
        if let Some(log) = log {
            Record::Final { view: header.view, block: digest, certificate: certificate.clone() }
                .append_to(log);
        }
        if let Some(last) = candidates.last().filter(|last| needs_finality(&last.block.inputs)) {
            self.landmark = Some((last.block.clone(), certificate.clone()));
        }

        let mut earlier = prove(mem::take(&mut self.unproved), ancestors, &certified);
        let commit = |(index, candidate): (usize, Candidate)| {
            self.sighting = candidate.sighting;
            let Candidate { block, bytes, draft, logged, .. } = candidate;
            self.logged.push_back(Logged {
                digest: lineage[index],
                position: logged.expect("it was executed"),
                bytes,
                certificate: (index == ancestors.len()).then(|| certificate.clone()),
            });
            let finality = || Finality {
                ancestors: ancestors[index..].to_vec(),
                certified: certified.clone(),
            };
            if Jump::is_between(self.ledger.header(), &block.header) {
                self.jumps.insert(Jump { from: self.ledger.header().clone(), to: finality() });
            }
            let decisions = self.ledger.finalize(draft.expect("it was executed"));
            Finalized {
                block,
                weight: self.sighting.weight,
                earlier: mem::take(&mut earlier),
                filing: decisions.filing.clone(),
                decided: (!decisions.list.is_empty()).then(|| (decisions, finality())),
            }
        };
        let finalized = candidates.into_iter().enumerate().map(commit).collect();
        self.move_tip(certificate);
        Ok(finalized)
    }

    /// The latest final block that [needed finality](needs_finality), and has a certificate of its own.
    /// It shows how far its voters had got.
    pub fn landmark(&self) -> Option<&(Arc<Block>, Certificate)> {
        self.landmark.as_ref()
    }

    /// Takes back the landmark from the log.
    pub fn restore_landmark(&mut self, block: Arc<Block>, certificate: Certificate) {
        self.landmark = Some((block, certificate));
    }

    /// Jumps to a verified snapshot. It is higher than the tip, unless that [yields](Self::yields_to) to it.
    pub fn install(&mut self, snapshot: Checked<'_>, certificate: Certificate) {
        assert!(
            Rank::of(snapshot.header()) > Rank::of(self.tip()),
            "a snapshot would undo final blocks"
        );
        self.ledger.replace(snapshot);
        self.logged.clear();
        self.unproved.clear();
        self.move_tip(certificate);
    }

    fn move_tip(&mut self, certificate: Certificate) {
        let Header { height, view, .. } = *self.tip();
        (self.tip, self.certificate) = (self.tip().digest(), Some(certificate));
        self.candidates.retain(|_, c| c.block.header.height > height && c.block.header.view > view);
        self.proposals = self.proposals.split_off(&(view + 1));
        self.waiting = self.waiting.split_off(&(view + 1));
        self.follow_tip();
    }

    /// Stops offering what a prune of the log may remove.
    pub fn forget_logged(&mut self, before: Position) {
        let gone = self.logged.iter().rposition(|logged| logged.position < before);
        self.logged.drain(..gone.map_or(0, |last| last + 1));
    }

    /// The final blocks after `height`, unless the log does not reach back so far.
    pub fn logged_after(&self, height: u64) -> Option<impl Iterator<Item = &Logged>> {
        let wanted = usize::try_from(self.tip().height.saturating_sub(height)).ok()?;
        Some(self.logged.range(self.logged.len().checked_sub(wanted)?..))
    }
}
