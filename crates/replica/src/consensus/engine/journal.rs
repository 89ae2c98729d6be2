//! The engine's journal, kept in memory and made durable through the replica's one log.
//!
//! The engine keeps a small file for each view, and syncs it four times a block. Only two of those
//! syncs protect anything: the ones before a vote of its own leaves. The other two would save
//! certificates, which it can get again. So a sync is real only while a vote is signed and not yet
//! sent, and then it writes every changed file as one record. The block that the vote is for
//! went into the log earlier, so the same fsync makes it durable too. The [marker](crate::storage::marker) is renewed before that sync ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use commonware_utils::sync::Mutex;
use tallyport_store::Log;

use crate::storage::{marker::Marker, recovery::Record};

/// The journal's files, by name. A name is a view, big-endian.
pub(crate) type Sections = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone)]
pub(crate) struct Journal {
    log: Log,
    marker: Marker,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    sections: Sections,
    /// The sections that differ from their last record in the log.
    changed: BTreeSet<Vec<u8>>,
    /// Whether a vote has been signed and not yet sent.
    has_vote: bool,
}

impl Journal {
    pub fn new(log: Log, marker: Marker, sections: Sections) -> Self {
        Self { log, marker, state: Arc::new(Mutex::new(State { sections, ..State::default() })) }
    }

    /// Drops what is below a final view. The engine would skip it, and removals are not logged.
    pub fn trim(sections: &mut Sections, final_view: u64) {
        *sections = sections.split_off(final_view.to_be_bytes().as_slice());
    }

    /// Writes all of it to the log again, so that the log before this point can be pruned.
    ///
    /// One record might not hold it: a replay without its snapshot trims nothing.
    pub fn relog(&self) {
        for (name, bytes) in &self.state.lock().sections {
            Record::Journal([(name.clone(), bytes.clone())].into()).append_to(&self.log);
        }
    }

    /// No vote of a later view has been saved.
    pub fn latest_view(&self) -> u64 {
        Self::latest_view_in(&self.state.lock().sections)
    }

    /// The same, for a journal that has only been read.
    pub fn latest_view_in(sections: &Sections) -> u64 {
        let name = sections.keys().next_back().and_then(|name| name.first_chunk());
        name.copied().map_or(0, u64::from_be_bytes)
    }

    pub(super) fn vote_signed(&self) {
        self.state.lock().has_vote = true;
    }

    pub(super) fn has_vote(&self) -> bool {
        self.state.lock().has_vote
    }

    pub(super) fn vote_sent(&self) {
        self.state.lock().has_vote = false;
    }

    pub(super) fn open(&self, name: &[u8]) -> (Section, u64) {
        let length = self.state.lock().sections.entry(name.to_vec()).or_default().len();
        (Section { journal: self.clone(), name: name.to_vec() }, length as u64)
    }

    /// Removes one section, or all.
    pub(super) fn remove(&self, name: Option<&[u8]>) {
        let sections = &mut self.state.lock().sections;
        match name {
            Some(name) => _ = sections.remove(name),
            None => sections.clear(),
        }
    }

    pub(super) fn names(&self) -> Vec<Vec<u8>> {
        self.state.lock().sections.keys().cloned().collect()
    }

    fn sync(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        let state = &mut *self.state.lock();
        let durable = state.has_vote.then(|| {
            let changed = mem::take(&mut state.changed).into_iter();
            let present =
                changed.filter_map(|name| Some((name.clone(), state.sections.get(&name)?.clone())));
            Record::Journal(present.collect()).append_to(&self.log);
            (self.log.sync(), self.marker.clone())
        });
        async move {
            if let Some((durable, marker)) = durable {
                durable.await;
                marker.renew();
            }
            Ok(())
        }
    }
}

/// One of the journal's files.
pub(super) struct Section {
    journal: Journal,
    name: Vec<u8>,
}

impl Section {
    fn edit(&self, edit: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.journal.state.lock();
        if let Some(bytes) = state.sections.get_mut(&self.name) {
            edit(bytes);
            state.changed.insert(self.name.clone());
        }
    }
}

impl Blob for Section {
    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let state = self.journal.state.lock();
        let bytes =
            state.sections.get(&self.name).and_then(|b| b.get(offset as usize..)?.get(..len));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        written: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let written = written.into().coalesce();
        let range = offset as usize..offset as usize + written.len();
        self.edit(|bytes| {
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(written.as_ref());
        });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.edit(|bytes| bytes.resize(len as usize, 0));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.journal.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::from_future(self.journal.sync())
    }
}
