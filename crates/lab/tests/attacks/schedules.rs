//! The fault schedules, under load. Each run has no violation and no unknown outcome.
//! `leader-churn` and `two-down` are in `runs.rs`.

use std::collections::BTreeSet;

use serde_json::Value;
use tallyport_lab::{
    evidence::Evidence,
    faults::{Absence, Faults, Harm, REPLICAS, Strike, TOLERATED, Target},
};

use crate::arena::{Arena, Setup, clean_run, short_log, turn};

async fn fresh_run(arguments: &str) -> (Value, Evidence) {
    let _turn = turn().await;
    let size = "--shards 2 --cooperatives 8";
    clean_run(tempfile::tempdir().unwrap().path(), &format!("{size} {arguments}")).await
}

/// The most replicas of one shard that were out at once.
fn most_out(absences: &[Absence]) -> usize {
    let out_at_start_of = |absence: &Absence| {
        let then = Absence { until_us: Some(absence.from_us + 1), ..*absence };
        absences.iter().filter(|other| other.shard == then.shard && other.overlaps(&then)).count()
    };
    absences.iter().map(out_at_start_of).max().unwrap_or(0)
}

fn harms(absences: &[Absence]) -> BTreeSet<Harm> {
    absences.iter().map(|absence| absence.harm).collect()
}

/// What a run judges for itself only on a network of its own.
fn assert_only_the_faulty_voted_wrongly(report: &Value, absences: &[Absence]) {
    let named = |absence: &Absence| format!("{}-{}", absence.shard, absence.index);
    let liars = BTreeSet::from_iter(absences.iter().filter(|a| a.harm == Harm::Lie).map(named));
    for fooled in report["faults"]["fooled"].as_array().unwrap() {
        assert!(liars.contains(fooled.as_str().unwrap()), "{fooled} voted for an invalid block");
    }
    // An old disk makes a replica faulty only if its shard cannot move without it.
    let was_needed = |own: &&Absence| {
        let out = absences.iter().filter(|other| other.shard == own.shard && other.overlaps(own));
        own.harm == Harm::OldDisk && out.count() > TOLERATED
    };
    let rolled_back = BTreeSet::from_iter(absences.iter().filter(was_needed).map(named));
    for caught in report["faults"]["caught"].as_array().unwrap() {
        let caught = caught.as_str().unwrap();
        assert!(liars.contains(caught) || rolled_back.contains(caught), "{caught} equivocated");
    }
}

#[tokio::test]
async fn transfers_commit_while_two_replicas_of_every_shard_lie() {
    let (report, evidence) = fresh_run("--seconds 10 --faults liars").await;
    assert_eq!(harms(&evidence.absences), [Harm::Lie].into());
    assert_eq!((evidence.absences.len(), most_out(&evidence.absences)), (4, TOLERATED));
    let faults = &report["faults"];
    assert!(faults["lies"].as_object().unwrap().len() >= 10, "{faults}");
    assert!(!faults["caught"].as_array().unwrap().is_empty(), "{faults}");
}

#[tokio::test]
async fn transfers_commit_while_two_replicas_of_every_shard_collude() {
    let (report, evidence) = fresh_run("--seconds 10 --faults colluders").await;
    assert_eq!(harms(&evidence.absences), [Harm::Lie].into());
    assert_eq!((evidence.absences.len(), most_out(&evidence.absences)), (4, TOLERATED));
    assert!(!report["faults"]["strategies"].as_object().unwrap().is_empty(), "{report}");
}

#[tokio::test]
async fn colluders_keep_no_restarted_replica_out() {
    let (report, evidence) = fresh_run("--seconds 16 --faults colluders-and-restarts").await;
    assert_eq!(harms(&evidence.absences), [Harm::Restart, Harm::Lie].into());
    assert_eq!(most_out(&evidence.absences), TOLERATED + 1);
    assert!(report["faults"]["strategies"]["filibuster"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn transfers_commit_while_a_site_is_silent_and_another_replica_of_every_shard_lies() {
    let (report, evidence) = fresh_run("--seconds 9 --faults site-and-one").await;
    assert_eq!((evidence.absences.len(), most_out(&evidence.absences)), (4, TOLERATED));
    let silent = Vec::from_iter(evidence.absences.iter().filter(|it| it.harm == Harm::Pause));
    assert_eq!(Vec::from_iter(silent.iter().map(|it| it.shard)), [0, 1]);
    assert!(silent.iter().all(|it| it.from_us >= 3_000_000 && it.until_us >= Some(9_000_000)));
    assert!(!report["faults"]["lies"].as_object().unwrap().is_empty(), "{report}");
}

#[tokio::test]
async fn a_shard_outage_ends_in_certified_outcomes() {
    let (report, evidence) = fresh_run("--seconds 9 --faults shard-outage").await;
    assert_eq!((evidence.absences.len(), most_out(&evidence.absences)), (3, 3));
    assert!(evidence.absences.iter().all(|a| a.until_us >= Some(a.from_us + 20_000_000)));
    assert!(report["reasons"]["shard_unavailable"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn the_whole_network_restarts_with_every_commit_intact() {
    let (report, evidence) = fresh_run("--seconds 6 --faults blackout").await;
    assert_eq!((evidence.absences.len(), most_out(&evidence.absences)), (14, REPLICAS.into()));
    assert_eq!(report["faults"]["recoveries"].as_array().unwrap().len(), 14);
}

#[tokio::test]
async fn replicas_come_back_from_empty_old_and_corrupted_disks() {
    let arena = Arena::new(Setup { limits: short_log(), ..Setup::default() }).await;
    let (report, evidence) = arena.checked_load("--seconds 16 --faults amnesia").await;
    assert_eq!(
        (harms(&evidence.absences), most_out(&evidence.absences)),
        (Harm::TO_DISKS.into(), 1)
    );
    assert_eq!(report["faults"]["recoveries"].as_array().unwrap().len(), evidence.absences.len());
    assert_eq!(report["failed_share"], 0.0, "{report}");
    assert_eq!(report["faults"]["caught"], Value::Array(Vec::new()));
    let logs = String::from_iter(arena.folder().replicas().map(|id| arena.log(id)));
    for sign in ["the log is missing or damaged", "the snapshot is damaged", "installed a snapshot"]
    {
        assert!(logs.contains(sign), "{sign}");
    }
}

#[tokio::test]
async fn mayhem_ends_in_certified_outcomes_and_a_running_network_is_left_honest() {
    let arena = Arena::new(Setup { limits: short_log(), ..Setup::default() }).await;
    let (report, evidence) = arena.checked_load("--seconds 28 --faults mayhem").await;
    assert_only_the_faulty_voted_wrongly(&report, &evidence.absences);
    let harms = harms(&evidence.absences);
    assert!(harms.contains(&Harm::Kill) && harms.iter().any(|harm| harm.is_cut()), "{harms:?}");
    assert!(most_out(&evidence.absences) > TOLERATED);
    let mut faulty = evidence.absences;
    faulty.retain(|absence| absence.harm == Harm::Lie || Harm::TO_DISKS.contains(&absence.harm));
    assert!((1..=TOLERATED).contains(&most_out(&faulty)));

    let pids = arena.replicas.pids();
    assert_eq!(pids.len(), 14);
    for pid in pids.into_values() {
        assert!(std::fs::read_link(format!("/proc/{pid}/exe")).unwrap().ends_with("tallyport"));
    }
}

#[test]
fn colluders_know_each_other_and_only_correct_replicas_are_restarted() {
    let faults = Faults::ColludersAndRestarts;
    let (cast, strikes) = (faults.liars(40, 1), faults.schedule(40, 16_000_000, 1));
    assert_eq!((cast.len(), strikes.len()), (80, 80));
    for (&(shard, index), role) in &cast {
        let [accomplice] = role.plot.accomplices[..] else { panic!("{role:?}") };
        assert_eq!(cast[&(shard, accomplice)].plot.accomplices, [index]);
    }
    for Strike { shard, target, harm, .. } in strikes {
        let Target::Replica(index) = target else { panic!("{target:?}") };
        assert!(harm == Harm::Restart && !cast.contains_key(&(shard, index)));
    }
}

#[test]
fn some_liars_lead_one_after_the_other_and_some_have_twins() {
    let cast = Faults::Liars.liars(6, 1);
    assert_eq!((cast.len(), &cast), (12, &Faults::Liars.liars(6, 1)));
    let precedes_a_liar =
        |&&(shard, i): &&(u16, u8)| cast.contains_key(&(shard, (i + 1) % REPLICAS));
    assert_eq!(cast.keys().filter(precedes_a_liar).count(), 3);
    assert_eq!(cast.values().filter(|role| !role.twin_for.is_empty()).count(), 2);
}

#[tokio::test]
async fn transfers_commit_while_every_replica_is_replaced_and_leaders_fail() {
    let (_, evidence) = fresh_run("--faults amendments --seconds 20").await;
    assert!(!evidence.absences.is_empty());
}
