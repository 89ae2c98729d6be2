//! The state after blocks that are not final yet, and executing one more on top of them.

use std::sync::{Arc, OnceLock};

use tallyport_protocol::{
    Amendment, CooperativeId, Digest, Fence, Header, Inputs, Network, Request, RequestId,
    RequestKey, ShardId, SignedRequest, Stamp, TaggedHead, Verified, leaders, threads::Threads,
};

use crate::{
    Admission, Draft, Forecast, Ledger, ShelfLife,
    accounts::{Changes, View, Workspace},
    amending::after_resume,
    books::Books,
    commit::cosigning::Cosigned,
    commit::{Claim, Closes, Closing, Execution},
    decisions::{Decided, Hashed},
    entries::Daybook,
    ids::{self, Ids, Turnover},
    moving::{Moved, Sealed},
    timers::SteadyClock,
};

/// The state at the end of a chain of drafts.
#[derive(Clone, Copy)]
pub struct Branch<'a> {
    ledger: &'a Ledger,
    drafts: &'a [&'a Draft],
    header: &'a Header,
    pub(crate) books: &'a Books,
}

impl<'a> Branch<'a> {
    pub(crate) fn new(ledger: &'a Ledger, drafts: &'a [&'a Draft]) -> Self {
        let (header, books) = match drafts.last() {
            Some(draft) => (&draft.header, &draft.books),
            None => (&ledger.header, &ledger.books),
        };
        assert_eq!(header.height, ledger.header.height + drafts.len() as u64, "a draft is missing");
        Self { ledger, drafts, header, books }
    }

    /// The header of its last block.
    pub fn header(&self) -> &'a Header {
        self.header
    }

    /// The network under which the next block's inputs are verified and executed.
    pub fn next_network(&self) -> &'a Arc<Network> {
        self.drafts.last().map_or(&self.ledger.next_network, |draft| &draft.next_network)
    }

    /// The first view of the next term, if its last block has ended one.
    pub fn next_term(&self) -> Option<u64> {
        tallyport_protocol::term::after(self.header, self.next_network())
    }

    /// The latest round that has been given up, of the amendment which the next block could execute.
    pub fn fence(&self) -> Option<&'a Fence> {
        self.books.amending.fence.as_ref()
    }

    /// What a block at `time_ms` would make of this id. `None` unless this shard serves its cooperative.
    pub fn admission(&self, key: RequestKey, time_ms: u64) -> Option<Admission> {
        let slot = self.slot_of_ids(key.submitter)?;
        Some(self.unless_outlived(key.id, self.admission_at(slot, key.id, time_ms)))
    }

    /// The same for a request, which [may be early](Request::may_be_early).
    pub fn admission_of(&self, request: &Request, time_ms: u64) -> Option<Admission> {
        let network = &self.ledger.network;
        let slot = self.slot_of_ids(request.key.submitter)?;
        let admission =
            self.ids(slot).admission_of(&self.books.ids[slot], request, time_ms, network);
        Some(self.unless_outlived(request.key.id, admission))
    }

    /// Where a cooperative's ids are, if the shard serves it.
    fn slot_of_ids(&self, id: CooperativeId) -> Option<usize> {
        let slot = ids::slot_of_ids(&self.ledger.network, self.header.shard, id)?;
        (!self.books.is_shadow(slot / 2)).then_some(slot)
    }

    fn unless_outlived(&self, id: RequestId, admission: Admission) -> Admission {
        let is_closed = admission != Admission::Used && self.books.has_outlived(id);
        if is_closed { Admission::Forgotten } else { admission }
    }

    fn admission_at(&self, slot: usize, id: RequestId, time_ms: u64) -> Admission {
        self.ids(slot).admission(&self.books.ids[slot], id, time_ms, self.ledger.network.rules())
    }

    fn ids(&self, slot: usize) -> Ids<'a, impl Iterator<Item = &'a Turnover> + Clone> {
        let since = self.drafts.iter().map(move |draft| &draft.ids[slot]);
        Ids { settled: &self.ledger.ids[slot], since }
    }

    /// Whether a block at `time_ms` would look at this preview's signatures.
    pub fn wants_preview(&self, signed: &SignedRequest, time_ms: u64) -> bool {
        let network = &self.ledger.network;
        Claim::new(network, self.header.shard, signed).is_some_and(|claim| {
            let is_unseen = |seen| {
                let mark = claim.mark(seen);
                claim
                    .slots
                    .iter()
                    .all(|&it| self.admission_at(it, mark, time_ms) == Admission::Fresh)
            };
            self.books.wants_preview(network, &claim, time_ms, is_unseen)
        })
    }

    /// Whether this is an id's home, no block so far has used it, and a later one could.
    pub fn is_unused(&self, key: RequestKey) -> bool {
        matches!(self.admission(key, 0), Some(Admission::Fresh | Admission::Premature))
    }

    /// The ledger's clock. No later block starts a frame with an earlier deadline.
    pub fn clock_ms(&self) -> u64 {
        self.books.timers.witnessed_ms()
    }

    /// Whether no later block can start a frame with this deadline. One whose clock is just at it still can.
    pub fn has_passed(&self, start_by_ms: u64) -> bool {
        self.clock_ms() > start_by_ms
    }

    /// The earliest time of the steady clock at which a reservation will expire.
    pub fn next_expiry_ms(&self) -> Option<u64> {
        let served = self.books.served();
        served
            .filter_map(|own| Some(own.added.clock.on_shard(own.reservations.next_deadline_ms()?)))
            .min()
    }

    /// Whether a reservation needs a block at this date: its time is up, or the steady clock is about to lose count.
    pub fn has_reservations_to_time(&self, date_ms: u64) -> bool {
        let step_ms = date_ms.saturating_sub(self.header.time_ms);
        let now_ms = self.books.steady_clock().now_ms().saturating_add(step_ms);
        self.next_expiry_ms().is_some_and(|it| it <= now_ms || SteadyClock::is_step_long(step_ms))
    }

    /// Whether a block at this date has a use for a move of this shard's that has no flaw: it would begin a try, or one is under way.
    pub fn wants_move(&self, amendment: &Amendment, date_ms: u64) -> bool {
        let here = (&**self.next_network(), self.header.shard);
        self.books.wants_move(here, amendment, self.elapsed_ms(date_ms))
    }

    /// Whether the next block would ignore this fence, because the shard has agreed to the round's move.
    pub fn defers(&self, fence: &Fence) -> bool {
        self.books.has_answered(fence.round)
    }

    /// Whether the copy of a cooperative needs a block.
    pub fn is_copy_due(&self) -> bool {
        self.books.is_copy_due(self.next_network())
    }

    /// Whether the pause before a move needs a block.
    pub fn is_pause_due(&self) -> bool {
        self.books.is_pause_due(self.next_network(), self.header.shard)
    }

    /// The elapsed time that a block at this date would have.
    pub fn elapsed_ms(&self, date_ms: u64) -> u64 {
        let mut timers = self.books.timers;
        timers.step(self.header.time_ms, date_ms, self.ledger.network.rules());
        timers.elapsed_ms()
    }

    /// What the next block could start, given its view, its date, and its inputs but for the frames.
    pub fn forecast(&self, view: u64, time_ms: u64, inputs: &Inputs) -> Forecast<'a> {
        Forecast::new(self.next_network(), (self.header, self.books), (view, time_ms), inputs)
    }

    /// The ids that this shard has voted for, and whose decision it has yet to record.
    pub fn undecided(&self) -> impl Iterator<Item = RequestKey> + use<'a> {
        let own = self.books.undecided.values().map(|undecided| undecided.key);
        let own = own.chain(self.books.closings.iter().map(Closing::key));
        own.chain(self.books.yeses().map(|promise| promise.key))
    }

    /// The number of the next batch to be taken from `source`.
    pub fn received(&self, source: ShardId) -> u64 {
        self.books.stream(source).head().received
    }

    /// The view of the latest block of `source` whose proof has brought a batch or an acknowledgement, or 0.
    pub fn seen_view(&self, source: ShardId) -> u64 {
        self.books.stream(source).seen_view()
    }

    /// What those who vote to finalize its last block tag for `receiver`.
    pub fn tagged_head(&self, receiver: ShardId) -> TaggedHead {
        TaggedHead::new(self.header, receiver, self.books.stream(receiver).head())
    }

    /// Whether `receiver` has been sent anything that it has not acknowledged.
    pub fn awaits_acknowledgement(&self, receiver: ShardId) -> bool {
        !self.books.stream(receiver).unacknowledged().is_empty()
    }

    /// The number of batches that `receiver` is known to have taken.
    pub fn acknowledged(&self, receiver: ShardId) -> u64 {
        self.books.stream(receiver).unacknowledged().start
    }

    /// The digests of other homes' transfers on which a promise or a pledge stands.
    pub fn voted(&self) -> impl Iterator<Item = Digest> {
        self.books.yeses().map(|promise| promise.request)
    }

    /// Executes the next block. Any verified inputs will do: what is stale or out of turn has no
    /// effect. The block's time is [`Header::child_time_ms`].
    pub fn execute(&self, view: u64, time_ms: u64, inputs: Verified<&Inputs>) -> Draft {
        let Self { ledger, header: parent, .. } = *self;
        let network = self.next_network();
        let time_ms = Header::child_time_ms(parent.time_ms, time_ms);
        let earlier = self.drafts.iter().map(|draft| &draft.accounts).collect();
        let turnovers = self.drafts.iter().map(|draft| &draft.ids[..]).collect();
        let weight = inputs.weight() as usize;
        let threads = Threads::for_weight(weight);
        let mut books = self.books.clone();
        if self.next_term().is_some() && parent.format() < network.format() {
            books.convert(parent, network.format());
        }
        assert_eq!(books.has_format_3, network.has_format_3(), "a state is of its epoch's format");
        books.admit(network, parent.shard);
        books.follow_placement(network, parent.shard);
        if network.resumed_from(parent).is_some() {
            books.amending.resume(network);
        }
        let cosigned = OnceLock::new();
        let mut execution = Execution {
            network,
            shard: parent.shard,
            now_ms: time_ms,
            view,
            stale_view: inputs.stale_view,
            accounts: Workspace::new(network, parent.shard, &ledger.accounts, earlier),
            ids: ids::Workspace::new(books.ids.len(), &ledger.ids, turnovers),
            books,
            // Few decisions weigh less than two legs.
            decisions: Vec::with_capacity(weight / 2),
            requests: Vec::with_capacity(weight / 2),
            daybook: Daybook::new(network, parent.shard),
            closes: Closes::default(),
            released: None,
            cosigned: &cosigned,
            shelf_life: ShelfLife { until_ms: u64::MAX, lease_view: u64::MAX },
        };
        let leader = leaders::leader(parent.shard, view);
        let bodies = || inputs.request_digests(network);
        let run = || {
            let ((), digests) = threads.join(|| execution.prefetch(&inputs, weight), bodies);
            execution.run(parent, leader, &inputs, &digests);
        };
        let cosign = || {
            if threads.are_several {
                cosigned.get_or_init(|| Cosigned::of(&inputs)).check(network, parent.shard);
            }
        };
        let beside = || threads.join(cosign, || inputs.digest_and_encoding());
        let ((), ((), (inputs_digest, encoded_inputs))) = threads.join(run, beside);

        let shelf_life = execution.shelf_life;
        let Execution { accounts, ids, mut books, decisions, requests, daybook, .. } = execution;
        books.salt = inputs.salt.or(books.salt);

        books.note_holds(network, parent.shard);
        let (entries, salt) = (daybook.close(&mut books), books.salt);
        let (mut accounts, (hashed, (ids, requests))) = threads.join(
            || accounts.seal(),
            || {
                threads.join(
                    || Hashed::new(decisions, entries, salt, threads),
                    || {
                        Books::hash_keys(&books.cooperatives);
                        (
                            ids.seal(&mut books.ids),
                            requests.into_iter().map(Decided::kept).collect(),
                        )
                    },
                )
            },
        );
        let Moved { vacated, rekeys } = self.tend_copies(&mut books, time_ms, &accounts, &ids);
        vacated.iter().for_each(|&slot| accounts.vacate(slot));
        let rekeyed = (!rekeys.is_empty()).then(|| books.amending.rekey(network, &rekeys));
        let step =
            inputs.amendment.as_deref().filter(|it| books.permits(network, parent.shard, it));
        let next_network = books.amending.end_block(rekeyed.as_ref().unwrap_or(network), step);
        let (decisions, roots) = books.file(network, parent, time_ms, hashed, requests);
        let residents = books.residents(network.slots(parent.shard), &accounts.summaries);
        let heads = books.heads();
        let header = Header {
            shard: parent.shard,
            zero: 0,
            height: parent.height + 1,
            view,
            parent_view: tallyport_protocol::term::parent_view(parent, view),
            time_ms,
            absent: leaders::absent(parent, view),
            beat_ms: leaders::beat_ms(parent, view, time_ms),
            decided: parent.decided + decisions.list.len() as u64,
            stamp: Stamp::under(network),
            parent: parent.digest(),
            inputs: inputs_digest,
            residents: residents.root(),
            books: roots.digest(),
            decisions: decisions.tree.root(),
            streams: heads.root(),
        };
        let booked_ms = match parent.height {
            0 => network.first_booked_ms(parent.shard).unwrap_or(time_ms),
            _ => parent.booked_ms(),
        };
        let step_ms = SteadyClock::step_ms(time_ms.saturating_sub(parent.time_ms));
        let header = header.booked_after(booked_ms.max(books.added.least_booked_ms), step_ms);
        Draft {
            network: network.clone(),
            next_network: after_resume(&ledger.known, &header, next_network),
            header,
            accounts,
            ids,
            books,
            roots,
            residents,
            heads,
            decisions,
            shelf_life,
            encoded_inputs: Some(encoded_inputs),
            vacated,
        }
    }

    /// Goes on with the copies that the next block sends or takes, given what it has done to the accounts and the ids.
    fn tend_copies(
        &self,
        books: &mut Books,
        date_ms: u64,
        changes: &Changes,
        turnovers: &[Turnover],
    ) -> Moved {
        if !books.has_copies() {
            return Moved::default();
        }
        let (ledger, drafts) = (self.ledger, self.drafts.iter());
        let accounts =
            View::new(&ledger.accounts, drafts.clone().map(|it| &it.accounts).collect(), changes);
        let ids = ids::Workspace::new(
            0,
            &ledger.ids,
            drafts.map(|it| &it.ids[..]).chain([turnovers]).collect(),
        );
        let (network, parent, before) = (self.next_network(), self.header, self.books);
        books.tend_copies(&Sealed { network, parent, date_ms, before, accounts, ids, turnovers })
    }
}
