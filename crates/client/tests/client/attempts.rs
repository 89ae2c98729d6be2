//! Every request commits, is aborted or is refused in a time that does not depend on the load.

use std::time::Duration;

use tallyport_client::Config;
use tallyport_known_issue::known_issue;
use tallyport_protocol::{
    FAULTS, Frame, REPLICAS, RequestId,
    wire::{ToClient, ToReplica},
};

use crate::{
    home::{BLOCK_MS, Home},
    shards::Shards,
    stage::{HOME, Stage, frames_in},
};

const SECOND: Duration = Duration::from_secs(1);

/// Checks too that nothing was refused while less than a second of home's work was waiting.
#[track_caller]
fn assert_refused_at_most(most: usize, home: &Home) {
    let Home { refused, least_backlog_refused, speed, .. } = *home;
    let per_second = speed.unwrap() * (1_000 / BLOCK_MS) as usize;
    assert!(
        refused <= most && least_backlog_refused >= per_second,
        "{refused} were refused, one with only {least_backlog_refused} calls open"
    );
}

#[tokio::test(start_paused = true)]
async fn twice_what_home_can_do_leaves_it_busy_draws_no_storm_and_is_over_when_it_ends() {
    for is_stack in [false, true] {
        let mut home = Home::new(50);
        (home.is_stack, home.may_refuse) = (is_stack, true);
        home.run(100, 100, &[0]).await;
        assert_eq!(home.committed.len(), 5_000);
        assert!(home.finish().await < 6 * SECOND);
        assert!(is_stack || home.lapsed.is_empty(), "{} aborts", home.lapsed.len());
        // Of the 5,000 too many, a second's worth commit after the surge.
        assert_refused_at_most(4_500, &home);
        // Two attempts of f + 1 copies each, and what answers have earned.
        assert!(home.copies < 10_000 * 2 * (FAULTS + 1) + 5_000, "{} copies", home.copies);
        println!("{} copies, {} lapsed", home.copies, home.lapsed.len());

        (home.committed, home.lapsed, home.may_refuse) = Default::default();
        home.run(10, 40, &[0]).await;
        assert!(home.finish().await <= SECOND / 10 && home.lapsed.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_surge_or_a_fall_to_a_tenth_of_the_speed_makes_no_wait_longer() {
    for (payees, is_stack) in [(&[0][..], false), (&[1, 2], false), (&[0], true)] {
        let mut home = Home::new(20);
        home.is_stack = is_stack;
        home.run(30, 20, payees).await;
        (home.speed, home.may_refuse) = (Some(2), true);
        home.run(600, 20, payees).await;
        assert!(home.finish().await < 6 * SECOND && home.committed.len() >= 30 * 20 + 600 * 2);
        // Home has no room for 10,800. A second's worth of those commit after the surge.
        assert_refused_at_most(if is_stack { 10_000 } else { 10_780 }, &home);
        // A home of 0.2.0 serves its newest first, and so hides its queue.
        assert!(is_stack || home.lapsed.len() < 300, "{} aborts", home.lapsed.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_surge_leaves_no_block_empty_and_is_refused_and_not_aborted() {
    for payees in [&[0], &[1]] {
        let mut home = Home::new(20);
        home.may_refuse = true;
        home.run(200, 200, payees).await;
        assert!(home.committed.len() >= 200 * 20, "{} commits", home.committed.len());
        assert!(home.finish().await < 5 * SECOND && home.lapsed.is_empty());
    }
}

/// After an overload every transfer takes 4 s, and the window must grow fiftyfold in so many blocks' time.
async fn assert_slow_path_is_served_after(blocks: u64) {
    let mut home = Home::new(5);
    home.may_refuse = true;
    home.run(50, 50, &[1]).await;
    assert!(home.refused > 0);
    (home.speed, home.blocks_to_decide) = (Some(usize::MAX), 40);
    home.run(blocks, 50, &[1]).await;
    home.may_refuse = false;
    home.run(100, 50, &[1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good() {
    assert_slow_path_is_served_after(400).await;
}

#[tokio::test(start_paused = true)]
#[known_issue(T67)]
async fn it_serves_that_path_again_within_fifteen_seconds() {
    assert_slow_path_is_served_after(150).await;
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_takes_home_longer_than_one_attempt_lasts_commits_whole() {
    let mut home = Home::new(100);
    home.run(1, 4_500, &[0]).await;
    home.finish().await;
    assert_eq!(home.committed.len(), 4_500);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_further_away_than_the_manifest_says_has_none_of_a_burst_refused() {
    let mut home = Home::new(usize::MAX);
    home.stage.set_round_trip(400);
    home.blocks_to_decide = 5;
    home.run(20, 1, &[0]).await;
    home.run(1, 6_000, &[0]).await;
    home.finish().await;
    assert_eq!(home.committed.len(), 6_020);
}

#[tokio::test(start_paused = true)]
async fn a_path_that_takes_three_seconds_carries_its_load_from_a_cold_start() {
    let mut home = Home::new(usize::MAX);
    home.blocks_to_decide = 30;
    home.run(100, 15, &[1]).await;
    home.finish().await;
    assert_eq!(home.committed.len(), 1_500);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_has_started_does_not_lapse_however_long_it_takes() {
    let mut home = Home::new(usize::MAX);
    home.blocks_to_decide = 90;
    home.run(1, 1, &[1]).await;
    home.finish().await;
    assert_eq!(home.committed.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_time_without_a_quorum_costs_no_request_though_all_that_was_sent_is_lost() {
    for blocks in [25, 45, 80, 250] {
        let mut home = Home::new(usize::MAX);
        home.run(20, 10, &[1]).await;
        home.speed = None;
        home.run(blocks, 10, &[1]).await;
        (home.speed, home.queue, home.deadlines_ms) = (Some(usize::MAX), [].into(), [].into());
        home.run(10, 0, &[]).await;
        assert_eq!(home.committed.len() as u64, 10 * (20 + blocks), "after {blocks} blocks' time");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_takes_four_seconds_after_an_outage_commits_whole() {
    let mut home = Home::new(17);
    home.run(20, 10, &[1]).await;
    home.speed = None;
    home.run(70, 10, &[1]).await;
    home.speed = Some(17);
    home.finish().await;
    assert_eq!(home.committed.len(), 900);
}

/// Blocks go on meanwhile, as they do while a cooperative moves.
#[tokio::test(start_paused = true)]
async fn a_pause_of_one_cooperative_is_not_taken_for_overload() {
    for blocks in [10, 20, 30] {
        let mut home = Home::new(200);
        home.run(20, 100, &[0]).await;
        home.speed = Some(0);
        home.run(blocks, 100, &[0]).await;
        home.speed = Some(200);
        home.run(50, 100, &[0]).await;
        assert!(home.finish().await < Duration::from_millis(BLOCK_MS * (blocks + 3)));
        assert_eq!(home.committed.len() as u64, 100 * (70 + blocks));
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_any_size_leaves_home_under_a_second_of_work() {
    let mut home = Home::new(100);
    home.may_refuse = true;
    for offered in [10_000].into_iter().chain([0; 50]) {
        home.run(1, offered, &[0]).await;
        assert!(home.queue.len() < 1_000, "{} wait at home", home.queue.len());
    }
    assert!(home.finish().await < 5 * SECOND && home.lapsed.is_empty());
    assert!(home.committed.len() >= 4_000);
}

#[tokio::test(start_paused = true)]
async fn two_replicas_that_swallow_frames_and_one_that_is_dead_cost_a_few_blocks() {
    for first in 0..REPLICAS as u8 {
        let mut home = Home::new(usize::MAX);
        home.swallowers = (first..first + 3).map(|it| HOME.replica(it % REPLICAS as u8)).collect();
        home.run(30, 5, &[0]).await;
        assert!(home.finish().await <= SECOND * 3 / 10 && home.lapsed.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_has_become_slow_is_not_sent_again_while_its_attempts_last() {
    let mut home = Home::new(0);
    home.run(5, 25, &[0]).await;
    let copies = home.copies;
    home.speed = Some(10);
    home.finish().await;
    assert!(home.copies - copies < 125, "{} repeats", home.copies - copies);
}

#[tokio::test(start_paused = true)]
async fn requests_that_were_all_lost_are_sent_again_once_one_that_followed_them_is_decided() {
    let mut home = Home::new(0);
    home.run(5, 25, &[0]).await;
    (home.speed, home.queue, home.deadlines_ms) = (Some(usize::MAX), [].into(), [].into());
    home.run(10, 0, &[]).await;
    assert_eq!(home.committed.len(), 125);
}

#[tokio::test(start_paused = true)]
async fn requests_that_a_wrong_clock_dated_ahead_lapse_or_are_refused_and_so_leave_the_window() {
    let mut home = Home::new(0);
    let action = home.stage.transfer(&[0]).request.action;
    while home.stage.client.check_room(&action).is_ok() {
        let mut misdated = home.stage.transfer(&[0]);
        misdated.request.key.id =
            RequestId::new(misdated.request.key.id.time_ms() + 3_600_000, &mut rand::rng());
        home.submit(misdated);
    }
    home.may_refuse = true;
    home.run(60, 0, &[]).await;
    assert_eq!(home.lapsed.len() + home.refused, Config::default().window);
    (home.speed, home.may_refuse) = (Some(usize::MAX), false);
    home.run(10, 100, &[0]).await;
    assert_eq!(home.committed.len(), 1_000);
}

/// The lab's tests of overload have sixty such clients at once.
#[tokio::test(start_paused = true)]
async fn a_client_that_started_while_home_was_down_has_an_answer_in_ten_seconds() {
    for down_blocks in [0, 15] {
        let mut home = Home::new(0);
        HOME.replicas().for_each(|it| home.stage.kill(it));
        home.speed = None;
        home.run(1, 1, &[0; 99]).await;
        home.run(down_blocks, 0, &[]).await;
        home.stage.revive_all();
        home.speed = Some(0);
        assert!(home.finish().await < 10 * SECOND && home.lapsed.len() == 1);
    }
}

async fn first_frame(stage: &Stage, ms: u64) -> Frame {
    let heard = stage.heard_after(ms).await;
    heard.0.iter().flat_map(|(_, message)| frames_in(message)).next().unwrap().clone()
}

#[tokio::test(start_paused = true)]
async fn requests_that_leave_together_share_one_true_signature() {
    let stage = Stage::new();
    (0..200).for_each(|_| drop(stage.client.submit(stage.transfer(&[1]))));
    let (frame, network) = (first_frame(&stage, 1).await, &stage.shards.network);
    frame.check(network, HOME).unwrap();
    let key = network.cooperative(frame.submitter).unwrap().key;
    assert!(
        frame.items.len() == 200
            && frame.tags.is_some()
            && key.signed(&frame.digest(network), &frame.signature)
    );
}

#[tokio::test(start_paused = true)]
async fn liars_move_no_deadline_by_an_old_header_or_a_false_date() {
    for (false_date_ms, height) in [(0, 1), (u64::MAX, 1), (u64::MAX, 9)] {
        let stage = Stage::on(Shards::new(16), Config::default(), 0);
        let shards = stage.shards.clone();
        stage.script(move |replica, message| match *message {
            ToReplica::Ping(serial) if usize::from(replica.index) < FAULTS => Some(ToClient::Pong(
                serial,
                false_date_ms,
                shards.clock(HOME, height, height * 10_000),
            )),
            ToReplica::Ping(serial) => {
                Some(ToClient::Pong(serial, 90_500, shards.clock(HOME, 9, 90_000)))
            }
            _ => None,
        });
        drop(stage.client.submit(stage.transfer(&[0])));
        assert_eq!(first_frame(&stage, 1).await.start_by_ms, 90_500 + Frame::START_WITHIN_MS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_not_under_its_header_is_not_believed() {
    let stage = Stage::new();
    let mut forged = stage.shards.clock(HOME, 1, 0);
    forged.as_mut().unwrap().roots.rest.elapsed_ms = 1 << 40;
    stage.script(move |replica, message| match *message {
        ToReplica::Ping(serial) if replica.index == 0 => {
            Some(ToClient::Pong(serial, 0, forged.clone()))
        }
        _ => None,
    });
    drop(stage.client.submit(stage.transfer(&[0])));
    assert_eq!(first_frame(&stage, 1).await.start_by_ms, Frame::START_WITHIN_MS);
}

#[tokio::test(start_paused = true)]
async fn a_leap_of_homes_clock_costs_under_a_second() {
    let mut home = Home::new(usize::MAX);
    home.run(15, 5, &[0]).await;
    home.stage.leap(3_600_000);
    home.run(15, 5, &[0]).await;
    assert!(home.finish().await < SECOND && home.lapsed.is_empty());
}
