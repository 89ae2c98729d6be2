//! The test vectors of `docs/receipt.md`, which hold every verifier to the same answers.
//!
//! They are made here, from fixed seeds, by a [mint] that has every replica's key. So a forgery can
//! be perfect but for one flaw, and a verifier that lacks the check for it accepts it. Each states
//! its verdict; none is computed by the verifier under test.

mod amendments;
mod caps;
mod credits;
mod epochs;
mod forged;
mod genuine;
mod growth;
mod halts;
mod lapses;
mod manifests;
mod mint;
mod moves;
mod once_keys;
mod purposes;
mod resumes;
mod signatures;

use std::{collections::BTreeMap, env, fs};

use serde_json::{Value, json};
use tallyport_protocol::{Action, Leg, Network, Outcome, ProofError, Receipt, ReceiptError, Void};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors");

/// The receipts among the vectors, so far.
struct Cases {
    /// The manifest that those now being added are for.
    manifest: &'static str,
    list: Vec<Value>,
}

impl Cases {
    fn valid(&mut self, name: &str, receipt: &Receipt) {
        self.add(name, &receipt.to_file(), "proves", proved(receipt));
    }

    fn forged(&mut self, name: &str, step: &str, receipt: &Receipt) {
        self.garbled(name, step, &receipt.to_file());
    }

    fn garbled(&mut self, name: &str, step: &str, file: &[u8]) {
        self.add(name, file, "fails", step.into());
    }

    fn add(&mut self, name: &str, file: &[u8], verdict: &str, detail: Value) {
        let (manifest, hex) = (self.manifest, hex::encode(file));
        self.list.push(json!({ "name": name, "manifest": manifest, "hex": hex, verdict: detail }));
    }
}

fn generate() -> Value {
    let mint = mint::Mint::new(1);
    let mut cases = Cases { manifest: manifests::PLAIN, list: Vec::new() };
    genuine::add(&mut cases, &mint);
    forged::add(&mut cases, &mint);
    signatures::add(&mut cases, &mint);
    purposes::add(&mut cases, &mint);
    let odd = signatures::with_odd_keys(&mint);
    cases.manifest = manifests::ODD;
    signatures::add_for_odd_keys(&mut cases, &odd);
    let resumed = resumes::resumed(&mint);
    cases.manifest = manifests::RESUMED;
    resumes::add(&mut cases, &mint, &resumed);
    amendments::add_receipts(&mut cases, &mint);
    halts::add_receipts(&mut cases, &mint);
    growth::add_receipts(&mut cases, &mint);
    let mut manifests = manifests::all(&mint.network, &odd.network, &resumed.network);
    manifests.extend(amendments::manifests(&mint));
    manifests.extend(halts::manifests(&mint));
    manifests.extend(growth::manifests(&mint));
    json!({ "manifests": manifests, "receipts": cases.list })
}

fn proved(Receipt { request, proofs }: &Receipt) -> Value {
    let blocks = proofs.iter().map(|proof| proof.finality.header());
    let heights = BTreeMap::from_iter(blocks.map(|header| (header.shard, header.height)));
    let (submitter, id) = (request.key.submitter, request.key.id);
    let mut json = json!({ "submitter": submitter, "id": id, "heights": heights });
    json["outcome"] = match proofs[0].decision.decision.outcome {
        Outcome::Committed => json!(request.purpose().commit_name()),
        Outcome::Aborted { reason, leg } => json!({ "aborted": reason, "leg": leg }),
        Outcome::Void(void @ Void::Held { holder }) => {
            json!({ "void": void.to_string(), "holder": holder })
        }
        Outcome::Void(void) => json!({ "void": void.to_string() }),
    };
    if let Some(once) = &request.once {
        json["once"] = once_keys::proved(once);
    }
    let legs = |legs: &[Leg]| {
        let legs = legs.iter().map(|leg| format!("{}={}", leg.account, leg.amount.0));
        Vec::from_iter(legs).join(" ")
    };
    json["action"] = match &request.action {
        Action::Transfer(transfer) => json!({
            "debits": legs(&transfer.debits),
            "credits": legs(&transfer.credits),
            "reference": transfer.reference,
            "full_vote": transfer.full_vote,
            "end_to_end": transfer.end_to_end,
            "purpose": purposes::proved(transfer.purpose),
        }),
        Action::Account(account, change) => {
            json!({ "account": account, "change": format!("{change:?}").to_lowercase() })
        }
    };
    json
}

/// What a file proves, or the step at which it fails.
fn verify(network: &Network, file: &[u8]) -> Result<Value, &'static str> {
    let verified = Receipt::from_file(file)
        .and_then(|receipt| receipt.verify(network, &mut rand::rng()).map(|_| proved(&receipt)));
    verified.map_err(step)
}

fn step(error: ReceiptError) -> &'static str {
    match error {
        ReceiptError::NotAReceipt => "not_a_receipt",
        ReceiptError::Decode(_) => "encoding",
        ReceiptError::Malformed(_) => "request",
        ReceiptError::Shards => "shards",
        ReceiptError::OtherDecision(_) => "decision",
        ReceiptError::Proof(error) => step_of(error),
    }
}

fn step_of(error: ProofError) -> &'static str {
    match error {
        ProofError::Path => "path",
        ProofError::Undone => "undone",
        ProofError::Chain => "chain",
        ProofError::Shard => "shard",
        ProofError::Epoch => "epoch",
        ProofError::Signers => "signers",
        ProofError::Signature => "signature",
    }
}

/// Each receipt among the vectors, with its network and its file.
fn receipts(vectors: &Value) -> impl Iterator<Item = (&Value, Network, Vec<u8>)> {
    vectors["receipts"].as_array().unwrap().iter().map(|case| {
        let mut manifests = vectors["manifests"].as_array().unwrap().iter();
        let manifest = manifests.find(|manifest| manifest["name"] == case["manifest"]).unwrap();
        let network = Network::from_toml(manifest["toml"].as_str().unwrap()).unwrap();
        (case, network, hex::decode(case["hex"].as_str().unwrap()).unwrap())
    })
}

#[test]
fn the_file_of_vectors_is_current() {
    assert_is_current("receipts", &generate());
}

fn assert_is_current(name: &str, vectors: &Value) {
    let path = format!("{FOLDER}/{name}.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let on_file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert!(
        on_file == *vectors,
        "a format has changed: update docs/receipt.md and clients/python, and set UPDATE_VECTORS=1"
    );
}

#[test]
fn each_manifest_has_its_stated_id_or_is_refused() {
    for case in generate()["manifests"].as_array().unwrap() {
        let network = Network::from_toml(case["toml"].as_str().unwrap()).ok();
        assert_eq!(
            json!(network.as_ref().map(Network::id)),
            case["network_id"],
            "{}",
            case["name"]
        );
        if let Some(network) = network.filter(|_| case.get("epoch").is_some()) {
            let shards = Vec::from_iter(network.manifest().cooperatives.iter().map(|it| it.shard));
            assert_eq!(
                json!([network.epoch(), shards]),
                json!([case["epoch"], case["shards"]]),
                "{}",
                case["name"]
            );
        }
    }
}

#[test]
fn each_receipt_gets_its_stated_verdict() {
    for (case, network, file) in receipts(&generate()) {
        let stated = case["fails"].as_str().map_or_else(|| Ok(case["proves"].clone()), Err);
        assert_eq!(verify(&network, &file), stated, "{}", case["name"]);
    }
}

#[test]
fn no_receipt_survives_a_cut_or_a_changed_bit() {
    let vectors = generate();
    for (case, network, mut file) in receipts(&vectors).take(genuine::SHAPES) {
        assert!(verify(&network, &file).is_ok());
        for place in 0..file.len() {
            assert!(verify(&network, &file[..place]).is_err(), "{} to {place}", case["name"]);
            file[place] ^= 1 << (place % 8);
            assert!(verify(&network, &file).is_err(), "{} at {place}", case["name"]);
            file[place] ^= 1 << (place % 8);
        }
    }
}
