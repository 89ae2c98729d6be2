//! From backups to a shard's state.
//!
//! Several stores may be read together, and fill each other's gaps. Each snapshot is checked against
//! its certified header and rolled forward as far as the log uploads go. The one that gets [furthest](Rank) is
//! taken, and of those the oldest, since executing more blocks recovers more history.
//!
//! An added shard's genesis follows from its amendment, so a backup of that has an empty snapshot. It stands in
//! for the shard only until a cooperative has lived there, since its money would be lost without a trace.
//! After that its operators may state that it [never started](may_never_have_started). The snapshot is then only the epoch in which they did.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::CryptoRng;
use tallyport_archive::{Archive, StoreFailure};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Certificate, Certified, CooperativeId, Header, Jump, Jumps, Network, ShardId, Stay,
    catalog::Summary,
    decode, decode_first, encode_large, format,
    term::{self, Rank},
};
use tallyport_store::MAX_RECORD_BYTES;

use super::{
    Head, Object,
    lineage::Lineage,
    replaying::{AnyBlock, AnyChain},
};
use crate::{chain::Proved, storage::jumps};

/// The first line of a file whose last block is of this format.
fn first_line(format: u32) -> Vec<u8> {
    format!("tallyport backup {format}\n").into_bytes()
}

/// A snapshot and log uploads, none of which is believed until it is replayed.
pub struct Backup {
    shard: ShardId,
    snapshot: Vec<u8>,
    /// Oldest first. They may overlap.
    log_uploads: Vec<Vec<u8>>,
    /// Those of all the stores. A resume retires their signers, so one replica's word would not spread them.
    pub(super) jumps: Vec<Jump>,
}

/// The furthest state that some stores prove.
pub struct Rebuilt {
    /// The state. One of format 1 has been converted.
    pub ledger: Ledger,
    /// What leads to it.
    pub backup: Backup,
    /// The number of the first segment that replaying it makes whole.
    pub first_segment: u64,
    /// What the open segment had by the snapshot. Replaying makes only the rest of it.
    pub begun: Summary,
}

/// What some stores have of one shard's state.
#[derive(Default)]
pub struct Findings {
    /// The furthest state, if any snapshot is sound.
    pub rebuilt: Option<Rebuilt>,
    /// The latest block that they prove to be final. It is beyond that state if they have a gap.
    pub latest: Option<Header>,
    /// The names of the objects that prove nothing.
    pub spoiled: Vec<String>,
    /// Every block that they prove.
    pub lineage: Lineage,
    /// The latest block of each store, by its place among them.
    tips: BTreeMap<usize, Header>,
}

impl Rebuilt {
    /// The state of a shard that was added, before its first block, unless it must have made one. If it has a cooperative, the caller vouches that it has not.
    pub fn of_added_shard(network: &Arc<Network>, shard: ShardId) -> Option<Self> {
        let ledger = added_genesis(network, shard, network.epoch())?;
        let begun = ledger.catalog().summaries().next_back()?.clone();
        let vouched = has_had_cooperatives(network, shard).then(|| encode_large(&network.epoch()));
        let (snapshot, log_uploads, jumps) = (vouched.unwrap_or_default(), Vec::new(), Vec::new());
        let backup = Backup { shard, snapshot, log_uploads, jumps };
        Some(Self { ledger, backup, first_segment: 0, begun })
    }
}

/// Whether a shard may have any money or history to lose.
pub fn has_had_cooperatives(network: &Network, shard: ShardId) -> bool {
    dwellers(network, shard).next().is_some()
}

/// Whether the amendments allow that a shard has made no block. A move needs one, and nothing proves that there was none.
pub fn may_never_have_started(network: &Network, shard: ShardId) -> bool {
    network.addition_of(shard).is_some() && dwellers(network, shard).all(|it| it.len() == 1)
}

/// The stays of each cooperative that has lived on a shard.
fn dwellers(network: &Network, shard: ShardId) -> impl Iterator<Item = &[Stay]> {
    let all = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
    all.filter(move |&it| network.has_lived_on(shard, it)).map(|it| network.stays(it))
}

/// An added shard's genesis, if it is said to have made no block by an epoch in which it had all its cooperatives.
fn added_genesis(network: &Arc<Network>, shard: ShardId, unstarted_in: u32) -> Option<Ledger> {
    let stands_in = may_never_have_started(network, shard)
        && dwellers(network, shard).all(|it| it[0].epoch <= unstarted_in);
    stands_in.then(|| Ledger::genesis(network.clone(), shard, None).ok())?
}

impl Findings {
    /// Reads one shard's backup in each of its archives.
    pub async fn of(archives: &[Archive], rng: &mut impl CryptoRng) -> Result<Self, StoreFailure> {
        let (mut findings, mut objects) = (Self::default(), BTreeSet::new());
        let mut known = Jumps::default();
        for (place, archive) in archives.iter().enumerate() {
            // The head comes first, so that all which it speaks of is listed. The amendments that those need come last.
            let head = Object::Head.get(archive).await?;
            objects.extend(Object::list(archive).await?.into_iter().map(|it| (it, place)));
            archive.follow(rng).await?;
            let stored = jumps::stored(archive).await?;
            known.recall(archive.network(), archive.shard(), stored, rng);
            if let Some(bytes) = head {
                let head = Head::load(&bytes, archive, rng).map(|head| head.latest.header);
                findings.note(place, head, Object::Head.name(archive));
            }
        }
        let (mut snapshots, mut log_uploads) = (BTreeMap::new(), BTreeMap::new());
        let name = |it: &Header| (Rank::of(it), it.digest());
        for (object, place) in objects {
            let archive = &archives[place];
            let (network, shard) = (archive.network(), archive.shard());
            // A replica may have deleted it since it was listed.
            let Some(bytes) = object.get(archive).await? else { continue };
            // Only what is proved stays in memory, and only once, under however many names it is.
            if let Object::Snapshot { .. } = object {
                let state = load_state(network, shard, &bytes, rng);
                let header = state.map(|chain| chain.tip().clone());
                snapshots.extend(header.as_ref().map(|header| (name(header), (bytes, archive))));
                findings.note(place, header, object.name(archive));
            } else {
                let blocks = unpack(&bytes, network, shard, rng).unwrap_or_default();
                let ends = blocks.first().zip(blocks.last());
                let ends =
                    ends.map(|(first, last)| (first.0.header().height, name(last.0.header())));
                blocks.iter().for_each(|it| findings.lineage.add(it.0.header()));
                log_uploads.extend(ends.map(|ends| (ends, Vec::from(bytes))));
                let last = blocks.last().map(|it| it.0.header().clone());
                findings.note(place, last, object.name(archive));
            }
        }
        if let Some(is_given_up) =
            findings.latest.as_ref().map(|it| findings.lineage.given_up_by(it))
        {
            snapshots.retain(|&(rank, digest), _| !is_given_up(rank, digest));
            log_uploads.retain(|&(_, (rank, digest)), _| !is_given_up(rank, digest));
        }
        for ((rank, _), (snapshot, archive)) in snapshots {
            let (network, shard) = (archive.network(), archive.shard());
            let reached = findings.rebuilt.as_ref().map(|it| Rank::of(it.ledger.header()));
            if Some(rank) <= reached {
                continue;
            }
            let state = load_state(network, shard, &snapshot, rng);
            let mut chain = state.expect("it was loaded before");
            let catalog = chain.ledger().catalog().clone();
            let begun = catalog.summaries().next_back().expect("one segment is open").clone();
            let first_segment = begun.last_segment() + u64::from(!begun.decisions.is_empty());
            let mut useful = Vec::from_iter(log_uploads.values().cloned());
            useful.retain(|bytes| advance(&mut chain, network, bytes, rng, drop));
            let is_kept = |it: &&Jump| it.to.certified.header.height <= chain.tip().height;
            let jumps = known.iter().filter(is_kept).cloned().collect();
            let backup = Backup { shard, snapshot: snapshot.into(), log_uploads: useful, jumps };
            let ledger = chain.ledger();
            archive.live_network().adopt(ledger.network());
            findings.rebuilt = Some(Rebuilt { ledger, backup, first_segment, begun });
        }
        Ok(findings)
    }

    /// The latest block of each store.
    pub fn tips(&self) -> impl Iterator<Item = &Header> {
        self.tips.values()
    }

    /// Those that may be on another chain than the rebuilt `tip`, as far as the backups show.
    /// That takes a term which has ended, since two liars and a retired key can prolong it.
    pub fn unlinked(&self, tip: &Header, network: &Network) -> Vec<&Header> {
        let (reached, is_over) = (Rank::of(tip), term::is_over(tip, network));
        let is_behind = |it: &&Header| Rank::of(it).term == reached.term && it.height < tip.height;
        self.tips().filter(is_behind).filter(|it| is_over && !self.lineage.links(it, tip)).collect()
    }

    /// Whether a block before `tip` in its term follows decisions that no store shows. A header alone does not say which they were.
    pub fn is_unbacked(&self, block: &Header, tip: &Header) -> bool {
        let shows = |stored: &Header| {
            self.lineage.links(block, stored)
                || (stored.decided == block.decided && self.lineage.links(stored, block))
        };
        let is_behind = Rank::of(block).term == Rank::of(tip).term && block.height < tip.height;
        is_behind && block.decided > 0 && !self.tips().chain([tip]).any(shows)
    }

    /// The spoiled objects that may have been of a block after this one. A head names no block.
    pub fn spoiled_beyond(&self, height: u64) -> impl Iterator<Item = &String> {
        self.spoiled.iter().filter(move |name| {
            Object::named(name).and_then(Object::last_height).is_none_or(|last| last > height)
        })
    }

    /// Notes the last block that an object proves, or that it proves none.
    fn note(&mut self, place: usize, proved: Option<Header>, name: String) {
        let Some(proved) = proved else { return self.spoiled.push(name) };
        self.lineage.add(&proved);
        if self.tips.get(&place).is_none_or(|it| Rank::of(it) < Rank::of(&proved)) {
            self.tips.insert(place, proved.clone());
        }
        self.latest = self.latest.take().into_iter().chain([proved]).max_by_key(Rank::of);
    }
}

impl Backup {
    /// Whose state it is.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The bytes of a file that carries it to the shard's operators. Any jumps come last.
    pub fn to_file(&self, last: &Header) -> Vec<u8> {
        let Self { shard, snapshot, log_uploads, jumps } = self;
        let state = encode_large(&(shard, snapshot, log_uploads));
        let jumps = if jumps.is_empty() { Vec::new() } else { encode_large(jumps) };
        [first_line(last.format()), state, jumps].concat()
    }

    /// Parses such a file.
    pub fn from_file(bytes: &[u8]) -> Option<Self> {
        let mut rest =
            (1..=format::newest()).find_map(|it| bytes.strip_prefix(&first_line(it)[..]))?;
        let (shard, snapshot, log_uploads) = decode_first(&mut rest).ok()?;
        let jumps = if rest.is_empty() { Vec::new() } else { decode(rest).ok()? };
        Some(Self { shard, snapshot, log_uploads, jumps })
    }

    /// The state that it leads to, unless some of it proves nothing.
    pub fn state(&self, network: &Arc<Network>, rng: &mut impl CryptoRng) -> Option<Ledger> {
        if self.is_of_genesis() {
            return added_genesis(network, self.shard, decode(&self.snapshot).unwrap_or(0));
        }
        Some(self.replay(network, rng, drop)?.ledger())
    }

    /// Adds its blocks to those that are known. It must have a [state](Self::state), which proves them.
    pub fn add_to(&self, lineage: &mut Lineage) {
        let base = decode_first::<Certified>(&mut &self.snapshot[..]);
        base.iter().for_each(|it| lineage.add(&it.header));
        for log_upload in &self.log_uploads {
            for (mut record, _) in shipped(&mut &log_upload[..]).flatten() {
                decode_first::<(u8, Header)>(&mut record).iter().for_each(|it| lineage.add(&it.1));
            }
        }
    }

    /// Whether it has nothing that a replica does not know without it.
    pub(super) fn is_of_genesis(&self) -> bool {
        self.snapshot.len() <= size_of::<u32>() && self.log_uploads.is_empty()
    }

    /// The block of its snapshot. It has the history only of those that follow.
    pub(crate) fn base(&self, network: &Network, rng: &mut impl CryptoRng) -> Option<Certified> {
        let certified: Certified = decode_first(&mut &self.snapshot[..]).ok()?;
        certified.verify_in_term(network, self.shard, rng).ok()?;
        Some(certified)
    }

    /// Checks the snapshot, and checks and executes each block.
    pub(super) fn replay(
        &self,
        network: &Arc<Network>,
        rng: &mut impl CryptoRng,
        mut on_final: impl FnMut(Proved),
    ) -> Option<AnyChain> {
        let mut chain = load_state(network, self.shard, &self.snapshot, rng)?;
        let mut log_uploads = self.log_uploads.iter();
        let is_whole = log_uploads.all(|it| advance(&mut chain, network, it, rng, &mut on_final));
        is_whole.then_some(chain)
    }
}

/// Executes those of a log upload's blocks that follow the tip, and returns whether there were any.
fn advance(
    chain: &mut AnyChain,
    network: &Network,
    log_upload: &[u8],
    rng: &mut impl CryptoRng,
    mut on_final: impl FnMut(Proved),
) -> bool {
    let Header { shard, height, .. } = *chain.tip();
    for (block, certificate) in unpack(log_upload, network, shard, rng).unwrap_or_default() {
        let (view, digest) = (block.header().view, block.header().digest());
        chain.add(block);
        if let Some(certificate) = certificate {
            chain.finalize(view, digest, certificate).into_iter().for_each(&mut on_final);
        }
    }
    chain.tip().height > height
}

/// A snapshot's state, if it is true. It has as much memory as a true one could need.
/// A snapshot is verified under its own amendments, which know of no later resume.
fn load_state(
    network: &Arc<Network>,
    shard: ShardId,
    snapshot: &[u8],
    rng: &mut impl CryptoRng,
) -> Option<AnyChain> {
    AnyChain::load(network, shard, snapshot, Ledger::ample_room(network, snapshot.len()), rng)
        .filter(|chain| !network.has_undone(chain.tip()))
}

/// The record and the certificate of each [block](super::Shipped) of a log upload, as far as it is well formed.
fn shipped<'a>(
    rest: &mut &'a [u8],
) -> impl Iterator<Item = Option<(&'a [u8], Option<Certificate>)>> {
    (0..decode_first::<u32>(rest).unwrap_or(0)).map(|_| {
        let length = decode_first::<u32>(rest).ok()? as usize;
        Some((rest.split_off(..length)?, decode_first(rest).ok()?))
    })
}

/// A log upload's blocks, if they are a chain, whole, and final.
///
/// Inputs can take many times their length in memory, so none is decoded until all the headers are proved.
fn unpack(
    log_upload: &[u8],
    network: &Network,
    shard: ShardId,
    rng: &mut impl CryptoRng,
) -> Option<Vec<(AnyBlock, Option<Certificate>)>> {
    let (mut rest, mut last) = (log_upload, None);
    for block in shipped(&mut rest) {
        let (mut record, certificate) = block?;
        let (_kind, header): (u8, Header) = decode_first(&mut record).ok()?;
        last.is_none_or(|(digest, _)| digest == header.parent).then_some(())?;
        last = Some((header.digest(), certificate.is_some()));
        if let Some(certificate) = certificate {
            Certified { header, certificate }.verify_in_term(network, shard, rng).ok()?;
        }
    }
    let (_, is_final) = last?;
    (is_final && rest.is_empty()).then_some(())?;
    let whole = |block: Option<(&[u8], _)>| {
        let (record, certificate) = block.filter(|(record, _)| record.len() <= MAX_RECORD_BYTES)?;
        Some((AnyBlock::of_record(record)?, certificate))
    };
    shipped(&mut &log_upload[..]).map(whole).collect()
}
