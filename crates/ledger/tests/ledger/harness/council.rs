//! A council, and the steps that it puts in blocks.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Amendment, Amount, Change, Charter, CooperativeId, Council, Enactment, Founder, Inputs,
    InvalidInputs, Limits, Manifest, Motion, NewReplica, NewShard, SecretKey, ShardId, Signed,
    Step,
};

use super::{World, rng, with_standing_votes};

pub const LIMITS: Limits = Limits { accounts: 20, records: 10, issued: Amount(1_000) };

/// Keys 0 to 3 are the council's.
pub fn key(number: u64) -> SecretKey {
    SecretKey::generate(&mut ChaCha8Rng::seed_from_u64(100 + number))
}

/// The usual world, with standing votes and a council of four.
pub fn chartered() -> World {
    chartered_in(tallyport_protocol::format::NEWEST)
}

/// The same, for a network that begins in this format.
pub fn chartered_in(format: u32) -> World {
    World::with(|manifest| {
        *manifest = manifest.clone().in_format(format);
        with_charter(manifest, LIMITS);
    })
}

/// Gives a manifest standing votes and that council, and each of its six cooperatives these limits.
pub fn with_charter(manifest: &mut Manifest, limits: Limits) {
    with_standing_votes(manifest);
    let founder = |number| Founder { recovery: key(number).public(), limits };
    *manifest = manifest.clone().with_charter(Charter {
        plan: None,
        council: Council::new((0..4).map(|it| key(it).public()).collect()),
        agent: None,
        currency: None,
        cooperatives: (10..16).map(founder).collect(),
    });
}

pub fn step(signed: &Arc<Signed<Amendment>>) -> Step {
    Step::Amendment { signed: signed.clone(), executed_by: None }
}

impl World {
    pub fn passed<T: Motion>(&self, motion: T) -> Signed<T> {
        Signed::by(motion, &self.network, &[0, 1, 2].map(key)).unwrap()
    }

    pub fn amendment(&self, round: u32, change: Change) -> Arc<Signed<Amendment>> {
        self.passed(Amendment::after(&self.network, round, vec![change])).into()
    }

    /// Adds a final block with only this step, if that verifies.
    pub fn try_step(&mut self, shard: u16, step: Step) -> Result<(), InvalidInputs> {
        let inputs = Inputs { amendment: Some(step.into()), ..Inputs::default() };
        let state = self.ledgers[usize::from(shard)].settled();
        let verified = inputs.verify(state.next_network(), ShardId(shard), &[], &mut rng())?;
        self.finalize(state.execute(state.header().view + 1, self.now_ms, verified));
        Ok(())
    }

    /// Has these shards execute a new amendment, and gives it to the world's verifiers.
    pub fn amend(&mut self, shards: &[u16], change: Change) -> &mut Self {
        let signed = self.amendment(0, change);
        self.network = Arc::new(self.network.amended(signed).unwrap());
        self.catch_up(shards)
    }

    /// Has these shards execute the latest amendment, and make a block in its epoch.
    pub fn catch_up(&mut self, shards: &[u16]) -> &mut Self {
        for &shard in shards {
            self.try_step(shard, step(self.network.amendment().unwrap())).unwrap();
            self.play(&format!("block {shard}"));
        }
        self
    }

    /// Adds shard 3, which makes its first block.
    pub fn add_shard(&mut self, planned_ms: u64) -> &mut Self {
        self.keys.replicas.extend((30..37).map(key));
        let replicas = std::array::from_fn(|index| NewReplica {
            key: key(30 + index as u64).public(),
            address: format!("added-{index}:1"),
            site: "local".to_owned(),
        });
        self.amend(&[], Change::AddShard(NewShard { planned_ms, replicas }.into()));
        self.ledgers.push(Ledger::genesis(self.network.clone(), ShardId(3), None).unwrap());
        self.history.push(Vec::new());
        let first = self.draft(ShardId(3), &[], &[], &[]).unwrap();
        self.finalize(first);
        self.catch_up(&[0, 1, 2])
    }

    /// Admits cooperative 6.
    pub fn admit_to(&mut self, shards: &[u16], shard: u16) -> &mut Self {
        self.keys.cooperatives.push(key(20));
        let [key, recovery] = [20, 21].map(|number| key(number).public());
        self.amend(shards, Change::Admit { shard: ShardId(shard), key, recovery, limits: LIMITS })
    }

    /// Has every shard execute the amendment that copies a cooperative.
    pub fn copy(&mut self, cooperative: u32, to: u16) -> &mut Self {
        let shards = Vec::from_iter(self.network.shards().map(|it| it.0));
        self.amend(
            &shards,
            Change::Copy { cooperative: CooperativeId(cooperative), to: ShardId(to) },
        )
    }

    /// Pauses a cooperative until its source has executed its move, and no more than that.
    pub fn commit_move(&mut self, cooperative: u32) -> &mut Self {
        let cooperative = CooperativeId(cooperative);
        let (signed, source) = (
            self.amendment(0, Change::Move { cooperative }),
            self.network.shard_of(cooperative).unwrap(),
        );
        for _ in 0..100 {
            self.try_step(source.0, step(&signed)).unwrap();
            if self.ledgers[source.index()].settled().next_network().epoch() > self.network.epoch()
            {
                self.network = Arc::new(self.network.amended(signed).unwrap());
                return self;
            }
            if !self.play("settle").ledgers[source.index()].move_progress().is_paused {
                // Some shard rests, after an earlier move or a long step of its clock.
                self.now_ms += 1_000;
                self.network.shards().for_each(|shard| self.block(shard, &[], &[]));
            }
        }
        panic!("the move is never executed");
    }

    /// Has that source hand it over, and every other shard follow. Nothing is delivered.
    pub fn follow_move(&mut self, source: u16) -> &mut Self {
        self.play(&format!("block {source}"));
        let ledger = &self.ledgers[usize::from(source)];
        let proof = Some(ledger.prove_books(&self.tip(ShardId(source)).certificate));
        let executed_by = Some(Enactment { amendments: Vec::new(), proof }.into());
        let step =
            Step::Amendment { signed: self.network.amendment().unwrap().clone(), executed_by };
        for shard in self.network.shards().filter(|it| it.0 != source) {
            self.try_step(shard.0, step.clone()).unwrap();
            self.block(shard, &[], &[]);
        }
        self
    }

    /// Moves a cooperative that is being copied, until every shard knows that it has arrived.
    pub fn finish_move(&mut self, cooperative: u32) -> &mut Self {
        let source = self.network.shard_of(CooperativeId(cooperative)).unwrap();
        self.commit_move(cooperative).follow_move(source.0).play("settle")
    }
}
