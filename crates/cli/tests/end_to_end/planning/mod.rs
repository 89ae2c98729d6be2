//! What `deploy plan` makes of a list of machines, and what money it opens with.

use std::{collections::BTreeMap, fs};

use proptest::{collection::vec, prelude::*};
use serde_json::json;
use tallyport::deploy::{Plan, Survival};

use crate::harness::{Ran, Scratch};

fn plan(scratch: &Scratch, heading: &str, places: &[impl AsRef<str>], flags: &str) -> Ran {
    let lines = (0..).zip(places).map(|(number, it)| format!("m{number},{}\n", it.as_ref()));
    let text = format!("host,{heading}\n{}", String::from_iter(lines));
    fs::write(scratch.path("machines.csv"), text).unwrap();
    scratch.run(&format!("deploy plan --machines machines.csv {flags}"))
}

const SEVEN: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];

#[test]
fn a_plan_has_no_money_but_what_is_named_and_says_its_total() {
    let scratch = Scratch::new();
    plan(&scratch, "site", &SEVEN, "").exits(0).says("40,000 accounts, with 0.00 in all");
    assert_eq!(Plan::read(&scratch.path("plan.toml")).unwrap().total().unwrap().0, 0);
    let named = "--cooperatives 2 --accounts-per-cooperative 3 --opening-balance";
    plan(&scratch, "site", &SEVEN, &format!("{named} 150")).says("6 accounts, with 9.00 in all");
    plan(&scratch, "site", &SEVEN, &format!("{named} {}", 1_u64 << 52)).exits(2).says("add up");
}

#[test]
fn seven_sites_of_two_machines_survive_any_two_sites() {
    let scratch = Scratch::new();
    let sites = Vec::from_iter(SEVEN.iter().flat_map(|site| [site; 2]));
    plan(&scratch, "site", &sites, "").exits(0).says("any 2 machines, or any 2 sites.");
    let regions =
        SEVEN.map(|site| format!("{site},{}", if site < "d" { "north" } else { "south" }));
    plan(&scratch, "site,region", &regions, "").exits(0).says("Losing one region can stop");
}

#[test]
fn a_plan_says_when_the_spread_makes_the_load_uneven() {
    let scratch = Scratch::new();
    let flags = "--shards 40 --cooperatives 40";
    let mut sites = Vec::from_iter(SEVEN.iter().flat_map(|site| [site; 2]));
    assert!(!plan(&scratch, "site", &sites, flags).exits(0).stdout.contains("even load"));
    sites[1] = &"g";
    let uneven = plan(&scratch, "site", &sites, flags).exits(0);
    uneven.says("m0 has 40 replicas where its share by cores is 20");
}

#[test]
fn names_that_differ_by_case_or_spaces_are_one_site_or_region() {
    let scratch = Scratch::new();
    for spellings in [
        ["bergen", "Bergen"],
        ["Århus C", "ÅRHUS  c"],
        ["site 1", "site1"],
        ["Malmö", "Malmo\u{308}."],
        ["dc1", "ｄｃ１"],
    ] {
        let sites = [&spellings[..], &spellings, &["cork", "cork", "delft"]].concat();
        plan(&scratch, "site", &sites, "").exits(2).says("7 machines in 3 sites");
    }
    let mut places = ["a,n w", "b,N W", "c,nw", "d,east", "e,east", "f,south", "g,south"];
    let answer = plan(&scratch, "site,region", &places, "--json").exits(0).json();
    assert_eq!(answer["survives"], json!({ "machines": 2, "sites": 2, "regions": 0 }));
    places[6] = "A,south";
    plan(&scratch, "site,region", &places, "").exits(2).says("site A is in two regions");
    places[6] = "g,";
    plan(&scratch, "site,region", &places, "").exits(2).says("m6 has no region");
}

/// It has four replicas in Bergen, under two spellings.
#[test]
fn a_plan_of_the_first_release_keeps_its_placement_and_its_digest() {
    let (scratch, text) = (Scratch::new(), include_str!("first_release.toml"));
    fs::write(scratch.path("plan.toml"), text).unwrap();
    let made = scratch.json("deploy keygen --dir m3 --host m3", 0);
    assert_eq!(made["plan"], "17cbf1abd2ca7345813a30c18b543d03a65d56c953de1f8260643c67dca70161");
    assert_eq!(made["holders"], json!([{ "replica": "0-0" }]));
    let plan = Plan::read(&scratch.path("plan.toml")).unwrap();
    assert_eq!(plan.to_toml(), text);
    assert_eq!(Survival::of(&plan.replicas, &[]).sites, 0);
}

#[derive(Clone, Copy, Debug)]
struct Host {
    site: usize,
    region: usize,
    cores: usize,
}

/// Up to 14 machines, in up to 10 sites and 7 regions.
fn hosts() -> impl Strategy<Value = Vec<Host>> {
    let regions = (1..8_usize).prop_flat_map(|regions| vec(0..regions, 4..11));
    regions.prop_flat_map(|regions| {
        let sites = 0..regions.len();
        let host = move |(site, cores)| Host { site, region: regions[site], cores };
        vec((sites, 1..5_usize).prop_map(host), 7..15)
    })
}

/// How many of these machines each place has, with the fullest first.
fn crowds(shard: &[usize], place_of: impl Fn(usize) -> usize) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    shard.iter().for_each(|&host| *counts.entry(place_of(host)).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts
}

/// Less is better, and `None` is not allowed.
fn crowding(hosts: &[Host], shard: &[usize]) -> Option<(bool, Vec<usize>, Vec<usize>)> {
    let sites = crowds(shard, |it| hosts[it].site);
    let regions = crowds(shard, |it| hosts[it].region);
    let is_allowed = crowds(shard, |it| it).len() == 7 && sites[0] <= 2;
    is_allowed.then_some((regions[0] > 2, sites, regions))
}

/// How many places can be lost, found by losing every one and every two.
fn survived(shards: &[Vec<usize>], place_of: impl Fn(usize) -> usize) -> usize {
    let serves = |lost: [usize; 2]| {
        let left =
            |shard: &Vec<_>| shard.iter().filter(|&&it| !lost.contains(&place_of(it))).count();
        shards.iter().all(|shard| left(shard) >= 5)
    };
    let any_one = (0..14).all(|first| serves([first; 2]));
    let any_two = (0..14).all(|first| (0..14).all(|second| serves([first, second])));
    usize::from(any_one) + usize::from(any_two)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    /// Every choice of seven machines is tried beside the plan's.
    #[test]
    fn no_other_choice_spreads_a_shard_wider_or_as_wide_with_more_even_load(
        hosts in hosts(),
        shards in 1..12_u16,
    ) {
        let choices = (0..1_u32 << hosts.len()).filter(|it| it.count_ones() == 7);
        let members = |set: u32| Vec::from_iter((0..hosts.len()).filter(|it| set >> it & 1 == 1));
        let best = choices.filter_map(|set| crowding(&hosts, &members(set))).min();

        let scratch = Scratch::new();
        let line = |Host { site, region, cores }: &Host| format!("s{site},r{region},{cores}");
        let (lines, flags) = (Vec::from_iter(hosts.iter().map(line)), format!("--shards {shards} --json"));
        let ran = plan(&scratch, "site,region,cores", &lines, &flags);
        if best.is_none() {
            ran.exits(2).says("no placement is possible");
            return Ok(());
        }
        let answer = ran.exits(0).json();
        let seats = Plan::read(&scratch.path("plan.toml")).unwrap().replicas;
        let placed = Vec::from_iter(seats.iter().map(|it| it.host()[1..].parse::<usize>().unwrap()));
        let shards = Vec::from_iter(placed.chunks(7).map(<[_]>::to_vec));
        let load = |host: usize| placed.iter().filter(|&&it| it == host).count();
        for shard in &shards {
            prop_assert_eq!(&crowding(&hosts, shard), &best);
            for (index, &host) in shard.iter().enumerate() {
                prop_assert_ne!(hosts[host].site, hosts[shard[(index + 1) % 7]].site);
                let is_idler = |&other: &usize| {
                    (load(other) + 1) * hosts[host].cores < load(host) * hosts[other].cores
                };
                for other in (0..hosts.len()).filter(is_idler) {
                    let mut moved = shard.clone();
                    moved[index] = other;
                    prop_assert_ne!(&crowding(&hosts, &moved), &best, "m{} is idler", other);
                }
            }
        }
        let survives = json!({
            "machines": survived(&shards, |it| it),
            "sites": survived(&shards, |it| hosts[it].site),
            "regions": survived(&shards, |it| hosts[it].region),
        });
        prop_assert_eq!(&answer["survives"], &survives);
    }
}
