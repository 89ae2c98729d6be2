//! Latency in the simulator, and where it goes.

use tallyport_known_issue::known_issue;
use tallyport_lab::{
    faults::Faults,
    liars::Strategy,
    settings::Settings,
    sim::stopwatch::{
        Conditions, Geography, LinkClass, Mishap, Path, Stage, Timed, Trouble, time_under,
    },
    size::Size,
    workload::Workload,
};

fn timed(round_trip_ms: u16) -> Timed {
    timed_under(Trouble::default(), round_trip_ms, 2.0)
}

fn timed_under(trouble: Trouble, round_trip_ms: u16, seconds: f64) -> Timed {
    timed_with(Conditions { trouble, ..Conditions::default() }, round_trip_ms, seconds)
}

fn timed_with(conditions: Conditions, round_trip_ms: u16, seconds: f64) -> Timed {
    let size = Size {
        shards: 2,
        cooperatives: 8,
        accounts_per_cooperative: 50,
        opening_balance: 1_000_000,
    };
    let trace = Workload::Clearing.generate(size, 150.0, seconds, 1).unwrap();
    let geography = Geography {
        round_trip_ms,
        sites: 4,
        regions: false,
        fsync_us: 1_000,
        block_interval_ms: None,
    };
    time_under(conditions, geography, &trace, 1).unwrap()
}

#[test]
fn every_millisecond_is_accounted_for_and_a_seed_gives_the_same_ones() {
    let (near, far) = (timed(20), timed(60));
    assert_eq!(near.to_string(), timed(20).to_string());
    assert!(far.latency_ms.p50 > near.latency_ms.p50.map(|ms| 2.0 * ms), "{near}\n{far}");
    for timed in [near, far] {
        assert_eq!(timed.latency_ms.failed, 0);
        let (all, cross) = (&timed.latency_ms, &timed.cross_shard_latency_ms);
        for (path, latency_ms, least_blocks) in [
            (&timed.median, all.p50, 1),
            (&timed.cross_shard_median, cross.p50, 2),
            (&timed.p99, all.p99, 2),
        ] {
            let Path { total_ms, steps, typical_ms, .. } = path.as_ref().unwrap();
            assert!((total_ms - latency_ms.unwrap()).abs() < 0.01, "{timed}");
            assert!(!typical_ms.contains_key(&Stage::Unexplained), "{timed}");
            // No block is final before its proposal has crossed, and the votes have.
            let blocks = Vec::from_iter(steps.iter().filter(|step| step.stage == Stage::Consensus));
            let round_trip_us = 1_000 * u64::from(timed.geography.round_trip_ms);
            assert!(blocks.len() >= least_blocks, "{timed}");
            assert!(blocks.iter().all(|step| step.us >= round_trip_us), "{timed}");
        }
    }
}

#[test]
fn a_pair_of_shards_takes_the_full_vote_while_it_is_cold_and_then_sends_one_message_a_transfer() {
    let timed = timed_under(Trouble::default(), 20, 4.0);
    let count = |kind: &str| timed.costs.messages.get(kind).copied().unwrap_or(0);
    assert!(count("Prepare") > 0, "{timed}");
    assert!(count("Credit") > 5 * count("Prepare"), "{timed}");
}

#[test]
fn an_outage_leaves_in_flight_only_what_is_sent_in_its_first_two_seconds() {
    let trouble = Trouble { faults: Some(Faults::ShardOutage), ..Trouble::default() };
    let timed = timed_under(trouble, 20, 9.0);
    let outage = timed.outage.as_ref().unwrap();
    assert!(outage.left_waiting > 0 && outage.last_left_waiting_ms < Some(2_000.0), "{timed}");
    assert!(outage.caught_with_healthy_home > outage.left_waiting, "{timed}");
    assert!(outage.avoiding.during.count > 0 && outage.avoiding.during.failed == 0, "{timed}");
}

#[test]
fn each_mishap_takes_replicas_out_of_their_turns_and_fails_no_transfer() {
    let calm = timed_under(Trouble::default(), 20, 3.0);
    assert_eq!(calm.costs.connections[&LinkClass::InShard], 2 * 21);
    assert!(calm.lost_turns.is_empty(), "{:?}", calm.lost_turns);
    // Of fourteen replicas, a machine has one, and a site three or four.
    for (mishap, victims) in
        [(Mishap::PowerCut, 1..=1), (Mishap::Pause, 1..=1), (Mishap::SiteCut, 3..=4)]
    {
        let trouble = Trouble { mishaps: vec![mishap], mishap_ms: 2_000, ..Trouble::default() };
        let troubled = timed_under(trouble, 20, 3.0);
        assert_eq!(troubled.latency_ms.failed, 0, "{troubled}");
        assert!(troubled.costs.connections[&LinkClass::FromClient] <= 8 * 7, "{troubled}");
        assert!(troubled.costs.fsyncs < calm.costs.fsyncs, "{calm}\n{troubled}");
        // Each victim loses every turn that it would have had, and nobody else loses any.
        let (lost, turns) = (&troubled.lost_turns, 2_000 / (7 * calm.timing.block_interval_ms));
        assert!(victims.contains(&lost.len()), "{mishap:?}: {lost:?}");
        assert!(lost.values().all(|&it| it >= u64::from(turns)), "{mishap:?}: {lost:?}");
    }
}

#[test]
fn leaders_of_empty_or_late_blocks_lose_their_turns_and_nobody_else_does() {
    let size =
        Size { shards: 1, cooperatives: 4, accounts_per_cooperative: 50, opening_balance: 1 << 30 };
    let trace = Workload::Clearing.generate(size, 600.0, 4.0, 1).unwrap();
    let geography = Geography {
        round_trip_ms: 20,
        sites: 4,
        regions: false,
        fsync_us: 1_000,
        block_interval_ms: None,
    };
    let liars = Vec::from_iter(Faults::Colluders.liars(1, 1).into_keys().map(|(_, index)| index));
    for strategy in [Strategy::Swallow, Strategy::Dawdle] {
        let (faults, strategies) = (Some(Faults::Colluders), vec![strategy]);
        let trouble = Trouble { faults, strategies, ..Trouble::default() };
        let conditions = Conditions { trouble, run_up_us: 2_000_000, ..Conditions::default() };
        let lost = time_under(conditions, geography, &trace, 1).unwrap().lost_turns;
        let benched = lost.iter().filter(|(_, turns)| **turns >= 4).map(|(id, _)| id.index);
        assert_eq!(Vec::from_iter(benched), liars, "{strategy}: {lost:?}");
    }
}

#[test]
fn under_steady_load_work_goes_straight_to_its_proposer_in_two_frames_a_block() {
    let size = Size {
        shards: 5,
        cooperatives: 10,
        accounts_per_cooperative: 50,
        opening_balance: 1_000_000,
    };
    let trace = Workload::Clearing.generate(size, 1_000.0, 2.0, 1).unwrap();
    let geography = Geography {
        round_trip_ms: 20,
        sites: 4,
        regions: false,
        fsync_us: 1_000,
        block_interval_ms: None,
    };
    let conditions = Conditions { run_up_us: 1_000_000, ..Conditions::default() };
    let timed = time_under(conditions, geography, &trace, 1).unwrap();
    let count = |class, kind| timed.costs.frames[&class].get(kind).map_or(0, |it| it.count);
    let (slices, submits) =
        (count(LinkClass::BetweenShards, "Slice"), count(LinkClass::FromClient, "Frames"));
    assert!(count(LinkClass::InShard, "Slice") < slices / 8, "{timed}");
    assert!(count(LinkClass::InShard, "Frames") < submits / 14, "{timed}");
    let blocks = 1_000 / timed.timing.block_interval_ms;
    assert!(submits < u64::from(size.cooperatives * blocks) * 2, "{timed}");
}

#[test]
fn a_slice_starts_from_the_site_of_its_proposer_and_is_in_time_for_the_next_block() {
    // The interval has no room for a fourth crossing.
    let settings = Settings { set: vec!["block_interval_ms=40".parse().unwrap()] };
    let timed = timed_with(Conditions { settings, ..Conditions::default() }, 20, 3.0);
    // A crossing and half an interval to the first block, an interval to the second, and its 33 ms.
    assert!(timed.cross_shard_latency_ms.p50 < Some(115.0), "{timed}");
}

#[test]
fn on_noisy_machines_a_block_is_still_final_within_its_interval() {
    let timed = timed_under(Trouble { noise: Some(8), ..Trouble::default() }, 20, 4.0);
    assert_eq!(timed.latency_ms.failed, 0, "{timed}");
    let Path { typical_ms, typical_blocks, .. } = timed.cross_shard_median.as_ref().unwrap();
    let final_ms = typical_ms[&Stage::Consensus] / typical_blocks;
    // Without noise a block takes 32 ms. Its slices may need a crossing to make the next one.
    let most_ms = f64::from(timed.timing.block_interval_ms) - timed.timing.crossing_ms() as f64;
    assert!((36.0..most_ms).contains(&final_ms), "{timed}");
}

#[test]
fn a_liars_proposal_for_a_distant_view_does_not_count_as_turns_lost() {
    let timed = timed_under(Trouble { faults: Some(Faults::Liars), ..Trouble::default() }, 20, 4.0);
    assert!(timed.lost_turns.values().sum::<u64>() < 1_000, "{:?}", timed.lost_turns);
}

#[test]
fn each_setting_for_a_second_copy_sends_one_and_no_transfer_fails_among_liars() {
    let counts = |set: &[&str]| {
        let settings = Settings { set: set.iter().map(|it| it.parse().unwrap()).collect() };
        let trouble = Trouble { faults: Some(Faults::Liars), ..Trouble::default() };
        let among_liars = Conditions { settings: settings.clone(), trouble, ..Default::default() };
        assert_eq!(timed_with(among_liars, 20, 3.0).latency_ms.failed, 0, "{set:?}");
        let frames =
            timed_with(Conditions { settings, ..Default::default() }, 20, 3.0).costs.frames;
        let bytes = |class| frames[&class].values().map(|it| it.bytes).sum::<u64>() as f64;
        (frames[&LinkClass::BetweenShards]["Slice"].count as f64, bytes(LinkClass::ToClient))
    };
    let (usual, paths, relays) =
        (counts(&[]), counts(&["two_paths=true"]), counts(&["two_relays=true"]));
    assert!(paths.0 > 1.5 * usual.0 && relays.1 > 1.5 * usual.1, "{usual:?} {paths:?} {relays:?}");
}

/// All frames, within sites too, would fill half of the twelve lines.
#[test]
#[known_issue(T119)]
fn no_transfer_fails_when_a_site_returns_over_lines_with_twice_the_room_that_they_need() {
    let size = Size {
        shards: 4,
        cooperatives: 40,
        accounts_per_cooperative: 1_000,
        opening_balance: 1_000_000,
    };
    let run = |seconds, trouble| {
        let trace = Workload::Clearing.generate(size, 5_000.0, seconds, 1).unwrap();
        let conditions = Conditions { trouble, run_up_us: 1_000_000, ..Conditions::default() };
        time_under(conditions, timed(20).geography, &trace, 1).unwrap()
    };
    let usual = run(2.0, Trouble::default()).costs;
    let bytes: u64 = usual.frames.values().flat_map(|it| it.values()).map(|it| it.bytes).sum();
    let line_mbit_s = Some((2.0 * bytes as f64 * 8e-6 / usual.seconds / 12.0).ceil() as u32);
    let (mishaps, mishap_ms) = (vec![Mishap::SiteCut], 3_000);
    let timed = run(10.0, Trouble { line_mbit_s, mishaps, mishap_ms, ..Trouble::default() });
    assert_eq!(timed.latency_ms.failed, 0, "at {line_mbit_s:?} Mbit/s: {timed}");
}
