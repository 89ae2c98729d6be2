//! The shortest sequence for each bug that a seed has found, and that needs real processes.

use tallyport_known_issue::known_issue;

use super::{
    model::Layout,
    run,
    sequence::Sequence,
    step::{
        Motion::*,
        Step::{self, *},
    },
};
use crate::harness::Turn;

fn take(shards: usize, steps: &[&[Step]]) {
    let _turn = Turn::wait();
    let layout =
        Layout { shards, shares_machines: false, has_stores_within: false, keeps_little: false };
    run(&Sequence { layout, steps: steps.concat() });
}

fn replace(place: usize) -> [Step; 2] {
    [Amend(Nominate((0, place))), Amend(Seat((0, place)))]
}

fn lose_and_resume(shards: usize) -> [Step; 3] {
    [Lose((0..shards).collect()), Rebuild, Amend(Resume)]
}

#[test]
fn a_replaced_replica_stops_though_it_was_down_until_another_seat_had_changed() {
    let _turn = Turn::wait();
    // Its machine is started again only because it has another replica.
    let layout =
        Layout { shards: 2, shares_machines: true, has_stores_within: false, keeps_little: false };
    let steps =
        [&[Stop(vec![2])][..], &replace(2), &replace(0), &[Stop(vec![1]), Start(vec![1, 2])]];
    run(&Sequence { layout, steps: steps.concat() });
}

#[test]
fn a_replaced_replica_stops_though_its_empty_disk_knows_only_keys_from_before_a_resume() {
    let _turn = Turn::wait();
    let layout =
        Layout { shards: 1, shares_machines: false, has_stores_within: false, keeps_little: false };
    let steps = [&lose_and_resume(1)[..], &[Stop(vec![2])], &replace(2)];
    let mut world = super::world::World::after(&Sequence { layout, steps: steps.concat() });
    world.look_at_the_console();
    world.restore(&world.hosts[2], &world.hosts[2]);
    world.start(2);
    world.look_at_the_console();
}

#[test]
fn a_newcomer_with_the_first_manifest_pays_after_every_shard_was_resumed() {
    take(1, &[&[Amend(Admit(0))], &lose_and_resume(1)]);
}

#[test]
fn a_new_auditor_with_the_first_manifest_rebuilds_every_shard() {
    take(1, &[&[Amend(Auditor)], &lose_and_resume(1)]);
}

#[test]
fn every_shard_is_resumed_after_a_give_up_that_left_one_out() {
    take(2, &[&[Stop(vec![7, 8, 9]), GiveUp, Start(vec![7, 8, 9])], &lose_and_resume(2)]);
}

#[test]
fn the_last_machine_takes_a_backup_with_a_change_of_seat_that_its_manifest_lacks() {
    take(1, &[&replace(2), &lose_and_resume(1)]);
}

#[test]
fn a_shard_goes_on_though_the_only_one_that_executed_its_resume_is_lost() {
    let (its_machines, way_back) = (Vec::from_iter(7..14), [Amend(Halt), Rebuild]);
    let meanwhile = [Stop(its_machines.clone()), Amend(Resume), Lose(vec![0]), Start(its_machines)];
    take(2, &[&[Lose(vec![1])], &way_back, &meanwhile, &way_back, &[Amend(Resume)]]);
}

#[test]
#[known_issue(H70)]
fn it_also_goes_on_if_nobody_copies_the_manifest() {
    let _turn = Turn::wait();
    let layout =
        Layout { shards: 2, shares_machines: false, has_stores_within: false, keeps_little: false };
    let steps = vec![
        Lose(vec![1]),
        Amend(Halt),
        Rebuild,
        Stop((7..14).collect()),
        Amend(Resume),
        Lose(vec![0]),
    ];
    let mut world = super::world::World::after(&Sequence { layout, steps });
    (7..14).for_each(|machine| world.start(machine));
    world.shell.run("tallyport balance --dir auditor --timeout 15 1:1");
}

#[test]
fn a_statement_is_answered_by_five_replicas_of_which_three_have_pruned() {
    let _turn = Turn::wait();
    let layout =
        Layout { shards: 1, shares_machines: false, has_stores_within: true, keeps_little: true };
    let steps = vec![Lose(vec![0]), Stop(vec![6, 0]), Rebuild, Amend(Resume), Prune(vec![4, 5, 1])];
    run(&Sequence { layout, steps });
}
