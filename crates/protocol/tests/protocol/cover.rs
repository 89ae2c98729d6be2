//! The members that a standing vote covers.

use std::collections::BTreeSet;

use proptest::{collection::vec, prelude::*};
use tallyport_protocol::{CooperativeId, Cover, encode};

const OWNER: CooperativeId = CooperativeId(1);

proptest! {
    #[test]
    fn a_cover_is_a_set_with_one_form(changes in vec((0..24_u64, any::<bool>()), 0..100)) {
        let (mut cover, mut members) = (Cover::new(OWNER, []), BTreeSet::new());
        for (member, is_added) in changes {
            match is_added {
                true => (cover.insert(member), members.insert(member)),
                false => (cover.remove(member), members.remove(&member)),
            };
            prop_assert!((0..25).all(|it| cover.contains(it) == members.contains(&it)));
            prop_assert_eq!(&cover, &Cover::new(OWNER, members.iter().copied()));
        }
    }
}

#[test]
fn a_cover_with_too_many_gaps_leaves_out_its_shortest_runs() {
    let mut cover = Cover::new(OWNER, 0..20_000);
    (0..5_000).for_each(|number| cover.remove(2 * number + 1));
    let (few, many) = (0..10_000, 10_000..20_000);
    assert!(few.clone().all(|member| member % 2 == 0 || !cover.contains(member)));
    assert_eq!(few.filter(|&member| cover.contains(member)).count(), Cover::MAX_RUNS - 1);
    assert!(many.into_iter().all(|member| cover.contains(member)));
}

/// The number with the Luhn digit that makes its digits' sum end in 0.
fn with_luhn(serial: u64) -> u64 {
    const DOUBLED: [u32; 10] = [0, 2, 4, 6, 8, 1, 3, 5, 7, 9];
    let is_valid = |number: &u64| {
        let digits = number.to_string().into_bytes().into_iter().rev().map(|it| it - b'0');
        let value = |(at, it)| if at % 2 == 1 { DOUBLED[usize::from(it)] } else { u32::from(it) };
        digits.enumerate().map(value).sum::<u32>() % 10 == 0
    };
    (serial * 10..).find(is_valid).unwrap()
}

fn with_mod_97(serial: u64) -> u64 {
    (serial * 100 + 2..).find(|number| number % 97 == 1).unwrap()
}

#[test]
fn numbers_with_check_digits_are_all_covered_and_no_mistyped_one_is() {
    assert_eq!(with_luhn(7_992_739_871), 79_927_398_713);
    let mut members = BTreeSet::from_iter(0..100);
    for branch in 11..=30 {
        let serials = (0..2_500).map(|it| branch * 10_000_000 + it);
        members.extend(serials.map(if branch % 2 == 0 { with_luhn } else { with_mod_97 }));
    }
    let cover = Cover::new(OWNER, members.iter().copied());
    assert!(cover.weight() <= 3, "it has about a run for each branch");
    for number in members.iter().flat_map(|it| it.saturating_sub(20)..it + 20) {
        assert_eq!(cover.contains(number), members.contains(&number), "{number}");
    }
}

proptest! {
    #[test]
    fn a_cover_is_exact_where_numberings_overlap(
        first in prop_oneof![Just(9_900), Just(123_400), Just(u64::MAX - 299)],
        changes in vec((0..300_u64, 0..4), 0..600),
    ) {
        let (mut cover, mut members) = (Cover::new(OWNER, []), BTreeSet::new());
        for (member, draw) in changes.into_iter().map(|(offset, draw)| (first + offset, draw)) {
            match draw {
                0 => (cover.remove(member), members.remove(&member)),
                _ => (cover.insert(member), members.insert(member)),
            };
        }
        prop_assert!((first..=first + 299).all(|it| cover.contains(it) == members.contains(&it)));
    }
}

/// Headers commit to covers, so every release must make the same one of the same members.
#[test]
fn members_in_order_make_the_cover_that_earlier_releases_made() {
    let mut members = BTreeSet::from_iter((0..30_000).filter(|it| it % 1_009 > 2 || it % 5 == 0));
    members.extend((3_000..3_100).map(with_luhn).chain(40_000..41_000));
    members.extend((9_000..9_100).map(with_mod_97).chain(909_900..912_000));
    members.extend(u64::MAX - 3..=u64::MAX);
    let bytes = encode(&Cover::new(OWNER, members));
    assert_eq!(blake3::hash(&bytes).to_hex()[..16].to_owned(), "8c720b8848f334ac");
}
