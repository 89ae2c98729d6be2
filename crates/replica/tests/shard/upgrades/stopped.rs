//! The disks of a shard that release 0.1.0 ran, as they were at a moment of the test's choosing.
//!
//! They are shard 0 of the network in `cli/tests/format-1`, whose logs go back to genesis. The start of
//! each log is what a power cut at an earlier moment would have left, with the engine's real journal.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use bytes::Bytes;
use tallyport_archive::MemoryStore;
use tallyport_protocol::{
    Certificate, Certified, Digest, Header, Keyring, Network, REPLICAS, decode_first,
};
use tallyport_store::{Disk, Log, LogConfig, MemoryDisk};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../cli/tests/format-1/network.tar.xz");

/// The first bytes of the log's records.
pub const BLOCK: u8 = 0;
const FINAL: u8 = 1;
const JOURNAL: u8 = 2;
const NOTARIZED: u8 = 4;

pub type Disks = [Arc<MemoryDisk>; REPLICAS];

pub struct Stopped {
    pub network: Network,
    pub keyring: Keyring,
    /// This and the disks are as the kill left them.
    pub store: Arc<MemoryStore>,
    disks: Disks,
    logs: Vec<Vec<Bytes>>,
}

impl Stopped {
    pub async fn unpack() -> Self {
        let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xJf", FIXTURE, "--exclude=gateways", "--exclude=1-?/data"]);
        assert!(tar.current_dir(&scratch).status().unwrap().success());
        let folder = scratch.path().join("tallyport-dev");
        let text = |name: String| fs::read_to_string(folder.join(name)).unwrap();
        let network = Network::from_toml(&text("network.toml".into())).unwrap();
        let key = |name| text(name).parse().unwrap();
        let ids = network.manifest().replicas.iter().map(|it| it.id);
        let keyring = Keyring {
            auditor: key("auditor.key".into()),
            cooperatives: (0..4).map(|it| key(format!("cooperatives/{it}.key"))).collect(),
            replicas: ids.map(|id| key(format!("replicas/{id}/key"))).collect(),
        };
        let (disks, mut logs) = (Disks::default(), Vec::new());
        for (index, disk) in disks.iter().enumerate() {
            load(disk, &folder.join(format!("replicas/0-{index}/data"))).await;
            logs.push(records(disk.copy()).await);
        }
        let (store, archive) = (Arc::new(MemoryStore::default()), folder.join("archive"));
        for file in files(&archive) {
            let name = file.strip_prefix(&archive).unwrap().to_str().unwrap();
            store.objects().insert(name.to_owned(), fs::read(&file).unwrap().into());
        }
        Self { network, keyring, store, disks, logs }
    }

    pub fn as_killed(&self) -> Disks {
        self.disks.each_ref().map(|disk| Arc::new(disk.copy()))
    }

    /// The blocks that decided something and got a certificate of their own, oldest first.
    pub fn deciding_blocks(&self) -> Vec<Certified> {
        let headers = Vec::from_iter(self.logs[0].iter().filter_map(|it| header(it)));
        let finals = self.logs[0].iter().filter_map(|record| {
            let (_view, block, certificate): (u64, Digest, Certificate) = fields(record, FINAL)?;
            let header = headers.iter().find(|it| it.digest() == block)?.clone();
            let parent = headers.iter().find(|it| it.digest() == header.parent)?;
            (parent.decided < header.decided).then_some(Certified { header, certificate })
        });
        let mut finals = Vec::from_iter(finals);
        finals.dedup();
        finals
    }

    /// The disks at the moment when this certificate's five votes have left, and nobody has it yet.
    /// Whoever had no part in the block has not heard of it.
    pub async fn just_before(&self, Certified { header, certificate }: &Certified) -> Disks {
        let notarization = |record: &Bytes| {
            let (view, _parent, _block, it): (u64, u64, Digest, Certificate) =
                fields(record, NOTARIZED)?;
            (view == header.view).then_some(it.signers)
        };
        let notarizers = self.logs.iter().flatten().filter_map(notarization).fold(0, |a, b| a | b);
        let mut disks = Disks::default();
        for (index, log) in self.logs.iter().enumerate() {
            let vote_after =
                |at: usize| at + 1 + log[at..].iter().position(|it| it[0] == JOURNAL).unwrap();
            let block = self.position(index, header.height);
            let end = if certificate.signers & (1 << index) != 0 {
                let notarized = log.iter().position(|it| notarization(it).is_some()).unwrap();
                vote_after(notarized.max(vote_after(block)))
            } else if notarizers & (1 << index) != 0 {
                vote_after(block)
            } else {
                block
            };
            disks[index] = with_log(&self.disks[index], &log[..end]).await;
        }
        disks
    }

    /// One replica's disk before it had heard of the block at this height.
    pub async fn one_before(&self, index: u8, height: u64) -> Arc<MemoryDisk> {
        let index = usize::from(index);
        with_log(&self.disks[index], &self.logs[index][..self.position(index, height)]).await
    }

    fn position(&self, index: usize, height: u64) -> usize {
        self.logs[index]
            .iter()
            .position(|it| header(it).is_some_and(|it| it.height >= height))
            .unwrap()
    }

    /// A disk that has all its votes and no block, like one whose snapshot is lost.
    pub async fn without_blocks(&self, disk: &MemoryDisk) -> Arc<MemoryDisk> {
        let mut log = records(disk.copy()).await;
        log.retain(|record| record[0] != BLOCK);
        with_log(disk, &log).await
    }
}

/// A disk with this one's identity, and nothing else but this log.
async fn with_log(original: &MemoryDisk, records: &[Bytes]) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    disk.replace("identity", original.read("identity").await.unwrap().unwrap()).await.unwrap();
    let config = LogConfig { segment_bytes: 256 << 10, ..LogConfig::default() };
    let (log, writer) = Log::create(disk.clone(), config).await.unwrap();
    records.iter().for_each(|record| _ = log.append(record));
    writer.run_beside(log.sync()).await.unwrap();
    disk
}

fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flat_map(|entry| files(&entry.unwrap().path())).collect()
}

pub async fn load(disk: &MemoryDisk, folder: &Path) {
    for file in files(folder) {
        let name = file.file_name().unwrap().to_str().unwrap();
        disk.replace(name, fs::read(&file).unwrap().into()).await.unwrap();
    }
}

pub async fn records(disk: MemoryDisk) -> Vec<Bytes> {
    let mut replay = Log::open(disk, LogConfig::default()).await.unwrap().unwrap();
    let mut records = Vec::new();
    while let Some((_, record)) = replay.next().await.unwrap() {
        records.push(record);
    }
    records
}

fn header(record: &[u8]) -> Option<Header> {
    fields(record, BLOCK)
}

pub fn fields<T: borsh::BorshDeserializeBounded>(record: &[u8], kind: u8) -> Option<T> {
    decode_first(&mut record.strip_prefix(&[kind])?).ok()
}
