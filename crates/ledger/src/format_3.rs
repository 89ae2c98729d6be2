//! The state that format 3 adds, and what the switch to it does.
//!
//! In format 2 this state takes no bytes and is not hashed, so it must keep its default there. From format 3 on it is
//! [certified](Books::roots), and ends each snapshot. A network that begins in format 3 begins with the default.
//!
//! The conversion comes first in the new term's first block. The last block's header commits to the old state, and its
//! child's to the new. So a replay, a snapshot and a rebuild need nothing of their own to cross the boundary.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Departure, Digest, Domain, Header, Listed, NetPosition, RequestId, Switch, format,
};

use crate::{
    books::Books,
    commit::KeyTable,
    moving::{OwnClock, Pauses, Role},
    stream::Stream,
    timers::SteadyClock,
};

const ADDITIONS: Domain = Domain::new("tallyport additions");

/// What format 3 adds to a shard's books.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct ShardAdditions {
    /// The height of the last block of format 2, or 0.
    pub began_after: u64,
    /// See [`Books::steady_clock`].
    pub steady_clock: SteadyClock,
    pub pauses: Pauses,
    /// The latest booked date that a cooperative has brought along, or that a [beginning](crate::beginnings) has borne out.
    pub least_booked_ms: u64,
}

/// What it adds to each cooperative's.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct CooperativeAdditions {
    /// The number of its last entry from before format 3, or 0.
    pub earlier_entries: u64,
    /// The date of its shard's last block of format 2, or 0 if it had none.
    pub switched_ms: u64,
    /// Its once-keys, by [table](tallyport_protocol::OnceTable::index). Its leaf commits to them.
    pub once: [KeyTable; 2],
    /// Whether the shard serves this slot.
    pub role: Role,
    pub clock: OwnClock,
    /// Its leaf has them. A slot that it has left keeps those up to its own.
    pub departures: Vec<Departure>,
    /// Its leaf has it.
    pub position: NetPosition,
}

impl CooperativeAdditions {
    /// What its leaf says of the switch.
    pub fn switch(&self) -> Option<Switch> {
        let &Self { switched_ms: date_ms, earlier_entries, .. } = self;
        (date_ms > 0).then_some(Switch { date_ms, earlier_entries })
    }

    /// What each block hashes of it. Anything large is here by its digest.
    fn summary(&self) -> impl BorshSerialize {
        (self.earlier_entries, self.switched_ms, &self.role, self.clock)
    }
}

/// All of it, as a snapshot has it.
pub(crate) type Additions = (ShardAdditions, Vec<CooperativeAdditions>);

/// A value that takes no bytes at all before the format that has added it.
pub(crate) struct InFormat<T>(pub Option<T>);

impl<T: BorshSerialize> BorshSerialize for InFormat<T> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.iter().try_for_each(|value| value.serialize(writer))
    }
}

impl Books {
    /// Converts the state after `last` to a later format. A resume may skip some, or begin with format 1.
    pub fn convert(&mut self, last: &Header, to: u32) {
        format::check(to).expect("no replica begins a term of a format that it does not know");
        self.streams.iter_mut().for_each(Stream::restart_chain);
        if to >= 3 && !self.has_format_3 {
            self.has_format_3 = true;
            self.added.began_after = last.height;
            self.added.steady_clock = SteadyClock::from(&self.timers);
            for own in &mut self.cooperatives {
                own.added.earlier_entries = own.entries.count;
                own.added.switched_ms = last.time_ms;
            }
        }
        if to >= 4 {
            self.format_4.get_or_insert_default();
        }
    }

    /// The time by which reservations and return windows end, in any format.
    pub fn steady_clock(&self) -> SteadyClock {
        if self.has_format_3 { self.added.steady_clock } else { SteadyClock::from(&self.timers) }
    }

    /// Whether an id is bound to an era, and so can never be used again. That makes it final what the payrolls
    /// of earlier formats have paid.
    pub fn has_outlived(&self, id: RequestId) -> bool {
        self.has_format_3 && id.era().is_some()
    }

    pub fn additions(&self) -> InFormat<Additions> {
        let each = self.cooperatives.iter().map(|own| own.added.clone());
        InFormat(self.has_format_3.then(|| (self.added.clone(), each.collect())))
    }

    pub fn additions_digest(&self) -> InFormat<Digest> {
        let each = self.cooperatives.iter().map(|own| own.added.summary());
        InFormat(self.has_format_3.then(|| ADDITIONS.hash(&(&self.added, Listed(each)))))
    }
}
