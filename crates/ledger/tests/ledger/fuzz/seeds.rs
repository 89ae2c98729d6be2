//! Valid inputs for each target, cut at the boundaries of their fields.

use std::io;

use borsh::BorshSerialize;
use tallyport_protocol::{
    AccountId, Block, CooperativeId, Evidence, Inputs, Receipt, ShardId, SignedRequest, encode,
    wire::{Chunk, ChunkRequest, EntriesRequest, Excerpt, Status, ToClient, ToReplica},
};

use super::targets::{self, ADDED, ALL_KEYS, GROWN, Target, VICTIM, WORLD};

/// An input in pieces: each number, tag, length prefix and digest, or each word of a text.
pub type Fields = Vec<Vec<u8>>;

/// Makes a target's valid inputs.
pub type Seeds = fn() -> Vec<Fields>;

/// Every target, with its name and its seeds.
pub const TARGETS: [(&str, Target, Seeds); 13] = [
    ("to_replica", targets::to_replica, questions),
    ("to_client", targets::to_client, answers),
    ("history", targets::history, history),
    ("receipt", targets::receipt, receipts),
    ("network", targets::network, || vec![words(&WORLD.network.to_toml())]),
    ("opening", targets::opening, || vec![words("account,balance\n0:0,100\n1:63,0\n\"0:9\", 7\n")]),
    ("names", targets::names, names),
    ("snapshot", targets::snapshot, snapshots),
    ("slice", targets::slice, slices),
    ("booked", targets::booked, || vec![fields(&GROWN.slice(ShardId(1), ADDED))]),
    ("block", targets::block, blocks),
    ("requests", targets::requests, requests),
    ("previews", targets::previews, || vec![fields(&previews())]),
];

/// Borsh writes each field with a call of its own, so a writer learns the structure for free.
fn fields(value: &impl BorshSerialize) -> Fields {
    struct Cutter(Fields);
    impl io::Write for Cutter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.push(bytes.to_vec());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut cutter = Cutter(Vec::new());
    value.serialize(&mut cutter).unwrap();
    cutter.0
}

fn words(text: &str) -> Fields {
    let alike = |a: &u8, b: &u8| a.is_ascii_alphanumeric() && b.is_ascii_alphanumeric();
    text.as_bytes().chunk_by(alike).map(<[u8]>::to_vec).collect()
}

fn questions() -> Vec<Fields> {
    let signed = Vec::from_iter(WORLD.named.values().take(4).cloned());
    let pair = WORLD.frames(&["unsent", "closes"].map(|it| WORLD.named[it].clone())).remove(0);
    let questions = [
        ToReplica::Lookup(signed.iter().map(|signed| signed.request.key).collect()),
        ToReplica::Frames(WORLD.frames(&[WORLD.named["unsent"].clone()])),
        ToReplica::Frames(WORLD.frames(&signed)),
        ToReplica::Frames(vec![pair.only(&WORLD.network, |place, _| place == 0)]),
        ToReplica::Follow(true),
        ToReplica::Read { serial: 1, account: AccountId::new(0, 0), min_height: 2 },
        ToReplica::Entries(
            1,
            EntriesRequest {
                series: CooperativeId(0).into(),
                after: 2,
                until: 9,
                wait: true,
                sequels: 0,
            },
        ),
        ToReplica::Status(1),
        ToReplica::OnceKeys { serial: 1, range: ALL_KEYS, min_height: 2 },
        ToReplica::Snapshot(1, ChunkRequest::Start { min_height: 2 }),
        ToReplica::Snapshot(1, ChunkRequest::Continue { height: 2, offset: 3 }),
    ];
    questions.iter().map(fields).collect()
}

fn answers() -> Vec<Fields> {
    let (tip, key) = (WORLD.tip(VICTIM), WORLD.named["paid"].request.key);
    let proof = receipt("paid").proofs.remove(0);
    let chunk = Chunk { certified: tip.clone(), total_bytes: 9, offset: 6, bytes: vec![1, 2, 3] };
    let extracts = Vec::from_iter(WORLD.extract(CooperativeId(0), 1));
    let busiest = WORLD.history.iter().flatten().max_by_key(|it| it.decisions.len()).unwrap();
    let groups = busiest.tree().groups(&busiest.decisions, |_| true).collect();
    let books = WORLD.ledgers[VICTIM.index()].prove_books(&tip.certificate);
    let answers = [
        ToClient::Entries(
            1,
            Excerpt { latest: WORLD.entry_count(CooperativeId(0)), extracts }.into(),
        ),
        ToClient::EntriesGone(1, 2),
        ToClient::OnceKeys(
            1,
            WORLD.ledgers[VICTIM.index()]
                .prove_once_keys(ALL_KEYS, &tip.certificate)
                .unwrap()
                .into(),
        ),
        ToClient::Decisions { finality: proof.finality, proofs: vec![proof.decision] },
        ToClient::Balance(1, WORLD.balance_proof(AccountId::new(0, 0)).into()),
        ToClient::Balance(1, WORLD.balance_proof(AccountId::new(4, 63)).into()),
        ToClient::Listing(
            1,
            WORLD.ledgers[0]
                .prove_listing(AccountId::new(0, 0), &WORLD.tip(ShardId(0)).certificate)
                .unwrap()
                .into(),
        ),
        ToClient::Status(
            1,
            Status { tip: Some(tip.clone()), view: 2, voting: true, ..Status::default() }.into(),
        ),
        ToClient::Snapshot(1, chunk.into()),
        ToClient::TooOld(vec![key]),
        ToClient::Never(vec![key]),
        ToClient::Groups { finality: busiest.finality.clone(), groups },
        ToClient::Pong(1, 2, Some(books.into())),
        ToClient::Unavailable(1),
    ];
    answers.iter().map(fields).collect()
}

fn history() -> Vec<Fields> {
    WORLD.history.iter().flatten().filter(|b| !b.decisions.is_empty()).map(fields).collect()
}

/// A receipt whose first proof is final through a descendant.
fn receipt(name: &str) -> Receipt {
    let mut receipt = WORLD.receipt(&WORLD.named[name].request);
    let finality = &mut receipt.proofs[0].finality;
    let header = finality.header().clone();
    let child = &WORLD.history[header.shard.index()][header.height as usize];
    (finality.ancestors, finality.certified) = (vec![header], child.finality.certified.clone());
    receipt
}

fn receipts() -> Vec<Fields> {
    let file = |receipt: Receipt| {
        let magic = receipt.to_file().strip_suffix(&encode(&receipt)[..]).unwrap().to_vec();
        [vec![magic], fields(&receipt)].concat()
    };
    ["paid", "failed", "opened"].map(receipt).map(file).to_vec()
}

fn names() -> Vec<Fields> {
    let (id, secret) = (WORLD.named["paid"].request.key.id, WORLD.keys.auditor.reveal());
    ["12.50", "17:40021", "3-6", &id.to_string(), &secret].map(words).to_vec()
}

/// A snapshot's types are the ledger's own, so it is cut blindly, at several widths.
fn snapshots() -> Vec<Fields> {
    let snapshot = WORLD.ledgers[VICTIM.index()].snapshot();
    [1, 4, 8].map(|width| snapshot.chunks(width).map(<[u8]>::to_vec).collect()).to_vec()
}

fn slices() -> Vec<Fields> {
    let [one, two] = [1, 2].map(|source| WORLD.slice(ShardId(source), VICTIM));
    let cut = one.trimmed(one.delivery.first + 1, 1).unwrap();
    [one, two, cut].iter().map(fields).collect()
}

fn blocks() -> Vec<Fields> {
    let slices = [1, 2].map(|source| WORLD.slice(ShardId(source), VICTIM));
    let requests = ["unsent", "closes", "paid"].map(|name| WORLD.named[name].clone()).to_vec();
    let header = WORLD.draft(VICTIM, &[], &requests, &slices).unwrap().header().clone();
    let (deliveries, proofs): (_, Vec<_>) =
        slices.map(|s| (s.delivery, Evidence::from(s.proof))).into_iter().unzip();
    let inputs = Inputs {
        amendment: None,
        deliveries,
        frames: WORLD.frames(&requests),
        previews: previews(),
        nonces: vec![[7; 16]],
        ahead_ms: 0,
        stale_view: 1,
        stopwatch_ms: Some(1),
        salt: Default::default(),
    };
    vec![fields(&(Block { header, inputs }, proofs))]
}

fn previews() -> Vec<SignedRequest> {
    WORLD.named.values().cloned().collect()
}

fn requests() -> Vec<Fields> {
    let bodies = |names: &[&str]| {
        fields(&Vec::from_iter(names.iter().map(|name| &WORLD.named[*name].request)))
    };
    vec![bodies(&["unsent"]), bodies(&["closes"]), bodies(&["unsent", "closes", "yes"])]
}
