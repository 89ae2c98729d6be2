//! The memory that false bytes can cost whoever reads them.
//!
//! Each test finds the lists in a true encoding by trial, and pads one at a time with the shortest
//! items that it will take. So a list that is added to a format is tried without being named here.
//!
//! A list that grows is counted twice while it is copied, so a peak may be nearly twice the room.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use futures::FutureExt;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{Archive, MemoryStore};
use tallyport_ledger::{Ledger, SnapshotError};
use tallyport_net::{MAX_CLIENT_FRAME_BYTES, MAX_FRAME_BYTES};
use tallyport_protocol::{
    AccountId, Action, Amount, Batch, Block, Certificate, Certified, CooperativeId, Delivery,
    Inputs, Leg, Manifest, Network, Opening, QUORUM, Receipt, Request, RequestId, Rules, ShardId,
    Transfer, Verified, decode, encode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::{backup::Findings, messages::PeerMessage};

const MIB: usize = 1 << 20;

/// The longest item that is tried.
const ITEM_BYTES: usize = 160;

/// Writes an item, given its number.
type Filler = fn(&mut [u8], u32);

/// Zeros, a commit, and an item with an ascending key.
const FILLERS: [Filler; 3] = [
    |_, _| {},
    |item, _| item[0] = 2,
    |item, number| _ = item.get_mut(2..6).map(|key| key.copy_from_slice(&number.to_le_bytes())),
];

/// The encoding with `count` more items in front, if the list's length is at `offset`.
fn pad(encoding: &[u8], offset: usize, item_bytes: usize, fill: Filler, count: u32) -> Vec<u8> {
    let (head, rest) = encoding.split_at(offset);
    let (length, tail) = rest.split_first_chunk().unwrap();
    let length = u32::from_le_bytes(*length).wrapping_add(count).to_le_bytes();
    let mut items = vec![0; item_bytes * count as usize];
    items.chunks_mut(item_bytes).zip(0..).for_each(|(item, number)| fill(item, number));
    [head, &length, &items, tail].concat()
}

/// The most memory that `read` takes for this encoding with any one list padded by `bytes`, or by a
/// part of that. `read` says whether what it is given is well formed.
fn worst_bytes(encoding: &[u8], bytes: usize, read: impl Fn(&[u8]) -> bool) -> usize {
    assert!(read(encoding));
    let mut peaks = Vec::new();
    let is_length = |&at: &usize| encoding[at] <= 2 && encoding[at + 1..][..3] == [0; 3];
    for offset in (0..encoding.len() - 3).filter(is_length) {
        let shapes = (1..=ITEM_BYTES).flat_map(|length| FILLERS.map(|fill| (length, fill)));
        let is_item = |&(length, fill): &(usize, Filler)| {
            [1, 2, 300].into_iter().all(|count| read(&pad(encoding, offset, length, fill, count)))
        };
        let Some((length, fill)) = shapes.into_iter().find(is_item) else { continue };
        for bytes in [bytes, bytes / 3, bytes / 9] {
            let padded = pad(encoding, offset, length, fill, (bytes / length) as u32);
            let peak = allocation_counter::measure(|| _ = read(&padded)).bytes_max as usize;
            peaks.push((peak, length, bytes));
        }
    }
    let (peak, length, bytes) = peaks.into_iter().max().expect("it has a list");
    println!("{} MiB of items of {length} bytes took {} MiB", bytes / MIB, peak / MIB);
    peak
}

/// A block with a transfer to another shard and a batch from it, and the state after that block.
fn busy_shard() -> (Arc<Network>, Arc<Block>, Ledger) {
    let opening = Opening::Generated { accounts_per_cooperative: 8, balance: Amount(100) };
    let rng = &mut StdRng::seed_from_u64(0);
    let (manifest, keys) = Manifest::generate(2, 2, opening, Rules::new(2, 8), 20_000, rng);
    let network = Arc::new(Network::new(manifest).unwrap());
    let legs = |owner| vec![Leg { account: AccountId::new(owner, 0), amount: Amount(1) }].into();
    let transfer = Transfer { debits: legs(0), credits: legs(1), ..Default::default() };
    let id = RequestId::new(1_000, rng);
    let request = Request::new(CooperativeId(0), id, 60_000, Action::Transfer(transfer));
    let requests = vec![request.sign(&network, |_| Some(&keys.cooperatives[0])).unwrap()];
    let batches = vec![Arc::new(Batch::default())];
    let delivery = Delivery {
        epoch: 0,
        source: ShardId(1),
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    };
    let inputs = Inputs {
        deliveries: vec![delivery],
        frames: keys.frames(&network, 1_000, requests),
        ..Inputs::default()
    };
    let mut ledger = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
    ledger.finalize(ledger.settled().execute(1, 1_000, Verified::vouched_by_quorum(&inputs)));
    (network, Arc::new(Block { header: ledger.header().clone(), inputs }), ledger)
}

fn worst_frame<T: BorshSerialize + BorshDeserializeBounded>(message: T, bytes: usize) -> usize {
    worst_bytes(&encode(&message), bytes, |frame| decode::<T>(frame).is_ok())
}

#[test]
fn a_false_snapshot_takes_under_280_mib_for_60() {
    let (network, block, ledger) = busy_shard();
    let read = |snapshot: &[u8]| {
        let restored = Ledger::restore(network.clone(), block.header.clone(), snapshot);
        !matches!(restored, Err(SnapshotError::Decode(_)))
    };
    assert!(worst_bytes(&ledger.snapshot(), 60 * MIB, read) < 280 * MIB);
}

#[test]
fn a_replicas_frame_takes_under_five_times_its_size() {
    let (_, block, _) = busy_shard();
    let to_client = worst_frame(ToClient::Block(0, block.clone()), MAX_FRAME_BYTES);
    let to_peer = worst_frame(PeerMessage::Chain(vec![(block, None)]), MAX_FRAME_BYTES);
    assert!(to_client.max(to_peer) < 5 * MAX_FRAME_BYTES);
}

#[test]
fn a_clients_frame_takes_under_twice_its_smaller_room() {
    let submit = encode(&ToReplica::Frames(busy_shard().1.inputs.frames.clone()));
    let read = |frame: &[u8]| ToReplica::from_frame(frame).is_ok();
    assert!(worst_bytes(&submit, MAX_CLIENT_FRAME_BYTES, read) < 5 * MAX_CLIENT_FRAME_BYTES);
}

#[test]
fn a_false_receipt_takes_under_three_times_its_size() {
    let request = busy_shard().1.inputs.requests().next().unwrap().request.clone();
    let file = Receipt { request, proofs: Vec::new() }.to_file();
    assert!(worst_bytes(&file, 17 * MIB, |file| Receipt::from_file(file).is_ok()) < 3 * 17 * MIB);
}

/// It has a true certificate, and then nothing but empty lists of accounts.
#[test]
fn a_false_snapshot_in_a_store_takes_under_six_times_its_size() {
    let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
    let rng = &mut StdRng::seed_from_u64(0);
    let (manifest, keys) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
    let network = Arc::new(Network::new(manifest).unwrap());
    let header = Ledger::genesis(network.clone(), ShardId(0), None).unwrap().header().clone();
    let vote = header.finalize_vote().digest(&network);
    let signatures = std::array::from_fn(|index| keys.replicas[index].sign(&vote));
    let certificate = Certificate { signers: (1 << QUORUM) - 1, signatures };
    let certified = Certified { header, certificate };
    certified.verify(&network, ShardId(0), rng).unwrap();
    let forged = [encode(&(certified, 10 * MIB as u32)), vec![0; 40 * MIB]].concat();
    let archives = [Archive::new(Arc::new(MemoryStore::default()), network, ShardId(0))];
    let name = archives[0].name("backup/snapshot-000000000000");
    archives[0].store().put(&name, forged.into()).now_or_never().unwrap().unwrap();

    let read = || {
        let findings = Findings::of(&archives, rng).now_or_never().unwrap().unwrap();
        assert_eq!(findings.spoiled, [name]);
    };
    let taken = allocation_counter::measure(read).bytes_max as usize;
    assert!(taken < 6 * 40 * MIB, "it took {} MiB", taken / MIB);
}
