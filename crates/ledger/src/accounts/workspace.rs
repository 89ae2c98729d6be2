//! The accounts as one block sees them while it executes, and hashing what it did to them.

use std::hint::black_box;

use foldhash::{HashMap, HashMapExt};
use tallyport_protocol::{Account, AccountId, AccountStatus, IndexPage, Network, Page, ShardId};

use super::{
    Changes, IndexChanges, PAGE, Summary, Table, address,
    forest::{self, overlay},
    locate,
};

/// The table, under the changes of a block's unfinalized ancestors, under the block's own edits.
pub(crate) struct Workspace<'a> {
    network: &'a Network,
    shard: ShardId,
    table: &'a Table,
    /// Oldest first.
    ancestors: Vec<&'a Changes>,
    /// By address.
    edited: HashMap<u64, Account>,
    /// Those that [`Self::prefetch`] has found. An address never changes.
    addresses: HashMap<AccountId, u64>,
    index: IndexChanges,
    summaries: Vec<Summary>,
}

impl<'a> Workspace<'a> {
    /// A cooperative that is new in `network` begins here, with no account.
    pub fn new(
        network: &'a Network,
        shard: ShardId,
        table: &'a Table,
        ancestors: Vec<&'a Changes>,
    ) -> Self {
        // A block is usually about as large as its parent.
        let edited = HashMap::with_capacity(ancestors.last().map_or(0, |last| last.accounts.len()));
        let mut summaries = ancestors.last().map_or(&table.summaries, |it| &it.summaries).clone();
        let new = summaries.len()..network.residents(shard).len();
        summaries.resize(new.end, Summary { index_pages: 1, ..Summary::default() });
        let index = new.map(|slot| ((slot, 0), (0, IndexPage::default()))).collect();
        let addresses = HashMap::new();
        Self { network, shard, table, ancestors, edited, addresses, index, summaries }
    }

    /// Finds accounts and brings them into the cache. It changes nothing but the time that reading them takes.
    pub fn prefetch(&mut self, ids: &[AccountId]) {
        let pages = Vec::from_iter(ids.iter().filter_map(|&id| {
            let slot = self.slot(id)?;
            Some((id, slot, self.table.registers.get(slot)?.index_page(id.member).1))
        }));
        let rows =
            pages.into_iter().filter_map(|(id, slot, it)| Some((id, slot, it.row(id.member)?)));
        let rows = Vec::from_iter(rows);
        for &(_, slot, row) in &rows {
            black_box(self.table.registers[slot].get(row));
        }
        self.addresses.extend(rows.into_iter().map(|(id, slot, row)| (id, address(slot, row))));
    }

    /// Any account at all. One that is not on this shard is unknown.
    pub fn get(&self, id: AccountId) -> Account {
        let Some(address) = self.address(id) else { return Account::default() };
        let original = || original(self.table, &self.ancestors, address);
        self.edited.get(&address).copied().unwrap_or_else(original)
    }

    /// An account that exists on this shard.
    pub fn edit(&mut self, id: AccountId) -> &mut Account {
        let address = self.address(id).expect("an account is checked before it is edited");
        self.edited.entry(address).or_insert_with(|| {
            // Sealing adds the balance back, as it is then.
            let account = original(self.table, &self.ancestors, address);
            let total = &mut self.summaries[locate(address).0].total;
            *total = total.wrapping_sub(account.balance.0);
            account
        })
    }

    /// How many accounts the cooperative in a slot has.
    pub fn count(&self, slot: usize) -> u64 {
        self.summaries[slot].account_count.into()
    }

    /// Gives an account of a resident this status, and first the next row if it is new.
    pub fn set_status(&mut self, id: AccountId, status: AccountStatus) {
        if self.address(id).is_none() {
            self.add(
                self.slot(id).expect("a shard changes only its residents' accounts"),
                id.member,
            );
        }
        self.edit(id).status = status;
    }

    fn add(&mut self, slot: usize, member: u64) {
        let (leaf, page) = self.index_page(slot, member);
        let (mut page, summary) = (page.clone(), &mut self.summaries[slot]);
        if let Some(upper) = page.insert(member, summary.account_count) {
            self.index.insert((slot, upper.lowest()), (summary.index_pages, upper));
            summary.index_pages += 1;
        }
        self.index.insert((slot, page.lowest()), (leaf, page));
        self.edited.insert(address(slot, summary.account_count), Account::default());
        summary.account_count += 1;
    }

    fn slot(&self, id: AccountId) -> Option<usize> {
        self.network.slot(self.shard, id.cooperative)
    }

    fn address(&self, id: AccountId) -> Option<u64> {
        self.addresses.get(&id).copied().or_else(|| {
            let slot = self.slot(id)?;
            Some(address(slot, self.index_page(slot, id.member).1.row(id.member)?))
        })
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
        let Self { table, ancestors, edited, index, mut summaries, .. } = self;
        let mut accounts = Vec::from_iter(edited.iter().map(|(&at, &account)| (at, account)));
        accounts.sort_unstable_by_key(|&(address, _)| address);
        for (address, account) in &accounts {
            let total = &mut summaries[locate(*address).0].total;
            *total = total.wrapping_add(account.balance.0);
        }

        let mut positions = Vec::from_iter(accounts.iter().map(|(at, _)| at / u64::from(PAGE)));
        positions.dedup();
        let mut pages = Vec::from_iter(positions.iter().map(|&position| {
            let (slot, page) = forest::locate(0, position);
            table.registers.get(slot).map_or_else(Page::default, |it| it.page(page)).0
        }));
        for layer in ancestors.iter().map(|changes| &changes.accounts).chain([&accounts]) {
            overlay(&positions, &mut pages, layer);
        }
        let (page_trees, roots) = table.page_trees.rehash(
            ancestors.iter().map(|changes| &changes.page_trees),
            positions.into_iter().zip(Page::leaves(pages.into_iter().map(Page))).collect(),
            |slot| summaries[slot].account_count.div_ceil(PAGE),
        );
        roots.into_iter().for_each(|(slot, root)| summaries[slot].accounts = root);

        let leaves =
            index.iter().map(|(&(slot, _), (leaf, it))| (forest::position(slot, *leaf), it.leaf()));
        let mut leaves = Vec::from_iter(leaves);
        leaves.sort_unstable_by_key(|&(position, _)| position);
        let earlier = ancestors.iter().map(|changes| &changes.index_trees);
        let (index_trees, roots) =
            table.index_trees.rehash(earlier, leaves, |slot| summaries[slot].index_pages);
        roots.into_iter().for_each(|(slot, root)| summaries[slot].index = root);

        Changes { accounts, by_address: edited, index, page_trees, index_trees, summaries }
    }
}

/// An account before the block.
fn original(table: &Table, ancestors: &[&Changes], address: u64) -> Account {
    let changed = ancestors.iter().rev().find_map(|it| it.by_address.get(&address).copied());
    let (slot, row) = locate(address);
    changed.unwrap_or_else(|| table.registers[slot].get(row))
}
