//! What has been sent for a payroll, and what came of it, in `DIR/client/payrolls/NAME/`.
//!
//! - `plan` has the digest of its transfers, so that an edit of the file is noticed.
//! - `payments` has the digest of what it pays, so that a copy of the file is noticed.
//! - `original.csv` is the file as it was, for whoever has edited theirs.
//! - `waves/N` has the [`Progress`] of [`WAVE`] consecutive transfers.
//!
//! Each is replaced whole, and a wave is checksummed: damage stops the command, and is never taken
//! for "not yet sent". A record that is lost is rebuilt from the ledger, but for its declines.
//! One call at a time may use a record.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File, TryLockError},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport::durable;
use tallyport_client::format_mark;
use tallyport_protocol::{
    Digest, Domain, Outcome, Receipt, RequestId, SignedRequest, Transfer, decode, encode,
};

use super::{
    attempts::Attempt,
    plan::Plan,
    stop::{Refusal, Stop},
};
use crate::{layout::quoted, memory::read_if_there};

/// How many transfers are put on record together, and then under way together.
const WAVE: usize = 256;

const CHECKSUM: Domain = Domain::new("tallyport payroll wave");

/// How far a transfer has come.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Progress {
    /// No attempt before this one can pay, and this one has not been sent from here.
    Unsent(Attempt),
    /// This request may have been sent, and so may apply.
    InDoubt(Box<SignedRequest>),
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
        match self {
            Self::Unsent(_) => None,
            Self::InDoubt(signed) => Some(signed.request.key.id),
            Self::Decided(receipt) => Some(receipt.request.key.id),
        }
    }

    /// The attempt to make next, unless one has paid or may yet.
    pub fn next_attempt(&self) -> Option<Attempt> {
        match (self, self.outcome()) {
            (Self::Unsent(next), _) => Some(*next),
            (_, Some(Outcome::Aborted { reason, .. })) => {
                Some(Attempt::of(self.id()?).after(reason))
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
    /// Whether this machine has yet to begin a payroll. It is refused if its name may have paid for
    /// other transfers or, unless it may repeat them, if its payments were begun under another name.
    pub fn is_new(payrolls: &Path, plan: &Plan) -> Result<bool, Stop> {
        let folder = payrolls.join(&plan.name);
        format_mark::check(&folder).with_context(|| format!("cannot use {}", folder.display()))?;
        if has(&folder.join("plan"), plan.digest)? {
            return Ok(false);
        }
        if !plan.may_repeat {
            refuse_copy(payrolls, plan)?;
        }
        refuse_edit(&folder, &plan.name).map(|()| true)
    }

    /// Begins or resumes a payroll, unless [that is refused](Self::is_new).
    pub fn open(payrolls: &Path, plan: &Plan) -> Result<Self, Stop> {
        let Plan { name, transfers, .. } = plan;
        // Two names for one plan must not be begun at once.
        let beginning = File::open(payrolls)?;
        beginning.lock()?;
        let folder = payrolls.join(name);
        let lock = lock(&folder)?;
        let failure = || format!("cannot write in {}", folder.display());
        if Self::is_new(payrolls, plan)? {
            begin(&folder, plan).with_context(failure)?;
        }
        format_mark::put(&folder);
        durable::create_folder(&folder.join("waves")).with_context(failure)?;
        let mut payments = Vec::with_capacity(transfers.len());
        for (number, wave) in transfers.chunks(WAVE).enumerate() {
            let mut saved = read_wave(&wave_path(&folder, number))?.into_iter();
            payments.extend(wave.iter().map(|transfer| Payment {
                transfer: transfer.clone(),
                progress: saved.next().unwrap_or(Progress::Unsent(Attempt::default())),
            }));
        }
        Ok(Self { name: name.to_owned(), payments, folder, _lock: lock })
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
    durable::replace(&folder.join("payments"), &plan.payments.0)?;
    Ok(durable::replace(&folder.join("plan"), &plan.digest.0)?)
}

fn refuse_edit(folder: &Path, name: &OsStr) -> Result<(), Stop> {
    if !may_have_paid(folder)? {
        return Ok(());
    }
    Err(Stop::Refusal(Refusal::Other(format!(
        "the file was edited, or the flags changed, since payroll {name} was begun, so nothing was \
         sent. To finish it or see what it paid, use the same flags with --csv {} --name {name}. \
         To pay something else, give it a --name of its own. If this file is the one that has paid, \
         on another machine, remove {}",
        quoted(&folder.join("original.csv")),
        quoted(folder),
        name = quoted(name.as_ref()),
    ))))
}

fn refuse_copy(payrolls: &Path, plan: &Plan) -> Result<(), Stop> {
    for other in fs::read_dir(payrolls)? {
        let (folder, name) = other.map(|other| (other.path(), other.file_name()))?;
        if name == plan.name || !(folder.is_dir() && has(&folder.join("payments"), plan.payments)?)
        {
            continue;
        }
        return Err(Stop::Refusal(Refusal::Other(format!(
            "the same payments were begun as payroll {name}, so nothing was sent. To finish it or \
             see what it paid, add --name {name}. To pay them once more, give a new --name",
            name = quoted(name.as_ref()),
        ))));
    }
    Ok(())
}

fn has(path: &Path, digest: Digest) -> Result<bool> {
    Ok(read_if_there(path)?.is_some_and(|bytes| bytes == digest.0))
}

/// Waves are begun in order, so the first that is missing ends them.
fn may_have_paid(folder: &Path) -> Result<bool> {
    let waves = (0..).map(|number| read_wave(&wave_path(folder, number)));
    for wave in waves.take_while(|wave| !wave.as_ref().is_ok_and(Vec::is_empty)) {
        if wave?.iter().any(Progress::may_have_paid) {
            return Ok(true);
        }
    }
    Ok(false)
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
