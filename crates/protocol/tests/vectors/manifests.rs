//! Manifests, and their ids.

use curve25519_dalek::constants::EIGHT_TORSION;
use serde_json::{Value, json};
use tallyport_protocol::{
    Amount, Digest, Domain, Manifest, Network, Opening, PublicKey, REPLICAS, ShardId,
};

use crate::signatures::UNREDUCED;

pub const PLAIN: &str = "plain";
pub const ODD: &str = "odd keys and imported balances";
pub const RESUMED: &str = "shards that have resumed";

pub fn all(plain: &Network, odd: &Network, resumed: &Network) -> Vec<Value> {
    let edited = |old, new| plain.to_toml().replacen(old, new, 1);
    let refused = |name, edit: fn(&mut Manifest)| case(name, with_true_id(plain, edit), None);
    let planned = |plan| Network::new(Manifest { plan: Some(plan), ..plain.manifest().clone() });
    let planned = planned(Digest([7; 32])).unwrap();
    let newer = Network::new(plain.manifest().clone().in_format(3)).unwrap();
    let newest = Network::new(plain.manifest().clone().in_format(4)).unwrap();
    let zeros = Digest::ZERO.to_string();
    let exponent = 3.try_into().unwrap();
    let dinars = Network::new(Manifest { exponent, ..plain.manifest().clone() }).unwrap();
    let with_exponent = |line| dinars.to_toml().replace("exponent = 3", line);
    vec![
        case(PLAIN, plain.to_toml(), Some(plain.id())),
        case(ODD, odd.to_toml(), Some(odd.id())),
        case("a replica that has moved", edited("127.0.0.1", "[::1]"), Some(plain.id())),
        case(RESUMED, resumed.to_toml(), Some(plain.id())),
        case(
            "a resume of no shard",
            resumed.to_toml().replace("shard = 2\nheight", "shard = 3\nheight"),
            None,
        ),
        case("a plan", planned.to_toml(), Some(planned.id())),
        case("another plan", planned.to_toml().replace(&"07".repeat(32), &"08".repeat(32)), None),
        case("a plan taken out", planned.to_toml().replace("plan =", "# plan ="), None),
        case("a plan of zeros put in", format!("plan = \"{zeros}\"\n{}", plain.to_toml()), None),
        case(
            "an opening date",
            format!("opened_ms = 1800000000000\nsuccessor = true\n{}", plain.to_toml()),
            Some(plain.id()),
        ),
        case("three decimals", dinars.to_toml(), Some(dinars.id())),
        case("another exponent", with_exponent("exponent = 0"), None),
        case("an exponent taken out", with_exponent(""), None),
        case("an exponent put in", format!("exponent = 3\n{}", plain.to_toml()), None),
        case("the usual exponent", format!("exponent = 2\n{}", plain.to_toml()), Some(plain.id())),
        case("an altered balance", edited("balance = 900", "balance = 901"), None),
        case("a negative number", edited("balance = 900", "balance = -900"), None),
        case("replicas out of order", edited("\"0-1\"", "\"0-2\""), None),
        case("a replica's id with a leading zero", edited("\"0-1\"", "\"00-1\""), None),
        case("a replica's id with a sign", edited("\"0-1\"", "\"0-+1\""), None),
        case("a key with a space in it", edited("auditor = \"", "auditor = \" "), None),
        case("an unknown opening", odd.to_toml().replace("imported", "borrowed"), None),
        case("not TOML", plain.to_toml()[..40].to_owned(), None),
        refused("another version", |manifest| manifest.version = 2),
        refused("a shard of six", |manifest| manifest.replicas.truncate(REPLICAS - 1)),
        refused("2^53 of money", |manifest| {
            manifest.opening = Opening::Imported { digest: Digest::ZERO, total: Amount(1 << 53) };
        }),
        refused("2^53 of generated money", |manifest| {
            let balance = Amount(1 << 52);
            manifest.opening = Opening::Generated { accounts_per_cooperative: 2, balance };
        }),
        refused("no cooperative", |manifest| manifest.cooperatives.truncate(0)),
        refused("a cooperative on no shard", |manifest| {
            manifest.cooperatives[0].shard = ShardId(1)
        }),
        refused("a key twice", |manifest| manifest.replicas[1].key = manifest.replicas[0].key),
        refused("a key of small order", |manifest| {
            manifest.replicas[0].key = PublicKey(EIGHT_TORSION[1].compress().0);
        }),
        refused("a key of small order, not canonical", |manifest| {
            manifest.auditor = PublicKey(UNREDUCED[4]);
        }),
        case("one that begins in format 3", newer.to_toml(), Some(newer.id())),
        case("its version put back", newer.to_toml().replace("version = 3", "version = 1"), None),
        refused("a later version", |manifest| manifest.version = 5),
        case("one that begins in format 4", newest.to_toml(), Some(newest.id())),
    ]
}

fn case(name: &str, toml: String, id: Option<Digest>) -> Value {
    json!({ "name": name, "toml": toml, "network_id": id })
}

/// A network's first shard, edited, under the id that it then hashes to.
fn with_true_id(network: &Network, edit: fn(&mut Manifest)) -> String {
    let write = |manifest: &Manifest| {
        let Manifest { version, auditor, opening, rules, cooperatives, replicas, .. } = manifest;
        let keys = Vec::from_iter(replicas.iter().map(|replica| replica.key));
        let genesis = (version, auditor, opening, rules, cooperatives, keys);
        let id = Domain::new("tallyport genesis").hash(&genesis);
        format!("id = \"{id}\"\n{}", toml::to_string(manifest).unwrap())
    };
    let mut manifest = network.manifest().clone();
    manifest.replicas.truncate(REPLICAS);
    manifest.cooperatives.truncate(1);
    Network::from_toml(&write(&manifest)).expect("it is sound until it is edited");
    edit(&mut manifest);
    write(&manifest)
}
