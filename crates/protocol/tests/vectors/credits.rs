//! Proofs of one credit. They have a file of their own, and go by the receipts' plain manifest.

use std::{env, fs};

use serde_json::{Value, json};
use tallyport_protocol::{
    AccountId, Amount, BlockEntries, BookRoots, CooperativeId, CreditError, CreditProof, EntryLink,
    Memo, Memos, Movement, Network, PackedExtract, Particulars, Roots, Salt, ShardId, ShardProof,
    Side, Stamp, merkle::Tree,
};

use crate::{
    Cases, assert_is_current, manifests,
    mint::{self, Mint},
    purposes, step_of,
};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/credits.json");

/// A block of shard 1 that gives a cooperative so many entries, all like this one.
#[derive(Clone)]
struct Paid {
    cooperative: u32,
    count: u16,
    movement: Movement,
    memo: Memo,
}

impl Paid {
    fn new() -> Self {
        let movement = Movement {
            leg: 3,
            side: Side::Credit,
            member: 8,
            amount: Amount(1_250),
            other: Some(AccountId::new(2, 7)),
            balance: Amount(2_150),
            previous: EntryLink::to(12).unwrap(),
        };
        let (reference, end_to_end) = ("Lønn, januar".to_owned(), "E2E-0042".to_owned());
        let memo = Memo::new(Particulars { reference, end_to_end, ..Particulars::default() });
        Self { cooperative: 1, count: 5, movement, memo: memo.unwrap() }
    }

    /// The proof of its last entry, after `alter` has had its way with the block's finality.
    fn proved(self, mint: &Mint, alter: impl FnOnce(&mut ShardProof)) -> CreditProof {
        let mut block = mint.commit(mint::local()).proofs.remove(0);
        let (cooperative, decisions) = (CooperativeId(self.cooperative), [block.decision.decision]);
        // Only a credit is given a proof, so a debit takes its place afterwards.
        let movements =
            vec![(0, Movement { side: Side::Credit, ..self.movement }); self.count.into()];
        let (memos, salt) = (Memos::from([(0, self.memo)]), Salt([7; 16]));
        let extracts = [CooperativeId(0), cooperative].map(|cooperative| PackedExtract {
            series: cooperative.into(),
            first: 40,
            era: 9,
            movements: movements.clone(),
        });
        let leaves = PackedExtract::roots(&extracts, &memos, &decisions, salt);
        let roots = BookRoots { entries: Tree::new(leaves.clone()).root(), ..BookRoots::default() };
        let (roots, extracts) = (Roots::Format2(roots), extracts.into());
        let (entries, number) =
            (BlockEntries { roots, extracts, leaves, memos, salt }, 39 + u64::from(self.count));
        let extract =
            entries.prove(cooperative.into(), number, &decisions, &block.finality).unwrap();
        let mut proof = CreditProof { rest: mint::filler(0xb1), ..extract.credit(number).unwrap() };
        proof.line.side = self.movement.side;
        mint.recertify(&mut block, |header| header.books = proof.books().unwrap());
        alter(&mut block);
        CreditProof { finality: block.finality, ..proof }
    }
}

fn generate(mint: &Mint) -> Vec<Value> {
    let mut cases = Cases { manifest: manifests::PLAIN, list: Vec::new() };
    let certified = |edit: fn(&mut Paid)| {
        let mut paid = Paid::new();
        edit(&mut paid);
        paid.proved(mint, |_| ())
    };
    let (usual, deep) = (certified(|_| ()), Paid::new().proved(mint, |block| mint.descend(block)));
    let valid = [
        ("a line of a payroll", usual.clone()),
        ("a block that is final through a descendant", deep.clone()),
        ("the only entry of its group", certified(|it| it.count = 1)),
        ("the last entry of a full group", certified(|it| it.count = 256)),
        ("several payers", certified(|it| it.movement.other = None)),
        (
            "a return",
            certified(|it| {
                it.memo = Memo::new(Particulars {
                    purpose: purposes::a_return(),
                    ..Particulars::default()
                })
                .unwrap()
            }),
        ),
        ("no text", certified(|it| it.memo = Memo::default())),
        ("a member number of 64 bits", certified(|it| it.movement.member = 1 << 52)),
        ("the longest reference", certified(|it| it.memo = Memo::of_reference("x".repeat(140)))),
    ];
    for (name, proof) in valid {
        cases.add(name, &proof.to_file(), "proves", proved(&proof));
    }

    let changed = |proof: &CreditProof, edit: fn(&mut CreditProof)| {
        let mut proof = proof.clone();
        edit(&mut proof);
        proof
    };
    let elsewhere = |block: &mut _| mint.recertify(block, |header| header.shard = ShardId(2));
    let forged = [
        (
            "too long a reference",
            "encoding",
            certified(|it| it.memo = Memo::of_reference("x".repeat(141))),
        ),
        ("a debit", "line", certified(|it| it.movement.side = Side::Debit)),
        ("a cooperative that there is not", "line", certified(|it| it.cooperative = 4)),
        ("another amount", "path", changed(&usual, |it| it.line.amount.0 += 1)),
        ("another payee", "path", changed(&usual, |it| it.line.member += 1)),
        ("no payer", "path", changed(&usual, |it| it.line.other = None)),
        ("another number", "path", changed(&usual, |it| it.line.number += 1)),
        ("another rest", "path", changed(&usual, |it| it.rest.0[0] ^= 1)),
        ("a position beyond its tree", "path", changed(&usual, |it| it.position |= 1 << 31)),
        (
            "an ancestor that leads nowhere",
            "chain",
            changed(&deep, |it| it.finality.ancestors[0].height += 1),
        ),
        ("another shard's word for this cooperative", "shard", Paid::new().proved(mint, elsewhere)),
        (
            "four signers",
            "signers",
            changed(&usual, |it| it.finality.certified.certificate.signers &= !1),
        ),
        (
            "another time",
            "signature",
            changed(&usual, |it| it.finality.certified.header.time_ms += 1),
        ),
    ];
    for (name, step, proof) in forged {
        cases.garbled(name, step, &proof.to_file());
    }
    cases.garbled("a byte after the end", "encoding", &[usual.to_file(), vec![0]].concat());
    cases.garbled("a receipt", "not_a_receipt", &mint.commit(mint::local()).to_file());
    cases.list
}

fn proved(CreditProof { finality, line, .. }: &CreditProof) -> Value {
    json!({
        "account": line.account(),
        "cursor": line.number,
        "amount": line.amount.0,
        "payer": line.other,
        "submitter": line.key.submitter,
        "id": line.key.id,
        "leg": line.leg,
        "reference": line.memo.reference,
        "end_to_end": line.memo.end_to_end,
        "purpose": purposes::proved(line.memo.purpose),
        "height": finality.header().height,
        "time_ms": finality.header().time_ms,
    })
}

/// What a file proves, or the step at which it fails.
fn verify(network: &Network, file: &[u8]) -> Result<Value, &'static str> {
    let verified = CreditProof::from_file(file)
        .and_then(|proof| proof.verify(network, &mut rand::rng()).map(|()| proved(&proof)));
    verified.map_err(|error| match error {
        CreditError::NotAProof => "not_a_receipt",
        CreditError::Decode(_) => "encoding",
        CreditError::Line => "line",
        CreditError::Proof(error) => step_of(error),
    })
}

fn file(case: &Value) -> Vec<u8> {
    hex::decode(case["hex"].as_str().unwrap()).unwrap()
}

#[test]
fn the_file_of_vectors_is_current() {
    let vectors = json!({ "credits": generate(&Mint::new(1)) });
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let on_file: Value = serde_json::from_slice(&fs::read(PATH).unwrap()).unwrap();
    assert!(
        on_file == vectors,
        "a format has changed: update docs/receipt.md and clients/python, and set UPDATE_VECTORS=1"
    );
}

#[test]
fn each_proof_gets_its_stated_verdict() {
    let mint = Mint::new(1);
    for case in generate(&mint) {
        let stated = case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), Err);
        assert_eq!(verify(&mint.network, &file(&case)), stated, "{}", case["name"]);
    }
}

#[test]
fn no_proof_survives_a_cut_or_a_changed_bit() {
    let mint = Mint::new(1);
    let mut file = file(&generate(&mint)[1]);
    for place in 0..file.len() {
        assert!(verify(&mint.network, &file[..place]).is_err(), "to {place}");
        file[place] ^= 1 << (place % 8);
        assert!(verify(&mint.network, &file).is_err(), "at {place}");
        file[place] ^= 1 << (place % 8);
    }
}

/// Credits of format 3, whose headers state a booked date.
#[test]
fn the_file_of_booked_dates_is_current() {
    const BORN: &str = "format 3 from its start";
    const YEAR_MS: u64 = 365 * 86_400_000;
    let mint = Mint::new(1).with_manifest(|it| *it = it.clone().in_format(3));
    let date_ms = 1_800_000_000_250;
    let mut cases = Cases { manifest: BORN, list: Vec::new() };
    for (name, parent_ms, booked_ms) in [
        ("booked at its own date", date_ms - 15, date_ms),
        ("booked after its date has stepped back", date_ms + 60_000, date_ms + 60_750),
        ("booked while it follows a leap", date_ms - YEAR_MS, date_ms - YEAR_MS + 12_749),
    ] {
        let proof = Paid::new().proved(&mint, |block| {
            mint.recertify(block, |header| {
                (header.stamp, header.time_ms) = (Stamp::under(&mint.network), date_ms);
                *header = header.clone().booked_after(parent_ms, 200);
            });
        });
        let mut proves = verify(&mint.network, &proof.to_file()).unwrap();
        assert_eq!(proof.finality.header().booked_ms(), booked_ms, "{name}");
        proves["booked_ms"] = booked_ms.into();
        cases.add(name, &proof.to_file(), "proves", proves);

        let (mut forged, header) = (proof.clone(), proof.finality.certified.header);
        forged.finality.certified.header = header.booked_after(date_ms + YEAR_MS, 0);
        assert_eq!(verify(&mint.network, &forged.to_file()), Err("signature"));
        cases.garbled(&format!("another second than was {name}"), "signature", &forged.to_file());
    }
    let manifest = json!({ "name": BORN, "toml": mint.network.to_toml(), "network_id": mint.network.id(), "epoch": 0, "shards": [0, 1, 2, 0] });
    assert_is_current("booked", &json!({ "manifests": [manifest], "credits": cases.list }));
}
