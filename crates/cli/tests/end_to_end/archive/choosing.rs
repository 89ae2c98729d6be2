//! `deploy archive` tries a store as the service will use it.

use std::{collections::BTreeMap, fs};

use tallyport_archive::Location;

use super::garage::{ACCESS_KEY, BUCKET, Garage, REGION, SECRET_KEY};
use crate::{deployment::Deployment, harness::Ran};

#[test]
fn the_trial_has_all_that_is_saved_for_the_service_and_nothing_else_of_the_shell() {
    let deployment = Deployment::before("## 4. Choose");
    let (scratch, host) = (&deployment.scratch, &deployment.hosts[0]);
    let garage = Garage::start(scratch, "garage");
    let (endpoint, url) = (garage.endpoint(), format!("s3://{BUCKET}/one"));
    let choose = |location: &str, variables: &[(&str, &str)]| {
        let mut command = scratch.command(&format!("deploy archive --dir {host} {location}"));
        command.env_clear().envs(variables.iter().copied());
        Ran::of(command)
    };
    let mut shell = vec![
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", REGION),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
    ];
    choose(&url, &shell).exits(0);
    let saved = fs::read_to_string(scratch.path(&format!("{host}/archive.toml"))).unwrap();
    assert!([&*url, &endpoint, ACCESS_KEY, SECRET_KEY].iter().all(|it| saved.contains(it)));
    deployment.on(host, "grep -q 'archive.toml' $HOST/replicas/0-0/replica.toml").exits(0);
    assert_eq!(deployment.on(host, "find $HOST/archive.toml -perm /077").exits(0).stdout, "");

    // Nothing listens there, so a trial that used it would fail.
    let proxy = format!("http://127.0.0.1:{}", scratch.port());
    choose(&format!("{host}/archive.toml"), &[("HTTP_PROXY", &proxy)]).exits(0);

    shell.push(("AWS_SESSION_TOKEN", "for an hour"));
    choose(&url, &shell).exits(2).says("would expire");
    // Which advice it is depends on where the test's folder lies, and the command's own test has each.
    choose("elsewhere", &[]).exits(0).says("The unit ");
}

/// No store is opened, since one without keys would ask the cloud for them.
#[test]
fn a_url_needs_keys_and_only_the_settings_of_a_bucket_are_saved() {
    let shell =
        |names: &[&str]| BTreeMap::from_iter(names.iter().map(|it| (it.to_string(), "x".into())));
    let keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    for names in [&[][..], &["AWS_ENDPOINT"], &["AWS_PROFILE"], &keys[..1], &keys[1..]] {
        assert!(Location::lasting_variables(shell(names)).is_err(), "{names:?}");
    }
    let more = [&keys[..], &["AWS_PROFILE", "REGION", "HTTPS_PROXY"]].concat();
    assert_eq!(Location::lasting_variables(shell(&more)), Ok(shell(&keys)));
}
