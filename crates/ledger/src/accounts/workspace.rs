//! The accounts as one block sees them while it executes, and hashing what it did to them.

use std::hint::black_box;

use foldhash::{HashMap, HashMapExt};
use tallyport_protocol::{Account, AccountId, Network, Page, Salt, ShardId, merkle};

use super::{Changes, Table};

/// The table, under the changes of a block's unfinalized ancestors, under the block's own edits.
pub(crate) struct Workspace<'a> {
    network: &'a Network,
    shard: ShardId,
    table: &'a Table,
    /// Oldest first.
    ancestors: Vec<&'a Changes>,
    /// By place.
    edited: HashMap<u64, Account>,
}

impl<'a> Workspace<'a> {
    pub fn new(
        network: &'a Network,
        shard: ShardId,
        table: &'a Table,
        ancestors: Vec<&'a Changes>,
    ) -> Self {
        // A block is usually about as large as its parent.
        let edited = HashMap::with_capacity(ancestors.last().map_or(0, |last| last.accounts.len()));
        Self { network, shard, table, ancestors, edited }
    }

    /// Brings accounts into the cache. It changes nothing but the time that reading them takes.
    pub fn prefetch(&self, ids: impl Iterator<Item = AccountId>) {
        for place in Vec::from_iter(ids.filter_map(|id| self.place(id))) {
            black_box(self.table.account(place));
        }
    }

    /// Any account at all. One that cannot be on this shard is unknown.
    pub fn get(&self, id: AccountId) -> Account {
        let Some(place) = self.place(id) else { return Account::default() };
        let original = || original(self.table, &self.ancestors, place);
        self.edited.get(&place).copied().unwrap_or_else(original)
    }

    /// An account that has a place on this shard.
    pub fn edit(&mut self, id: AccountId) -> &mut Account {
        let place = self.place(id).expect("an account is checked before it is edited");
        self.edited.entry(place).or_insert_with(|| original(self.table, &self.ancestors, place))
    }

    fn place(&self, id: AccountId) -> Option<u64> {
        self.table.place(self.network.slot(self.shard, id.cooperative)?, id.member)
    }

    /// Hashes the edited accounts up to the root, a level at a time.
    pub fn seal(self, salt: Salt) -> Changes {
        let Self { table, ancestors, edited, .. } = self;
        let mut accounts = Vec::from_iter(edited.iter().map(|(&place, &account)| (place, account)));
        accounts.sort_unstable_by_key(|&(place, _)| place);

        let earlier = ancestors.iter().map(|changes| &changes.accounts[..]);
        let (positions, pages) = families(&accounts, earlier, |position| table.page(position).0);
        let leaves = Page::leaves(pages.into_iter().map(Page));
        let mut levels = Vec::with_capacity(table.depth() + 1);
        levels.push(Vec::from_iter(positions.into_iter().zip(leaves)));
        for level in 0..table.depth() {
            let earlier = ancestors.iter().map(|changes| &changes.levels[level][..]);
            let (positions, pairs) = families(&levels[level], earlier, |at| table.pair(level, at));
            levels.push(positions.into_iter().zip(merkle::parents(&pairs)).collect());
        }

        let before = ancestors.last().map_or(&table.top, |changes| &changes.top);
        let mut roots = before.leaves();
        levels[table.depth()].iter().for_each(|&(slot, root)| roots[slot as usize] = root);
        Changes { accounts, by_place: edited, levels, top: salt.tree(roots) }
    }
}

/// An account before the block.
fn original(table: &Table, ancestors: &[&Changes], place: u64) -> Account {
    let changed = ancestors.iter().rev().find_map(|changes| changes.by_place.get(&place).copied());
    changed.unwrap_or_else(|| table.account(place))
}

/// The positions of the parents of what has `changed`, and all `N` children of each: as `stored`,
/// under the `earlier` changes, under these.
fn families<'a, T: Copy, const N: usize>(
    changed: &'a [(u64, T)],
    earlier: impl Iterator<Item = &'a [(u64, T)]>,
    stored: impl Fn(u64) -> [T; N],
) -> (Vec<u64>, Vec<[T; N]>) {
    let mut parents = Vec::from_iter(changed.iter().map(|(at, _)| at / N as u64));
    parents.dedup();
    let mut children = Vec::from_iter(parents.iter().map(|&parent| stored(parent)));
    for layer in earlier.chain([changed]) {
        // Both lists ascend, so one pass over each finds what they have in common.
        let mut family = 0;
        for &(at, child) in layer {
            let parent = at / N as u64;
            family += parents[family..].iter().take_while(|&&other| other < parent).count();
            if parents.get(family) == Some(&parent) {
                children[family][at as usize % N] = child;
            }
        }
    }
    (parents, children)
}
