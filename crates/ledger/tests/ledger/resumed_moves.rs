//! Shard 0 is lost at a random moment of a move, as its source, its destination or neither, and is halted and resumed.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{
    Amendment, Change, CooperativeId, Enactment, Fence, ShardId, Signed, Step,
};

use crate::{
    harness::{
        World,
        council::{chartered, step},
    },
    resuming::{LOST, OTHERS},
};

/// How the council got past the move's round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    Executed,
    GivenUp,
    /// The source is lost while every other shard's answer stands. Only a resume of every shard leads on.
    InDoubt,
}

struct Run {
    world: World,
    rng: ChaCha8Rng,
    mover: u32,
    source: ShardId,
    signed: Arc<Signed<Amendment>>,
    /// Proof that the source has executed the move.
    executed_by: Option<Box<Enactment>>,
}

impl Run {
    /// One block: a transfer, a delivery, or the move for a shard that lacks it.
    fn step(&mut self) {
        let Self { world, rng, mover, .. } = self;
        let [a, b] = [(); 2].map(|()| ShardId(rng.random_range(0..3)));
        let (other, member) = ((*mover + rng.random_range(1..6)) % 6, rng.random_range(0..9));
        match rng.random_range(0..10) {
            0 => {
                let legs = [
                    format!("{mover}:{member}=1 -> {other}:{member}=1"),
                    format!("{other}:{member}=1 -> {mover}:{member}=1"),
                    format!("{other}:{member}=1 {mover}:{member}=1 -> 3:9=2"),
                ];
                // The request goes to its home by the latest epoch, which that shard must be in.
                if world.next_epochs() == [world.network.epoch(); 3] {
                    world.play(&format!("send - {}", legs.choose(rng).unwrap()));
                }
            }
            1..=3 => self.offer(a),
            _ if a != b && world.tip(a).header.epoch() <= world.next_epochs()[b.index()] => {
                world.deliver(a, b);
            }
            _ => {}
        }
    }

    fn offer(&mut self, shard: ShardId) {
        let Self { world, signed, executed_by, .. } = self;
        if world.next_epochs()[shard.index()] == signed.motion.number {
            return;
        }
        let offer = Step::Amendment { signed: signed.clone(), executed_by: executed_by.clone() };
        world.try_step(shard.0, offer).unwrap();
        if executed_by.is_none() && world.next_epochs()[shard.index()] == signed.motion.number {
            world.network = Arc::new(world.network.amended(signed.clone()).unwrap());
            world.block(shard, &[], &[]);
            let proof = world.ledgers[shard.index()].prove_books(&world.tip(shard).certificate);
            *executed_by = Some(Enactment { amendments: Vec::new(), proof: Some(proof) }.into());
        }
    }

    /// Shard 0 makes some blocks that reach no store and no other shard.
    fn lose(&mut self) {
        let Self { world, rng, .. } = self;
        let backup = (world.ledgers[0].clone(), world.history[0].clone());
        for _ in 0..rng.random_range(0..4) {
            let from = ShardId(rng.random_range(1..3));
            if world.tip(from).header.epoch() <= world.next_epochs()[0] {
                world.deliver(from, LOST);
            }
        }
        (world.ledgers[0], world.history[0]) = backup;
    }

    /// Ends the move's round without shard 0, and halts that.
    fn halt(&mut self) -> Way {
        let way = if self.executed_by.is_some() {
            OTHERS.iter().for_each(|&it| self.offer(ShardId(it)));
            Way::Executed
        } else {
            let fence = Step::Fence(self.world.passed::<Fence>(self.signed.motion.fence()));
            OTHERS.iter().for_each(|&it| self.world.try_step(it, fence.clone()).unwrap());
            if self.world.ledgers.iter().all(|it| it.settled().fence().is_none()) {
                assert_eq!(self.source, LOST, "only a lost source leaves a move in doubt");
                return Way::InDoubt;
            }
            Way::GivenUp
        };
        let world = &mut self.world;
        let halt = world.amendment(u32::from(way == Way::GivenUp), Change::Halt { shard: LOST });
        OTHERS.iter().for_each(|&it| world.try_step(it, step(&halt)).unwrap());
        world.network = Arc::new(world.network.amended(halt).unwrap());
        way
    }
}

fn run(seed: u64) -> (u32, u16, Way) {
    let (mut world, mut rng) = (chartered(), ChaCha8Rng::seed_from_u64(seed));
    let (mover, to) = [(0, 1), (1, 0), (1, 2)][seed as usize % 3];
    let cooperative = CooperativeId(mover);
    world.play("send - 0:9=2 -> 1:9=1 2:9=1 \n send - 1:9=2 -> 0:9=1 2:9=1 \n settle");
    let signed = world.copy(mover, to).amendment(0, Change::Move { cooperative });
    let (source, steps) = (ShardId(mover as u16), rng.random_range(0..130));
    let mut run = Run { world, rng, mover, source, signed, executed_by: None };
    (0..steps).for_each(|_| run.step());
    run.lose();
    let way = run.halt();
    if way == Way::InDoubt {
        return (mover, to, way);
    }

    let world = &mut run.world;
    assert_eq!(world.ledgers[0].predates_move(&world.network), None);
    assert!(!world.ledgers[1..].iter().any(|it| it.has_seen_beyond(&world.ledgers[0])));
    world.resume(OTHERS);
    world.play("block 0 \n settle");
    if way == Way::GivenUp {
        world.finish_move(mover);
    }
    assert!(world.ledgers[usize::from(to)].cooperatives().any(|it| it == cooperative));
    world.play(&format!("send out {mover}:9=1 -> 5:9=1 \n send in 3:9=1 -> {mover}:9=1 \n settle"));
    world.play("expect out committed \n expect in committed").aftermath();
    (mover, to, way)
}

#[test]
fn a_move_ends_whole_whichever_shard_is_resumed_in_its_midst() {
    let ways = BTreeSet::from_iter((0..300).map(|seed| {
        println!("seed {seed}");
        run(seed)
    }));
    // Each of the three parts meets both ends, and the source the doubt too.
    assert_eq!(ways.len(), 7, "{ways:?}");
}
