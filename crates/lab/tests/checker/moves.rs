//! Answers about a cooperative that changes its shard.

use tallyport_lab::{
    check::Kind::*, entries::Entry, evidence::Evidence, history::Reason, moves::Move, trace::Op,
};

use crate::story::Story;

/// Cooperative 0 leaves shard 0 at its height 50 for an added shard 3, and comes back from height 9 of that.
fn travelled() -> Story {
    let mut story = Story::new();
    let moves = [(3, 50), (0, 9)].map(|(to, last_height)| Move { cooperative: 0, to, last_height });
    story.evidence.moves = moves.into();
    story.commit("0:0=30 > 3:0=30", &[(0, 49)]);
    story.commit("3:0=100 > 0:0=100", &[(0, 55), (3, 4)]);
    story.commit("0:0=160 > 1:0=160", &[(1, 20), (3, 6)]);
    story.abort("0:0=11 > 1:0=11", Reason::InsufficientFunds, (3, 8));
    story.commit("0:0=10 > 3:0=10", &[(0, 70)]);
    story
}

fn read(story: &mut Story, by: u32, place: (u16, u64), balance: u64) -> Op {
    let op = story.read("0:0", by, 0, balance, 0);
    story.line(op).heights = vec![place];
    op
}

#[test]
fn a_move_there_and_back_passes_and_reads_back_as_it_was_written() {
    let (mut story, folder) = (travelled(), tempfile::tempdir().unwrap());
    for (place, balance) in
        [((0, 50), 70), ((3, 3), 70), ((3, 4), 170), ((0, 69), 10), ((0, 70), 0)]
    {
        read(&mut story, 2, place, balance);
    }
    story.assert_finds(&[]);
    story.evidence.write(folder.path()).unwrap();
    assert_eq!(Evidence::read(folder.path()).unwrap(), story.evidence);
}

#[test]
fn a_commit_needs_the_shards_that_had_its_cooperatives_then() {
    for heights in [&[(0, 49), (1, 9), (3, 2)][..], &[(1, 9)], &[(1, 9), (3, 10)]] {
        let mut story = travelled();
        story.commit("0:1=1 > 1:1=1", heights);
        story.assert_finds(&[Uncertified]);
    }
}

#[test]
fn a_copy_that_lacks_a_debit_is_found_out() {
    let mut story = travelled();
    read(&mut story, 2, (3, 3), 100);
    story.assert_finds(&[WrongRead]);

    let mut story = travelled();
    story.commit("0:0=100 > 1:1=100", &[(1, 9), (3, 2)]);
    story.commit("1:1=100 > 0:0=100", &[(1, 10), (3, 3)]);
    story.assert_finds(&[Overdrawn]);
}

#[test]
fn only_a_co_payer_can_have_held_a_debit_that_a_move_has_made_local() {
    for (text, kinds) in [("1:0=1 0:0=7 > 1:1=8", &[][..]), ("0:0=7 1:0=1 > 1:1=8", &[WrongRead])] {
        let mut story = Story::new();
        story.evidence.moves = vec![Move { cooperative: 0, to: 1, last_height: 50 }];
        let op = story.commit(text, &[(1, 9)]);
        story.linger(op);
        story.read("0:0", 2, 40, 100, 7);
        story.assert_finds(kinds);
    }
}

#[test]
fn a_decline_is_judged_at_the_shard_that_made_it() {
    let mut story = travelled();
    story.abort("0:0=100 > 1:0=100", Reason::InsufficientFunds, (3, 5));
    story.assert_finds(&[FalseDecline]);
}

#[test]
fn a_former_home_is_stale_for_whoever_has_seen_the_next() {
    let mut story = travelled();
    read(&mut story, 2, (3, 3), 70);
    read(&mut story, 2, (0, 50), 70);
    story.assert_finds(&[StaleRead]);
}

#[test]
fn a_feed_goes_on_through_each_stay_in_turn() {
    let feed = |order: [usize; 3]| {
        let mut story = Story::new();
        story.evidence.moves = vec![Move { cooperative: 0, to: 1, last_height: 50 }];
        let commits = [(0, (0, 49)), (1, (1, 4)), (2, (1, 6))].map(|(member, (shard, height))| {
            let heights = [(shard, height), (2, 10 + member)];
            story.commit(&format!("2:0=1 > 0:{member}=1"), &heights);
            (format!("0:{member}").parse().unwrap(), u64::from(shard) * 10_u64.pow(12) + height)
        });
        let entries =
            (1..).zip(order.map(|it| commits[it])).map(|(number, (account, height))| Entry {
                number,
                account,
                height,
                leg: Some(1),
                is_credit: true,
                amount: 1,
                balance: 101,
            });
        (story.evidence.entries, story.evidence.only_feed) = (Some(entries.collect()), Some(0));
        story
    };
    feed([0, 1, 2]).assert_finds(&[]);
    feed([0, 2, 1]).assert_finds(&[WrongFeed]);
}
