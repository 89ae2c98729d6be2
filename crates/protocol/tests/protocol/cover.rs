//! The members that a standing vote covers.

use std::collections::BTreeSet;

use proptest::{collection::vec, prelude::*};
use tallyport_protocol::{CooperativeId, Cover};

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
