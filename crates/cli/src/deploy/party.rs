//! One party's folder: making its keys, and joining the network.
//!
//! A replica with a new, empty log may vote at once, since it has never voted. One that lost its
//! log may not, since it could contradict itself. So a log is made only together with a key that is
//! made in the same moment, and nothing here can give an existing key a log:
//!
//! | | Keys | Log |
//! |---|---|---|
//! | [`make_keys`] | New, so in no existing manifest | New |
//! | [`restore`](super::restore) | From a backup | None, even if the backup has one |
//! | Copying a backup by hand | From the backup | Refused, as not the [original] |

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_protocol::{Network, OpeningBalances, SecretKey};

use super::{
    Change, Holder, Part, Plan, Seat,
    original::{self, Renewal},
    timing,
};
use crate::{
    durable,
    folder::{
        AGENT_KEY, AUDITOR_KEY, JOINED, NetworkFolder, OPENING, PART, cooperative_key, council_key,
        creation::{self, write_file, write_key},
        manifest_file, read_joined, read_opening, recovery_key, replica_folder,
    },
};

/// Creates a party's folder with a new key for each of `holders`. Returns the path of its part.
pub fn make_keys(dir: &Path, plan: &Plan, holders: &BTreeSet<Holder>) -> Result<PathBuf> {
    let new_key = |&holder| (holder, SecretKey::generate(&mut rand::rng()));
    let keys = BTreeMap::from_iter(holders.iter().map(new_key));
    creation::create(dir, "set of keys", || {
        for (&holder, key) in &keys {
            match holder {
                Holder::Auditor => write_key(&dir.join(AUDITOR_KEY), key)?,
                Holder::Cooperative(id) => write_key(&cooperative_key(dir, id), key)?,
                Holder::CouncilMember(place) => write_key(&council_key(dir, place), key)?,
                Holder::Agent => write_key(&dir.join(AGENT_KEY), key)?,
                Holder::Recovery(id) => write_key(&recovery_key(dir, id), key)?,
                Holder::Replica(id) => {
                    tallyport_replica::provision(&replica_folder(dir, id), key)?;
                    original::vouch(&replica_folder(dir, id))?;
                }
            }
        }
        Ok(write_file(
            &dir.join(PART),
            toml::to_string(&Part::new(plan, &keys))?.as_bytes(),
            0o644,
        )?)
    })?;
    Ok(dir.join(PART))
}

/// What a party has joined.
pub struct Joined {
    /// The places that have this party's keys.
    pub holders: Vec<Holder>,
    /// How the manifest differs from the one that the party joined last.
    pub changes: Vec<Change>,
    /// Whether the opening balances are in a file that this party has not been given.
    pub has_unchecked_balances: bool,
}

/// A new timing is assembled over some manifest. If that was out of date, it undoes the later moves.
fn check_moves(last: &Network, network: &Network) -> Result<()> {
    let moves = Vec::from_iter(Change::of_seats(last, network).map(|it| it.to_string()));
    ensure!(
        moves.is_empty() || last.timing() == network.timing(),
        "the manifest changes the timing, and also {}. If it was assembled over an out-of-date \
         manifest, that undoes a move: have it assembled again where the one in force lies. Only \
         if the replicas' operators say that those places are right, give --accept-moves",
        moves.join(", and ")
    );
    Ok(())
}

/// Installs a manifest that follows the plan, has this party's keys, and can keep the 10 s. After
/// the first, it takes only another with the same id, in which addresses, sites and timing may differ.
/// The resumes of format 1 decide which certificates count, so those never change.
/// The folder keeps its own amendments, and gains those of the manifest.
///
/// What was agreed to is in the party's part and in its record of the last join. A `network.toml`
/// that lies in the folder shows nothing, since anyone's file may have been saved there.
pub fn join(
    dir: &Path,
    amended: &Network,
    balances: Option<&OpeningBalances>,
    accepts_moves: bool,
) -> Result<Joined> {
    let (part, network) = (Part::read(&dir.join(PART))?, &amended.at_genesis());
    if let Some(holder) = part.missing_from(network) {
        bail!(
            "the manifest does not have the key that was made here for {holder}: it is another \
             network's, or the key was replaced. After a lost disk, use `tallyport deploy restore`"
        );
    }
    ensure!(
        network.manifest().deployment_plan() == Some(part.plan),
        "the manifest departs from the plan: it names another than the keys here were made for"
    );
    let followed = Plan::of(network.manifest());
    let last = read_joined(dir)?;
    if let Some(last) = &last {
        let (joined, before) = (last.id(), last.manifest());
        ensure!(joined == network.id(), "{} has joined another network, {joined}", dir.display());
        ensure!(
            (followed.opened_ms, followed.successor) == (before.opened_ms, before.successor),
            "the manifest departs from the plan in `opened_ms` or `successor`"
        );
        ensure!(
            followed.planned_ms == before.planned_ms,
            "the manifest departs from the plan in `planned_ms`"
        );
    } else {
        ensure!(followed.digest() == part.plan, "the manifest departs from the plan");
    }
    ensure!(
        network.manifest().resumes == last.as_ref().map_or(&[][..], |it| &it.manifest().resumes),
        "the manifest changes `resumes`, which decide what counts as certified. Only the council resumes a shard"
    );
    last.iter().filter(|_| !accepts_moves).try_for_each(|last| check_moves(last, network))?;
    followed.check().context("the manifest")?;
    timing::check(network)?;
    check_own_machines(dir, &followed.replicas)?;

    let holders = holders_in(dir, &part, network);
    let has_replicas = holders.iter().any(|holder| matches!(holder, Holder::Replica(_)));
    let is_imported = followed.opening.is_imported();
    let needs_balances = has_replicas && is_imported;
    let installed = dir.join(OPENING);
    let check = |balances: &OpeningBalances| {
        ensure!(
            balances.opening() == followed.opening,
            "those are not the plan's balances or once-keys"
        );
        Ok(())
    };
    if let Some(balances) = balances {
        check(balances)?;
        if needs_balances {
            durable::replace(&installed, &balances.to_csv())?;
        }
    } else if needs_balances {
        check(&read_opening(&installed).context("give the opening balances with --opening-csv")?)?;
    }
    // The record comes last, so that a join which is cut short shows its changes again.
    manifest_file::update(dir, |_| Ok(amended.clone()))?;
    durable::replace(&dir.join(JOINED), network.to_toml().as_bytes())?;
    let changes = last.map(|last| Change::all(&last, network)).unwrap_or_default();
    let has_unchecked_balances = is_imported && !has_replicas && balances.is_none();
    Ok(Joined { holders, changes, has_unchecked_balances })
}

/// The places whose keys a party's folder has. Its part does not show which replicas have moved since.
fn holders_in(dir: &Path, part: &Part, network: &Network) -> Vec<Holder> {
    let replicas = network.manifest().replicas.iter().map(|replica| replica.id);
    let here = replicas.filter(|&id| replica_folder(dir, id).exists()).map(Holder::Replica);
    part.holders().filter(|holder| !matches!(holder, Holder::Replica(_))).chain(here).collect()
}

/// Refuses a seat on this party's machine whose key is another's. A move changes no key, so a seat that
/// the plan put on a misspelt host must not come to look like the rightful machine's.
fn check_own_machines(dir: &Path, seats: &[Seat]) -> Result<()> {
    let is_here = |seat: &&Seat| replica_folder(dir, seat.id).join("key").exists();
    let hosts = BTreeSet::from_iter(seats.iter().filter(is_here).map(Seat::host));
    if let Some(seat) = seats.iter().find(|seat| hosts.contains(seat.host()) && !is_here(seat)) {
        bail!(
            "the manifest puts replica {} on {}, beside this folder's, but its key is not here. If \
             the replica is moving, move its folder first. If nobody known made that key, the \
             coordinator may have it, and only a new plan puts that right",
            seat.id,
            seat.host()
        );
    }
    Ok(())
}

/// Does a supervisor's checks for a replica that is run by hand, if it is in a party's folder. Its
/// mark is renewed for as long as the answer is kept.
pub fn admit_replica(replica: &Path) -> Result<Option<Renewal>> {
    let dir = replica.join("../..");
    // A party that a council has brought in has no part, but its data is marked.
    let is_a_partys = dir.join(PART).exists() || replica.join(original::MARK).exists();
    if !is_a_partys || !replica.join("key").exists() {
        return Ok(None);
    }
    NetworkFolder::open(&dir.canonicalize()?)?;
    original::vouch(replica)?;
    Ok(Some(Renewal::start(vec![replica.to_owned()])))
}
