//! The pause, the commit point, the handover, and what the council may do meanwhile.

use super::{AGREE, Action, Book, Flaw, Law, Message, Moves, Shard, State, Try};

impl Shard {
    fn set_pause(&mut self, pause: Option<Try>) {
        (self.pause, self.has_flushed, self.has_answered, self.answers) = (pause, false, false, 0);
    }
}

impl Moves {
    pub(super) fn steps_of_a_move(&self, state: &State, at: usize, actions: &mut Vec<Action>) {
        let (me, is_source) = (&state.shards[at], state.place_for(at) == at);
        let is_signed = state.signed >> me.epoch & 1 == 1;
        let mut others = (0..self.shards).filter(|&it| it != at);
        let may_answer = !me.is_awaiting && (!me.has_fence || self.has(Flaw::AnswersAfterFencing));
        let has_markers = self.has(Flaw::NoWaitForMessages)
            || others.clone().all(|it| me.markers[it] == me.pause);
        let law = state.laws.get(usize::from(me.epoch));
        let may_execute = match is_source {
            true => me.pause.is_some() && others.all(|it| me.answers & 1 << it != 0),
            false => self.has(Flaw::AnyShardMayBeFirst) && is_signed && law.is_none(),
        };
        let may_try = is_signed && !me.has_fence && !me.is_awaiting && state.tries < self.tries;
        let may_fence = !me.has_answered || self.has(Flaw::FencesAfterAnswering);
        let is_decided = me.undecided == [None; 2];
        // A shard also declines while it rests, or by its date. Those are matters of time.
        let has_reason = me.has_fence || self.has_timeouts;
        let declines = !is_source && me.pause.is_some() && !me.has_answered && has_reason;
        let steps = [
            (Action::BeginTry(at), is_source && may_try && me.pause.is_none()),
            (Action::Flush(at), me.pause.is_some() && !me.has_flushed && is_decided),
            (
                Action::Answer(at),
                !is_source && me.has_flushed && !me.has_answered && has_markers && may_answer,
            ),
            (Action::CallOff(at), is_source && me.pause.is_some() && self.has_timeouts),
            (
                Action::LeavePause(at),
                declines || (me.has_answered && self.has(Flaw::AHomeTimesOut)),
            ),
            (Action::ExecuteMove(at), may_execute),
            (Action::Fence(at), self.gives_up && is_signed && !me.has_fence && may_fence),
            (Action::Follow(at), law.is_some()),
        ];
        actions.extend(steps.into_iter().filter(|it| it.1).map(|it| it.0));
    }

    /// The number of a signed move goes to another amendment once any one shard has fenced it.
    pub(super) fn steps_of_the_council(&self, state: &State, actions: &mut Vec<Action>) {
        let number = state.laws.len() as u8;
        let is_signed = state.signed >> number & 1 == 1;
        let is_fenced = state.shards.iter().any(|it| it.epoch == number && it.has_fence);
        if let Some(&Law::Halt(lost)) = state.laws.last() {
            let has_halted = |(at, it): (usize, &Shard)| at == lost || it.epoch == number;
            if state.shards.iter().enumerate().all(has_halted) {
                actions.push(Action::Enact(Law::Resume(lost)));
            }
            return;
        }
        if !is_signed && state.signed.count_ones() < self.moves {
            actions.push(Action::SignMove);
        }
        if is_fenced {
            actions.push(Action::Enact(Law::Rival));
        }
        let lost = self.lost.filter(|&it| !state.laws.contains(&Law::Halt(it)));
        actions.extend(lost.filter(|_| !is_signed || is_fenced).map(Law::Halt).map(Action::Enact));
    }

    pub(super) fn advance_move(&self, state: &mut State, action: Action) {
        match action {
            Action::SignMove => state.signed |= 1 << state.laws.len(),
            Action::BeginTry(at) => {
                state.tries += 1;
                let number = if self.has(Flaw::UnnumberedTries) { 0 } else { state.tries };
                let attempt = (state.shards[at].epoch, number);
                state.shards[at].set_pause(Some(attempt));
                state.tell_all(at, Message::Pause(attempt));
            }
            Action::Flush(at) => self.flush(state, at),
            Action::Answer(at) => {
                state.shards[at].has_answered = true;
                let attempt = state.shards[at].pause.expect("it has flushed");
                state.send(at, state.place_for(at), Message::Quiet(attempt));
            }
            Action::CallOff(at) => call_off(state, at),
            Action::LeavePause(at) => state.shards[at].set_pause(None),
            Action::ExecuteMove(at) => {
                let epoch = state.shards[at].epoch;
                if usize::from(epoch) < state.laws.len() {
                    state.harm = Some(AGREE);
                } else {
                    state.laws.push(Law::Move);
                    self.enter(state, at, epoch + 1);
                }
            }
            Action::Fence(at) => {
                state.shards[at].has_fence = true;
                if state.place_for(at) == at && state.shards[at].pause.is_some() {
                    call_off(state, at);
                }
            }
            Action::Enact(law) => {
                state.laws.push(law);
                if let Law::Resume(at) = law {
                    self.enter(state, at, state.laws.len() as u8);
                }
            }
            Action::Follow(at) => self.enter(state, at, state.shards[at].epoch + 1),
            _ => unreachable!("{action:?} is a step of a transfer"),
        }
    }

    /// Sends each shard a marker, behind all that this one had to say of `c`.
    fn flush(&self, state: &mut State, at: usize) {
        state.shards[at].has_flushed = true;
        state.tell_all(at, Message::Flushed(state.shards[at].pause.expect("it is paused")));
        for to in (0..self.shards).filter(|_| self.has(Flaw::NoWaitForPledges)) {
            let stream = state.stream(at, to).make_contiguous();
            stream.sort_by_key(|it| matches!(it.1, Message::Pledge(_)));
        }
    }

    /// Begins an epoch, by comparing it with the last that this shard was in.
    fn enter(&self, state: &mut State, at: usize, epoch: u8) {
        let (source, destination) = (state.place_for(at), state.place(epoch));
        let me = &mut state.shards[at];
        let is_unnoticed = self.has(Flaw::FollowsOnlyTheStep) && me.epoch + 1 < epoch;
        (me.epoch, me.has_fence, me.markers) = (epoch, false, [None; 4]);
        me.set_pause(None);
        if source != destination && !is_unnoticed {
            me.is_awaiting = at == destination || !self.has(Flaw::NoWaitForTheArrival);
            if let Some(book) = me.book.take() {
                let ids = if self.has(Flaw::IdsStayBehind) { 0 } else { book.ids };
                state.send(at, destination, Message::Handover(Book { ids, ..book }));
            }
        }
    }

    pub(super) fn take_of_a_move(
        &self,
        state: &mut State,
        from: usize,
        to: usize,
        message: Message,
    ) {
        let me = &mut state.shards[to];
        match message {
            Message::Pause(attempt) if attempt.0 == me.epoch => me.set_pause(Some(attempt)),
            Message::Flushed(attempt) if attempt.0 == me.epoch => me.markers[from] = Some(attempt),
            Message::Quiet(attempt) if me.pause == Some(attempt) => me.answers |= 1 << from,
            Message::Go(attempt) if me.pause == Some(attempt) => {
                me.set_pause(None);
                me.markers.iter_mut().for_each(|it| _ = it.take_if(|it| *it <= attempt));
            }
            Message::Handover(book) => {
                (me.book, me.is_awaiting) = (Some(book), false);
                state.tell_all(to, Message::Arrived);
            }
            Message::Arrived => me.is_awaiting = false,
            _ => {}
        }
    }
}

fn call_off(state: &mut State, source: usize) {
    state.tell_all(source, Message::Go(state.shards[source].pause.expect("it is trying")));
    state.shards[source].set_pause(None);
}
