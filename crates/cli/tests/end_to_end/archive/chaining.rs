//! An export ends where it says, and says which shards it lacks.

use serde_json::json;

use super::{
    export::query,
    past::{DAY_MS, Past, days_ago},
};
use crate::harness::Scratch;

/// How many entries these exports have, and how many of those differ.
fn entries(scratch: &Scratch, folders: &[&str]) -> serde_json::Value {
    let files = Vec::from_iter(folders.iter().map(|it| format!("../{it}/entries.parquet")));
    let sql = format!(
        "select count(*), count(distinct (cooperative, number)) from read_parquet({files:?})"
    );
    query(scratch, folders[0], &sql.replace('"', "'"))[0].clone()
}

#[test]
fn exports_that_are_chained_by_the_time_that_they_name_have_each_entry_once() {
    let scratch = Scratch::new();
    let folder = scratch.create_shards(2, |_| {});
    let [mut quick, mut slow] = [0, 1].map(|shard| Past::of(folder.clone(), shard));
    let day = |number: u64| days_ago(10) / DAY_MS * DAY_MS + number * DAY_MS;
    quick.pay_within([day(0), day(1) + 200, day(2)]);
    slow.pay_within([day(0), day(1) + 700]);
    _ = [&quick, &slow].map(Past::snapshot);
    let said = scratch.run("archive export --out first").exits(0).stdout;
    let until = said.split(" until ").nth(1).unwrap().split(".\n").next().unwrap();

    for past in [&mut quick, &mut slow] {
        past.pay_within([day(3)]);
        past.block(day(4), []);
        past.snapshot();
    }
    scratch.run(&format!("archive export --from {until} --out second")).exits(0);
    assert_eq!(entries(&scratch, &["first", "second"]), json!([28, 28]));
    scratch.run("archive export --from 2999-01-01 --out none").exits(3).says("whole only until");

    for command in ["export --out some", "verify", "prune --network-ended"] {
        let command = format!("archive {command} --shard 1");
        scratch.run(&command).exits(0).says("it lacks shard 0");
        assert_eq!(scratch.json(&command, 0)["lacking_shards"], json!([0]));
    }
    scratch.run("archive export --out some --shard 1").says("nothing left out of shard 1 until");
    scratch.run("archive export --out next --after some").exits(2).says("other shards");
    assert_eq!(scratch.json("archive verify", 0)["lacking_shards"], json!([]));

    scratch.shell("rm -r tallyport-dev/replicas/0-*").exits(0);
    scratch.run("archive verify").exits(3).says("give --shard 1");
}

#[test]
fn one_that_goes_on_after_another_misses_nothing_though_block_time_steps_back() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    let exports = [("a", ""), ("b", "--after a"), ("c", "--after b")];
    for (days, (out, after)) in [[9, 5], [7, 4], [6, 2]].into_iter().zip(exports) {
        past.pay_within(days.map(days_ago));
        past.block(days_ago(days[1]) + 60_000, []);
        past.snapshot();
        assert_eq!(scratch.json(&format!("archive export --out {out} {after}"), 0)["entries"], 8);
    }
    assert_eq!(entries(&scratch, &["a", "b", "c"]), json!([24, 24]));
    scratch.run("archive export --out c --after c").exits(2).says("would replace");
}
