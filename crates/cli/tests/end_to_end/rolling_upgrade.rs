//! The runbook's upgrade, under load, to the [trial](tallyport_protocol::trial) format.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tallyport::folder::NetworkFolder;
use tallyport_protocol::Receipt;

use crate::{
    archive::load::Load,
    deployment::{Deployment, TRIAL_FILE},
    gateway::caller::{Caller, Process, payment},
    harness::{OPENING, PATIENCE, eventually},
};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const GUIDE: &str = include_str!("../../../../docs/deploying.md");
const AMENDMENTS: &str = include_str!("../../../../docs/amendments.md");

/// The block of commands in a document that has these words.
fn block(text: &str, words: &str) -> String {
    let is_it = |it: &&str| it.starts_with("console") && it.contains(words);
    format!("```{}```", text.split("```").find(is_it).unwrap())
}

/// One of the runbook's blocks, for the upgrade that follows the one which it shows.
fn one_format_later(words: &str) -> String {
    block(RUNBOOK, words)
        .replace("format 4", "format 5")
        .replace("Format 3", "Format 4")
        .replace("2 to 4, wire 7 to 10", "2 to 5, wire 7 to 11")
}

impl Deployment {
    /// The guide's network, with a council, and the smallest segments that a plan may have.
    fn for_upgrading() -> Self {
        let mut deployment = Self::before("## 2.");
        let shrink = "sed -i 's/^segment_bytes = .*/segment_bytes = 1048576/' plan.toml";
        deployment.scratch.shell(shrink).exits(0);
        deployment
            .follow(&GUIDE[GUIDE.find("## 2.").unwrap()..GUIDE.find("## Upgrading").unwrap()]);
        deployment.follow(&block(AMENDMENTS, "submit council.toml"));
        deployment.wait_until_all_vote();
        deployment
    }

    fn install(&self, host: &str) {
        fs::write(self.trial_file(host), "").unwrap();
    }

    fn uninstall(&self, host: &str) {
        fs::remove_file(self.trial_file(host)).unwrap();
    }

    fn restart(&self, host: &str) {
        self.on(host, "tallyport deploy restart --dir $HOST").exits(0);
    }

    fn seats(&self, host: &str) -> Vec<String> {
        self.replicas(host).folder().held().iter().map(ToString::to_string).collect()
    }

    /// The marks and segments of format 5 under a path.
    fn of_format_5(&self, path: &str) -> String {
        let find = format!("find {path} -name format-5; grep -rlx 'tallyport segment 5' {path}");
        self.scratch.shell(&find).stdout
    }

    /// Pays across shards with today's program, and returns the formats of the receipt's headers.
    fn pay(&self, receipt: &str) -> Vec<u32> {
        let pay = "transfer --dir cooperatives --from 2:99=0.01 --to 3:99=0.01 --receipt";
        self.scratch.run(&format!("{pay} {receipt}")).exits(0);
        let receipt = Receipt::from_file(&fs::read(self.scratch.path(receipt)).unwrap()).unwrap();
        receipt.proofs.iter().map(|it| it.finality.header().format()).collect()
    }
}

/// Pays 0.01 across shards until it is stopped. Returns how often, and the longest wait for an answer.
fn till(caller: &Caller, payer: u32, is_stopping: &AtomicBool) -> (u64, Duration) {
    let (mut count, mut longest) = (0, Duration::ZERO);
    let body = payment(&format!("{payer}:99"), &format!("{}:99", 1 - payer), 1);
    while !is_stopping.load(Relaxed) {
        let began = Instant::now();
        // Only a gateway that is being restarted gives no answer at all.
        let reply = loop {
            match caller.try_post("/v1/transfers", &format!("till-{payer}-{count}"), &body) {
                Some(reply) => break reply,
                None => assert!(began.elapsed() < PATIENCE, "the gateway is gone"),
            }
        };
        reply.is(200);
        (count, longest) = (count + 1, longest.max(began.elapsed()));
    }
    (count, longest)
}

#[test]
fn machines_are_upgraded_in_turn_and_a_format_is_switched_on_with_no_failed_transfer() {
    let mut net = Deployment::for_upgrading();
    let hosts = net.hosts.clone();
    // Cooperative 0's gateway is never upgraded, nor is the load's client.
    let _left_behind = Process::start(&net.scratch, "--dir cooperatives --as 0");
    let version = format!("export {TRIAL_FILE}={}", net.trial_file("gateway").display());
    let mut gateway = Process::start_after(&net.scratch, "--dir cooperatives --as 1", &version);
    let is_stopping = Arc::new(AtomicBool::new(false));
    let callers = [0, 1].map(|it| Caller::with(&net.scratch, "cooperatives", it, "spend.token"));
    let tills = [0, 1].map(|payer| {
        let (caller, is_stopping) = (callers[payer as usize].clone(), is_stopping.clone());
        thread::spawn(move || till(&caller, payer, &is_stopping))
    });
    net.scratch.shell("cp -p auditor/auditor.key cooperatives").exits(0);
    let mut load = Load::start(&NetworkFolder::open(&net.scratch.path("cooperatives")).unwrap());
    load.commit(300);

    // One machine is upgraded, which is too few, and goes back.
    net.install(&hosts[0]);
    net.restart(&hosts[0]);
    let upgraded = format!("(format 2 to 5, wire 7 to 11): {}", net.seats(&hosts[0]).join(" "));
    net.scratch.run("status --dir auditor").says("Format 4 is in force").says(&upgraded);
    let seat = net.replicas(&hosts[0]).folder().held()[0];
    let port = net.replicas(&hosts[0]).folder().network().replica(seat).unwrap().address.clone();
    let metrics =
        format!("curl -s --noproxy '*' 127.0.0.2:{}/metrics", port.split_once(':').unwrap().1);
    net.scratch.shell(&format!("{metrics} | grep 'known_format.*newest.* 5$'")).exits(0);
    let propose = |rest| net.scratch.run(&format!("amend --dir auditor --propose p format {rest}"));
    let refusal = propose("5").exits(2).says("not ready for format 5").stderr;
    for host in &hosts {
        assert!(net.seats(host).iter().all(|it| refusal.contains(it) == (*host != hosts[0])));
    }
    propose("6").exits(2).says("format 6 cannot follow format 4");
    propose("5 --leave-behind 1-0,1-1,1-2").exits(2).says("shard 1 would stop");
    propose("5 --leave-behind 2-0").exits(2).says("there is no replica 2-0");
    assert!(!net.scratch.path("p").exists());
    net.uninstall(&hosts[0]);
    net.restart(&hosts[0]);
    assert!(!net.scratch.run("status --dir auditor").exits(0).stdout.contains("trial"));

    // All are upgraded, and the council signs.
    hosts.iter().for_each(|host| net.install(host));
    net.follow(&one_format_later("deploy restart"));
    net.install("gateway");
    gateway.restart();
    net.follow(&one_format_later("--propose format.toml"));
    assert_eq!(net.pay("before.receipt"), [4, 4]);

    // The last goes back even now, and the council leaves it behind.
    let (last, seats) = (&hosts[7], net.seats(&hosts[7]));
    net.uninstall(last);
    net.restart(last);
    net.scratch.run("amend --dir auditor submit format.toml").exits(2).says(&seats.join(" "));
    assert_eq!(net.of_format_5("."), "");
    let leaving = format!("format.toml --leave-behind {}", seats.join(","));
    net.follow(&block(RUNBOOK, "submit format.toml").replace("format.toml", &leaving));
    eventually("it stops", || net.said(last).contains("the network has switched to format 5"));
    load.commit(300);
    assert_eq!(net.pay("after.receipt"), [5, 5]);
    assert_eq!(net.of_format_5(last), "");
    net.install(last);
    net.wait_until_all_vote();

    // A supervisor of the old version restarts replicas, which replay their logs across the boundary.
    net.on(&hosts[4], "tallyport deploy restart --dir $HOST --timeout 20").exits(0);

    // Nobody can go back now.
    net.stop(&hosts[1]);
    net.uninstall(&hosts[1]);
    net.on(&hosts[1], "tallyport supervise --dir $HOST").exits(2).says("it is of format 5");
    net.install(&hosts[1]);
    net.start(&hosts[1]);
    net.wait_until_all_vote();

    // One machine comes back with empty disks, and one from its archive's backup.
    for (host, is_seeded) in [(&hosts[2], false), (&hosts[3], true)] {
        let seats = net.seats(host);
        eventually("its backups are of format 5", || {
            net.of_format_5(host).matches("backup/format-5").count() == seats.len()
        });
        net.stop(host);
        net.on(host, "rm -r $HOST/replicas/*/data").exits(0);
        for seat in seats.iter().filter(|_| is_seeded) {
            net.on(host, &format!("tallyport archive seed --dir $HOST {seat}")).exits(0);
        }
        net.start(host);
        net.wait_until_all_vote();
    }

    is_stopping.store(true, Relaxed);
    let [(paid_0, wait_0), (paid_1, wait_1)] = tills.map(|it| it.join().unwrap());
    load.stop();
    println!(
        "{} commits, and {paid_0} + {paid_1} at gateways, within {wait_0:?} and {wait_1:?}",
        load.commits()
    );
    assert_eq!(load.failures(), Vec::<String>::new());
    // The guide has made one transfer, and two were made for their receipts.
    load.assert_nothing_is_lost_beside(2 * (paid_0 + paid_1 + 3) as usize);
    assert_eq!(callers[0].balance("0:99"), OPENING + paid_1 - paid_0);
    assert_eq!(callers[1].balance("1:99"), OPENING + paid_0 - paid_1);
    assert_eq!(net.of_format_5(".").matches("data/format-5").count(), 14);
    // A segment ends up to 10 s after its first block, and is stored in the background.
    eventually("a segment is of format 5", || net.of_format_5(&hosts[0]).contains("segments/"));
    net.on(&hosts[0], "tallyport audit --dir auditor").exits(0).says("Balanced");
    net.on(&hosts[0], "tallyport archive verify --dir $HOST").exits(0);

    // Today's program verifies receipts of both formats, and says that it cannot read the state.
    for receipt in ["before.receipt", "after.receipt"] {
        net.scratch.run(&format!("verify {receipt} --network auditor/network.toml")).exits(0);
    }
    net.scratch.run("audit --dir auditor").exits(2).says("is of format 5");
}
