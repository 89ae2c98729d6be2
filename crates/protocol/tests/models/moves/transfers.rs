//! The commit protocol, as far as it depends on where a cooperative is.

use super::{Action, Book, Flaw, Message, Moves, ONCE, ONE_PLACEMENT, ONE_SERVER, State};

/// Each but the last lives on the shard with its own index.
const COOPERATIVES: &str = "sdhpc";
const C: u8 = 1 << 4;

/// Each part has a bit for each of its cooperatives.
#[derive(Clone, Copy)]
pub struct Transfer {
    submitter: u8,
    co_payers: u8,
    all: u8,
}

/// One shard's legs of a transfer, and how many shards that has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Yes {
    home: u8,
    transfer: u8,
    legs: u8,
    shards: u8,
}

/// The cooperatives of a shard, while `c` is at `place`.
fn residents(shard: usize, place: usize) -> u8 {
    (1 << shard) | if shard == place { C } else { 0 }
}

impl Transfer {
    pub fn parse(text: &str) -> Self {
        let bits =
            |text: &str| text.chars().flat_map(|it| COOPERATIVES.find(it)).map(|at| 1 << at).sum();
        let (payers, _) = text.split_once('>').expect("it has payers and payees");
        Self { submitter: bits(&payers[..1]), co_payers: bits(&payers[1..]), all: bits(text) }
    }

    fn home(self, place: usize) -> usize {
        if self.submitter == C { place } else { self.submitter.ilog2() as usize }
    }

    fn shards(self, place: usize) -> impl Iterator<Item = usize> {
        (0..4).filter(move |&it| self.all & residents(it, place) != 0)
    }

    fn participants(self, place: usize) -> impl Iterator<Item = usize> {
        self.shards(place).filter(move |&it| it != self.home(place))
    }

    fn draws_on(self, shard: usize, place: usize) -> bool {
        shard != self.home(place) && self.co_payers & residents(shard, place) != 0
    }
}

fn remove(yeses: &mut Vec<Yes>, home: usize, transfer: u8) -> Option<Yes> {
    let at = yeses.iter().position(|it| (it.home, it.transfer) == (home as u8, transfer))?;
    Some(yeses.remove(at))
}

fn insert(yeses: &mut Vec<Yes>, yes: Yes) {
    yeses.push(yes);
    yeses.sort_unstable();
}

impl State {
    /// Uses the state of `c`, if it is among these cooperatives.
    fn touch(&mut self, shard: usize, cooperatives: u8, edit: impl FnOnce(&mut Book)) {
        match &mut self.shards[shard].book {
            _ if cooperatives & C == 0 => {}
            Some(book) => edit(book),
            None => self.harm = Some(ONE_SERVER),
        }
    }

    fn post(&mut self, shard: usize, Yes { transfer, legs, shards, .. }: Yes) {
        let (under, fate) =
            ((self.place_for(shard), shards), &mut self.fates[usize::from(transfer)]);
        if fate.applied & legs != 0 {
            self.harm = Some(ONCE);
        } else if *fate.under.get_or_insert(under) != under {
            self.harm = Some(ONE_PLACEMENT);
        }
        (fate.applied, fate.recorded) = (fate.applied | legs, fate.recorded | 1 << shard);
        self.touch(shard, legs, |book| book.entries |= 1 << transfer);
    }

    fn promise(&mut self, shard: usize, yes: Yes) {
        self.touch(shard, yes.legs, |_| {});
        insert(&mut self.shards[shard].promises, yes);
        self.send(shard, yes.home.into(), Message::Vote(yes.transfer, true));
    }
}

impl Moves {
    fn part(&self, transfer: u8, shard: usize, place: usize) -> Yes {
        let it = self.transfers[usize::from(transfer)];
        let (legs, shards) = (it.all & residents(shard, place), it.shards(place).count() as u8);
        Yes { home: it.home(place) as u8, transfer, legs, shards }
    }

    pub(super) fn steps_of_transfers(&self, state: &State, at: usize, actions: &mut Vec<Action>) {
        let (me, place) = (&state.shards[at], state.place_for(at));
        let is_held = me.pause.is_some() || me.is_awaiting;
        for (transfer, it) in (0..).zip(&self.transfers) {
            let ids = if it.submitter == C { me.book.unwrap_or_default().ids } else { me.ids };
            if it.home(place) == at && !is_held && ids & 1 << transfer == 0 {
                if it.participants(place).all(|shard| !it.draws_on(shard, place)) {
                    actions.push(Action::Start { transfer, is_covered: true, at });
                }
                if it.participants(place).next().is_some() {
                    actions.push(Action::Start { transfer, is_covered: false, at });
                }
            }
            let may_pledge = !is_held || (self.has(Flaw::PledgesGoOn) && !me.is_awaiting);
            if it.draws_on(at, place) && may_pledge && me.previewed & 1 << transfer == 0 {
                actions.push(Action::Pledge { transfer, at });
            }
            if self.has_timeouts && me.undecided[usize::from(transfer)].is_some() {
                actions.push(Action::TimeOut { transfer, at });
            }
        }
    }

    pub(super) fn start(&self, state: &mut State, home: usize, transfer: u8, is_covered: bool) {
        let (it, place) = (self.transfers[usize::from(transfer)], state.place_for(home));
        state.touch(home, it.submitter, |book| book.ids |= 1 << transfer);
        state.shards[home].ids |= u8::from(it.submitter != C) << transfer;
        for shard in it.participants(place) {
            let message = match self.part(transfer, shard, place) {
                part if is_covered => Message::Credit(part),
                _ if it.draws_on(shard, place) => Message::Draw(transfer),
                part => Message::Prepare(part),
            };
            state.send(home, shard, message);
        }
        if is_covered {
            state.post(home, self.part(transfer, home, place));
        } else {
            let awaited = it.participants(place).map(|shard| 1 << shard).sum();
            state.shards[home].undecided[usize::from(transfer)] = Some((awaited, place as u8));
        }
    }

    pub(super) fn pledge(&self, state: &mut State, at: usize, transfer: u8) {
        let yes = self.part(transfer, at, state.place_for(at));
        state.touch(at, yes.legs, |_| {});
        state.shards[at].previewed |= 1 << transfer;
        insert(&mut state.shards[at].pledges, yes);
        state.send(at, yes.home.into(), Message::Pledge(transfer));
    }

    pub(super) fn decide(&self, state: &mut State, home: usize, transfer: u8, commits: bool) {
        let undecided = state.shards[home].undecided[usize::from(transfer)].take();
        let place = usize::from(undecided.expect("it is undecided").1);
        for shard in self.transfers[usize::from(transfer)].participants(place) {
            state.send(home, shard, Message::Decision(transfer, commits));
        }
        if commits {
            state.post(home, self.part(transfer, home, place));
        }
    }

    /// Returns whether home was waiting for this vote.
    fn count(
        &self,
        state: &mut State,
        (from, home): (usize, usize),
        transfer: u8,
        is_yes: bool,
    ) -> bool {
        let undecided = state.shards[home].undecided[usize::from(transfer)].as_mut();
        let Some((awaited, _)) = undecided.filter(|it| it.0 & 1 << from != 0) else { return false };
        *awaited &= !(1 << from);
        if *awaited == 0 || !is_yes {
            self.decide(state, home, transfer, is_yes);
        }
        true
    }

    pub(super) fn take_of_a_transfer(
        &self,
        state: &mut State,
        from: usize,
        to: usize,
        message: Message,
    ) {
        match message {
            Message::Credit(part) => state.post(to, part),
            Message::Prepare(part) => state.promise(to, part),
            Message::Draw(transfer) => {
                let (part, me) =
                    (self.part(transfer, to, state.place_for(to)), &mut state.shards[to]);
                if usize::from(part.home) != from || part.legs == 0 {
                    return state.send(to, from, Message::Vote(transfer, false));
                }
                me.previewed |= 1 << transfer;
                match remove(&mut me.pledges, from, transfer) {
                    Some(pledge) => insert(&mut me.promises, pledge),
                    None => state.promise(to, part),
                }
            }
            Message::Vote(transfer, is_yes) => _ = self.count(state, (from, to), transfer, is_yes),
            Message::Pledge(transfer) => {
                let is_counted = self.count(state, (from, to), transfer, true);
                if !is_counted {
                    state.send(to, from, Message::Release(transfer));
                }
            }
            Message::Release(transfer) => _ = remove(&mut state.shards[to].pledges, from, transfer),
            Message::Decision(transfer, commits) => {
                let promise = remove(&mut state.shards[to].promises, from, transfer);
                promise.into_iter().filter(|_| commits).for_each(|it| state.post(to, it));
            }
            _ => {}
        }
    }

    /// Whether each transfer has applied nowhere, or else everywhere with a receipt and an entry of `c`.
    pub(super) fn are_settled(&self, state: &State, book: Book) -> bool {
        (0..).zip(&self.transfers).zip(state.fates).all(|((index, it), fate)| {
            fate.under.is_none_or(|(place, shards)| {
                fate.applied == it.all
                    && fate.recorded == it.shards(place).map(|shard| 1 << shard).sum::<u8>()
                    && u32::from(shards) == fate.recorded.count_ones()
                    && book.entries & 1 << index != 0
            })
        })
    }
}
