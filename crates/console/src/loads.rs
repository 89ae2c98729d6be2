//! The busiest cooperatives of each shard. They are counted in the background, and only while somebody asks.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyport_client::{Client, ShardLoad};

/// For how long one count watches the load.
const WATCH: Duration = Duration::from_secs(3);

/// The least time from the end of one count to the next, since each reads every cooperative twice.
const PAUSE: Duration = Duration::from_secs(2);

/// An older count is not shown. It outlasts the usual interval between two scrapes.
const FRESH_FOR: Duration = Duration::from_secs(90);

#[derive(Default)]
pub struct LoadWatch {
    /// With when it ended.
    latest: Mutex<Option<(Instant, Vec<ShardLoad>)>>,
    counting: Arc<tokio::sync::Mutex<()>>,
}

impl LoadWatch {
    /// The latest count, of the shards that answered. It begins the next if that is due.
    pub fn look(self: &Arc<Self>, client: &Client) -> Vec<ShardLoad> {
        if let Ok(counting) = self.counting.clone().try_lock_owned() {
            let (watch, client) = (self.clone(), client.clone());
            tokio::spawn(async move {
                let network = client.network().clone();
                let loads = client.loads(Vec::from_iter(network.shards()), WATCH).await;
                let loads = network.shards().filter_map(|it| loads.of_shard(&network, it));
                *watch.latest.lock() = Some((Instant::now(), loads.collect()));
                tokio::time::sleep(PAUSE).await;
                drop(counting);
            });
        }
        let latest = self.latest.lock().clone();
        latest.filter(|(at, _)| at.elapsed() < FRESH_FOR).map(|it| it.1).unwrap_or_default()
    }
}
