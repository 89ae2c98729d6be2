//! What the feeds said, against what was committed.

use tallyport_lab::{check::Kind::WrongFeed, entries::Entry, evidence::Evidence, history::Reason};

use crate::story::Story;

fn entry(number: u64, account: &str, height: u64, leg: u16, change: i64, balance: u64) -> Entry {
    let (account, is_credit, amount) =
        (account.parse().unwrap(), change > 0, change.unsigned_abs());
    Entry { number, account, height, leg: Some(leg), is_credit, amount, balance }
}

/// The last transfer was applied, though nobody heard so.
fn followed(spoil: impl FnOnce(&mut Vec<Entry>)) -> Story {
    let mut story = Story::new();
    story.commit("0:0=30 > 1:0=30", &[(0, 5), (1, 6)]);
    story.commit("1:0=30 > 0:0=30", &[(0, 8), (1, 7)]);
    story.abort("0:0=101 > 0:1=101", Reason::InsufficientFunds, (0, 9));
    story.unknown("0:2=1 > 0:3=1");
    story.apply("0:2=1 > 0:3=1");
    story.take_out(0, 3, None);
    let mut entries = vec![
        entry(1, "1:0", 6, 1, 30, 130),
        entry(2, "1:0", 7, 0, -30, 100),
        entry(1, "0:0", 5, 0, -30, 70),
        entry(2, "0:0", 8, 1, 30, 100),
        entry(3, "0:2", 11, 0, -1, 99),
        entry(4, "0:3", 11, 1, 1, 101),
    ];
    spoil(&mut entries);
    story.evidence.entries = Some(entries);
    story
}

#[test]
fn true_feeds_pass_and_read_back_as_they_were_written() {
    let (story, folder) = (followed(|_| {}), tempfile::tempdir().unwrap());
    story.assert_finds(&[]);
    story.evidence.write(folder.path()).unwrap();
    assert_eq!(Evidence::read(folder.path()).unwrap(), story.evidence);
}

#[test]
fn an_entry_that_is_missing_misplaced_changed_or_invented_is_found() {
    let spoilers: [fn(&mut Vec<Entry>); 6] = [
        // These two cancel out, so no number and no balance shows that they are gone.
        |entries| drop(entries.drain(..2)),
        |entries| entries.extend([entry(5, "0:1", 12, 0, -1, 99), entry(6, "0:1", 12, 1, 1, 100)]),
        |entries| entries.truncate(5),
        |entries| entries[5].number = 5,
        |entries| entries[0].height = 5,
        |entries| entries[0].balance = 131,
    ];
    spoilers.into_iter().for_each(|spoil| followed(spoil).assert_finds(&[WrongFeed]));
}

#[test]
fn one_gateways_feed_is_checked_without_leg_numbers_and_without_the_others() {
    let of_one = |spoil: fn(&mut Vec<Entry>)| {
        let mut story = followed(|entries| {
            entries.truncate(2);
            entries.iter_mut().for_each(|entry| entry.leg = None);
            spoil(entries);
        });
        story.evidence.only_feed = Some(1);
        story
    };
    let (story, folder) = (of_one(|_| {}), tempfile::tempdir().unwrap());
    story.assert_finds(&[]);
    story.evidence.write(folder.path()).unwrap();
    assert_eq!(Evidence::read(folder.path()).unwrap(), story.evidence);
    of_one(Vec::clear).assert_finds(&[WrongFeed]);
    of_one(|entries| entries[0].height = 5).assert_finds(&[WrongFeed]);
}
