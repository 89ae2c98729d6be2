//! The accounts as one block sees them while it executes, and hashing what it did to them.

use std::{collections::BTreeMap, iter, mem};

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use tallyport_protocol::{
    Account, AccountId, AccountStatus, Digest, IndexPage, Network, Page, ShardId, threads::Threads,
};

use super::{
    Changes, IndexChanges, PAGE, Summary, Table, address,
    forest::{self, Layers, overlay},
    locate,
};

/// So many pages are fetched and hashed together. They fit the nearest cache.
const PAGES_AT_ONCE: usize = 32;

/// The table, under the changes of a block's unfinalized ancestors, under the block's own edits.
pub(crate) struct Workspace<'a> {
    network: &'a Network,
    shard: ShardId,
    table: &'a Table,
    /// Oldest first.
    ancestors: Vec<&'a Changes>,
    /// In the order in which the block first needs them, so that executing it walks through memory.
    copies: IndexMap<AccountId, Working, RandomState>,
    /// The address of each copy, with its place among them. Those that were prefetched ascend.
    addresses: Vec<(u64, u32)>,
    index: IndexChanges,
    summaries: Vec<Summary>,
    /// The rows of shadows that the block has written, by their addresses. No copy is of one.
    written: BTreeMap<u64, Account>,
    reserved: Vec<(usize, u32)>,
}

/// A block's copy of an account.
#[derive(Default)]
struct Working {
    account: Account,
    slot: u32,
    is_edited: bool,
}

impl<'a> Workspace<'a> {
    /// A cooperative that is new in `network` begins here, with no account.
    pub fn new(
        network: &'a Network,
        shard: ShardId,
        table: &'a Table,
        ancestors: Vec<&'a Changes>,
    ) -> Self {
        let mut summaries = ancestors.last().map_or(&table.summaries, |it| &it.summaries).clone();
        let new = summaries.len()..network.slots(shard).len();
        summaries.resize(new.end, Summary { index_pages: 1, ..Summary::default() });
        let index = new.map(|slot| ((slot, 0), (0, IndexPage::default()))).collect();
        let (copies, addresses, written, reserved) = Default::default();
        Self {
            network,
            shard,
            table,
            ancestors,
            copies,
            addresses,
            index,
            summaries,
            written,
            reserved,
        }
    }

    /// Copies accounts ahead of need, given their slots. It changes nothing but the time that reading them takes.
    pub fn prefetch(&mut self, ids: &[(AccountId, usize)]) {
        let page = |&(id, slot): &(AccountId, usize)| {
            Some(self.table.registers.get(slot)?.index_page(id.member).1)
        };
        let pages = Vec::from_iter(ids.iter().map(page));
        let rows =
            Vec::from_iter(pages.into_iter().zip(ids).map(|(it, (id, _))| it?.row(id.member)));
        let known = self.addresses.len();
        self.copies.reserve(rows.len());
        self.addresses.reserve(rows.len());
        for (&(id, slot), row) in ids.iter().zip(rows).filter_map(|(it, row)| Some((it, row?))) {
            let place = self.copies.len() as u32;
            self.copies.entry(id).or_insert_with(|| {
                self.addresses.push((address(slot, row), place));
                Working { slot: slot as u32, ..Working::default() }
            });
        }
        let new = &mut self.addresses[known..];
        new.sort_unstable_by_key(|&(address, _)| address);
        for some in new.chunks(4 * PAGES_AT_ONCE) {
            let rows = some.iter().map(|&(address, place)| (locate(address), place as usize));
            rows.clone().for_each(|((slot, row), _)| self.table.registers[slot].prefetch(row));
            for ((slot, row), place) in rows {
                self.copies[place].account = self.table.registers[slot].get(row);
            }
        }
        for changes in &self.ancestors {
            let mut changed = changes.accounts.iter().peekable();
            for &(address, place) in &*new {
                while changed.next_if(|(at, _)| *at < address).is_some() {}
                if let Some(&(_, account)) = changed.next_if(|(at, _)| *at == address) {
                    self.copies[place as usize].account = account;
                }
            }
        }
    }

    /// Any account at all. One that is not on this shard is unknown.
    pub fn get(&self, id: AccountId) -> Account {
        let copy = self.copies.get(&id).map(|it| it.account);
        copy.or_else(|| Some(self.original(self.address(id)?))).unwrap_or_default()
    }

    /// An account that exists on this shard.
    pub fn edit(&mut self, id: AccountId) -> &mut Account {
        let place = self.copies.get_index_of(&id).unwrap_or_else(|| {
            let address = self.address(id).expect("an account is checked before it is edited");
            self.copy(id, address, self.original(address))
        });
        let Working { account, slot, is_edited } = &mut self.copies[place];
        if !mem::replace(is_edited, true) {
            // Sealing adds the balance back, as it is then.
            let total = &mut self.summaries[*slot as usize].total;
            *total = total.wrapping_sub(account.balance.0);
        }
        account
    }

    /// Adds a copy of an account that has none, and returns its place.
    fn copy(&mut self, id: AccountId, address: u64, account: Account) -> usize {
        self.addresses.push((address, self.copies.len() as u32));
        let copy = Working { account, slot: locate(address).0 as u32, is_edited: false };
        self.copies.insert_full(id, copy).0
    }

    /// An account before the block.
    fn original(&self, address: u64) -> Account {
        let changed = self.ancestors.iter().rev().find_map(|Changes { accounts, .. }| {
            Some(accounts[accounts.binary_search_by_key(&address, |&(at, _)| at).ok()?].1)
        });
        let (slot, row) = locate(address);
        changed.unwrap_or_else(|| self.table.get(slot, row))
    }

    /// How many accounts the cooperative in a slot has.
    pub fn count(&self, slot: usize) -> u64 {
        self.summaries[slot].account_count.into()
    }

    /// Gives an account of a resident this status, and first the next row if it is new.
    pub fn set_status(&mut self, id: AccountId, status: AccountStatus) {
        if self.address(id).is_none() {
            self.add(self.slot(id).expect("a shard changes only its residents' accounts"), id);
        }
        self.edit(id).status = status;
    }

    fn add(&mut self, slot: usize, id @ AccountId { member, .. }: AccountId) {
        let (leaf, page) = self.index_page(slot, member);
        let (mut page, summary) = (page.clone(), &mut self.summaries[slot]);
        if let Some(upper) = page.insert(member, summary.account_count) {
            self.index.insert((slot, upper.lowest()), (summary.index_pages, upper));
            summary.index_pages += 1;
        }
        self.index.insert((slot, page.lowest()), (leaf, page));
        let row = summary.account_count;
        summary.account_count += 1;
        self.copy(id, address(slot, row), Account::default());
    }

    /// Says that a shadow will have so many rows.
    pub fn reserve(&mut self, slot: usize, rows: u32) {
        self.reserved.push((slot, rows));
    }

    /// Replaces a row of a shadow, or adds the next.
    pub fn write_row(&mut self, slot: usize, row: u32, account: Account) {
        let (at, count) = (address(slot, row), self.summaries[slot].account_count);
        if row <= count {
            let before = self.written.insert(at, account);
            let before =
                before.or_else(|| (row < count).then(|| self.original(at))).unwrap_or_default();
            let summary = &mut self.summaries[slot];
            summary.total =
                summary.total.wrapping_sub(before.balance.0).wrapping_add(account.balance.0);
            summary.account_count = count.max(row + 1);
        }
    }

    /// The same for an index page.
    pub fn write_page(&mut self, slot: usize, place: u32, page: IndexPage) {
        let (count, key) = (&mut self.summaries[slot].index_pages, (slot, page.lowest()));
        if place <= *count && self.index.get(&key).is_none_or(|it| it.0 == place) {
            *count = (*count).max(place + 1);
            self.index.insert(key, (place, page));
        }
    }

    fn slot(&self, id: AccountId) -> Option<usize> {
        self.network.slot(self.shard, id.cooperative)
    }

    fn address(&self, id: AccountId) -> Option<u64> {
        let slot = self.slot(id)?;
        Some(address(slot, self.index_page(slot, id.member).1.row(id.member)?))
    }

    /// A block that splits a page has both halves, so the newest page that answers for a number is current.
    fn index_page(&self, slot: usize, member: u64) -> (u32, &IndexPage) {
        let layers = self.ancestors.iter().map(|changes| &changes.index).chain([&self.index]);
        let nearest =
            layers.rev().filter_map(|it| it.range((slot, 0)..=(slot, member)).next_back());
        let changed =
            nearest.map(|(_, (leaf, page))| (*leaf, page)).find(|it| it.1.answers_for(member));
        changed.unwrap_or_else(|| self.table.registers[slot].index_page(member))
    }

    /// Hashes the edited accounts and index pages up to their cooperatives' roots.
    pub fn seal(self) -> Changes {
        let Self {
            table,
            ancestors,
            copies,
            mut addresses,
            index,
            mut summaries,
            written,
            reserved,
            ..
        } = self;
        addresses.sort_by_key(|&(address, _)| address);
        let mut accounts = Vec::with_capacity(addresses.len());
        for (address, place) in addresses {
            if let Working { account, slot, is_edited: true } = copies[place as usize] {
                let total = &mut summaries[slot as usize].total;
                *total = total.wrapping_add(account.balance.0);
                accounts.push((address, account));
            }
        }
        if !written.is_empty() {
            accounts.extend(written);
            accounts.sort_by_key(|&(address, _)| address);
        }
        let layers =
            ancestors.iter().map(|changes| &changes.accounts[..]).chain(iter::once(&accounts[..]));
        let threads = Threads::for_weight(accounts.len());
        let mut positions = Vec::from_iter(accounts.iter().map(|(at, _)| at / u64::from(PAGE)));
        positions.dedup();
        let (page_trees, roots) = table.page_trees.rehash(
            &Vec::from_iter(ancestors.iter().map(|changes| &changes.page_trees)),
            threads.in_halves(positions.len(), |it| {
                hash_pages(table, &positions[it], layers.clone().collect())
            }),
            |slot| summaries[slot].account_count.div_ceil(PAGE),
        );
        roots.into_iter().for_each(|(slot, root)| summaries[slot].accounts = root);

        let leaves =
            index.iter().map(|(&(slot, _), (leaf, it))| (forest::position(slot, *leaf), it.leaf()));
        let mut leaves = Vec::from_iter(leaves);
        leaves.sort_unstable_by_key(|&(position, _)| position);
        let earlier = Vec::from_iter(ancestors.iter().map(|changes| &changes.index_trees));
        let (index_trees, roots) =
            table.index_trees.rehash(&earlier, leaves, |slot| summaries[slot].index_pages);
        roots.into_iter().for_each(|(slot, root)| summaries[slot].index = root);

        Changes {
            accounts,
            index,
            page_trees,
            index_trees,
            summaries,
            reserved,
            vacated: Vec::new(),
        }
    }
}

/// Each of these positions with the leaf of its page, under these layers of changes.
fn hash_pages(
    table: &Table,
    positions: &[u64],
    mut layers: Layers<'_, Account>,
) -> Vec<(u64, Digest)> {
    let (mut leaves, mut pages) = (Vec::with_capacity(positions.len()), Vec::new());
    for positions in positions.chunks(PAGES_AT_ONCE) {
        let places = positions.iter().map(|&position| {
            let (slot, page) = forest::locate(0, position);
            Some((table.registers.get(slot)?, page))
        });
        for (register, page) in places.clone().flatten() {
            [0, PAGE / 2, PAGE - 1]
                .into_iter()
                .for_each(|it| register.prefetch(page as u32 * PAGE + it));
        }
        pages.clear();
        pages.extend(
            places.map(|it| it.map_or_else(Default::default, |(it, page)| it.encoded_page(page))),
        );
        layers
            .iter_mut()
            .for_each(|layer| overlay(positions, &mut pages, layer, Account::to_bytes));
        leaves.extend(positions.iter().copied().zip(Page::leaves_of_encoded(&pages)));
    }
    leaves
}
