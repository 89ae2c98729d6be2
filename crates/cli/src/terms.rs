//! What a new network is, before anyone has a key or an address in it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tallyport_protocol::{
    Amount, CooperativeId, Exponent, Inheritance, Limits, Opening, OpeningBalances, Rules, ShardId,
};

use crate::{council::limits, folder::Size};

const MAX_SHARDS: u16 = 4_096;
const MAX_COOPERATIVES: u32 = 65_536;
const MAX_MEMBERS: u32 = Limits::SHARD_ROOM as u32;

/// A network's size and money, within the limits. Cooperative `c` is on shard `c mod shards`.
#[derive(Clone, Debug)]
pub struct Terms {
    pub(crate) shards: u16,
    pub(crate) cooperatives: u32,
    pub(crate) opening: Opening,
    pub(crate) rules: Rules,
    /// The opening balances as a folder keeps them, if they were imported.
    pub(crate) csv: Option<Vec<u8>>,
    /// How many accounts each cooperative opens with.
    accounts: Vec<u64>,
    /// The currency's ISO 4217 code.
    pub currency: Option<String>,
    /// How many decimals its amounts have.
    pub exponent: Exponent,
    /// How many accounts that file lists.
    pub listed: usize,
    /// Whether that file is known to have another network's closing balances.
    pub successor: bool,
    /// A time after that of every id which that network decided, if it is known.
    pub closed_ms: Option<u64>,
}

/// How many accounts each of so many cooperatives opens with. Imported ones are counted only if they are given.
pub(crate) fn accounts_by_cooperative(
    opening: &Opening,
    cooperatives: usize,
    imported: Option<&OpeningBalances>,
) -> Vec<u64> {
    if let Opening::Generated { accounts_per_cooperative, .. } = *opening {
        return vec![accounts_per_cooperative.into(); cooperatives];
    }
    let mut counts = vec![0; cooperatives];
    for (account, _) in imported.into_iter().flat_map(OpeningBalances::balances) {
        counts.get_mut(account.cooperative.0 as usize).into_iter().for_each(|count| *count += 1);
    }
    counts
}

impl Terms {
    /// The opening of a network that is made now, however slow this clock is. Money that is made up has no past, and so no such date.
    pub fn opened_ms(&self) -> Option<u64> {
        self.opening.is_imported().then(tallyport_client::unix_ms).max(self.closed_ms)
    }

    /// Every account starts alike.
    pub fn generate(size: &Size) -> Result<Self> {
        let Size { shards, cooperatives, accounts_per_cooperative, opening_balance } = *size;
        let opening =
            Opening::Generated { accounts_per_cooperative, balance: Amount(opening_balance) };
        Self::new(shards, cooperatives, accounts_per_cooperative, opening)
    }

    /// The accounts are those of a file. Unless told otherwise,
    /// there are just enough cooperatives for them.
    pub fn import(
        balances: &OpeningBalances,
        shards: u16,
        cooperatives: Option<u32>,
    ) -> Result<Self> {
        let accounts = balances.balances().iter().map(|&(account, _)| account);
        let members = balances
            .balances()
            .chunk_by(|a, b| a.0.cooperative == b.0.cooperative)
            .map(<[_]>::len)
            .max();
        let last = accounts.max().context("no account is listed")?;
        let cooperatives = cooperatives.unwrap_or(last.cooperative.0.saturating_add(1));
        ensure!(
            last.cooperative.0 < cooperatives,
            "the opening balances list account {last}, but there are only {cooperatives} cooperatives"
        );
        let terms = Self::new(
            shards,
            cooperatives,
            members.unwrap_or(0).try_into().unwrap_or(u32::MAX),
            balances.opening(),
        )?;
        let accounts =
            accounts_by_cooperative(&terms.opening, cooperatives as usize, Some(balances));
        Ok(Self {
            accounts,
            csv: Some(balances.to_csv()),
            listed: balances.balances().len(),
            ..terms
        })
    }

    /// Refuses positions and once-keys that this network could not hold. Returns a warning for each table that is near its default limit.
    pub fn check_room_for(&self, keys: &Inheritance) -> Result<Vec<String>> {
        let heirs = keys.positions.keys().chain(keys.tables.keys().map(|(id, _)| id));
        if let Some(&CooperativeId(id)) = heirs.max() {
            ensure!(
                id < self.cooperatives,
                "cooperative {id} has once-keys, a position or a cap, so give --cooperatives {} or more",
                u64::from(id) + 1
            );
        }
        let (mut warnings, mut totals) = (Vec::new(), BTreeMap::new());
        let shard_of = |cooperative| cooperative % u32::from(self.shards);
        for (&(CooperativeId(id), table), inherited) in &keys.tables {
            let (count, shard) = (inherited.records.len() as u64, shard_of(id));
            let total = totals.entry((shard, table)).or_insert(0);
            *total += count;
            ensure!(
                *total <= table.shard_keys(),
                "shard {shard} would inherit over {} once-keys of {table}: give it more --shards",
                table.shard_keys()
            );
            let neighbours = (0..self.cooperatives).filter(|&it| shard_of(it) == shard).count();
            let limit = table.shared_keys() / neighbours as u64;
            if count > limit / 2 {
                warnings.push(format!(
                    "cooperative {id} inherits {count} once-keys of {table}, and its limit will be {limit}. \
                     Raise that with `tallyport amend limits` before it pays"
                ));
            }
        }
        Ok(warnings)
    }

    /// What a charter gives each cooperative.
    pub(crate) fn limits(&self) -> Vec<Limits> {
        let shards = (0..self.shards).cycle().map(ShardId);
        let total = self.opening.total(self.cooperatives as usize).unwrap_or(Amount::MAX);
        limits::of_founders(&Vec::from_iter(shards.zip(self.accounts.iter().copied())), total)
    }

    /// The same terms, with history kept for this long.
    pub fn with_retention(self, retention_days: u32) -> Self {
        Self { rules: Rules { retention_days, ..self.rules }, ..self }
    }

    fn new(shards: u16, cooperatives: u32, members: u32, opening: Opening) -> Result<Self> {
        ensure!((1..=MAX_SHARDS).contains(&shards), "a network has 1 to {MAX_SHARDS} shards");
        ensure!(
            (1..=MAX_COOPERATIVES).contains(&cooperatives),
            "a network has 1 to {MAX_COOPERATIVES} cooperatives"
        );
        ensure!(members <= MAX_MEMBERS, "a cooperative starts with at most {MAX_MEMBERS} members");
        Ok(Self {
            shards,
            cooperatives,
            accounts: accounts_by_cooperative(&opening, cooperatives as usize, None),
            currency: None,
            exponent: Exponent::default(),
            opening,
            rules: Rules::new(shards, members),
            csv: None,
            listed: 0,
            successor: false,
            closed_ms: None,
        })
    }
}
