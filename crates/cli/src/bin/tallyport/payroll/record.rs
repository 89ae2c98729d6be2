//! What has been sent for a payroll, and what came of it, in `DIR/client/payrolls/NAME/`.
//!
//! - `plan` has the digest of its transfers, so that an edit of the file is noticed.
//! - `original.csv` is the file as it was, for whoever has edited theirs.
//! - `waves/N` has the [`Progress`] of [`WAVE`] consecutive transfers.
//!
//! Another employer's payroll of that name has a folder within it, named for its first payer.
//!
//! Each file is replaced whole, and a wave is checksummed: damage stops the command, and is never taken
//! for "not yet sent". A record that is lost is rebuilt from the ledger.
//! A receipt in it counts only while it verifies, since a shard's resume undoes blocks. One call at a time may use a record.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fs::{self, File, TryLockError},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport::durable;
use tallyport_client::format_mark;
use tallyport_protocol::{
    Digest, Domain, Network, Outcome, Receipt, Request, RequestId, Transfer, decode, encode,
};

use super::{
    attempts::{Attempt, Place},
    declines::{is_decline, subject},
    plan::Plan,
    shards::Shards,
    stop::{Refusal, Stop},
};
use crate::{filed::Filed, layout::quoted, memory::read_if_there};

/// How many transfers are put on record together, and then under way together.
pub const WAVE: usize = 256;

const CHECKSUM: Domain = Domain::new("tallyport payroll wave");

/// How far a transfer has come.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Progress {
    /// No attempt before this one can pay, and this one has not been sent from here.
    Unsent(Attempt),
    /// This request may have been sent, and so may apply.
    InDoubt(Box<Filed>),
    /// The verified outcome of its latest request. Any earlier ones were aborted.
    Decided(Box<Receipt>),
}

/// A transfer of the payroll.
pub struct Payment {
    pub transfer: Transfer,
    pub progress: Progress,
}

impl Progress {
    pub fn outcome(&self) -> Option<Outcome> {
        let Self::Decided(receipt) = self else { return None };
        receipt.claimed_outcome()
    }

    pub fn id(&self) -> Option<RequestId> {
        self.request().map(|request| request.key.id)
    }

    pub fn request(&self) -> Option<&Request> {
        match self {
            Self::Unsent(_) => None,
            Self::InDoubt(signed) => Some(&signed.request),
            Self::Decided(receipt) => Some(&receipt.request),
        }
    }

    pub fn decline(&self) -> Option<&Receipt> {
        let Self::Decided(receipt) = self else { return None };
        is_decline(receipt).then_some(receipt)
    }

    /// The attempt to make next at the transfer with this number, unless one has paid or may yet.
    pub fn next_attempt(&self, number: usize) -> Option<Attempt> {
        match (self, self.outcome()) {
            (Self::Unsent(next), _) => Some(*next),
            (_, Some(Outcome::Aborted { reason, .. })) => {
                // The decline of an equal line, or of this one before it moved, is of another chain.
                let own = Place::of(self.id()?).filter(|it| usize::from(it.transfer) == number);
                Some(own.map_or(Attempt::default(), |it| it.attempt.after(reason)))
            }
            _ => None,
        }
    }

    pub fn may_have_paid(&self) -> bool {
        matches!(self, Self::InDoubt(_)) || self.outcome() == Some(Outcome::Committed)
    }
}

impl Payment {
    pub fn is_paid(&self) -> bool {
        self.progress.outcome() == Some(Outcome::Committed)
    }

    /// The date of the latest block that applied its commit.
    pub fn paid_ms(&self) -> Option<u64> {
        let Progress::Decided(receipt) = &self.progress else { return None };
        let dates = receipt.proofs.iter().map(|proof| proof.finality.header().time_ms);
        dates.max().filter(|_| self.is_paid())
    }

    pub fn is_aborted(&self) -> bool {
        matches!(self.progress.outcome(), Some(Outcome::Aborted { .. }))
    }
}

/// A payroll's record, locked for this call.
pub struct Record {
    pub name: OsString,
    pub payments: Vec<Payment>,
    folder: PathBuf,
    _lock: File,
}

impl Record {
    /// Whether this machine has yet to begin a plan. It is refused if another plan of its name is in
    /// doubt here, or has paid from a cooperative that the run would not read.
    pub fn is_new(payrolls: &Path, plan: &Plan, shards: &impl Shards) -> Result<bool, Stop> {
        let folder = folder_of(payrolls, plan)?;
        if has(&folder.join("plan"), plan.digest)? {
            return Ok(false);
        }
        for progress in read_waves(&folder)?.iter().filter(|it| it.may_have_paid()) {
            let Progress::Decided(receipt) = progress else {
                return Err(in_doubt(&folder, &plan.name));
            };
            let payer = receipt.request.key.submitter;
            if !shards.cooperatives().contains(&payer) {
                return Err(Stop::Refusal(Refusal::Unreadable(payer)));
            }
        }
        Ok(true)
    }

    /// Begins or resumes a payroll, unless [that is refused](Self::is_new).
    pub fn open(payrolls: &Path, plan: &Plan, shards: &impl Shards) -> Result<Self, Stop> {
        let Plan { name, transfers, .. } = plan;
        // Two employers must not choose one folder at once.
        let beginning = File::open(payrolls)?;
        durable::lock_within(&beginning, BEGINNING_PATIENCE)
            .with_context(|| format!("cannot use {}", payrolls.display()))?;
        let folder = folder_of(payrolls, plan)?;
        let lock = lock(&folder)?;
        let failure = || format!("cannot write in {}", folder.display());
        let mut earlier = Vec::new();
        if Self::is_new(payrolls, plan, shards)? {
            earlier = read_waves(&folder)?;
            begin(&folder, plan).with_context(failure)?;
        }
        format_mark::put(&folder, tallyport_protocol::format::FIRST);
        durable::create_folder(&folder.join("waves")).with_context(failure)?;
        let mut payments = Vec::with_capacity(transfers.len());
        for (number, wave) in transfers.chunks(WAVE).enumerate() {
            let mut saved = read_wave(&wave_path(&folder, number))?.into_iter();
            payments.extend(wave.iter().map(|transfer| Payment {
                transfer: transfer.clone(),
                progress: saved.next().unwrap_or(Progress::Unsent(Attempt::default())),
            }));
        }
        let mut record = Self { name: name.to_owned(), payments, folder, _lock: lock };
        record.adopt(earlier.iter().filter_map(Progress::decline))?;
        Ok(record)
    }

    /// Forgets each outcome that does not verify under the network's latest amendments.
    pub fn forget_void(&mut self, network: &Network) {
        // Each was verified when it came, so one speaks for all that are of the same blocks.
        let mut verdicts = HashMap::new();
        for Payment { progress, .. } in &mut self.payments {
            let Progress::Decided(receipt) = &*progress else { continue };
            let blocks = encode(&Vec::from_iter(receipt.proofs.iter().map(|it| &it.finality)));
            let verifies = || receipt.verify(network, &mut rand::rng()).is_ok();
            if !*verdicts.entry(blocks).or_insert_with(verifies) {
                *progress = Progress::Unsent(Attempt::default());
            }
        }
    }

    /// Lets the declines of other runs stand for the same payments here, unless those are paid.
    pub fn adopt<'a>(&mut self, declines: impl Iterator<Item = &'a Receipt>) -> Result<()> {
        let declines: HashMap<_, _> =
            declines.filter_map(|it| Some((subject(it.request.transfer()?), it))).collect();
        let mut last = None;
        for (number, payment) in self.payments.iter_mut().enumerate() {
            let decline = declines.get(&subject(&payment.transfer)).copied();
            if let Some(decline) = decline
                && !payment.is_paid()
                && payment.progress.decline().is_none()
            {
                (payment.progress, last) =
                    (Progress::Decided(decline.clone().into()), Some(number));
            }
        }
        self.waves().take_while(|wave| Some(wave.start) <= last).try_for_each(|it| self.save(&it))
    }

    /// The payments of each wave.
    pub fn waves(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let all = self.payments.len();
        (0..all).step_by(WAVE).map(move |start| start..all.min(start + WAVE))
    }

    /// Makes the progress of one of the [waves](Self::waves) durable.
    pub fn save(&self, wave: &Range<usize>) -> Result<()> {
        let path = wave_path(&self.folder, wave.start / WAVE);
        let progress = Vec::from_iter(self.payments[wave.clone()].iter().map(|p| &p.progress));
        durable::replace(&path, &encode(&(CHECKSUM.hash(&progress), progress)))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn folder_of(payrolls: &Path, plan: &Plan) -> Result<PathBuf> {
    let named = payrolls.join(&plan.name);
    let within = named.join(plan.payers.first().expect("a plan has a payer").to_string());
    for folder in [&named, &within] {
        format_mark::check(folder).with_context(|| format!("cannot use {}", folder.display()))?;
    }
    if has(&named.join("plan"), plan.digest)? {
        return Ok(named);
    }
    let earlier = read_waves(&named)?;
    let mut transfers = earlier.iter().filter_map(|it| it.request()?.transfer()).peekable();
    let is_anothers = transfers.peek().is_some() && transfers.all(|it| plan.is_anothers(it));
    Ok(if is_anothers || within.exists() { within } else { named })
}

/// How long a payroll waits for another to have begun.
const BEGINNING_PATIENCE: Duration = Duration::from_secs(10);

fn lock(folder: &Path) -> Result<File> {
    let failure = || format!("cannot use {}", folder.display());
    durable::create_folder(folder).with_context(failure)?;
    let file = File::open(folder).with_context(failure)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another process is paying this payroll"),
        Err(TryLockError::Error(error)) => Err(error).with_context(failure),
    }
}

/// The plan comes last, so that it never stands beside the waves of another.
fn begin(folder: &Path, plan: &Plan) -> Result<()> {
    let waves = folder.join("waves");
    if waves.exists() {
        fs::remove_dir_all(&waves)?;
    }
    durable::replace(&folder.join("original.csv"), &plan.sheet.bytes)?;
    Ok(durable::replace(&folder.join("plan"), &plan.digest.0)?)
}

fn in_doubt(folder: &Path, name: &OsStr) -> Stop {
    Stop::Refusal(Refusal::Other(format!(
        "the file was edited, or the flags changed, while payroll {name} has payments in doubt, so \
         nothing was sent. First finish it: use its flags with --csv {} --name {name}. Or remove {}, \
         and the ledger will show what it has paid. Then run this again",
        quoted(&folder.join("original.csv")),
        quoted(folder),
        name = quoted(name.as_ref()),
    )))
}

fn has(path: &Path, digest: Digest) -> Result<bool> {
    Ok(read_if_there(path)?.is_some_and(|bytes| bytes == digest.0))
}

/// Waves are begun in order, so the first that is missing ends them.
fn read_waves(folder: &Path) -> Result<Vec<Progress>> {
    let waves = (0..).map(|number| read_wave(&wave_path(folder, number)));
    let begun = waves.take_while(|wave| !wave.as_ref().is_ok_and(Vec::is_empty));
    Ok(begun.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

fn wave_path(folder: &Path, number: usize) -> PathBuf {
    folder.join(format!("waves/{number}"))
}

/// Nothing, if the wave was never begun.
fn read_wave(path: &Path) -> Result<Vec<Progress>> {
    let Some(bytes) = read_if_there(path)? else { return Ok(Vec::new()) };
    let wave = decode::<(Digest, Vec<Progress>)>(&bytes).ok();
    let intact = wave.filter(|(checksum, progress)| *checksum == CHECKSUM.hash(progress));
    Ok(intact.with_context(|| format!("{} is damaged", path.display()))?.1)
}
