//! A replica that hides, alters or misplaces the records of once-keys.

use proptest::{collection::btree_set, prelude::*};
use tallyport_protocol::{
    CooperativeId, Once, OnceName, OnceProof, OnceRange, OnceState, OnceTable, PrunedTree, RECORDS,
    encode,
};

use crate::{
    harness::World,
    once_keys::{HOME, OWN, name},
};

const NAMES: [OnceName; 3] = [OnceName([0; 16]), OnceName([7; 16]), OnceName([255; 16])];

/// A world in which each of the names has these lines.
fn with_lines(lines: impl IntoIterator<Item = u64> + Clone) -> World {
    let mut world = World::new();
    for name in NAMES {
        let once = Once::new(OnceTable::Payrolls, name, 0, world.now_ms + 900_000);
        let requests = world.openings(once, lines.clone());
        world.block(HOME, &requests, &[]);
    }
    world
}

fn range(name: OnceName, first: u64, last: u64) -> OnceRange {
    let table = OnceTable::Payrolls;
    OnceRange { cooperative: OWN, table, first: name.line(first), last: name.line(last) }
}

fn proof(world: &World, range: OnceRange) -> OnceProof {
    world.ledgers[0].prove_once_keys(range, &world.tip(HOME).certificate).unwrap()
}

#[test]
fn a_long_name_is_listed_whole_in_pages() {
    let world = with_lines((0..2_500).chain([u64::MAX]));
    for name in NAMES {
        let (mut wanted, mut lines, mut pages) = (Some(range(name, 0, u64::MAX)), Vec::new(), 0);
        while let Some(range) = wanted {
            let proof = proof(&world, range);
            assert!(encode(&proof).len() < 100_000);
            let page = proof.check(&world.network, range).unwrap();
            lines.extend(page.records.iter().map(|it| it.0));
            (wanted, pages) = (page.next.map(|first| OnceRange { first, ..range }), pages + 1);
        }
        assert!(lines.into_iter().eq((0..2_500).chain([u64::MAX]).map(|it| name.line(it))));
        assert_eq!(pages, 3);
    }
}

#[test]
fn no_record_can_be_hidden_or_altered() {
    let world = with_lines(0..100);
    let wanted = range(NAMES[1], 0, u64::MAX);
    let genuine = proof(&world, wanted);
    assert_eq!(genuine.check(&world.network, wanted).unwrap().records.len(), 100);
    let forgeries: [fn(&mut PrunedTree<_, tallyport_protocol::OnceRecord>); 7] = [
        // These three keep the root.
        |tree| {
            let (depth, records) = tree.leaves.remove(0);
            tree.before.push((depth, RECORDS.hash(&records)));
        },
        |tree| {
            let (depth, records) = tree.leaves.pop().unwrap();
            tree.after.insert(0, (depth, RECORDS.hash(&records)));
        },
        |tree| {
            *tree = PrunedTree {
                before: vec![(0, tree.root().unwrap())],
                leaves: vec![],
                after: vec![],
            }
        },
        |tree| *tree = PrunedTree { before: vec![], leaves: vec![], after: vec![] },
        |tree| _ = tree.leaves.remove(3),
        |tree| _ = tree.leaves[3].1.pop(),
        |tree| tree.leaves[3].1[0].1.state = OnceState::Committed,
    ];
    for (number, forge) in forgeries.iter().enumerate() {
        let mut forged = genuine.clone();
        forge(&mut forged.tree);
        assert_eq!(forged.tree.root() == genuine.tree.root(), number < 3);
        assert!(forged.check(&world.network, wanted).is_err(), "forgery {number}");
    }
}

#[test]
fn an_empty_table_of_another_kind_or_cooperative_proves_no_absence() {
    let world = with_lines(0..3);
    let wanted = range(NAMES[1], 1, 1);
    let others = [
        OnceRange { table: OnceTable::Payments, ..wanted },
        OnceRange { cooperative: CooperativeId(3), ..wanted },
    ];
    for other in others {
        assert_eq!(world.proved(other), []);
        assert!(proof(&world, other).check(&world.network, wanted).is_err());
    }
    let mut denied = proof(&world, others[0]);
    denied.count.resident.once = None;
    assert!(denied.check(&world.network, wanted).is_err());
    let mut lowered = proof(&world, wanted);
    lowered.count.resident.once.as_mut().unwrap()[1].floor_ms ^= 1;
    assert!(lowered.check(&world.network, wanted).is_err());
}

#[test]
fn a_proof_shows_nothing_of_a_neighbours_keys() {
    let mut world = World::new();
    world.play(
        "sign a 0:0=1 -> 0:1=1 \n once a rent \n sign b 3:0=1 -> 3:1=1 \n once b secret \n submit a b",
    );
    let (first, last) = (NAMES[0].line(0), NAMES[2].line(u64::MAX));
    let table = OnceTable::Payments;
    let shown = encode(&proof(&world, OnceRange { cooperative: OWN, table, first, last }));
    let has = |part: &[u8]| shown.windows(part.len()).any(|it| it == part);
    let root = world.ledgers[0].once_summary(CooperativeId(3), table).unwrap().root;
    assert!(has(&name("rent").0) && !has(&name("secret").0) && !has(&root.0));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The proof of one range either fails for another, or is just as right about it.
    #[test]
    fn whatever_proof_is_accepted_for_a_range_shows_exactly_its_records(
        lines in btree_set(0..200_u64, 0..60),
        ranges in prop::collection::vec((0..3_usize, 0..210_u64, 0..40_u64), 12),
    ) {
        let world = with_lines(lines.clone());
        let ranges = Vec::from_iter(ranges.into_iter().map(|(at, first, more)| range(NAMES[at], first, first + more)));
        for (&asked, &proved) in ranges.iter().flat_map(|a| ranges.iter().map(move |b| (a, b))) {
            let page = proof(&world, proved).check(&world.network, asked);
            prop_assert!(page.is_ok() || asked != proved);
            if let Ok(page) = page {
                let expected = lines.range(asked.first.line..=asked.last.line).map(|&it| asked.first.name.line(it));
                prop_assert!(page.records.iter().map(|it| it.0).eq(expected) && page.next.is_none());
            }
        }
    }
}
