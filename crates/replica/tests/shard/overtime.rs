//! Waits that grow for as long as a vote is late, and liars that make them grow in order to spend them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use tallyport_known_issue::known_issue;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{Digest, Inputs, REPLICAS, Vote, VoteKind, leaders};
use tallyport_replica::messages::{Channel, PeerMessage};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    puppets::{MS, News, Puppets, notarize},
    shard::{ALL, Shard},
    wires::{SHARD, Wires, vote_in},
};

const LIARS: [u8; 2] = [0, 1];
const VICTIM: u8 = 5;

/// How long a test waits to say how late an outcome is.
const LIMIT: Duration = Duration::from_secs(600);

/// Hears one frame. The liars second the fourth vote to give up a view.
/// Just before, they vote for its block, as a slow replica would have.
async fn vote_late(liars: &mut Puppets) {
    if let News::Vote(vote) = liars.hear().await
        && (vote.kind, liars.tally(&vote)) == (VoteKind::Nullify, 4)
    {
        let kind = VoteKind::Notarize { parent_view: 0, block: Digest::ZERO };
        for vote in [Vote { kind, ..vote }, vote] {
            for liar in LIARS {
                let vote = liars.vote(liar, vote);
                liars.correct().for_each(|to| liars.send(liar, to, &vote, Duration::ZERO));
            }
        }
    }
}

/// Each liar shows a valid block to three replicas, as late as they allow, and then says nothing.
async fn spend_turns(mut liars: Puppets) {
    let mut led = 0;
    loop {
        liars.hear().await;
        if liars.lead(liars.view) && led < liars.view {
            led = liars.view;
            let block = liars.build(led, liars.date_ms(), Inputs::default());
            let leader = leaders::leader(SHARD, led);
            let vote = liars.vote(leader, notarize(&block));
            for message in PeerMessage::proposal(block, Vec::new()).into_iter().chain([vote]) {
                (2..VICTIM).for_each(|to| liars.send(leader, to, &message, MS * 300));
            }
        }
    }
}

/// The victim is back just after the view before the liars' has begun, so that one is lost too.
async fn assert_not_spent(leave: fn(&mut Shard), come_back: fn(&mut Shard)) {
    let mut shard = Shard::new(0).await;
    let mut liars = Puppets::replace(&mut shard, LIARS);
    leave(&mut shard);
    let (mut view, mut entered, mut longest) = (0_u64, Instant::now(), Duration::ZERO);
    let growing = async {
        while longest < Duration::from_secs(20) || !(view + 1).is_multiple_of(REPLICAS as u64) {
            vote_late(&mut liars).await;
            if liars.view > view {
                longest = longest.max(entered.elapsed());
                (view, entered) = (liars.view, Instant::now());
            }
        }
    };
    timeout(LIMIT * 2, growing).await.expect("the waits grow");
    sleep(MS * 300).await;
    come_back(&mut shard);
    tokio::spawn(spend_turns(liars));
    shard.must_pay(LIMIT).await;
}

#[tokio::test(start_paused = true)]
async fn liars_cannot_spend_waits_that_grew_while_a_replica_was_down() {
    assert_not_spent(|shard| shard.kill(VICTIM), |shard| shard.start(VICTIM)).await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_it_was_cut_off() {
    assert_not_spent(
        |shard| shard.wires.state().cut_off = vec![VICTIM],
        |shard| shard.wires.state().cut_off.clear(),
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_nobody_heard_it() {
    assert_not_spent(
        |shard| shard.wires.tap(|_, from, _, _| from != VICTIM),
        |it| it.wires.untap(),
    )
    .await;
}

/// It hears no clock that contradicts its own, or it would vote by its peers' date.
#[tokio::test(start_paused = true)]
async fn nor_while_its_clock_was_wrong() {
    assert_not_spent(
        |shard| {
            shard.wires.state().skews_ms[usize::from(VICTIM)] = -3_600_000;
            shard.wires.tap(|wires, from, to, message| match *message {
                PeerMessage::Clock(unix_ms) if to == VICTIM => {
                    wires.say(from, to, &PeerMessage::Clock(unix_ms - 3_600_000), MS);
                    false
                }
                _ => true,
            });
        },
        |shard| {
            shard.wires.state().skews_ms = Default::default();
            shard.wires.untap();
        },
    )
    .await;
}

/// Here the liars' votes overtake the others. So they never seem to be out, and cannot cancel overtime by leading.
#[tokio::test(start_paused = true)]
async fn nor_if_only_its_clock_shows_that_anyone_was_out() {
    assert_not_spent(
        |shard| {
            shard.wires.state().skews_ms[usize::from(VICTIM)] = -3_600_000;
            shard.wires.tap(|wires, from, to, message| {
                match *message {
                    _ if LIARS.contains(&to) => return true,
                    PeerMessage::Clock(unix_ms) if to == VICTIM => {
                        wires.say(from, to, &PeerMessage::Clock(unix_ms - 3_600_000), MS);
                    }
                    _ => wires.say(from, to, message, MS * 10),
                }
                false
            });
        },
        |shard| {
            shard.wires.state().skews_ms = Default::default();
            shard.wires.untap();
        },
    )
    .await;
}

/// The liars second the fourth vote to give up a view, which ends it before the slow vote can come.
/// They rest in four views of eight, so each seems to come back again and again.
#[tokio::test(start_paused = true)]
async fn liars_that_come_and_go_do_not_stop_a_shard_that_needs_a_slow_vote() {
    let mut shard = Shard::new(0).await;
    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    let mut quitters = BTreeMap::<u64, BTreeSet<u8>>::new();
    shard.wires.tap(move |wires, from, to, message| {
        if from == VICTIM {
            wires.say(from, to, message, MS * 4_000);
        } else if let Some((Vote { view, kind: VoteKind::Nullify, .. }, _)) = vote_in(message)
            && view % 8 >= 4
            && quitters.entry(view).or_default().insert(from)
            && quitters[&view].len() == 4
        {
            for liar in LIARS {
                ALL.for_each(|peer| wires.say(liar, peer, &wires.nullify_vote(liar, view), MS * 2));
            }
        }
        from != VICTIM
    });
    let height = async || shard.status(2).await.tip.unwrap().header.height;
    sleep(Duration::from_secs(10)).await;
    let before = height().await;
    sleep(LIMIT).await;
    assert!(height().await > before, "no block in ten minutes");
}

/// The liars give up on every view at once. In each they close a link to one replica, and so seem to come back to it.
/// They go round the five, since one that has too little overtime is enough to end a view.
#[tokio::test(start_paused = true)]
async fn nor_do_liars_that_come_back_to_one_replica_after_another() {
    let mut shard = Shard::new(0).await;
    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    let mut ended = 0;
    shard.wires.tap(move |wires, from, to, message| {
        if from == VICTIM {
            wires.say(from, to, message, MS * 4_000);
        } else if let Some((Vote { view, kind: VoteKind::Nullify, .. }, _)) = vote_in(message)
            && view > ended
        {
            ended = view;
            let (peer, liar) = (2 + (view / 3 % 5) as u8, LIARS[(view / 15 % 2) as usize]);
            for (liar, peer) in LIARS.into_iter().flat_map(|liar| ALL.map(move |it| (liar, it))) {
                wires.say(liar, peer, &wires.nullify_vote(liar, view), MS);
                wires.say(liar, peer, &wires.nullify_vote(liar, view + 1), MS * 20);
            }
            wires.deliver(peer, Event::Left(Peer::Replica(SHARD.replica(liar))));
        }
        from != VICTIM
    });
    assert_goes_on(&shard, Duration::from_secs(180)).await;
}

/// They come back only when the slow vote is about to be in time, and to each replica in turn. Their own views
/// last as long as their peers allow, so that overtime grows where they have not just cancelled it.
async fn with_liars_that_come_back_just_in_time() -> Shard {
    let mut shard = Shard::new(0).await;
    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    let give_up = |wires: &Arc<Wires>, view, delay| {
        for (liar, peer) in LIARS.into_iter().flat_map(|liar| ALL.map(move |it| (liar, it))) {
            wires.say(liar, peer, &wires.nullify_vote(liar, view), delay);
        }
    };
    let (mut proposed, ended_and_returns) = (0, Arc::new(Mutex::new((0, 0))));
    shard.wires.tap(move |wires, from, to, message| {
        let ended = &mut ended_and_returns.lock().unwrap().0;
        match vote_in(message).map(|(vote, _)| (vote.view, vote.kind)) {
            Some((view, VoteKind::Nullify)) if from != VICTIM && view > *ended => {
                *ended = view;
                give_up(wires, view, MS);
                if !LIARS.contains(&leaders::leader(SHARD, view + 1)) {
                    give_up(wires, view + 1, MS * 20);
                }
            }
            Some((view, VoteKind::Notarize { .. })) if view > proposed => {
                proposed = view;
                let (wires, ended_and_returns) = (wires.clone(), ended_and_returns.clone());
                tokio::spawn(async move {
                    for delay in [MS * 3_100, MS * 900] {
                        sleep(delay).await;
                        let (ended, returns) = &mut *ended_and_returns.lock().unwrap();
                        if *ended < view {
                            *returns += 1;
                            let liar = SHARD.replica(LIARS[*returns / 4 % 2]);
                            wires.deliver(
                                [2, 3, 4, 6][*returns % 4],
                                Event::Left(Peer::Replica(liar)),
                            );
                            give_up(&wires, view, MS);
                        }
                    }
                });
            }
            _ => {}
        }
        if from == VICTIM {
            wires.say(from, to, message, MS * 4_000);
        }
        from != VICTIM
    });
    shard
}

#[tokio::test(start_paused = true)]
async fn nor_do_liars_that_come_back_just_before_the_slow_vote_does() {
    let shard = with_liars_that_come_back_just_in_time().await;
    assert_goes_on(&shard, Duration::from_secs(300)).await;
}

/// Whether a block becomes final in the second of two such spans.
async fn assert_goes_on(shard: &Shard, span: Duration) {
    let height = async || shard.status(2).await.tip.unwrap().header.height;
    sleep(span).await;
    let before = height().await;
    sleep(span).await;
    assert!(height().await > before, "no block in {span:?}");
}

/// The victim hears correct peers 4 s late. The liars give up on every view, and tell the victim only that it is over, so it
/// never comes to vote. They keep back one certificate that it would need to lead. Its link to one peer closes for a while.
#[tokio::test(start_paused = true)]
async fn a_slow_replica_that_liars_keep_from_voting_is_not_taken_for_lost() {
    const PEER: u8 = 2;
    let mut shard = Shard::new(0).await;
    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    let mut ended = 0;
    shard.wires.tap(move |wires, from, to, message| {
        if let Some((Vote { view, kind: VoteKind::Nullify, .. }, _)) = vote_in(message)
            && view > ended
        {
            ended = view;
            for (liar, peer) in LIARS.into_iter().flat_map(|liar| ALL.map(move |it| (liar, it))) {
                let views = if peer == VICTIM { [1, 1] } else { [view, view + 1] };
                for (view, delay) in views.into_iter().zip([MS, MS * 20]) {
                    wires.say(liar, peer, &wires.nullify_vote(liar, view), delay);
                }
            }
        }
        if matches!(message, PeerMessage::Engine(Channel::Certificates, _))
            && (from, to) == (PEER, LIARS[0])
            && leaders::leader(SHARD, ended + 2) != VICTIM
        {
            wires.say(to, VICTIM, message, MS);
        }
        if to == VICTIM {
            wires.say(from, to, message, MS * 4_000);
        }
        to != VICTIM
    });
    for _ in 0..900 {
        shard.wires.deliver(PEER, Event::Left(Peer::Replica(SHARD.replica(VICTIM))));
        sleep(MS * 100).await;
    }
    let height = async || shard.status(PEER).await.tip.unwrap().header.height;
    let before = height().await;
    sleep(LIMIT).await;
    assert!(height().await > before, "no block in ten minutes");
    // By now it has more overtime than its peers, and so gives up on no view itself.
    assert_goes_on(&shard, Duration::from_secs(180)).await;
}

/// Its peers wait for its vote. But its own time is over when that has been saved, and no peer's vote is late.
#[tokio::test(start_paused = true)]
async fn a_replica_whose_disk_is_slow_learns_to_wait_for_its_own_vote() {
    // Saving a vote takes two steps.
    for step_ms in [800, 1_600] {
        let mut shard = Shard::new(0).await;
        LIARS.into_iter().for_each(|index| shard.kill(index));
        shard.disks[usize::from(VICTIM)].set_delay(move || sleep(MS * step_ms));
        assert_goes_on(&shard, Duration::from_secs(180)).await;
        ALL.skip(2).for_each(|index| shard.kill(index));
    }
}

/// It cannot vote without their certificates, and each answer takes longer than its engine waits for one.
#[tokio::test(start_paused = true)]
async fn a_slow_replica_that_has_missed_nullified_views_comes_to_vote_again() {
    let mut shard = Shard::new(0).await;
    shard.kill(0);
    shard.wires.state().liars = vec![1];
    shard.wires.state().skews_ms[1] = -3_600_000;
    shard.wires.state().cut_off = vec![VICTIM];
    sleep(Duration::from_secs(20)).await;
    shard.kill(1);
    shard.wires.state().cut_off.clear();
    shard.wires.tap(|wires, from, to, message| {
        if from == VICTIM {
            wires.say(from, to, message, MS * 1_200);
        }
        from != VICTIM
    });
    assert_goes_on(&shard, Duration::from_secs(120)).await;
}

/// The victim is out so many times for 28 views, and back for a moment after each. Then it is out for `last` views.
async fn assert_not_spent_after(absences: usize, last: u64) {
    let mut shard = Shard::new(0).await;
    let mut liars = Puppets::replace(&mut shard, LIARS);
    for _ in 0..absences {
        shard.wires.state().cut_off = vec![VICTIM];
        // The liars lead these two views, so it takes part in no view that could succeed.
        let turn = (liars.view + 28).next_multiple_of(REPLICAS as u64);
        while liars.view < turn {
            vote_late(&mut liars).await;
        }
        shard.wires.state().cut_off.clear();
        while liars.view < turn + 2 {
            liars.hear().await;
        }
    }
    shard.wires.state().cut_off = vec![VICTIM];
    let turn = (liars.view + last).next_multiple_of(REPLICAS as u64);
    while liars.view < turn - 1 {
        vote_late(&mut liars).await;
    }
    sleep(MS * 300).await;
    shard.wires.state().cut_off.clear();
    tokio::spawn(spend_turns(liars));
    shard.must_pay(LIMIT).await;
}

#[tokio::test(start_paused = true)]
async fn liars_cannot_spend_waits_that_grew_while_a_replica_came_and_went() {
    assert_not_spent_after(3, 28).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_last_absence_was_shorter_than_the_others() {
    assert_not_spent_after(4, 14).await;
}

/// Two replicas are down, and every message takes this long from now on.
async fn slowed(delay: Duration) -> Shard {
    let mut shard = Shard::new(0).await;
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    shard.wires.tap(move |wires, from, to, message| {
        wires.say(from, to, message, delay);
        false
    });
    shard
}

/// Everyone is out of time before the block arrives, and then votes for it.
#[tokio::test(start_paused = true)]
async fn the_first_transfer_after_links_have_turned_slow_is_in_time() {
    slowed(MS * 1_000).await.must_pay(LIMIT).await;
}

/// Most of them take 8 s.
#[tokio::test(start_paused = true)]
#[known_issue(T26)]
async fn so_is_each_once_the_waits_have_grown() {
    let mut shard = slowed(MS * 2_000).await;
    shard.pay_within(LIMIT).await.expect("the waits grow");
    for _ in 0..7 {
        shard.must_pay(LIMIT).await;
    }
}

#[tokio::test(start_paused = true)]
#[known_issue(T26)]
async fn so_is_one_while_liars_keep_the_waits_from_growing() {
    with_liars_that_come_back_just_in_time().await.must_pay(LIMIT).await;
}
