//! Streams between the real shard and another, which the test plays.

use std::{
    collections::BTreeSet,
    iter::zip,
    mem,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_ledger::Ledger;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    AccountId, Action, Amount, Batch, Certificate, CooperativeId, Decision, Delivery, Digest,
    Frame, Inputs, Leg, Message, Outcome, QUORUM, REPLICAS, Reason, Request, RequestId, ShardId,
    SignedRequest, Slice, TaggedHead, Tagger, Transfer, Verified, VoteKind, encode, leaders,
    wire::ToReplica,
};
use tallyport_replica::messages::{PeerMessage, Reach};
use tokio::time::{Instant, sleep};

use crate::{
    old_disks::testify,
    shard::{ALL, Shard},
    wires::{SHARD, Wires, vote_in},
};

pub const PARTICIPANT: ShardId = ShardId(1);

/// They lead one after the other.
const LIARS: [u8; 2] = [0, 1];

/// How far ahead the first of them dates its blocks.
const LEAD_MS: u64 = 2_400;

/// The other shard, played by the rules. Only a liar's blocks ever send anything, and all of it is
/// acknowledged within a heartbeat, so its five correct replicas never have a slice to send.
pub struct Participant {
    wires: Arc<Wires>,
    ledger: Ledger,
    rng: StdRng,
    /// The latest that the liars have been sent.
    delivery: Option<Delivery>,
}

impl Participant {
    pub fn new(wires: &Arc<Wires>) -> Self {
        let ledger = Ledger::genesis(wires.network.clone(), PARTICIPANT, None).unwrap();
        Self { wires: wires.clone(), ledger, rng: StdRng::seed_from_u64(1), delivery: None }
    }

    /// Makes the next block final. Returns whether a correct replica has been sent a commit.
    fn step(&mut self) -> bool {
        let mut has_commit = false;
        for (to, slice) in mem::take(&mut self.wires.state().slices) {
            let mut messages = slice.delivery.batches.iter().flat_map(|batch| &batch.messages);
            has_commit |= !LIARS.contains(&to) && messages.any(|m| matches!(m, Message::Commit(_)));
            self.delivery = Some(slice.delivery);
        }
        let (view, now_ms) = (self.ledger.header().view + 1, self.wires.true_date_ms());
        if leaders::leader(PARTICIPANT, view) != LIARS[0] {
            self.finalize(view, now_ms, &Inputs::default());
            return has_commit;
        }

        // Once the shard has voted yes, the liar takes home's acknowledgements and nothing else.
        let mut deliveries = Vec::from_iter(self.delivery.take());
        if self.ledger.settled().voted().next().is_some() {
            deliveries.iter_mut().for_each(|delivery| delivery.batches.clear());
        }
        // Home must answer this with a vote, which is a new batch however full its stream is.
        let requests = vec![transfer(&self.wires, (1, 0), 999, &mut self.rng)];
        let inputs = Inputs { deliveries, frames: self.frames(requests), ..Inputs::default() };
        self.finalize(view, now_ms + LEAD_MS, &inputs);
        assert!(self.ledger.unacknowledged(SHARD).count() <= 1, "correct replicas would repeat");
        self.send_slice(LIARS[0], ALL);
        has_commit
    }

    /// Makes blocks until one has sent the real shard a batch, and returns its view.
    pub fn step_until_it_has_sent(&mut self) -> u64 {
        while self.ledger.unacknowledged(SHARD).is_empty() {
            self.step();
        }
        self.ledger.header().view
    }

    fn frames(&self, requests: Vec<SignedRequest>) -> Vec<Frame> {
        let Wires { keyring, network, .. } = &*self.wires;
        let elapsed_ms = self.ledger.settled().elapsed_ms(self.wires.true_date_ms());
        keyring.frames(network, elapsed_ms + Frame::START_WITHIN_MS, requests)
    }

    fn finalize(&mut self, view: u64, time_ms: u64, inputs: &Inputs) {
        let inputs = Verified::vouched_by_quorum(inputs);
        self.ledger.finalize(self.ledger.settled().execute(view, time_ms, inputs));
    }

    fn send_slice(&self, sender: u8, receivers: Range<u8>) {
        self.send(self.slice(), sender, receivers);
    }

    fn slice(&self) -> Slice {
        let vote = self.ledger.header().finalize_vote().digest(&self.wires.network);
        let keys = &self.wires.keyring.replicas[REPLICAS..];
        let signatures = std::array::from_fn(|index| keys[index].sign(&vote));
        self.ledger.slice(SHARD, u32::MAX, &Certificate { signers: 31, signatures })
    }

    fn tagged_digest(&self) -> Digest {
        TaggedHead::digests(&self.wires.network, [self.ledger.settled().tagged_head(SHARD)])[0]
    }

    fn send(&self, slice: Slice, sender: u8, receivers: Range<u8>) {
        let frame = encode(&PeerMessage::Slice(Box::new(slice)));
        let from = Peer::Replica(PARTICIPANT.replica(sender));
        receivers.for_each(|to| self.wires.deliver(to, Event::Frame(from, frame.clone().into())));
    }
}

/// One cooperative pays 1 to a member of the other.
pub fn transfer(
    wires: &Wires,
    (from, to): (u32, u32),
    payee: u32,
    rng: &mut StdRng,
) -> SignedRequest {
    let leg = |account| vec![Leg { account, amount: Amount(1) }].into();
    let (debits, credits) =
        (leg(AccountId::new(from, 0)), leg(AccountId::new(to, u64::from(payee))));
    let transfer = Action::Transfer(Transfer { debits, credits, ..Default::default() });
    let id = RequestId::new(wires.true_date_ms(), rng);
    let secret = &wires.keyring.cooperatives[from as usize];
    let request = Request::new(CooperativeId(from), id, 60_000, transfer);
    request.sign(&wires.network, |_| Some(secret)).unwrap()
}

/// A block dated ahead, within the tolerance, seems to have no age. So home aims every new slice at
/// the next leader, which is the second liar, and a stream that is always new is never repeated.
#[tokio::test(start_paused = true)]
async fn a_participants_liars_cannot_draw_all_of_a_stream_to_themselves() {
    let shard = Shard::one_of_two().await;
    let wires = shard.wires.clone();
    let mut participant = Participant::new(&wires);
    let interval = Duration::from_millis(wires.network.timing().block_interval_ms.into());
    for _ in 0..30 {
        participant.step();
        sleep(interval).await;
    }

    let payment = transfer(&wires, (0, 1), 1, &mut participant.rng);
    let (key, began) = (payment.request.key, Instant::now());
    shard.submit([payment]);
    let mut has_commit = false;
    while !has_commit && began.elapsed() < Duration::from_secs(30) {
        has_commit = participant.step();
        sleep(interval).await;
    }
    let took = began.elapsed();
    shard.ask_all(&ToReplica::Lookup(vec![key]));
    sleep(Duration::from_millis(100)).await;
    let decision = wires.state().decisions.iter().find(|it| it.key == key).copied();
    assert_eq!(decision.map(|it| it.outcome), Some(Outcome::Committed), "home has committed");
    assert!(took < Duration::from_secs(10), "commit arrived: {has_commit}, after {took:?}");
}

/// All fourteen replicas are correct, and the other shard pays the real one ten times a second. A
/// credit needs no answer and every slice has news, so no acknowledgement has a slice to ride on.
#[tokio::test(start_paused = true)]
async fn a_one_way_stream_of_credits_is_acknowledged_in_time_to_keep_the_standing_vote_fresh() {
    let shard = Shard::one_of_two().await;
    let mut other = Participant::new(&shard.wires);
    for view in 1..=60 {
        let slices = mem::take(&mut shard.wires.state().slices);
        let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
        let requests = vec![transfer(&shard.wires, (1, 0), 1, &mut other.rng)];
        let inputs = Inputs { deliveries, frames: other.frames(requests), ..Inputs::default() };
        let (inputs, now_ms) = (Verified::vouched_by_quorum(&inputs), shard.wires.true_date_ms());
        let draft = other.ledger.settled().execute(view.into(), now_ms, inputs);
        let outcomes = other.ledger.finalize(draft).list.into_iter().map(|it| it.outcome);
        // The first transfers take the full vote.
        assert!(view < 10 || outcomes.eq([Outcome::Committed]), "block {view} had no fresh vote");
        other.send_slice(view % 7, view % 5..view % 5 + 1);
        sleep(Duration::from_millis(100)).await;
    }
}

/// For 4 s a liar sends each of these replicas every slice, with tags that are true for that one alone and a false certificate.
async fn fool_leaders(wires: &Arc<Wires>, leaders: Range<u8>) -> Participant {
    let mut other = Participant::new(wires);
    let keys = wires.keyring.replicas[REPLICAS..].iter();
    let taggers = Vec::from_iter(keys.map(|key| Tagger::new(&wires.network, key, SHARD)));
    for view in 1..=40 {
        let requests = vec![transfer(wires, (1, 0), 1, &mut other.rng)];
        other.finalize(
            view,
            wires.true_date_ms(),
            &Inputs { frames: other.frames(requests), ..Inputs::default() },
        );
        let head = other.tagged_digest();
        for fooled in leaders.clone() {
            let mut slice = other.slice();
            slice.proof.certified.certificate.signatures.rotate_left(1);
            let tags = taggers.iter().map(|tagger| {
                let mut tags = tagger.tag(&head);
                (0..).zip(&mut tags.0).for_each(|(index, tag)| *tag ^= u64::from(index != fooled));
                tags
            });
            slice.proof.tags = (0..).zip(tags).collect();
            other.send(slice, LIARS[0], fooled..fooled + 1);
        }
        sleep(Duration::from_millis(100)).await;
    }
    other
}

/// A leader that always went by its tags would lose every view from then on.
#[tokio::test(start_paused = true)]
async fn a_liar_that_spoils_the_followers_tags_wastes_one_view_of_each_leader_at_most() {
    let mut shard = Shard::one_of_two().await;
    let (wires, given_up) = (shard.wires.clone(), Arc::new(Mutex::new(BTreeSet::new())));
    shard.must_pay(Duration::from_secs(5)).await;
    let noted = given_up.clone();
    wires.tap(move |_, _, _, message| {
        let vote = vote_in(message).filter(|(vote, _)| vote.kind == VoteKind::Nullify);
        noted.lock().unwrap().extend(vote.map(|(vote, _)| vote.view));
        true
    });

    let other = fool_leaders(&wires, ALL).await;
    let given_up = given_up.lock().unwrap().clone();
    let leaders = Vec::from_iter(given_up.into_iter().map(|view| leaders::leader(SHARD, view)));
    assert!(!leaders.is_empty(), "the lie has had no effect");
    assert_eq!(BTreeSet::from_iter(&leaders).len(), leaders.len(), "these lost views: {leaders:?}");

    wires.state().slices.clear();
    other.send_slice(2, ALL);
    shard.must_pay(Duration::from_secs(1)).await;
    sleep(Duration::from_secs(1)).await;
    let taken = wires.state().slices.iter().map(|(_, it)| it.delivery.acknowledged).max();
    assert_eq!(taken, Some(other.ledger.unacknowledged(SHARD).end), "a true slice is still taken");
}

/// The votes to nullify the view of a leader that has missed a turn go only to its stand-in.
#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_no_vote_against_its_view_is_still_fooled_only_once() {
    const FOOLED: Range<u8> = 3..7;
    let shard = Shard::one_of_two().await;
    let lost = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = lost.clone();
    shard.wires.tap(move |_, from, _, message| {
        let PeerMessage::Plan(plan) = message else { return true };
        let mut lost = noted.lock().unwrap();
        lost.extend(plan.proofs.first().map(|_| (from, plan.view)));
        // Each misses its turns until it has been fooled.
        !FOOLED.contains(&from) || lost.iter().any(|&(leader, _)| leader == from)
    });
    sleep(Duration::from_secs(10)).await;
    fool_leaders(&shard.wires, FOOLED).await;
    let lost = lost.lock().unwrap();
    assert!(lost.iter().map(|&(leader, _)| leader).eq(FOOLED), "these lost views: {lost:?}");
}

/// What each follower is sent and asks for in 4 s of slices, whose tags are false for the `spoiled`.
/// Returns the pairs of leader and follower with a question, and those with a whole proof in a plan.
async fn follow_with_false_tags(spoiled: Range<u8>) -> [Vec<(u8, u8)>; 2] {
    let mut shard = Shard::one_of_two().await;
    let (wires, seen) = (shard.wires.clone(), Arc::new(Mutex::new([vec![], vec![]])));
    shard.must_pay(Duration::from_secs(5)).await;
    let noted = seen.clone();
    wires.tap(move |_, from, to, message| {
        let [asked, whole] = &mut *noted.lock().unwrap();
        match message {
            PeerMessage::WantSliceProofs(_) => asked.push((to, from)),
            PeerMessage::Plan(plan) if plan.proofs.iter().any(|it| it.whole().is_some()) => {
                whole.push((from, to));
            }
            PeerMessage::Plan(plan) => {
                assert!(plan.proofs.iter().all(|it| encode(it).len() <= 111))
            }
            _ => {}
        }
        assert!(vote_in(message).is_none_or(|(vote, _)| vote.kind != VoteKind::Nullify));
        true
    });
    let mut other = Participant::new(&wires);
    let keys = wires.keyring.replicas[REPLICAS..].iter();
    let taggers = Vec::from_iter(keys.map(|key| Tagger::new(&wires.network, key, SHARD)));
    for view in 1..=40 {
        let requests = vec![transfer(&wires, (1, 0), 1, &mut other.rng)];
        let inputs = Inputs { frames: other.frames(requests), ..Inputs::default() };
        other.finalize(view, wires.true_date_ms(), &inputs);
        let (mut slice, head) = (other.slice(), other.tagged_digest());
        slice.proof.tags = (0..).zip(taggers.iter().map(|tagger| tagger.tag(&head))).collect();
        for (_, tags) in &mut slice.proof.tags {
            spoiled.clone().for_each(|index| tags.0[usize::from(index)] ^= 1);
        }
        other.send(slice, LIARS[0], ALL);
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_millis(500)).await;
    let taken = wires.state().slices.iter().map(|(_, it)| it.delivery.acknowledged).max();
    assert_eq!(taken, Some(other.ledger.unacknowledged(SHARD).end));
    seen.lock().unwrap().clone()
}

#[tokio::test(start_paused = true)]
async fn a_follower_whose_tags_are_true_gets_only_its_excerpt_of_a_proof() {
    assert_eq!(follow_with_false_tags(0..0).await, [[], []]);
}

/// With three of them spoiled, no block has a quorum without one that has asked.
#[tokio::test(start_paused = true)]
async fn a_follower_whose_tags_are_false_asks_each_leader_once_and_no_view_is_lost() {
    let [mut asked, whole] = follow_with_false_tags(0..3).await;
    asked.sort_unstable();
    let pairs = ALL.flat_map(|leader| (0..3).map(move |follower| (leader, follower)));
    assert_eq!(asked, Vec::from_iter(pairs.filter(|(leader, follower)| leader != follower)));
    assert_eq!(BTreeSet::from_iter(whole), BTreeSet::from_iter(asked));
}

/// Its source never repeats it, and the replica that it reaches will not lead again for a rotation.
#[tokio::test(start_paused = true)]
async fn a_slice_that_a_peer_passes_on_just_too_late_is_in_the_next_block() {
    let mut shard = Shard::one_of_two().await;
    shard.must_pay(Duration::from_secs(5)).await;
    let (wires, plans) = (shard.wires.clone(), Arc::new(Mutex::new(Vec::new())));
    let noted = plans.clone();
    wires.tap(move |_, _, _, message| {
        if let PeerMessage::Plan(plan) = message {
            noted.lock().unwrap().push((plan.view, plan.inputs.deliveries.len()));
        }
        true
    });
    let mut other = Participant::new(&wires);
    let requests = vec![transfer(&wires, (1, 0), 1, &mut other.rng)];
    let inputs = Inputs { frames: other.frames(requests), ..Inputs::default() };
    other.finalize(1, wires.true_date_ms(), &inputs);
    while plans.lock().unwrap().is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    let (view, _) = plans.lock().unwrap()[0];
    let [leader, peer] = [view, view + 3].map(|view| leaders::leader(SHARD, view));
    wires.say(peer, leader, &PeerMessage::Slice(other.slice().into()), Duration::ZERO);
    sleep(Duration::from_secs(1)).await;
    assert!(plans.lock().unwrap().contains(&(view + 1, 1)));
}

/// A proof stays true if it begins at the stream's first batch, however long ago that was taken. The
/// liars of nine shards could so make every leader's plan longer than a frame.
#[tokio::test(start_paused = true)]
async fn a_slice_that_a_liar_pads_with_the_streams_past_is_neither_proposed_nor_passed_on_so() {
    // With no room, the past is a list of digests.
    for room in [0, u32::MAX] {
        let mut shard = Shard::one_of_two().await;
        shard.must_pay(Duration::from_secs(5)).await;
        let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
        for view in 1..=50 {
            let requests = vec![transfer(&wires, (1, 0), 999, &mut other.rng)];
            other.finalize(
                view,
                wires.true_date_ms(),
                &Inputs { frames: other.frames(requests), ..Inputs::default() },
            );
        }
        let past = other.slice();
        other.send_slice(2, ALL);
        sleep(Duration::from_secs(1)).await;
        let (_, votes) = wires.state().slices.pop().unwrap();
        let inputs = Inputs { deliveries: vec![votes.delivery], ..Inputs::default() };
        other.finalize(51, wires.true_date_ms(), &inputs);
        let mut padded = other.slice();
        padded.delivery.batches.splice(..0, past.delivery.batches);
        (padded.delivery.first, padded.proof.link) = (0, past.proof.link);

        let lengths = Arc::new(Mutex::new((Vec::new(), Vec::new())));
        let noted = lengths.clone();
        wires.tap(move |_, _, _, message| {
            let (proposed, passed_on) = &mut *noted.lock().unwrap();
            match message {
                PeerMessage::Plan(plan) => proposed.extend(
                    zip(&plan.inputs.deliveries, &plan.proofs)
                        .map(|(delivery, proof)| delivery.batches.len() + proof.chain().1.len()),
                ),
                PeerMessage::Slice(slice) => {
                    passed_on.push(slice.delivery.batches.len() + slice.proof.later.len());
                }
                _ => {}
            }
            true
        });
        other.send(padded.trimmed(0, room).unwrap(), LIARS[0], ALL);
        sleep(Duration::from_secs(1)).await;
        let news = other.ledger.unacknowledged(SHARD).count();
        let (proposed, passed_on) = &*lengths.lock().unwrap();
        assert_eq!([proposed, passed_on].map(|it| it.iter().max()), [Some(&news); 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_with_nothing_to_send_acknowledges_unasked_and_with_a_quorums_tags() {
    let mut shard = Shard::one_of_two().await;
    shard.must_pay(Duration::from_secs(5)).await;
    let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
    // The release of a pledge that was never given calls for no answer.
    let batch = Batch { messages: vec![Message::Pledge(Digest::ZERO)], paid: 0 };
    let batches = vec![Arc::new(batch)];
    let deliveries = vec![Delivery {
        epoch: 0,
        source: SHARD,
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    }];
    other.finalize(1, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
    sleep(Duration::from_secs(1)).await;
    other.send_slice(2, 0..1);
    sleep(Duration::from_secs(2)).await;

    let slices = mem::take(&mut wires.state().slices);
    let [(_, Slice { delivery, proof })] = &slices[..] else { panic!("it sent {slices:?}") };
    assert_eq!((delivery.acknowledged, delivery.batches.len()), (1, 0));
    assert!(proof.tags.len() >= QUORUM, "its certificate would have to be checked");
}

/// The block with the prepare is the last, so no later one can repeat it.
#[tokio::test(start_paused = true)]
async fn a_silent_stream_is_copied_to_five_replicas_though_no_block_becomes_final() {
    let mut shard = Shard::one_of_two().await;
    shard.must_pay(Duration::from_secs(5)).await;
    let (wires, rng) = (shard.wires.clone(), &mut StdRng::seed_from_u64(1));
    shard.submit([transfer(&wires, (0, 1), 1, rng)]);
    while wires.state().slices.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(10)).await;
    wires.tap(|_, _, _, _| false);
    wires.state().slices.clear();
    sleep(Duration::from_millis(900)).await;
    let takers = BTreeSet::from_iter(wires.state().slices.iter().map(|(to, _)| *to));
    assert_eq!(takers.len(), QUORUM);
}

/// A few lost views silence every stream at once, and that is over before copies could help.
#[tokio::test(start_paused = true)]
async fn a_short_stall_brings_no_copies_of_many_busy_streams_and_a_longer_one_does() {
    let mut shard = Shard::one_of(40).await;
    shard.must_pay(Duration::from_secs(5)).await;
    let (wires, rng) = (shard.wires.clone(), &mut StdRng::seed_from_u64(1));
    shard.submit((1..40).map(|to| transfer(&wires, (0, to), 1, rng)));
    while wires.state().slices.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    sleep(Duration::from_millis(10)).await;
    wires.tap(|_, _, _, _| false);
    wires.state().slices.clear();
    sleep(Duration::from_millis(1_200)).await;
    assert_eq!(wires.state().slices.len(), 0);
    sleep(Duration::from_millis(800)).await;
    assert_eq!(wires.state().slices.len(), 39 * QUORUM);
}

/// The payee's shard stops as home stalls. Five seconds later a liar dates its block just after the parent.
#[tokio::test(start_paused = true)]
async fn a_leader_cannot_commit_on_a_lapsed_standing_vote_by_dating_its_block_before_a_stall() {
    misdate_after_a_stall(Duration::from_secs(5), |_| {}).await;
}

/// The vote has lapsed by less than a clock may be wrong. After a block with the true date, the
/// liar's says that the date is ahead.
#[tokio::test(start_paused = true)]
async fn a_lying_leader_cannot_commit_an_old_key_just_after_a_short_stall_of_home() {
    for stall_ms in [1_900, 2_500, 3_500, 4_000] {
        misdate_after_a_stall(Duration::from_millis(stall_ms), |_| {}).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_can_it_if_every_clock_has_lost_the_time_of_the_stall() {
    misdate_after_a_stall(Duration::from_secs(3), |it| it.wires.state().skews_ms.fill(-3_000))
        .await;
}

#[tokio::test(start_paused = true)]
async fn nor_can_it_if_every_process_restarts_at_the_end_of_the_stall() {
    for stall_ms in [1_900, 3_000] {
        misdate_after_a_stall(Duration::from_millis(stall_ms), |shard| {
            ALL.for_each(|index| shard.kill_process(index));
            ALL.for_each(|index| shard.start(index));
        })
        .await;
    }
}

async fn misdate_after_a_stall(stall: Duration, at_its_end: fn(&mut Shard)) {
    for liar in ALL {
        let mut shard = Shard::one_of_two().await;
        let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
        for view in 1..=20 {
            shard.submit([transfer(&wires, (0, 1), 1, &mut other.rng)]);
            sleep(Duration::from_millis(100)).await;
            let slices = mem::take(&mut wires.state().slices);
            let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
            other.finalize(view, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
            other.send_slice(2, ALL);
        }
        let payment = transfer(&wires, (0, 1), 1, &mut other.rng);
        let key = payment.request.key;
        wires.state().cut_off = ALL.collect();
        sleep(stall).await;

        at_its_end(&mut shard);
        wires.state().misdating = (vec![liar], -(stall.as_millis() as i64));
        shard.submit([payment]);
        wires.state().cut_off.clear();
        sleep(Duration::from_secs(15)).await;
        shard.ask_all(&ToReplica::Lookup(vec![key]));
        sleep(Duration::from_millis(100)).await;
        let decision = wires.state().decisions.iter().find(|it| it.key == key).copied();
        let outcome = decision.map(|it| it.outcome);
        assert!(matches!(outcome, Some(Outcome::Aborted { .. })), "{outcome:?}, as {liar} lies");
        ALL.for_each(|index| shard.kill(index));
    }
}

/// Two replicas are down, so every block needs the vote of one that has no note of the lease's view.
#[tokio::test(start_paused = true)]
async fn a_replica_that_starts_again_keeps_no_transfer_on_a_standing_vote_waiting_for_long() {
    let mut shard = Shard::one_of_two().await;
    let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
    [5, 6].into_iter().for_each(|index| shard.kill(index));
    let mut waiting = Vec::new();
    for view in 1..=99 {
        if view % 33 == 20 {
            shard.restart((view / 33) as u8).await;
        }
        waiting.push((transfer(&wires, (0, 1), 1, &mut other.rng), Instant::now()));
        shard.submit(waiting.iter().map(|it| it.0.clone()));
        sleep(Duration::from_millis(100)).await;
        let slices = mem::take(&mut wires.state().slices);
        let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
        other.finalize(view, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
        other.send_slice(2, ALL);

        let decisions = mem::take(&mut wires.state().decisions);
        let is_refused = |it: &&Decision| {
            matches!(it.outcome, Outcome::Aborted { reason: Reason::ShardUnavailable, .. })
        };
        assert_eq!(decisions.iter().find(is_refused), None);
        waiting.retain(|(signed, _)| decisions.iter().all(|it| it.key != signed.request.key));
        let longest = waiting.first().map(|(_, sent)| sent.elapsed());
        assert!(longest < Some(Duration::from_secs(3)), "{longest:?}");
    }
}

/// Liars vote only for each other's empty blocks, so the shard needs a replica that refuses every lease from before its return.
#[tokio::test(start_paused = true)]
async fn a_shard_that_needs_a_restarted_replica_loses_no_views_to_its_leases() {
    for restarted in 0..5 {
        let mut shard = Shard::one_of_two().await;
        let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
        testify(&shard, ALL, Reach::default());
        let (mut waiting, mut back) = (Vec::new(), None);
        for view in 1.. {
            if view == 40 {
                wires.state().liars = vec![5, 6];
                shard.restart(restarted).await;
            }
            waiting.push(transfer(&wires, (0, 1), 1, &mut other.rng));
            shard.submit(waiting.clone());
            sleep(Duration::from_millis(50)).await;
            let slices = mem::take(&mut wires.state().slices);
            let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
            other.finalize(view, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
            other.send_slice(2, ALL);

            let decisions = mem::take(&mut wires.state().decisions);
            waiting.retain(|signed| decisions.iter().all(|it| it.key != signed.request.key));
            if view >= 40 && shard.status(restarted).await.voting {
                let waited = back.get_or_insert_with(Instant::now).elapsed();
                assert!(waited < Duration::from_millis(400), "after the return of {restarted}");
                if !decisions.is_empty() {
                    break;
                }
            }
        }
        ALL.for_each(|index| shard.kill(index));
    }
}

/// Two replicas are down, so every block needs the one that restarts, twice in a row.
#[tokio::test(start_paused = true)]
async fn a_restart_that_keeps_the_marker_sends_no_transfer_to_the_full_vote() {
    let mut shard = Shard::one_of_two().await;
    let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
    [5, 6].into_iter().for_each(|index| shard.kill(index));
    let mut waiting = Vec::new();
    for view in 1..=140 {
        if view >= 40 && view % 20 < 2 {
            let index = (view / 20 % 5) as u8;
            shard.kill_process(index);
            shard.start(index);
        }
        waiting.push((transfer(&wires, (0, 1), 1, &mut other.rng), Instant::now()));
        shard.submit(waiting.iter().map(|it| it.0.clone()));
        sleep(Duration::from_millis(70)).await;
        let slices = mem::take(&mut wires.state().slices);
        let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
        let mut messages = deliveries.iter().flat_map(|it| &it.batches).flat_map(|it| &it.messages);
        // The first transfers find no lease yet.
        assert!(view < 40 || !messages.any(|it| matches!(it, Message::Prepare { .. })), "{view}");
        other.finalize(view, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
        other.send_slice(2, ALL);

        let decisions = mem::take(&mut wires.state().decisions);
        waiting.retain(|(signed, _)| decisions.iter().all(|it| it.key != signed.request.key));
        let longest = waiting.first().map(|(_, sent)| sent.elapsed());
        assert!(longest < Some(Duration::from_secs(1)), "{longest:?} at {view}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_liars_that_ask_to_rejoin_for_ever_send_no_transfer_to_the_full_vote() {
    assert!(!takes_a_full_vote_while_liars_ask(&[]).await);
}

#[tokio::test(start_paused = true)]
async fn with_a_third_leader_unheard_they_do_but_every_transfer_commits_in_time() {
    assert!(takes_a_full_vote_while_liars_ask(&[4]).await);
}

/// The liars say nothing else, so they lose their turns. So do the `unheard`, which still vote.
async fn takes_a_full_vote_while_liars_ask(unheard: &'static [u8]) -> bool {
    let mut shard = Shard::one_of_two().await;
    let (wires, mut other) = (shard.wires.clone(), Participant::new(&shard.wires));
    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    wires.tap(|_, from, _, message| {
        !(unheard.contains(&from)
            && matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_)))
    });
    let (mut waiting, mut has_prepared) = (Vec::new(), false);
    for view in 1..=99 {
        for (liar, to) in LIARS.into_iter().flat_map(|liar| ALL.map(move |to| (liar, to))) {
            wires.say(liar, to, &PeerMessage::Rejoin([view as u8; 16]), Duration::ZERO);
        }
        waiting.push((transfer(&wires, (0, 1), 1, &mut other.rng), Instant::now()));
        shard.submit(waiting.iter().map(|it| it.0.clone()));
        sleep(Duration::from_millis(70)).await;
        let slices = mem::take(&mut wires.state().slices);
        let deliveries = Vec::from_iter(slices.into_iter().last().map(|(_, it)| it.delivery));
        let mut messages = deliveries.iter().flat_map(|it| &it.batches).flat_map(|it| &it.messages);
        // The first transfers find no lease yet.
        has_prepared |= view > 40 && messages.any(|it| matches!(it, Message::Prepare { .. }));
        other.finalize(view, wires.true_date_ms(), &Inputs { deliveries, ..Inputs::default() });
        other.send_slice(2, ALL);

        let decisions = mem::take(&mut wires.state().decisions);
        assert_eq!(decisions.iter().find(|it| matches!(it.outcome, Outcome::Aborted { .. })), None);
        waiting.retain(|(signed, _)| decisions.iter().all(|it| it.key != signed.request.key));
        let longest = waiting.first().map(|(_, sent)| sent.elapsed());
        assert!(longest < Some(Duration::from_secs(3)), "{longest:?}");
    }
    has_prepared
}

/// The liars lose their turns, and their tags come 2 ms before those of two correct replicas.
#[tokio::test(start_paused = true)]
async fn a_slice_waits_for_the_tags_of_five_replicas_that_lead() {
    let shard = Shard::one_of_two().await;
    let (wires, mut rng) = (shard.wires.clone(), StdRng::seed_from_u64(1));
    wires.tap(|wires, from, to, message| match message {
        PeerMessage::Plan(_) | PeerMessage::Proposal(_) => !LIARS.contains(&from),
        PeerMessage::Tags(..) if from >= 5 => {
            wires.say(from, to, message, Duration::from_millis(3));
            false
        }
        _ => true,
    });
    sleep(Duration::from_secs(5)).await;
    shard.submit([transfer(&wires, (0, 1), 1, &mut rng)]);
    sleep(Duration::from_millis(400)).await;
    let taggers = Vec::from_iter(wires.state().slices[0].1.proof.tags.iter().map(|it| it.0));
    assert!(taggers.ends_with(&[2, 3, 4, 5, 6]), "{taggers:?}");
}

/// The other shard acknowledges nothing, while transfers to it fill the stream.
#[tokio::test(start_paused = true)]
async fn a_stream_that_is_stuck_is_repeated_only_in_short_slices() {
    let mut shard = Shard::one_of_two().await;
    shard.must_pay(Duration::from_secs(5)).await;
    let (wires, rng) = (shard.wires.clone(), &mut StdRng::seed_from_u64(0));
    let leg =
        |of, member| vec![Leg { account: AccountId::new(of, member), amount: Amount(1) }].into();
    shard.submit((0..720).map(|number| {
        let (debits, credits) = (leg(0, number % 8), leg(1, 0));
        let payment = Action::Transfer(Transfer { debits, credits, ..Default::default() });
        let id = RequestId::new(wires.true_date_ms(), rng);
        let request = Request::new(CooperativeId(0), id, 60_000, payment);
        request.sign(&wires.network, |_| wires.keyring.cooperatives.first()).unwrap()
    }));
    let heaviest = async || {
        sleep(Duration::from_secs(1)).await;
        mem::take(&mut wires.state().slices).iter().map(|(_, it)| it.delivery.weight()).max()
    };
    assert!(heaviest().await > Some(1_200));
    assert!(heaviest().await.is_some_and(|it| (400..=1_000).contains(&it)));
}
