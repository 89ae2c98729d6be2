//! Networks whose archives are in a real S3 server, which fails in every way that one can.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use futures::TryStreamExt;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_archive::{Archive, Segment, open_store};
use tallyport_net::{Links, Peer, tcp};
use tallyport_protocol::{
    ReplicaId, ShardId, encode,
    wire::{EntriesRequest, ToReplica},
};
use tallyport_replica::default_monitor;
use tokio::runtime::Runtime;

use super::{
    export::query,
    garage::{ACCESS_KEY, BUCKET, Garage, REGION, SECRET_KEY},
    load::{Load, create},
};
use crate::{
    harness::{ONE_SHARD, Scratch, eventually, replica},
    monitoring::get,
};

/// Each replica's local history. A shard fills it in about 300 transfers.
const HISTORY_BYTES: u64 = 128 << 10;

/// A replica's operator is its index modulo this, and each operator has one store.
const OPERATORS: usize = 3;

/// Writes `NAME.toml`, for a store of that name in the bucket.
fn describe_bucket(scratch: &Scratch, garage: &Garage, name: &str, secret: &str) -> String {
    let settings = format!(
        "url = 's3://{BUCKET}/{name}'\nendpoint = '{}'\nallow_http = true\nregion = '{REGION}'\n\
         access_key_id = '{ACCESS_KEY}'\nsecret_access_key = '{secret}'\n",
        garage.endpoint()
    );
    let path = scratch.path(&format!("{name}.toml"));
    fs::write(&path, settings).unwrap();
    path.display().to_string()
}

/// A network of two shards, whose replicas keep little and have three stores between them.
struct Operators<'a> {
    scratch: &'a Scratch,
    folder: NetworkFolder,
    stores: Vec<String>,
}

impl<'a> Operators<'a> {
    fn new(scratch: &'a Scratch, garages: [&Garage; OPERATORS]) -> Self {
        let limits = [("history_bytes", HISTORY_BYTES as i64), ("scrub_bytes_per_s", 1 << 20)];
        let folder = create(scratch, &limits);
        let describe =
            |it| describe_bucket(scratch, garages[it], &format!("operator-{it}"), SECRET_KEY);
        let stores = Vec::from_iter((0..OPERATORS).map(describe));
        for id in folder.replicas() {
            let file = folder.replica_path(id).join("replica.toml");
            let store = &stores[usize::from(id.index) % OPERATORS];
            let settings = fs::read_to_string(&file).unwrap().replace("../../archive", store);
            fs::write(file, settings).unwrap();
        }
        Self { scratch, folder, stores }
    }

    fn metric(&self, id: ReplicaId, name: &str) -> Option<u64> {
        let metrics = get(&default_monitor(self.folder.network(), id), "/metrics");
        let start = format!("tallyport_replica_{name}{{");
        metrics.lines().find(|line| line.starts_with(&start))?.rsplit(' ').next()?.parse().ok()
    }

    #[track_caller]
    fn wait_until_all(&self, name: &str, holds: impl Fn(u64) -> bool) {
        let holds = |id| self.metric(id, name).is_some_and(&holds);
        eventually(name, || self.folder.replicas().all(holds));
    }

    fn verify(&self, operator: usize) -> (Option<i32>, Value) {
        let store = &self.stores[operator];
        let ran = self.scratch.run(&format!("archive verify --json --live --archive {store}"));
        (ran.code, ran.json())
    }

    /// Waits until every store has every decision.
    #[track_caller]
    fn wait_until_whole(&self) {
        for operator in 0..self.stores.len() {
            eventually(&format!("store {operator} is whole"), || {
                let (code, found) = self.verify(operator);
                code == Some(0)
                    && [0, 1].iter().all(|it| found["shards"][it]["anchor"]["unsealed"] == 0)
            });
        }
    }

    /// Puts these questions to every replica, which proves what it reads from its store to answer them.
    async fn ask_each(&self, questions: &[ToReplica]) {
        let credentials = self.folder.credentials().unwrap();
        let (links, _answers) = tcp::client(self.folder.network().clone(), &credentials);
        for id in self.folder.replicas() {
            questions.iter().for_each(|it| links.send(Peer::Replica(id), encode(it).into()));
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    fn repairs(&self) -> u64 {
        self.folder.replicas().filter_map(|id| self.metric(id, "archive_repairs_total")).sum()
    }

    fn archive(&self, operator: usize, shard: u16) -> Archive {
        let store = open_store(&self.stores[operator]).unwrap();
        Archive::new(store, self.folder.network().clone(), ShardId(shard))
    }
}

#[test]
fn commits_carry_on_and_nothing_is_lost_while_the_store_is_down_silent_or_slow() {
    let scratch = Scratch::new();
    let mut garage = Garage::start(&scratch, "garage");
    let operators = Operators::new(&scratch, [&garage; OPERATORS]);
    let _dev = scratch.dev("--no-gateways");
    let (mut load, replicas) = (Load::start(&operators.folder), scratch.replicas());
    load.commit(1_000);

    garage.kill();
    operators.wait_until_all("unarchived_bytes", |bytes| bytes > 3 * HISTORY_BYTES);
    operators.wait_until_all("archive_failures_total", |failures| failures > 0);
    assert_eq!(operators.verify(0).0, Some(3));
    for id in ["0-0", "1-4"].map(replica) {
        replicas.kill(id).unwrap();
        if id.shard == ShardId(0) {
            fs::remove_dir_all(operators.folder.replica_path(id).join("data")).unwrap();
        }
        replicas.restart(id).unwrap();
    }
    operators.wait_until_all("voting", |voting| voting == 1);
    load.commit(500);

    garage.restart();
    garage.signal(Signal::STOP);
    load.commit(1_000);
    garage.slow_down(Duration::from_millis(500));
    garage.signal(Signal::CONT);
    load.commit(1_000);
    load.stop();
    garage.slow_down(Duration::ZERO);

    operators.wait_until_whole();
    operators.wait_until_all("unarchived_bytes", |bytes| bytes == 0);
    load.assert_nothing_is_lost();
    scratch.json(&format!("archive export --live --archive {} --out all", operators.stores[0]), 0);
    let counts = "select count(*), sum(if(side = 'credit', amount, -amount)) from entries union all \
        select count(*), count(distinct id) from outcomes where outcome = 'committed'";
    let commits = load.commits();
    assert_eq!(query(&scratch, "all", counts), json!([[3 * commits, 0], [commits, commits]]));
}

#[test]
fn objects_that_are_corrupted_under_load_give_no_wrong_answer_and_are_repaired() {
    let scratch = Scratch::new();
    let [rotting, garage] = ["rotting", "garage"].map(|name| Garage::start(&scratch, name));
    let operators = Operators::new(&scratch, [&rotting, &garage, &garage]);
    let _dev = scratch.dev("--no-gateways");
    let (mut load, runtime) = (Load::start(&operators.folder), Runtime::new().unwrap());
    // Every replica has dropped these from its disk.
    let (old, kept) = (0..10, HISTORY_BYTES / (16 << 10));
    let archives =
        Vec::from_iter([0, 1, 2].map(|it| [0, 1].map(|shard| operators.archive(it, shard))));
    eventually("the old segments are only in the stores", || {
        let has = |it: &Archive| {
            runtime.block_on(it.list()).unwrap().gaps(&(0..old.end + 2 * kept)).count() == 0
        };
        archives.iter().flatten().all(has)
    });

    // Each segment stays sound in one store of the three.
    let mut spoiled = Vec::new();
    for (operator, archives) in (0..).zip(&archives) {
        for number in old.clone().filter(|number| number % 3 != operator) {
            spoiled.extend(archives.iter().map(|archive| runtime.block_on(spoil(archive, number))));
        }
    }
    load.commit(500);
    load.stop();
    load.assert_nothing_is_lost();
    // A forgery has true checksums, so reading the whole store finds it only in a sample.
    eventually("all that was spoiled is repaired", || {
        runtime.block_on(operators.ask_each(spoiled.as_flattened()));
        operators.repairs() >= spoiled.len() as u64
            && (0..3).all(|it| operators.verify(it).0 == Some(0))
    });
    operators.wait_until_whole();

    // The server notices this itself, and then fails every read of those objects.
    let (repairs, rotted) = (operators.repairs(), rotting.rot(b"tallyport segment"));
    assert!(rotted as u64 >= 2 * old.end);
    load.assert_nothing_is_lost();
    operators.wait_until_whole();
    assert!(operators.repairs() >= repairs + rotted as u64 / 2);
}

/// Returns questions for an id and an entry that the segment had.
async fn spoil(archive: &Archive, number: u64) -> [ToReplica; 2] {
    let (segment, name) = (archive.get(number).await.unwrap(), archive.segment_name(number));
    let mut blocks = segment.blocks(archive.network(), |_, _| true).unwrap();
    let (mut bytes, middle) = (segment.bytes().to_vec(), segment.bytes().len() / 2);
    match number % 5 {
        0 => bytes[middle] ^= 1,
        1 => bytes.truncate(middle),
        2 => bytes.clear(),
        3 => bytes = archive.get(number + 10).await.unwrap().bytes().to_vec(),
        _ => {
            let extracts = blocks.iter_mut().flat_map(|block| &mut block.entries.extracts);
            extracts.for_each(|extract| extract.movements[0].1.amount.0 += 1);
            bytes = Segment::build(archive.network(), number, &blocks, &[]).bytes().to_vec();
        }
    }
    let store = archive.store();
    let spoiling =
        if bytes.is_empty() { store.delete(&name) } else { store.put(&name, bytes.into()) };
    spoiling.await.unwrap();
    let extract = blocks.iter().find_map(|block| block.entries.extracts.first()).unwrap();
    let (series, after, until) = (extract.series, extract.first - 1, extract.first);
    let entry = EntriesRequest { series, after, until, wait: false, sequels: 0 };
    [ToReplica::Lookup(vec![blocks[0].decisions[0].key]), ToReplica::Entries(number, entry)]
}

#[test]
fn a_bucket_is_tried_before_it_is_chosen_and_its_keys_stay_in_one_private_file() {
    let scratch = Scratch::new();
    let garage = Garage::start(&scratch, "garage");
    let bucket = describe_bucket(&scratch, &garage, "dev", SECRET_KEY);
    describe_bucket(&scratch, &garage, "wrong", &SECRET_KEY.replace('5', "6"));
    let refused = format!("dev --port {} {ONE_SHARD} --archive wrong.toml", scratch.port());
    scratch.run(&refused).exits(2).says("403");
    assert!(!scratch.path("tallyport-dev").exists());

    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --archive dev.toml"));
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00", 0);
    eventually("the bucket has a backup", || scratch.run("archive verify").code == Some(0));
    let by_environment = format!(
        "AWS_ENDPOINT={} AWS_ALLOW_HTTP=true AWS_REGION={REGION} AWS_ACCESS_KEY_ID={ACCESS_KEY} \
         AWS_SECRET_ACCESS_KEY={SECRET_KEY} tallyport archive verify --archive s3://{BUCKET}/dev",
        garage.endpoint()
    );
    scratch.shell(&by_environment).exits(0);
    dev.end(Signal::TERM);

    let holders = scratch.shell(&format!("grep -rl {SECRET_KEY} tallyport-dev dev.log")).stdout;
    assert_eq!(holders, "tallyport-dev/archive.toml\n");
    assert_eq!(scratch.path(holders.trim()).metadata().unwrap().permissions().mode() & 0o77, 0);
    assert!(!scratch.path("tallyport-dev/archive").exists());
    let store = open_store(&bucket).unwrap();
    let trials = Runtime::new().unwrap().block_on(store.list("trial").try_collect::<Vec<_>>());
    assert_eq!(trials.unwrap(), []);
    scratch.run("dev --archive elsewhere").exits(2).says("does not keep its history in elsewhere");
}
