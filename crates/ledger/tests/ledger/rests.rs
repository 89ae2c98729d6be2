//! The rest between two moves, in which the transfers that the first held back can start.

use tallyport_protocol::{Change, CooperativeId};

use crate::harness::council::{chartered_in, step};

#[test]
fn from_format_4_a_move_holds_nothing_back_until_a_second_after_the_last_handover() {
    for (format, rests) in [(3, false), (4, true)] {
        let mut world = chartered_in(format);
        world.copy(1, 0).copy(2, 0).play("settle").finish_move(1).play("wait 999 \n restart 2");
        let second = step(&world.amendment(0, Change::Move { cooperative: CooperativeId(2) }));
        world.try_step(2, second.clone()).unwrap();
        assert_eq!(world.ledgers[2].move_progress().is_paused, !rests);
        world.play("wait 1").try_step(2, second).unwrap();
        assert!(world.ledgers[2].move_progress().is_paused);
    }
}
