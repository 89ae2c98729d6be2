//! A shard that loses its disks, is halted, and resumes from a backup under fresh keys.
//!
//! Its old disks may come back at any time, so its old keys never stop making blocks. Each block sends
//! money to both other shards, and a liar may keep any slice for as long as it likes. A hidden amendment
//! is complete, and any shard may execute it, the lost one included. [`crate::council`] has the members.
//!
//! Number 1 is that amendment or, once it is given up, the halt. The resume comes next, and may be given up too.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const NO_MONEY: &str = "no shard has taken what a resume in force undoes";
const AGREE: &str = "all shards that run have one history of amendments";
const NO_FALSE_RESUME: &str = "a verifier follows no resume that was given up";
const RECEIPTS: &str = "a verifier that follows a resume accepts just the blocks that it keeps";
const NEVER_STUCK: &str = "the lost shard can always be halted without its help";

const BLOCKS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    /// Shards take its slices until they execute the resume.
    NoHalt,
    /// The backup is held against one halted shard's state.
    OneShardsWord,
    /// It is held against states from before the halt.
    EarlyWord,
    /// Every fence needs every shard.
    NoLeavingOut,
    /// A fence yields to the shard that it leaves out.
    HeedsTheLeftOut,
    /// The backup may have executed an amendment that was given up.
    AnyBackup,
    /// The resumed shard's own header proves its resume.
    ProvesItself,
    /// Fresh keys are taken to void the old ones' blocks.
    KeysAlone,
    /// A resume voids all that the old keys signed.
    VoidsAll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Open,
    /// It has fenced the hidden amendment, without the lost shard.
    Fenced,
    HasHidden,
    Halted,
    FencedTheResume,
    Resumed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    stage: Stage,
    has_hidden: bool,
    /// The lost shard's last block from which it has taken money.
    taken: u8,
}

impl Shard {
    fn has_halted(self) -> bool {
        matches!(self.stage, Stage::Halted | Stage::FencedTheResume | Stage::Resumed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    others: [Shard; 2],
    /// The old keys' last block.
    certified: u8,
    /// Their block that executed the hidden amendment.
    hidden_in: Option<u8>,
    /// The block that the council's resume names.
    resume: Option<u8>,
    verifier_follows: bool,
}

impl State {
    fn all(&self, stage: Stage) -> bool {
        self.others.iter().all(|it| it.stage == stage)
    }

    fn any(&self, stage: Stage) -> bool {
        self.others.iter().any(|it| it.stage == stage)
    }

    fn is_hidden_in_force(&self) -> bool {
        self.others.iter().any(|it| it.has_hidden)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    OldBlock { executes_hidden: bool },
    Take { shard: usize, block: u8 },
    Execute(usize, Stage),
    SignResume(u8),
    VerifierFollows,
}

struct Resumes(Option<Flaw>);

impl Resumes {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn may_execute(&self, state: &State, from: Stage, to: Stage) -> bool {
        use Stage::*;
        match (from, to) {
            (Open, Fenced | HasHidden) => true,
            (Fenced, HasHidden) => {
                state.is_hidden_in_force()
                    || (self.has(Flaw::HeedsTheLeftOut) && state.hidden_in.is_some())
            }
            (HasHidden, Halted) => true,
            (Fenced, Halted) => {
                let is_signed = |it: &Shard| it.has_halted() && !it.has_hidden;
                !self.has(Flaw::NoLeavingOut)
                    && (state.all(Fenced) || state.others.iter().any(is_signed))
            }
            (Halted, FencedTheResume | Resumed) => state.resume.is_some(),
            (FencedTheResume, Resumed) => state.any(Resumed),
            _ => false,
        }
    }

    fn may_sign_resume(&self, state: &State, block: u8) -> bool {
        let agrees =
            |it: &Shard| it.taken <= block && (it.has_halted() || self.has(Flaw::EarlyWord));
        let needed = if self.has(Flaw::OneShardsWord) { 1 } else { 2 };
        let is_given_up =
            state.hidden_in.is_some_and(|it| it <= block) && !state.is_hidden_in_force();
        state.others.iter().filter(|it| agrees(it)).count() >= needed
            && (!is_given_up || self.has(Flaw::AnyBackup))
    }

    fn accepts(&self, block: u8, resumed_from: u8) -> bool {
        !self.has(Flaw::VoidsAll) && (block <= resumed_from || self.has(Flaw::KeysAlone))
    }

    /// Takes the steps that need neither the hidden signature nor the lost shard.
    fn can_halt(&self, state: &State) -> bool {
        let stages = [Stage::Fenced, Stage::HasHidden, Stage::Halted].into_iter();
        let steps = stages.flat_map(|stage| [0, 1].map(|shard| Action::Execute(shard, stage)));
        let end =
            steps.fold(state.clone(), |state, it| self.next_state(&state, it).unwrap_or(state));
        end.others.iter().all(|it| it.has_halted())
    }
}

impl Model for Resumes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Stage::*;
        actions.extend([false, true].map(|executes_hidden| Action::OldBlock { executes_hidden }));
        for shard in 0..2 {
            actions.extend((1..=BLOCKS).map(|block| Action::Take { shard, block }));
            actions.extend(
                [Fenced, HasHidden, Halted, FencedTheResume, Resumed]
                    .map(|it| Action::Execute(shard, it)),
            );
        }
        actions.extend((0..=BLOCKS).map(Action::SignResume));
        actions.push(Action::VerifierFollows);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let is_allowed = match action {
            Action::OldBlock { executes_hidden } => {
                next.certified += 1;
                next.hidden_in = state.hidden_in.or(executes_hidden.then_some(next.certified));
                next.certified <= BLOCKS
            }
            Action::Take { shard, block } => {
                let own = state.others[shard];
                let refuses = if self.has(Flaw::NoHalt) {
                    own.stage == Stage::Resumed
                } else {
                    own.has_halted()
                };
                next.others[shard].taken = block;
                own.taken < block && block <= state.certified && !refuses
            }
            Action::Execute(shard, stage) => {
                next.others[shard].stage = stage;
                next.others[shard].has_hidden |= stage == Stage::HasHidden;
                self.may_execute(state, state.others[shard].stage, stage)
            }
            Action::SignResume(block) => {
                next.resume.replace(block).is_none()
                    && block <= state.certified
                    && self.may_sign_resume(state, block)
            }
            Action::VerifierFollows => {
                next.verifier_follows = true;
                state.any(Stage::Resumed)
                    || (self.has(Flaw::ProvesItself) && state.resume.is_some())
            }
        };
        is_allowed.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_MONEY, |_, state: &State| {
                !state.any(Stage::Resumed)
                    || state.others.iter().all(|it| Some(it.taken) <= state.resume)
            }),
            Property::always(AGREE, |_, state: &State| {
                let decided = state.others.iter().filter(|it| it.has_hidden || it.has_halted());
                let resumed = state.any(Stage::Resumed).then(|| {
                    state.is_hidden_in_force()
                        || state.hidden_in.is_some_and(|it| Some(it) <= state.resume)
                });
                decided
                    .map(|it| it.has_hidden)
                    .chain(resumed)
                    .all(|it| it == state.is_hidden_in_force())
            }),
            Property::always(NO_FALSE_RESUME, |_, state: &State| {
                !(state.verifier_follows && state.all(Stage::FencedTheResume))
            }),
            Property::always(RECEIPTS, |model: &Self, state: &State| {
                let is_right =
                    |from| (1..=state.certified).all(|it| model.accepts(it, from) == (it <= from));
                state.resume.filter(|_| state.verifier_follows).is_none_or(is_right)
            }),
            Property::always(NEVER_STUCK, Self::can_halt),
            Property::sometimes("money is kept, and an amendment is undone", |_, state: &State| {
                state.all(Stage::Resumed)
                    && state.others[0].taken > 0
                    && state.hidden_in.is_some()
                    && !state.is_hidden_in_force()
            }),
            Property::sometimes("a resume is given up", |_, state: &State| {
                state.all(Stage::FencedTheResume)
            }),
        ]
    }
}

#[test]
fn a_halted_shard_resumes_from_any_block_that_accounts_for_what_was_taken() {
    assert_sound(Resumes(None));
}

#[test]
fn without_every_shards_word_from_after_the_halt_a_kept_slice_makes_money() {
    for flaw in [Flaw::NoHalt, Flaw::OneShardsWord, Flaw::EarlyWord] {
        assert_breaks(Resumes(Some(flaw)), NO_MONEY);
    }
}

#[test]
fn an_amendment_that_only_the_lost_shard_has_executed_can_split_the_network_or_stop_the_council() {
    assert_breaks(Resumes(Some(Flaw::HeedsTheLeftOut)), AGREE);
    assert_breaks(Resumes(Some(Flaw::AnyBackup)), AGREE);
    assert_breaks(Resumes(Some(Flaw::NoLeavingOut)), NEVER_STUCK);
}

#[test]
fn a_verifier_needs_another_shards_word_and_the_resumes_block() {
    assert_breaks(Resumes(Some(Flaw::ProvesItself)), NO_FALSE_RESUME);
    assert_breaks(Resumes(Some(Flaw::KeysAlone)), RECEIPTS);
    assert_breaks(Resumes(Some(Flaw::VoidsAll)), RECEIPTS);
}
