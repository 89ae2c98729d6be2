//! Sealed names go wherever their payment goes, at a cost that follows their size.

use tallyport_protocol::{Action, Change, InvalidInputs, Malformed, SealedNames, ShardId};

use crate::{
    amendments::{chartered, chartered_in},
    harness::World,
};

fn names() -> Option<SealedNames> {
    SealedNames::new(vec![7; SealedNames::MAX_BYTES])
}

fn seal(world: &mut World, request: &str) {
    let Action::Transfer(transfer) = &mut world.named.get_mut(request).unwrap().request.action
    else {
        unreachable!("it is a transfer")
    };
    transfer.names = names();
}

#[test]
fn names_reach_the_payees_shard_by_either_vote_and_through_restarts() {
    for mut world in [World::new(), chartered()] {
        seal(world.play("settle \n sign a 0:0=5 -> 1:0=5"), "a");
        assert_eq!(world.named["a"].request.weight(), 12);
        world.play("submit a");
        assert!(world.ledgers[0].unacknowledged_weight(ShardId(1), usize::MAX) >= 12);
        world.play("restart 0 \n deliver 0>1 \n restart 1 \n settle \n expect a committed");
        for shard in &world.history[..2] {
            let memos = shard.iter().flat_map(|block| block.entries.memos.values());
            assert_eq!(Vec::from_iter(memos.map(|it| it.names.clone())), [names()]);
        }
        world.play("return b a 1:0=5 \n submit b \n settle \n expect b committed").aftermath();
    }
}

#[test]
fn no_block_of_format_2_has_names_and_no_payroll_ever_has() {
    let mut world = chartered_in(2);
    world.play("sign a 0:0=5 -> 1:0=5 \n sign b 0:0=5 -> 1:0=2 1:1=3");
    ["a", "b"].into_iter().for_each(|it| seal(&mut world, it));
    let [single, payroll] = ["a", "b"].map(|it| vec![world.named[it].clone()]);
    let refusal = Err(InvalidInputs::Malformed(Malformed::Names));
    assert_eq!(world.try_block(ShardId(0), &single, &[]), refusal);
    assert_eq!(world.preview(ShardId(1), single), refusal);
    world.amend(&[0, 1, 2], Change::Format { format: 3 });
    assert_eq!(world.try_block(ShardId(0), &payroll, &[]), refusal);
    world.play("submit a \n settle \n expect a committed");
}
