//! Holds each format and [`WIRE_VERSION`] to the bytes that they stand for.
//!
//! A test here fails when such bytes change. Then raise the version, and add a line for it. Change a
//! line only if nothing but a name in the code has changed, or if its version was never released.

use std::{
    collections::{BTreeSet, VecDeque},
    fmt::Debug,
    sync::Arc,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_archive::Segment;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, Block, BlockDecisions, Certificate, Certified,
    Domain, Finality, Header, Inputs, Keyring, Leg, Manifest, Network, Once, OnceName, OnceTable,
    Opening, Request, RequestId, Rules, ShardId, SignedRequest, Transfer, Verified, WIRE_VERSION,
    decode_first,
    format::{FIRST, NEWEST},
    wire::{ToClient, ToReplica},
};

use super::{backup::Head, recovery::save_snapshot};
use crate::{
    messages::PeerMessage,
    records::{Identity, Record},
};

/// For each format: the digests of headers, snapshots, the log's records and segments.
const STORED: &[(u32, [&str; 4])] = &[
    (2, ["406e3f501d2a141f", "baeab190243f7bcf", "68af902d951260f1", "9b51459d5df16932"]),
    (3, ["a94fdb4a1091bdb9", "060fb9524c838dad", "e342f2b2512e93d5", "b2eaac0aa9416096"]),
    (4, ["80663a45fc54005a", "0028b6ff78724e1a", "55284e9701a835f8", "7629ca99576ff664"]),
];

/// The digests of all that the newest format's log and its backup's head can hold.
const LAYOUTS: (u32, [&str; 2]) = (4, ["536bef430f85dd28", "ab0a8d42adcd39f5"]);

/// For each wire version: those of what replicas must agree on in format 2, and of the three kinds of message.
const SAID: &[(u8, [&str; 4])] = &[
    (6, ["06f907b280426e54", "a28bf96ae5b974cc", "15b507eb95a2934e", "f2cbea58c6777196"]),
    (7, ["3e2146343e11f42f", "a37404868369961a", "f8484983c7fb233a", "4fdae2c1b461a0df"]),
    (8, ["3e2146343e11f42f", "67030c8a28cd7c57", "03a8f5bdf1044f46", "3aaf5e2606641579"]),
    (9, ["3e2146343e11f42f", "a2965e0c5a744a6d", "e52a0ba367ad58ce", "c2680eb4711d0bfa"]),
    (10, ["3e2146343e11f42f", "f33c73ed56ef1b87", "762e60ac958e8ffb", "dfda6509a2391e8f"]),
];

#[test]
fn what_is_stored_changes_only_with_its_format() {
    assert!(STORED.iter().map(|it| it.0).eq(FIRST..=NEWEST));
    for pinned @ &(format, _) in STORED {
        let Script { headers, snapshots, records, segments, .. } = Script::run(format);
        let found = [digest(&headers), digest(&snapshots), digest(&records), digest(&segments)];
        assert_eq!(*pinned, (format, found.each_ref().map(String::as_str)));
    }
}

#[test]
fn what_can_be_stored_changes_only_with_the_newest_format() {
    let show = |record| {
        if let Record::Block(block) = record { format!("{block:?}") } else { String::new() }
    };
    let found = [digest(&layout(show)), digest(&layout(|it: Option<Head>| format!("{it:?}")))];
    assert_eq!(LAYOUTS, (NEWEST, found.each_ref().map(String::as_str)));
}

#[test]
fn what_is_said_changes_only_with_the_wire_version() {
    fn show(message: impl Debug) -> String {
        format!("{message:?}")
    }
    let Script { headers, snapshots, .. } = Script::run(FIRST);
    let found = [
        digest(&(headers, snapshots)),
        digest(&layout::<PeerMessage>(show)),
        digest(&layout::<ToReplica>(show)),
        digest(&layout::<ToClient>(show)),
    ];
    assert_eq!(SAID.last(), Some(&(WIRE_VERSION, found.each_ref().map(String::as_str))));
}

fn digest(value: &impl BorshSerialize) -> String {
    format!("{:.16}", Domain::new("tallyport formats").hash(value).to_string())
}

/// What an enum's decoder makes of zeros, with each byte changed in turn. So no list of messages has
/// to be kept. A change that makes the value longer stays, which leads into lists and options. One that
/// shows a new name is followed up by itself, which leads into every nested variant.
fn layout<T: BorshDeserializeBounded>(show: impl Fn(T) -> String) -> Vec<Option<(usize, String)>> {
    let read = |bytes: &[u8]| {
        let mut rest = bytes;
        let value = decode_first(&mut rest).ok()?;
        Some((bytes.len() - rest.len(), show(value)))
    };
    let (mut seen, mut names) = (Vec::new(), BTreeSet::new());
    let mut is_new = |variant: u8, shown: &str| {
        let (words, known) = (shown.split(|it: char| !it.is_alphanumeric()), names.len());
        let found = words.filter(|it| it.starts_with(char::is_uppercase));
        names.extend(found.map(|name| (variant, name.to_owned())));
        names.len() > known
    };
    let mut starts = VecDeque::from_iter((0..=u8::MAX).map(|variant| vec![variant]));
    while let Some(mut bytes) = starts.pop_front() {
        let mut at = bytes.len();
        bytes.resize(16 << 10, 0);
        let Some((mut length, _)) = *seen.push_mut(read(&bytes)) else { continue };
        while at < length {
            let mut with = |byte| {
                bytes[at] = byte;
                read(&bytes)
            };
            let is_tag = with(u8::MAX).is_none();
            let tried = Vec::from_iter((1..=if is_tag { 32 } else { 1 }).map(&mut with));
            let zero = with(0);
            // The upper bytes of a list's length add a multiple of 256.
            let is_long_list = |it: usize| it > length && (it - length).is_multiple_of(256);
            for (byte, found) in (0..).zip([zero].iter().chain(&tried)) {
                if found
                    .as_ref()
                    .is_some_and(|(it, shown)| !is_long_list(*it) && is_new(bytes[0], shown))
                {
                    starts.push_back([&bytes[..at], &[byte]].concat());
                }
            }
            let longer =
                tried[0].as_ref().map(|it| it.0).filter(|&it| it > length && !is_long_list(it));
            (bytes[at], length) = longer.map_or((0, length), |longer| (1, longer));
            seen.extend(
                tried.into_iter().map(|it| it.map(|(length, shown)| (length, digest(&shown)))),
            );
            at += 1;
        }
    }
    seen
}

/// The round from which shards are shown each other's requests.
const PREVIEWS_FROM: u32 = 200;

/// Three shards that go through every kind of request, and all that they write.
struct Script {
    network: Arc<Network>,
    keys: Keyring,
    rng: ChaCha8Rng,
    now_ms: u64,
    ledgers: Vec<Ledger>,
    /// Each shard's blocks of its open segment.
    open: [Vec<BlockDecisions>; 3],
    /// The last block's requests, for the next block.
    previews: Vec<SignedRequest>,
    headers: Vec<Header>,
    snapshots: Vec<Vec<u8>>,
    records: Vec<Record>,
    segments: Vec<Vec<u8>>,
}

impl Script {
    fn run(format: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let opening = Opening::Generated { accounts_per_cooperative: 10, balance: Amount(1_000) };
        // Every rule is spelled out, since a new network's defaults are no part of the format.
        let rules = Rules {
            member_limit: 1 << 16,
            block_weight: 32_768,
            stream_weight: 100_000,
            remembered_ids: 16,
            id_limit: 1 << 23,
            outage_grace_ms: 60_000,
            vote_deadline_ms: 5_000,
            silence_limit_ms: 3_000,
            id_lead_ms: 10_000,
            segment_bytes: 2_048,
            retention_days: 3_653,
            standing_vote_ms: 1_500,
        };
        let (manifest, keys) = Manifest::generate(3, 6, opening, rules, 1, &mut rng);
        let network = Arc::new(Network::new(manifest.in_format(format)).unwrap());
        let genesis = |shard| Ledger::genesis(network.clone(), shard, None).unwrap();
        let ledgers = network.shards().map(genesis).collect();
        let (open, headers, snapshots, records, segments) = Default::default();
        let now_ms = 1_800_000_000_000;
        let mut script = Self {
            network,
            keys,
            rng,
            now_ms,
            ledgers,
            open,
            previews: Vec::new(),
            headers,
            snapshots,
            records,
            segments,
        };
        for round in 0..PREVIEWS_FROM + 60 {
            // Shard 2 has an outage, and later there is time to forget ids.
            script.now_ms += if (150..PREVIEWS_FROM).contains(&round) { 5_000 } else { 200 };
            let is_up = |shard: &u32| *shard < 2 || !(60..100).contains(&round);
            (0..3).filter(is_up).for_each(|shard| script.block(shard, round));
        }
        assert!(script.ledgers[0].catalog().open_segment() > 16, "a segment must carry an index");
        let blocks = script
            .records
            .iter()
            .filter_map(|it| if let Record::Block(it) = it { Some(it) } else { None });
        let delivered = String::from_iter(blocks.map(|it| format!("{:?}", it.inputs.deliveries)));
        assert!(["Pledge(", "Release(", "Draw"].iter().all(|it| delivered.contains(it)));
        script
    }

    fn block(&mut self, own: u32, round: u32) {
        let (shard, place) = (ShardId(own as u16), own as usize);
        let mut request = Request::new(
            AccountId::new(own, 0).cooperative,
            RequestId::new(self.now_ms, &mut self.rng),
            30_000,
            action(own, round),
        );
        if self.network.has_once_keys() && request.transfer().is_some() && round % 5 < 2 {
            request = request.with_once(once(round, self.now_ms));
        }
        let signed = request.sign(&self.network, |it| self.keys.cooperatives.get(it.0 as usize));
        let others = self.ledgers.iter().filter(|it| it.header().shard != shard);
        let slices = others.map(|it| it.slice(shard, u32::MAX, &self.certify(it.header())));
        let deliveries = slices.map(|slice| slice.delivery).collect();
        let (requests, home) = (vec![signed.unwrap()], self.ledgers[place].settled());
        let frames =
            self.keys.frames(&self.network, home.elapsed_ms(self.now_ms), requests.clone());
        let stopwatch_ms = self.network.has_format_4().then_some(self.now_ms / 2);
        let mut inputs = Inputs { deliveries, frames, stopwatch_ms, ..Inputs::default() };
        if round >= PREVIEWS_FROM {
            // The next shard pledges on a copy. Every other such request never reaches its home.
            inputs.previews = std::mem::replace(&mut self.previews, requests);
            inputs.frames.retain(|_| (round / 12).is_multiple_of(2));
        }
        let (ledger, verified) = (&self.ledgers[place], Verified::vouched_by_quorum(&inputs));
        let draft = ledger.settled().execute(ledger.header().view + 1, self.now_ms, verified);
        let (header, certificate) = (draft.header().clone(), self.certify(draft.header()));
        let certified = Certified { header: header.clone(), certificate: certificate.clone() };
        let decisions = self.ledgers[place].finalize(draft);
        self.snapshots.push(save_snapshot(&certified, &self.ledgers[place]).into());

        let (filing, open) = (decisions.filing.clone(), &mut self.open[place]);
        let block = decisions.with_finality(Finality { ancestors: Vec::new(), certified });
        open.extend((!block.decisions.is_empty()).then_some(block));
        if let Some(closing) = filing.closing {
            let segment = Segment::build(&self.network, filing.segment, open, &closing.indexes);
            self.segments.push(segment.bytes().to_vec());
            open.clear();
        }
        let block = Arc::new(Block { header: header.clone(), inputs });
        self.records.extend([
            Record::Block(block.clone()),
            Record::Landmark(block, certificate.clone()),
            Record::Final { view: header.view, block: header.digest(), certificate },
            Record::Owner(Identity::of(&self.network, shard.replica(3))),
        ]);
        self.headers.push(header);
    }

    fn certify(&self, header: &Header) -> Certificate {
        let vote = header.finalize_vote().digest(&self.network);
        let key = |index: usize| &self.keys.replicas[header.shard.index() * 7 + index];
        Certificate { signers: 0b1_1111, signatures: std::array::from_fn(|it| key(it).sign(&vote)) }
    }
}

/// Keys that are taken, met again, left as aliases, superseded and dropped.
fn once(round: u32, now_ms: u64) -> Once {
    let (table, name) = (OnceTable::ALL[round as usize / 30 % 2], OnceName::of(&(round / 10)));
    Once {
        line: u64::from(round % 2),
        also: round.is_multiple_of(3).then(|| OnceName::of(&(round / 20, "also"))),
        after: round.is_multiple_of(7).then_some(RequestId([7; 16])),
        under: round.is_multiple_of(11).then_some(RequestId([11; 16])),
        ..Once::new(table, name, round.into(), now_ms + 30_000)
    }
}

fn action(own: u32, round: u32) -> Action {
    let leg = |ahead: u32, member, amount| Leg {
        account: AccountId::new((own + ahead) % 6, member),
        amount: Amount(amount),
    };
    let pay = |debits: Vec<Leg>, credits: Vec<Leg>, full_vote| {
        let (debits, credits) = (debits.into(), credits.into());
        Action::Transfer(Transfer {
            debits,
            credits,
            reference: format!("Nº {round}"),
            full_vote,
            ..Default::default()
        })
    };
    let change = |member, change| Action::Account(AccountId::new(own, member), change);
    match round % 12 {
        0 => pay(vec![leg(0, 1, 5)], vec![leg(3, 2, 5)], false),
        1 => pay(vec![leg(0, 1, 7)], vec![leg(1, 2, 3), leg(2, 5, 4)], false),
        2 => change(5, AccountChange::Freeze),
        3 => pay(vec![leg(0, 2, 9)], vec![leg(1, 1, 9)], true),
        4 => pay(vec![leg(0, 3, 2), leg(1, 3, 1)], vec![leg(2, 4, 3)], false),
        5 => pay(vec![leg(0, 4, 1)], vec![leg(1, 5, 1)], false),
        6 => pay(vec![leg(0, 4, 1 << 20)], vec![leg(1, 4, 1 << 20)], false),
        7 => change(5, AccountChange::Unfreeze),
        8 => change(u64::from(100 + round), AccountChange::Open),
        9 => pay(vec![leg(0, 6, 1)], vec![leg(2, 99, 1)], false),
        10 => change(u64::from(98 + round), AccountChange::Close),
        _ => pay(vec![leg(0, 7, 2)], vec![leg(2, 7, 2)], false),
    }
}
