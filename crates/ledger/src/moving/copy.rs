//! The source's part: copy a cooperative while it goes on paying, and hand it over.
//!
//! Each table has a cursor. At the end of a block the source sends what that block has changed behind the cursors, and then
//! moves them on as far as the stream has room. Once all are at their ends the copy is *complete*, and every later block
//! keeps it so. The handover therefore has only what is small.
//!
//! The copy never slows its cooperative. If the stream fills up, the source stops, and later begins again.
//!
//! An id goes from its queue to the traces, and from there to the spans. The source sends each id by the time that it leaves
//! the queue, each trace that is there as the cursor passes, and the spans with the handover. So the destination refuses
//! every id that the source has used, whatever the two shards have forgotten meanwhile.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CooperativeId, Cover, Departure, Message, OnceKey, OnceTable, Part, RequestId, ShardId, Stay,
    encode,
};

use super::{
    Role, Sealed,
    pace::Budget,
    pieces::{Edits, Handover, Piece, Queue, tables_digest},
};
use crate::{
    books::Books,
    records::{Key, Records},
    stream::Stream,
};

/// A part has about this much, so that it fills at most one batch.
const PART_BYTES: usize = 30_000;

/// The most that an index page takes in a part.
const PAGE_BYTES: usize = 1_048;

/// What an account takes.
const ROW_BYTES: usize = 28;

/// How far a slot's copy has got.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Copying {
    /// The shard that gets it, and the slot there.
    to: (u16, u32),
    has_begun: bool,
    pub is_complete: bool,
    /// How many rows have been sent.
    pub rows: u32,
    pages: u32,
    reservations: Cursor<RequestId>,
    returns: Cursor<u64>,
    keys: [Cursor<OnceKey>; 2],
    /// How many ids at the front of each queue have been sent.
    ids: [u32; 2],
    traces: [Cursor<u64>; 2],
}

/// A place in a sorted table.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
enum Cursor<K> {
    #[default]
    Start,
    After(K),
    End,
}

impl<K: Copy> Cursor<K> {
    /// Takes as many items as there is room for, given those that follow a key.
    fn advance<T, Items: Iterator<Item = T>>(
        &mut self,
        out: &mut Parts<'_>,
        after: impl FnOnce(Option<K>) -> Items,
        key: impl Fn(&T) -> K,
    ) -> Vec<T> {
        let mut items = match *self {
            Self::Start => after(None),
            Self::After(last) => after(Some(last)),
            Self::End => return Vec::new(),
        };
        let taken = Vec::from_iter(items.by_ref().take(out.room(size_of::<T>())));
        out.spend(taken.len(), size_of::<T>());
        *self = match (items.next(), taken.last()) {
            (None, _) => Self::End,
            (Some(_), last) => last.map_or(*self, |it| Self::After(key(it))),
        };
        taken
    }

    fn is_at_end(&self) -> bool {
        matches!(self, Self::End)
    }
}

impl Copying {
    /// One that has sent nothing yet.
    pub fn to(stay: Stay) -> Self {
        Self { to: (stay.shard.0, stay.slot as u32), ..Self::default() }
    }

    pub fn is_to(&self, stay: Stay) -> bool {
        self.to == (stay.shard.0, stay.slot as u32)
    }

    pub fn destination(&self) -> ShardId {
        ShardId(self.to.0)
    }
}

/// What one block sends of one slot.
struct Parts<'a> {
    stream: &'a mut Stream,
    slot: u32,
    /// How much further the cursors may move.
    spare_bytes: usize,
    has_sent: bool,
}

impl Parts<'_> {
    /// How many items of this size the cursors may pass.
    fn room(&self, item_bytes: usize) -> usize {
        self.spare_bytes.div_ceil(item_bytes)
    }

    fn spend(&mut self, count: usize, item_bytes: usize) {
        self.spare_bytes = self.spare_bytes.saturating_sub(count * item_bytes);
    }

    /// Moves a cursor towards the end of a list, and returns the places that it has passed.
    fn pass(&mut self, cursor: &mut u32, end: u32, item_bytes: usize) -> std::ops::Range<u32> {
        let (start, count) = (*cursor, self.room(item_bytes).min((end - *cursor) as usize));
        self.spend(count, item_bytes);
        *cursor += count as u32;
        start..*cursor
    }

    fn send(&mut self, piece: &Piece, net: i128) {
        self.stream.send(Message::Part(Part { slot: self.slot, bytes: encode(piece).into() }), net);
        self.has_sent = true;
    }

    fn send_all<T: Clone>(
        &mut self,
        items: &[T],
        item_bytes: usize,
        piece: impl Fn(Vec<T>) -> Piece,
    ) {
        items.chunks(PART_BYTES / item_bytes).for_each(|some| self.send(&piece(some.to_vec()), 0));
    }

    /// Sends all that the block has changed in a table of records, which does no harm beyond the cursor, and then some more.
    fn send_records<K: Key, V: Clone + PartialEq>(
        &mut self,
        cursor: &mut Cursor<K>,
        [before, now]: [&Records<K, V>; 2],
        piece: impl Fn(Edits<K, V>) -> Piece,
    ) {
        let mut edits = now.edits_since(before);
        let after = |key: Option<K>| {
            let later = now.iter_after(key.map_or(0, |it| now.count_up_to(it)));
            later.map(|(key, record)| (*key, Some(record.clone())))
        };
        edits.extend(cursor.advance(self, after, |it| it.0));
        self.send_all(&edits, size_of::<(K, Option<V>)>(), piece);
    }
}

impl Books {
    /// Goes on with the copy of a slot. It takes what its cursors pass from the budget.
    pub(super) fn copy(
        &mut self,
        block: &Sealed<'_>,
        slot: usize,
        copying: &mut Copying,
        budget: &mut Budget,
    ) {
        let (rules, stream) =
            (block.network.rules(), &mut self.streams[copying.destination().index()]);
        // One block adds at most a quarter of this, however narrow the rules make a stream.
        let capacity = u64::from(rules.stream_weight.max(rules.block_weight / 2));
        let is_light = stream.load() <= capacity / 4 && stream.is_prompt(rules);
        let is_full = stream.load() >= capacity;
        // A cooperative that has left adds no more.
        if (is_full && !self.cooperatives[slot].is_shadow()) || !(copying.has_begun || is_light) {
            *copying = Copying { to: copying.to, ..Copying::default() };
            return;
        }
        let allowed_bytes = if is_light { budget.spare_bytes(copying.destination()) } else { 0 };
        // All that lies beyond a complete copy's cursors is this block's own doing.
        let start_bytes = if copying.is_complete { usize::MAX } else { allowed_bytes };
        let out =
            &mut Parts { stream, slot: copying.to.1, spare_bytes: start_bytes, has_sent: false };
        let (own, summary) = (&self.cooperatives[slot], block.accounts.summary(slot));
        if !std::mem::replace(&mut copying.has_begun, true) {
            out.send(&Piece::Begin(summary.account_count), 0);
        }

        // Rows go first, since a snapshot may not have an index that its accounts could not fill.
        let mut rows = Vec::from_iter(block.accounts.changed_rows(slot, copying.rows));
        let next = out.pass(&mut copying.rows, summary.account_count, ROW_BYTES);
        rows.extend(block.accounts.rows(slot, next));
        out.send_all(&rows, ROW_BYTES, Piece::Rows);
        let mut pages = block.accounts.changed_pages(slot, copying.pages);
        let next = out.pass(&mut copying.pages, summary.index_pages, PAGE_BYTES);
        pages.extend(block.accounts.pages(slot, next));
        out.send_all(&pages, PAGE_BYTES, Piece::Pages);

        // A slot that is new in this block has no record.
        let both = [block.before.cooperatives.get(slot).unwrap_or(own), own];
        let tables = both.map(|it| it.reservations.records());
        out.send_records(&mut copying.reservations, tables, Piece::Reservations);
        out.send_records(&mut copying.returns, both.map(|it| it.returns.records()), Piece::Returns);
        for table in OnceTable::ALL {
            let tables = both.map(|it| &it.added.once[table.index()].records);
            out.send_records(&mut copying.keys[table.index()], tables, |it| Piece::Keys(table, it));
        }

        let mut has_all_ids = true;
        for (queue, (sent, cursor)) in
            Queue::BOTH.into_iter().zip(copying.ids.iter_mut().zip(&mut copying.traces))
        {
            let (tally, turnover) = (&self.ids[queue.at(slot)], &block.turnovers[queue.at(slot)]);
            let traces = cursor.advance(out, |last| tally.traces_after(last), |&it| it);
            out.send_all(&traces, size_of::<u64>(), |it| Piece::Traces(queue, it));
            let (removed, id_bytes) = (turnover.removed(), size_of::<RequestId>());
            let mut ids =
                if removed.len() > *sent as usize { removed.to_vec() } else { Vec::new() };
            *sent = sent.saturating_sub(removed.len() as u32);
            let mut next = out.pass(sent, tally.count(), id_bytes);
            // The block's own ids cost nothing, or a busy cooperative's queue would outrun a slow pace.
            if block.network.has_format_4() {
                *sent = (*sent + turnover.added()).min(tally.count());
                next.end = *sent;
            }
            let queued = block.ids.of(queue.at(slot));
            // Ids of a wrong date go round the queue in every block until that date comes.
            let is_new = |id: &RequestId| !turnover.requeued().contains(id);
            ids.extend(queued.after(next.start as usize).take(next.len()).filter(is_new));
            out.send_all(&ids, id_bytes, |it| Piece::Ids(queue, it));
            has_all_ids &= *sent == tally.count() && cursor.is_at_end();
        }

        if !copying.is_complete {
            budget.spend(copying.destination(), start_bytes - out.spare_bytes);
        }
        let was_complete = copying.is_complete;
        copying.is_complete = has_all_ids
            && (copying.rows, copying.pages) == (summary.account_count, summary.index_pages)
            && copying.reservations.is_at_end()
            && copying.returns.is_at_end()
            && copying.keys.iter().all(Cursor::is_at_end);
        if copying.is_complete && (out.has_sent || !was_complete) {
            out.send(&Piece::Check(tables_digest(own, summary)), 0);
        }
    }

    /// Sends the rest of a cooperative whose copy is complete, and drops it.
    ///
    /// The message pays the destination what the cooperative has beyond what it has issued. So the audit's equation holds
    /// whichever of the two shards is read first.
    pub(super) fn hand_over(
        &mut self,
        block: &Sealed<'_>,
        slot: usize,
        id: CooperativeId,
        copying: &Copying,
    ) {
        let (own, summary) = (&self.cooperatives[slot], block.accounts.summary(slot));
        let departure = Departure {
            entries: own.entries.count,
            notices: own.notices.count,
            height: block.parent.height,
            last_ms: self.furthest_ms.max(block.parent.time_ms).max(block.parent.booked_ms()),
        };
        let offer = block.before.standing.offer_of(id);
        let handover = Handover {
            tables: tables_digest(own, summary),
            issued: own.issued,
            position: own.added.position,
            entries: own.entries,
            notices: own.notices,
            backdated: own.backdated,
            return_days: own.returns.days(),
            floors_ms: own.added.once.each_ref().map(|it| it.floor_ms),
            ids: Queue::BOTH.map(|queue| self.ids[queue.at(slot)].remainder()),
            earlier_entries: own.added.earlier_entries,
            switched_ms: own.added.switched_ms,
            departures: own.added.departures.iter().copied().chain([departure]).collect(),
            offer: offer.unwrap_or_else(|| Cover::new(id, []).into()),
            rekeys: block.network.rekeys_of(id).cloned().collect(),
            times: self.times_of(slot, block.parent),
            date_ms: block.parent.time_ms,
        };
        let (departures, net) =
            (handover.departures.clone(), i128::from(summary.total) - i128::from(own.issued));
        let stream = &mut self.streams[copying.destination().index()];
        Parts { stream, slot: copying.to.1, spare_bytes: 0, has_sent: false }
            .send(&Piece::Handover(Arc::new(handover)), net);
        self.vacate(slot);
        self.cooperatives[slot].added.departures = departures;
    }
}

impl Role {
    /// The copy that the shard is sending of this slot.
    pub(super) fn copying(&self) -> Option<&Copying> {
        if let Self::Source(copying) | Self::Leaving(copying) = self { Some(copying) } else { None }
    }
}
