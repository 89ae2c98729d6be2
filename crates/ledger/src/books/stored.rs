//! The books as a snapshot has them. These bytes are format 2's, and so can never change.
//!
//! They have one list for each field of a [`CooperativeState`]. What format 3 adds is [elsewhere](crate::format_3).

use std::{io, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use tallyport_protocol::{Backdated, Holds};

use super::Books;
use crate::{
    commit::{Payee, Reservations, ReturnWindow},
    cooperative::{CooperativeState, Numbering},
    format_3::{Additions, ShardAdditions},
};

impl BorshSerialize for Books {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (
            (self.tickets_issued, &self.undecided, &self.waiting, &self.turns),
            (&self.promises, &self.pledges, &self.standing, &self.closings),
            (&self.streams, &self.ids, &self.timers),
            Vec::from_iter(self.cooperatives.iter().map_while(|own| own.default_limit)),
            (self.list(|own| own.issued), self.list(|own| &own.reservations)),
            (&self.return_window, self.list(|own| &own.returns)),
            (self.list(|own| own.entries.count), self.list(|own| own.entries.era)),
            (self.list(|own| own.notices.count), self.list(|own| own.notices.era)),
            (self.era, self.furthest_ms, self.ambiguous_until_ms),
            (self.list(|own| own.holds), self.list(|own| own.backdated)),
            (self.extracts, self.signatures, &self.frames),
            (&self.amending, &self.catalog, self.salt),
        )
            .serialize(writer)
    }
}

impl Books {
    fn list<'a, T>(&'a self, field: impl Fn(&'a CooperativeState) -> T) -> Vec<T> {
        self.cooperatives.iter().map(field).collect()
    }
}

/// Decoded books, whose lists may be of any lengths.
pub(crate) struct Stored {
    /// They have no cooperative yet.
    pub books: Books,
    default_limits: Vec<u64>,
    issued: Vec<i64>,
    reservations: Vec<Reservations>,
    returns: Vec<Payee>,
    /// The entries' counts and eras, and then the notices'.
    numbers: [Vec<u64>; 4],
    holds: Vec<Option<Holds>>,
    backdated: Vec<Option<Backdated>>,
}

impl BorshDeserializeBounded for Stored {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (
            (tickets_issued, undecided, waiting, turns),
            (promises, pledges, standing, closings),
            (streams, ids, timers),
            default_limits,
            (issued, reservations),
            (return_window, returns),
            numbers,
            (era, furthest_ms, ambiguous_until_ms),
            (holds, backdated),
            (extracts, signatures, frames),
            (amending, catalog, salt),
        ): (_, _, _, _, _, (ReturnWindow, _), _, _, _, _, _) =
            <_>::deserialize_bounded_alloc(reader, budget)?;
        let books = Books {
            tickets_issued,
            undecided,
            waiting,
            turns,
            promises,
            pledges,
            standing,
            closings,
            streams,
            ids,
            timers,
            cooperatives: Vec::new(),
            return_window,
            era,
            furthest_ms,
            ambiguous_until_ms,
            extracts,
            signatures,
            frames,
            amending,
            catalog,
            salt,
            has_format_3: false,
            added: ShardAdditions::default(),
            format_4: None,
        };
        Ok(Self { books, default_limits, issued, reservations, returns, numbers, holds, backdated })
    }
}

impl Stored {
    /// The books, if every list fits a shard with this many cooperatives.
    pub fn finish(self, residents: usize, additions: Option<Additions>) -> Option<Books> {
        let Self { mut books, default_limits, issued, holds, backdated, numbers, .. } = self;
        let lengths = [
            issued.len(),
            self.reservations.len(),
            self.returns.len(),
            holds.len(),
            backdated.len(),
        ];
        let lengths = lengths.into_iter().chain(numbers.iter().map(Vec::len));
        if lengths.chain(additions.iter().map(|it| it.1.len())).any(|length| length != residents)
            || default_limits.len() > residents
        {
            return None;
        }
        books.has_format_3 = additions.is_some();
        let (added, each) = additions.unwrap_or_default();
        let ([entries, entry_eras, notices, notice_eras], mut each) = (numbers, each.into_iter());
        let rows = self.reservations.into_iter().zip(self.returns).enumerate();
        let rows = rows.map(|(slot, (reservations, returns))| CooperativeState {
            default_limit: default_limits.get(slot).copied(),
            issued: issued[slot],
            reservations,
            returns: Arc::new(returns),
            entries: Numbering { count: entries[slot], era: entry_eras[slot] },
            notices: Numbering { count: notices[slot], era: notice_eras[slot] },
            holds: holds[slot],
            backdated: backdated[slot],
            added: each.next().unwrap_or_default(),
        });
        Some(Books { cooperatives: rows.collect(), added, ..books })
    }
}
