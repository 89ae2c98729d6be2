//! Which shard had a cooperative when an answer was given.
//!
//! A cooperative's life is a series of stays, each of which ends at a known height of its shard. An answer belongs to the first
//! stay whose shard certified it by that height. So a transfer that one shard recorded before a move, and another after it, has
//! the wrong set of heights, or entries that no commit explains.
//!
//! Heights of different shards cannot be compared. A **position** is a height plus [`STAY`] for each earlier stay, and orders
//! all of one cooperative's blocks. Without a move it is the height.

use crate::{history::Record, moves::Move, size::Size, trace::Transfer};

/// No shard reaches this height.
const STAY: u64 = 1_000_000_000_000;

/// A cooperative's time on one shard.
#[derive(Clone, Copy)]
pub struct Stay {
    pub shard: u16,
    /// What its positions add to heights.
    pub offset: u64,
    /// The greatest number, if it has not ended.
    pub last_height: u64,
}

pub struct Homes {
    /// By cooperative, oldest first.
    stays: Vec<Vec<Stay>>,
}

impl Homes {
    pub fn new(size: &Size, moves: &[Move]) -> Self {
        let first = |shard| vec![Stay { shard, offset: 0, last_height: u64::MAX }];
        let shards = (0..size.cooperatives).filter_map(|it| size.shard_of(it));
        let mut stays = Vec::from_iter(shards.map(first));
        for &Move { cooperative, to, last_height } in moves {
            let Some(own) = stays.get_mut(cooperative as usize) else { continue };
            let last = own.last_mut().expect("it began somewhere");
            let next = Stay { shard: to, offset: last.offset + STAY, ..*last };
            last.last_height = last_height;
            own.push(next);
        }
        Self { stays }
    }

    /// None, if there is no such cooperative.
    pub fn stays(&self, cooperative: u32) -> &[Stay] {
        self.stays.get(cooperative as usize).map_or(&[], Vec::as_slice)
    }

    /// One more than the highest shard that has had a cooperative.
    pub fn shard_count(&self) -> u16 {
        self.stays.iter().flatten().map(|it| it.shard + 1).max().unwrap_or(0)
    }

    /// Whether none of a transfer's cooperatives ever moves.
    pub fn is_fixed(&self, transfer: &Transfer) -> bool {
        transfer.legs().all(|(account, _)| self.stays(account.cooperative).len() <= 1)
    }

    /// The shard that had a cooperative, and the position there, by an answer which that shard must have certified.
    pub fn place(&self, cooperative: u32, record: &Record) -> Option<(u16, u64)> {
        self.stays(cooperative).iter().find_map(|stay| {
            let height = record.height(stay.shard).filter(|&it| it <= stay.last_height)?;
            Some((stay.shard, height.saturating_add(stay.offset)))
        })
    }

    /// The shards that a commit involves, ascending, unless it lacks the height of one.
    pub fn shards_by(&self, transfer: &Transfer, commit: &Record) -> Option<Vec<u16>> {
        let shards = transfer.legs().map(|(it, _)| Some(self.place(it.cooperative, commit)?.0));
        shards.collect::<Option<_>>().map(ascending)
    }

    /// The shards that a transfer may involve, ascending.
    pub fn shards(&self, transfer: &Transfer) -> Vec<u16> {
        let stays = transfer.legs().flat_map(|(account, _)| self.stays(account.cooperative));
        ascending(stays.map(|it| it.shard).collect())
    }
}

fn ascending(mut shards: Vec<u16>) -> Vec<u16> {
    shards.sort_unstable();
    shards.dedup();
    shards
}
