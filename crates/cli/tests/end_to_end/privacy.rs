//! No other user of the machine can read what a command writes, unless it is meant for everyone.

use std::{fs, process::Command};

use rustix::process::Signal;

use crate::{
    deployment::Deployment,
    harness::{BINARY, ONE_SHARD, Scratch, eventually},
};

/// The files below the scratch folder that any other user may read or write, by their own modes.
fn shared_files(scratch: &Scratch) -> String {
    scratch.shell("find . -type f -perm /077 ! -name dev.log | sort").exits(0).stdout
}

#[test]
fn all_that_has_balances_or_entries_is_private_whatever_the_umask() {
    let scratch = Scratch::new();
    let mut dev = Command::new("sh");
    let line = format!("umask 0; exec \"$0\" dev --port {} {ONE_SHARD}", scratch.port());
    dev.args(["-c", &line, BINARY]).current_dir(scratch.path(""));
    let mut dev = scratch.start_dev(dev);
    let run = |line: &str| scratch.shell(&format!("umask 0; tallyport {line}"));
    fs::write(scratch.path("pay.csv"), "from,to,amount\n0:1,1:1,5\n").unwrap();
    run("transfer --from 1:7=1.00 --to 2:9=1.00 --receipt one.receipt").exits(0);
    run(&(scratch.payroll("pay.csv", "0:1", "may") + " --line-by-line --receipts receipts"))
        .exits(0);
    fs::remove_file(scratch.path("pay.csv")).unwrap();
    eventually("the archive has a snapshot", || run("archive verify").code == Some(0));
    run("archive export --out export").exits(0);
    dev.end(Signal::TERM);

    assert_eq!(shared_files(&scratch), "./tallyport-dev/network.toml\n");
    assert_eq!(scratch.shell("find . -mindepth 1 -type d -perm /077").exits(0).stdout, "");
}

#[test]
fn what_parties_send_each_other_is_public() {
    let scratch = Scratch::new();
    let machines = String::from_iter((0..7).map(|it| format!("m{it},s{it}\n")));
    fs::write(scratch.path("machines.csv"), format!("host,site\n{machines}")).unwrap();
    let plan = "tallyport deploy plan --machines machines.csv && rm machines.csv";
    scratch
        .shell(&format!("umask 022; {plan} && tallyport deploy keygen --dir m0 --host m0"))
        .exits(0);
    assert_eq!(shared_files(&scratch), "./m0/part.toml\n./plan.toml\n");
}

#[test]
fn root_leaves_only_the_owners_files_in_a_services_folder() {
    let deployment = Deployment::before("## 5.");
    // The other user may have no way into the scratch folder.
    let reachable = tempfile::tempdir_in("/tmp").unwrap();
    let run = |line: &str| {
        deployment.on(&deployment.hosts[0], &format!("AT={:?}; {line}", reachable.path()))
    };
    run("cp -a $HOST $AT/dir && cp network.toml $AT && chmod a+rx $AT $AT/network.toml").exits(0);
    if run("chown -R 1:1 $AT/dir").code != Some(0) {
        return println!("left out, since only root can give a folder away");
    }
    let join = "tallyport deploy join --dir $AT/dir --network $AT/network.toml";
    run(join).exits(0);
    assert_eq!(run("find $AT/dir ! -uid 1 -o ! -gid 1").exits(0).stdout, "");
    // Root could write in this store, and the service could not.
    run("tallyport deploy archive --dir $AT/dir $AT/store").exits(2);

    // The owner could not read what a supervisor has written that root runs.
    run(&format!("chown -R 0:0 $AT/dir/replicas/*/data && {join} && test -O $AT/dir/network.toml"))
        .exits(0);
    let replica = "tallyport replica --exit-with-stdin $AT/dir/replicas/0-0 </dev/null 2>&1";
    assert!(!run(replica).stdout.contains("Running as user"));

    // A container's root keeps a folder in which it has written everything.
    run(&format!("chown -R 0:0 $AT/dir/* && {join}")).exits(0);
}
