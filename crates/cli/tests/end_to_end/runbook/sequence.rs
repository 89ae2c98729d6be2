//! The steps that a seed names. They depend on nothing that happens in a run.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::REPLICAS;

use super::{
    founding::RETENTIONS_DAYS,
    model::{Layout, Model},
    step::{Motion, Step},
};

/// How many steps are drawn. More follow, which finish what those began.
const DRAWN: usize = 12;

pub struct Sequence {
    pub layout: Layout,
    pub steps: Vec<Step>,
}

impl Sequence {
    pub fn of(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let layout = Layout {
            shards: *[1, 2, 2, 2, 2, 3].choose(rng).unwrap(),
            shares_machines: rng.random_ratio(1, 3),
            has_stores_within: rng.random(),
            keeps_little: rng.random(),
        };
        let (mut model, mut steps) = (Model::new(layout), Vec::new());
        let mut take = |model: &mut Model, step: Step| {
            model.after(&step).map(|next| (*model, _) = (next, steps.push(step))).is_some()
        };
        for _ in 0..DRAWN {
            let mut choices = choices(&model, rng);
            choices.retain(|(_, step)| model.after(step).is_some());
            take(&mut model, choices.choose_weighted(rng, |it| it.0).unwrap().1.clone());
        }
        while repairs(&model).into_iter().any(|step| take(&mut model, step)) {}

        let seat = (rng.random_range(0..layout.shards), rng.random_range(0..REPLICAS));
        let seat = model.learners.keys().next().copied().unwrap_or(seat);
        assert!(take(&mut model, Step::Amend(Motion::Limits(0))), "seed {seed} has no way on");
        take(&mut model, Step::Amend(Motion::Nominate(seat)));
        assert!(take(&mut model, Step::Amend(Motion::Seat(seat))), "seed {seed} has no way on");
        Self { layout, steps }
    }

    /// Every [kind](Step::kind) of step that can be drawn.
    pub fn kinds() -> impl Iterator<Item = String> {
        let choices = choices(&Model::new(Self::of(0).layout), &mut ChaCha8Rng::seed_from_u64(0));
        choices.into_iter().map(|(_, step)| step.kind())
    }
}

/// A step of each kind with its weight, whether or not it is allowed. One that is seldom allowed weighs more.
fn choices(model: &Model, rng: &mut ChaCha8Rng) -> Vec<(u32, Step)> {
    let shard = rng.random_range(0..model.shards.len());
    let machine = rng.random_range(0..model.machines);
    let cooperative = rng.random_range(0..model.homes.len());
    let (running, down) = (model.machines_that_run(true), model.machines_that_run(false));
    let old = Vec::from_iter(running.iter().copied().filter(|it| !model.upgraded.contains(it)));
    let lost = if rng.random_ratio(1, 5) { model.shards_where(|_| true) } else { vec![shard] };
    let is_upgrading = !model.upgraded.is_empty();
    let motions = motions(model, rng);
    let mut steps = vec![
        (16, Step::HalfSign(motions.choose_weighted(rng, |it| it.0.min(12)).unwrap().1.clone())),
        (8, Step::Finish),
        (
            if model.half_signed.is_some() || !model.silent().is_empty() { 12 } else { 3 },
            Step::GiveUp,
        ),
        (3, Step::Rekey(cooperative)),
        (3, Step::Issue(cooperative)),
        (7, Step::Stop(some_of(model.voters(shard), rng))),
        (7, Step::Crash(some_of(model.voters(shard), rng))),
        (3, Step::Crash(vec![model.machines - 1])),
        (if model.silent().is_empty() { 5 } else { 20 }, Step::Start(some_of(down, rng))),
        (2, Step::BackUp),
        (8, Step::Restore(machine)),
        (2, Step::Wipe(machine)),
        (3, Step::Seed(machine)),
        (3, Step::RestoreCooperative(cooperative)),
        (3, Step::RestoreAuditor),
        (9, Step::Prune(some_of(running, rng))),
        (3, Step::Lose(lost.clone())),
        (3, Step::LoseBusy(lost)),
        (60, Step::Rebuild),
        (6, Step::Upgrade(some_of(old, rng))),
        (4, Step::GoBack(model.upgraded.iter().copied().choose(rng).unwrap_or(machine))),
        (if is_upgrading { 20 } else { 1 }, Step::UpgradeParties),
    ];
    steps.extend(motions.into_iter().map(|(weight, it)| (weight, Step::Amend(it))));
    steps
}

fn motions(model: &Model, rng: &mut ChaCha8Rng) -> Vec<(u32, Motion)> {
    let seat = (rng.random_range(0..model.shards.len()), rng.random_range(0..REPLICAS));
    let cooperative = rng.random_range(0..model.homes.len());
    vec![
        (3, Motion::Admit(seat.0)),
        (2, Motion::Suspend(cooperative)),
        (4, Motion::Reinstate(cooperative)),
        (3, Motion::ReplaceKey(cooperative)),
        (1, Motion::Limits(cooperative)),
        (2, Motion::Council),
        (2, Motion::Auditor),
        (2, Motion::Agent),
        (1, Motion::Currency),
        (10, Motion::Nominate(seat)),
        (25, Motion::Seat(model.learners.keys().copied().choose(rng).unwrap_or(seat))),
        (4, Motion::Address(seat)),
        (50, Motion::Halt),
        (60, Motion::Resume),
        (60, Motion::Format),
        (2, Motion::Timing { round_trip_ms: rng.random_range(60..=200) }),
        (3, Motion::Rules { retention_days: rng.random_range(RETENTIONS_DAYS) }),
    ]
}

/// What is still to be done for the network to be whole, most urgent first.
fn repairs(model: &Model) -> Vec<Step> {
    let mut steps = vec![
        Step::Start(model.machines_that_run(false)),
        Step::Amend(Motion::Halt),
        Step::Rebuild,
        Step::Amend(Motion::Resume),
    ];
    steps.extend(model.half_signed.iter().flat_map(|_| [Step::GiveUp, Step::Finish]));
    steps.extend(model.suspended.iter().map(|&it| Step::Amend(Motion::Reinstate(it))));
    steps
}

/// One, two, three or all of them.
fn some_of(mut all: Vec<usize>, rng: &mut ChaCha8Rng) -> Vec<usize> {
    all.shuffle(rng);
    all.truncate(*[1, 2, 3, usize::MAX, usize::MAX].choose(rng).unwrap());
    all
}
