//! A path proves one leaf in one place.

use tallyport_protocol::{
    Digest,
    merkle::{Path, Tree},
};

fn leaf(number: u8) -> Digest {
    Digest([number + 1; 32])
}

#[test]
fn in_a_tree_of_any_size_a_path_holds_for_its_own_leaf_and_position_only() {
    for size in 1..=17 {
        let tree = Tree::new((0..size).map(leaf));
        for (own, claimed) in (0..size).flat_map(|own| (0..70).map(move |other| (own, other))) {
            let proves =
                |leaf, at: u8| tree.path(own.into()).root(leaf, at.into()) == Some(tree.root());
            assert_eq!(proves(leaf(own), claimed), own == claimed);
            assert_eq!(proves(leaf(claimed), own), own == claimed);
        }
    }
}

#[test]
fn repeating_the_last_leaf_changes_the_root() {
    assert_ne!(Tree::new([0, 1, 2].map(leaf)).root(), Tree::new([0, 1, 2, 2].map(leaf)).root());
}

#[test]
fn a_path_longer_than_any_tree_is_not_followed() {
    assert_eq!(Path(vec![Digest::ZERO; 65]).root(leaf(0), 0), None);
}
