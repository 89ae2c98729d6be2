//! Format 1's blocks and state. Only this file calls the frozen state machine.

use std::{collections::BTreeMap, sync::Arc};

use rand::CryptoRng;
pub(crate) use tallyport_format_1::Block as OldBlock;
use tallyport_format_1::Ledger as OldLedger;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Certificate, Certified, Digest, Header, Network, ShardId, decode_first, decode_within,
};

use crate::{
    Error, OpeningFile,
    chain::{Proved, Reach, Unproved, prove},
    records::BLOCK,
};

/// A final state of format 1, and blocks that may follow it.
pub(crate) struct OldChain {
    ledger: OldLedger,
    /// The tip's. Genesis has none.
    certificate: Option<Certificate>,
    blocks: BTreeMap<Digest, OldBlock>,
}

impl OldChain {
    pub fn genesis(
        network: &Arc<Network>,
        shard: ShardId,
        opening: Option<&OpeningFile>,
    ) -> Result<Self, Error> {
        let ledger = OldLedger::genesis(
            unamended(network),
            shard,
            opening.map(|read| read()).transpose()?.as_ref(),
        )?;
        Ok(Self { ledger, certificate: None, blocks: BTreeMap::new() })
    }

    /// Checks and reads a snapshot file, with so much memory for the state.
    pub fn load(
        network: &Arc<Network>,
        shard: ShardId,
        mut bytes: &[u8],
        room_bytes: usize,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let certified: Certified = decode_first(&mut bytes).ok()?;
        certified.verify(network, shard, rng).ok().filter(|()| certified.header.format() == 1)?;
        let ledger =
            OldLedger::restore_within(unamended(network), certified.header, bytes, room_bytes);
        let certificate = Some(certified.certificate);
        Some(Self { ledger: ledger.ok()?, certificate, blocks: BTreeMap::new() })
    }

    /// The contents of such a file, unless the tip is genesis.
    pub fn snapshot(&self) -> Option<Vec<u8>> {
        Some(self.ledger.snapshot_after(&self.certified()?))
    }

    /// The block in a record of the log, if that is one of format 1.
    pub fn block_of_record(record: &[u8], room_bytes: usize) -> Option<OldBlock> {
        let block: OldBlock = decode_within(record.strip_prefix(&[BLOCK])?, room_bytes).ok()?;
        Self::is_whole(&block).then_some(block)
    }

    /// Whether a block is of format 1, and has the inputs that its header names.
    pub fn is_whole(OldBlock { header, inputs }: &OldBlock) -> bool {
        header.format() == 1 && header.inputs == inputs.digest()
    }

    pub fn tip(&self) -> &Header {
        self.ledger.header()
    }

    pub fn certified(&self) -> Option<Certified> {
        Some(Certified { header: self.tip().clone(), certificate: self.certificate.clone()? })
    }

    /// The first segment that the final state has not cut.
    pub fn open_segment(&self) -> u64 {
        self.ledger.books.catalog.open_segment()
    }

    /// How far another shard has got with this one at least. The blocks beyond the tip count unless it has resumed.
    pub fn seen_of(&self, network: &Network, shard: ShardId) -> Reach {
        let counts = self.ledger.books.streams[shard.index()].counts;
        let has_resumed = network.last_resume(shard).is_some()
            || network.manifest().resumes.iter().any(|it| it.shard == shard);
        let logged = self.blocks.values().flat_map(|block| &block.inputs.deliveries);
        let views = logged.filter(|it| it.source == shard && !has_resumed).map(|it| it.view);
        let view = views.fold(counts.seen_view, u64::max);
        Reach { sent: counts.received, received: counts.acknowledged, view }
    }

    /// The state after the tip, in the present format.
    pub fn converted(&self) -> Ledger {
        Ledger::from_format_1(&self.ledger)
    }

    /// Takes in a [whole](Self::is_whole) block, if it is beyond the tip.
    pub fn add(&mut self, block: OldBlock) {
        if block.header.height > self.tip().height {
            self.blocks.insert(block.header.digest(), block);
        }
    }

    /// The header of the tip, or of a block beyond it.
    pub fn header(&self, digest: Digest) -> Option<&Header> {
        let tip = || Some(self.tip()).filter(|tip| tip.digest() == digest);
        self.blocks.get(&digest).map(|block| &block.header).or_else(tip)
    }

    /// The blocks from this one back to the tip's child, if all are here.
    pub fn lineage(&self, mut digest: Digest) -> Option<Vec<&OldBlock>> {
        let (mut lineage, tip) = (Vec::new(), self.tip().digest());
        while digest != tip {
            let block = self.blocks.get(&digest)?;
            digest = block.header.parent;
            lineage.push(block);
        }
        Some(lineage)
    }

    /// Whether this block is beyond the tip, and all that lies between them is here.
    pub fn leads_to(&self, digest: Digest) -> bool {
        self.lineage(digest).is_some_and(|lineage| !lineage.is_empty())
    }

    /// The most decisions that the shard has made, if any block that follows from the tip is final.
    pub fn logged_decisions(&self) -> u64 {
        let reached = self.blocks.iter().filter(|(digest, _)| self.leads_to(**digest));
        reached.map(|(_, block)| block.header.decided).max().unwrap_or(0)
    }

    /// Goes on to a block whose own certificate has been verified, if the chain leads to it.
    pub fn finalize(&mut self, digest: Digest, certificate: Certificate) -> Vec<Proved> {
        let blocks = self.execute(digest);
        if blocks.is_empty() {
            return Vec::new();
        }
        self.certificate = Some(certificate.clone());
        prove(blocks, &[], &Certified { header: self.tip().clone(), certificate })
    }

    /// Goes on to a final block, if the chain leads to it.
    pub fn execute(&mut self, digest: Digest) -> Vec<Unproved> {
        let lineage = self.lineage(digest).unwrap_or_default();
        let mut executed = Vec::new();
        for digest in Vec::from_iter(lineage.iter().rev().map(|block| block.header.digest())) {
            let block = self.blocks.remove(&digest).expect("it is in the lineage");
            let decided_before = self.tip().decided;
            let decisions = self.ledger.replay(&block).expect("our state is that of a quorum");
            self.certificate = None;
            executed.push(Unproved {
                header: block.header,
                decided_before,
                filing: decisions.filing(),
                with_finality: Box::new(move |finality| decisions.with_finality(finality)),
            });
        }
        let height = self.tip().height;
        self.blocks.retain(|_, block| block.header.height > height);
        executed
    }
}

/// Format 1 ended before the first amendment, whatever the manifest has by now.
fn unamended(network: &Network) -> Arc<Network> {
    Arc::new(network.first().clone())
}
