//! Changes of seat, and what retired keys and liars can do about them. The wires have seven ends, so a
//! learner here runs in place of its seat's holder. The simulator runs the two side by side.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{
    Archive, MemoryStore, Store,
    history::{History, Reach, Setup},
};
use tallyport_known_issue::known_issue;
use tallyport_ledger::Ledger;
use tallyport_net::{ClientId, Event, Peer, TokioClock};
use tallyport_protocol::{
    Amendment, Block, Certificate, Certified, Change, CooperativeId, Digest, Equivocation, Header,
    Inputs, Network, Outcome, RequestKey, SecretKey, ShardId, SignedVote, Verified, Vote, VoteKind,
    catalog::SEGMENT_AGE_MS,
    decode_first, encode, term,
    wire::{Chunk, EntriesRequest, ToReplica},
};
use tallyport_replica::{
    Limits,
    backup::Findings,
    format,
    messages::{Channel, PeerMessage, write_vote},
};
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::{Instant, sleep};

use crate::{
    amendments::{OTHER, fresh_keys, last_step},
    shard::{ALL, Shard},
    streams::{Participant, transfer},
    wires::{SHARD, Wires, vote_in},
};

const SECOND: Duration = Duration::from_secs(1);

fn new_key(index: u8) -> SecretKey {
    SecretKey::generate(&mut StdRng::seed_from_u64(100 + u64::from(index)))
}

fn seating(shard: ShardId, index: u8) -> Vec<Change> {
    vec![Change::Seat { seat: shard.replica(index), key: new_key(index).public() }]
}

/// A shard with a council, and its network so far.
struct Changing {
    shard: Shard,
    network: Network,
}

impl Changing {
    async fn with_learners(seats: &[u8]) -> Self {
        Self::nominate(Shard::new(0).await, seats).await
    }

    async fn nominate(shard: Shard, seats: &[u8]) -> Self {
        Self::nominate_in(SHARD, shard, seats).await
    }

    async fn nominate_in(theirs: ShardId, shard: Shard, seats: &[u8]) -> Self {
        let network = shard.next(&shard.wires.network, 100);
        shard.offer(last_step(&network)).await;
        let nominate = |&index: &u8| {
            let (address, site) = (format!("new-{index}:1"), "local".to_owned());
            Change::Nominate {
                seat: theirs.replica(index),
                key: new_key(index).public(),
                address,
                site,
            }
        };
        let mut changing = Self { shard, network };
        changing.amend(seats.iter().map(nominate).collect()).await;
        changing
    }

    fn pass(&mut self, changes: Vec<Change>) {
        let signed = self.shard.passed(&self.network, Amendment::after(&self.network, 0, changes));
        self.network = self.network.amended(signed.into()).unwrap();
        assert_eq!(self.network.amendment_flaw(), None);
    }

    async fn amend(&mut self, changes: Vec<Change>) {
        self.pass(changes);
        self.shard.offer(last_step(&self.network)).await;
    }

    async fn start_learner(&mut self, index: u8) {
        let (shard, slot) = (&mut self.shard, usize::from(index));
        shard.kill(index);
        (shard.keys[slot], shard.disks[slot]) = (new_key(index), Arc::default());
        format(shard.disks[slot].clone(), &Default::default()).await.unwrap();
        shard.start(index);
        sleep(3 * SECOND).await;
    }

    async fn seat(&mut self, index: u8) {
        self.amend(seating(SHARD, index)).await;
    }

    /// Whether the shard has executed the last amendment that it was offered.
    async fn is_amended(&self) -> bool {
        self.shard.status(0).await.tip.unwrap().header.epoch() == self.network.epoch()
    }

    fn hear_from_other_shard(&self, message: &PeerMessage) {
        let frame = || Event::Frame(Peer::Replica(OTHER.replica(0)), encode(message).into());
        ALL.for_each(|to| self.shard.wires.deliver(to, frame()));
    }

    /// Also returns a header from before.
    async fn with_five_retired() -> (Self, Header) {
        let mut it = Self::with_learners(&[2, 3, 4, 5, 6]).await;
        let old = it.shard.status(0).await.tip.unwrap().header;
        for index in 2..7 {
            it.start_learner(index).await;
            it.seat(index).await;
        }
        (it, old)
    }

    /// Those five sign a header of their term.
    fn forge(&self, header: Header) -> Certified {
        let digest = header.finalize_vote().digest(&self.network);
        let signatures =
            std::array::from_fn(|at| self.shard.wires.keyring.replicas[2 + at].sign(&digest));
        let it = Certified { header, certificate: Certificate { signers: 0b111_1100, signatures } };
        assert_eq!(it.verify(&self.network, SHARD, &mut StdRng::seed_from_u64(0)), Ok(()));
        it
    }

    /// From now on the next amendment's block gets no certificate of its own, and the next term no vote.
    fn hold_between_terms(&self) {
        let mut last_view = None;
        self.shard.wires.tap(move |_, _, _, message| {
            if let PeerMessage::Plan(plan) = message
                && plan.inputs.amendment.is_some()
            {
                last_view = Some(plan.view);
            }
            vote_in(message).is_none_or(|(vote, _)| {
                let finalizes = matches!(vote.kind, VoteKind::Finalize { .. });
                term::start_of(vote.view) == 0 && !(finalizes && Some(vote.view) == last_view)
            })
        });
    }

    /// Whether a replica's engine is in the new term, and its tip is of the old one.
    async fn is_between_terms(&self, index: u8) -> bool {
        let status = self.shard.status(index).await;
        [status.view, status.tip.unwrap().header.view].map(term::epoch_of_view)
            == [self.network.epoch(), 0]
    }
}

#[tokio::test(start_paused = true)]
async fn a_learner_follows_without_a_vote_and_votes_once_it_is_seated() {
    let mut it = Changing::with_learners(&[6]).await;
    it.start_learner(6).await;
    let [own, peers] = [it.shard.status(6).await, it.shard.status(0).await];
    assert!(!own.voting && own.tip.unwrap().header.height + 2 >= peers.tip.unwrap().header.height);

    it.seat(6).await;
    [1, 2].into_iter().for_each(|index| it.shard.kill(index));
    it.shard.must_pay(10 * SECOND).await;
    assert_eq!(term::epoch_of_view(it.shard.gauges(6).await.final_view), 3);
}

/// The newcomer would refuse the block, and a quorum may need its vote.
#[tokio::test(start_paused = true)]
async fn no_leader_relies_on_a_lease_from_before_its_term() {
    let mut it = Changing::with_learners(&[6]).await;
    it.start_learner(6).await;
    let (plans, seen) = mpsc::channel();
    it.shard.wires.tap(move |_, _, _, message| {
        if let PeerMessage::Plan(plan) = message
            && term::start_of(plan.view) > 0
        {
            _ = plans.send(plan.inputs.stale_view >= term::start_of(plan.view));
        }
        true
    });
    it.seat(6).await;
    it.shard.must_pay(10 * SECOND).await;
    assert_eq!(BTreeSet::from_iter(seen.try_iter()), [true].into());
}

#[tokio::test(start_paused = true)]
async fn a_retired_replica_stays_until_the_next_term_has_a_final_block() {
    let mut it = Changing::with_learners(&[6]).await;
    it.hold_between_terms();
    it.seat(6).await;
    sleep(5 * SECOND).await;
    assert!(it.is_between_terms(0).await && !it.shard.status(6).await.voting);

    it.shard.wires.untap();
    sleep(10 * SECOND).await;
    assert!(it.shard.has_stopped(6));
    assert!(it.shard.last_words(6).await.contains("has been replaced"));
}

#[tokio::test(start_paused = true)]
async fn a_term_that_a_repeat_has_ended_survives_a_power_cut() {
    let mut it = Changing::with_learners(&[6]).await;
    it.start_learner(6).await;
    it.hold_between_terms();
    it.seat(6).await;
    assert!(it.is_between_terms(6).await);

    ALL.for_each(|index| it.shard.kill(index));
    it.shard.wires.untap();
    // Only four of the old term's keys come back, so that term could not end a second time.
    (2..7).for_each(|index| it.shard.start(index));
    it.shard.must_pay(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_from_which_the_ending_was_hidden_gets_it_while_two_peers_are_silent() {
    let mut it = Changing::with_learners(&[6]).await;
    it.start_learner(6).await;
    it.shard.wires.state().cut_off.push(6);
    it.hold_between_terms();
    it.seat(6).await;
    assert!(it.is_between_terms(0).await);

    it.shard.wires.state().cut_off = vec![1, 2];
    it.shard.wires.untap();
    it.shard.must_pay(10 * SECOND).await;
}

/// A tag names its block's own view. Tags from several repeats would add up to a quorum, though no view had one.
#[tokio::test(start_paused = true)]
async fn a_vote_to_finalize_a_repeat_brings_no_tags() {
    let mut it = Changing::nominate(Shard::one_of_two().await, &[6]).await;
    // Nobody acknowledges this, so each block has a head to tag.
    it.shard.submit([transfer(&it.shard.wires, (0, 1), 1, &mut StdRng::seed_from_u64(0))]);
    let (mut last_view, (tagged, seen)) = (None, mpsc::channel());
    it.shard.wires.tap(move |_, _, _, message| {
        match message {
            PeerMessage::Plan(plan) if plan.inputs.amendment.is_some() => {
                last_view = Some(plan.view)
            }
            PeerMessage::Tags(view, _) if term::start_of(*view) == 0 => {
                _ = tagged.send(last_view.and_then(|last| view.checked_sub(last)));
            }
            _ => {}
        }
        vote_in(message).is_none_or(|(vote, _)| {
            !matches!(vote.kind, VoteKind::Finalize { .. }) || Some(vote.view) != last_view
        })
    });
    it.seat(6).await;
    it.shard.must_pay(10 * SECOND).await;
    assert_eq!(
        BTreeSet::from_iter(seen.try_iter().flatten()),
        [0].into(),
        "views since the last block"
    );
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_completes_no_quorum() {
    let mut it = Changing::with_learners(&[6]).await;
    it.shard.kill(6);
    it.seat(6).await;
    [4, 5].into_iter().for_each(|index| it.shard.kill(index));
    // Seat 6 echoes every vote, first with the new key and then with the retired one.
    for (key, counts) in [(new_key(6), true), (it.shard.keys[6].clone(), false)] {
        it.shard.wires.tap(move |wires, from, to, message| {
            if let Some((vote, _)) = vote_in(message) {
                let echo = write_vote(6, &vote, key.sign(&vote.digest(&wires.network)));
                let echo = PeerMessage::Engine(Channel::Votes, echo);
                [from, to].into_iter().for_each(|peer| wires.say(6, peer, &echo, SECOND / 1_000));
            }
            true
        });
        assert_eq!(it.shard.pay().await.is_some(), counts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_cannot_frame_its_successor() {
    let mut it = Changing::with_learners(&[6]).await;
    it.seat(6).await;
    let view = term::first_view(it.network.epoch());
    for (key, is_proof) in [(new_key(6), true), (it.shard.keys[6].clone(), false)] {
        let finalize = VoteKind::Finalize { parent_view: 0, block: Digest::ZERO };
        let votes = [VoteKind::Nullify, finalize].map(|kind| {
            let vote = Vote { shard: SHARD, zero: 0, view, kind };
            SignedVote { vote, signature: key.sign(&vote.digest(&it.network)) }
        });
        let proof = Equivocation { replica: SHARD.replica(6), votes };
        assert_eq!(proof.verify(&it.network).is_ok(), is_proof);
    }
}

#[tokio::test(start_paused = true)]
async fn five_retired_keys_cannot_stop_the_shard_with_a_rival_block() {
    let (mut it, old) = Changing::with_five_retired().await;
    let rival = it.forge(Header { time_ms: old.time_ms + 1, ..old });
    it.shard.ask_all(&ToReplica::Witness(rival.into()));
    sleep(3 * SECOND).await;
    it.shard.must_pay(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn five_retired_keys_cannot_stop_the_shard_with_a_liars_chain() {
    let (mut it, old) = Changing::with_five_retired().await;
    let tip = it.shard.status(0).await.tip.unwrap().header;
    for height in tip.height..tip.height + 4 {
        let chain = chain_of(it.forge(Header { height, ..old.clone() }));
        (1..7).for_each(|to| it.shard.wires.say(0, to, &chain, Duration::ZERO));
    }
    sleep(3 * SECOND).await;
    it.shard.must_pay(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn five_retired_keys_cannot_give_an_empty_disk_a_false_state() {
    let mut fooled = Vec::new();
    for way in ["chain", "snapshot", "finalization"] {
        let (mut it, _) = Changing::with_five_retired().await;
        let mut ledger = Ledger::genesis(it.shard.wires.network.clone(), SHARD, None).unwrap();
        let inputs = Inputs::default();
        ledger.finalize(ledger.settled().execute(9, 1, Verified::vouched_by_quorum(&inputs)));
        let (certified, bytes) = (it.forge(ledger.header().clone()), ledger.snapshot());
        let lies = match way {
            "chain" => vec![chain_of(certified)],
            "snapshot" => {
                let chunk = Chunk { certified, total_bytes: bytes.len() as u64, offset: 0, bytes };
                vec![PeerMessage::Pruned, PeerMessage::Chunk(Some(chunk.into()))]
            }
            _ => {
                let block = Block { header: certified.header.clone(), inputs };
                vec![
                    PeerMessage::Final(Box::new(certified.into())),
                    PeerMessage::Block(block.into()),
                ]
            }
        };

        // It hears of the amendments, and then the liar is the quickest.
        it.shard.wires.tap(|_, _, to, message| {
            to != 6 || matches!(message, PeerMessage::Amended(_) | PeerMessage::Epoch(_))
        });
        it.shard.kill(6);
        it.shard.disks[6] = Arc::default();
        it.shard.start(6);
        sleep(3 * SECOND).await;
        for lie in lies {
            it.shard.wires.say(0, 6, &lie, Duration::ZERO);
            sleep(SECOND / 10).await;
        }
        let tip = it.shard.status(6).await.tip;
        if tip.is_some_and(|it| it.header == *ledger.header()) {
            fooled.push(way);
            continue;
        }
        it.shard.wires.untap();
        sleep(10 * SECOND).await;
        [0, 1].into_iter().for_each(|index| it.shard.kill(index));
        it.shard.must_pay(10 * SECOND).await;
    }
    assert_eq!(fooled, [""; 0]);
}

/// A peer's answer with one empty block.
fn chain_of(Certified { header, certificate }: Certified) -> PeerMessage {
    let block = Block { header, inputs: Inputs::default() };
    PeerMessage::Chain(vec![(block.into(), Some(certificate))])
}

#[tokio::test(start_paused = true)]
async fn history_of_a_term_that_a_damaged_disk_has_forgotten_is_not_taken_for_anothers() {
    let mut it = Changing::with_learners(&[6]).await;
    it.start_learner(6).await;
    it.seat(6).await;
    it.shard.must_pay(10 * SECOND).await;
    sleep(Duration::from_millis(SEGMENT_AGE_MS + 5_000)).await;
    it.shard.kill(5);
    for (name, _) in it.shard.disks[5].files() {
        if !name.starts_with("history") {
            it.shard.disks[5].remove(&name).await.unwrap();
        }
    }
    it.shard.start(5);
    sleep(10 * SECOND).await;
    assert!(!it.shard.has_stopped(5) && it.shard.status(5).await.voting);
}

/// The real shard plays both parts. First it is offered three changes of a stalled shard's seats. Then it is that
/// shard, and hears of as many as it has executed, while it needs two replicas that are behind.
#[tokio::test(start_paused = true)]
async fn a_stalled_shard_goes_on_though_the_council_has_passed_three_changes_of_its_seats() {
    let (seats, mut executed) = ([4, 5, 6], Vec::new());
    let mut running = Changing::nominate_in(OTHER, Shard::one_of_two().await, &seats).await;
    for index in seats {
        running.amend(seating(OTHER, index)).await;
        executed.extend(running.is_amended().await.then_some(index));
    }
    assert_eq!(executed.first(), Some(&4));

    let mut it = Changing::nominate(Shard::one_of_two().await, &seats).await;
    it.shard.wires.state().cut_off = vec![0, 1];
    it.shard.must_pay(10 * SECOND).await;
    [2, 3].into_iter().for_each(|index| it.shard.kill(index));
    executed.iter().for_each(|&index| it.pass(seating(SHARD, index)));
    it.hear_from_other_shard(&PeerMessage::Amended(it.shard.enacted_by(OTHER, &it.network).into()));
    sleep(SECOND).await;
    it.shard.wires.state().cut_off.clear();
    for index in executed {
        sleep(5 * SECOND).await;
        it.start_learner(index).await;
    }
    it.shard.must_pay(10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_change_of_seat_waits_for_a_final_block_of_the_first_ones_term() {
    let mut it = Changing::nominate_in(OTHER, Shard::one_of_two().await, &[5, 6]).await;
    it.amend(seating(OTHER, 6)).await;
    let first_view = term::first_view(it.network.epoch());
    it.amend(seating(OTHER, 5)).await;
    let tip = it.shard.status(0).await.tip.unwrap().header;
    let shown = |view, signers: ShardId| {
        let header = Header { shard: OTHER, view, ..tip.clone() };
        let digest = header.finalize_vote().digest(&it.network);
        let keys = &it.shard.wires.keyring.replicas[signers.index() * ALL.len()..];
        let signatures = std::array::from_fn(|at| keys[at].sign(&digest));
        let certificate = Certificate { signers: 0b1_1111, signatures };
        PeerMessage::Final(Box::new(Certified { header, certificate }.into()))
    };
    // A leader that lies proposes it all the same.
    it.shard.wires.state().padding.amendment = Some(last_step(&it.network).into());
    it.shard.wires.state().liars = vec![6];
    for (view, signers, counts) in
        [(9, OTHER, false), (first_view + 1, SHARD, false), (first_view + 1, OTHER, true)]
    {
        it.hear_from_other_shard(&shown(view, signers));
        sleep(5 * SECOND).await;
        assert_eq!(it.is_amended().await, counts, "view {view}, signed by shard {signers}");
    }
}

#[tokio::test(start_paused = true)]
async fn streams_get_several_blocks_between_two_changes_of_seat() {
    let mut it = Changing::nominate(Shard::new(200).await, &[5, 6]).await;
    let (plans, seen) = mpsc::channel();
    it.shard.wires.tap(move |_, _, _, message| {
        if let PeerMessage::Plan(plan) = message
            && plan.inputs.amendment.is_some()
            && term::start_of(plan.view) > 0
        {
            _ = plans.send(plan.view - term::start_of(plan.view));
        }
        true
    });
    it.seat(6).await;
    it.seat(5).await;
    sleep(5 * SECOND).await;
    let views = seen.try_recv().expect("the second change is proposed");
    assert!(views > 8, "it came after {views} views");
}

/// The learner has seen each peer's link close, and gets no votes until its term.
#[tokio::test(start_paused = true)]
async fn a_terms_first_block_comes_on_time_and_its_newcomer_waits_for_it() {
    let mut it = Changing::nominate(Shard::new(200).await, &[6]).await;
    it.start_learner(6).await;
    let (events, seen) = mpsc::channel();
    it.shard.wires.tap(move |_, from, to, message| {
        let Some((vote, _)) = vote_in(message) else { return true };
        _ = events.send((Instant::now(), from, vote));
        to != 6 || term::start_of(vote.view) > 0
    });
    sleep(SECOND).await;
    (0..6).for_each(|at| it.shard.wires.deliver(6, Event::Left(Peer::Replica(SHARD.replica(at)))));
    it.seat(6).await;
    sleep(2 * SECOND).await;

    let (old, new): (Vec<_>, _) = seen.try_iter().partition(|it| term::start_of(it.2.view) == 0);
    let pause_ms = (new[0].0 - old.last().unwrap().0).as_millis();
    assert!(pause_ms < it.network.timing().block_interval_ms.into(), "{pause_ms} ms");
    assert!(new.iter().any(|&(_, from, _)| from == 6));
    assert_eq!(new.iter().find(|it| it.2.kind == VoteKind::Nullify), None);
}

#[tokio::test(start_paused = true)]
async fn news_of_another_shards_term_that_overtakes_a_block_costs_its_leader_no_view() {
    let mut it = Changing::nominate_in(OTHER, Shard::one_of_two().await, &[6]).await;
    it.pass(seating(OTHER, 6));
    let news = PeerMessage::Amended(it.shard.enacted_by(OTHER, &it.network).into());
    let ((given_up, views), mut raced) = (mpsc::channel(), None);
    it.shard.wires.tap(move |wires, from, to, message| {
        if let PeerMessage::Plan(plan) = message
            && !plan.inputs.deliveries.is_empty()
            && *raced.get_or_insert(plan.view) == plan.view
        {
            wires.say(from, to, &news, Duration::ZERO);
        }
        let vote = vote_in(message).filter(|(vote, _)| Some(vote.view) == raced);
        vote.into_iter().for_each(|(vote, _)| _ = given_up.send(vote.kind == VoteKind::Nullify));
        wires.say(from, to, message, Duration::from_millis(1));
        false
    });
    Participant::new(&it.shard.wires).step_until_it_has_sent();
    sleep(2 * SECOND).await;
    assert_eq!(BTreeSet::from_iter(views.try_iter()), [false].into());
}

/// Two of the leaders hear nothing of the change, and no block executes it.
#[tokio::test(start_paused = true)]
async fn a_shard_takes_no_slice_under_keys_that_it_has_only_heard_to_be_retired() {
    for is_retired in [false, true] {
        let mut it = Changing::nominate_in(OTHER, Shard::one_of_two().await, &[6]).await;
        it.shard.wires.tap(|_, _, to, message| match message {
            PeerMessage::Amended(_) => to > 1,
            PeerMessage::Plan(plan) => plan.inputs.amendment.is_none(),
            _ => true,
        });
        it.pass(seating(OTHER, 6));
        let news = PeerMessage::Amended(it.shard.enacted_by(OTHER, &it.network).into());
        (2..7)
            .filter(|_| is_retired)
            .for_each(|to| it.shard.wires.say(0, to, &news, Duration::ZERO));
        sleep(SECOND).await;
        Participant::new(&it.shard.wires).step_until_it_has_sent();
        sleep(10 * SECOND).await;
        it.shard.wires.untap();
        it.shard.must_pay(10 * SECOND).await;
        it.hear_from_other_shard(&PeerMessage::WantReach);
        sleep(SECOND).await;
        assert_eq!(it.shard.wires.state().seen[0].sent == 0, is_retired);
    }
}

/// Replicas 3 and 4 miss a change of seat. Two liars and the retired key then go on with them from before it.
#[test]
fn replicas_that_two_liars_and_a_retired_key_have_misled_catch_up() {
    async fn play() {
        let mut it = Changing::with_learners(&[6]).await;
        [3, 4].into_iter().for_each(|index| it.shard.kill(index));
        let mut aside = [0, 1, 6]
            .map(|at| (at, Arc::new(it.shard.disks[at].copy()), it.shard.keys[at].clone()));
        let mut store: Arc<dyn Store> = Arc::new(MemoryStore::default());
        it.seat(6).await;
        it.start_learner(6).await;
        it.shard.must_pay(10 * SECOND).await;
        for (running, cut_off) in [(vec![0, 1, 6], vec![2, 5]), (vec![0, 1, 3, 4, 6], vec![])] {
            let shard = &mut it.shard;
            running.into_iter().for_each(|index| shard.kill(index));
            for (at, disk, key) in &mut aside {
                std::mem::swap(disk, &mut shard.disks[*at]);
                std::mem::swap(key, &mut shard.keys[*at]);
            }
            std::mem::swap(&mut store, &mut shard.store);
            shard.wires.state().cut_off = cut_off;
            [0, 1, 3, 4, 6].into_iter().for_each(|index| shard.start(index));
            sleep(20 * SECOND).await;
        }
        it.shard.must_pay(10 * SECOND).await;
        [0, 1].into_iter().for_each(|index| it.shard.kill(index));
        assert!(it.shard.pay().await.is_some(), "five correct replicas decide nothing");
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).build().unwrap().block_on(play());
}

async fn pay(shard: &mut Shard, times: usize) -> Vec<RequestKey> {
    shard.wires.state().decisions.clear();
    shard.redial();
    for _ in 0..times {
        sleep(Duration::from_millis(SEGMENT_AGE_MS + 1_000)).await;
        shard.must_pay(10 * SECOND).await;
    }
    Vec::from_iter(decided(shard))
}

fn decided(shard: &Shard) -> BTreeSet<RequestKey> {
    shard.wires.state().decisions.drain(..).map(|it| it.key).collect()
}

/// Makes so many payments on the true chain and on the false one, each in a segment of its own, and returns them
/// with the false chain's store. The five correct replicas then run, and the liars never come back.
async fn diverge(
    it: &mut Changing,
    true_payments: usize,
    false_payments: usize,
) -> (Vec<RequestKey>, Vec<RequestKey>, Arc<dyn Store>) {
    diverge_after(it, [0, true_payments], false_payments).await
}

/// The same, with true payments before the seat changes and after that.
async fn diverge_after(
    it: &mut Changing,
    true_payments: [usize; 2],
    false_payments: usize,
) -> (Vec<RequestKey>, Vec<RequestKey>, Arc<dyn Store>) {
    let mut paid = pay(&mut it.shard, 1).await;
    [3, 4].into_iter().for_each(|index| it.shard.kill(index));
    let mut aside =
        [0, 1, 6].map(|at| (at, Arc::new(it.shard.disks[at].copy()), it.shard.keys[at].clone()));
    let mut change_sides = |shard: &mut Shard| {
        for (at, disk, key) in &mut aside {
            shard.kill(*at as u8);
            std::mem::swap(disk, &mut shard.disks[*at]);
            std::mem::swap(key, &mut shard.keys[*at]);
        }
    };
    if true_payments[0] > 0 {
        paid.extend(pay(&mut it.shard, true_payments[0]).await);
    }
    it.seat(6).await;
    it.start_learner(6).await;
    let shard = &mut it.shard;
    paid.extend(pay(shard, true_payments[1]).await);

    change_sides(shard);
    [2, 5].into_iter().for_each(|index| shard.kill(index));
    let true_store = std::mem::replace(&mut shard.store, Arc::new(MemoryStore::default()));
    [0, 1, 3, 4, 6].into_iter().for_each(|index| shard.start(index));
    let unpaid = pay(shard, false_payments).await;

    change_sides(shard);
    let their_store = std::mem::replace(&mut shard.store, true_store);
    [2, 5, 6].into_iter().for_each(|index| shard.start(index));
    (paid, unpaid, their_store)
}

/// Nobody restarts the two that are misled. With `prunes`, no log reaches back to where the chains part.
async fn mislead(true_payments: usize, false_payments: usize, prunes: bool) {
    let small = Limits {
        snapshot_interval_bytes: 4 << 10,
        log_segment_bytes: 16 << 10,
        ..Limits::default()
    };
    let limits = if prunes { small } else { Limits::default() };
    let shard = Shard::with(0, limits, Arc::new(MemoryStore::default())).await;
    let mut it = Changing::nominate(shard, &[6]).await;
    let (mut paid, unpaid, their_store) = diverge(&mut it, true_payments, false_payments).await;
    let shard = &mut it.shard;
    paid.extend(pay(shard, 1).await);

    // Once as they are and once after a restart, the two alone know each true payment, and no other.
    shard.store = their_store;
    for _ in 0..2 {
        sleep(10 * SECOND).await;
        for index in [3, 4] {
            let question = encode(&ToReplica::Lookup([&paid[..], &unpaid].concat()));
            decided(shard);
            shard.wires.deliver(index, Event::Frame(Peer::Client(ClientId(0)), question.into()));
            sleep(SECOND).await;
            assert_eq!(decided(shard), BTreeSet::from_iter(paid.clone()), "replica {index}");
            assert!(shard.status(index).await.fork.is_none());
        }
        for index in [3, 4] {
            shard.restart(index).await;
        }
    }
    let archive = Archive::new(shard.store.clone(), Arc::new(it.network), SHARD);
    for number in 0..paid.len() as u64 - 1 {
        let blocks =
            archive.get(number).await.unwrap().blocks(archive.network(), |_, _| true).unwrap();
        let mut keys = blocks.iter().flat_map(|it| &it.decisions).map(|it| it.key);
        assert!(keys.all(|it| paid.contains(&it)), "segment {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn misled_replicas_give_up_a_longer_chain_and_its_history() {
    mislead(1, 4, false).await;
}

#[tokio::test(start_paused = true)]
async fn misled_replicas_give_up_a_shorter_chain_and_its_history() {
    mislead(3, 2, false).await;
}

#[tokio::test(start_paused = true)]
async fn misled_replicas_give_up_false_history_though_no_log_shows_them_the_fork() {
    mislead(4, 2, true).await;
}

#[tokio::test(start_paused = true)]
async fn misled_replicas_send_no_false_entry_while_they_wait_for_the_true_history() {
    let mut it = Changing::with_learners(&[6]).await;
    diverge(&mut it, 2, 2).await;
    let shard = &mut it.shard;
    shard.wires.tap(|_, _, _, it| {
        !matches!(it, PeerMessage::WantHistory(..) | PeerMessage::WantPiece(..))
    });
    pay(shard, 1).await;
    let mut blocks = [2, 3].map(|index| (index, BTreeSet::new()));
    for (index, blocks) in &mut blocks {
        for after in 0..8 {
            let series = CooperativeId(0).into();
            let request =
                EntriesRequest { series, after, until: u64::MAX, wait: false, sequels: 0 };
            let question = encode(&ToReplica::Entries(0, request));
            shard.wires.deliver(*index, Event::Frame(Peer::Client(ClientId(0)), question.into()));
            sleep(SECOND / 10).await;
        }
        blocks.extend(shard.wires.state().excerpted.drain(..));
    }
    let [(_, truth), (_, sent)] = blocks;
    assert!(!truth.is_empty() && sent.is_subset(&truth), "{sent:?} against {truth:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_passes_over_the_longer_chain_of_misled_replicas() {
    let mut it = Changing::with_learners(&[6]).await;
    let (.., their_store) = diverge(&mut it, 2, 6).await;
    (2..7).for_each(|index| it.shard.kill(index));
    let rebuilt = async |stores: &[&Arc<dyn Store>]| {
        let archive = |&store| Archive::new(Arc::clone(store), Arc::new(it.network.clone()), SHARD);
        let archives = Vec::from_iter(stores.iter().map(archive));
        let findings = Findings::of(&archives, &mut StdRng::seed_from_u64(0)).await.unwrap();
        (findings.rebuilt.unwrap().ledger.header().clone(), findings.latest)
    };
    let (ours, theirs) = (&it.shard.store, &their_store);
    let truth = rebuilt(&[ours]).await;
    assert!(rebuilt(&[theirs]).await.1.unwrap().height > truth.0.height);
    assert_eq!(rebuilt(&[ours, theirs]).await, truth);
    assert_eq!(rebuilt(&[theirs, ours]).await, truth);
}

#[test]
#[known_issue(H74)]
fn replicas_that_are_misled_before_the_next_term_has_a_block_catch_up() {
    async fn play() {
        let mut it = Changing::with_learners(&[6]).await;
        it.shard
            .wires
            .tap(|_, _, _, it| vote_in(it).is_none_or(|(vote, _)| term::start_of(vote.view) == 0));
        diverge(&mut it, 0, 1).await;
        it.shard.wires.untap();
        pay(&mut it.shard, 1).await;
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).build().unwrap().block_on(play());
}

/// Leaves the shard as H74 does, after one more commit than the false chain has. Returns the commit
/// that both chains have, that one, and the false chain's store.
async fn mislead_before_the_next_term(it: &mut Changing) -> ([RequestKey; 2], Arc<dyn Store>) {
    it.shard
        .wires
        .tap(|_, _, _, it| vote_in(it).is_none_or(|(vote, _)| term::start_of(vote.view) == 0));
    let (paid, _, their_store) = diverge_after(it, [1, 0], 2).await;
    it.shard.wires.untap();
    sleep(20 * SECOND).await;
    assert_eq!(it.shard.pay().await, None);
    (paid.try_into().unwrap(), their_store)
}

/// Resumes the shard under fresh keys from what these stores rebuild, and returns which of `asked` it then knows.
async fn resume_from(
    it: &mut Changing,
    stores: &[&Arc<dyn Store>],
    asked: &[RequestKey],
) -> BTreeSet<RequestKey> {
    let archive = |&store| Archive::new(Arc::clone(store), Arc::new(it.network.clone()), SHARD);
    let archives = Vec::from_iter(stores.iter().map(archive));
    let findings = Findings::of(&archives, &mut StdRng::seed_from_u64(0)).await.unwrap();
    let ledger = findings.rebuilt.unwrap().ledger;
    let mut snapshot = None;
    for index in 2..7 {
        let tip = it.shard.status(index).await.tip.unwrap();
        if tip.header == *ledger.header() {
            snapshot = Some([encode(&tip), ledger.snapshot()].concat());
        }
        it.shard.kill(index);
    }
    if it.network.shards().len() > 1 {
        it.pass(vec![Change::Halt { shard: SHARD }]);
    }
    it.pass(vec![Change::resume(ledger.header(), fresh_keys().map(|it| it.public()))]);

    let shard = &mut it.shard;
    shard.wires = Wires::new(it.network.clone(), shard.wires.keyring.clone(), Duration::ZERO);
    (shard.keys, shard.store) = (fresh_keys().into(), Arc::clone(stores[0]));
    shard.disks = Default::default();
    for index in 2..7 {
        let disk = shard.disks[usize::from(index)].clone();
        disk.replace("snapshot", snapshot.clone().unwrap().into()).await.unwrap();
        format(disk, &Limits::default()).await.unwrap();
        shard.start(index);
    }
    sleep(10 * SECOND).await;
    pay(shard, 1).await;
    let question = encode(&ToReplica::Lookup(asked.to_vec()));
    shard.wires.deliver(3, Event::Frame(Peer::Client(ClientId(0)), question.into()));
    sleep(SECOND).await;
    decided(shard)
}

#[tokio::test(start_paused = true)]
async fn a_resume_ends_that_halt_and_loses_nothing_if_it_is_from_the_true_chains_stores() {
    let mut it = Changing::with_learners(&[6]).await;
    let (paid, _) = mislead_before_the_next_term(&mut it).await;
    let ours = it.shard.store.clone();
    assert_eq!(resume_from(&mut it, &[&ours], &paid).await, BTreeSet::from(paid));
}

/// Both chains are of one term, so nothing tells a rebuild which is true.
#[tokio::test(start_paused = true)]
async fn with_the_stores_of_the_misled_a_rebuild_finds_the_fork() {
    let mut it = Changing::with_learners(&[6]).await;
    let (_, theirs) = mislead_before_the_next_term(&mut it).await;
    let (ours, network) = (&it.shard.store, Arc::new(it.network.clone()));
    let archive = |store| Archive::new(Arc::clone(store), network.clone(), SHARD);
    let doubts = async |archives: &[Archive]| {
        let findings = Findings::of(archives, &mut StdRng::seed_from_u64(0)).await.unwrap();
        let tip = findings.rebuilt.as_ref().unwrap().ledger.header();
        (findings.lineage.fork(tip).is_some(), findings.unlinked(tip, &network).len())
    };
    for archives in [[archive(&theirs), archive(ours)], [archive(ours), archive(&theirs)]] {
        // Whether the other store is unlinked too depends on where its backup ends.
        assert!(doubts(&archives).await.0);
    }
    assert_eq!(doubts(&[archive(ours), archive(ours)]).await, (false, 0));
}

/// The fork may have been a true one, whose commits the replica has just given up.
#[tokio::test(start_paused = true)]
async fn a_fork_that_is_set_aside_still_raises_the_alarm() {
    let mut it = Changing::with_learners(&[6]).await;
    diverge(&mut it, 3, 2).await;
    pay(&mut it.shard, 1).await;
    for _ in 0..2 {
        let gauges = it.shard.gauges(3).await;
        assert!(gauges.has_proof_of_fork && gauges.voting);
        it.shard.restart(3).await;
        sleep(5 * SECOND).await;
    }
}

/// Three old disks undo two commits that 5 and 6 have signed. Then 6 is replaced, and 5 comes back.
/// Returns those commits, and the height that 5 had.
async fn undo_commits_and_change_a_seat() -> (Shard, Vec<RequestKey>, u64) {
    let mut it = Changing::with_learners(&[6]).await;
    let shard = &mut it.shard;
    (0..2).for_each(|index| shard.kill(index));
    let old = Vec::from_iter(shard.disks[..5].iter().map(|disk| Arc::new(disk.copy())));
    let undone = pay(shard, 2).await;
    let height = shard.status(5).await.tip.unwrap().header.height;
    (2..7).for_each(|index| shard.kill(index));
    shard.store = Arc::new(MemoryStore::default());
    shard.disks.iter_mut().zip(old).for_each(|(disk, old)| *disk = old);
    (0..5).for_each(|index| shard.start(index));
    pay(shard, 3).await;
    // Its learner kills it before it runs.
    shard.start(6);
    it.start_learner(6).await;
    it.seat(6).await;
    it.shard.start(5);
    sleep(20 * SECOND).await;
    assert!(it.shard.gauges(5).await.has_proof_of_fork);
    (it.shard, undone, height)
}

#[test]
#[known_issue(W109)]
fn the_last_replica_with_an_undone_commit_keeps_it_though_a_seat_has_changed() {
    async fn play() {
        let (shard, _, height) = undo_commits_and_change_a_seat().await;
        let now = shard.status(5).await.tip.unwrap().header.height;
        assert!(now <= height, "it has gone over to the other branch");
    }
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).build().unwrap().block_on(play());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_gives_up_its_branch_keeps_a_copy_with_the_undone_commits() {
    let (mut shard, undone, height) = undo_commits_and_change_a_seat().await;
    assert!(shard.gauges(5).await.voting);
    ALL.for_each(|index| shard.kill(index));
    let (disk, copy) = (shard.disks[5].clone(), Arc::new(MemoryDisk::new()));
    for (name, _) in disk.files() {
        if let Some((_, own)) = name.strip_prefix("superseded-").and_then(|it| it.split_once('-')) {
            copy.replace(own, disk.read(&name).await.unwrap().unwrap()).await.unwrap();
        }
    }

    let snapshot = copy.read("snapshot").await.unwrap().expect("it has kept no state");
    let mut state = &snapshot[..];
    let Certified { header, .. } = decode_first(&mut state).unwrap();
    let ledger = Ledger::restore(shard.wires.network.clone(), header, state).unwrap();
    // The kill may have taken the last block's certificate.
    assert!((height - 1..=height).contains(&ledger.header().height));
    let setup = Setup {
        index: 5,
        disk: copy.clone(),
        archive: Archive::new(Arc::new(MemoryStore::default()), ledger.network().clone(), SHARD),
        clock: Arc::new(TokioClock::default()),
        seed: [0; 32],
        history_bytes: u64::MAX,
        unarchived_bytes: u64::MAX,
        scrub_bytes_per_s: 0,
    };
    let (history, _) = History::open(setup).await.unwrap();
    history.follow(ledger.catalog());
    let kept = history.look_up(ledger.catalog(), undone.clone(), Reach::Disk).await;
    let decisions = kept.found.iter().flat_map(|(_, proofs)| proofs).map(|it| it.decision);
    let commits = decisions.filter(|it| it.outcome == Outcome::Committed).map(|it| it.key);
    assert_eq!((undone.len(), BTreeSet::from_iter(commits)), (2, BTreeSet::from_iter(undone)));

    // Alone on that copy, it is a replica that has halted on its own branch.
    (shard.disks[5], shard.store) = (copy, Arc::new(MemoryStore::default()));
    shard.start(5);
    sleep(10 * SECOND).await;
    let status = shard.status(5).await;
    assert!(status.fork.is_some() && !status.voting);
    assert_eq!(status.tip.unwrap().header, *ledger.header());
}
