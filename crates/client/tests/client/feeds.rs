//! Feeds and statements.

use std::time::Duration;

use tallyport_client::{Config, Credentials, Error, Feed, Heights};
use tallyport_protocol::{
    Action, Certificate, CooperativeId, CountProof, ExtractProof, Finality, QUORUM, ReplicaId,
    Transfer, Verified,
    wire::{EntriesRequest, Excerpt, Serial, ToClient, ToReplica},
};
use tokio::{
    spawn,
    time::{Instant, timeout},
};

use crate::{
    epochs::retire,
    long_proofs::padded,
    relays::gateway,
    shards::{Block, Shards},
    stage::{HOME, Stage, pass},
};

const OWN: CooperativeId = CooperativeId(0);

/// It is on the same shard.
const NEIGHBOUR: CooperativeId = CooperativeId(3);

const BLOCKS: u64 = 40;

/// What [`HOME`] can prove after [`BLOCKS`] blocks. The block of height `n` gives both [`OWN`] and
/// [`NEIGHBOUR`] their entry number `n`.
#[derive(Clone)]
struct Books(Vec<(CountProof, [ExtractProof; 2])>);

impl Books {
    fn new(stage: &Stage) -> Self {
        Self::of(stage, OWN)
    }

    /// With the counts of this cooperative's entries.
    fn of(stage: &Stage, counted: CooperativeId) -> Self {
        let mut ledger = stage.shards.ledger(HOME, 0);
        let blocks = (1..=BLOCKS).map(|height| {
            let signed = stage.transfer(&[3]);
            let time_ms = signed.request.key.id.time_ms();
            let inputs = stage.shards.starting(&ledger, signed);
            let verified = Verified::vouched_by_quorum(&inputs);
            let made = ledger.finalize(ledger.settled().execute(height, time_ms, verified));
            let certified = stage.shards.certify(ledger.header().clone());
            let count = ledger.prove_entry_count(counted, &certified.certificate).unwrap();
            let finality = Finality { ancestors: Vec::new(), certified };
            let prove = |whose| made.entries.prove(whose, height, &made.list, &finality).unwrap();
            (count, [OWN, NEIGHBOUR].map(Into::into).map(prove))
        });
        Self(blocks.collect())
    }

    /// What a correct replica at `height` says, if it sends at most `most` extracts.
    fn excerpt(&self, height: u64, after: u64, most: usize) -> Excerpt {
        let blocks = &self.0[..height as usize];
        let extracts = blocks.iter().skip(after as usize).take(most).map(|b| b.1[0].clone());
        Excerpt { latest: blocks.last().unwrap().0.clone(), extracts: extracts.collect() }
    }

    /// The same at the last height, where it holds a question that may wait.
    fn answer(&self, serial: Serial, EntriesRequest { after, wait, .. }: EntriesRequest) -> Answer {
        (after < BLOCKS || !wait).then(|| entries(serial, self.excerpt(BLOCKS, after, 7)))
    }
}

type Answer = Option<ToClient>;

fn entries(serial: Serial, excerpt: Excerpt) -> ToClient {
    ToClient::Entries(serial, Box::new(excerpt))
}

/// The first `count` replicas to be asked answer with `first`, and the rest correctly.
fn serve(
    stage: &Stage,
    count: usize,
    first: impl Fn(&Books, Serial, EntriesRequest) -> Answer + Send + 'static,
) {
    let (books, mut asked) = (Books::new(stage), Vec::<ReplicaId>::new());
    stage.script(move |replica, message| {
        let &ToReplica::Entries(serial, request) = message else { return None };
        if asked.len() < count && !asked.contains(&replica) {
            asked.push(replica);
        }
        let is_first = asked.contains(&replica);
        if is_first { first(&books, serial, request) } else { books.answer(serial, request) }
    });
}

/// Reads on to the last entry, and checks that each is the next, and the cooperative's own.
async fn read_all(feed: &mut Feed) {
    let mut cursor = feed.cursor();
    while cursor < BLOCKS {
        for entry in feed.next().await.unwrap().entries {
            cursor += 1;
            let told = (entry.number, entry.account.cooperative, entry.height, entry.amount.0);
            assert_eq!(told, (cursor, OWN, cursor, 1));
        }
        assert_eq!(feed.cursor(), cursor);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_resumes_after_its_cursor_and_then_waits() {
    let stage = Stage::new();
    serve(&stage, 0, Books::answer);
    let mut feed = stage.client.feed(OWN, 12).unwrap();
    read_all(&mut feed).await;
    assert!(timeout(Duration::from_secs(5), feed.next()).await.is_err());

    let statement = stage.client.statement(OWN, u64::MAX).await.unwrap();
    assert_eq!((statement.entries.len(), statement.latest), (0, BLOCKS));
}

#[tokio::test(start_paused = true)]
async fn no_liar_can_hide_reorder_or_invent_an_entry() {
    let lies: [fn(&Books, &mut Excerpt); 8] = [
        |_, excerpt| drop(excerpt.extracts.remove(0)),
        |_, excerpt| drop(excerpt.extracts.remove(1)),
        |_, excerpt| excerpt.extracts.swap(1, 2),
        |_, excerpt| excerpt.extracts.clear(),
        |_, excerpt| (excerpt.latest.resident.entries, excerpt.extracts) = (0, Vec::new()),
        |_, excerpt| excerpt.extracts[1].extract.lines[0].movement.amount.0 += 1,
        |_, excerpt| excerpt.extracts[0].finality.certified.header.height += 1,
        |books, excerpt| excerpt.extracts[0] = books.0[0].1[1].clone(),
    ];
    for (index, lie) in lies.into_iter().enumerate() {
        let stage = Stage::new();
        serve(&stage, 2, move |books, serial, request| {
            let mut excerpt = books.excerpt(BLOCKS, request.after, 3);
            lie(books, &mut excerpt);
            Some(entries(serial, excerpt))
        });
        let statement = stage.client.statement(OWN, 0).await.unwrap();
        assert_eq!((statement.entries.len(), statement.latest), (7, BLOCKS), "lie {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_fall_silent_or_repeat_an_old_count_are_left_behind() {
    for is_silent in [true, false] {
        let (stage, start) = (Stage::new(), Instant::now());
        serve(&stage, 2, move |books, serial, request| {
            let answer = entries(serial, books.excerpt(5, request.after, 5));
            (request.after < 5 || !is_silent).then_some(answer)
        });
        read_all(&mut stage.client.feed(OWN, 0).unwrap()).await;
        assert!(start.elapsed() <= Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lets_entries_out_one_by_one_is_overtaken() {
    let stage = Stage::new();
    serve(&stage, 2, |books, serial, request| {
        let height = BLOCKS.min(request.after + 1);
        Some(entries(serial, books.excerpt(height, request.after, 1)))
    });
    let (mut feed, mut statements) = (stage.client.feed(OWN, 0).unwrap(), 0);
    while feed.cursor() < BLOCKS {
        let cursor = feed.cursor();
        assert_eq!(feed.next().await.unwrap().entries[0].number, cursor + 1);
        pass(300).await;
        statements += 1;
    }
    assert!(statements < BLOCKS / 2, "{statements}");
}

#[tokio::test(start_paused = true)]
async fn a_feed_whose_answers_all_come_late_goes_on_and_asks_less_often() {
    let stage = Stage::new();
    let (books, mut feed) = (Books::new(&stage), stage.client.feed(OWN, 0).unwrap());
    let reader = spawn(async move { read_all(&mut feed).await });
    let mut seconds = Vec::new();
    while !reader.is_finished() {
        assert!(seconds.len() < 60, "the feed is stuck");
        seconds.push(stage.heard_after(1_000).await.0);
        for (replica, message) in seconds.iter().rev().nth(6).into_iter().flatten() {
            let &ToReplica::Entries(serial, request) = message else { continue };
            books.answer(serial, request).into_iter().for_each(|it| stage.say(*replica, it));
        }
    }
    reader.await.unwrap();
    let asked: usize = seconds.iter().rev().take(20).map(Vec::len).sum();
    assert!(asked < 15, "{asked} questions in 20 s");
}

/// Plays a block every 40 ms from height 2. Each replica answers a question, and its sequels, `lag_ms`
/// after a block, or never. Returns how many questions there were, and the longest that an entry took.
async fn follow_live(lag_ms: impl Fn(ReplicaId, ReplicaId) -> Option<u64>) -> (usize, u64) {
    let (stage, relay, _) = gateway(Shards::new(16)).await;
    let (books, mut feed, start) =
        (Books::new(&stage), stage.client.feed(OWN, 0).unwrap(), Instant::now());
    let reader = spawn(async move {
        let mut longest_ms = 0;
        while let cursor @ ..BLOCKS = feed.cursor() {
            assert_eq!(feed.next().await.unwrap().entries[0].number, cursor + 1);
            longest_ms =
                longest_ms.max((start.elapsed().as_millis() as u64).saturating_sub(cursor * 40));
        }
        longest_ms
    });
    let (mut open, mut questions) = (Vec::new(), 0);
    while !reader.is_finished() {
        for (replica, message) in stage.heard_after(1).await.0 {
            let ToReplica::Entries(serial, request) = message else { continue };
            questions += 1;
            open.push((replica, serial, request));
        }
        open.retain_mut(|(replica, serial, request)| {
            let Some(lag_ms) = lag_ms(*replica, relay) else { return false };
            let height =
                ((start.elapsed().as_millis() as u64).saturating_sub(lag_ms) / 40 + 1).min(BLOCKS);
            if height <= request.after {
                return true;
            }
            let excerpt = books.excerpt(height, request.after, usize::MAX);
            let sequel = excerpt.sequel(*request);
            stage.say(*replica, entries(*serial, excerpt));
            sequel.map(|next| *request = next).is_some()
        });
    }
    (questions, reader.await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_relay_sends_each_blocks_entries_unasked_though_others_are_a_little_quicker() {
    let (questions, longest_ms) =
        follow_live(|it, relay| Some(if it == relay { 5 } else { 0 })).await;
    assert!(questions <= 6 && longest_ms <= 10, "{questions} questions, {longest_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_relay_is_not_taken_for_a_liar_when_a_link_loses_one_of_its_answers() {
    let (stage, relay, _) = gateway(Shards::new(16)).await;
    let (books, mut feed) = (Books::new(&stage), stage.client.feed(OWN, 0).unwrap());
    spawn(async move { while feed.next().await.is_ok() {} });
    let standing_question = async || {
        for _ in 0..300 {
            for (replica, message) in stage.heard_after(10).await.0 {
                let ToReplica::Entries(serial, request) = message else { continue };
                if request.sequels > 0 {
                    return Some((replica, serial));
                }
                stage.say(replica, entries(serial, books.excerpt(1, request.after, 1)));
            }
        }
        None
    };
    let (_, serial) = standing_question().await.unwrap();
    // The answer with the second entry is lost.
    stage.say(relay, entries(serial, books.excerpt(3, 2, 1)));
    assert_eq!(standing_question().await.map(|(replica, _)| replica), Some(relay));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_holds_entries_back_is_overtaken() {
    for lag_ms in [None, Some(5_000)] {
        let (_, longest_ms) =
            follow_live(|it, relay| if it == relay { lag_ms } else { Some(0) }).await;
        assert!(longest_ms <= 300, "{longest_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_is_no_older_than_a_block_that_the_client_has_seen() {
    let heights = Heights::from_iter([(HOME, 6)]);
    let stage = Stage::with(Config { heights, ..Config::default() });
    serve(&stage, 2, |books, serial, request| {
        Some(entries(serial, books.excerpt(5, request.after, 5)))
    });
    assert_eq!(stage.client.statement(OWN, 0).await.unwrap().latest, BLOCKS);
}

#[tokio::test(start_paused = true)]
async fn entries_are_too_old_only_on_the_word_of_a_quorum() {
    let stage = Stage::new();
    serve(&stage, QUORUM - 1, |_, serial, _| Some(ToClient::EntriesGone(serial, 9)));
    read_all(&mut stage.client.feed(OWN, 0).unwrap()).await;

    // Tags count up, so two offers are far too early or too late, and three are honest.
    let offers = [0, u64::MAX, 9, 10, 11];
    serve(&stage, QUORUM, move |_, serial, _| {
        Some(ToClient::EntriesGone(serial, offers[serial as usize % QUORUM]))
    });
    let ended = stage.client.statement(OWN, 0).await;
    assert!(matches!(ended, Err(Error::TooOld { resume_after: 10, .. })), "{ended:?}");
}

#[tokio::test(start_paused = true)]
async fn a_feed_says_when_its_shard_proves_nothing_new_and_can_then_go_on() {
    let stage = Stage::new();
    serve(&stage, 7, |books, serial, request| {
        Some(entries(serial, books.excerpt(5, request.after, 5)))
    });
    let mut feed = stage.client.feed(OWN, 0).unwrap();
    assert_eq!(feed.next().await.unwrap().latest, 5);
    assert!(matches!(feed.next().await, Err(Error::Unavailable(HOME))));
    serve(&stage, 0, Books::answer);
    read_all(&mut feed).await;
}

/// A client that can return what its neighbour was paid.
fn returning_stage() -> Stage {
    let shards = Shards::new(16);
    let cooperatives =
        [OWN, NEIGHBOUR].map(|it| (it, shards.keyring.cooperatives[it.0 as usize].clone())).into();
    Stage::acting_for(Credentials { cooperatives, auditor: None }, shards, Config::default(), 0)
}

#[tokio::test(start_paused = true)]
async fn a_return_gets_its_evidence_though_the_first_two_replicas_pad_or_deny_the_credit() {
    for denies in [false, true] {
        let stage = returning_stage();
        let Books(blocks) = Books::of(&stage, NEIGHBOUR);
        let (latest, [_, short]) = blocks[1].clone();
        let transfer = Transfer::returning(&short.entries().next().unwrap(), None, "AC04").unwrap();
        let block = Block { finality: short.finality.clone(), proofs: Vec::new() };
        let long = ExtractProof { finality: padded(&stage, block, 65).finality, ..short.clone() };
        let lie = match denies {
            true => Excerpt { latest: blocks[0].0.clone(), extracts: Vec::new() },
            false => Excerpt { latest: latest.clone(), extracts: vec![long] },
        };
        let (truth, mut liars) = (Excerpt { latest, extracts: vec![short] }, Vec::new());
        stage.script(move |replica, message| {
            let &ToReplica::Entries(serial, _) = message else { return None };
            if liars.len() < 2 && !liars.contains(&replica) {
                liars.push(replica);
            }
            Some(entries(serial, if liars.contains(&replica) { &lie } else { &truth }.clone()))
        });
        let mut signed = stage.client.sign(Action::Transfer(transfer)).unwrap();
        stage.client.add_evidence(&mut signed).await.unwrap();
        assert_eq!(signed.check_complete(&stage.shards.network), Ok(()));
        assert_eq!(signed.frame_weight(), signed.request.weight());
    }
}

#[tokio::test(start_paused = true)]
async fn a_return_takes_the_shortest_proof_if_every_replica_has_a_long_one() {
    let stage = returning_stage();
    let Books(blocks) = Books::of(&stage, NEIGHBOUR);
    let (latest, [_, short]) = blocks[1].clone();
    let transfer = Transfer::returning(&short.entries().next().unwrap(), None, "AC04").unwrap();
    let [shortest, longer] = [70, 200].map(|ancestors| {
        let block = Block { finality: short.finality.clone(), proofs: Vec::new() };
        let finality = padded(&stage, block, ancestors).finality;
        Excerpt {
            latest: latest.clone(),
            extracts: vec![ExtractProof { finality, ..short.clone() }],
        }
    });
    stage.script(move |replica, message| {
        let &ToReplica::Entries(serial, _) = message else { return None };
        Some(entries(serial, if replica.index == 3 { &shortest } else { &longer }.clone()))
    });
    let mut signed = stage.client.sign(Action::Transfer(transfer)).unwrap();
    stage.client.add_evidence(&mut signed).await.unwrap();
    assert_eq!(signed.check_complete(&stage.shards.network), Ok(()));
    assert_eq!(signed.frame_weight(), 2 * 70);
}

#[tokio::test(start_paused = true)]
async fn entries_that_retired_keys_could_have_forged_need_the_word_of_three_present_replicas() {
    for (retired, vouching, is_believed) in
        [(2, 2, false), (2, 3, true), (3, 2, false), (3, 3, false)]
    {
        let stage = Stage::new();
        let mut excerpt = Books::new(&stage).excerpt(BLOCKS, 0, 7);
        // The third to retire has signed the latest block too, which then proves no count.
        sign_by_the_last_five(&stage, &mut excerpt.latest);
        retire(&stage, retired).await;
        stage.script(move |replica, message| {
            let &ToReplica::Entries(serial, _) = message else { return None };
            (replica.index < vouching).then(|| entries(serial, excerpt.clone()))
        });
        let count = stage.client.statement(OWN, 0).await.ok().map(|it| it.entries.len());
        assert_eq!(count, is_believed.then_some(7));
    }
}

fn sign_by_the_last_five(stage: &Stage, CountProof { certified, .. }: &mut CountProof) {
    let Shards { network, keyring } = &stage.shards;
    let vote = certified.header.finalize_vote().digest(network);
    let signatures = std::array::from_fn(|index| keyring.replicas[2 + index].sign(&vote));
    certified.certificate = Certificate { signers: 0b111_1100, signatures };
}

#[tokio::test(start_paused = true)]
async fn entries_that_need_vouchers_wait_for_no_turn_although_two_replicas_are_silent() {
    for silent in [0..0, 0..2, 3..5, 5..7] {
        let stage = Stage::new();
        let mut books = Books::new(&stage);
        sign_by_the_last_five(&stage, &mut books.0.last_mut().unwrap().0);
        retire(&stage, 1).await;
        stage.script(move |replica, message| {
            let &ToReplica::Entries(serial, request) = message else { return None };
            (!silent.contains(&replica.index) && request.after < BLOCKS)
                .then(|| entries(serial, books.excerpt(BLOCKS, request.after, 1)))
        });
        let began = Instant::now();
        read_all(&mut stage.client.feed(OWN, 0).unwrap()).await;
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    }
}
