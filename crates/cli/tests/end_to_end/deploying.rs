//! Networks that several operators set up and keep running.

use std::{
    collections::BTreeMap,
    fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use tallyport::{deploy::Plan, folder::read_manifest};
use tallyport_protocol::{Digest, Manifest, Network, OldResume, SecretKey, ShardId};

use crate::{
    deployment::Deployment,
    harness::{OPENING, Ran, Scratch, eventually, replica},
};

const FIRST: &str = "127.0.1.1";
const ASSEMBLE: &str = "tallyport deploy assemble --round-trip-ms 20 cooperatives/part.toml";

#[test]
fn the_guide_sets_up_upgrades_and_restores_a_network() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.section("## Upgrading");
    deployment.section("## After a lost disk");
    deployment.wait_until_all_vote();
    let folder = deployment.replicas(FIRST).folder().clone();
    for id in folder.held() {
        let log = fs::read_to_string(folder.log_path(id)).unwrap();
        assert!(log.contains("not voting until the shard has moved on"), "{log}");
    }
}

#[test]
fn every_replica_is_restarted_in_turn_while_transfers_commit() {
    let deployment = Deployment::before("## Upgrading");
    let (scratch, is_done) = (&deployment.scratch, AtomicBool::new(false));
    let pay = || scratch.run("transfer --dir cooperatives --from 0:1=0.01 --to 1:1=0.01").exits(0);
    let (paid, restarts) = thread::scope(|scope| {
        let load = (0..).take_while(|_| !is_done.load(Ordering::Relaxed));
        let paid = scope.spawn(|| load.inspect(|_| drop(pay())).count() as u64);
        let restarts = Vec::from_iter(deployment.hosts.iter().map(|host| {
            let before = deployment.replicas(host).pids();
            let ran = deployment.on(host, "tallyport deploy restart --dir $HOST");
            (before, ran, deployment.replicas(host).pids())
        }));
        is_done.store(true, Ordering::Relaxed);
        (paid.join().unwrap(), restarts)
    });
    for (before, ran, after) in restarts {
        ran.exits(0);
        assert!(after.keys().eq(before.keys()) && after.iter().all(|(id, pid)| before[id] != *pid));
    }
    assert_eq!(scratch.json("balance --dir cooperatives 1:1", 0)["balance"], OPENING + paid);
}

#[test]
fn a_restart_waits_for_a_whole_shard_and_a_replica_that_keeps_failing_is_tried_ever_later() {
    let deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    let (first, second) = (deployment.replicas(FIRST), deployment.replicas("127.0.1.2"));
    let (before, failing) = (first.pids(), second.folder().held()[0]);
    let settings = second.folder().replica_path(failing).join("replica.toml");
    fs::rename(&settings, settings.with_extension("aside")).unwrap();
    second.kill(failing).unwrap();
    eventually("the pause has doubled", || deployment.said("127.0.1.2").contains("in 400ms"));

    let restart = "tallyport deploy restart --dir $HOST";
    let refused = deployment.on(FIRST, &format!("{restart} --timeout 1")).exits(1);
    refused.says(&format!("without {failing}"));
    assert_eq!(first.pids(), before);
    deployment.on(FIRST, &format!("{restart} --degraded")).exits(0);
    fs::rename(settings.with_extension("aside"), &settings).unwrap();
    deployment.wait_until_all_vote();
}

#[test]
fn no_command_gives_an_old_key_a_log_that_looks_complete() {
    let deployment = Deployment::before("## 5. Run");
    let on = |line| deployment.on(FIRST, line);
    let keygen = "tallyport deploy keygen --dir $HOST --host $HOST";
    on("cp -a $HOST backup && rm -r $HOST/replicas/*/data").exits(0);
    on(keygen).exits(2).says("not empty");
    on("tallyport deploy restore --dir $HOST --from backup").exits(2).says("not empty");

    on("rm -r $HOST").exits(0);
    on(keygen).exits(0);
    on("tallyport deploy join --dir $HOST").exits(2).says("use `tallyport deploy restore`");

    on("rm -r $HOST && cp -a backup $HOST").exits(0);
    on("timeout 60 tallyport supervise --dir $HOST").exits(2).says("is a copy");

    on("rm -r $HOST && tallyport deploy restore --dir $HOST --from backup").exits(0);
    assert_eq!(on("find $HOST -name data").stdout, "");
}

#[test]
fn after_a_replica_has_moved_both_machines_can_be_restored_with_the_keys_that_they_had() {
    let deployment = Deployment::before("## 5. Run");
    let scratch = &deployment.scratch;
    let held = |host: &str| deployment.replicas(host).folder().held();
    let mut manifest = read_manifest(&scratch.path("network.toml")).unwrap().manifest().clone();
    // One machine has no replica of shard 0, and the next or the last is in its site.
    let spare = deployment.hosts.iter().position(|it| held(it)[0].shard.0 != 0).unwrap();
    let (from, to) = (&deployment.hosts[spare ^ 1], &deployment.hosts[spare]);
    let moved = held(from)[0];
    manifest.replicas.iter_mut().find(|it| it.id == moved).unwrap().address = format!("{to}:1");
    fs::write(scratch.path("network.toml"), Network::new(manifest).unwrap().to_toml()).unwrap();
    scratch.shell(&format!("mv {from}/replicas/{moved} {to}/replicas")).exits(0);

    for host in [to, from] {
        let (before, join) = (held(host), format!("deploy join --dir {host}"));
        let joined = scratch.json(&join, 0);
        deployment.on(host, "mv $HOST $HOST.backup").exits(0);
        deployment.on(host, "tallyport deploy restore --dir $HOST --from $HOST.backup").exits(0);
        assert_eq!(held(host), before);
        assert_eq!(joined["holders"].as_array().unwrap().len(), before.len());
        scratch.json(&join, 0);
    }
    deployment.on(to, "rm -r $HOST $HOST.backup/replicas/*").exits(0);
    let restore = "tallyport deploy restore --dir $HOST --from $HOST.backup";
    deployment.on(to, restore).exits(2).says("has no keys");
}

#[test]
fn old_data_that_is_copied_over_a_folder_is_refused() {
    let mut deployment = Deployment::before("## 5. Run");
    let (save, copy_back) = ("rm -rf backup; cp -a $HOST backup", "cp -a backup/. $HOST");
    deployment.on(FIRST, save).exits(0);
    deployment.start(FIRST);
    deployment.stop(FIRST);
    deployment.on(FIRST, copy_back).exits(0);
    deployment.on(FIRST, "timeout 20 tallyport supervise --dir $HOST").exits(2).says("is a copy");

    // Both copies are now made under one supervisor. Files that come and go meanwhile do not matter.
    deployment.on(FIRST, "rm -r $HOST/replicas/*/data").exits(0);
    deployment.start(FIRST);
    let replicas = deployment.replicas(FIRST);
    let id = replicas.folder().held()[0];
    eventually("the replica has written its pid", || replicas.pause(id).is_ok());
    let marks = [replicas.folder().replica_path(id), deployment.scratch.path("old")];
    let [mark, old] = marks.map(|folder| folder.join("data/original"));
    eventually("the copy has a mark", || {
        deployment.on(FIRST, &format!("mkdir -p old; cp -a $HOST/replicas/{id}/data old"));
        old.exists()
    });
    eventually("the mark is renewed", || fs::read(&mark).unwrap() != fs::read(&old).unwrap());
    eventually("the copy is refused", || {
        deployment.on(FIRST, &format!("cp -a old/. $HOST/replicas/{id}"));
        _ = replicas.kill(id);
        deployment.said(FIRST).contains("is a copy")
    });
}

#[test]
fn a_replica_that_is_run_by_hand_renews_its_mark_and_refuses_a_copy() {
    let deployment = Deployment::before("## 5. Run");
    let (scratch, folder) = (&deployment.scratch, format!("{FIRST}/replicas/0-0"));
    scratch.shell(&format!("cp -a {folder} backup")).exits(0);
    let replicas = deployment.replicas(FIRST);
    replicas.restart(replica("0-0")).unwrap();
    eventually("the replica has written its pid", || scratch.path(&folder).join("pid").exists());
    replicas.kill(replica("0-0")).unwrap();
    scratch.shell(&format!("cp -a backup/. {folder}")).exits(0);
    scratch.shell(&format!("timeout 20 tallyport replica {folder}")).exits(2).says("is a copy");
}

#[test]
fn data_that_was_away_while_its_replica_ran_is_refused() {
    let mut deployment = Deployment::before("## 5. Run");
    let (data, aside) = ("$HOST/replicas/0-0/data", "aside");
    let mut start_after = |line: String| {
        deployment.on(FIRST, &line).exits(0);
        deployment.start(FIRST);
        deployment.stop(FIRST);
    };
    start_after(format!("mv {data} {aside} && mv {aside} {data}"));
    // A disk that is not mounted at one start, and is at the next, looks like this.
    start_after(format!("mv {data} {aside}"));
    deployment.on(FIRST, &format!("rm -r {data} && mv {aside} {data}")).exits(0);
    let supervise = "timeout 20 tallyport supervise --dir $HOST";
    deployment.on(FIRST, supervise).exits(2).says("has run with other data since");

    deployment.on(FIRST, &format!("rm -r {data}")).exits(0);
    deployment.start(FIRST);
}

#[test]
fn a_manifest_needs_one_proved_key_for_each_place_in_its_own_plan() {
    let deployment = Deployment::before("## 3. Assemble");
    let assemble = |more| deployment.on(FIRST, &format!("{ASSEMBLE} *.part {more}"));
    assemble("").exits(2).says("no part has a key for the auditor");
    assemble("auditor/part.toml 127.0.1.1.part").exits(2).says("have a key for replica 0-0");

    let path = |name| deployment.scratch.path(name);
    let genuine = fs::read_to_string(path("auditor/part.toml")).unwrap();
    let key = genuine.lines().find(|line| line.starts_with("key =")).unwrap();
    let unheld = format!("key = \"{}\"", SecretKey::generate(&mut rand::rng()).public());
    let moved = genuine.replace("\"auditor\"", "{ cooperative = 0 }");
    for forged in [genuine.replace(key, &unheld), moved] {
        fs::write(path("forged.toml"), forged).unwrap();
        assemble("forged.toml").exits(2).says("does not prove");
    }

    deployment.scratch.run("deploy plan --machines machines.csv --out other.toml").exits(0);
    deployment.scratch.run("deploy keygen --plan other.toml --dir other --auditor").exits(0);
    assemble("other/part.toml").exits(2).says("made for another plan");
}

#[test]
fn a_party_joins_only_what_it_agreed_to_and_later_takes_only_new_addresses_and_timing() {
    let deployment = Deployment::before("## 3. Assemble");
    deployment.on(FIRST, &format!("{ASSEMBLE} *.part auditor/part.toml")).exits(0);
    let genuine = read_manifest(&deployment.scratch.path("network.toml")).unwrap();
    let join = |edit: fn(&mut Manifest)| {
        let mut manifest = genuine.manifest().clone();
        edit(&mut manifest);
        let text = Network::new(manifest).unwrap().to_toml();
        fs::write(deployment.scratch.path("network.toml"), text).unwrap();
        deployment.on(FIRST, "tallyport deploy join --dir $HOST")
    };
    let swap =
        |m: &mut Manifest| m.replicas[0].key = SecretKey::generate(&mut rand::rng()).public();
    join(swap).exits(2).says("does not have the key that was made here for replica 0-0");
    join(|m| m.rules.vote_deadline_ms += 1).exits(2).says("departs from the plan");
    join(|_| ()).exits(0);
    join(|m| m.rules.vote_deadline_ms += 1).exits(2).says("has joined another network");
    join(|m| m.replicas[1].address = "127.0.1.1:1".to_owned()).exits(2);
    join(|m| (m.replicas[1].address, m.timing.leader_timeout_ms) = ("b3:1".to_owned(), 670))
        .exits(2)
        .says("--accept-moves");
    deployment.on(FIRST, "tallyport deploy join --dir $HOST --accept-moves").exits(0);
}

/// A new one would void a running shard's blocks. Without an earlier one, the blocks that it voided would count
/// again, and a slice kept from them would make money.
#[test]
fn a_coordinator_can_neither_add_drop_nor_alter_a_resume_of_format_1() {
    let deployment = Deployment::before("## 5. Run");
    let scratch = &deployment.scratch;
    let network = read_manifest(&scratch.path("network.toml")).unwrap();
    let join = |resumes: &[(u16, u64)]| {
        let resume = |&(shard, view)| OldResume {
            shard: ShardId(shard),
            height: 7,
            view,
            block: Digest::ZERO,
            vouchers: vec![],
        };
        let resumed = network.edited(|it| it.resumes = resumes.iter().map(resume).collect());
        fs::write(scratch.path("resumed.toml"), resumed.unwrap().to_toml()).unwrap();
        scratch.run("deploy join --dir auditor --network resumed.toml")
    };
    join(&[(0, 10)]).exits(2).says("Only the council resumes a shard");

    // So it is in the folder of a party that took the resume under release 0.1.0.
    scratch.shell("cp resumed.toml auditor/joined.toml").exits(0);
    for resumes in
        [&[][..], &[(0, 20)], &[(0, 10), (0, 20)], &[(0, 10), (1, 10)], &[(0, 5), (0, 10)]]
    {
        join(resumes).exits(2).says("Only the council resumes a shard");
    }
    join(&[(0, 10)]).exits(0);
}

#[test]
fn imported_balances_reach_each_machine_unaltered() {
    let deployment = Deployment::before("## 1. Plan");
    let on = |line: &str| deployment.on(FIRST, line);
    on("printf 'account,balance\\n0:3,70\\n' > true.csv; sed s/3/4/ true.csv > false.csv").exits(0);
    let plan = on("tallyport deploy plan --machines machines.csv --opening-csv true.csv");
    plan.exits(0).says("1 account, with 0.70 in all");
    on("tallyport deploy keygen --dir cooperatives --cooperative 0 --auditor").exits(0);
    for host in &deployment.hosts {
        deployment.on(host, "tallyport deploy keygen --dir $HOST --host $HOST").exits(0);
    }
    on(&format!("{ASSEMBLE} 127*/part.toml")).exits(0);
    let join = "tallyport deploy join --dir $HOST";
    on(join).exits(2).says("--opening-csv");
    on(&format!("{join} --opening-csv false.csv")).exits(2).says("not the plan's balances");
    on(&format!("{join} --opening-csv true.csv && cmp true.csv $HOST/opening.csv")).exits(0);
    let check = "tallyport deploy join --dir cooperatives --opening-csv";
    on(&format!("{check} false.csv")).exits(2).says("not the plan's balances");
    on(&format!("{check} true.csv && test ! -e cooperatives/opening.csv")).exits(0);
}

/// Plans for machines that are each given as a site and a number of cores.
fn plan(scratch: &Scratch, machines: &[(usize, u16)], shards: u16) -> Ran {
    let lines = (0..).zip(machines).map(|(n, (site, cores))| format!("m{n},s{site},{cores}\n"));
    let text = format!("host,site,cores\n{}", String::from_iter(lines));
    fs::write(scratch.path("machines.csv"), text).unwrap();
    scratch.run(&format!("deploy plan --machines machines.csv --shards {shards}"))
}

#[test]
fn a_plan_spreads_each_shard_over_machines_and_sites_and_loads_machines_by_their_cores() {
    let scratch = Scratch::new();
    let even = Vec::from_iter((0..70).map(|machine| (machine % 4, 2)));
    let uneven = Vec::from_iter((0..40).map(|machine| (machine % 5, 1 + machine as u16 / 20 * 5)));
    for machines in [even, uneven] {
        plan(&scratch, &machines, 40).exits(0);
        let seats = Plan::read(&scratch.path("plan.toml")).unwrap().replicas;
        let mut loads = BTreeMap::<_, usize>::new();
        seats.iter().for_each(|seat| *loads.entry(seat.host()).or_default() += 1);
        let all_cores: usize = machines.iter().map(|machine| usize::from(machine.1)).sum();
        for (number, &(_, cores)) in machines.iter().enumerate() {
            let share = 280 * usize::from(cores) / all_cores;
            assert!(loads[format!("m{number}").as_str()].abs_diff(share) <= 1, "{loads:?}");
        }
        for shard in seats.chunks(7) {
            for (seat, next) in shard.iter().zip(shard.iter().cycle().skip(1)) {
                assert_eq!(shard.iter().filter(|other| other.host() == seat.host()).count(), 1);
                assert!(shard.iter().filter(|other| other.site == seat.site).count() <= 2);
                assert_ne!(seat.site, next.site, "they would lead one after the other");
            }
        }
    }
}

#[test]
fn a_plan_that_is_impossible_or_edited_to_be_unsafe_is_refused() {
    let scratch = Scratch::new();
    let on_sites = |sites: &[usize]| Vec::from_iter(sites.iter().map(|&site| (site, 1)));
    for sites in [&[0, 1, 2, 3, 4, 5][..], &[0, 0, 0, 1, 1, 1, 2, 2, 2], &[0, 0, 0, 0, 1, 1, 2, 3]]
    {
        plan(&scratch, &on_sites(sites), 1).exits(2).says("no placement is possible");
    }
    plan(&scratch, &on_sites(&[0, 0, 1, 1, 2, 2, 3]), 1).exits(0);
    let text = fs::read_to_string(scratch.path("plan.toml")).unwrap();
    for (from, to, complaint) in
        [("\"s3\"", "\"s0\"", "more than 2 replicas"), ("m1:7400", "m0:1", "holds two replicas")]
    {
        fs::write(scratch.path("plan.toml"), text.replace(from, to)).unwrap();
        scratch.run("deploy keygen --dir keys --auditor").exits(2).says(complaint);
    }
}

#[test]
fn as_many_machines_as_replicas_get_one_each() {
    let scratch = Scratch::new();
    let machines = Vec::from_iter((0..280).map(|machine| (machine / 70, 1)));
    plan(&scratch, &machines, 40).exits(0);
    let text = fs::read_to_string(scratch.path("plan.toml")).unwrap();
    // A machine's second replica would have the next port.
    assert_eq!(text.matches(":7400\"").count(), 280);
}
