//! The entry points of fuzzing, shared with cargo-fuzz in `testing/fuzz/`.
//!
//! Each takes any bytes. None may panic; what decodes must have no other encoding; and what
//! verifies must be something that really happened in [`WORLD`].

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, BalanceProof, Block, BlockDecisions, Certified, Change, CooperativeId, CountProof,
    DecisionProof, Evidence, ExtractProof, Finality, Frame, Manifest, Network, OnceKey, OnceName,
    OnceRange, OnceTable, OpeningBalances, Receipt, ReplicaId, Request, RequestId, SecretKey,
    ShardId, SignatureBatch, SignedRequest, Slice, decode, encode,
    wire::{ToClient, ToReplica},
};

use crate::harness::{
    World,
    council::{LIMITS, step, with_charter},
    manifest, rng,
};

/// Takes any bytes, and says whether they were accepted.
pub type Target = fn(&[u8]) -> bool;

/// The shard that is given slices, blocks and snapshots.
pub const VICTIM: ShardId = ShardId(0);

/// Every once-key of cooperative 0's payments.
pub const ALL_KEYS: OnceRange = OnceRange {
    cooperative: CooperativeId(0),
    table: OnceTable::Payments,
    first: OnceKey { name: OnceName([0; 16]), line: 0 },
    last: OnceKey { name: OnceName([u8::MAX; 16]), line: u64::MAX },
};

/// A network caught in the middle of things. Every kind of message is on its way to [`VICTIM`].
pub static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut world = World::with(|manifest| {
        manifest.rules.remembered_ids = 2;
        with_charter(manifest, LIMITS);
    });
    world.copy(4, VICTIM.0).play(
        "
        send paid 0:0=5 1:0=5 -> 2:0=10
        send failed 0:0=5 -> 1:10=5
        send opened open 0:30
        sign keyed 0:9=1 -> 3:9=1
        once keyed rent also tax after failed
        submit keyed
        settle
        send commits 1:1=10 0:1=10 -> 3:2=20
        send aborts 1:2=10 0:2=10 -> 2:10=20
        deliver 1>0 1>2 0>1 2>1
        wait 400
        block 1
        send yes 0:3=10 1:3=10 -> 4:0=20
        send no 3:0=10 -> 2:11=10
        sign soon 2:5=1 0:6=1 -> 2:6=2
        preview soon
        send - freeze 0:8
        deliver 0>1 0>2
        send early 0:5=5 2:4=5 -> 2:5=10
        preview early
        send told 1:5=10 -> 0:30=10
        preview told
        sign asks 2:1=10 -> 0:2=10
        insist asks
        submit asks
        send draws 2:7=1 0:7=1 -> 2:6=2
        send - freeze 2:8
        sign unsent 0:4=10 1:4=10 -> 2:4=15 3:4=5
        once unsent wages line 1 under keyed of payrolls
        sign closes close 0:30
        send - freeze 4:8
        ",
    );
    world
        .try_step(1, step(&world.amendment(0, Change::Move { cooperative: CooperativeId(4) })))
        .unwrap();
    let proof = world.ledgers[1].prove_books(&world.tip(ShardId(1)).certificate);
    world.network = world.network.proved_by(proof).into();
    world
});

/// Decodes, and checks that these bytes are the value's only encoding.
fn canonical<T: BorshDeserializeBounded + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

fn is_signed(frame: &Frame) -> bool {
    let (mut batch, frames) = (SignatureBatch::default(), std::slice::from_ref(frame));
    let verifies = Frame::check_each(frames, &WORLD.network, frame.home, None, &mut batch).is_ok()
        && batch.verify(&mut rng());
    let is_genuine = |signed| WORLD.named.values().any(|genuine| genuine == signed);
    assert!(!verifies || frame.requests().all(is_genuine), "forged request");
    verifies
}

fn is_certified(certified: &Certified) -> bool {
    let verifies = certified.verify(&WORLD.network, certified.header.shard, &mut rng()).is_ok();
    let mut blocks = WORLD.history.iter().flatten();
    assert!(!verifies || blocks.any(|b| b.finality.certified == *certified), "forged header");
    verifies
}

fn is_decided(finality: &Finality, proof: &DecisionProof) -> bool {
    let header = finality.header();
    let verifies = proof.check(header).is_ok()
        && finality.check_chain().is_ok()
        && is_certified(&finality.certified);
    assert!(!verifies || WORLD.decisions(header.shard).any(|d| *d == proof.decision));
    verifies
}

fn is_a_balance(proof: &BalanceProof) -> bool {
    let accounts = (0..7).flat_map(|c| [0, 9, 30, 63, 64].map(|member| AccountId::new(c, member)));
    let proved = accounts.filter_map(|id| Some((id, proof.check(&WORLD.network, id).ok()?)));
    let proved = Vec::from_iter(proved);
    let verifies = !proved.is_empty() && is_certified(&proof.certified);
    if verifies && proof.certified == *WORLD.tip(proof.certified.header.shard) {
        assert!(proved.iter().all(|&(id, account)| WORLD.account(id) == account), "forged balance");
    }
    verifies
}

fn is_a_count(proof: &CountProof) -> bool {
    let whose = CooperativeId(0);
    let verifies = proof.check(&WORLD.network, whose).is_ok() && is_certified(&proof.certified);
    let is_latest = proof.certified == *WORLD.tip(VICTIM);
    assert!(!verifies || !is_latest || *proof == WORLD.entry_count(whose), "forged count");
    verifies
}

fn is_an_extract(proof: &ExtractProof) -> bool {
    let verifies = proof.check().is_ok() && is_certified(&proof.finality.certified);
    let genuine = || WORLD.extract(proof.extract.series, proof.extract.first);
    assert!(!verifies || genuine().is_some_and(|g| g.extract == proof.extract), "forged entry");
    verifies
}

/// What a client sends.
pub fn to_replica(bytes: &[u8]) -> bool {
    match canonical(bytes) {
        Some(ToReplica::Frames(frames)) => frames.iter().all(is_signed),
        other => other.is_some(),
    }
}

/// What a replica answers.
pub fn to_client(bytes: &[u8]) -> bool {
    match canonical::<ToClient>(bytes).and(ToClient::from_frame(bytes).ok()) {
        Some(ToClient::Decisions { finality, proofs }) => {
            proofs.iter().all(|proof| is_decided(&finality, proof))
        }
        Some(ToClient::Balance(_, proof)) => is_a_balance(&proof),
        Some(ToClient::Listing(_, proof)) => {
            let listed = proof.check(&WORLD.network, AccountId::new(0, 0));
            let verifies = listed.is_ok() && is_a_count(&proof.count);
            if verifies && proof.count.certified == *WORLD.tip(VICTIM) {
                let own =
                    WORLD.ledgers[VICTIM.index()].accounts().filter(|it| it.0.cooperative.0 == 0);
                assert_eq!(
                    listed,
                    Ok(own.map(|(id, it)| (id.member, it)).collect()),
                    "forged list"
                );
            }
            verifies
        }
        Some(ToClient::OnceKeys(_, proof)) => {
            let page = proof.check(&WORLD.network, ALL_KEYS);
            let verifies = page.is_ok() && is_a_count(&proof.count);
            if verifies && proof.count.certified == *WORLD.tip(VICTIM) {
                let own = WORLD.ledgers[VICTIM.index()]
                    .once_records(ALL_KEYS.cooperative, ALL_KEYS.table);
                assert_eq!(page.map(|it| it.records), Ok(own.collect()), "forged once-keys");
            }
            verifies
        }
        Some(ToClient::Entries(_, excerpt)) => {
            is_a_count(&excerpt.latest) && excerpt.extracts.iter().all(is_an_extract)
        }
        Some(ToClient::Status(_, status)) => status.tip.iter().all(is_certified),
        Some(ToClient::Pong(_, _, Some(books))) => {
            let verifies = books.offset_ms().is_ok() && is_certified(&books.certified);
            let genuine = WORLD.ledgers[VICTIM.index()].prove_books(&books.certified.certificate);
            let is_latest = books.certified == genuine.certified;
            assert!(!verifies || !is_latest || *books == genuine, "forged clock");
            verifies
        }
        Some(ToClient::Snapshot(_, chunk)) => is_certified(&chunk.certified),
        other => other.is_some(),
    }
}

/// A block of history from a peer.
pub fn history(bytes: &[u8]) -> bool {
    let Some(block) = canonical::<BlockDecisions>(bytes) else { return false };
    let (shard, batch) = (block.finality.header().shard, &mut Default::default());
    let is_sound = block.check(&WORLD.network, shard, batch).is_ok();
    let tree = block.tree();
    let BlockDecisions { finality, decisions, .. } = block;
    (0..decisions.len()).all(|at| is_decided(&finality, &DecisionProof::new(&decisions, &tree, at)))
        && is_sound
}

/// A receipt file.
pub fn receipt(bytes: &[u8]) -> bool {
    let Ok(receipt) = Receipt::from_file(bytes) else { return false };
    assert_eq!(receipt.to_file(), bytes);
    let Ok(outcome) = receipt.verify(&WORLD.network, &mut rng()) else { return false };
    assert!(receipt.proofs.iter().all(|proof| is_decided(&proof.finality, &proof.decision)));
    assert!(WORLD.named.values().any(|genuine| genuine.request == receipt.request));
    assert_eq!(WORLD.outcome(receipt.request.key), Some(outcome), "forged outcome");
    true
}

/// `network.toml`.
pub fn network(bytes: &[u8]) -> bool {
    let Ok(network) = Network::from_toml(&String::from_utf8_lossy(bytes)) else { return false };
    assert_eq!(network.rules(), WORLD.network.rules());
    assert_eq!(Network::from_toml(&network.to_toml()).unwrap().manifest(), network.manifest());
    true
}

/// A file of opening balances, and the genesis made from it.
pub fn opening(bytes: &[u8]) -> bool {
    let Ok(balances) = OpeningBalances::from_csv(bytes) else { return false };
    static ONE_SHARD: LazyLock<Manifest> = LazyLock::new(|| manifest(1).0);
    let manifest = Manifest { opening: balances.opening(), ..ONE_SHARD.clone() };
    let network = Arc::new(Network::new(manifest).unwrap());
    let Ok(ledger) = Ledger::genesis(network.clone(), VICTIM, Some(&balances)) else {
        return false;
    };
    assert_eq!(ledger.position().unwrap().balances, network.genesis().total.0.into());
    true
}

/// What people type.
pub fn names(bytes: &[u8]) -> bool {
    fn reads_back<T: std::str::FromStr + ToString + PartialEq>(text: &str) -> bool {
        let value = text.parse::<T>().ok();
        value
            .inspect(|value| assert!(value.to_string().parse().is_ok_and(|v: T| v == *value)))
            .is_some()
    }
    let text = String::from_utf8_lossy(bytes);
    reads_back::<tallyport_protocol::Decimal>(&text)
        | reads_back::<AccountId>(&text)
        | reads_back::<ReplicaId>(&text)
        | reads_back::<RequestId>(&text)
        | text.parse::<SecretKey>().is_ok()
}

/// A snapshot from a peer.
pub fn snapshot(bytes: &[u8]) -> bool {
    let genuine = &WORLD.ledgers[VICTIM.index()];
    let restored = Ledger::restore(WORLD.network.clone(), genuine.header().clone(), bytes);
    assert!(restored.is_err() || bytes == genuine.snapshot(), "forged snapshot");
    restored.is_ok()
}

/// A slice from another shard. If it verifies, it is executed.
pub fn slice(bytes: &[u8]) -> bool {
    let Some(slice) = canonical::<Slice>(bytes) else { return false };
    // A replica cuts a slice to size before it knows whether it is true.
    let cut = slice.trimmed(slice.delivery.first.wrapping_add(1), 4);
    if WORLD.draft(VICTIM, &[], &[], std::slice::from_ref(&slice)).is_err() {
        return false;
    }
    assert!(is_certified(&slice.proof.certified));
    let mut world = WORLD.clone();
    cut.into_iter().chain([slice]).for_each(|slice| world.block(VICTIM, &[], &[slice]));
    world.aftermath();
    true
}

/// A proposal: a block and the proofs of its deliveries. If it verifies, it is executed.
pub fn block(bytes: &[u8]) -> bool {
    let Some((Block { header, inputs }, proofs)) = canonical::<(Block, Vec<Evidence>)>(bytes)
    else {
        return false;
    };
    let Ok(verified) = inputs.verify(&WORLD.network, VICTIM, &proofs, &mut rng()) else {
        return false;
    };
    assert!(inputs.frames.iter().all(is_signed));
    assert!(proofs.iter().all(|proof| proof.whole().is_some_and(|it| is_certified(&it.certified))));
    let mut world = WORLD.clone();
    let ledger = &world.ledgers[VICTIM.index()];
    world.finalize(ledger.settled().execute(header.view, header.time_ms, verified));
    world.audit();
    true
}

/// Any previews at all, for every shard: only the state machine checks them. They are executed.
pub fn previews(bytes: &[u8]) -> bool {
    let Some(previews) = canonical::<Vec<SignedRequest>>(bytes) else { return false };
    let mut world = WORLD.clone();
    let accepted =
        WORLD.network.shards().all(|shard| world.preview(shard, previews.clone()).is_ok());
    world.restart(VICTIM);
    world.play("submit closes unsent").aftermath();
    accepted
}

/// Any bodies at all, duly signed: what cooperatives in league could send. This reaches the state
/// machine, which the other targets' broken signatures seldom do.
pub fn requests(bytes: &[u8]) -> bool {
    let Some(requests) = canonical::<Vec<Request>>(bytes) else { return false };
    let (mut world, mut accepted) = (WORLD.clone(), false);
    for request in requests.into_iter().take(8) {
        let home = request.check(&world.network).unwrap_or(VICTIM);
        accepted |= world.try_block(home, &[world.sign(request)], &[]).is_ok();
    }
    world.restart(VICTIM);
    world.aftermath();
    accepted
}

/// The shard that [`GROWN`] has added.
pub const ADDED: ShardId = ShardId(3);

/// A world whose added shard has a newcomer, and has yet to be told a booked date.
pub static GROWN: LazyLock<World> = LazyLock::new(|| {
    let mut world = crate::harness::council::chartered();
    world.add_shard(0).admit_to(&[0, 1, 2, 3], ADDED.0);
    world
});

/// A slice for that shard.
pub fn booked(bytes: &[u8]) -> bool {
    let Some(slice) = canonical::<Slice>(bytes) else { return false };
    let Ok(draft) = GROWN.draft(ADDED, &[], &[], &[slice]) else { return false };
    assert_eq!(draft.header().booked_ms(), GROWN.now_ms);
    true
}
