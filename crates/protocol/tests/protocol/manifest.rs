//! What a manifest may say, and what its id covers.

use tallyport_protocol::{
    Amount, Digest, Manifest, ManifestError, Network, Opening, PublicKey, Rules, ShardId,
};

use crate::rng;

type Edit = fn(&mut Manifest);

fn network(edit: Edit) -> Result<Network, ManifestError> {
    let opening = Opening::Generated { accounts_per_cooperative: 10, balance: Amount(100) };
    let (mut manifest, _) =
        Manifest::generate(2, 4, opening, Rules::new(2, 10), 20_000, &mut rng());
    edit(&mut manifest);
    Network::new(manifest)
}

#[test]
fn a_manifest_survives_its_file_even_with_all_the_money_there_can_be() {
    let richest: Edit =
        |m| m.opening = Opening::Imported { digest: Digest::ZERO, total: Amount::MAX };
    for network in [|_: &mut Manifest| (), richest].map(|edit| network(edit).unwrap()) {
        let read = Network::from_toml(&network.to_toml()).unwrap();
        assert_eq!((read.id(), read.manifest()), (network.id(), network.manifest()));
    }
}

#[test]
fn the_id_covers_keys_placement_rules_and_money_but_not_addresses_or_timing() {
    let id = |edit| network(edit).unwrap().id();
    let genesis: [Edit; 6] = [
        |m| m.auditor = PublicKey([7; 32]),
        |m| m.replicas[8].key = PublicKey([7; 32]),
        |m| m.cooperatives[3].key = PublicKey([7; 32]),
        |m| m.cooperatives[3].shard = ShardId(0),
        |m| m.rules.vote_deadline_ms += 1,
        |m| m.opening = Opening::Generated { accounts_per_cooperative: 100, balance: Amount(10) },
    ];
    let local: [Edit; 3] = [
        |m| m.replicas[0].address = "example.org:1".to_owned(),
        |m| m.replicas[0].site = "north".to_owned(),
        |m| m.timing.heartbeat_ms += 1,
    ];
    assert!(genesis.into_iter().all(|edit| id(edit) != id(|_| ())));
    assert!(local.into_iter().all(|edit| id(edit) == id(|_| ())));
}

#[test]
fn a_file_of_another_version_is_refused_as_that_whatever_else_it_has() {
    let text = network(|_| ()).unwrap().to_toml().replace("version = 4", "version = 2\nnew = 1");
    assert!(matches!(Network::from_toml(&text), Err(ManifestError::Version(2))));
}

#[test]
fn an_edited_rule_or_an_unknown_setting_in_the_file_is_noticed() {
    let text = network(|_| ()).unwrap().to_toml();
    let edited = text.replace("vote_deadline_ms = 5000", "vote_deadline_ms = 5001");
    assert!(matches!(Network::from_toml(&edited), Err(ManifestError::Altered)));
    for unknown in [format!("heartbeat_ms = 5\n{text}"), format!("{text}\nport = 5")] {
        assert!(matches!(Network::from_toml(&unknown), Err(ManifestError::Syntax(_))));
    }
}

#[test]
fn a_broken_manifest_is_refused_with_what_is_wrong() {
    let cases: [(Edit, &str); 14] = [
        (|m| m.version = 2, "version"),
        (|m| m.replicas.truncate(0), "between 1 and 4096 shards"),
        (|m| m.replicas.truncate(m.replicas.len() - 1), "7 replicas"),
        (|m| m.replicas.swap(0, 1), "in order"),
        (|m| m.replicas[3].address = "127.0.0.1:65536".to_owned(), "0-3's address"),
        (|m| m.cooperatives.truncate(0), "needs a cooperative"),
        (|m| m.cooperatives[0].shard = ShardId(2), "does not exist"),
        (|m| m.replicas[1].key = m.replicas[0].key, "listed twice"),
        (|m| m.auditor = m.cooperatives[0].key, "listed twice"),
        (|m| m.rules.member_limit = 24, "power of two"),
        (|m| m.rules.member_limit = 8, "more accounts than"),
        (|m| m.rules.id_limit = m.rules.remembered_ids, "id_limit"),
        (|m| m.rules.block_weight = 1_999, "block_weight"),
        (|m| m.timing.block_interval_ms = 0, "timing"),
    ];
    for (edit, problem) in cases {
        let message = network(edit).unwrap_err().to_string();
        assert!(message.contains(problem), "{message}");
    }
    let too_rich: [Edit; 3] = [
        |m| {
            m.opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1 << 62) }
        },
        |m| {
            m.opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1 << 52) }
        },
        |m| m.opening = Opening::Imported { digest: Digest::ZERO, total: Amount(1 << 53) },
    ];
    for edit in too_rich {
        assert!(network(edit).unwrap_err().to_string().contains("add up to more"));
    }
}
