//! Each witness against old disks that have missed each kind of amendment, and witnesses that are slow, or come too late.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::MemoryStore;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    Amendment, CertifiedBooks, Change, CooperativeId, Council, Header, Network, Outcome::Committed,
    Rekey, SecretKey, Step, decode_first, encode, wire::ToReplica,
};
use tallyport_replica::{
    Limits, format,
    messages::{PeerMessage, Reach},
};
use tallyport_store::{Disk, MemoryDisk};
use tokio::{sync::watch, time::sleep};

use crate::{
    amendments::{fresh_keys, last_step},
    archiving::Hanging,
    old_disks::testify,
    puppets::MS,
    shard::{ALL, Shard},
    wires::{SHARD, Wires},
};

const ROLLED_BACK: Range<u8> = 0..3;
const BEHIND: Range<u8> = 3..5;
const FIVE: Range<u8> = 0..5;
const SECOND: Duration = Duration::from_secs(1);

fn key(seed: u64) -> SecretKey {
    SecretKey::generate(&mut StdRng::seed_from_u64(500 + seed))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Witness {
    Gateway,
    Store,
    Peer,
    /// The last seat's holder, which the old disks know only as a learner.
    Newcomer,
    /// Anyone whose link they refuse.
    Stranger,
}

/// A shard with a council, of which two replicas are down, and three disks have been copied.
struct Scene {
    shard: Shard,
    network: Network,
    store: MemoryStore,
    images: Vec<MemoryDisk>,
}

impl Scene {
    async fn new() -> Self {
        let store = MemoryStore::default();
        let shard = Shard::with(0, Limits::default(), Arc::new(store.clone())).await;
        let network = shard.next(&shard.wires.network, 100);
        shard.offer(last_step(&network)).await;
        let mut it = Self { shard, network, store, images: Vec::new() };
        let (address, site) = ("new:1".to_owned(), "local".to_owned());
        let (cooperative, own) =
            (CooperativeId(0), it.shard.wires.keyring.cooperatives[0].public());
        it.amend(vec![
            Change::Nominate { seat: SHARD.replica(6), key: key(6).public(), address, site },
            Change::Keys { cooperative, key: own, recovery: key(0).public() },
        ])
        .await;
        it.take_images();
        it
    }

    fn take_images(&mut self) {
        BEHIND.for_each(|index| self.shard.kill(index));
        self.images =
            ROLLED_BACK.map(|index| self.shard.disks[usize::from(index)].copy()).collect();
    }

    async fn amend(&mut self, changes: Vec<Change>) {
        let signed = self.shard.passed(&self.network, Amendment::after(&self.network, 0, changes));
        self.network = self.network.amended(signed.into()).unwrap();
        assert_eq!(self.network.amendment_flaw(), None);
        self.shard.offer(last_step(&self.network)).await;
    }

    /// The wires have seven ends, so the learner takes its holder's. The two that are down must help meanwhile, and then forget that.
    async fn change_a_seat(&mut self) {
        let behind =
            Vec::from_iter(BEHIND.map(|index| self.shard.disks[usize::from(index)].copy()));
        BEHIND.for_each(|index| self.shard.start(index));
        sleep(SECOND).await;
        self.shard.kill(6);
        (self.shard.keys[6], self.shard.disks[6]) = (key(6), Arc::default());
        format(self.shard.disks[6].clone(), &Limits::default()).await.unwrap();
        self.shard.start(6);
        sleep(SECOND * 3).await;
        self.amend(vec![Change::Seat { seat: SHARD.replica(6), key: key(6).public() }]).await;
        BEHIND.for_each(|index| self.shard.kill(index));
        self.images.extend(behind);
    }

    /// Stops all but the witness, and starts five without the latest blocks. Returns the last of those.
    async fn go_back(&mut self, witness: Witness) -> CertifiedBooks {
        let shard = &mut self.shard;
        sleep(SECOND * 8).await;
        let lost = shard.status(5).await.certified_books().unwrap();
        let is_spared = |it| matches!((witness, it), (Witness::Peer, 5) | (Witness::Newcomer, 6));
        ROLLED_BACK.chain(5..7).filter(|&it| !is_spared(it)).for_each(|index| shard.kill(index));
        let images = mem::take(&mut self.images);
        shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
        if witness != Witness::Store {
            shard.store = Arc::new(MemoryStore::default());
        }
        if witness == Witness::Newcomer {
            shard.wires.tap(|wires, from, to, message| {
                let guest = Peer::Replica(SHARD.replica(6).guest());
                if from == 6 {
                    wires.deliver(to, Event::Frame(guest, encode(message).into()));
                }
                from != 6 && (to != 6 || matches!(message, PeerMessage::Epoch(_)))
            });
        }
        shard.wires.state().named_epochs.clear();
        FIVE.for_each(|index| shard.start(index));
        lost
    }

    /// Does what a gateway does on a new link.
    async fn show(&self, lost: &CertifiedBooks) {
        let header = ToReplica::Witness(lost.certified.clone().into());
        self.shard.ask_all(&header);
        sleep(MS * 10).await;
        let named = mem::take(&mut self.shard.wires.state().named_epochs);
        if let Some(epoch) = named.into_iter().min().filter(|&it| it < self.network.epoch()) {
            let mut rest = self.network.proved_by(lost.clone()).enactment(epoch).unwrap();
            let signed = rest.amendments.remove(0);
            let step = Step::Amendment { signed, executed_by: Some(rest.into()) };
            self.shard.ask_all(&ToReplica::Step(step.into()));
            self.shard.ask_all(&header);
        }
    }

    async fn assert_stopped_by(mut self, witness: Witness) {
        let lost = self.go_back(witness).await;
        sleep(MS * 400).await;
        match witness {
            Witness::Gateway => self.show(&lost).await,
            Witness::Stranger => {
                let news = self.network.proved_by(lost).enactment(0).unwrap();
                FIVE.for_each(|to| {
                    self.shard.wires.deliver(to, Event::Amended(news.clone().into()))
                });
            }
            Witness::Store | Witness::Newcomer => {}
            Witness::Peer => {
                sleep(SECOND * 8).await;
                let tip = self.shard.status(BEHIND.start).await.tip.unwrap().header;
                return assert_eq!((tip.decided, tip.epoch()), (1, self.network.epoch()));
            }
        }
        assert_makes_no_block(&self.shard, &format!("{witness:?}")).await;
    }
}

async fn assert_makes_no_block(shard: &Shard, witness: &str) {
    let height = async || shard.status(0).await.tip.map(|it| it.header.height);
    let before = height().await;
    sleep(SECOND * 10).await;
    assert_eq!(height().await, before, "the shard has forked in spite of: {witness}");
}

#[tokio::test(start_paused = true)]
async fn each_witness_stops_disks_from_before_a_change_of_seat() {
    use Witness::*;
    for witness in [Gateway, Store, Peer, Newcomer, Stranger] {
        let mut scene = Scene::new().await;
        scene.change_a_seat().await;
        assert_eq!(scene.shard.pay().await, Some(Committed));
        scene.assert_stopped_by(witness).await;
    }
}

#[tokio::test(start_paused = true)]
async fn and_from_before_any_other_amendment_and_a_rekey() {
    use Witness::*;
    let (cooperative, public) = (CooperativeId(0), |seed| key(seed).public());
    for witness in [Gateway, Store, Peer, Stranger] {
        let mut scene = Scene::new().await;
        assert_eq!(scene.shard.pay().await, Some(Committed));
        let rekey = Rekey::sign(&scene.network, cooperative, public(9), 0, &key(0)).unwrap();
        scene.shard.offer(Step::Rekey(rekey.into())).await;
        for change in [
            Change::Keys { cooperative, key: public(1), recovery: public(2) },
            Change::Admit {
                shard: SHARD,
                key: public(3),
                recovery: public(4),
                limits: <_>::default(),
            },
            Change::Address {
                seat: SHARD.replica(5),
                address: "far:1".into(),
                site: "local".into(),
            },
            Change::Auditor { key: public(5) },
            Change::Suspend { cooperative },
            Change::Council(Council::new(vec![public(7)])),
        ] {
            scene.amend(vec![change]).await;
        }
        scene.assert_stopped_by(witness).await;
    }
}

/// Returns the shard as it resumes, and its earlier disks.
async fn resume() -> (Scene, Vec<MemoryDisk>) {
    let limits = Limits { snapshot_interval_bytes: 16 << 10, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    sleep(SECOND * 30).await;
    let snapshot = shard.disks[0].read("snapshot").await.unwrap().unwrap();
    let kept: Header = decode_first(&mut &snapshot[..]).unwrap();
    ALL.for_each(|index| shard.kill(index));
    let (network, store) = (shard.resumed(&kept), MemoryStore::default());
    let earlier = mem::take(&mut shard.disks).iter().map(|disk| disk.copy()).collect();
    shard.wires = Wires::new(network.clone(), shard.wires.keyring.clone(), Duration::ZERO);
    (shard.keys, shard.store) = (fresh_keys().into(), Arc::new(store.clone()));
    for (index, disk) in ALL.zip(shard.disks.clone()) {
        disk.replace("snapshot", snapshot.clone()).await.unwrap();
        format(disk, &limits).await.unwrap();
        shard.start(index);
    }
    (Scene { shard, network, store, images: Vec::new() }, earlier)
}

#[tokio::test(start_paused = true)]
async fn and_images_from_the_moment_of_a_resume() {
    for witness in [Witness::Gateway, Witness::Store] {
        let (mut scene, _) = resume().await;
        scene.take_images();
        sleep(SECOND * 10).await;
        scene.shard.redial();
        assert_eq!(scene.shard.pay().await, Some(Committed));
        scene.assert_stopped_by(witness).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_retires_whole_machines_from_before_a_resume() {
    let (Scene { mut shard, network, .. }, earlier) = resume().await;
    sleep(SECOND * 15).await;
    ALL.for_each(|index| shard.kill(index));
    shard.wires = Wires::new(network.first().clone(), shard.wires.keyring.clone(), Duration::ZERO);
    shard.keys = shard.wires.keyring.replicas.clone();
    shard.disks.iter_mut().zip(earlier).for_each(|(disk, image)| *disk = Arc::new(image));
    ALL.for_each(|index| shard.start(index));
    sleep(MS * 400).await;
    assert!(ALL.into_iter().all(|index| shard.has_stopped(index)));
}

#[tokio::test(start_paused = true)]
async fn a_header_that_cannot_be_checked_is_not_acknowledged_and_stops_them_once_it_can() {
    let mut scene = Scene::new().await;
    scene.change_a_seat().await;
    let lost = scene.go_back(Witness::Gateway).await;
    sleep(SECOND * 6).await;
    let own = scene.shard.status(0).await.tip.unwrap();
    for (certified, answers) in [(&lost.certified, 0), (&own, FIVE.len())] {
        scene.shard.ask_all(&ToReplica::Witness(certified.clone().into()));
        sleep(MS * 10).await;
        assert_eq!(scene.shard.wires.state().witnessed, answers);
    }
    scene.show(&lost).await;
    sleep(SECOND * 2).await;
    assert_makes_no_block(&scene.shard, "a late gateway").await;
}

#[tokio::test(start_paused = true)]
async fn five_that_start_together_give_a_gateway_the_whole_wait() {
    let mut scene = Scene::new().await;
    let lost = scene.go_back(Witness::Gateway).await;
    sleep(MS * 1_400).await;
    assert!(!scene.shard.status(0).await.voting);
    scene.show(&lost).await;
    assert_makes_no_block(&scene.shard, "a slow gateway").await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_answers_after_they_have_voted_proves_the_fork() {
    let (mut scene, (is_up, told)) = (Scene::new().await, watch::channel(false));
    assert_eq!(scene.shard.pay().await, Some(Committed));
    scene.shard.store = Arc::new(Hanging(scene.store.clone(), told));
    scene.go_back(Witness::Store).await;
    // Each has a store of its own. In a shared one, the first to be answered may write over the lost head.
    let mut lost = scene.store.objects().clone();
    let restart = async |shard: &mut Shard, objects: &BTreeMap<String, Bytes>| {
        FIVE.for_each(|index| shard.kill(index));
        for index in FIVE {
            let own = MemoryStore::default();
            own.objects().extend(objects.clone());
            shard.store = Arc::new(Hanging(own, is_up.subscribe()));
            shard.disks[usize::from(index)].remove("fork").await.unwrap();
            shard.start(index);
        }
    };
    restart(&mut scene.shard, &lost).await;
    sleep(SECOND * 30).await;
    assert!(scene.shard.status(0).await.voting);
    is_up.send(true).unwrap();
    sleep(SECOND).await;
    for index in FIVE {
        assert!(scene.shard.status(index).await.fork.is_some());
    }

    // The runbook's way on works only with its step for the stores.
    for moves_the_backup in [false, true] {
        lost.retain(|name, _| !(moves_the_backup && name.contains("/backup/")));
        restart(&mut scene.shard, &lost).await;
        sleep(SECOND * 3).await;
        assert_eq!(scene.shard.status(0).await.voting, moves_the_backup);
    }
}

/// The store is a folder whose disk was not mounted when they started, so it had answered with nothing.
#[tokio::test(start_paused = true)]
async fn a_lost_head_that_turns_up_later_proves_the_fork_and_is_not_written_over() {
    let (mut scene, mount_point) = (Scene::new().await, MemoryStore::default());
    assert_eq!(scene.shard.pay().await, Some(Committed));
    scene.shard.store = Arc::new(mount_point.clone());
    scene.go_back(Witness::Store).await;
    sleep(SECOND * 30).await;
    assert!(scene.shard.status(0).await.voting);
    let lost = scene.store.objects().clone();
    mount_point.objects().clone_from(&lost);
    sleep(SECOND * 15).await;
    let (name, head) = lost.iter().find(|(name, _)| name.ends_with("/head")).unwrap();
    assert!(mount_point.objects()[name] == head, "the lost head is gone");
    for index in FIVE {
        assert!(scene.shard.status(index).await.fork.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_knows_of_a_commit_that_came_just_before_an_orderly_stop() {
    let Scene { mut shard, images, .. } = Scene::new().await;
    sleep(SECOND * 2).await;
    let store = MemoryStore::default();
    shard.store = Arc::new(store.clone());
    let signers = || ROLLED_BACK.chain(5..7);
    signers().for_each(|index| shard.kill_process(index));
    signers().for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, Some(Committed));
    // No turn of the backup has come since the images were made.
    store.objects().clear();
    signers().for_each(|index| shard.tell_to_stop(index));
    sleep(MS * 110).await;
    signers().for_each(|index| shard.kill(index));

    shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
    FIVE.for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, None, "they have gone on without the commit");
}

#[tokio::test(start_paused = true)]
async fn another_shard_that_objects_after_they_have_voted_stops_them() {
    let mut shard = Shard::one_of_two().await;
    assert_eq!(shard.pay().await, Some(Committed));
    shard.wires.state().asked.clear();
    testify(&shard, 0..3, Reach { sent: 1, received: 0, view: 0 });
    sleep(SECOND * 4).await;
    assert_makes_no_block(&shard, "a late shard").await;
}

/// Three are put back with their markers, so nobody asks to rejoin. Some of them may hide that they have started.
async fn go_back_with_markers(hidden: Range<u8>, store_delay: Duration) {
    let store = MemoryStore::default();
    let mut shard = Shard::with(0, Limits::default(), Arc::new(store.clone())).await;
    BEHIND.for_each(|index| shard.kill_process(index));
    let image = |at: usize| (shard.disks[at].copy(), shard.markers[at].read().unwrap());
    let images = [0, 1, 2].map(image);
    let before = shard.status(0).await.tip.unwrap().header.height;
    assert_eq!(shard.pay().await, Some(Committed));
    sleep(SECOND * 8).await;
    ROLLED_BACK.chain(5..7).for_each(|index| shard.kill_process(index));
    for (at, (disk, marker)) in images.into_iter().enumerate() {
        shard.disks[at] = Arc::new(disk);
        shard.markers[at].write(&marker).unwrap();
    }
    shard
        .wires
        .tap(move |_, from, _, it| !(hidden.contains(&from) && matches!(it, PeerMessage::Back)));
    let (is_up, told) = watch::channel(store_delay.is_zero());
    shard.store = Arc::new(Hanging(store, told));
    sleep(MS * 10).await;
    FIVE.for_each(|index| shard.start(index));
    sleep(store_delay).await;
    is_up.send(true).unwrap();
    assert_eq!(shard.pay().await, None, "the shard has forked");
    assert!(shard.status(0).await.tip.unwrap().header.height <= before);
}

#[tokio::test(start_paused = true)]
async fn a_quick_restart_heeds_its_store_though_no_peer_doubts_its_disk() {
    go_back_with_markers(ROLLED_BACK, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn five_quick_restarts_at_once_wait_for_a_slow_store() {
    go_back_with_markers(0..0, MS * 1_400).await;
}
