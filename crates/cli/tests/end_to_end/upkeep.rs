//! What the parties of a running deployment do now and then, and what that must not undo.

use std::fs;

use tallyport::folder::read_manifest;
use tallyport_protocol::{Digest, Network, OldResume, ShardId};

use crate::{
    amendments::MANUAL,
    deployment::Deployment,
    harness::{ONE_SHARD, Scratch, eventually},
};

#[test]
fn a_cooperative_is_restored_with_its_tokens_and_its_records_and_without_its_caches() {
    let deployment = Deployment::before("## 4. Choose");
    let scratch = &deployment.scratch;
    let restore = |dir| scratch.run(&format!("deploy restore --dir {dir} --from cooperatives"));
    restore("early").exits(0).says("has no token");

    let pay = "transfer --dir cooperatives --from 1:1=1 --to 2:1=1 --timeout 0.1";
    let sent = format!("client/sent/{}", scratch.json(pay, 3)["id"].as_str().unwrap());
    for (server, folder) in [("gateway", "gateways"), ("console", "console")] {
        let serve = format!("{server} --dir cooperatives --as 1 --listen 127.0.0.1:0");
        let log = fs::File::create(scratch.path("server.log")).unwrap();
        let mut server = scratch.command(&serve).stdout(log).spawn().unwrap();
        eventually(folder, || scratch.path("server.log").metadata().unwrap().len() > 0);
        server.kill().unwrap();
        server.wait().unwrap();
    }
    fs::write(scratch.path("cooperatives/tls.pem"), "the party's own").unwrap();
    restore("late").exits(0).says("gateways/1/spend.token").says("cooperatives/gateways/1/data");
    let tokens = "gateways/1/spend.token gateways/1/read.token console/1/spend.token";
    for file in tokens.split(' ').chain([&*sent, "tls.pem"]) {
        scratch.shell(&format!("cmp cooperatives/{file} late/{file}")).exits(0);
    }
    assert!(scratch.path("cooperatives/gateways/1/data").exists());
    assert_eq!(scratch.shell("find late -name data -o -perm /077").stdout, "");
}

#[test]
fn a_new_timing_keeps_moves_and_resumes_and_one_that_undoes_the_moves_is_not_joined() {
    let deployment = Deployment::before("## 4. Choose");
    let scratch = &deployment.scratch;
    let read = || read_manifest(&scratch.path("network.toml")).unwrap();
    let resume =
        OldResume { shard: ShardId(0), height: 7, view: 9, block: Digest::ZERO, vouchers: vec![] };
    let mut moved = read().manifest().clone();
    (moved.replicas[3].address, moved.replicas[3].site) = ("e1:7400".into(), "essen".into());
    let moved = Network::new(moved).unwrap();
    fs::write(scratch.path("moved.toml"), moved.to_toml()).unwrap();
    scratch.run("deploy join --dir cooperatives --network moved.toml").exits(0);
    let in_force = moved.edited(|it| it.resumes.push(resume)).unwrap();
    fs::write(scratch.path("network.toml"), in_force.to_toml()).unwrap();
    // The auditor took the resume under release 0.1.0.
    scratch.shell("cp network.toml auditor/joined.toml").exits(0);

    let assemble = "tallyport deploy assemble *.part cooperatives/part.toml auditor/part.toml";
    scratch.shell(&format!("{assemble} --round-trip-ms 40")).exits(0);
    let mut retimed = read().manifest().clone();
    assert_eq!(retimed.timing.round_trip_ms, 40);
    retimed.timing = in_force.timing().clone();
    assert_eq!(&retimed, in_force.manifest());
    scratch.run("deploy join --dir auditor").exits(0);

    let join = "deploy join --dir cooperatives --network elsewhere.toml";
    scratch.shell(&format!("{assemble} --round-trip-ms 40 --out elsewhere.toml")).exits(0);
    scratch.run(join).exits(2).says("undoes a move").says("from e1:7400");
    scratch.shell(&format!("{assemble} --round-trip-ms 20 --out elsewhere.toml")).exits(0);
    scratch.run(join).exits(0).says("from e1:7400");
}

#[test]
fn a_new_timing_over_a_stale_manifest_undoes_no_later_move() {
    let deployment = Deployment::before("## 4. Choose");
    let scratch = &deployment.scratch;
    let join = |file: &str| format!("deploy join --dir auditor --network {file}");
    let mut manifest = read_manifest(&scratch.path("network.toml")).unwrap().manifest().clone();
    for (file, replica, address) in
        [("a.toml", 3, "e1:7400"), ("b.toml", 4, "e2:7400"), ("c.toml", 4, "e3:7400")]
    {
        manifest.replicas[replica].address = address.into();
        fs::write(scratch.path(file), Network::new(manifest.clone()).unwrap().to_toml()).unwrap();
        scratch.run(&join(file)).exits(0);
    }
    let assemble = "tallyport deploy assemble *.part cooperatives/part.toml auditor/part.toml";
    for stale in ["a.toml", "b.toml"] {
        scratch.shell(&format!("{assemble} --round-trip-ms 40 --out {stale}")).exits(0);
        scratch.run(&join(stale)).exits(2).says("replica 0-4's address from e3:7400");
        scratch.shell("cmp c.toml auditor/network.toml").exits(0);
    }
    scratch.run(&join("b.toml --accept-moves")).exits(0).says("from e3:7400 to e2:7400");
}

#[test]
fn a_cooperative_sees_the_status_and_a_planned_restart_is_logged_as_one() {
    let deployment = Deployment::before("## Upgrading");
    let host = &deployment.hosts[0];
    deployment.scratch.run("status --dir cooperatives").exits(0).says("2 of 2 shards serving");
    deployment.on(host, "tallyport deploy restart --dir $HOST").exits(0);
    let said = deployment.said(host);
    assert!(said.contains("planned restart") && !said.contains("signal"), "{said}");

    let replicas = deployment.replicas(host);
    replicas.kill(replicas.folder().held()[0]).unwrap();
    eventually("a kill is logged as one", || deployment.said(host).contains("signal: 9"));
}

#[test]
fn dev_leaves_the_consoles_usual_port_to_the_network_on_the_usual_ports() {
    let scratch = Scratch::new();
    let console_port = |flags: &str| {
        let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways {flags}"));
        let said = dev.output();
        let port = said.split_once("console is at http://127.0.0.1:").unwrap().1;
        port.split_once('/').unwrap().0.parse::<u16>().unwrap()
    };
    assert_ne!(console_port(""), 8300);
    let chosen = scratch.port() + 20;
    assert_eq!(console_port(&format!("--console-port {chosen}")), chosen);
}

#[test]
fn a_restore_brings_back_every_file_or_names_it_and_one_that_fails_leaves_nothing() {
    let deployment = Deployment::before("## 4. Choose");
    let (scratch, on) =
        (&deployment.scratch, |line: &str| deployment.on(&deployment.hosts[0], line));
    let id = read_manifest(&scratch.path("network.toml")).unwrap().id().to_string();
    on(&format!(
        "cp -a $HOST backup && cd backup && mkdir -p store/{id:.16} notes/2027 && echo kept > notes/2027/data
        mkfifo pipe && ln -s .. notes/up && ln -s nowhere dangling && echo outside > ../far && ln -s ../far link
        cd replicas && mv 0-0 0-0.1 && ln -s 0-0.1 0-0 && cd 0-0 && cp key old-1.key && echo 99999999 > pid"
    ))
    .exits(0);
    let left =
        ["dangling", "notes/up", "pipe", "replicas/0-0.1/data", "replicas/0-0.1/pid", "store"];
    let named = scratch.json("deploy restore --dir new --from backup", 0)["left"].take();
    let named = Vec::from_iter(named.as_array().unwrap().iter().map(|it| it.as_str().unwrap()));
    let of_others = |it: &&str| it.starts_with("backup/replicas/1-") && it.ends_with("/data");
    assert_eq!(
        Vec::from_iter(named.iter().copied().filter(|it| !of_others(it))),
        left.map(|it| format!("backup/{it}"))
    );
    on(&format!("rm -r {} && diff -r backup new && test -L new/replicas/0-0", named.join(" ")))
        .exits(0);

    on("rm -r backup/replicas/* && mkdir empty").exits(0);
    scratch.run("deploy restore --dir empty --from backup").exits(2).says("has no keys");
    on("rmdir empty").exits(0);
}

#[test]
fn what_came_after_genesis_outlives_a_restore_and_a_join() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    deployment.follow(MANUAL.split_once("### A stolen key").unwrap().0);
    let (scratch, host) = (&deployment.scratch, deployment.hosts[0].as_str());
    scratch.shell("cp newcomer/cooperatives/4.key cooperatives/cooperatives").exits(0);
    let kept = [
        ("cooperatives", "cooperatives"),
        ("newcomer", "cooperatives"),
        ("ann", "council"),
        (host, "replicas/0-0/key.signed"),
    ];
    for (party, files) in kept {
        scratch.run(&format!("deploy restore --dir {party}.new --from {party}")).exits(0);
        scratch.shell(&format!("diff -r {party}/{files} {party}.new/{files}")).exits(0);
    }
    scratch.json("transfer --dir newcomer.new --from 4:1=1.00 --to 1:7=1.00", 0);

    let epoch =
        |party: &str| read_manifest(&scratch.path(party).join("network.toml")).unwrap().epoch();
    let behind = format!("{host}.backup");
    assert_eq!([".", &behind, "auditor"].map(epoch), [0, 0, 2]);
    scratch.json(&format!("deploy join --dir {behind} --network auditor/network.toml"), 0);
    scratch.json("deploy join --dir auditor --network network.toml", 0);
    assert_eq!([&behind, "auditor"].map(epoch), [2, 2]);
}

#[test]
fn a_replica_that_is_destroyed_stays_so_and_the_machines_other_is_still_restored() {
    let mut deployment = Deployment::before("## 5. Run");
    let has_two = |host: &&String| deployment.replicas(host).folder().held().len() == 2;
    let host = deployment.hosts.iter().find(has_two).unwrap().clone();
    let replicas = deployment.replicas(&host);
    let [destroyed, other] = replicas.folder().held()[..] else { unreachable!() };
    let restore = "tallyport deploy restore --dir new --from backup";
    let restored = deployment.on(
        &host,
        &format!("cp -a $HOST backup && rm backup/replicas/{destroyed}/key && {restore}"),
    );

    let shred = format!(
        "cp $HOST/replicas/{destroyed}/key backup/replicas/{destroyed} && shred backup/replicas/{destroyed}/key"
    );
    deployment
        .on(&host, &format!("{shred} && tallyport deploy restore --dir shredded --from backup"))
        .exits(0);
    assert_eq!(deployment.replicas("shredded").folder().held(), [other]);

    deployment.start(&host);
    eventually("both run", || replicas.pids().len() == 2);
    let pid = replicas.pid(destroyed).unwrap();
    deployment.on(&host, &format!("mv $HOST/replicas/{destroyed} away && kill -9 {pid}")).exits(0);
    for _ in 0..2 {
        replicas.kill(other).unwrap();
        eventually("the other runs again", || replicas.pid(other).is_some());
    }
    assert_eq!(replicas.folder().held(), [other]);
    restored.exits(0).says(&format!("backup/replicas/{destroyed}\n"));
    assert_eq!(deployment.replicas("new").folder().held(), [other]);

    // It may have been on a disk that was only away.
    deployment.on(&host, &format!("mv away $HOST/replicas/{destroyed}")).exits(0);
    eventually("it runs once it is back", || replicas.pid(destroyed).is_some());
}

#[test]
fn a_replica_whose_process_is_out_of_sight_is_not_called_restarted() {
    let deployment = Deployment::before("## Upgrading");
    let host = &deployment.hosts[0];
    let replicas = deployment.replicas(host);
    eventually("its replicas run", || replicas.pids().len() == replicas.folder().held().len());
    // In another container, the numbers in those files are of other processes, or of none.
    let hide = "for file in $HOST/replicas/*/pid; do echo 1 > $file; done";
    let ran = deployment.on(host, &format!("{hide}; tallyport deploy restart --dir $HOST"));
    ran.exits(1).says("not restarted");
}
