//! `--timeout` bounds how long a stalled network keeps a command, and ends no job that gets its answers.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use tallyport_protocol::ShardId;

use crate::harness::{ONE_SHARD, Scratch, TWO_SHARDS, replica};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Enough for a busy machine to start and end a process, and less than any wait that could come on top.
const SLACK: Duration = Duration::from_millis(1_900);

#[test]
fn no_command_outlasts_its_timeout_on_a_stalled_shard() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00", 0);
    let replicas = scratch.replicas();
    ["0-0", "0-3", "0-4"].into_iter().for_each(|id| replicas.kill(replica(id)).unwrap());
    fs::write(scratch.path("pay.csv"), "from,to,amount\n0:1,1:1,100\n").unwrap();
    fs::write(scratch.path("two.csv"), "from,to,amount\n0:1,2:1,1\n1:1,2:2,1\n").unwrap();
    let key = scratch.run("key").stdout;

    let timed = |command: &str, code| {
        let began = Instant::now();
        let answer = scratch.json(&format!("{command} --timeout {}", TIMEOUT.as_secs()), code);
        assert!(began.elapsed() < TIMEOUT + SLACK, "{command} took {:?}", began.elapsed());
        answer
    };
    // By the time that this ends, the shard's last block is too old to vouch for the clock.
    let unknown = timed(&format!("transfer --from 0:1=1.00 --to 1:1=1.00 --key {key}"), 3);
    assert_eq!(unknown["id"], key.trim());
    let commands = [
        ("transfer --from 0:2=1.00 --to 1:1=1.00", 3),
        ("account freeze 0:3", 3),
        (&format!("retry {key}"), 3),
        (&format!("lookup {key}"), 3),
        (&scratch.payroll("pay.csv", "0:1", "may"), 3),
        (&(scratch.payroll("pay.csv", "0:1", "june") + " --line-by-line"), 3),
        (&scratch.payroll("two.csv", "0:1", "july"), 3),
        ("statement 0", 3),
        ("status", 1),
        ("archive verify --live", 3),
        ("archive export --live --out tables", 3),
    ];
    for some in commands.chunks(5) {
        thread::scope(|scope| {
            for &(command, code) in some {
                scope.spawn(move || timed(command, code));
            }
        });
    }

    let silent = ["0-1", "0-2", "0-5", "0-6"].map(replica);
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    timed("balance 0:1", 3);
    timed("statement 0", 3);
    assert!(timed("audit", 3)["error"].as_str().unwrap().contains("shard 0"));
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
}

#[test]
fn nor_does_one_that_is_stuck_on_a_file() {
    let scratch = Scratch::new();
    scratch.create();
    let stuck = "mkdir hung && mkfifo hung/network.toml && \
                 timeout 60 tallyport transfer --dir hung --from 0:1=1 --to 1:1=1 --timeout 0.1";
    scratch.shell(stuck).exits(3).says("did not finish").says("do not make a new request");
}

#[test]
fn a_job_that_gets_its_answers_outlasts_its_timeout() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let late = "{ sleep 8; echo from,to,amount; echo 0:1,1:1,100; }";
    scratch
        .shell(&format!(
            "{late} | tallyport payroll - --employer 0:1 --name may --date $(date -u +%F) --expect-total 1 --timeout 5"
        ))
        .exits(0);

    // An audit waits for 3 s if it asks one of these first, as half of all audits do in one shard or the other.
    let replicas = scratch.replicas();
    let silent = ["0-0", "0-3", "1-1", "1-4"].map(replica);
    silent.iter().for_each(|&id| replicas.pause(id).unwrap());
    let codes = [(); 4].map(|()| scratch.run("audit --timeout 2.5").code);
    silent.iter().for_each(|&id| replicas.resume(id).unwrap());
    assert_eq!(codes, [Some(0); 4]);
}

#[test]
fn a_report_on_a_stalled_shard_ends_within_its_timeout() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(ONE_SHARD), scratch.replicas());
    ShardId(0).replicas().take(3).for_each(|id| replicas.pause(id).unwrap());
    let began = Instant::now();
    scratch.run("positions 1 --from 2020-01-01 --timeout 1").exits(3);
    assert!(began.elapsed() < Duration::from_secs(4), "it took {:?}", began.elapsed());
}

#[test]
fn status_says_nothing_against_a_shard_that_it_had_no_time_for() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for seconds in [0.001, 0.02, 0.1] {
        let answer = scratch.run(&format!("status --timeout {seconds}"));
        assert!(matches!(answer.code, Some(0 | 3)), "{}", answer.stdout);
    }
}
