//! Manifests with a charter and amendments, and receipts of later epochs.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tallyport_protocol::{
    Amendment, AmendmentError, Amount, Bounds, Change, Charter, CooperativeId, Council,
    Endorsement, Founder, Limits, ManifestError, Motion, Network, Outcome, Pacing, PublicKey,
    Reason, SecretKey, ShardId, Signed, Stamp,
};

use crate::{
    Cases,
    mint::{Mint, crossing, filler, local, transfer},
};

pub const AMENDED: &str = "a charter and two amendments";

const SEATED: &str = "new rules, timing and addresses, and a change of seat";

const LIMITS: Limits = Limits { accounts: 5_000, records: 600, issued: Amount(70_000) };

/// Keys 0 to 3 are the first council's.
pub fn key(number: u64) -> SecretKey {
    SecretKey::generate(&mut ChaCha8Rng::seed_from_u64(5_000 + number))
}

fn public(number: u64) -> PublicKey {
    key(number).public()
}

fn charter() -> Charter {
    let founder = |number| Founder { recovery: public(number), limits: LIMITS };
    Charter {
        plan: Some(filler(7)),
        council: Council::new((0..4).map(public).collect()),
        agent: Some(public(9)),
        currency: None,
        cooperatives: (10..14).map(founder).collect(),
    }
}

pub fn chartered(plain: &Mint) -> Mint {
    plain.with_manifest(|manifest| *manifest = manifest.clone().with_charter(charter()))
}

pub fn admit(shard: u16) -> Change {
    Change::Admit { shard: ShardId(shard), key: public(20), recovery: public(21), limits: LIMITS }
}

/// With the signatures of these members of the first council, whether or not they count.
fn signed(motion: Amendment, members: &[u16]) -> Signed<Amendment> {
    let sign = |&signer: &u16| Endorsement {
        signer,
        signature: key(signer.into()).sign(&motion.digest()),
    };
    Signed { signatures: members.iter().map(sign).collect(), motion }
}

pub fn passed(network: &Network, changes: Vec<Change>) -> Signed<Amendment> {
    signed(Amendment::after(network, 0, changes), &[0, 1, 3])
}

/// Epochs 0 to 2. The amendments change all but replicas, rules and timing, and cooperative 4 joins shard 2 in the first.
pub fn epochs(plain: &Mint) -> [Mint; 3] {
    let cooperative = CooperativeId(2);
    let zeroth = chartered(plain).network;
    let council = Council { keys: vec![public(4), public(1)], threshold: 2 };
    let changes = vec![admit(2), Change::Council(council), Change::Suspend { cooperative }];
    let first = zeroth.amended(passed(&zeroth, changes).into()).unwrap();
    let changes = vec![
        Change::Reinstate { cooperative },
        Change::Auditor { key: public(30) },
        Change::Agent { key: public(31) },
        Change::Currency { code: "EUR".to_owned() },
        Change::Keys { cooperative, key: public(32), recovery: public(33) },
        Change::Limits { cooperative, limits: Limits { accounts: 4_000, ..LIMITS } },
    ];
    let signed = Signed::by(Amendment::after(&first, 3, changes), &first, &[key(1), key(4)]);
    let second = first.amended(signed.unwrap().into()).unwrap();
    [zeroth, first, second]
        .map(|network| Mint { network, keyring: plain.keyring.clone() }.executed())
}

fn nominate(index: u8, key: PublicKey) -> Change {
    Change::Nominate {
        seat: ShardId(1).replica(index),
        key,
        address: "new.example:7400".to_owned(),
        site: "new site".to_owned(),
    }
}

/// For the learner with key `40 + index`.
fn seat(index: u8) -> Change {
    Change::Seat { seat: ShardId(1).replica(index), key: public(40 + u64::from(index)) }
}

const PACING: Pacing =
    Pacing { block_interval_ms: 60, heartbeat_ms: 210, leader_timeout_ms: 280, round_trip_ms: 20 };

/// Epochs 1 and 2. Seats 1-0 and 1-1 get learners in the first, and 1-0 changes hands in the second.
fn seated(plain: &Mint) -> [Mint; 2] {
    let zeroth = chartered(plain).network;
    let changes = vec![
        nominate(0, public(40)),
        nominate(1, public(41)),
        Change::Address {
            seat: ShardId(2).replica(6),
            address: "[::1]:9".to_owned(),
            site: "far".to_owned(),
        },
        Change::Rules(Bounds { stream_weight: 200_000, ..Bounds::of(zeroth.rules()) }),
        Change::Timing(PACING),
    ];
    let first = zeroth.amended(passed(&zeroth, changes).into()).unwrap();
    let second = first.amended(passed(&first, vec![seat(0), admit(2)]).into()).unwrap();
    let mut keyring = plain.keyring.clone();
    keyring.replicas[7] = key(40);
    [Mint { network: first, keyring: plain.keyring.clone() }, Mint { network: second, keyring }]
        .map(Mint::executed)
}

/// Second amendments. Each would admit cooperative 4, but for another change that has this flaw.
fn unsafe_changes(plain: &Mint) -> Vec<(&'static str, String)> {
    let [Mint { network, .. }, _] = seated(plain);
    let void = |more: &[Change]| with(&network, &[passed(&network, [&[admit(2)], more].concat())]);
    let moved = |shard, address: &str, site: &str| {
        void(&[Change::Address {
            seat: ShardId(shard).replica(0),
            address: address.to_owned(),
            site: site.to_owned(),
        }])
    };
    let bounds = Bounds::of(network.rules());
    vec![
        ("more than one seat of shard 1", void(&[seat(0), seat(1)])),
        ("an earlier amendment must nominate", void(&[nominate(2, public(42)), seat(2)])),
        ("is not the nominee for 1-0", void(&[nominate(0, public(42)), seat(0)])),
        ("has had a seat", void(&[seat(0), nominate(2, plain.key(ShardId(1), 0).public())])),
        ("listed twice", void(&[nominate(2, public(41))])),
        ("there is no replica 3-0", moved(3, "a:1", "b")),
        ("not HOST:PORT", moved(0, "a:65536", "b")),
        ("printable ASCII", moved(0, "a:1", "b\n")),
        (
            "stream_weight must be from 200000",
            void(&[Change::Rules(Bounds { stream_weight: 199_999, ..bounds })]),
        ),
        ("block_weight must be", void(&[Change::Rules(Bounds { block_weight: 1_999, ..bounds })])),
        (
            "leader_timeout_ms must be from 250",
            void(&[Change::Timing(Pacing { leader_timeout_ms: 249, ..PACING })]),
        ),
    ]
}

/// Manifests whose amendments are truly signed, and are not shown to have been executed.
fn unexecuted(plain: &Mint) -> Vec<(&'static str, String)> {
    let [first, second] = seated(plain);
    let bare = first.network.amended(second.network.amendment().unwrap().clone()).unwrap();
    let earlier = first.network.to_toml();
    let earlier = earlier.lines().find(|line| line.starts_with("executed")).unwrap();
    vec![
        ("amendments without a proof of execution", bare.to_toml()),
        ("amendments with the proof of an earlier one", format!("{earlier}\n{}", bare.to_toml())),
        (
            "amendments with a proof by a retired key",
            Mint { network: bare, ..first }.executed().network.to_toml(),
        ),
    ]
}

const SWITCHED: &str = "switched to format 3";

/// The chartered network, after one amendment that admits cooperative 4 and switches format 3 on.
fn switched(plain: &Mint) -> Mint {
    let before = chartered(plain);
    let signed = passed(&before.network, vec![admit(2), Change::Format { format: 3 }]);
    Mint { network: before.network.amended(signed.into()).unwrap(), ..before }.executed()
}

/// A network's manifest, with more amendments. A shard has executed them, unless they are false.
pub fn with(network: &Network, amendments: &[Signed<Amendment>]) -> String {
    if let Ok(network) =
        amendments.iter().try_fold(network.clone(), |it, signed| it.amended(signed.clone().into()))
    {
        return Mint { network, ..Mint::new(1) }.executed().network.to_toml();
    }
    let tables = std::collections::BTreeMap::from([("amendments", amendments)]);
    format!("{}\n{}", network.to_toml(), toml::to_string(&tables).unwrap())
}

/// The first amendment of a network without a charter, signed by these replicas.
fn founding(plain: &Mint, changes: &[Change], signs: impl Fn(usize) -> bool) -> String {
    let keys = plain.keyring.replicas.iter().enumerate().filter(|&(place, _)| signs(place));
    let motion = Amendment::after(&plain.network, 0, changes.to_vec());
    with(&plain.network, &[Signed::by(motion, &plain.network, keys.map(|it| it.1)).unwrap()])
}

fn first_changes() -> Vec<Change> {
    let limits = (0..4).map(|it| Change::Limits { cooperative: CooperativeId(it), limits: LIMITS });
    [Change::Council(charter().council), admit(2)].into_iter().chain(limits).collect()
}

fn refused(plain: &Mint) -> Vec<(&'static str, String, AmendmentError)> {
    use AmendmentError::*;
    let [zeroth, first, second] = epochs(plain).map(|mint| mint.network);
    let [one, two] = [&first, &second].map(|it| (**it.amendment().unwrap()).clone());
    let motion = || Amendment::after(&zeroth, 0, vec![admit(2)]);
    let by = |members| with(&zeroth, &[signed(motion(), members)]);
    let edited = |motion| with(&zeroth, &[signed(motion, &[0, 1, 2])]);
    let altered = Signed { motion: motion(), ..passed(&zeroth, vec![admit(1)]) };
    let rival = passed(&zeroth, vec![admit(1)]);
    vec![
        ("an amendment with too few signers", by(&[0, 3]), TooFew { signed: 2, threshold: 3 }),
        ("an amendment with a repeated signer", by(&[0, 3, 3]), RepeatedSigner),
        ("an amendment with its signers out of order", by(&[1, 0, 3]), RepeatedSigner),
        ("an amendment that a stranger has signed", by(&[0, 1, 4]), FalseSignature(4)),
        ("an amendment changed after it was signed", with(&zeroth, &[altered]), FalseSignature(0)),
        (
            "another network's amendment",
            edited(Amendment { network_id: filler(1), ..motion() }),
            OtherNetwork,
        ),
        (
            "a replayed amendment",
            with(&first, std::slice::from_ref(&one)),
            Spent { number: 1, next: 2 },
        ),
        (
            "two amendments with one number",
            with(&first, std::slice::from_ref(&rival)),
            Spent { number: 1, next: 2 },
        ),
        (
            "amendments out of order",
            with(&zeroth, &[two.clone(), one]),
            Early { number: 2, next: 1 },
        ),
        (
            "an amendment after its predecessor's rival",
            with(&zeroth, &[rival, two]),
            OtherPredecessor,
        ),
        (
            "an amendment by a replaced council",
            with(&first, &[passed(&first, Vec::new())]),
            FalseSignature(0),
        ),
        (
            "a first amendment by only four replicas of one shard",
            founding(plain, &first_changes(), |place| place < 18),
            TooFewReplicas { signed: 4, shard: ShardId(2) },
        ),
    ]
}

/// Each would admit cooperative 4, but for another change that has this flaw.
fn void(plain: &Mint) -> Vec<(&'static str, String)> {
    let (network, cooperative) = (chartered(plain).network, CooperativeId(0));
    let void = |more: &[Change]| with(&network, &[passed(&network, [&[admit(2)], more].concat())]);
    let council = |members, threshold| {
        void(&[Change::Council(Council {
            keys: (100..).take(members).map(public).collect(),
            threshold,
        })])
    };
    let currency = |code: &str| Change::Currency { code: code.to_owned() };
    let limits = |limits| Change::Limits { cooperative, limits };
    let all_room = Limits { accounts: Limits::SHARD_ROOM - 2 * LIMITS.room() + 5_001, ..LIMITS };
    let changes = first_changes();
    vec![
        ("a shard that does not exist", with(&network, &[passed(&network, vec![admit(3)])])),
        ("there is no cooperative 5", void(&[Change::Suspend { cooperative: CooperativeId(5) }])),
        ("a key is listed twice", void(&[Change::Auditor { key: public(12) }])),
        ("anyone can sign", void(&[Change::Agent { key: PublicKey([0; 32]) }])),
        ("the threshold must be over two thirds", council(3, 2)),
        ("and at most all of it", council(3, 4)),
        ("between 1 and 64 members", council(65, 65)),
        ("three capital letters", void(&[currency("eur")])),
        ("the currency is EUR for good", void(&[currency("EUR"), currency("CHF")])),
        ("shard 0's limits add up", void(&[limits(all_room), limits(LIMITS)])),
        ("beyond 2^53", void(&[limits(Limits { issued: Amount::MAX, ..LIMITS })])),
        ("format 2 cannot follow", void(&[Change::Format { format: 2 }])),
        ("format 4 cannot follow", void(&[3, 4].map(|format| Change::Format { format }))),
        ("must name a council", founding(plain, &changes[1..], |_| true)),
        ("limits for every cooperative", founding(plain, &changes[..5], |_| true)),
    ]
}

pub fn manifests(plain: &Mint) -> Vec<Value> {
    let sound = |name: &str, toml: String, epoch: u32, shards: &[u16]| {
        let id = toml.parse::<toml::Table>().unwrap()["id"].clone();
        json!({ "name": name, "toml": toml, "network_id": id, "epoch": epoch, "shards": shards })
    };
    let broken = |name, toml| json!({ "name": name, "toml": toml, "network_id": null });
    let [zeroth, _, second] = epochs(plain).map(|mint| mint.network.to_toml());
    let founded = founding(plain, &first_changes(), |place| place % 7 > 1);
    let mut cases = vec![
        sound("a charter", zeroth.clone(), 0, &[0, 1, 2, 0]),
        sound(AMENDED, second, 2, &[0, 1, 2, 0, 2]),
        sound("a first amendment by five replicas of every shard", founded, 1, &[0, 1, 2, 0, 2]),
        broken("an altered charter", zeroth.replace("threshold = 3", "threshold = 4")),
    ];
    cases.push(sound(SEATED, seated(plain)[1].network.to_toml(), 2, &[0, 1, 2, 0, 2]));
    cases.push(sound(SWITCHED, switched(plain).network.to_toml(), 1, &[0, 1, 2, 0, 2]));
    cases.extend(unexecuted(plain).into_iter().map(|(name, toml)| broken(name, toml)));
    cases.extend(unsafe_changes(plain).into_iter().map(|(flaw, toml)| {
        sound(&format!("a second amendment that changes nothing: {flaw}"), toml, 2, &[0, 1, 2, 0])
    }));
    cases.extend(refused(plain).into_iter().map(|(name, toml, _)| broken(name, toml)));
    cases.extend(void(plain).into_iter().map(|(flaw, toml)| {
        sound(&format!("an amendment that changes nothing: {flaw}"), toml, 1, &[0, 1, 2, 0])
    }));
    cases
}

pub fn add_receipts(cases: &mut Cases, plain: &Mint) {
    cases.manifest = AMENDED;
    let [zeroth, first, second] = epochs(plain);
    let to_newcomer = || transfer("1:7=5", "4:0=5", "");
    let mut by_newcomer = transfer("4:0=5", "4:1=5", "");
    by_newcomer.key.submitter = CooperativeId(4);
    let restamped = |request, epochs: &[u32]| {
        let mut receipt = second.commit(request);
        for (proof, &epoch) in receipt.proofs.iter_mut().zip(epochs) {
            second.recertify(proof, |header| header.stamp = Stamp::new(epoch));
        }
        receipt
    };
    let descended = |epoch| {
        let mut receipt = first.commit(local());
        first.descend(&mut receipt.proofs[0]);
        first.recertify(&mut receipt.proofs[0], |header| header.stamp = Stamp::new(epoch));
        receipt
    };
    let suspended = Outcome::Aborted { reason: Reason::CooperativeSuspended, leg: 1 };
    cases.valid("a receipt of format 1, two epochs later", &zeroth.commit(crossing()));
    cases.valid("a payment to an admitted cooperative", &first.commit(to_newcomer()));
    cases.valid("a payment by an admitted cooperative", &second.commit(by_newcomer.clone()));
    cases.valid("a payee's shard in a later epoch", &restamped(crossing(), &[2, 0]));
    cases.valid("final through a descendant of a later epoch", &descended(2));
    cases.valid(
        "an abort: cooperative_suspended",
        &first.decide(transfer("1:7=5", "2:0=5", ""), suspended, &[ShardId(1)]),
    );
    cases.forged("a block of an unknown epoch", "epoch", &restamped(local(), &[3]));
    cases.forged("a payee's shard in an unknown epoch", "epoch", &restamped(crossing(), &[3, 2]));
    cases.forged("final through a descendant of an unknown epoch", "epoch", &descended(3));
    cases.forged("final through a descendant of an earlier epoch", "chain", &descended(0));
    cases.forged("a submitter that was not yet admitted", "request", &restamped(by_newcomer, &[0]));
    cases.forged("a payee that was not yet admitted", "shards", &restamped(to_newcomer(), &[0, 1]));
    let alone = first.decide(to_newcomer(), Outcome::Committed, &[ShardId(1)]);
    cases.forged("no proof from an admitted payee's shard", "shards", &alone);

    cases.manifest = SWITCHED;
    cases.valid("a receipt of a later format", &switched(plain).commit(crossing()));

    cases.manifest = SEATED;
    let [before, after] = seated(plain);
    cases.valid("a receipt from before a change of seat", &before.commit(crossing()));
    cases.valid("a receipt that a seat's new holder has signed", &after.commit(crossing()));
    let early = Mint { network: before.network, keyring: after.keyring };
    cases.forged("a nominee's signature", "signature", &early.commit(local()));
    let late = Mint { network: after.network, keyring: before.keyring };
    cases.forged("a retired key's signature in a later epoch", "signature", &late.commit(local()));
}

#[test]
fn each_false_amendment_is_refused_for_its_own_reason() {
    for (name, toml, expected) in refused(&Mint::new(1)) {
        let error = Network::from_toml(&toml).unwrap_err();
        assert!(matches!(error, ManifestError::Amendment(it) if it == expected), "{name}: {error}");
    }
}

#[test]
fn an_amendment_that_would_break_the_directory_changes_nothing_and_uses_up_its_number() {
    for (flaw, toml) in void(&Mint::new(1)) {
        let network = Network::from_toml(&toml).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
        assert_eq!((network.epoch(), network.bylaws()), (1, network.first().bylaws()));
    }
}

#[test]
fn the_amendments_have_a_limit_on_their_length() {
    let network = chartered(&Mint::new(1)).network;
    let changes = vec![Change::Reinstate { cooperative: CooperativeId(0) }; 200_000];
    let network = network.amended(passed(&network, changes.clone()).into()).unwrap();
    let refusal = network.amended(passed(&network, changes).into()).unwrap_err();
    assert_eq!(refusal, AmendmentError::TooLong);
}

#[test]
fn each_unsafe_change_of_replicas_rules_or_timing_is_void_for_its_own_reason() {
    for (flaw, toml) in unsafe_changes(&Mint::new(1)) {
        let network = Network::from_toml(&toml).unwrap();
        assert!(network.amendment_flaw().unwrap().contains(flaw), "{flaw}");
        assert_eq!(network.manifest(), network.at(1_u32).unwrap().manifest());
    }
}
