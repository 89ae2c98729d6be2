//! What the gateway counts, for Prometheus. No label is an account, an amount or a caller's text.

use std::{
    borrow::Cow,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::RwLock;
use prometheus_client::{
    encoding::prometheus_text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};
use tallyport_client::Client;
use tallyport_protocol::{CooperativeId, OnceName, OnceTable, Outcome};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    dispatcher::{Record, Stage},
    webhook::{Standing, Stream},
};

/// How long a scrape waits for the count of once-keys and the position.
const KEY_COUNT_PATIENCE: Duration = Duration::from_millis(100);

/// The least time between two such counts.
const KEY_COUNT_PAUSE: Duration = Duration::from_secs(1);

type Labels<const N: usize> = [(&'static str, String); N];

/// One gateway's counters.
pub struct Metrics {
    registry: Registry,
    answers: Family<Labels<2>, Counter>,
    /// Those of the two families that have been used, by route and status. Making their labels costs more than this search.
    in_use: RwLock<Vec<(u16, String, Counter, Histogram)>>,
    answer_seconds: Family<Labels<1>, Histogram, fn() -> Histogram>,
    outcomes: Family<[(&'static str, Cow<'static, str>); 1], Counter>,
    commit_seconds: Family<Labels<1>, Histogram, fn() -> Histogram>,
    pub(crate) refused_for_cpu: Counter,
    setbacks: Family<[(&'static str, &'static str); 2], Counter>,
    pub(crate) pursued: Gauge,
    pub(crate) connections: Gauge,
    pub(crate) disk_bytes: Gauge,
    pub(crate) feed_cursor: Gauge,
    pub(crate) uncopied_entries: Gauge,
    once_keys: Family<Labels<1>, Gauge>,
    once_keys_limit: Family<Labels<1>, Gauge>,
    /// A share and no amount, since a scrape needs no token.
    net_debit_cap_used: Gauge<f64, AtomicU64>,
    /// Held while a scrape asks the shard, so that scrapes cannot load it.
    key_count: Arc<tokio::sync::Mutex<()>>,
    webhook_cursor: Family<Labels<1>, Gauge>,
    webhook_lag_seconds: Family<Labels<1>, Gauge>,
    webhook_failures: Family<Labels<1>, Counter>,
}

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix("tallyport_gateway");
        let to = &mut registry;
        let timings = || Family::<Labels<1>, _, fn() -> _>::new_with_constructor(timing);
        Self {
            answers: add(to, "answers", "HTTP answers, by route and status", Family::default()),
            answer_seconds: add(to, "answer_seconds", "Time to answer, by route", timings()),
            outcomes: add(to, "outcomes", "Requests that ended, by outcome", Family::default()),
            commit_seconds: add(to, "commit_seconds", "Time to make writes durable", timings()),
            setbacks: add(
                to,
                "setbacks",
                "What it and its links refused, deferred or dropped",
                Family::default(),
            ),
            refused_for_cpu: add(
                to,
                "refused_for_cpu",
                "Calls refused for want of CPU",
                Counter::default(),
            ),
            pursued: add(to, "open_requests", "Requests that await an outcome", Gauge::default()),
            connections: add(
                to,
                "connections",
                "Connections that have shown a token",
                Gauge::default(),
            ),
            disk_bytes: add(
                to,
                "disk_bytes",
                "The size of the store of requests",
                Gauge::default(),
            ),
            feed_cursor: add(to, "feed_cursor", "The latest entry", Gauge::default()),
            uncopied_entries: add(to, "uncopied_entries", "Yet to be cached", Gauge::default()),
            once_keys: add(
                to,
                "once_keys",
                "Once-keys that the ledger remembers, by table",
                Family::default(),
            ),
            once_keys_limit: add(
                to,
                "once_keys_limit",
                "The most that it may, by table",
                Family::default(),
            ),
            net_debit_cap_used: add(
                to,
                "net_debit_cap_used",
                "The share of the net debit cap that is used, or 0 without one",
                Gauge::default(),
            ),
            key_count: Arc::default(),
            webhook_cursor: add(
                to,
                "webhook_cursor",
                "The latest event delivered",
                Family::default(),
            ),
            webhook_lag_seconds: add(
                to,
                "webhook_lag_seconds",
                "The age of the oldest undelivered event",
                Family::default(),
            ),
            webhook_failures: add(to, "webhook_failures", "Failed attempts", Family::default()),
            in_use: RwLock::default(),
            registry,
        }
    }
}

impl Metrics {
    pub(crate) fn commit_seconds(&self, store: &str) -> Histogram {
        self.commit_seconds.get_or_create(&[("store", store.to_owned())]).clone()
    }

    pub(crate) fn count_answer(&self, route: &str, status: u16, took: Duration) {
        let count = |answers: &Counter, seconds: &Histogram| {
            answers.inc();
            seconds.observe(took.as_secs_f64());
        };
        if let Some((.., answers, seconds)) =
            self.in_use.read().iter().find(|it| it.0 == status && it.1 == route)
        {
            return count(answers, seconds);
        }
        let label = ("route", route.to_owned());
        let answers =
            self.answers.get_or_create(&[label.clone(), ("status", status.to_string())]).clone();
        let seconds = self.answer_seconds.get_or_create(&[label]).clone();
        count(&answers, &seconds);
        self.in_use.write().push((status, route.to_owned(), answers, seconds));
    }

    /// Counts a request that has ended.
    pub(crate) fn count_outcome(&self, record: &Record) {
        let outcome = match (record.outcome(), &record.stage) {
            (Some(Outcome::Committed), _) => "committed".into(),
            (Some(Outcome::Void(_)), _) => "void".into(),
            (Some(_), _) if record.is_unsigned() => "unsigned".into(),
            (Some(Outcome::Aborted { reason, .. }), _) => reason.to_string().into(),
            (None, Stage::TooLate) => "too_late".into(),
            (None, _) => "unknown".into(),
        };
        self.outcomes.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub(crate) fn note_webhook(&self, stream: Stream, standing: &Standing) {
        let label = [("stream", stream.name().to_owned())];
        self.webhook_cursor.get_or_create(&label).set(standing.delivered as i64);
        self.webhook_lag_seconds.get_or_create(&label).set(standing.lag().as_secs() as i64);
        self.webhook_failures.get_or_create(&label).inner().fetch_max(standing.failures, Relaxed);
    }

    /// Asks the shard how full a cooperative's tables of once-keys and its cap are. An answer that is not prompt serves the next scrape.
    pub(crate) async fn ask_shard(&self, client: &Client, cooperative: CooperativeId) {
        let gauges = OnceTable::ALL.map(|table| {
            let label = [("table", table.to_string())];
            let limit = client.network().key_limit(cooperative, table);
            self.once_keys_limit.get_or_create(&label).set(limit as i64);
            (table, self.once_keys.get_or_create(&label).clone())
        });
        let turn = self.key_count.clone().try_lock_owned().ok();
        let Some(turn) = turn.filter(|_| client.network().has_once_keys()) else { return };
        let (client, (counted, is_counted)) = (client.clone(), oneshot::channel());
        let cap_used = self.net_debit_cap_used.clone();
        tokio::spawn(async move {
            if let Ok(Some(found)) = client.net_position(cooperative).await {
                cap_used.set(found.position.used().unwrap_or(0.0));
            }
            for (table, gauge) in gauges {
                if let Ok(found) =
                    client.once_record(cooperative, table, OnceName([0; 16]).line(0)).await
                {
                    gauge.set(found.count as i64);
                }
            }
            _ = counted.send(());
            sleep(KEY_COUNT_PAUSE).await;
            drop(turn);
        });
        _ = timeout(KEY_COUNT_PATIENCE, is_counted).await;
    }

    /// The text to scrape, with what `client` has counted.
    pub(crate) fn to_text(&self, client: &Client) -> String {
        for (labels, count) in client.setbacks().counts() {
            self.setbacks.get_or_create(&labels).inner().fetch_max(count, Relaxed);
        }
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to memory cannot fail");
        text
    }
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

/// From half a millisecond to 16 s.
fn timing() -> Histogram {
    Histogram::new(exponential_buckets(0.0005, 2.0, 16))
}
