//! The Debian package, unpacked outside the checkout.

use std::{fs, process::Command};

use pulldown_cmark::{Event, Options, Parser, Tag};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{BINARY, OPENING, Scratch, TWO_SHARDS, eventually};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/package");

#[test]
fn every_link_in_the_packaged_manual_leads_to_a_packaged_file() {
    let scratch = Scratch::new();
    scratch.shell(&format!("dpkg-deb --extract \"$('{SCRIPT}' '{BINARY}' out)\" root")).exits(0);
    let (mut links, mut broken) = (0, Vec::new());
    for page in scratch.shell("find root -name '*.md'").exits(0).stdout.lines() {
        let page = scratch.path(page);
        for event in Parser::new_ext(&fs::read_to_string(&page).unwrap(), Options::ENABLE_TABLES) {
            let Event::Start(Tag::Link { dest_url, .. }) = event else { continue };
            let file = dest_url.split('#').next().unwrap();
            if !file.is_empty() && !file.contains(':') {
                links += 1;
                if !page.with_file_name(file).exists() {
                    broken.push(format!("{}: {dest_url}", page.display()));
                }
            }
        }
    }
    assert!(links > 100, "only {links} links are left");
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn the_package_runs_a_network_and_a_payment_and_its_units_start_their_services() {
    let scratch = Scratch::new();
    scratch.shell(&format!("dpkg-deb --extract \"$('{SCRIPT}' '{BINARY}' out)\" root")).exits(0);
    scratch.shell("dpkg-deb --field out/*.deb Depends").exits(0).says("ca-certificates");
    let installed = |arguments: &str| {
        let mut command = Command::new(scratch.path("root/usr/bin/tallyport"));
        command.args(arguments.split_whitespace()).current_dir(scratch.path(""));
        command
    };
    let dev = format!("dev --no-gateways --port {} {TWO_SHARDS}", scratch.port());
    let _dev = scratch.start_dev(installed(&dev));
    assert!(installed("transfer --from 1:7=0.30 --to 2:9=0.30").output().unwrap().status.success());
    assert_eq!(scratch.balance("2:9"), (OPENING + 30, 0));

    let arguments_of = |unit: &str| {
        let path = scratch.path(&format!("root/usr/lib/systemd/system/{unit}.service"));
        let text = fs::read_to_string(path).unwrap();
        assert!(
            text.contains("\nProtectSystem=strict\n") && text.contains("\n[Install]\n"),
            "{text}"
        );
        let start =
            text.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/tallyport "));
        start.unwrap().to_owned()
    };
    assert_eq!(arguments_of("tallyport"), "supervise --dir /var/lib/tallyport");
    for unit in ["tallyport-gateway@", "tallyport-console"] {
        let folder = format!("/var/lib/{}", unit.trim_end_matches('@'));
        let arguments = arguments_of(unit).replace(&folder, "tallyport-dev").replace("%i", "3");
        let mut command = installed(&arguments.replace("$OPTIONS", "--listen 127.0.0.1:0"));
        let mut service =
            command.stdout(fs::File::create(scratch.path(unit)).unwrap()).spawn().unwrap();
        eventually("it says where it listens", || {
            assert!(service.try_wait().unwrap().is_none(), "{unit} ended");
            fs::read_to_string(scratch.path(unit)).unwrap().contains("http://127.0.0.1:")
        });
        kill_process(Pid::from_child(&service), Signal::TERM).unwrap();
        assert!(service.wait().unwrap().success());
    }
}
