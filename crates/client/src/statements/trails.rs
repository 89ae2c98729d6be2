//! Having a replica follow an account's links, and checking each entry that it sends.
//!
//! This only saves work. Whatever no [trail](TrailRequest) brings is read by number, which also deals with former homes,
//! pruned entries and retired keys. So no replica is shunned here, and one that is no help is only left out for a while.
//!
//! The replicas take turns, because a cooperative has a share of each one's time. Answers are checked on the
//! reader's thread, and not in the client's core, where payments would wait for them.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use rand::rngs::StdRng;
use tallyport_protocol::{
    Entry, EntryProof, REPLICAS, ReplicaId, ShardId, SignatureBatch,
    wire::{TRAIL_TIME, TrailRequest},
};

use crate::{Client, Ration, clock::Moment};

/// How many questions are with the replicas at once, if the [line](crate::line) has places for them.
const QUESTIONS: usize = 2 * REPLICAS;

/// How long an answer is awaited, and how long a reader looks for a replica that has time.
const PATIENCE: Duration = TRAIL_TIME.saturating_mul(4);

/// A replica that gives no answer is left out for so many times as long as it was awaited.
const REST_FACTOR: u32 = 10;

/// But at least for this long. It has probably had its share of time, and said so at once.
const LEAST_REST: Duration = Duration::from_millis(20);

pub(super) struct Trails {
    client: Client,
    asking: Ration,
    rota: Mutex<Rota>,
}

#[derive(Default)]
struct Rota {
    turns: usize,
    /// Until when some replicas are left out.
    rests: BTreeMap<ReplicaId, Moment>,
}

impl Trails {
    pub fn new(client: Client) -> Self {
        Self { client, asking: Ration::new(QUESTIONS, PATIENCE), rota: Mutex::default() }
    }

    /// The first entries of a trail, newest first. There may be none.
    pub async fn follow(&self, request: TrailRequest) -> Vec<Entry> {
        let network = self.client.network();
        match network.shard_of(request.cooperative).filter(|_| network.has_format_4()) {
            Some(home) => {
                let clock = &*self.client.shared.clock;
                self.asking.take().await.spend(clock, self.ask_in_turn(home, request)).await
            }
            None => Vec::new(),
        }
    }

    async fn ask_in_turn(&self, home: ShardId, request: TrailRequest) -> Vec<Entry> {
        let clock = &self.client.shared.clock;
        let deadline = clock.elapsed() + PATIENCE;
        while clock.elapsed() < deadline {
            let Some(replica) = self.next_replica(home) else {
                clock.sleep_until(clock.elapsed() + LEAST_REST).await;
                continue;
            };
            let mut begun = None;
            let ask = |until| {
                let (answer, rng) =
                    self.client.start(|core, now| core.trail(now, replica, request, until));
                begun = Some((clock.elapsed(), rng));
                answer
            };
            let answer = self.client.long_answer(replica, PATIENCE, ask).await;
            let (asked, mut rng) = begun.expect("it has asked");
            let wasted = match answer.map(|(it, _)| self.check(home, request, &it, &mut rng)) {
                Some(Some(entries)) => return entries,
                Some(None) => PATIENCE,
                None => clock.elapsed() - asked,
            };
            let rested = clock.elapsed() + (wasted * REST_FACTOR).max(LEAST_REST);
            self.rota().rests.insert(replica, rested);
        }
        Vec::new()
    }

    fn next_replica(&self, home: ShardId) -> Option<ReplicaId> {
        let (ranked, now) = self.client.shared.with_core(|core, now| (core.ranked(now, home), now));
        let Rota { turns, rests } = &mut *self.rota();
        rests.retain(|_, until| now < *until);
        (0..REPLICAS).find_map(|_| {
            let replica = ranked[*turns % REPLICAS];
            *turns += 1;
            (!rests.contains_key(&replica)).then_some(replica)
        })
    }

    /// The entries up to the first that a retired key has signed. It is `None` if a proof is false.
    fn check(
        &self,
        home: ShardId,
        TrailRequest { cooperative, newest, after, most }: TrailRequest,
        proofs: &[EntryProof],
        rng: &mut StdRng,
    ) -> Option<Vec<Entry>> {
        let (network, mut batch) = (self.client.network(), SignatureBatch::default());
        let (mut entries, mut number) = (Vec::new(), newest);
        for proof @ EntryProof { finality, .. } in proofs.iter().take(most.into()) {
            finality.certified.check(network, home, &mut batch).ok()?;
            if number <= after || finality.certified.is_in_doubt(network) {
                break;
            }
            let entry = proof.open(cooperative, number).ok()?;
            let height = network.height_for(cooperative, finality.header());
            number = entries.push_mut(Entry { height, ..entry }).previous;
        }
        batch.verify(rng).then_some(entries)
    }

    fn rota(&self) -> MutexGuard<'_, Rota> {
        self.rota.lock().expect("nothing panics while it holds this")
    }
}
