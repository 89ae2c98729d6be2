//! Every block that an earlier release logged is executed again, and must come to the same header.
//!
//! A rolling upgrade runs this program beside the ones that recorded `cli/tests/format-2` and `format-3`. So a failure
//! here means that a rule or a hash of that format has changed, and that the change needs a later one.

use std::{collections::HashMap, fs, path::Path, process::Command, sync::Arc};

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Block, Certified, Digest, Network, ShardId, Verified, decode, decode_first, encode,
};
use tallyport_store::MemoryDisk;

use crate::upgrades::stopped::{BLOCK, load, records};

#[tokio::test]
async fn the_logs_of_format_2_replay_to_the_same_headers_and_snapshots() {
    for dates in replay(2, 2).await {
        assert!(dates.len() > 100 && !dates.is_sorted(), "the date must step back");
    }
}

#[tokio::test]
async fn the_logs_of_format_3_replay_to_the_same_headers_and_snapshots() {
    let shards = replay(3, 8).await;
    assert!(shards.len() == 3 && shards.iter().all(|dates| dates.len() > 30));
}

/// Replays the fixture of a format, and returns the dates of each shard's blocks.
async fn replay(format: u8, epoch: u32) -> Vec<Vec<u64>> {
    let fixture =
        format!("{}/../cli/tests/format-{format}/network.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xJf", &fixture, "--exclude=gateways"]);
    assert!(tar.current_dir(&scratch).status().unwrap().success());
    let folder = scratch.path().join("tallyport-dev");
    let network = Network::from_toml(&fs::read_to_string(folder.join("network.toml")).unwrap());
    let network = Arc::new(network.unwrap());
    assert_eq!((network.format(), network.epoch()), (format.into(), epoch));
    let mut dates = Vec::new();

    for shard in network.shards() {
        let (chain, mut snapshots) =
            read_shard(&folder, shard, network.addition_of(shard).is_some()).await;
        dates.push(Vec::from_iter(chain.iter().map(|it| it.header.time_ms)));

        let mut ledger = Ledger::genesis(network.clone(), shard, None).unwrap();
        for Block { header, inputs } in &chain {
            let inputs = Verified::vouched_by_quorum(inputs);
            let draft = ledger.settled().execute(header.view, header.time_ms, inputs);
            assert_eq!(draft.header(), header);
            ledger.finalize(draft);
            // Whatever a snapshot lacks would show in the next header.
            let snapshot = ledger.snapshot();
            ledger = Ledger::restore(network.clone(), header.clone(), &snapshot).unwrap();
            if let Some(recorded) = snapshots.remove(&header.digest()) {
                assert!(snapshot == recorded, "the snapshot of block {} differs", header.height);
            }
        }
        assert!(snapshots.is_empty());
        ledger.position().unwrap();
    }
    dates
}

/// The longest chain in a shard's logs, and its replicas' snapshots by their blocks.
async fn read_shard(
    folder: &Path,
    shard: ShardId,
    is_added: bool,
) -> (Vec<Block>, HashMap<Digest, Vec<u8>>) {
    let (mut blocks, mut snapshots) = (HashMap::new(), HashMap::new());
    for replica in shard.replicas() {
        let (data, disk) = (folder.join(format!("replicas/{replica}/data")), MemoryDisk::new());
        load(&disk, &data).await;
        for record in records(disk).await.iter().filter_map(|it| it.strip_prefix(&[BLOCK])) {
            let block: Block = decode(record).unwrap();
            assert_eq!(
                (encode(&block), block.inputs.digest()),
                (record.into(), block.header.inputs)
            );
            blocks.insert(block.header.digest(), block);
        }
        // The added shard is too young to have one.
        if is_added {
            continue;
        }
        let mut snapshot = &fs::read(data.join("snapshot")).unwrap()[..];
        let certified: Certified = decode_first(&mut snapshot).unwrap();
        snapshots.insert(certified.header.digest(), snapshot.to_vec());
    }
    let mut next = blocks
        .values()
        .max_by_key(|it| (it.header.height, it.header.view))
        .unwrap()
        .header
        .digest();
    let mut chain = Vec::new();
    while let Some(block) = blocks.remove(&next) {
        next = chain.push_mut(block).header.parent;
    }
    chain.reverse();
    (chain, snapshots)
}
