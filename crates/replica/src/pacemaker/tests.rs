//! Plays the scripts of `scenarios/` to the timer of replica 6, on one site, where the slack is 50 ms.
//!
//! Each paragraph starts afresh in view 7, which replica 0 leads. Times are ms since the present view began, when its block is due.
//!
//! | Line | Means |
//! |---|---|
//! | `won N T PEERS`, `lost N T PEERS` | N views end so after T each. These peers are present, and send their blocks |
//! | `at T` | Time passes |
//! | `waits`, `times-out`, `nullifies`, `hangs-up`, each with `PEERS` | What peers do |
//! | `lags PEERS` | Their votes of five views ago arrive |
//! | `begun`, `overdue`, `refused`, `benched`, `opposed`, `barred` | [`Facts`] |
//! | `broadcast` | Votes go to every replica. It comes first |
//! | `vote` | Our vote leaves |
//! | `=> wait T`, `=> out-of-time`, `=> give-up` | The verdict |

use std::time::Duration;

use tallyport_protocol::{ShardId, Timing, Voting};

use super::timer::{Facts, Proposal, Standing, Timer, Verdict};
use crate::messages::Waiting;

fn play(paragraph: &str) {
    let mut timer = Timer::new(ShardId(0).replica(6), &Timing::local(1));
    let (mut facts, mut now) = (Facts::default(), Duration::ZERO);
    timer.enter(7, now);
    for line in paragraph.lines().filter(|line| !line.starts_with('#')) {
        let (word, rest) = line.split_once(' ').unwrap_or((line, ""));
        let mut numbers = rest.split(' ').map(|it| it.parse::<u64>().unwrap());
        match word {
            "won" | "lost" => {
                let (count, took_ms) = (numbers.next().unwrap(), numbers.next().unwrap());
                for _ in 0..count {
                    for peer in numbers.clone().map(|it| it as u8) {
                        timer.heard(peer, timer.view(), true, false, now);
                        timer.heard_proposal(peer);
                    }
                    now = timer.entered + Duration::from_millis(took_ms);
                    timer.end(word == "won", timer.entered, now);
                    timer.enter(timer.view() + 1, now);
                }
                facts = Facts { due: now, ..Facts::default() };
            }
            "at" => now = timer.entered + Duration::from_millis(numbers.next().unwrap()),
            "waits" | "times-out" | "nullifies" => {
                for peer in numbers.map(|it| it as u8) {
                    let (view, is_out_of_time) = (timer.view(), word == "times-out");
                    timer.heard(peer, view, true, word != "waits", now);
                    match word {
                        "nullifies" => timer.heard_nullify(peer, view, now),
                        _ => timer.heard_waiting(peer, Waiting { view, is_out_of_time }, now),
                    }
                }
            }
            "lags" => {
                numbers.for_each(|peer| timer.heard(peer as u8, timer.view() - 5, true, false, now))
            }
            "hangs-up" => numbers.for_each(|peer| timer.hung_up(peer as u8)),
            "broadcast" => timer.retime(&Timing { voting: Voting::Broadcast, ..Timing::local(1) }),
            "begun" => facts.block = Proposal::Begun,
            "overdue" => facts.block = Proposal::Overdue,
            "refused" => facts.block = Proposal::Refused,
            "benched" => facts.standing = Standing::Benched,
            "opposed" => facts.standing = Standing::Opposed,
            "barred" => facts.standing = Standing::Barred,
            "vote" => timer.voted(timer.view(), now),
            "=>" => {
                let verdict = match timer.verdict(facts, now) {
                    Verdict::WaitUntil(it) => format!("wait {}", (it - timer.entered).as_millis()),
                    Verdict::OutOfTime(_) => "out-of-time".into(),
                    Verdict::GiveUp => "give-up".into(),
                };
                assert_eq!(verdict, rest, "in view {} of\n{paragraph}", timer.view());
            }
            _ => panic!("no such line: {line}"),
        }
    }
}

#[test]
fn a_view_ends_by_agreement() {
    include_str!("scenarios/agreement.txt").split("\n\n").for_each(play);
}

#[test]
fn some_leaders_are_not_waited_for() {
    include_str!("scenarios/skipping.txt").split("\n\n").for_each(play);
}

#[test]
fn the_wait_follows_the_shard_and_not_the_liars() {
    include_str!("scenarios/waits.txt").split("\n\n").for_each(play);
}

#[test]
fn liars_whose_own_blocks_are_quick_hurry_no_correct_leader() {
    include_str!("scenarios/late_parents.txt").split("\n\n").for_each(play);
}

#[test]
fn views_that_race_cost_no_leader_its_next_turn() {
    include_str!("scenarios/racing.txt").split("\n\n").for_each(play);
}
