//! The files that a user has a command write, which may name anything by mistake.
//!
//! An output takes the place only of an empty file, or of one of its own [kind](Kind). That is told by what
//! the file holds, so no spelling or link can pass an input or a key for one. The earlier file may be
//! the only copy, so unless the output says the same it is kept as `FILE.ID.earlier`.

use std::{
    convert::identity,
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tallyport::{
    deploy::{Plan, fingerprint},
    durable::{self, Draft, rename_to_new},
    folder::NetworkFolder,
};
use tallyport_protocol::{
    Absence, CreditError, CreditProof, Domain, Equivocation, EquivocationError, Fork, ForkError,
    Inheritance, Network, Receipt, ReceiptError,
};

/// No more of a file is read. Only an export's and a backup are larger, and those are told by their start.
const MAX_BYTES: u64 = 64 << 20;

const BACKUP: Domain = Domain::new("tallyport backup file");

/// What a file holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A receipt, or a certificate of absence.
    Receipt,
    /// The proof of a credit.
    Credit,
    /// A proof of equivocation, or of a fork.
    Proof,
    Plan,
    Manifest,
    /// A rebuilt shard's backup, of which the store may since have lost its part.
    Backup,
    /// An export's closing balances or once-keys, from which a network may have opened.
    Balances,
    /// Any other file of an export. Those are large, so an export keeps only those that it does not make again.
    Export,
}

impl Kind {
    fn noun(self) -> &'static str {
        match self {
            Self::Receipt => "a receipt",
            Self::Credit => "the proof of a credit",
            Self::Proof => "a proof",
            Self::Plan => "a plan",
            Self::Manifest => "a manifest",
            Self::Backup => "a backup",
            Self::Balances => "closing balances",
            Self::Export => "an export",
        }
    }

    /// What tells this file from others of its kind, if it is of this kind.
    fn id_of(self, bytes: &[u8]) -> Option<String> {
        let (text, damaged) = (|| str::from_utf8(bytes).ok(), || "damaged".to_owned());
        match self {
            Self::Receipt => {
                let key = match Receipt::from_file(bytes) {
                    Err(ReceiptError::NotAReceipt) => Absence::from_file(bytes).map(|it| it.key),
                    receipt => receipt.map(|it| it.request.key),
                };
                let is_such = !matches!(key, Err(ReceiptError::NotAReceipt));
                is_such.then(|| key.map_or_else(|_| damaged(), |key| key.id.to_string()))
            }
            Self::Credit => match CreditProof::from_file(bytes) {
                Ok(CreditProof { line, .. }) => {
                    Some(format!("{}.{}", line.cooperative, line.number))
                }
                Err(CreditError::NotAProof) => None,
                Err(_) => Some(damaged()),
            },
            Self::Proof => match (Equivocation::from_file(bytes), Fork::from_file(bytes)) {
                (Ok(proof), _) => Some(proof.view().to_string()),
                (_, Ok(fork)) => Some(fork.headers()[0].height.to_string()),
                (Err(EquivocationError::NotAProof), Err(ForkError::NotAProof)) => None,
                _ => Some(damaged()),
            },
            Self::Plan => {
                Some(format!("{:.16}", toml::from_str::<Plan>(text()?).ok()?.digest().to_string()))
            }
            Self::Backup => bytes
                .starts_with(b"tallyport backup ")
                .then(|| format!("{:.16}", BACKUP.hash(&bytes).to_string())),
            Self::Balances => {
                let starts = ["account,balance,status,tallyport_network\n", Inheritance::MARK];
                starts.iter().any(|it| bytes.starts_with(it.as_bytes())).then(|| "closing".into())
            }
            Self::Export => {
                let is_such = bytes.starts_with(b"PAR1") || bytes.starts_with(b"{\"format\":");
                is_such.then(|| "export".into())
            }
            Self::Manifest => {
                Some(format!("{:.16}", fingerprint(&Network::from_toml(text()?).ok()?).to_string()))
            }
        }
    }

    /// Refuses a path that [`Self::write`] would, and changes nothing.
    pub fn check(self, path: &Path) -> Result<()> {
        let checked = || {
            durable::check_replaceable(path)?;
            self.admit(path).map(drop)
        };
        checked().with_context(|| self.failure(path))
    }

    /// What is in the way of an output, if it may give way.
    fn admit(self, path: &Path) -> Result<Option<Vec<u8>>> {
        match path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            found => ensure!(found?.is_file(), "it is not a plain file"),
        }
        let earlier = read(path)?;
        ensure!(
            is_blank(&earlier) || self.id_of(&earlier).is_some(),
            "it holds something else, which would be lost"
        );
        ensure!(
            self != Self::Manifest || !NetworkFolder::is_own(path),
            "its folder runs on the one that is there"
        );
        Ok(Some(earlier))
    }

    /// Writes a file that survives a power cut. No reader ever sees a part of it.
    pub fn write(self, path: &Path, bytes: &[u8]) -> Result<()> {
        self.put(path, bytes, identity).with_context(|| self.failure(path))
    }

    /// The same for a copy of what is safe elsewhere, which a power cut may leave empty.
    pub fn write_copy(self, path: &Path, bytes: &[u8]) -> Result<()> {
        self.put(path, bytes, Draft::expendable).with_context(|| self.failure(path))
    }

    fn put(self, path: &Path, bytes: &[u8], treat: fn(Draft) -> Draft) -> Result<()> {
        // The process's mask decides who may read it.
        let mut file = treat(Draft::with_mode(durable::folder_of(path), 0o666)?);
        file.write_all(bytes)?;
        file.sync()?;
        // Another call may be writing the same path.
        loop {
            match self.admit(path)? {
                Some(earlier) if is_blank(&earlier) || says_the_same(&earlier, bytes) => {
                    break file.replace(path)?;
                }
                Some(earlier) => drop(self.set_aside(path, &earlier)?),
                None => {}
            }
            match file.create(path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                created => break created?,
            }
        }
        let twin = self.id_of(bytes).map(|id| aside_path(path, &id, 1));
        if let Some(twin) = twin.filter(|it| read(it).is_ok_and(|it| says_the_same(&it, bytes))) {
            _ = fs::remove_file(twin);
        }
        Ok(())
    }

    /// Renames a file that holds `bytes`, if those are of this kind. Returns its new path.
    pub fn set_aside(self, path: &Path, bytes: &[u8]) -> io::Result<Option<PathBuf>> {
        let Some(id) = self.id_of(bytes) else { return Ok(None) };
        let mut number = 1;
        loop {
            let aside = aside_path(path, &id, number);
            match rename_to_new(path, &aside) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                renamed => return renamed.map(|()| Some(aside)),
            }
        }
    }

    fn failure(self, path: &Path) -> String {
        format!("cannot write {} to {}", self.noun(), path.display())
    }
}

/// A plain file, up to [`MAX_BYTES`].
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    if !path.metadata()?.is_file() {
        return Err(ErrorKind::InvalidInput.into());
    }
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Whether it is empty, or has only the zeros that a power cut may leave of a copy.
fn is_blank(bytes: &[u8]) -> bool {
    (bytes.len() as u64) < MAX_BYTES && bytes.iter().all(|&byte| byte == 0)
}

/// Two receipts of one outcome may have different replicas' signatures.
fn says_the_same(first: &[u8], second: &[u8]) -> bool {
    let gist = |bytes| {
        let Receipt { request, proofs } = Receipt::from_file(bytes).ok()?;
        Some((request, Vec::from_iter(proofs.iter().map(|it| it.finality.header().clone()))))
    };
    first == second || gist(first).is_some_and(|it| Some(it) == gist(second))
}

fn aside_path(path: &Path, id: &str, number: u32) -> PathBuf {
    let id = if number == 1 { id.to_owned() } else { format!("{id}.{number}") };
    path.with_added_extension(id).with_added_extension("earlier")
}
