//! Which shard has each cooperative in one epoch, which have had it, and which is being sent its copy.
//!
//! A shard keeps a cooperative's state in a **slot**. An admission or a copy gives the shard its next slot, and no
//! slot is ever used for anything else. So a cooperative that comes back finds nothing of its earlier stay.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::{
    Amendment, Bylaws, Change, CooperativeId, Directory, Header, Manifest, Network, REPLICAS,
    Resume, Roster, ShardId,
};

/// The most cooperatives that one amendment moves.
pub const MAX_MOVED: usize = 64;

/// What each move adds to a cooperative's [heights](Directory::height_for). It is 150 years of blocks.
pub const STAY_HEIGHTS: u64 = 1_000_000_000_000;

/// A cooperative's time on one shard, or that of its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stay {
    /// Which shard.
    pub shard: ShardId,
    /// Its place among that shard's [slots](Directory::slots).
    pub slot: usize,
    /// The epoch in which it began.
    pub epoch: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Placement {
    /// By cooperative.
    stays: Roster<Arc<[Stay]>>,
    routes: Roster<Route>,
    /// Of those that are being moved.
    copies: BTreeMap<CooperativeId, Stay>,
    /// By shard. A list that has not changed is shared with the epoch before.
    slots: Vec<Arc<[CooperativeId]>>,
    residents: Vec<Arc<[CooperativeId]>>,
}

/// All that a leg needs to know of its cooperative. Eight share a cache line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    shard: ShardId,
    slot: u32,
    pub is_suspended: bool,
}

impl Placement {
    /// That of the next epoch, whose number and contents these are.
    pub fn next(&self, epoch: u32, manifest: &Manifest, bylaws: &Bylaws) -> Self {
        let (mut stays, shards) = (self.stays.clone(), manifest.replicas.len() / REPLICAS);
        let mut slots = Vec::from_iter(self.slots.iter().map(|it| it.to_vec()));
        slots.resize(shards, Vec::new());
        let (mut residents, mut routes) = (vec![Vec::new(); shards], self.routes.clone());
        let mut copies = BTreeMap::new();
        for (at, entry) in manifest.cooperatives.iter().enumerate() {
            let id = CooperativeId(at as u32);
            residents[entry.shard.index()].push(id);
            let mut begin = |shard: ShardId| {
                slots[shard.index()].push(id);
                Stay { shard, slot: slots[shard.index()].len() - 1, epoch }
            };
            let mut copy = self.copies.get(&id).copied();
            let last = stays.get(at).and_then(|it| it.last().copied());
            let present = last.filter(|it| it.shard == entry.shard).unwrap_or_else(|| {
                let copy = copy.take().filter(|it| it.shard == entry.shard);
                let present = Stay { epoch, ..copy.unwrap_or_else(|| begin(entry.shard)) };
                match last {
                    Some(_) => stays[at] = stays[at].iter().copied().chain([present]).collect(),
                    None => stays.push([present].into()),
                }
                present
            });
            if let Some(destination) = bylaws.memberships.get(at).and_then(|it| it.destination) {
                let copy = copy.filter(|it| it.shard == destination);
                copies.insert(id, copy.unwrap_or_else(|| begin(destination)));
            }
            let is_suspended = bylaws.memberships.get(at).is_some_and(|it| it.is_suspended);
            let route = Route { shard: entry.shard, slot: present.slot as u32, is_suspended };
            if at == routes.len() {
                routes.push(route);
            } else if routes[at] != route {
                routes[at] = route;
            }
        }
        let slots = shared(&slots, &[&self.slots]);
        let residents = shared(&residents, &[&self.residents, &slots]);
        Self { stays, routes, copies, slots, residents }
    }

    pub fn shard_count(&self) -> usize {
        self.slots.len()
    }
}

/// Each shard's list, or an equal one that is `known` already.
fn shared(
    lists: &[Vec<CooperativeId>],
    known: &[&[Arc<[CooperativeId]>]],
) -> Vec<Arc<[CooperativeId]>> {
    let share = |(shard, now): (usize, &Vec<_>)| {
        let equal = known.iter().filter_map(|it| it.get(shard)).find(|it| it[..] == *now);
        equal.cloned().unwrap_or_else(|| now[..].into())
    };
    lists.iter().enumerate().map(share).collect()
}

impl Directory {
    /// Where a cooperative's accounts are, if there is such a cooperative.
    #[inline]
    pub fn shard_of(&self, id: CooperativeId) -> Option<ShardId> {
        self.route(id).map(|it| it.shard)
    }

    /// The cooperatives that live on a shard, ascending.
    pub fn residents(&self, shard: ShardId) -> &[CooperativeId] {
        self.placement.residents.get(shard.index()).map_or(&[], AsRef::as_ref)
    }

    /// The cooperative of each of a shard's slots. It may have left, or be there only as a copy.
    pub fn slots(&self, shard: ShardId) -> &[CooperativeId] {
        self.placement.slots.get(shard.index()).map_or(&[], AsRef::as_ref)
    }

    /// The slot of a cooperative that lives on `shard`.
    #[inline]
    pub fn slot(&self, shard: ShardId, id: CooperativeId) -> Option<usize> {
        self.route(id).filter(|it| it.shard == shard).map(|it| it.slot as usize)
    }

    /// A shard's residents, ascending, each after its slot.
    pub fn resident_slots(&self, shard: ShardId) -> impl Iterator<Item = (usize, CooperativeId)> {
        self.residents(shard).iter().filter_map(move |&id| Some((self.slot(shard, id)?, id)))
    }

    /// Where a cooperative has lived, oldest first. The last is its present stay.
    pub fn stays(&self, id: CooperativeId) -> &[Stay] {
        self.placement.stays.get(id.0 as usize).map_or(&[], AsRef::as_ref)
    }

    /// Whether a cooperative lives on `shard`, or has done so.
    pub fn has_lived_on(&self, shard: ShardId, id: CooperativeId) -> bool {
        self.stays(id).iter().any(|stay| stay.shard == shard)
    }

    /// The place among its [stays](Self::stays) of the one in which a cooperative was in `epoch`. Before its admission that is the first.
    pub fn stay_in(&self, id: CooperativeId, epoch: u32) -> usize {
        self.stays(id).iter().rposition(|stay| stay.epoch <= epoch).unwrap_or(0)
    }

    /// The shard of that stay.
    pub fn home_in(&self, id: CooperativeId, epoch: u32) -> Option<ShardId> {
        Some(self.stays(id).get(self.stay_in(id, epoch))?.shard)
    }

    /// Whether a cooperative has moved in a later epoch than this one.
    pub fn has_moved_since(&self, id: CooperativeId, epoch: u32) -> bool {
        self.stay_in(id, epoch) + 1 < self.stays(id).len()
    }

    /// The *cooperative's height* of a block of its home: the block's own, plus [`STAY_HEIGHTS`] for each earlier stay.
    /// So its heights only grow, wherever it lives.
    pub fn height_for(&self, id: CooperativeId, header: &Header) -> u64 {
        self.height_in(id, header.epoch(), header.height)
    }

    /// The same, given the block's epoch and its own height, which may be a liar's word.
    pub fn height_in(&self, id: CooperativeId, epoch: u32, height: u64) -> u64 {
        (self.stay_in(id, epoch) as u64 * STAY_HEIGHTS).saturating_add(height)
    }

    /// The resumes of the shards on which a cooperative lived at the time, oldest first, each with the epoch that it began.
    pub fn resumes_of(&self, id: CooperativeId) -> impl DoubleEndedIterator<Item = &(u32, Resume)> {
        let resumes = self.bylaws().resumes.iter();
        resumes.filter(move |(epoch, it)| self.home_in(id, *epoch) == Some(it.shard))
    }

    /// The shards on which a cooperative has lived and does not live now, ascending.
    pub fn former_homes(&self, id: CooperativeId) -> Vec<ShardId> {
        let homes = BTreeSet::from_iter(self.stays(id).iter().map(|stay| stay.shard));
        homes.into_iter().filter(|&it| Some(it) != self.shard_of(id)).collect()
    }

    /// Where a cooperative is being copied to, if anywhere.
    pub fn copy_of(&self, id: CooperativeId) -> Option<Stay> {
        self.placement.copies.get(&id).copied()
    }

    #[inline]
    pub(crate) fn route(&self, id: CooperativeId) -> Option<&Route> {
        self.placement.routes.get(id.0 as usize)
    }
}

impl Change {
    fn moved(&self) -> Option<CooperativeId> {
        if let Self::Move { cooperative } = *self { Some(cooperative) } else { None }
    }
}

impl Amendment {
    /// The cooperatives that it moves, unless it has a flaw.
    pub fn moved(&self) -> impl Iterator<Item = CooperativeId> + Clone {
        self.changes.iter().filter_map(Change::moved)
    }
}

impl Network {
    /// One shard decides when a move takes effect, and so must have all that the amendment is about.
    pub(crate) fn check_moves(&self, changes: &[Change]) -> Result<(), String> {
        let sources = changes.iter().filter_map(Change::moved).map(|it| self.shard_of(it));
        let sources = Vec::from_iter(sources);
        if !self.has_format_3() && changes.iter().any(|it| matches!(it, Change::Copy { .. })) {
            Err("a copy needs format 3 to be in force".to_owned())
        } else if !sources.is_empty() && sources.len() < changes.len() {
            Err("an amendment that moves a cooperative can do nothing else".to_owned())
        } else if sources.len() > MAX_MOVED || sources.iter().any(|it| *it != sources[0]) {
            Err(format!("an amendment moves at most {MAX_MOVED} cooperatives, all from one shard"))
        } else {
            Ok(())
        }
    }
}
