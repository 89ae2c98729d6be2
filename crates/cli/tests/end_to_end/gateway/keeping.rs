//! Whoever has told of a commit, by any route, has its block on disk.

use std::{
    fs,
    io::Write,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use serde_json::Value;
use tallyport_protocol::{Certified, ShardId, decode, decode_first, encode};

use super::{
    caller::{Caller, payment},
    entries::Feed,
    keys::{new_folder, new_gateway, uuid},
    second_opinions::{having_seen, seen_in},
};
use crate::harness::{ONE_SHARD, Scratch, eventually};

/// The height of the highest header that the gateway with this folder has on file.
pub fn kept_by_gateway(scratch: &Scratch, dir: &str) -> Option<u64> {
    let file = fs::read(scratch.path(&format!("{dir}/data/height"))).unwrap();
    let headers = file.chunks(4096).filter_map(|sector| decode_first(&mut &sector[16..]).ok());
    headers.map(|it: Certified| it.header.height).max()
}

#[test]
fn an_entry_leaves_in_the_feed_only_once_its_header_is_on_file() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (_gateway, payee) = new_gateway(&scratch, "payee");
    let mut feed = Feed::from_now(&payee);
    for _ in 0..3 {
        scratch.json("transfer --from 2:1=7.00 --to 1:1=7.00", 0);
        let entry = feed.next().unwrap();
        assert!(kept_by_gateway(&scratch, "payee/gateways/1") >= entry["height"].as_u64());
    }
}

#[test]
fn a_gateway_keeps_the_amendments_that_its_header_needs() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (mut gateway, caller) = new_gateway(&scratch, "own");
    scratch.shell("cp own/network.toml first.toml").exits(0);
    scratch.json("amend suspend 3", 0);
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    gateway.kill();
    drop(dev);
    scratch.shell("cp first.toml own/network.toml").exits(0);
    gateway.restart();
    let manifest = caller.get("/v1/network").is(200)["manifest"].take();
    assert!(manifest.as_str().unwrap().contains("[[amendments]]"));
}

#[test]
fn a_payees_lookup_leaves_the_height_and_the_header_for_the_next_command() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    new_folder(&scratch, "payee");
    let paid = scratch.json("transfer --from 2:1=7.00 --to 1:1=7.00", 0);
    let lookup = format!("lookup 2.{} --dir payee --json", paid["id"].as_str().unwrap());
    assert_eq!(scratch.run(&lookup).json()["entries"][0]["amount"], 700);

    let read = |name| fs::read(scratch.path("payee/client").join(name)).unwrap();
    let heights: Value = serde_json::from_slice(&read("heights.json")).unwrap();
    let headers: Vec<Certified> = decode(&read("headers")).unwrap();
    let height = paid["heights"]["0"].as_u64().unwrap();
    assert!(heights["0"].as_u64() >= Some(height) && headers[0].header.height >= height);
}

#[test]
fn a_repeat_that_has_seen_the_commit_is_not_called_pending_by_another_gateway() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --gateways 1"));
    let (first, (_gateway, second)) =
        (Caller::spending(&scratch, 1), new_gateway(&scratch, "second"));
    let mut reservation = payment("1:1", "2:1", 1);
    reservation["expires_in_s"] = 600.into();
    for (route, body) in [
        ("/v1/transfers", payment("1:1", "2:1", 1)),
        ("/v1/reservations", reservation),
        ("/v1/accounts/1:5/freeze", Value::Null),
    ] {
        // One right answer may be luck, since a repeat is also sent to home.
        let mut right_answers = 0;
        eventually("five repeats have had the outcome", || {
            let key = uuid(0);
            let (paid, began) = (first.post(route, &key, &body), Instant::now());
            if ![200, 402].contains(&paid.status) {
                return false;
            }
            let repeat =
                having_seen(&second, seen_in(&paid)).post(&format!("{route}?wait=0"), &key, &body);
            // A gateway that the network keeps waiting for a second may have no outcome after all.
            if ![202, 429, 503].contains(&repeat.status) || began.elapsed() < Duration::from_secs(1)
            {
                assert_eq!(repeat.is(paid.status), paid.is(paid.status));
                right_answers += 1;
            }
            right_answers == 5
        });
    }
}

/// The lock's holder stands for a command that is paused.
#[test]
fn commands_go_on_while_the_folder_is_locked_and_lose_no_height() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    new_folder(&scratch, "own");
    let (folder, read) = (scratch.path("own/client"), "balance 1:1 --dir own");
    let heights = folder.join("heights.json");
    let pay = || scratch.json("transfer --from 1:1=7.00 --to 2:1=7.00 --dir own --timeout 30", 0);
    scratch.json(read, 0);
    let lock = fs::File::open(&folder).unwrap();
    lock.lock().unwrap();
    let paid = pay()["heights"]["0"].as_u64();
    fs::write(&heights, r#"{"7": 5}"#).unwrap();
    lock.unlock().unwrap();
    let height = scratch.json(read, 0)["height"].as_u64();
    let kept: Value = serde_json::from_slice(&fs::read(&heights).unwrap()).unwrap();
    assert!(kept["0"].as_u64() >= height.max(paid) && kept["7"] == 5, "{kept}");
    let notes = || {
        let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(files.filter(|it| it.to_string_lossy().contains("headers-note-")))
    };
    assert!(notes().is_empty());

    // A note has what its command saw, and binds the next one.
    lock.lock().unwrap();
    let paid = pay()["heights"]["0"].as_u64();
    let [note] = &notes()[..] else { panic!("a note takes the place of the last") };
    let (mut noted, headers): (Vec<(ShardId, u64)>, Vec<Certified>) =
        decode(&fs::read(note).unwrap()).unwrap();
    assert!(Some(noted[0].1.min(headers[0].header.height)) >= paid);
    noted[0].1 = 1_000_000_000;
    fs::write(note, encode(&(noted, headers))).unwrap();
    scratch.json(&format!("{read} --timeout 1"), 3);
}

#[test]
fn a_command_loses_no_height_that_another_writes_between_its_draft_and_its_lock() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    new_folder(&scratch, "own");
    let (folder, read) = (scratch.path("own/client"), "balance 1:1 --dir own");
    scratch.json(read, 0);
    let heights = folder.join("heights.json");
    // Each reading meets a pipe of its own, so the other's turn comes at just that moment.
    let make_pipe = |path: &Path| {
        fs::remove_file(path).unwrap();
        assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    };
    make_pipe(&heights);
    let path = heights.clone();
    std::thread::spawn(move || {
        loop {
            let mut pipe = fs::File::options().write(true).open(&path).unwrap();
            let is_draft = |it: fs::DirEntry| it.file_name().to_string_lossy().starts_with(".tmp");
            if fs::read_dir(&folder).unwrap().flatten().any(is_draft) {
                let others = br#"{"7": 5}"#;
                tallyport::durable::replace(&path, others).unwrap();
                return pipe.write_all(others).unwrap();
            }
            make_pipe(&path);
            pipe.write_all(b"{}").unwrap();
        }
    });
    let height = scratch.json(read, 0)["height"].as_u64();
    let kept: Value = serde_json::from_slice(&fs::read(&heights).unwrap()).unwrap();
    assert!(kept["0"].as_u64() >= height && kept["7"] == 5, "{kept}");
}

#[test]
fn a_command_removes_a_draft_that_another_has_left() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    new_folder(&scratch, "own");
    scratch.json("balance 1:1 --dir own", 0);
    let draft = scratch.path("own/client/.tmp-seen-Abc123");
    fs::write(&draft, r#"{"0": 1}"#).unwrap();
    scratch.json("transfer --from 1:1=7.00 --to 2:1=7.00 --dir own --timeout 30", 0);
    assert!(!draft.exists());
}

/// The lock is held during the first crowd, so that each command is out of turn.
#[test]
fn no_command_of_a_crowd_warns_or_loses_its_height() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    new_folder(&scratch, "own");
    scratch.json("balance 1:1 --dir own", 0);
    let folder = scratch.path("own/client");
    let pay = |_| {
        let words = "transfer --from 1:1=0.01 --to 2:1=0.01 --dir own --timeout 60 --json";
        let output = scratch.command(words).output().unwrap();
        let warns = String::from_utf8_lossy(&output.stderr).contains("warning");
        assert!(output.status.success() && !warns, "{output:?}");
        let paid: Value = serde_json::from_slice(&output.stdout).unwrap();
        paid["heights"]["0"].as_u64().unwrap()
    };
    let kept = |path: &Path| match path.file_name()?.to_str()? {
        "heights.json" => {
            serde_json::from_slice::<Value>(&fs::read(path).ok()?).ok()?["0"].as_u64()
        }
        name if name.starts_with("headers-note-") => {
            let note: (Vec<(ShardId, u64)>, Vec<Certified>) = decode(&fs::read(path).ok()?).ok()?;
            Some(note.0[0].1)
        }
        _ => None,
    };
    let lock = fs::File::open(&folder).unwrap();
    lock.lock().unwrap();
    for _ in 0..2 {
        let paid = std::thread::scope(|scope| {
            let crowd = [(); 16].map(|()| scope.spawn(|| (0..5).map(pay).max()));
            crowd.map(|it| it.join().unwrap()).into_iter().flatten().max()
        });
        let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        assert!(files.filter_map(|it| kept(&it)).max() >= paid);
        lock.unlock().unwrap();
    }
}
