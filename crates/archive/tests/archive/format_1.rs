//! One history that begins in format 1 and goes on in the present format.

use std::sync::atomic::Ordering::Relaxed;

use rand::RngExt;
use tallyport_archive::{
    Segment,
    history::{Entries, Offer},
};
use tallyport_format_1::{self as format_1, data as old};
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Amount, BlockDecisions, Certified, CooperativeId, Digest, Domain, ExtractProof,
    Finality, Memo, Particulars, REPLICAS, RequestId, Roots, Salt, Side, Unprovable,
    catalog::{Catalog, Detail},
};

use crate::{
    books::{Books, SHARD, rng},
    rig::{DAY_MS, Rig, pass},
};

/// The segment that is open at the upgrade. So the first index is all of format 1, and the second of both.
const MIXED: u64 = 19;
const SEGMENTS: u64 = 36;

/// Two shards of format 1.
struct Past {
    books: Books,
    ledgers: Vec<format_1::Ledger>,
    rng: rand_chacha::ChaCha8Rng,
}

impl Past {
    fn new(segment_bytes: u32) -> Self {
        let books = Books::in_format(2, 2, crate::books::COOPERATIVES, segment_bytes);
        let genesis =
            |shard| format_1::Ledger::genesis(books.network.clone(), shard, None).unwrap();
        Self { ledgers: books.network.shards().map(genesis).collect(), books, rng: rng() }
    }

    /// Adds a block to each shard, with so many transfers to so many payees each.
    fn step(&mut self, transfers: usize, payees: u32) {
        self.books.now_ms += 60;
        for shard in [1, 0] {
            let requests = (0..transfers).map(|_| self.transfer(shard as u32, payees)).collect();
            let deliveries =
                vec![self.ledgers[1 - shard].delivery(self.ledgers[shard].header().shard)];
            let salt = Salt(self.rng.random());
            let (ledger, inputs) = (
                &mut self.ledgers[shard],
                old::Inputs { requests, deliveries, salt, ..Default::default() },
            );
            let (block, decided) =
                ledger.extend(ledger.header().view + 1, self.books.now_ms, inputs);
            if shard == SHARD.index() {
                let certified = Certified {
                    certificate: self.books.certify(&block.header, 0),
                    header: block.header,
                };
                let finality = Finality { ancestors: Vec::new(), certified };
                self.books.blocks.push((decided.filing(), decided.with_finality(finality)));
            }
        }
    }

    fn transfer(&mut self, shard: u32, payees: u32) -> old::SignedRequest {
        let Self { books, rng, .. } = self;
        let leg = |cooperative, member, amount: u32| old::Leg {
            account: old::AccountId::new(cooperative, member),
            amount: Amount(amount.into()),
        };
        let (payer, payee) = (2 * rng.random_range(0..3) + shard, rng.random_range(0..6));
        let action = old::Action::Transfer(old::Transfer {
            debits: vec![leg(payer, rng.random_range(500..1_000), payees)].into(),
            credits: (0..payees).map(|member| leg(payee, member, 1)).collect(),
            reference: "rent".repeat(rng.random_range(0..2)),
            full_vote: rng.random(),
        });
        let id = RequestId::new(books.now_ms, rng);
        let request = old::Request::new(CooperativeId(payer), id, 30_000, action);
        request.sign(&books.network, |payer| books.keys.cooperatives.get(payer.0 as usize)).unwrap()
    }

    /// Converts both shards, with transfers in flight. Only the first new block has a certificate for the last two old ones.
    fn upgrade(self) -> Books {
        let Self { mut books, ledgers, .. } = self;
        books.ledgers = ledgers.iter().map(Ledger::from_format_1).collect();
        books.step(1);
        let mut finality = books.blocks.last().unwrap().1.finality.clone();
        for (_, block) in books.blocks.iter_mut().rev().skip(1).take(2) {
            finality.ancestors.insert(0, block.finality.header().clone());
            block.finality = finality.clone();
        }
        books
    }
}

fn books() -> Books {
    let mut past = Past::new(6 << 10);
    while past.books.blocks.last().is_none_or(|(filing, _)| filing.segment < MIXED) {
        past.step(4, 2);
    }
    let mut books = past.upgrade();
    books.fill(SEGMENTS, 4);
    books.step(2);
    books
}

fn format(block: &BlockDecisions) -> u32 {
    block.finality.header().format()
}

/// How many of the blocks are of format 1.
fn boundary(books: &Books) -> usize {
    books.blocks.partition_point(|(_, block)| format(block) == 1)
}

#[test]
fn segments_of_either_format_or_of_both_are_proved_and_rebuild_the_catalog() {
    let (books, mut catalog) = (books(), Catalog::default());
    let mixed = books.blocks_of(MIXED);
    assert_eq!([mixed.first(), mixed.last()].map(|it| format(it.unwrap())), [1, 2]);
    for number in 0..SEGMENTS {
        let bytes = books.segment(number).bytes().clone();
        let first_line = format!("tallyport segment {}\n", if number < MIXED { 1 } else { 2 });
        assert!(bytes.starts_with(first_line.as_bytes()));
        let segment = Segment::parse(&books.network, SHARD, number, bytes).unwrap();
        let proved = segment.prove(&books.network, &mut rng()).unwrap();
        assert_eq!(proved.blocks, books.blocks_of(number));
        assert_eq!(proved.summary.detail, chain_over(&proved.blocks));
        assert_eq!(catalog.append(proved.summary).indexes, proved.indexes);
    }
    assert!(
        catalog.summaries().rev().skip(1).eq(books.ledgers[0].catalog().summaries().rev().skip(1))
    );
}

/// The chain as docs/archive.md states it.
fn chain_over(blocks: &[BlockDecisions]) -> Detail {
    let link = |chain: Option<Digest>, block: &BlockDecisions| {
        let (header, Roots::Format2(roots)) = (block.finality.header(), block.entries.roots) else {
            return chain;
        };
        let fields = (
            chain.unwrap_or_default(),
            header.height,
            header.time_ms,
            header.decisions,
            roots.entries,
        );
        Some(Domain::new("tallyport blocks").hash(&fields))
    };
    blocks.iter().fold(None, link).map_or(Detail::None, Detail::Blocks)
}

#[tokio::test(start_paused = true)]
async fn every_decision_and_entry_is_served_from_the_store_and_backfilled_onto_a_new_disk() {
    let mut rig = Rig::of(books()).run(1..3).await;
    rig.assert_whole(1).await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(30).await;
    rig.assert_archived(0).await;
    rig.assert_whole(0).await;
}

/// A replica has the converted catalog before it can prove, and so record, the last blocks of format 1.
#[tokio::test(start_paused = true)]
async fn loose_blocks_of_format_1_outlive_a_restart_and_the_last_may_come_late() {
    let mut rig = Rig::of(books());
    let unproved = boundary(&rig.books) - 2;
    rig.start(0).await;
    rig.record(0, 0..unproved);
    rig.history(0).sync().await;
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(10).await;
    let late = rig.books.blocks[unproved].1.decisions[0].key;
    assert_eq!(rig.look_up(0, late).await.unsearched, [late]);
    rig.record(0, unproved..rig.books.blocks.len());
    pass(30).await;
    rig.assert_archived(0).await;
    rig.assert_whole(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_scrub_writes_only_what_is_spoiled_and_gives_it_its_old_bytes() {
    let mut rig = Rig::of(books());
    rig.scrub_bytes_per_s = 1 << 20;
    let rig = rig.run(0..REPLICAS).await;
    let archive = rig.archive(0);
    for number in [3, 15, MIXED] {
        let mut bytes = rig.books.segment(number).bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        archive.store().put(&archive.segment_name(number), bytes.into()).await.unwrap();
    }
    rig.stores[0].segments_put.store(0, Relaxed);
    pass(600).await;
    rig.assert_archived(0).await;
    assert_eq!(rig.stores[0].segments_put.load(Relaxed), 3);
}

#[tokio::test(start_paused = true)]
async fn once_format_1_is_pruned_entries_go_on_from_the_segment_that_has_both() {
    let mut rig = Rig::of(books()).run(0..1).await;
    let (archive, whose) = (rig.archive(0), CooperativeId(0));
    rig.books.now_ms += rig.books.network.rules().retention_ms() + DAY_MS;
    rig.date_ms.store(rig.books.now_ms, Relaxed);
    let recorded = rig.books.blocks.len();
    rig.books.step(0);
    rig.record(0, recorded..recorded + 1);
    archive.set_pruned(MIXED).await.unwrap();
    for number in 0..MIXED {
        archive.delete(number).await.unwrap();
    }
    pass(120).await;
    let kept = rig
        .books
        .segment(MIXED)
        .prove(&rig.books.network, &mut rng())
        .unwrap()
        .summary
        .entries(whose);
    assert_eq!(rig.entries(0, whose, 1..2).await, Entries::Pruned(kept.start - 1));
    assert!(
        matches!(rig.entries(0, whose, kept).await, Entries::Proved(proofs) if !proofs.is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn a_long_block_of_format_1_is_backfilled_in_pieces_and_no_liar_widens_a_member() {
    let mut past = Past::new(1 << 20);
    past.step(700, 200);
    let mut books = past.upgrade();
    (0..200).for_each(|_| books.step(0));
    let sizes = books.blocks[0].1.entries.extracts.iter().map(|it| it.movements.len());
    assert_eq!(sizes.max(), Some(512));
    let mut rig = Rig::of(books).run(1..3).await;
    rig.wires.lock().lies[1] = Some(|offer| {
        let Offer::Piece(Some(piece)) = offer else { return };
        let extracts = piece.extracts.iter_mut().filter(|(it, _)| it.movements.len() == 512);
        extracts.for_each(|(it, _)| it.movements[1].1.member += 1 << 32);
    });
    rig.start(0).await;
    rig.record(0, 0..0);
    pass(30).await;
    rig.assert_archived(0).await;
}

/// Format 1's digest has none of these, so only a check of its own keeps a liar from adding them.
#[test]
fn an_extract_of_format_1_can_say_nothing_that_format_1_did_not_certify() {
    let forgeries: [fn(&mut ExtractProof); 4] = [
        |proof| proof.extract.lines[0].movement.balance.0 += 1,
        |proof| proof.extract.lines[0].movement.other = Some(AccountId::new(1, 7)),
        |proof| proof.extract.lines[0].movement.member += 1 << 32,
        |proof| {
            let memo = &mut proof.extract.lines[0].memo;
            *memo =
                Memo::new(Particulars { end_to_end: "42".to_owned(), ..Particulars::clone(memo) })
                    .unwrap();
        },
    ];
    let BlockDecisions { finality, decisions, entries, .. } = books().blocks_of(1).remove(0);
    let extracts = entries.extracts.iter();
    let proofs = Vec::from_iter(extracts.flat_map(|it| {
        entries.prove(it.series.cooperative().into(), it.first, &decisions, &finality)
    }));
    for (index, forge) in forgeries.iter().enumerate() {
        let mut proof = proofs[0].clone();
        assert_eq!(proof.check(), Ok(()));
        forge(&mut proof);
        assert!(proof.check().is_err(), "forgery {index}");
    }
    let credit = |proof: &ExtractProof| {
        Some(proof.credit(proof.entries().find(|it| it.side == Side::Credit)?.number))
    };
    assert_eq!(proofs.iter().find_map(credit), Some(Err(Unprovable::Format1)));
}
