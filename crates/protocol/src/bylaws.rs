//! The charter as it has been amended: what each change does, and what no change may break.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Amount, Cap, Change, Charter, Cooperative, CooperativeId, Council, Directory, Limits, Manifest,
    OnceTable, PublicKey, REPLICAS, Replica, ReplicaId, Resume, Roster, ShardId,
};

/// The longest address or site that an amendment can give.
const MAX_PLACE_BYTES: usize = 255;

/// The part of a [`Directory`] that format 1 did not have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bylaws {
    /// Who signs the next amendment. A network without a charter has none until it is amended.
    pub council: Option<Council>,
    /// The settlement agent's key.
    pub agent: Option<PublicKey>,
    /// The currency's ISO 4217 code.
    pub currency: Option<String>,
    /// One for each cooperative, in order from 0.
    pub memberships: Roster<Membership>,
    /// The replicas that follow a shard, and wait for a seat in it.
    pub learners: BTreeMap<ReplicaId, Replica>,
    /// The shards whose slices nobody takes.
    pub halted: BTreeSet<ShardId>,
    /// Every resume, oldest first, with the epoch that it began.
    pub resumes: Vec<(u32, Resume)>,
    /// The format of every shard's blocks.
    pub format: u32,
}

/// What the council has settled about one cooperative.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    /// The key that it keeps offline, to replace its signing key.
    pub recovery: Option<PublicKey>,
    /// What it may have. They are stated for every cooperative once there is a council.
    pub limits: Option<Limits>,
    /// The most once-keys in each of its tables, where the council has stated that.
    pub key_limits: [Option<u64>; 2],
    /// Its caps, by [index](Cap::index), where the council has stated them.
    pub caps: [Option<Amount>; 2],
    /// The key to which names are sealed for it, if it has opted in to names.
    pub names_key: Option<PublicKey>,
    /// Whether its accounts can neither pay, be paid nor change.
    pub is_suspended: bool,
    /// The shard to which it is being copied. Its limits count there too.
    pub destination: Option<ShardId>,
    /// The highest limits that it has had. A lower limit takes nothing away, so it may still have this much.
    highest: Limits,
}

impl Membership {
    fn new(recovery: PublicKey, limits: Limits) -> Self {
        Self {
            recovery: Some(recovery),
            limits: Some(limits),
            key_limits: [None; 2],
            caps: [None; 2],
            names_key: None,
            is_suspended: false,
            destination: None,
            highest: limits,
        }
    }

    /// How much of [its shard's room](Limits::SHARD_ROOM) it takes.
    pub fn room(&self) -> u64 {
        self.highest.room()
    }

    /// The most once-keys in one of its tables, on a shard with so many cooperatives.
    pub fn key_limit(&self, table: OnceTable, residents: usize) -> u64 {
        self.key_limits[table.index()].unwrap_or(table.shared_keys() / residents as u64)
    }
}

impl Bylaws {
    /// Those of genesis.
    pub(crate) fn new(manifest: &Manifest) -> Result<Self, String> {
        let Some(charter) = &manifest.charter else {
            let memberships = manifest.cooperatives.iter().map(|_| Membership::default()).collect();
            let learners = BTreeMap::new();
            return Ok(Self {
                council: None,
                agent: None,
                currency: None,
                memberships,
                halted: BTreeSet::new(),
                resumes: Vec::new(),
                learners,
                format: manifest.first_format(),
            });
        };
        if charter.cooperatives.len() != manifest.cooperatives.len() {
            return Err("its charter needs one entry for each cooperative".to_owned());
        }
        let founders = charter.cooperatives.iter();
        Ok(Self {
            council: Some(charter.council.clone()),
            agent: charter.agent,
            currency: charter.currency.clone(),
            learners: BTreeMap::new(),
            halted: BTreeSet::new(),
            resumes: Vec::new(),
            format: manifest.first_format(),
            memberships: founders.map(|it| Membership::new(it.recovery, it.limits)).collect(),
        })
    }

    /// Makes one change, here and in `manifest`.
    pub(crate) fn change(
        &mut self,
        manifest: &mut Manifest,
        change: &Change,
    ) -> Result<(), String> {
        match *change {
            Change::Council(ref council) => self.council = Some(council.clone()),
            Change::Auditor { key } => manifest.auditor = key,
            Change::Agent { key } => self.agent = Some(key),
            Change::Currency { ref code } => {
                // Another name would change the worth of every balance and every old receipt.
                if let Some(named) = self.currency.replace(code.clone()) {
                    return Err(format!("the currency is {named} for good"));
                }
            }
            Change::Rules(bounds) => bounds.apply(&mut manifest.rules)?,
            Change::Timing(pacing) => pacing.apply(&mut manifest.timing)?,
            Change::Address { seat, ref address, ref site } => {
                let holder = holder(manifest, seat)?;
                *holder = entry(seat, holder.key, address, site)?;
            }
            Change::Nominate { seat, key, ref address, ref site } => {
                holder(manifest, seat)?;
                self.learners.insert(seat, entry(seat, key, address, site)?);
            }
            Change::Seat { seat, key } => {
                let learner = self.learners.remove(&seat).filter(|it| it.key == key);
                *holder(manifest, seat)? =
                    learner.ok_or_else(|| format!("{key} is not the nominee for {seat}"))?;
            }
            Change::Halt { shard } => {
                holder(manifest, shard.replica(0))?;
                self.halted.insert(shard);
                if self.halted.len() == manifest.replicas.len() / REPLICAS {
                    return Err("a shard must be left that is not halted".to_owned());
                }
            }
            Change::Resume(ref resume) => {
                for (seat, key) in resume.shard.replicas().zip(resume.keys) {
                    holder(manifest, seat)?.key = key;
                    self.learners.remove(&seat);
                }
                self.halted.remove(&resume.shard);
            }
            Change::AddShard(ref added) => {
                let shard = ShardId((manifest.replicas.len() / REPLICAS) as u16);
                for (seat, it) in shard.replicas().zip(&added.replicas) {
                    manifest.replicas.push(entry(seat, it.key, &it.address, &it.site)?);
                }
            }
            Change::Format { format } => self.format = format,
            Change::Admit { shard, key, recovery, limits } => {
                manifest.cooperatives.push(Cooperative { shard, key });
                self.memberships.push(Membership::new(recovery, limits));
            }
            Change::Suspend { cooperative } => self.of(cooperative)?.is_suspended = true,
            Change::Reinstate { cooperative } => self.of(cooperative)?.is_suspended = false,
            Change::Keys { cooperative, key, recovery } => {
                self.of(cooperative)?.recovery = Some(recovery);
                manifest.cooperatives[cooperative.0 as usize].key = key;
            }
            Change::Limits { cooperative, limits } => {
                let membership = self.of(cooperative)?;
                membership.limits = Some(limits);
                membership.highest = membership.highest.max(limits);
            }
            Change::KeyLimit { cooperative, table, keys } => {
                self.of(cooperative)?.key_limits[table.index()] = Some(keys);
            }
            Change::Cap { cooperative, cap, amount } => {
                if self.format < 3 {
                    return Err("a cap needs format 3".to_owned());
                }
                if amount > Cap::NONE {
                    return Err("a cap is at most 2^53 - 1 minor units".to_owned());
                }
                self.of(cooperative)?.caps[cap.index()] = Some(amount);
            }
            Change::Names { .. } if self.format < 3 => return Err("names need format 3".to_owned()),
            Change::Names { cooperative, key } => self.of(cooperative)?.names_key = key,
            Change::Copy { cooperative, to } => {
                holder(manifest, to.replica(0))?;
                let home = manifest.cooperatives.get(cooperative.0 as usize).map(|it| it.shard);
                self.of(cooperative)?.destination = Some(to).filter(|&it| home != Some(it));
            }
            Change::Move { cooperative } => {
                let to = self.of(cooperative)?.destination.take().ok_or_else(|| {
                    format!("an earlier amendment must copy cooperative {cooperative}")
                })?;
                manifest.cooperatives[cooperative.0 as usize].shard = to;
            }
        }
        Ok(())
    }

    fn of(&mut self, id: CooperativeId) -> Result<&mut Membership, String> {
        self.memberships
            .get(id.0 as usize)
            .ok_or_else(|| format!("there is no cooperative {id}"))?;
        Ok(&mut self.memberships[id.0 as usize])
    }

    /// Every key that these and `manifest` list, in five lists. Few change their places from one epoch to the next.
    fn keys<'a>(&'a self, manifest: &'a Manifest) -> [Vec<&'a PublicKey>; 5] {
        let council = self.council.iter().flat_map(|council| &council.keys);
        [
            council.chain(&self.agent).chain([&manifest.auditor]).collect(),
            manifest.replicas.iter().chain(self.learners.values()).map(|it| &it.key).collect(),
            manifest.cooperatives.iter().map(|cooperative| &cooperative.key).collect(),
            self.memberships.iter().filter_map(|membership| membership.recovery.as_ref()).collect(),
            self.memberships
                .iter()
                .filter_map(|membership| membership.names_key.as_ref())
                .collect(),
        ]
    }

    /// Checks them for a sound manifest that opened with `total`. The directory `before` has passed this check.
    pub(crate) fn check(
        &self,
        manifest: &Manifest,
        total: Amount,
        before: Option<&Directory>,
    ) -> Result<(), String> {
        let require = |holds: bool, problem: &str| holds.then_some(()).ok_or(problem.to_owned());
        // The keys that are where they were are not weak, and differ from each other.
        let vetted = before.map(|it| it.bylaws().keys(it.manifest())).unwrap_or_default();
        let (listed, mut moved) = (self.keys(manifest), BTreeSet::<&PublicKey>::new());
        for (now, then) in listed.iter().zip(&vetted) {
            let changed =
                now.iter().enumerate().filter(|&(place, key)| then.get(place) != Some(key));
            moved.extend(changed.map(|(_, &key)| key));
        }
        require(!moved.iter().any(|key| key.is_weak()), "a key is one that anyone can sign with")?;
        let uses = listed.iter().flatten().filter(|&key| moved.contains(key)).count();
        require(uses == moved.len(), "a key is listed twice")?;

        if let Some(Council { keys, threshold }) = &self.council {
            let members = 1..=Council::MAX_MEMBERS;
            require(members.contains(&keys.len()), "a council needs between 1 and 64 members")?;
            require(
                (Council::least_threshold(keys.len())..=keys.len() as u16).contains(threshold),
                "the threshold must be over two thirds of the council, and at most all of it",
            )?;
            let are_stated = self.memberships.iter().all(|it| it.limits.is_some());
            require(are_stated, "a network with a council needs limits for every cooperative")?;
        }
        let is_code = self.currency.as_deref().is_none_or(Charter::is_currency);
        require(is_code, "a currency is three capital letters")?;

        let (mut rooms, mut money) = (vec![0_u64; manifest.replicas.len() / REPLICAS], total);
        for (cooperative, membership) in manifest.cooperatives.iter().zip(&self.memberships) {
            for shard in [cooperative.shard].into_iter().chain(membership.destination) {
                let room = &mut rooms[shard.index()];
                *room = room.saturating_add(membership.room());
            }
            money = money.saturating_add(membership.highest.issued);
        }
        if let Some(shard) = rooms.iter().position(|&room| room > Limits::SHARD_ROOM) {
            let most = Limits::SHARD_ROOM;
            return Err(format!(
                "shard {shard}'s limits add up to over {most} accounts and records"
            ));
        }
        self.check_key_limits(manifest)?;
        require(money <= Amount::MAX, "the limits let the money grow beyond 2^53 - 1 minor units")
    }

    fn check_key_limits(&self, manifest: &Manifest) -> Result<(), String> {
        if self.memberships.iter().all(|it| it.key_limits == [None; 2]) {
            return Ok(());
        }
        if self.format < 3 {
            return Err("a limit of once-keys needs format 3".to_owned());
        }
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for (cooperative, membership) in manifest.cooperatives.iter().zip(&self.memberships) {
            shards.entry(cooperative.shard).or_default().push(membership);
        }
        for (shard, residents) in shards {
            for table in OnceTable::ALL {
                let limits = residents.iter().map(|it| it.key_limit(table, residents.len()));
                let most = table.shard_keys();
                if limits.fold(0, u64::saturating_add) > most {
                    return Err(format!(
                        "shard {shard}'s limits add up to over {most} once-keys of {table}"
                    ));
                }
            }
        }
        Ok(())
    }
}

fn holder(manifest: &mut Manifest, seat: ReplicaId) -> Result<&mut Replica, String> {
    let place = manifest.replicas.iter().position(|it| it.id == seat);
    Ok(&mut manifest.replicas[place.ok_or_else(|| format!("there is no replica {seat}"))?])
}

fn entry(id: ReplicaId, key: PublicKey, address: &str, site: &str) -> Result<Replica, String> {
    let is_plain = |text: &str| {
        (1..=MAX_PLACE_BYTES).contains(&text.len())
            && text.bytes().all(|it| matches!(it, b' '..=b'~'))
    };
    if !is_plain(address) || !is_plain(site) {
        return Err(format!(
            "an address and a site have 1 to {MAX_PLACE_BYTES} printable ASCII characters"
        ));
    }
    let replica = Replica { id, key, address: address.to_owned(), site: site.to_owned() };
    replica.check_address().map(|()| replica)
}
