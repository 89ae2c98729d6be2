//! Whoever draws up the plan and assembles the manifest is dishonest, and every party does its steps right.

use std::{collections::BTreeSet, fs};

use serde_json::json;
use tallyport::{deploy::Plan, folder::read_manifest};
use tallyport_protocol::{Amount, Manifest, Network, Opening, REPLICAS, Rules, SecretKey, Timing};

use crate::{deployment::Deployment, harness::Scratch};

const JOIN: &str = "deploy join --dir auditor --network sent.toml";

/// The guide's parties, with their keys made, and the manifest that an honest coordinator would send.
fn assembled() -> (Deployment, Manifest) {
    let deployment = Deployment::before("## 3. Assemble");
    let assemble = "tallyport deploy assemble --round-trip-ms 20 */part.toml";
    deployment.scratch.shell(assemble).exits(0);
    let network = read_manifest(&deployment.scratch.path("network.toml")).unwrap();
    (deployment, network.manifest().clone())
}

/// Writes an edited manifest, under the id that it then has.
fn send(scratch: &Scratch, file: &str, manifest: &Manifest, edit: impl FnOnce(&mut Manifest)) {
    let mut manifest = manifest.clone();
    edit(&mut manifest);
    fs::write(scratch.path(file), Network::new(manifest).unwrap().to_toml()).unwrap();
}

#[test]
fn parties_that_were_each_told_of_other_seats_cannot_join_one_network() {
    let (deployment, mut manifest) = assembled();
    let (scratch, hosts) = (&deployment.scratch, &deployment.hosts);
    let usual = Plan::read(&scratch.path("plan.toml")).unwrap();
    manifest
        .replicas
        .iter_mut()
        .for_each(|it| it.key = SecretKey::generate(&mut rand::rng()).public());

    // One machine of the eight is left out of shard 0, and seven are each told that it is they.
    let mut plans = Vec::new();
    for party in 0..hosts.len() {
        let mut plan = usual.clone();
        let left_out = party % REPLICAS;
        let seated = (0..hosts.len()).filter(|&it| it != left_out).chain(0..REPLICAS);
        for (seat, machine) in plan.replicas.iter_mut().zip(seated) {
            seat.address = format!("{}:{}", hosts[machine], 7400 + seat.id.shard.0);
            seat.site = format!("site {}", machine / 2);
        }
        fs::write(scratch.path("own.toml"), plan.to_toml()).unwrap();
        let host = &hosts[party];
        scratch.json(&format!("deploy keygen --plan own.toml --dir {party} --host {host}"), 0);
        for replica in manifest.replicas.iter_mut() {
            let key =
                fs::read_to_string(scratch.path(&format!("{party}/replicas/{}/key", replica.id)));
            replica.key = key.map_or(replica.key, |it| it.parse::<SecretKey>().unwrap().public());
        }
        plans.push(plan);
    }

    // So six keys of shard 0 are the coordinator's. Each party is sent them with the seats that it expects.
    let join = |party: usize, named: Option<&Plan>| {
        send(scratch, "sent.toml", &manifest, |manifest| {
            manifest.plan = named.map(Plan::digest);
            for (replica, seat) in manifest.replicas.iter_mut().zip(&plans[party].replicas) {
                (replica.address, replica.site) = (seat.address.clone(), seat.site.clone());
            }
        });
        scratch.run(&format!("deploy join --dir {party} --network sent.toml --json"))
    };
    let mut ids = BTreeSet::new();
    for party in 0..REPLICAS {
        for named in [None, Some(&usual), Some(&plans[(party + 1) % REPLICAS])] {
            join(party, named).exits(2).says("departs from the plan");
        }
        ids.insert(join(party, Some(&plans[party])).exits(0).json()["network"].to_string());
    }
    assert_eq!(ids.len(), REPLICAS);
}

#[test]
fn a_seat_cannot_be_kept_from_its_machine_by_another_spelling() {
    let deployment = Deployment::before("## 2. Make keys");
    let scratch = &deployment.scratch;
    let usual = Plan::read(&scratch.path("plan.toml")).unwrap();
    let keygen = |host: &str| {
        let mut plan = usual.clone();
        plan.replicas[0].address = format!("{host}:7400");
        fs::write(scratch.path("plan.toml"), plan.to_toml()).unwrap();
        scratch.shell("rm -rf keys; tallyport deploy keygen --dir keys --auditor")
    };
    let names = ["A1.example.net", "a1.example.net.", "a1.example.net ", "\u{430}1.example.net"];
    let numbers = ["127.0.1.01", "127.0.257", "0x7f.0.1.1", "[::ffff:127.0.1.1]", "[::0:1]"];
    for host in names.into_iter().chain(numbers) {
        keygen(host).exits(2).says("needs a host in lower case");
    }
    for host in ["a1.example.net", "127.0.2.1", "[::1]"] {
        keygen(host).exits(0);
    }
}

#[test]
fn a_seat_that_was_kept_by_a_slip_in_its_name_is_not_handed_over_by_putting_the_name_right() {
    let deployment = Deployment::before("## 2. Make keys");
    let (scratch, first) = (&deployment.scratch, &deployment.hosts[0]);
    let mut plan = Plan::read(&scratch.path("plan.toml")).unwrap();
    let right = plan.replicas[0].address.clone();
    plan.replicas[0].address = right.replace(first, "127.0.11.1");
    fs::write(scratch.path("plan.toml"), plan.to_toml()).unwrap();
    for host in deployment.hosts.iter().map(String::as_str).chain(["127.0.11.1"]) {
        deployment.on(host, "tallyport deploy keygen --dir $HOST --host $HOST").exits(0);
    }
    scratch.json("deploy keygen --dir auditor --auditor --cooperative 0-3", 0);
    scratch.shell("tallyport deploy assemble --round-trip-ms 20 */part.toml").exits(0);
    let manifest = read_manifest(&scratch.path("network.toml")).unwrap().manifest().clone();
    for party in [first, "127.0.11.1"] {
        scratch.json(&format!("deploy join --dir {party}"), 0);
    }

    // Every machine that `join` lists would now be answered for, with the coordinator's key in 0-0.
    send(scratch, "sent.toml", &manifest, |it| it.replicas[0].address = right);
    let join = || scratch.run(&format!("deploy join --dir {first} --network sent.toml"));
    join().exits(2).says("replica 0-0").says("its key is not here");

    // A replica that truly moves brings its folder.
    scratch.shell(&format!("mv 127.0.11.1/replicas/0-0 {first}/replicas")).exits(0);
    join().exits(0);
    scratch.json("deploy join --dir 127.0.11.1 --network sent.toml", 0);
}

#[test]
fn a_manifest_that_is_saved_in_the_folder_is_checked_like_any_other_and_unused_until_then() {
    let (deployment, manifest) = assembled();
    let scratch = &deployment.scratch;
    let (file, join) = ("auditor/network.toml", JOIN.replace("sent.toml", "auditor/network.toml"));
    let other_money = |manifest: &mut Manifest| {
        manifest.opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(5) };
    };
    let other_key =
        |it: &mut Manifest| it.replicas[0].key = SecretKey::generate(&mut rand::rng()).public();
    send(scratch, file, &manifest, other_money);
    scratch.run(&join).exits(2).says("departs from the plan");
    scratch.run("audit --dir auditor").exits(2).says("has not been joined");
    scratch.run("deploy restore --dir new --from auditor").exits(2).says("has not joined");

    send(scratch, file, &manifest, |_| ());
    let joined = scratch.json(&join, 0)["network"].clone();
    for edit in [other_money, other_key] {
        send(scratch, file, &manifest, edit);
        scratch.run(&join).exits(2).says("has joined another network");
        scratch.run("audit --dir auditor").exits(2).says("has not been joined");
    }
    assert_eq!(scratch.json("deploy restore --dir new --from auditor", 0)["network"], joined);
}

#[test]
fn a_timing_that_cannot_keep_the_ten_seconds_is_refused_at_every_join() {
    let (deployment, manifest) = assembled();
    let scratch = &deployment.scratch;
    type Edit = fn(&mut Timing);
    let edits: [(&str, Edit); _] = [
        ("leader_timeout_ms from 20000 to 670", |it| it.leader_timeout_ms = 20_000),
        ("leader_timeout_ms from 201 to 270", |it| it.leader_timeout_ms = 201),
        ("heartbeat_ms", |it| it.heartbeat_ms = 269),
        ("block_interval_ms", |it| it.block_interval_ms = 1),
        ("clock_tolerance_ms", |it| it.clock_tolerance_ms = 0),
        ("send_ahead_ms", |it| it.send_ahead_ms = 20_000),
        ("read_ahead_ms", |it| it.read_ahead_ms = 20_000),
        ("round_trip_ms", |it| *it = Timing::for_round_trip(2, 201)),
    ];
    for round_trip_ms in [0, 200] {
        for (words, edit) in edits {
            send(scratch, "sent.toml", &manifest, |it| edit(&mut it.timing));
            scratch.run(JOIN).exits(2).says("cannot keep the promise").says(words);
        }
        let timing = Timing::for_round_trip(2, round_trip_ms);
        send(scratch, "sent.toml", &manifest, |it| it.timing = timing);
        scratch.json(JOIN, 0);
    }
    // What 0.2.0 assembled for the longest round trip.
    send(scratch, "sent.toml", &manifest, |it| {
        let (block_interval_ms, heartbeat_ms, leader_timeout_ms) = (420, 420, 670);
        let usual = Timing::for_round_trip(2, 200);
        it.timing = Timing { block_interval_ms, heartbeat_ms, leader_timeout_ms, ..usual };
    });
    scratch.json(JOIN, 0);
    let patient = "sed -i 's/^vote_deadline_ms.*/vote_deadline_ms = 20000/' plan.toml";
    scratch.shell(patient).exits(0);
    scratch.run("deploy keygen --dir new --auditor").exits(2).says("cannot keep the promise");
}

#[test]
fn no_key_is_made_for_a_plan_whose_rules_would_spoil_the_network_for_good() {
    let deployment = Deployment::before("## 2. Make keys");
    let scratch = &deployment.scratch;
    let usual = Plan::read(&scratch.path("plan.toml")).unwrap();
    type Edit = fn(&mut Rules);
    let keygen = |edit: Edit| {
        let mut plan = usual.clone();
        edit(&mut plan.rules);
        fs::write(scratch.path("plan.toml"), plan.to_toml()).unwrap();
        scratch.shell("rm -rf keys; tallyport deploy keygen --dir keys --auditor")
    };
    let edits: [(&str, Edit); _] = [
        ("vote_deadline_ms from 0", |it| it.vote_deadline_ms = 0),
        ("silence_limit_ms", |it| it.silence_limit_ms = 0),
        ("standing_vote_ms", |it| it.standing_vote_ms = u32::MAX),
        ("stream_weight", |it| it.stream_weight = 0),
        ("stream_weight", |it| it.stream_weight = u32::MAX),
        ("block_weight", |it| it.block_weight = 2_000),
        ("remembered_ids", |it| it.remembered_ids = 0),
        ("id_limit", |it| it.id_limit = it.remembered_ids + 1),
        ("outage_grace_ms", |it| it.outage_grace_ms = 0),
        ("id_lead_ms", |it| it.id_lead_ms = 0),
        ("segment_bytes", |it| it.segment_bytes = 0),
        ("member_limit", |it| it.member_limit = 16_384),
    ];
    for (words, edit) in edits {
        keygen(edit).exits(2).says("cannot keep the promise").says(words);
    }
    keygen(|it| (it.member_limit, it.standing_vote_ms) = (1 << 20, 0)).exits(0);
    keygen(|it| it.stream_weight *= 2).exits(0);
}

#[test]
fn a_first_join_shows_all_that_the_coordinator_was_free_to_choose() {
    let deployment = Deployment::before("## 1. Plan");
    let on = |host: &str, line: &str| deployment.on(host, line).exits(0);
    let plan = "printf 'account,balance\\n0:3,70\\n1:3,5\\n' > true.csv
        tallyport deploy plan --machines machines.csv --opening-csv true.csv --retention-days 1
        sed -i 's/^standing_vote_ms.*/standing_vote_ms = 0/' plan.toml
        tallyport deploy keygen --dir own --cooperative 0-1 --auditor";
    on("", plan);
    for host in &deployment.hosts {
        on(host, "tallyport deploy keygen --dir $HOST --host $HOST");
    }
    on("", "tallyport deploy assemble --round-trip-ms 20 */part.toml");
    on("", "sed -i 's/^leader_timeout_ms.*/leader_timeout_ms = 400/' network.toml");
    on("", "tallyport deploy join --dir own")
        .says("keeps history for 1 day")
        .says("standing_vote_ms from 1500 to 0")
        .says("leader_timeout_ms from 270 to 400")
        .says("opening balances were not checked");
    let checked = on("", "tallyport deploy join --dir own --opening-csv true.csv");
    assert!(!checked.stdout.contains("not checked"));
}

#[test]
fn a_replica_that_is_run_by_hand_takes_no_manifest_that_was_not_joined() {
    let (deployment, manifest) = assembled();
    let scratch = &deployment.scratch;
    send(scratch, "127.0.1.1/network.toml", &manifest, |it| it.timing.leader_timeout_ms = 20_000);
    let replica = scratch.shell("timeout 20 tallyport replica 127.0.1.1/replicas/0-0");
    replica.exits(2).says("has not been joined");
}

#[test]
fn a_later_manifest_shows_what_it_changes_and_has_another_fingerprint() {
    let (deployment, manifest) = assembled();
    let scratch = &deployment.scratch;
    let first = scratch.json("deploy join --dir auditor", 0);
    assert_eq!(
        scratch.json("deploy join --dir cooperatives", 0)["fingerprint"],
        first["fingerprint"]
    );
    assert_eq!(first["changes"], json!([]));

    send(scratch, "auditor/network.toml", &manifest, |it| it.timing.leader_timeout_ms = 300);
    let slower = scratch.json("deploy join --dir auditor --network auditor/network.toml", 0);
    let change = json!({ "what": "leader_timeout_ms", "from": "270", "to": "300" });
    assert_eq!(slower["changes"], json!([change]));
    assert_eq!(slower["network"], first["network"]);
    assert_ne!(slower["fingerprint"], first["fingerprint"]);

    send(scratch, "sent.toml", &manifest, |it| it.replicas[1].address = "elsewhere:1".to_owned());
    let moved =
        format!("replica 0-1's address from {} to elsewhere:1", manifest.replicas[1].address);
    scratch.run(JOIN).exits(2).says(&moved);
    let ran = scratch.run(&format!("{JOIN} --accept-moves")).exits(0);
    let ran = ran.says(&moved).says("leader_timeout_ms from 300 to 270");
    assert!(!ran.stdout.contains(first["fingerprint"].as_str().unwrap()));
}
