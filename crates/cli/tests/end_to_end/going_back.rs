//! A replica that this release has made can go back to an earlier one, which refuses settings that it does not know.

use std::fs;

use crate::harness::{Scratch, replica};

#[test]
fn a_new_replica_has_only_the_settings_of_release_0_2_0() {
    let scratch = Scratch::new();
    let file = scratch.create().replica_path(replica("0-0")).join("replica.toml");
    let settings: toml::Table = fs::read_to_string(file).unwrap().parse().unwrap();
    let names = |table: &toml::Table| {
        let mut names = Vec::from_iter(table.keys().map(String::as_str));
        names.sort_unstable();
        names.join(" ")
    };
    assert_eq!(names(&settings), "archive limits network opening");
    assert_eq!(
        names(settings["limits"].as_table().unwrap()),
        "history_bytes log_segment_bytes proposal_weight queue_weight scrub_bytes_per_s \
         snapshot_interval_bytes unarchived_bytes"
    );
}
