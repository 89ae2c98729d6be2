//! A reservation is found, and so is its end, among more notices than a reader keeps.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_client::{Config, Reservations};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, CountProof, ExtractProof, Finality, Inputs,
    NoticeKind, Purpose, Request, RequestId, RequestKey, RequestName, Series, Transfer, Verified,
    wire::{Excerpt, ToClient, ToReplica},
};
use tokio::time::{Instant, sleep};

use crate::stage::{HOME, Stage};

const OWN: CooperativeId = CooperativeId(0);
const BLOCKS: usize = 400;

/// A shard that makes a block a second, and in each 50 reservations that nobody answers. That is 200 notices.
#[derive(Default)]
struct Books {
    counts: Vec<CountProof>,
    extracts: Vec<ExtractProof>,
    /// The first of each block, which lasts for 30 s if the block is odd, and otherwise for a day.
    firsts: Vec<RequestKey>,
    /// The one that another cooperative has made, in the second block.
    foreign: Option<RequestKey>,
    /// How many blocks have been made so far.
    height: AtomicUsize,
    /// How many notices have been served.
    served: AtomicUsize,
}

impl Books {
    fn serve(stage: &Stage) -> Arc<Self> {
        let (mut ledger, rng, mut books) =
            (stage.shards.ledger(HOME, 0), &mut StdRng::seed_from_u64(0), Self::default());
        for height in 1..=BLOCKS as u64 {
            let (date_ms, mut inputs) = (1_700_000_000_000 + 1_000 * height, Inputs::default());
            for place in 0..50 {
                let seconds = if place > 0 { 1 } else { [86_400, 30][height as usize % 2] };
                let by = if (height, place) == (2, 1) { 3 } else { 0 };
                let (payer, payee) =
                    (AccountId::new(by, 1 + (height + place) % 9), AccountId::new(0, 0));
                let transfer =
                    Transfer::between(payer, payee, Amount(1), Purpose::Reserve { seconds });
                let request = Request::new(
                    payer.cooperative,
                    RequestId::new(date_ms, rng),
                    1_000,
                    Action::Transfer(transfer),
                );
                books.firsts.extend((place == 0).then_some(request.key));
                books.foreign = books.foreign.or((by != 0).then_some(request.key));
                inputs.frames.extend(stage.shards.starting(&ledger, request.into()).frames);
            }
            let made = ledger.finalize(ledger.settled().execute(
                height,
                date_ms,
                Verified::vouched_by_quorum(&inputs),
            ));
            let certified = stage.shards.certify(ledger.header().clone());
            books.counts.push(ledger.prove_entry_count(OWN, &certified.certificate).unwrap());
            let finality = Finality { ancestors: Vec::new(), certified };
            let firsts = made
                .entries
                .extracts
                .iter()
                .filter(|it| it.series == Series::notices(OWN))
                .map(|it| it.first);
            books.extracts.extend(firsts.map(|it| {
                made.entries.prove(Series::notices(OWN), it, &made.list, &finality).unwrap()
            }));
        }
        let books = Arc::new(books);
        let replicas = books.clone();
        stage.script(move |_, message| replicas.answer(message));
        books
    }

    fn answer(&self, message: &ToReplica) -> Option<ToClient> {
        let &ToReplica::Entries(serial, asked) = message else { return None };
        let latest = self.counts[self.height.load(Relaxed) - 1].clone();
        let later =
            self.extracts.iter().skip_while(|it| it.extract.numbers().end - 1 <= asked.after);
        let until = asked.until.min(latest.resident.notices);
        let extracts =
            Vec::from_iter(later.take_while(|it| it.extract.first <= until).take(10).cloned());
        self.served.fetch_add(extracts.iter().map(|it| it.extract.lines.len()).sum(), Relaxed);
        Some(ToClient::Entries(serial, Box::new(Excerpt { latest, extracts })))
    }

    /// How a block's first reservation has ended, which is asked by its name, its alias and its bare id.
    async fn end(&self, reader: &Reservations, height: usize) -> Option<NoticeKind> {
        let (key, bare) = (self.firsts[height - 1], |id| RequestName { submitter: None, id });
        let found = reader.find(key.name()).await.unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.reservation)), [key]);
        for name in [key.alias(), key.id].map(bare) {
            assert_eq!(reader.find(name).await.unwrap(), found);
        }
        reader.end_of(&found[0]).await.unwrap().map(|it| it.kind)
    }

    async fn check_ends(&self, reader: &Reservations) {
        for (height, has_expired) in [(1, true), (2, false), (61, true), (301, true), (399, false)]
        {
            assert_eq!(
                self.end(reader, height).await,
                has_expired.then_some(NoticeKind::Expired),
                "{height}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_reader_finds_each_end_and_reads_the_notices_since_an_open_reservation_only_once() {
    let stage = Stage::new();
    let (books, reader) = (Books::serve(&stage), stage.client.reservations(OWN).unwrap());
    books.height.store(BLOCKS, Relaxed);
    books.check_ends(&reader).await;
    let made = &reader.find(books.firsts[1].name()).await.unwrap()[0];
    books.served.store(0, Relaxed);
    assert_eq!((reader.end_of(made).await.unwrap(), books.served.load(Relaxed)), (None, 0));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_keeps_up_reads_nothing_twice_for_a_recent_reservation_and_still_finds_those_that_it_has_dropped()
 {
    let stage = Stage::new();
    let (books, reader) = (Books::serve(&stage), stage.client.reservations(OWN).unwrap());
    let mut cursor = 0;
    for height in 1..=BLOCKS {
        books.height.store(height, Relaxed);
        let latest = reader.latest().await.unwrap();
        let notices = reader.notices(cursor, 1_000).await.unwrap();
        assert!(notices.iter().map(|it| it.number).eq(cursor + 1..=latest));
        cursor = latest;
    }
    books.served.store(0, Relaxed);
    assert_eq!(
        (books.end(&reader, 301).await, books.served.load(Relaxed)),
        (Some(NoticeKind::Expired), 0)
    );
    books.check_ends(&reader).await;
    assert!(books.served.load(Relaxed) > 0, "it has kept all {cursor} notices");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_at_a_new_reader_shares_what_it_reads() {
    let stage = Stage::new();
    let (books, reader) = (Books::serve(&stage), stage.client.reservations(OWN).unwrap());
    books.height.store(150, Relaxed);
    let wanted = &books.firsts[..150];
    let found = join_all(wanted.iter().map(|key| reader.find(key.name()))).await;
    assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.unwrap()[0].reservation)), wanted);
    // A block's notices come together, so each that a date is read from, and each end of a run, adds up to 200.
    let served = books.served.load(Relaxed);
    assert!(served < 120_000, "{served} were served for 30,000 notices");
}

#[tokio::test(start_paused = true)]
async fn an_answer_by_the_payers_bare_id_does_not_read_every_later_notice() {
    let stage = Stage::new();
    let (books, reader) = (Books::serve(&stage), stage.client.reservations(OWN).unwrap());
    books.height.store(BLOCKS, Relaxed);
    let key = books.foreign.unwrap();
    let found = reader.find_to_answer(RequestName { submitter: None, id: key.id }).await.unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.reservation)), [key]);
    let served = books.served.load(Relaxed);
    assert!(served < 30_000, "{served} were served, and the next 70 s have 14,000 notices");
}

#[tokio::test(start_paused = true)]
async fn callers_that_wait_for_a_silent_shard_fail_together() {
    let stage = Stage::new();
    let (reader, began) = (stage.client.reservations(OWN).unwrap(), Instant::now());
    let ask = async |place| {
        sleep(Duration::from_millis(place)).await;
        reader.latest().await.unwrap_err()
    };
    join_all((0..8).map(ask)).await;
    assert!(began.elapsed() < 2 * Config::default().deadline);
}
