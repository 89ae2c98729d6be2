//! Replicas that execute amendments, miss them, and lose them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{Archive, MemoryStore};
use tallyport_ledger::Ledger;
use tallyport_net::{ClientId, Event, Peer};
use tallyport_protocol::{
    Amendment, Certificate, CertifiedBooks, Change, CooperativeId, Council, Enactment, Fence,
    Header, Inputs, Limits, Motion, Network, OldResume, REPLICAS, SecretKey, ShardId, Signed, Step,
    Verified, encode, wire::ToReplica,
};
use tallyport_replica::messages::PeerMessage;
use tokio::time::sleep;

use crate::{
    shard::{ALL, Shard},
    wires::SHARD,
};

pub const OTHER: ShardId = ShardId(1);
const SECOND: Duration = Duration::from_secs(1);

fn member() -> SecretKey {
    SecretKey::generate(&mut StdRng::seed_from_u64(77))
}

pub fn fresh_keys() -> [SecretKey; REPLICAS] {
    std::array::from_fn(|it| SecretKey::generate(&mut StdRng::seed_from_u64(900 + it as u64)))
}

impl Shard {
    /// Signed by the council of one, or by every replica until there is one.
    pub fn passed<T: Motion>(&self, network: &Network, motion: T) -> Signed<T> {
        let keys =
            if network.epoch() == 0 { &self.wires.keyring.replicas[..] } else { &[member()] };
        Signed::by(motion, network, keys).unwrap()
    }

    /// The network after an amendment that names that council, and gives every cooperative room for so many accounts.
    pub fn next(&self, network: &Network, accounts: u64) -> Network {
        let limits = Limits { accounts, ..Limits::default() };
        let cooperatives = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
        let mut changes =
            Vec::from_iter(cooperatives.map(|cooperative| Change::Limits { cooperative, limits }));
        changes.push(Change::Council(Council::new(vec![member().public()])));
        network.amended(self.passed(network, Amendment::after(network, 0, changes)).into()).unwrap()
    }

    /// The network once a shard has resumed from this block, under [fresh keys](fresh_keys).
    pub fn resumed(&self, block: &Header) -> Network {
        let founded = self.next(&self.wires.network, 100);
        let halt = (founded.shards().len() > 1).then_some(Change::Halt { shard: block.shard });
        let resume = Change::resume(block, fresh_keys().map(|it| it.public()));
        halt.into_iter().chain([resume]).fold(founded, |network, change| {
            network
                .amended(self.passed(&network, Amendment::after(&network, 0, vec![change])).into())
                .unwrap()
        })
    }

    /// The same, as format 1 recorded it.
    pub fn resumed_of_old(&self, block: &Header) -> Network {
        let &Header { shard, height, view, .. } = block;
        let resume = OldResume { shard, height, view, block: block.digest(), vouchers: Vec::new() };
        self.wires.network.edited(|it| it.resumes.push(resume)).unwrap()
    }

    /// Gives a step to replica 0 alone.
    pub async fn offer(&self, step: Step) {
        let frame = encode(&ToReplica::Step(step.into())).into();
        self.wires.deliver(0, Event::Frame(Peer::Client(ClientId(0)), frame));
        sleep(2 * SECOND).await;
    }

    async fn amend(&self, times: u32) {
        let mut network = (*self.wires.network).clone();
        for _ in 0..times {
            network = self.next(&network, 100);
            self.offer(last_step(&network)).await;
        }
    }

    async fn epoch(&self, index: u8) -> u32 {
        self.status(index).await.tip.unwrap().header.epoch()
    }

    /// The other shard's word that it has executed all of a network's amendments.
    fn enacted_elsewhere(&self, network: &Network) -> Enactment {
        self.enacted_by(OTHER, network)
    }

    pub fn enacted_by(&self, shard: ShardId, network: &Network) -> Enactment {
        let steps = (1..=network.epoch()).map(|it| last_step(network.at(it).unwrap()));
        Enactment {
            amendments: network.amendments_after(0),
            proof: Some(self.header_after(shard, steps)),
        }
    }

    /// A shard's header, one block after it has executed these steps.
    fn header_after(
        &self,
        shard: ShardId,
        steps: impl IntoIterator<Item = Step>,
    ) -> CertifiedBooks {
        let mut ledger = Ledger::genesis(self.wires.network.clone(), shard, None).unwrap();
        let steps = steps.into_iter().map(|it| Some(it.into())).chain([None]);
        for (view, amendment) in (1..).zip(steps) {
            let inputs = Inputs { amendment, ..Inputs::default() };
            ledger.finalize(ledger.settled().execute(
                view,
                1,
                Verified::vouched_by_quorum(&inputs),
            ));
        }
        let digest = ledger.header().finalize_vote().digest(ledger.network());
        let signatures = std::array::from_fn(|it| {
            self.wires.keyring.replicas[shard.index() * REPLICAS + it].sign(&digest)
        });
        ledger.prove_books(&Certificate { signers: 31, signatures })
    }

    /// Has one replica of the other shard tell one of ours.
    async fn tell(&self, enactment: Enactment) {
        let frame = encode(&PeerMessage::Amended(enactment.into()));
        self.wires.deliver(3, Event::Frame(Peer::Replica(OTHER.replica(0)), frame.into()));
        sleep(2 * SECOND).await;
    }
}

pub fn last_step(network: &Network) -> Step {
    Step::Amendment { signed: network.amendment().unwrap().clone(), executed_by: None }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_cut_off_and_one_with_an_empty_disk_follow_ten_amendments() {
    let mut shard = Shard::new(0).await;
    shard.kill(5);
    shard.disks[5] = Arc::default();
    shard.wires.state().cut_off.push(6);
    shard.amend(10).await;
    shard.wires.state().cut_off.clear();
    shard.start(5);
    sleep(10 * SECOND).await;
    [1, 2].into_iter().for_each(|index| shard.kill(index));
    shard.must_pay(10 * SECOND).await;
    assert_eq!([shard.epoch(5).await, shard.epoch(6).await], [10, 10]);
}

#[tokio::test(start_paused = true)]
async fn amendments_outlast_the_log_in_snapshots_that_are_loaded_and_downloaded() {
    let short = tallyport_replica::Limits {
        snapshot_interval_bytes: 256 << 10,
        log_segment_bytes: 64 << 10,
        ..Default::default()
    };
    let mut shard = Shard::with(0, short, Arc::new(MemoryStore::default())).await;
    shard.kill(6);
    shard.amend(2).await;
    sleep(240 * SECOND).await;
    (0..6).for_each(|index| shard.kill(index));
    let has_downloaded = Arc::new(AtomicBool::new(false));
    let seen = has_downloaded.clone();
    shard.wires.tap(move |_, _, to, message| {
        seen.fetch_or(to == 6 && matches!(message, PeerMessage::Chunk(Some(_))), Relaxed);
        true
    });
    ALL.for_each(|index| shard.start(index));
    sleep(10 * SECOND).await;
    [0, 1].into_iter().for_each(|index| shard.kill(index));
    shard.must_pay(10 * SECOND).await;
    assert_eq!((has_downloaded.load(Relaxed), shard.epoch(6).await), (true, 2));
}

#[tokio::test(start_paused = true)]
async fn a_fenced_shard_follows_another_that_won_the_race_and_no_liar_that_says_so() {
    let shard = Shard::one_of_two().await;
    let genesis = &shard.wires.network;
    let first = shard.next(genesis, 100);
    let fence = first.amendment().unwrap().motion.fence();
    shard.offer(Step::Fence(shard.passed(genesis, fence.clone()))).await;
    assert_eq!(shard.status(0).await.books.rest.fence, Some(fence.shown()));

    shard.offer(last_step(&first)).await;
    let truth = shard.enacted_elsewhere(&shard.next(&first, 100));
    let hidden = shard.next(&shard.next(genesis, 200), 200).amendments_after(0);
    shard.tell(Enactment { amendments: hidden, ..truth.clone() }).await;
    assert_eq!(shard.epoch(0).await, 0);
    shard.tell(truth.clone()).await;
    assert_eq!(
        shard.status(0).await.books.rest.amendment,
        truth.proof.unwrap().roots.rest.amendment
    );
}

#[tokio::test(start_paused = true)]
async fn a_header_of_a_forgotten_epoch_keeps_a_shard_on_old_disks_from_voting() {
    let mut shard = Shard::new(0).await;
    let images = shard.disks.each_ref().map(|disk| Arc::new(disk.copy()));
    shard.amend(1).await;
    let tip = shard.status(0).await.tip.unwrap();
    ALL.for_each(|index| shard.kill(index));
    (shard.disks, shard.store) = (images, Arc::new(MemoryStore::default()));
    ALL.for_each(|index| shard.start(index));
    shard.ask_all(&ToReplica::Witness(tip.into()));
    assert_eq!(shard.pay().await, None);
}

#[tokio::test(start_paused = true)]
async fn the_store_proves_the_amendments_and_a_spoiled_copy_is_mended() {
    let shard = Shard::new(0).await;
    shard.amend(3).await;
    sleep(3 * SECOND).await;
    let archive = || Archive::new(shard.store.clone(), shard.wires.network.clone(), SHARD);
    let proved = async || archive().follow(&mut StdRng::seed_from_u64(0)).await.unwrap();
    assert_eq!(proved().await, 3);
    let name = archive().name("amendments/000003");
    let mut bytes = shard.store.get(&name, 1 << 20).await.unwrap().unwrap().to_vec();
    bytes[100] ^= 1;
    shard.store.put(&name, bytes.into()).await.unwrap();
    assert_eq!(proved().await, 0);
    sleep(65 * SECOND).await;
    assert_eq!(proved().await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_lost_shards_amendment_comes_from_a_client_unless_a_fence_has_left_that_shard_out() {
    for without in [vec![], vec![OTHER]] {
        let (shard, is_heeded) = (Shard::one_of_two().await, without.is_empty());
        let genesis = &shard.wires.network;
        let first = shard.next(genesis, 100);
        let signed = first.amendment().unwrap().clone();
        let fence = tallyport_protocol::Fence { without, ..signed.motion.fence() };
        shard.offer(Step::Fence(shard.passed(genesis, fence))).await;
        let word = Enactment { amendments: Vec::new(), ..shard.enacted_elsewhere(&first) };
        let second = Amendment { round: 1, ..signed.motion.clone() };
        shard.offer(Step::Amendment { signed, executed_by: Some(word.into()) }).await;
        assert_eq!(shard.epoch(3).await, u32::from(is_heeded));

        shard.tell(shard.enacted_elsewhere(&first)).await;
        shard
            .offer(Step::Amendment {
                signed: shard.passed(genesis, second).into(),
                executed_by: None,
            })
            .await;
        let in_force = shard.status(3).await.books.rest.amendment;
        assert_eq!((shard.epoch(3).await, in_force == first.amendment_digest()), (1, is_heeded));
    }
}

/// A shard of two, the network after a proposal of round 0, and the fence of that round which leaves `lost` out.
async fn given_up_without(lost: ShardId) -> (Shard, Network, Step) {
    let shard = Shard::one_of_two().await;
    let first = shard.next(&shard.wires.network, 100);
    let fence = Fence { without: vec![lost], ..first.amendment().unwrap().motion.fence() };
    let step = Step::Fence(shard.passed(&shard.wires.network, fence));
    (shard, first, step)
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_was_left_out_is_heeded_in_the_next_round() {
    let (shard, first, fence) = given_up_without(OTHER).await;
    shard.offer(fence).await;
    let genesis = &shard.wires.network;
    let second = Amendment { round: 1, ..first.amendment().unwrap().motion.clone() };
    let amended = genesis.amended(shard.passed(genesis, second).into()).unwrap();
    shard.tell(shard.enacted_elsewhere(&amended)).await;
    assert_eq!(shard.epoch(3).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_executes_an_amendment_tells_each_other_replica_once() {
    let shard = Shard::one_of(3).await;
    shard.amend(1).await;
    let mut told = Vec::from_iter(shard.wires.state().told.iter().map(|&(_, to)| to));
    told.sort();
    assert_eq!(told, Vec::from_iter([1, 2].into_iter().flat_map(|it| ShardId(it).replicas())));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_told_of_an_amendment_tells_no_other() {
    let shard = Shard::one_of(3).await;
    shard.tell(shard.enacted_elsewhere(&shard.next(&shard.wires.network, 100))).await;
    assert_eq!(shard.epoch(0).await, 1);
    assert_eq!(shard.wires.state().told, []);
}
