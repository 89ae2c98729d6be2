//! What the gateway forgets. It runs in this process, since the command keeps a day at least.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use serde_json::json;
use tallyport::folder::NetworkFolder;
use tallyport_gateway::{Gateway, Limits, Settings};
use tallyport_protocol::{CooperativeId, RequestId};
use tokio::{net::TcpListener, runtime::Runtime};

use super::caller::{Caller, leg};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually};

#[test]
fn old_entries_are_forgotten_and_no_key_is() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = forgetful_gateway(&scratch);
    let caller = Caller::spending(&scratch, 1);

    let joint = json!({ "debits": [leg("1:2", 1), leg("2:2", 1)], "credits": [leg("3:2", 2)] });
    let unsettled = caller.post("/v1/transfers", "joint", &joint).is(202);
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let dated = RequestId::new(now_ms, &mut rand::rng()).to_string();
    let old = caller.pay(&dated, "1:1", "2:1", 100).is(200);
    // Only block time makes anything old.
    std::thread::sleep(Duration::from_secs(1));
    caller.pay("later", "1:3", "2:1", 100).is(200);

    eventually("its entry is forgotten", || {
        caller.get("/v1/accounts/1:1/statement?after=0").status == 410
    });
    assert_eq!(caller.pay(&dated, "1:1", "2:1", 100).is(200), old);
    assert_eq!(caller.balance("1:1"), OPENING - 100);
    assert_eq!(caller.post("/v1/transfers", "joint", &joint).is(202), unsettled);

    assert_eq!(caller.get("/v1/feed?after=0").is_problem(410, "cursor_too_old")["resume_after"], 1);
    assert_eq!(caller.get("/v1/accounts/1:3/statement").is(200)["data"][0]["cursor"], 2);
}

fn forgetful_gateway(scratch: &Scratch) -> Runtime {
    let (folder, id) =
        (NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), CooperativeId(1));
    let settings = Settings {
        folder: folder.gateway_path(id),
        network: folder.network().clone(),
        cooperative: id,
        key: folder.credentials_of([id]).unwrap().cooperatives[&id].clone(),
        limits: Limits { retention: Duration::from_millis(500), disk_bytes: u64::MAX },
    };
    let runtime = Runtime::new().unwrap();
    let gateway = runtime.block_on(Gateway::open(settings)).unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    fs::write(folder.gateway_path(id).join("url"), url).unwrap();
    runtime.spawn(gateway.serve(listener, None));
    runtime
}
