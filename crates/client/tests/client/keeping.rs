//! No answer is given before its block is kept.

use std::sync::{Arc, Mutex};

use futures::{FutureExt, future::BoxFuture};
use tallyport_client::{Config, Keeper, Seen};
use tallyport_protocol::{
    AccountId, CooperativeId,
    wire::{ToClient, ToReplica},
};
use tokio::sync::Semaphore;

use crate::stage::{HOME, Stage, pass, still_waits};

const ACCOUNT: AccountId = AccountId::new(0, 3);

/// A disk whose writes end when the test says so.
#[derive(Debug)]
struct Disk {
    syncs: Semaphore,
    fault: Mutex<Option<String>>,
    /// The height of home's header in each write that has begun.
    writes: Mutex<Vec<u64>>,
}

impl Keeper for Disk {
    fn keep(self: Arc<Self>, seen: Seen) -> BoxFuture<'static, Result<(), String>> {
        self.writes.lock().unwrap().push(seen.headers[&HOME].header.height);
        async move {
            self.syncs.acquire().await.unwrap().forget();
            self.fault.lock().unwrap().clone().map_or(Ok(()), Err)
        }
        .boxed()
    }
}

fn disk() -> Arc<Disk> {
    Arc::new(Disk { syncs: Semaphore::new(0), fault: None.into(), writes: Mutex::default() })
}

fn stage() -> (Stage, Arc<Disk>) {
    let disk = disk();
    (stage_with(Config::kept_by(disk.clone(), Seen::default())), disk)
}

/// Every replica has a balance of block 5.
fn stage_with(config: Config) -> Stage {
    let stage = Stage::with(config);
    let balance = stage.shards.balance(ACCOUNT, 5);
    stage.script(move |_, message| {
        let ToReplica::Read { serial, .. } = message else { return None };
        Some(ToClient::Balance(*serial, balance.clone()))
    });
    stage
}

#[tokio::test(start_paused = true)]
async fn a_cooperatives_answer_waits_for_its_own_disk_and_for_no_other() {
    let (ids, disks) = ([0, 2].map(CooperativeId), [disk(), disk()]);
    let own_keepers = ids.into_iter().zip(disks.clone().map(|it| it as _)).collect();
    let stage = stage_with(Config { own_keepers, ..Config::default() });
    let [own, neighbour] = ids.map(|it| stage.client.only_for(it));
    let read = tokio::spawn(own.balance(ACCOUNT));
    assert!(still_waits(&read).await);
    disks[0].syncs.add_permits(1);
    assert!(!still_waits(&read).await);
    assert_eq!(disks.each_ref().map(|it| it.writes.lock().unwrap().len()), [1, 0]);

    let hanging = neighbour.clone();
    assert!(still_waits(&tokio::spawn(async move { hanging.kept().await })).await);
    pass(5_100).await;
    assert_eq!([own, neighbour].map(|it| it.keeping_fault().is_some()), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn all_the_answers_of_a_block_wait_for_one_write() {
    let (stage, disk) = stage();
    let reads = Vec::from_iter((0..50).map(|_| tokio::spawn(stage.client.balance(ACCOUNT))));
    pass(1_000).await;
    assert!(reads.iter().all(|read| !read.is_finished()));
    disk.syncs.add_permits(1);
    pass(5).await;
    assert!(reads.iter().all(|read| read.is_finished()));
    assert!(!still_waits(&tokio::spawn(stage.client.balance(ACCOUNT))).await);
    assert_eq!(*disk.writes.lock().unwrap(), [5]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_comes_during_a_write_waits_for_the_next() {
    let (stage, disk) = stage();
    let (read, request) = (tokio::spawn(stage.client.balance(ACCOUNT)), stage.transfer(&[0]));
    let call = tokio::spawn(stage.client.submit(request.clone()));
    assert!(still_waits(&read).await);
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 10, &request));
    disk.syncs.add_permits(1);
    assert!(!still_waits(&read).await && still_waits(&call).await);
    disk.syncs.add_permits(1);
    assert!(!still_waits(&call).await);
    assert_eq!(*disk.writes.lock().unwrap(), [5, 10]);
}

#[tokio::test(start_paused = true)]
async fn a_transfer_is_not_said_to_be_in_flight_before_its_commit_is_kept() {
    let (stage, disk) = stage();
    let request = stage.transfer(&[1]);
    let _call = tokio::spawn(stage.client.submit(request.clone()));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 10, &request));
    pass(5).await;
    assert_eq!(stage.client.in_flight_to(&request.request), None);
    disk.syncs.add_permits(1);
    pass(5).await;
    assert!(stage.client.in_flight_to(&request.request).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fails_is_reported_and_tried_again_and_holds_no_answer_back() {
    let (stage, disk) = stage();
    *disk.fault.lock().unwrap() = Some("it is full".to_owned());
    disk.syncs.add_permits(2);
    assert!(!still_waits(&tokio::spawn(stage.client.balance(ACCOUNT))).await);
    assert_eq!(stage.client.keeping_fault(), disk.fault.lock().unwrap().take());
    pass(1_100).await;
    assert_eq!((stage.client.keeping_fault(), disk.writes.lock().unwrap().len()), (None, 2));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_is_reported_and_costs_one_wait() {
    let (stage, _disk) = stage();
    let (read, request) = (tokio::spawn(stage.client.balance(ACCOUNT)), stage.transfer(&[0]));
    pass(5_100).await;
    assert!(read.is_finished() && stage.client.keeping_fault().is_some());
    let call = tokio::spawn(stage.client.submit(request.clone()));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 10, &request));
    assert!(!still_waits(&call).await);
}
