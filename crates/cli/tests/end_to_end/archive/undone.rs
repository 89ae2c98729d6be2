//! Blocks that a resume has undone, and that a store still has.

use tallyport::local::LocalNetwork;
use tallyport_protocol::ShardId;

use super::past::{Past, days_ago};
use crate::harness::{OPENING, Scratch, eventually};

/// Waits until the store has all that a shard has done so far.
fn await_backup(scratch: &Scratch, shard: usize) {
    let height = scratch.run("status --json").json()["shards"][shard]["height"].as_u64().unwrap();
    eventually("the backup catches up", || {
        let names = scratch.shell(&format!("ls tallyport-dev/archive/*/{shard}/backup")).stdout;
        let whole = names.lines().filter(|name| !name.contains('#'));
        let last = whole.clone().filter_map(|name| name.rsplit('-').next()?.parse().ok()).max();
        last >= Some(height) && whole.clone().any(|name| name.starts_with("snapshot"))
    });
}

/// Shard 1 pays shard 2, and both are halted. Shard 1 is then resumed from before that payment. Shard 2 is down, and has its disks.
fn with_a_debit_undone(check: impl FnOnce(&Scratch, &LocalNetwork)) {
    let scratch = Scratch::new();
    scratch.create_shards(3, |_| {});
    let (_dev, replicas) = (scratch.dev("--no-gateways"), scratch.replicas());
    [1, 2].into_iter().for_each(|shard| await_backup(&scratch, shard));
    scratch.shell("cp -r tallyport-dev/archive behind; rm behind/*/*/backup/head").exits(0);
    scratch.json("transfer --from 1:1=500.00 --to 2:1=500.00", 0);
    await_backup(&scratch, 2);
    [1, 2]
        .into_iter()
        .flat_map(|it| ShardId(it).replicas())
        .for_each(|id| replicas.kill(id).unwrap());
    scratch
        .shell(
            "cd tallyport-dev; rm -r replicas/1-*/data archive/*/1; cp -r ../behind/*/1 archive/*/",
        )
        .exits(0);
    scratch.json("amend halt 1 2", 0);
    let both = scratch.json("archive rebuild --shard 1 --shard 2 --archive behind --out first", 0);
    let last = &both["shards"][0]["height"];
    scratch.json(&format!("archive resume first/1.backup --accept-loss-after {last}"), 0);
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    scratch.json("amend resume first/1.backup", 0);
    eventually("shard 1 is back", || {
        scratch.run("status --json").json()["shards"][1]["serving"] == true
    });
    check(&scratch, &replicas);
    replicas.stop();
}

#[test]
fn no_shard_resumes_with_a_credit_whose_debit_another_shards_resume_has_undone() {
    with_a_debit_undone(|scratch, _| {
        scratch.shell("rm -r tallyport-dev/replicas/2-*/data").exits(0);
        scratch.run("archive rebuild --shard 2 --out second").exits(1).says("would make money");
        scratch.json("archive rebuild --shard 2 --archive behind --out second", 0);
    });
}

#[test]
fn nor_does_a_halted_shard_that_has_run_on_past_that_resume() {
    with_a_debit_undone(|scratch, replicas| {
        ShardId(2).replicas().for_each(|id| replicas.restart(id).unwrap());
        eventually("it follows the amendments", || {
            scratch.run("status --json").json()["shards"][2]["epoch"] == 2
        });
        scratch.json("transfer --from 2:1=1.00 --to 2:2=1.00", 0);
        await_backup(scratch, 2);
        ShardId(2).replicas().for_each(|id| replicas.kill(id).unwrap());
        scratch.run("archive rebuild --shard 2 --out second").exits(1).says("would make money");
    });
}

/// Two payments are kept, and exported to `kept`. Two more are exported to `undone`, and are only in the store `late`.
fn resumed_from_behind() -> Scratch {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive rebuild --shard 0 --out rebuilt", 0);
    scratch.shell("cp -r tallyport-dev/archive behind").exits(0);
    scratch.json("archive export --out kept", 0);
    past.pay_at([days_ago(4)]);
    past.snapshot();
    scratch.json("archive export --after kept --out undone", 0);
    scratch.json("archive export --after undone --out empty", 0);
    scratch
        .shell("cd tallyport-dev; mv archive ../late; mv ../behind archive; rm -r replicas/*/data")
        .exits(0);
    scratch.json("archive resume rebuilt/0.backup --accept-loss-after 2", 0);
    scratch.json("amend resume rebuilt/0.backup", 0);
    scratch
}

#[test]
fn no_export_follows_one_that_a_resume_has_undone() {
    let scratch = resumed_from_behind();
    for earlier in ["undone", "empty"] {
        let ran = scratch.run(&format!("archive export --after {earlier} --out next"));
        ran.exits(1).says("has undone");
    }
    scratch.json("archive export --after kept --out next", 0);
}

#[test]
fn nor_one_of_release_0_2_which_does_not_say_what_blocks_it_has() {
    let scratch = resumed_from_behind();
    scratch.shell("sed -i s/last_views/unknown/ undone/export.json").exits(0);
    scratch.run("archive export --after undone --out next").exits(2).says("may have undone");
}

#[test]
fn an_empty_export_after_such_a_one_does_not_pretend_to_know() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    scratch.json("archive export --out first", 0);
    scratch.shell("sed -i s/last_views/unknown/ first/export.json").exits(0);
    scratch.json("archive export --after first --out empty", 0);
    scratch.shell("cat empty/export.json").says(r#""last_views":{}"#);
}

#[test]
fn balances_are_not_exported_from_a_snapshot_that_a_resume_has_undone() {
    let scratch = resumed_from_behind();
    scratch.json("archive export --balances-only --archive late --out closing", 0);
    let closing = std::fs::read_to_string(scratch.path("closing/closing.csv")).unwrap();
    assert!(closing.contains(&format!("2:1,{},", OPENING + 2)), "{closing}");
}
