//! The log against a model, through crashes, power cuts and corruption.

mod support;

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use proptest::{collection::vec, prelude::*, sample::Index};
use support::{Driver, complete, poll, rng, stepped_disk};
use tallyport_store::{
    Disk, Log, LogConfig, MemoryDisk, Position, SECTOR_BYTES, StoreError, Writer,
};

const CONFIG: LogConfig =
    LogConfig { segment_bytes: 32 << 10, spare_segments: 2, buffer_bytes: 48 << 10 };

type Records = Vec<(Position, Bytes)>;

#[derive(Clone, Debug)]
enum Action {
    Append(usize),
    Sync,
    Prune(Index),
    Read(Index),
    Work(usize),
    /// Crashes, then crashes again after each of these numbers of steps of recovery.
    Crash {
        power_fails: bool,
        again: Vec<usize>,
    },
}

fn actions() -> impl Strategy<Value = Vec<Action>> {
    let size = prop_oneof![0..100usize, 4_060..4_080usize, 0..20_000usize, 0..100_000usize];
    let crash = (any::<bool>(), vec(0..20usize, 0..3));
    let action = prop_oneof![
        6 => size.prop_map(Action::Append),
        4 => Just(Action::Sync),
        1 => any::<Index>().prop_map(Action::Prune),
        1 => any::<Index>().prop_map(Action::Read),
        6 => (1..10usize).prop_map(Action::Work),
        2 => crash.prop_map(|(power_fails, again)| Action::Crash { power_fails, again }),
    ];
    vec(action, 0..120)
}

async fn replay(disk: MemoryDisk) -> Result<(Records, Option<(Log, Writer)>), StoreError> {
    let mut replay = Log::open(disk, CONFIG).await?.expect("there is a log");
    let mut records = Vec::new();
    while let Some(record) = replay.next().await? {
        records.push(record);
    }
    Ok((records, replay.finish().await?))
}

struct Model {
    rng: rand_chacha::ChaCha8Rng,
    disk: MemoryDisk,
    log: Log,
    driver: Driver,
    records: Records,
    /// How many of `records` are promised to be durable.
    promised: usize,
    /// Syncs under way, each with the number of records that it covers.
    syncs: Vec<(usize, BoxFuture<'static, ()>)>,
    pruned: Position,
}

impl Model {
    fn after(actions: Vec<Action>, seed: u64) -> Self {
        let disk = stepped_disk();
        let (log, writer) = complete(Log::create(disk.clone(), CONFIG)).unwrap();
        let (driver, pruned) = (Driver(writer.run().boxed()), log.end());
        let (records, syncs) = (Vec::new(), Vec::new());
        let mut model =
            Self { rng: rng(seed), disk, log, driver, records, promised: 0, syncs, pruned };
        actions.into_iter().for_each(|action| model.act(action));
        model
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Append(size) => {
                let mut record = vec![0; size];
                self.rng.fill_bytes(&mut record);
                self.records.push((self.log.append(&record), record.into()));
            }
            Action::Sync => self.syncs.push((self.records.len(), self.log.sync().boxed())),
            Action::Prune(_) | Action::Read(_) if self.records.is_empty() => {}
            Action::Prune(index) => {
                let position = index.get(&self.records).0;
                self.log.prune(position);
                self.pruned = self.pruned.max(position);
            }
            Action::Read(index) => {
                let (position, record) = index.get(&self.records);
                match self.driver.until(self.log.read(*position)).unwrap() {
                    Some(read) => assert!(read == record),
                    None => assert!(*position < self.pruned),
                }
            }
            Action::Work(steps) => self.driver.step(steps),
            Action::Crash { power_fails, again } => self.crash(power_fails, &again),
        }
        for (count, _) in self.syncs.extract_if(.., |(_, sync)| poll(sync, 1).is_some()) {
            self.promised = self.promised.max(count);
        }
    }

    fn crash(&mut self, power_fails: bool, again: &[usize]) {
        self.syncs.clear();
        self.disk =
            if power_fails { self.disk.lose_power(&mut self.rng) } else { self.disk.crash() };
        for &steps in again {
            poll(&mut replay(self.disk.clone()).boxed(), steps);
            self.disk = self.disk.lose_power(&mut self.rng);
        }
        let (records, opened) = complete(replay(self.disk.clone())).unwrap();
        let (log, writer) = opened.expect("a crash is not damage");
        self.assert_consecutive(&records);
        self.assert_kept(&records, self.promised);
        (self.promised, self.records) = (records.len(), records);
        self.pruned = self.pruned.min(log.end());
        (self.log, self.driver) = (log, Driver(writer.run().boxed()));
    }

    fn assert_consecutive(&self, replayed: &Records) {
        let Some((first, _)) = replayed.first() else { return };
        let skipped = self.records.partition_point(|(position, _)| position < first);
        assert!(self.records[skipped..].starts_with(replayed), "replay differs from the appends");
    }

    fn assert_kept(&self, replayed: &Records, count: usize) {
        for (position, _) in &self.records[..count] {
            let kept = replayed.iter().any(|(replayed, _)| replayed == position);
            assert!(kept || *position < self.pruned, "the record at {position:?} is lost");
        }
    }
}

proptest! {
    #[test]
    fn synced_records_survive_any_crashes_and_nothing_else_appears(
        actions in actions(),
        seed: u64,
    ) {
        Model::after(actions, seed).crash(true, &[]);
    }

    #[test]
    fn a_corrupt_byte_before_the_last_write_is_harmless_or_reported(
        actions in actions(),
        seed: u64,
        places in vec(any::<(Index, Index)>(), 8),
    ) {
        let mut model = Model::after(actions, seed);
        model.driver.until(model.log.sync());
        let before_last_write = model.records.len();
        model.act(Action::Append(SECTOR_BYTES));
        model.driver.until(model.log.sync());

        for (file, offset) in places {
            let disk = model.disk.copy();
            let (name, len) = file.get(&disk.files()).clone();
            assert!(disk.corrupt(&name, offset.index(len as usize) as u64));
            let (records, opened) = complete(replay(disk)).unwrap();
            model.assert_consecutive(&records);
            if opened.is_some() {
                model.assert_kept(&records, before_last_write);
            }
        }
    }
}

/// Without direct I/O such a write can still be read, and the next sync succeeds without making it.
#[test]
fn a_write_whose_sync_failed_outlasts_a_power_cut_once_it_has_been_replayed() {
    for (size, has_room) in
        [100, 10_000, 24_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut model = Model::after(vec![Action::Append(5_000)], 0);
        model.driver.until(model.log.sync());
        model.act(Action::Work(100));
        model.act(Action::Append(size));
        model.act(Action::Sync);
        model.disk.fail_syncs(true);
        poll(&mut model.driver.0, 100).expect("the writer stops");
        model.disk.fail_syncs(false);
        model.disk.fail_writeback();

        if !has_room {
            fill(&model.disk);
            model.disk = model.disk.crash();
            assert!(matches!(complete(replay(model.disk.clone())), Err(StoreError::Full { .. })));
            model.disk.set_capacity(None);
        }
        model.crash(false, &[]);
        assert_eq!(model.promised, 2);
        model.crash(true, &[]);
    }
}

#[test]
fn a_power_cut_that_garbles_what_a_replay_writes_takes_no_synced_record() {
    garble_replays(MemoryDisk::set_direct);
}

#[test]
fn a_garbled_replay_without_direct_io_takes_no_synced_record() {
    garble_replays(|_| {});
}

#[test]
fn a_garbled_replay_without_direct_io_or_room_takes_no_synced_record() {
    garble_replays(fill);
}

fn garble_replays(prepare: fn(&MemoryDisk)) {
    for steps in 0..30 {
        let mut model = Model::after(vec![Action::Append(5_000), Action::Sync], 0);
        model.act(Action::Work(100));
        assert_eq!(model.promised, 1);
        prepare(&model.disk);
        model.disk = model.disk.crash();
        poll(&mut replay(model.disk.clone()).boxed(), steps);
        model.disk = model.disk.lose_power_and_garble();
        model.disk.set_capacity(None);
        model.crash(false, &[]);
    }
}

/// The spoiled byte stands for a page that the cache has dropped, and that the disk never had.
#[test]
fn a_replay_keeps_its_last_write_as_it_read_it() {
    let mut model = Model::after(vec![Action::Append(100)], 0);
    model.driver.until(model.log.sync());
    model.act(Action::Append(5_000));
    model.driver.until(model.log.sync());
    model.promised = 2;
    let disk = model.disk.crash();
    let mut replay = complete(Log::open(disk.clone(), CONFIG)).unwrap().unwrap();
    while complete(replay.next()).unwrap().is_some() {}
    assert!(disk.corrupt("log-0000000000", 2 * SECTOR_BYTES as u64));
    assert!(complete(replay.finish()).unwrap().is_some());
    model.crash(true, &[]);
}

/// A segment that found too little room is left behind, and no layout names it.
#[test]
fn a_replay_on_a_full_disk_takes_its_room_from_a_segment_that_was_never_used() {
    let mut model = Model::after(vec![Action::Append(100), Action::Sync, Action::Work(100)], 0);
    complete(model.disk.allocate("log-0000000099", CONFIG.segment_bytes)).unwrap();
    fill(&model.disk);
    model.crash(false, &[]);
}

fn fill(disk: &MemoryDisk) {
    disk.set_capacity(Some(disk.files().iter().map(|(_, bytes)| bytes).sum()));
}
