//! A gateway whose shard cannot reach its archive.

use std::fs;

use super::keys::{new_gateway, uuid};
use crate::{
    archive::load::{Load, create},
    harness::{Scratch, eventually},
};

#[test]
fn an_old_key_is_told_to_try_again_while_every_store_is_away() {
    let scratch = Scratch::new();
    let folder = create(&scratch, &[("history_bytes", 0)]);
    let _dev = scratch.dev("--no-gateways");
    let ((_first, early), old) = (new_gateway(&scratch, "first"), uuid(-120));
    let expired = early.pay(&old, "1:1", "2:1", 1).is_problem(402, "expired");
    let mut load = Load::start(&folder);
    load.commit(2_000);
    load.stop();
    let first_file = |id| folder.replica_path(id).join("data/history-000000000000");
    eventually("only the store has it", || folder.replicas().all(|id| !first_file(id).exists()));

    let (store, away) = (folder.path().join("archive"), scratch.path("away"));
    eventually("nothing can be written there", || {
        if fs::rename(&store, &away).is_err() {
            _ = fs::remove_dir_all(&store);
        }
        fs::write(&store, "").is_ok()
    });
    let (_second, late) = new_gateway(&scratch, "second");
    assert_eq!(late.pay(&old, "1:1", "2:1", 1).is_problem(503, "unavailable")["retry"], "same_key");
    late.pay(&uuid(0), "1:1", "2:1", 1).is(200);

    fs::remove_file(&store).unwrap();
    eventually("the store is back", || {
        _ = fs::remove_dir_all(&store);
        fs::rename(&away, &store).is_ok()
    });
    eventually("it has its outcome", || late.pay(&old, "1:1", "2:1", 1).status != 503);
    assert_eq!(late.pay(&old, "1:1", "2:1", 1).is_problem(402, "expired"), expired);
}
