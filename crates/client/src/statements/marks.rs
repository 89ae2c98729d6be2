//! The entries of one payment, by what its payer or a return calls it.
//!
//! Replicas keep no such index, and could not prove one whole. So the index is the reader's own: its [copies](super::Copies) say
//! between which cursors they have every entry, and which of those have a [`Mark`]. All other entries are read.

use tallyport_protocol::{CooperativeId, Entry, RequestId, RequestName, end_to_end};

/// What the entries of one payment have in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mark {
    /// An end-to-end id, in its [plain](end_to_end::plain) spelling. A payment's returns have it too.
    EndToEnd(String),
    /// The alias of the transfer that they pay back.
    ReturnOf(RequestId),
}

impl Mark {
    /// That of an id in any spelling. There is none if it is empty, or no transfer can have it.
    pub fn end_to_end(id: &str) -> Option<Self> {
        (!id.is_empty() && end_to_end::fits(id))
            .then(|| Self::EndToEnd(end_to_end::plain(id).into()))
    }

    /// That of the returns of a transfer, by any of its names at the cooperative `own`.
    pub fn return_of(name: RequestName, own: CooperativeId) -> Self {
        Self::ReturnOf(if name.is_alias() { name.id } else { name.key(own).alias() })
    }

    /// All that an entry has. A plain payment's has none.
    pub fn all_of(entry: &Entry) -> impl Iterator<Item = Self> + use<> {
        let returned = entry.memo.purpose.as_return().map(|it| Self::ReturnOf(it.of.alias()));
        Self::end_to_end(&entry.memo.end_to_end).into_iter().chain(returned)
    }

    /// Whether an entry has it.
    pub fn is_on(&self, entry: &Entry) -> bool {
        match self {
            Self::EndToEnd(id) => end_to_end::plain(&entry.memo.end_to_end) == *id,
            Self::ReturnOf(alias) => {
                entry.memo.purpose.as_return().is_some_and(|it| it.of.alias() == *alias)
            }
        }
    }
}
