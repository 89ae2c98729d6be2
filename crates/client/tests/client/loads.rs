//! A cooperative's load rests on certified counts that no liar can choose.

use std::time::Duration;

use tallyport_protocol::{
    CooperativeId, CountProof, FAULTS, Finality, Header, Resident, Salt,
    merkle::Place,
    wire::{Excerpt, ToClient, ToReplica},
};
use tokio::time::Instant;

use crate::{
    shards::Shards,
    stage::{HOME, Stage},
};

/// The counts of [`HOME`]'s two cooperatives in a block of this second. Since second 100 they have had 70 and 500 legs in each.
fn counts(shards: &Shards, second: u64, leader: u8) -> [CountProof; 2] {
    let genesis = shards.ledger(HOME, 0);
    let certificate = shards.certify(genesis.header().clone()).certificate;
    let residents = [(0, 70), (3, 500)].map(|(id, rate)| Resident {
        entries: rate * second.saturating_sub(100),
        ..genesis.prove_entry_count(CooperativeId(id), &certificate).unwrap().resident
    });
    let tree = Resident::tree(residents.iter().cloned(), Salt::default());
    let (view, time_ms) = (7 * second + u64::from(leader), 1_000 * second);
    let header =
        Header { height: view, view, time_ms, residents: tree.root(), ..genesis.header().clone() };
    [0, 1].map(|slot| CountProof {
        certified: shards.certify(header.clone()),
        resident: residents[slot].clone(),
        place: Place { position: tree.position(slot) as u32, path: tree.path(slot) },
    })
}

#[tokio::test(start_paused = true)]
async fn two_liars_change_no_load_by_old_counts_or_false_ones() {
    for seed in 0..14 {
        let stage = Stage::on(Shards::new(16), Default::default(), seed);
        let (shards, began) = (stage.shards.clone(), Instant::now());
        stage.script(move |replica, message| {
            let is_liar = usize::from(replica.index) < FAULTS;
            let second = if is_liar && seed % 2 == 0 { 1 } else { 200 + began.elapsed().as_secs() };
            match *message {
                _ if replica.shard != HOME => None,
                ToReplica::Lead(serial) => {
                    let [CountProof { certified, .. }, _] = counts(&shards, second, replica.index);
                    Some(ToClient::Led(serial, Finality { ancestors: vec![], certified }.into()))
                }
                ToReplica::Entries(serial, request) => {
                    let slot = request.series.cooperative().0 as usize / 3;
                    let mut latest = counts(&shards, second, 6)[slot].clone();
                    latest.resident.entries += u64::from(is_liar && seed % 2 == 1) * 9_000 * second;
                    Some(ToClient::Entries(serial, Excerpt { latest, extracts: vec![] }.into()))
                }
                _ => None,
            }
        });
        let network = stage.client.network();
        let loads = stage.client.loads(network.shards(), Duration::from_secs(5)).await;
        let [home, silent] =
            [0, 1].map(|it| loads.of_shard(network, network.shards().nth(it).unwrap()));
        let home = home.unwrap();
        let busiest =
            Vec::from_iter(home.busiest.iter().map(|it| (it.cooperative.0, it.legs_per_s)));
        assert_eq!((home.legs_per_s, busiest, silent), (570, vec![(3, 500), (0, 70)], None));
    }
}
