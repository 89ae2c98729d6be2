//! One engine on a real log, among peers that the tests play. It covers what the model takes for granted.

#![expect(clippy::disallowed_methods, reason = "the tests are the engine's host")]

use std::{collections::BTreeSet, future::poll_fn, ops::Range};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use tallyport_net::{Links, Peer, TokioClock};
use tallyport_protocol::{Amount, Keyring, Manifest, Opening, Rules, ShardId, Signature, decode};
use tallyport_store::{Log, LogConfig, MemoryDisk, Syncs, Writer};
use tokio::time::{advance, sleep, timeout};

use super::*;
use crate::{records::Record, storage::marker::Marker, votes::Entries};

/// Replica `n` leads view `n`, so this one leads view 7.
const ME: ReplicaId = ReplicaId { shard: ShardId(0), index: 0 };

fn nullify(view: u64) -> Vote {
    Vote { shard: ME.shard, zero: 0, view, kind: VoteKind::Nullify }
}

fn notarize(view: u64, parent_view: u64, block: u8) -> Vote {
    Vote { kind: VoteKind::Notarize { parent_view, block: Digest([block; 32]) }, ..nullify(view) }
}

fn finalize(view: u64, parent_view: u64, block: u8) -> Vote {
    Vote { kind: VoteKind::Finalize { parent_view, block: Digest([block; 32]) }, ..nullify(view) }
}

/// What the engine has sent by itself, and to whom.
#[derive(Clone, Default)]
struct Outbox(Arc<Mutex<Vec<(Peer, Bytes)>>>);

impl Links for Outbox {
    fn send(&self, to: Peer, frame: Bytes) {
        self.0.lock().push((to, frame));
    }

    fn connect(&self, _: ReplicaId) {}

    fn disconnect(&self, _: Peer) {}
}

struct Stage {
    engine: Engine,
    keyring: Keyring,
    disk: Arc<MemoryDisk>,
    outbox: Outbox,
    /// The certificates that it has handed over for peers.
    shown: Vec<(u64, Phase)>,
}

impl Stage {
    async fn new() -> Self {
        let (stage, writer) = Self::with_stalled_disk().await;
        tokio::spawn(writer.run());
        stage
    }

    async fn with_stalled_disk() -> (Self, Writer) {
        let disk = Arc::new(MemoryDisk::new());
        let (log, writer) = Log::create(disk.clone(), LogConfig::default()).await.unwrap();
        (Self::start(disk, log, Entries::default()), writer)
    }

    fn start(disk: Arc<MemoryDisk>, log: Log, entries: Entries) -> Self {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, keyring) = Manifest::generate(2, 2, opening, Rules::new(2, 1), 20_000, rng);
        let (clock, outbox) = (Arc::new(TokioClock::default()), Outbox::default());
        let setup = Setup {
            network: Network::new(manifest).unwrap().into(),
            me: ME,
            signer: Arc::new(keyring.replicas[0].clone()),
            clock: clock.clone(),
            post: Post::new(ME, outbox.clone()),
            wrap: PeerMessage::Engine,
            journal: Journal::new(log.clone(), Marker::new(None, clock, log, None), entries),
        };
        let engine = Engine::start(setup, Floor::Genesis { view: 0, block: Digest::ZERO });
        Self { engine, keyring, disk, outbox, shown: Vec::new() }
    }

    /// The same replica after a power cut, with its log pruned by so many records.
    async fn restarted(&self, pruned: usize) -> Self {
        let disk = Arc::new(self.disk.lose_power(&mut StdRng::seed_from_u64(0)));
        let mut replay = Log::open(disk.clone(), LogConfig::default()).await.unwrap().unwrap();
        let (mut records, mut entries) = (Vec::new(), Entries::default());
        while let Some((_, bytes)) = replay.next().await.unwrap() {
            let Ok(Record::Journal(entry)) = decode(&bytes) else { panic!("it is no entry") };
            records.push(entry);
        }
        records.drain(pruned..).for_each(|entry| entries.add(entry));
        let (log, writer) = replay.finish().await.unwrap().unwrap();
        tokio::spawn(writer.run());
        Self::start(disk, log, entries)
    }

    /// Finds every block valid until the engine rests. Returns the votes that have left.
    async fn votes(&mut self) -> Vec<Vote> {
        let (engine, mut votes) = (&mut self.engine, Vec::new());
        let patience = Duration::from_millis(1);
        while let Ok(call) = timeout(patience, poll_fn(|cx| engine.poll_call(cx))).await {
            match call {
                Call::Verify { view, block, .. } => engine.notarize(view, block),
                Call::Certify { view, .. } => engine.certify(view),
                Call::Vote { vote, .. } => votes.push(vote),
                Call::Certificate { view, phase, .. } => self.shown.push((view, phase)),
                _ => {}
            }
        }
        votes
    }

    fn sign(&self, signer: u8, vote: Vote) -> Signature {
        let key = &self.keyring.replicas[vote.shard.index() * REPLICAS + usize::from(signer)];
        key.sign(&vote.digest(&self.engine.setup.network))
    }

    fn certificate(&self, vote: Vote) -> Certificate {
        Certificate {
            signers: 0b11_1110,
            signatures: [1, 2, 3, 4, 5].map(|it| self.sign(it, vote)),
        }
    }

    fn hear(&mut self, peers: Range<u8>, vote: Vote) {
        for peer in peers {
            let bytes = write_vote(peer, &vote, self.sign(peer, vote));
            self.engine.receive(peer, Channel::Votes, &bytes);
        }
    }

    /// Returns whether the engine was listening.
    fn show(&mut self, vote: Vote) -> bool {
        self.engine.receive(1, Channel::Certificates, &wire::write(&vote, &self.certificate(vote)))
    }

    /// Its questions and answers since the last call, each with its recipient.
    fn sent(&self) -> Vec<(u8, Vec<u8>)> {
        let read = |(to, frame): (Peer, Bytes)| match (to, decode(&frame)) {
            (Peer::Replica(to), Ok(PeerMessage::Engine(_, bytes))) => (to.index, bytes),
            _ => panic!("it is not for an engine"),
        };
        self.outbox.0.lock().drain(..).map(read).collect()
    }

    async fn retry(&mut self) {
        advance(self.engine.pause()).await;
        self.engine.retry(self.engine.setup.clock.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_vote_neither_leaves_nor_goes_into_a_certificate_before_it_is_saved() {
    let (mut it, writer) = Stage::with_stalled_disk().await;
    it.engine.give_up();
    it.hear(1..5, nullify(1));
    assert_eq!((it.votes().await, it.engine.view()), (vec![], 1));
    tokio::spawn(writer.run());
    assert_eq!((it.votes().await, it.engine.view()), (vec![nullify(1)], 2));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_repeats_its_vote_and_casts_none_for_a_rival() {
    let mut it = Stage::new().await;
    it.hear(1..2, notarize(1, 0, 1));
    assert_eq!(it.votes().await, [notarize(1, 0, 1)]);
    it = it.restarted(0).await;
    it.hear(1..2, notarize(1, 0, 2));
    assert_eq!(it.votes().await, [notarize(1, 0, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_view_that_was_given_up_is_not_finalized_after_a_restart_from_a_pruned_log() {
    let mut it = Stage::new().await;
    it.engine.give_up();
    assert_eq!(it.votes().await, [nullify(1)]);
    it.engine.setup.journal.relog();
    it.engine.setup.journal.save().await;
    it = it.restarted(1).await;
    it.show(notarize(1, 0, 1));
    assert_eq!((it.votes().await, it.engine.view()), (vec![nullify(1)], 2));
}

#[tokio::test(start_paused = true)]
async fn a_view_that_was_finalized_is_not_given_up_after_a_restart() {
    let mut it = Stage::new().await;
    it.show(notarize(2, 1, 2));
    assert_eq!(it.votes().await, [finalize(2, 1, 2)]);
    // This trims the journal.
    it.show(finalize(1, 0, 1));
    it.engine.setup.journal.save().await;
    it = it.restarted(0).await;
    it.engine.give_up();
    assert_eq!(it.votes().await, [nullify(3)]);
}

#[tokio::test(start_paused = true)]
async fn a_block_gets_no_vote_without_its_parents_notarization_and_each_nullification_since() {
    let needed = [notarize(1, 0, 1), nullify(2), nullify(3), nullify(4)];
    for last in needed {
        let mut it = Stage::new().await;
        needed.iter().filter(|&&vote| vote != last).for_each(|&vote| _ = it.show(vote));
        it.hear(5..6, notarize(5, 1, 5));
        assert!(!it.votes().await.contains(&notarize(5, 1, 5)), "it lacks {last:?}");
        it.show(last);
        assert!(it.votes().await.contains(&notarize(5, 1, 5)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_certificate_of_another_kind_view_shard_or_term_counts_for_nothing() {
    let next_term = nullify(term::first_view(0) + 1);
    for (claimed, signed) in [
        (finalize(1, 0, 1), notarize(1, 0, 1)),
        (nullify(1), nullify(2)),
        (nullify(1), Vote { shard: ShardId(1), ..nullify(1) }),
        (next_term, next_term),
    ] {
        let mut it = Stage::new().await;
        let bytes = wire::write(&claimed, &it.certificate(signed));
        it.engine.receive(6, Channel::Certificates, &bytes);
        assert_eq!(it.engine.view(), 1, "{signed:?} passed for {claimed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_liars_flood_is_kept_only_for_near_views_and_drops_nobody_elses_vote() {
    let mut it = Stage::new().await;
    it.hear(1..3, nullify(1));
    (1..2_000).for_each(|view| it.hear(6..7, notarize(view, 0, 6)));
    let is_kept = |&view: &u64| it.engine.tally.ballot(6, view, Phase::Notarize).is_some();
    assert!((1..2_000).filter(is_kept).eq(1..=33));
    it.hear(3..6, nullify(1));
    assert_eq!(it.engine.view(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_forger_is_ignored_for_two_seconds_and_no_longer() {
    let mut it = Stage::new().await;
    it.engine.receive(5, Channel::Votes, &write_vote(5, &nullify(1), Signature([1; 64])));
    it.hear(1..6, nullify(1));
    assert_eq!(it.engine.view(), 1);
    advance(Duration::from_secs(2)).await;
    it.hear(5..6, nullify(1));
    assert_eq!(it.engine.view(), 2);
}

#[tokio::test(start_paused = true)]
async fn only_so_many_calls_wait_for_a_stalled_disk() {
    let (mut it, writer) = Stage::with_stalled_disk().await;
    it.engine.give_up();
    let unheard = (1..MAX_WAITING_CALLS as u64).find(|&view| !it.show(nullify(view))).unwrap();
    tokio::spawn(writer.run());
    it.votes().await;
    assert!(it.show(nullify(unheard)));
}

#[tokio::test(start_paused = true)]
async fn a_vote_to_nullify_is_repeated_with_the_certificate_by_which_its_view_began() {
    for entry in [notarize(1, 0, 1), nullify(1), finalize(1, 0, 1)] {
        let mut it = Stage::new().await;
        it.show(entry);
        it.votes().await;
        it.engine.give_up();
        it.votes().await;
        it = it.restarted(0).await;
        it.votes().await;
        for _ in 0..2 {
            it.shown.clear();
            it.retry().await;
            assert_eq!(it.votes().await, [nullify(2)]);
            assert_eq!(it.shown, [(1, Phase::of(&entry))]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_question_gets_both_of_a_views_certificates_or_a_later_finalization() {
    let mut it = Stage::new().await;
    let known = [finalize(2, 1, 2), notarize(3, 2, 3), nullify(3)];
    known.iter().for_each(|&vote| _ = it.show(vote));
    for view in [1_u64, 3, 4] {
        it.engine.receive(6, Channel::Resolver, &view.to_be_bytes());
    }
    assert_eq!(it.sent(), known.map(|vote| (6, wire::write(&vote, &it.certificate(vote)))));
}

/// As few as three peers may have a certificate and be willing to give it.
#[tokio::test(start_paused = true)]
async fn each_missing_view_is_asked_of_every_peer_within_three_tries() {
    for missing in 1..=14 {
        let mut it = Stage::new().await;
        it.show(nullify(missing + 1));
        it.votes().await;
        for _ in 0..3 {
            it.retry().await;
        }
        let asked = BTreeSet::from_iter(it.sent()).len() as u64;
        assert_eq!(asked, 6 * missing, "with {missing} views missing");
    }
}

#[tokio::test(start_paused = true)]
async fn a_vote_that_is_held_does_not_leave_and_shares_the_next_votes_sync() {
    let mut it = Stage::new().await;
    it.engine.pairing.saved(Syncs { count: 1, time: Duration::from_secs(1) });
    it.show(notarize(1, 0, 1));
    assert_eq!(it.votes().await, [notarize(1, 0, 1)]);
    it.engine.take_proposal((1, Digest([1; 32])), Digest([2; 32]));
    assert_eq!(it.votes().await, [finalize(1, 0, 1), notarize(2, 1, 2)]);
    assert_eq!(it.engine.setup.journal.syncs(Duration::ZERO).count, 2);
    assert_eq!(it.restarted(0).await.votes().await, [notarize(2, 1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn it_is_saved_alone_if_no_other_follows() {
    let mut it = Stage::new().await;
    it.engine.pairing.saved(Syncs { count: 1, time: Duration::from_millis(200) });
    it.show(notarize(1, 0, 1));
    assert_eq!(it.votes().await, [notarize(1, 0, 1)]);
    it.retry().await;
    assert_eq!(it.votes().await, [finalize(1, 0, 1)]);
}

#[tokio::test(start_paused = true)]
async fn either_way_it_leaves_only_once_a_power_cut_cannot_take_it() {
    for is_paired in [true, false] {
        let mut it = Stage::new().await;
        it.engine.pairing.saved(Syncs { count: 1, time: Duration::from_millis(200) });
        it.hear(1..2, notarize(1, 0, 1));
        assert_eq!(it.votes().await, [notarize(1, 0, 1)]);
        it.disk.set_delay(|| sleep(Duration::from_secs(1)));
        it.show(notarize(1, 0, 1));
        assert_eq!(it.votes().await, []);
        assert!(it.engine.calls.held_until().is_some());
        if is_paired {
            it.engine.take_proposal((1, Digest([1; 32])), Digest([2; 32]));
        } else {
            it.retry().await;
        }
        it.hear(1..5, finalize(1, 0, 1));
        assert_eq!((it.votes().await, it.engine.voter.final_view()), (vec![], 0), "{is_paired}");
        sleep(Duration::from_secs(10)).await;
        assert_eq!((it.votes().await[0], it.engine.voter.final_view()), (finalize(1, 0, 1), 1));
        assert!(it.restarted(0).await.engine.setup.journal.cast(1, Phase::Finalize).is_some());
    }
}
