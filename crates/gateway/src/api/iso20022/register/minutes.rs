//! Which pages count in a minute of the [register](super), and copies on disk of the closed minutes, so that
//! a start need not look every page up.
//!
//! Nothing here is synced, and nothing fails. A file that is missing, damaged or of another history is not used.

use std::{collections::BTreeSet, fs, path::Path, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Digest, Domain, decode, encode};
use tokio::{
    sync::Mutex,
    task::{JoinHandle, spawn_blocking},
};

use super::{
    KEPT_MINUTES,
    pages::{Name, Page},
};

const MINUTE: Domain = Domain::new("tallyport iso 20022 minute");

/// A page, with the height of its block.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Sheet {
    pub height: u64,
    pub page: Page,
}

/// One minute's pages that count, as far as its places have been read.
#[derive(Default)]
pub struct Minute {
    pub sheets: Vec<Sheet>,
    names: BTreeSet<Name>,
    /// The last block to have decided any of those places.
    height: u64,
}

impl Minute {
    /// Takes the page in the next place, and returns it if it counts.
    ///
    /// Its writer may not have read the pages just before it. So it counts only if they were all decided by its block,
    /// which lets every later reader reach it, and if none has any of its names, so that they would not have changed it.
    pub fn admit(&mut self, sheet: Sheet) -> Option<&Sheet> {
        self.height = self.height.max(sheet.height);
        let names = BTreeSet::from_iter(sheet.page.lines.iter().map(|&(name, _)| name));
        if sheet.height < self.height || names.is_empty() || !names.is_disjoint(&self.names) {
            return None;
        }
        self.names.extend(names);
        self.sheets.push(sheet);
        self.sheets.last()
    }
}

#[derive(Clone)]
pub struct Minutes {
    folder: Arc<Path>,
    history: Digest,
}

impl Minutes {
    /// `history` is all that a closed minute's pages depend on.
    pub fn new(folder: Arc<Path>, history: &impl BorshSerialize) -> Self {
        Self { folder, history: MINUTE.hash(history) }
    }

    pub async fn get(&self, minute: u64) -> Option<Vec<Sheet>> {
        let path = self.path(minute);
        let file = spawn_blocking(|| fs::read(path)).await.ok()?.ok()?;
        let (seal, sheets) = file.split_first_chunk()?;
        (*seal == self.seal(minute, sheets).0).then(|| decode(sheets).ok())?
    }

    /// No payment need wait for it. One file is written at a time.
    pub fn put(&self, minute: u64, sheets: Vec<Sheet>) -> JoinHandle<()> {
        static TURN: Mutex<()> = Mutex::const_new(());
        let (folder, path, sheets) = (self.folder.clone(), self.path(minute), encode(&sheets));
        let file = [&self.seal(minute, &sheets).0[..], &sheets].concat();
        tokio::spawn(async {
            let _turn = TURN.lock().await;
            let write = || fs::create_dir_all(folder).and_then(|()| fs::write(path, file));
            _ = spawn_blocking(write).await;
        })
    }

    /// A minute takes the file of one that has left the period, so none is ever deleted.
    fn path(&self, minute: u64) -> Box<Path> {
        self.folder.join((minute % KEPT_MINUTES).to_string()).into()
    }

    fn seal(&self, minute: u64, sheets: &[u8]) -> Digest {
        MINUTE.hash(&(self.history, minute, sheets))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::RequestId;

    use super::{super::pages::Filing, *};
    use crate::api::iso20022::names;

    #[test]
    fn a_page_does_not_count_if_it_was_beyond_a_gap_or_repeats_a_name() {
        let mut minute = Minute::default();
        for (height, names, counts) in [
            (5, "a", true),
            (5, "a b", false),
            (5, "b", true),
            (9, "a", false),
            (8, "c", false),
            (9, "c", true),
            (12, "", false),
            (11, "d", false),
        ] {
            let filing = Filing { id: RequestId([0; 16]), is_borrowed: false };
            let lines = names
                .split_whitespace()
                .map(|it| (Name::of(&names::Name::of_payment(it)), filing))
                .collect();
            let sheet = Sheet { height, page: Page { first_minute: 0, lines } };
            assert_eq!(minute.admit(sheet).is_some(), counts, "{names} at {height}");
        }
    }

    #[tokio::test]
    async fn a_file_counts_only_whole_and_for_its_own_minute_and_history() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = [1u8, 2].map(|it| Minutes::new(folder.path().into(), &it));
        let sheets = || vec![Sheet { height: 3, page: Page { first_minute: 5, lines: vec![] } }];
        own.put(7, sheets()).await.unwrap();
        assert_eq!(own.get(7).await, Some(sheets()));
        assert_eq!((own.get(7 + KEPT_MINUTES).await, other.get(7).await), (None, None));
        let mut file = fs::read(own.path(7)).unwrap();
        file[40] ^= 1;
        fs::write(own.path(7), file).unwrap();
        assert_eq!(own.get(7).await, None);
    }
}
