//! The accounts: flat tables under Merkle trees, and a block's changes to them.
//!
//! A block edits copies of accounts in a [`Workspace`]. Sealing it hashes each changed node once,
//! however many transfers touched it, and gives the [`Changes`] that the [`Table`] takes on when
//! the block is final.
//!
//! A *place* numbers the accounts of all the shard's cooperatives in one row, each cooperative
//! having room for `2^depth` pages. A *position* numbers those pages, or the nodes of one level.
//!
//! The table is far larger than any cache. So it is read in short loops that do nothing else, in
//! which the processor waits for many misses at once.

mod workspace;

use foldhash::HashMap;
use tallyport_protocol::{
    Account, AccountId, AccountStatus, CooperativeId, Digest, Network, Opening, OpeningBalances,
    PAGE_ACCOUNTS, Page, Salt, ShardId,
    merkle::{self, Path, Tree},
};

pub(crate) use self::workspace::Workspace;

const PAGE: u64 = PAGE_ACCOUNTS as u64;

/// Why the opening balances do not fit the manifest.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum GenesisError {
    #[error("the opening balances are not those that the manifest names")]
    OtherBalances,
    #[error("account {0} is beyond the manifest's cooperatives or its member limit")]
    OutOfRange(AccountId),
}

/// The accounts as of a final block.
#[derive(Clone)]
pub(crate) struct Table {
    /// By the cooperative's slot.
    registers: Vec<Register>,
    /// For each level, the node above nothing but unknown accounts. The last is a root.
    blank: Vec<Digest>,
    /// The blinded tree over the registers' roots.
    top: Tree,
}

/// One cooperative's accounts, as far as the last that exists.
#[derive(Clone)]
struct Register {
    pages: Vec<Page>,
    /// The leaves first, the root last.
    levels: Vec<Vec<Digest>>,
}

/// What one block changed, each list sorted by place or position.
#[derive(Clone)]
pub(crate) struct Changes {
    accounts: Vec<(u64, Account)>,
    /// The same accounts, for searching.
    by_place: HashMap<u64, Account>,
    levels: Vec<Vec<(u64, Digest)>>,
    top: Tree,
}

impl Changes {
    pub fn root(&self) -> Digest {
        self.top.root()
    }
}

impl Table {
    pub fn genesis(
        network: &Network,
        shard: ShardId,
        imported: Option<&OpeningBalances>,
    ) -> Result<Self, GenesisError> {
        let mut registers = vec![Vec::new(); network.residents(shard).len()];
        let mut open = |slot: usize, member: u64, balance| {
            let page = grown(&mut registers[slot], member as usize / PAGE_ACCOUNTS, &Page::EMPTY);
            page.0[member as usize % PAGE_ACCOUNTS] =
                Account { balance, status: AccountStatus::Open, ..Account::default() };
        };
        match (&network.genesis().opening, imported) {
            (&Opening::Generated { accounts_per_cooperative, balance }, _) => {
                for slot in 0..network.residents(shard).len() {
                    (0..accounts_per_cooperative)
                        .for_each(|member| open(slot, member.into(), balance));
                }
            }
            (opening, Some(imported)) if *opening == imported.opening() => {
                for &(id, balance) in imported.balances() {
                    let known = network.shard_of(id.cooperative).is_some();
                    if !known || id.member >= network.rules().member_limit.into() {
                        return Err(GenesisError::OutOfRange(id));
                    }
                    if let Some(slot) = network.slot(shard, id.cooperative) {
                        open(slot, id.member, balance);
                    }
                }
            }
            _ => return Err(GenesisError::OtherBalances),
        }
        Ok(Self::new(network, registers, Salt::default()))
    }

    /// A table of these accounts, which have places on the shard.
    pub fn of(
        network: &Network,
        shard: ShardId,
        accounts: impl Iterator<Item = (AccountId, Account)>,
        salt: Salt,
    ) -> Self {
        let mut registers = vec![Vec::new(); network.residents(shard).len()];
        for (id, account) in accounts {
            let slot = network.slot(shard, id.cooperative).expect("it is a resident's");
            let page =
                grown(&mut registers[slot], id.member as usize / PAGE_ACCOUNTS, &Page::EMPTY);
            page.0[id.member as usize % PAGE_ACCOUNTS] = account;
        }
        Self::new(network, registers, salt)
    }

    /// Hashes whole registers, none of which may have more pages than the member limit allows.
    pub fn new(network: &Network, registers: Vec<Vec<Page>>, salt: Salt) -> Self {
        let depth = (network.rules().member_limit as usize / PAGE_ACCOUNTS).ilog2() as usize;
        let above = |node: &Digest| Some(merkle::parent(node, node));
        let blank = std::iter::successors(Some(Page::EMPTY.leaf()), above);
        let blank = Vec::from_iter(blank.take(depth + 1));
        let hash = |mut pages: Vec<Page>| {
            pages.shrink_to_fit();
            let mut levels = vec![Page::leaves(pages.iter().copied())];
            for (level, blank) in blank[..depth].iter().enumerate() {
                levels.push(merkle::level_above(&levels[level], blank));
            }
            Register { pages, levels }
        };
        let registers = Vec::from_iter(registers.into_iter().map(hash));
        let roots = registers.iter().map(|r| *r.levels[depth].first().unwrap_or(&blank[depth]));
        Self { top: salt.tree(roots.collect()), registers, blank }
    }

    pub fn root(&self) -> Digest {
        self.top.root()
    }

    /// Each register's pages.
    pub fn pages(&self) -> Vec<&[Page]> {
        self.registers.iter().map(|register| register.pages.as_slice()).collect()
    }

    /// Every account that exists, given the cooperative in each slot.
    pub fn iter(&self, residents: &[CooperativeId]) -> impl Iterator<Item = (AccountId, Account)> {
        let all = residents.iter().zip(&self.registers).flat_map(|(&cooperative, register)| {
            let ids = (0..).map(move |member| AccountId { cooperative, member });
            ids.zip(register.pages.iter().flat_map(|page| page.0))
        });
        all.filter(|(_, account)| account.status != AccountStatus::Unknown)
    }

    /// A member's page and its path to the root.
    pub fn prove(&self, slot: usize, member: u64) -> Option<(Page, Path)> {
        let position = self.place(slot, member)? / PAGE;
        let siblings = (0..self.depth()).map(|level| self.node(level, (position >> level) ^ 1));
        let path = Path(siblings.chain(self.top.path(slot).0).collect());
        Some((*self.page(position), path))
    }

    pub fn apply(&mut self, changes: Changes) {
        for (place, account) in changes.accounts {
            let (slot, index) = self.locate(0, place / PAGE);
            let page = grown(&mut self.registers[slot].pages, index, &Page::EMPTY);
            page.0[(place % PAGE) as usize] = account;
        }
        for (level, nodes) in changes.levels.into_iter().enumerate() {
            for (position, node) in nodes {
                let (slot, index) = self.locate(level, position);
                *grown(&mut self.registers[slot].levels[level], index, &self.blank[level]) = node;
            }
        }
        self.top = changes.top;
    }

    fn depth(&self) -> usize {
        self.blank.len() - 1
    }

    fn place(&self, slot: usize, member: u64) -> Option<u64> {
        let (member, limit) = (member, PAGE << self.depth());
        (member < limit).then_some(slot as u64 * limit + member)
    }

    /// The register that has a node, and the node's index in its level.
    fn locate(&self, level: usize, position: u64) -> (usize, usize) {
        let bits = self.depth() - level;
        ((position >> bits) as usize, (position & ((1 << bits) - 1)) as usize)
    }

    fn account(&self, place: u64) -> Account {
        self.page(place / PAGE).0[(place % PAGE) as usize]
    }

    fn page(&self, position: u64) -> &Page {
        let (slot, index) = self.locate(0, position);
        self.registers[slot].pages.get(index).unwrap_or(&Page::EMPTY)
    }

    fn node(&self, level: usize, position: u64) -> Digest {
        let (slot, index) = self.locate(level, position);
        *self.registers[slot].levels[level].get(index).unwrap_or(&self.blank[level])
    }

    /// The two nodes of `level` that are under the node at `parent` of the next.
    #[inline]
    fn pair(&self, level: usize, parent: u64) -> [Digest; 2] {
        let (slot, index) = self.locate(level, 2 * parent);
        let nodes = &self.registers[slot].levels[level];
        let node = |index| *nodes.get(index).unwrap_or(&self.blank[level]);
        [node(index), node(index + 1)]
    }
}

fn grown<'a, T: Copy>(items: &'a mut Vec<T>, index: usize, filler: &T) -> &'a mut T {
    if index >= items.len() {
        items.resize(index + 1, *filler);
    }
    &mut items[index]
}
