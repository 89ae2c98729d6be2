//! The accounts as one block sees them while it executes, and hashing what it did to them.

use foldhash::{HashMap, HashMapExt};
use tallyport_protocol::{Network, Salt, ShardId, merkle};

use crate::data::{Account, AccountId, Page};

use super::{Changes, Table};

pub(crate) struct Workspace<'a> {
    network: &'a Network,
    shard: ShardId,
    table: &'a Table,
    ancestors: Vec<&'a Changes>,
    edited: HashMap<u64, Account>,
}

impl<'a> Workspace<'a> {
    pub(crate) fn new(
        network: &'a Network,
        shard: ShardId,
        table: &'a Table,
        ancestors: Vec<&'a Changes>,
    ) -> Self {
        // A block is usually about as large as its parent.
        let edited = HashMap::with_capacity(ancestors.last().map_or(0, |last| last.accounts.len()));
        Self { network, shard, table, ancestors, edited }
    }

    pub(crate) fn get(&self, id: AccountId) -> Account {
        let Some(place) = self.place(id) else { return Account::default() };
        let original = || original(self.table, &self.ancestors, place);
        self.edited.get(&place).copied().unwrap_or_else(original)
    }

    pub(crate) fn edit(&mut self, id: AccountId) -> &mut Account {
        let place = self.place(id).expect("an account is checked before it is edited");
        self.edited.entry(place).or_insert_with(|| original(self.table, &self.ancestors, place))
    }

    fn place(&self, id: AccountId) -> Option<u64> {
        self.table.place(self.network.slot(self.shard, id.cooperative)?, id.member)
    }

    pub(crate) fn seal(self, salt: Salt) -> Changes {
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

fn original(table: &Table, ancestors: &[&Changes], place: u64) -> Account {
    let changed = ancestors.iter().rev().find_map(|changes| changes.by_place.get(&place).copied());
    changed.unwrap_or_else(|| table.account(place))
}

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
